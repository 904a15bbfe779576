//! Everything that queriers say to each other.

use std::io;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use super::AddressBook;
use super::roster::{Generation, Replacement, Replacements};
use crate::consensus::{Types, Vote};
use crate::leader::{Done, Task};
use crate::links::Pulse;
use crate::peer_status::PeerStatus;
use crate::record::Packed;
use crate::store::{Head, Held, Line, Place, Serial};
use crate::{NodeId, Revision, Status, Unavailable};

/// The first message on a connection, from each side. An operator sends `None` in its place.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub id: NodeId,
    pub address: String,
    pub address_book: AddressBook,
    /// Random, and new in each process.
    pub run: u128,
    pub generation: Generation,
    pub history: Option<u128>,
    pub replacements: Replacements,
}

/// What the other end of a connection has said that it is.
pub struct Machine {
    pub id: NodeId,
    pub address: String,
    pub generation: Generation,
    pub history: Option<u128>,
    pub run: u128,
}

impl Hello {
    pub fn machine(&self) -> Machine {
        let &Hello { id, generation, history, run, .. } = self;
        Machine { id, address: self.address.clone(), generation, history, run }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Append(AppendEntriesRequest<Types>),
    Vote {
        request: VoteRequest<Types>,
        trial: bool,
    },
    /// The leader offers its state. The reply is `CopyFrom`, then pieces follow, then `Installed`.
    Copy {
        vote: Vote,
        head: Head,
    },
    /// The reply is `Head`, and then pieces follow.
    Backup,
    PeerStatus,
    Status,
    /// Something that only the leader can do. With `pass_on`, another querier hands it to the leader.
    Lead {
        task: Task,
        pass_on: bool,
    },
    /// Asks for a good copy of an answer that is damaged on the caller's disk.
    Fetch(Serial),
    /// For the querier's handler. Any number of `Running` come before the reply.
    Call(Bytes),
    /// The leader steps down, and names the querier that is to stand.
    Transfer(TransferLeaderRequest<Types>),
    /// From an operator. The reply is `Noted`, once the replacement is on the disk.
    Replace(NodeId, Replacement),
    /// Asks for this querier's own state, leader or none. The reply is `Head`. If the caller then
    /// sends a serial, pieces follow from that answer on.
    State,
    /// The reply adds what it holds in these places.
    Line(Vec<Place>),
    /// Asks whether an answer is anywhere on this querier's disk.
    Search {
        id: String,
    },
    Pulse,
    /// See [`crate::continuity`]. The reply is `Noted`.
    Doubt {
        below: Revision,
    },
    /// For the listener. The reply is `Noted`.
    Tell(Bytes),
    /// The reply is `Noted`, once this querier has applied the log so far.
    Applied(Revision),
    /// See [`crate::keepers`]. The reply is `Noted` if this change is kept.
    Kept(Revision),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Append(StreamAppendResult<Types>),
    Vote(VoteResponse<Types>),
    CopyFrom(Serial),
    Installed(SnapshotResponse<Types>),
    Head(Head),
    PeerStatus(PeerStatus),
    Status(Status),
    Done(Done),
    Fetched(Packed),
    Refused(Unavailable),
    Running,
    Called(Bytes),
    Transfer(TransferLeaderResponse<Types>),
    Noted,
    Line(Line),
    Searched(Option<Held>),
    Pulse(Pulse),
}

impl Reply {
    /// The error to return for a refusal or an unexpected reply.
    pub fn unwanted(self) -> io::Error {
        match self {
            Reply::Refused(reason) => io::Error::other(reason),
            _ => {
                io::Error::other("a reply of the wrong kind; do all queriers run the same version?")
            }
        }
    }
}
