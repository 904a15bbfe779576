//! `openraft`'s outgoing messages.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use tokio::time::sleep;

use super::{Reply, Request, timeout_for, transfer};
use crate::consensus::{LEASE, Types, Vote, size_bytes};
use crate::election_pace::{Backed, Candidate, Disks};
use crate::node::Node;
use crate::store::SnapshotData;
use crate::trimming::FURTHEST_BEHIND_BYTES;
use crate::{NodeId, kinship};

/// A vote counts only this long after its election began. Recovery relies on it: once this time has
/// passed, no vote that a querier gave and then forgot can still decide an election.
pub const VOTE_WINDOW: Duration = Duration::from_millis(1000);

const MAX_DOUBLINGS: u32 = 6;

#[derive(Clone)]
pub struct Network {
    node: Arc<Node>,
    /// This querier's latest election, and when its first request went out.
    election: Arc<Mutex<Option<(Vote, Instant)>>>,
}

pub struct Client {
    network: Network,
    target: NodeId,
    /// How many appends in a row have timed out although the target was in reach.
    too_slow: u32,
}

impl Network {
    pub fn new(node: Arc<Node>) -> Network {
        Network { node, election: Arc::default() }
    }

    fn election_began(&self, vote: Vote) -> Instant {
        let mut election = self.election.lock().expect("no panic under this lock");
        match *election {
            Some((latest, began)) if latest >= vote => began,
            _ => election.insert((vote, Instant::now())).1,
        }
    }
}

impl Node {
    pub(super) fn backed(&self) -> MutexGuard<'_, Backed> {
        self.backed.lock().expect("no panic under this lock")
    }

    pub(super) fn disks(&self) -> Disks {
        let store = self.store().ok();
        let own = store.as_ref().map(|it| it.write_time().latest).unwrap_or_default();
        let sync_time = own.max(self.peers.links().voters_write_time());
        Disks { sync_time, vote_saved_at: store.and_then(|it| it.vote_saved_at()) }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, target: NodeId, _: &EmptyNode) -> Client {
        Client { network: self.clone(), target, too_slow: 0 }
    }
}

impl Client {
    async fn call(&self, request: Request, timeout: Duration) -> Result<Reply, Unreachable<Types>> {
        let node = &self.network.node;
        // A leader whose disk hangs cannot finish any write. Stopping its messages lets the others
        // replace it.
        if node.store().is_ok_and(|store| store.is_stalled()) {
            return Err(Unreachable::from_string("this querier's disk has stalled"));
        }
        self.check_kinship().await?;
        let reply = node.peers.call(self.target, &request, timeout).await.map_err(unreachable)?;
        node.kinship.hear(self.target);
        Ok(reply)
    }

    /// A slow disk, or a proxy that holds much, shows no progress. So each timeout doubles the next.
    async fn append(
        &mut self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<Reply, Unreachable<Types>> {
        let Some(first) = request.entries.first().map(|entry| entry.log_id.index) else {
            return self.call(Request::Append(request), LEASE).await;
        };
        let node = self.network.node.clone();
        if node.store().is_ok_and(|store| store.log_bytes_from(first) > FURTHEST_BEHIND_BYTES) {
            return Err(Unreachable::from_string("it is so far behind that it needs a copy"));
        }
        let bytes = request.entries.iter().map(size_bytes).sum();
        let (timeout, began) =
            (timeout_for(2 * LEASE, bytes) * (1 << self.too_slow), Instant::now());
        let reply = self.call(Request::Append(request), timeout).await;
        let was_too_slow =
            (reply.is_err() && began.elapsed() >= timeout) && node.hears(self.target);
        self.too_slow = if was_too_slow { MAX_DOUBLINGS.min(self.too_slow + 1) } else { 0 };
        reply
    }

    async fn check_kinship(&self) -> Result<(), Unreachable<Types>> {
        kinship::check(&self.network.node, self.target).await.map_err(|it| Unreachable::new(&it))
    }

    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        trial: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(Request::Vote { request, trial }, VOTE_WINDOW).await? {
            Reply::Vote(response) => Ok(response),
            other => Err(unreachable(other.unwanted()).into()),
        }
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.append(request).await? {
            Reply::Append(result) => Ok(result.map_err(Into::into)),
            other => {
                self.network.node.kinship.doubt(self.target);
                Err(unreachable(other.unwanted()).into())
            }
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // Voters with slow disks would miss the window. So they are first asked for a vote that does not
        // count, and have it saved when they are asked again.
        let sync_time = self.network.node.peers.links().voters_write_time();
        if sync_time > VOTE_WINDOW / 2 {
            _ = tokio::join!(self.request_vote(request.clone(), false), sleep(sync_time));
        }
        let began = self.network.election_began(request.vote);
        let response = self.request_vote(request, false).await?;
        // Checked after the reply, because this process may have been paused in between.
        if began.elapsed() > VOTE_WINDOW {
            return Err(unreachable(io::ErrorKind::TimedOut.into()).into());
        }
        Ok(response)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let node = &self.network.node;
        let own = Candidate { id: node.config.id, log: request.last_log_id };
        let check = || match node.backed().allows(own, &node.disks(), Instant::now()) {
            true => Ok(()),
            false => Err(Unreachable::from_string("another election is waiting for the disks")),
        };
        check()?;
        let response = self.request_vote(request, true).await?;
        Ok(check().map(|()| response)?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(Request::Transfer(request), LEASE).await? {
            Reply::Transfer(response) => Ok(response),
            other => Err(unreachable(other.unwanted()).into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let SnapshotData::Outgoing(view) = snapshot.snapshot else {
            unreachable!("the state machine only builds outgoing snapshots")
        };
        self.check_kinship().await?;
        tokio::select! {
            closed = cancel => Err(closed.into()),
            sent = transfer::send_copy(&self.network.node, self.target, vote, view) => {
                Ok(sent.map_err(unreachable)?)
            }
        }
    }
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}
