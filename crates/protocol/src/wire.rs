//! Datagrams. Each is a kind (1 byte), an ID (4 bytes), and a body that is useful on its own.
//!
//! Every kind but the ask ends in a MAC under the key of its link. An ask is the commonest
//! datagram by far and holds only what a querier signed, so it carries a cookie instead.

use constant_time_eq::constant_time_eq;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyproof_registry::{AgentId, Bytes, PublicKey, RelayId, Secret, SecretKey, Signature};
use tallyproof_sketch::{QueryId, Report};

use crate::{Bulletin, MAX_DATAGRAM_BYTES, Signed, Wave};

/// With its trimmings, this many fill a datagram.
pub const WITNESSES_PER_REPORT: usize = 12;

const HEAD_BYTES: usize = 5;
const MAC_BYTES: usize = 16;

/// What is left of a datagram for a message.
pub const MAX_BODY_BYTES: usize = MAX_DATAGRAM_BYTES - HEAD_BYTES - MAC_BYTES;

/// Each direction has kinds of its own, so that a datagram cannot be reflected to its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// [`Ask`], then one or more signed waves, to the agent with this ID.
    Ask,
    /// [`Welcome`], to the agent with this ID.
    Welcome,
    /// [`FromAgent`], from the agent with this ID.
    FromAgent,
    /// [`Down`], from the relay with this ID.
    FromParent,
    /// [`Down`], from the querier with this ID.
    FromQuerier,
    /// [`Up`], from the relay with this ID.
    FromChild,
    /// Encrypted notes from one querier to another.
    FromPeer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub cookie: Cookie,

    /// Whether the agent should say which paths fail to bring it this query.
    pub scout: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// A relay gives all its agents the same moment, so that it wakes once for them all.
    pub next_hello_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromAgent {
    /// Opens or refreshes the way through the store's NAT.
    Hello {
        keepalive_s: u16,
    },
    Witness {
        query: QueryId,
        seal: Bytes<16>,
        signature: Signature,
    },
    /// From a scout: these relays did not bring me the query, so make up for them.
    Missing {
        query: QueryId,
        relays: Vec<RelayId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Down {
    Wave(Signed<Wave>),
    Bulletin(Signed<Bulletin>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Up {
    pub query: QueryId,
    pub news: News,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// The sender's own report, and the relays below it that have been seen to report.
    Report { report: Report, heard: Vec<RelayId> },
    /// Another relay's report, with a witness in it that the sender could not accept.
    Accusation(Report),
}

/// A datagram whose head has been read, and nothing checked.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub kind: Kind,
    pub id: u32,
    datagram: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        let [kind, id @ ..] = *datagram.first_chunk::<HEAD_BYTES>()?;
        let kind = postcard::from_bytes(&[kind]).ok()?;
        let id = u32::from_be_bytes(id);
        (datagram.len() <= MAX_DATAGRAM_BYTES).then_some(Self { kind, id, datagram })
    }

    /// The last bytes, which tell an authenticated datagram from any other.
    pub fn mac(self) -> Option<Mac> {
        self.datagram.last_chunk().copied()
    }

    /// An ask, and the bytes of each [`Signed<Wave>`] in it.
    pub fn ask(self) -> Option<(Ask, impl Iterator<Item = &'a [u8]>)> {
        let (ask, mut rest) = postcard::take_from_bytes(&self.datagram[HEAD_BYTES..]).ok()?;
        let waves = std::iter::from_fn(move || {
            let wave;
            (wave, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(wave)
        });
        Some((ask, waves))
    }
}

/// The agent that a datagram is for, where several share a socket.
pub fn addressee(datagram: &[u8]) -> Option<AgentId> {
    let frame = Frame::parse(datagram)?;
    matches!(frame.kind, Kind::Ask | Kind::Welcome).then_some(AgentId(frame.id))
}

pub type Mac = [u8; MAC_BYTES];

/// Tells an agent which relay an ask is from, and cannot be guessed by any other.
pub type Cookie = [u8; 8];

/// Appends an ask with as many of `waves` as fit, and at least one. Returns the rest.
pub fn write_ask<'a, 'w>(
    buffer: &mut Vec<u8>,
    agent: AgentId,
    ask: Ask,
    mut waves: &'a [&'w [u8]],
) -> &'a [&'w [u8]] {
    let start = buffer.len();
    write_head(buffer, Kind::Ask, agent.0);
    postcard::to_io(&ask, &mut *buffer).expect("messages always encode");
    while let [wave, rest @ ..] = waves {
        postcard::to_io(&wave.len(), &mut *buffer).expect("messages always encode");
        buffer.extend_from_slice(wave);
        waves = rest;
        let room = MAX_DATAGRAM_BYTES.saturating_sub(buffer.len() - start + 2);
        if rest.first().is_some_and(|next| next.len() > room) {
            break;
        }
    }
    waves
}

/// The secret of two neighbours.
#[derive(Clone, Copy)]
pub struct LinkKey(pub Secret);

impl LinkKey {
    /// `None` if the neighbour's key is unsound.
    pub fn between(own: &SecretKey, neighbour: &PublicKey) -> Option<Self> {
        own.agree(neighbour).map(Self)
    }

    /// No datagram starts with the byte `c`, so this is never a MAC.
    pub fn cookie(&self) -> Cookie {
        Bytes::truncated(&self.mac(b"cookie")).0
    }

    /// Appends an authenticated datagram.
    pub fn write(&self, buffer: &mut Vec<u8>, kind: Kind, id: u32, message: &impl Serialize) {
        let start = buffer.len();
        write_head(buffer, kind, id);
        postcard::to_io(message, &mut *buffer).expect("messages always encode");
        let mac = self.mac(&buffer[start..]);
        buffer.extend_from_slice(&mac);
    }

    /// The message, if the neighbour sent it and it is well formed.
    pub fn open<T: DeserializeOwned>(&self, frame: Frame<'_>) -> Option<T> {
        let (text, mac) = frame.datagram.split_last_chunk::<MAC_BYTES>()?;
        constant_time_eq(mac, &self.mac(text)).then_some(())?;
        postcard::from_bytes(text.get(HEAD_BYTES..)?).ok()
    }

    fn mac(&self, text: &[u8]) -> Mac {
        Bytes::truncated(blake3::keyed_hash(&self.0.0, text).as_bytes()).0
    }
}

fn write_head(buffer: &mut Vec<u8>, kind: Kind, id: u32) {
    buffer.push(kind as u8);
    buffer.extend_from_slice(&id.to_be_bytes());
}
