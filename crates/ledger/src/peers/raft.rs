//! `openraft`'s outgoing messages.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};

use super::appends::{Appends, clear_to_send, time_allowed};
use super::{Lane, Reply, Request, transfer};
use crate::consensus::{LEASE, Types, Vote};
use crate::node::Node;
use crate::store::SnapshotData;
use crate::{NodeId, kinship};

/// A vote counts only this long after its election began. Recovery relies on it: once this time has
/// passed, no vote that a querier gave and then forgot can still decide an election.
pub const VOTE_WINDOW: Duration = Duration::from_millis(1000);

type Appended = Result<AppendResult<Types>, RPCError<Types>>;

#[derive(Clone)]
pub struct Network {
    node: Arc<Node>,
    /// This querier's latest election, and when its first request went out.
    election: Arc<Mutex<Option<(Vote, Instant)>>>,
}

pub struct Client {
    network: Network,
    target: NodeId,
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

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, target: NodeId, _: &EmptyNode) -> Client {
        Client { network: self.clone(), target }
    }
}

impl Client {
    async fn call(&self, request: Request, timeout: Duration) -> Result<Reply, Unreachable<Types>> {
        let node = &self.network.node;
        clear_to_send(node, self.target).await.map_err(unreachable)?;
        let reply = node.peers.call(self.target, &request, timeout).await.map_err(unreachable)?;
        node.kinship.hear(self.target);
        Ok(reply)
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
    ) -> Appended {
        let timeout = time_allowed(&request);
        match self.call(Request::Append(request), timeout).await? {
            Reply::Append(result) => Ok(result.map_err(Into::into)),
            other => Err(unreachable(other.unwanted()).into()),
        }
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Appended>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (node, to) = (&*self.network.node, self.target);
        let replies =
            stream::unfold(Some(Appends::new(node, to, requests)), move |appends| async move {
                let mut appends = appends?;
                match appends.next_reply().await.transpose()? {
                    Ok(result) => {
                        let rest = result.is_ok().then_some(appends);
                        Some((Ok(result.map_err(Into::into)), rest))
                    }
                    Err(error) => {
                        node.peers.close_idle(to, Lane::Ledger);
                        Some((Err(unreachable(error).into()), None))
                    }
                }
            });
        Box::pin(async { Ok(replies.boxed()) })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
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
        self.request_vote(request, true).await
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
