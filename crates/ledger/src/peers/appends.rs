//! Sends log entries to one follower without waiting for its reply to those before.
//!
//! Otherwise a save would first wait out the round trip of whatever was last sent, and between
//! data centres something nearly always is.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use futures_util::stream::Fuse;
use futures_util::{Stream, StreamExt};
use openraft::raft::{AppendEntriesRequest, StreamAppendResult};
use tokio::time::{Instant, timeout_at};

use super::{Connection, Lane, Reply, Request, timeout_for, within};
use crate::consensus::{LEASE, Types, size_bytes};
use crate::node::Node;
use crate::{NodeId, kinship};

/// A follower syncs its disk once for each request, so further entries are better sent together.
const MAX_UNANSWERED: usize = 8;

pub struct Appends<'a, S> {
    node: &'a Node,
    to: NodeId,
    requests: Fuse<S>,
    /// Back in the pool whenever nothing is unanswered.
    connection: Option<Connection>,
    /// How long each may take, once those before it have been answered.
    unanswered: VecDeque<Duration>,
    oldest_since: Instant,
}

/// Whether Raft may send anything to this peer.
pub async fn clear_to_send(node: &Node, to: NodeId) -> io::Result<()> {
    // A leader whose disk hangs cannot finish any write. Stopping its messages lets the others
    // replace it.
    if node.has_stalled() {
        return Err(io::Error::other("this querier's disk has stalled"));
    }
    kinship::check(node, to).await.map_err(io::Error::other)
}

pub fn time_allowed(request: &AppendEntriesRequest<Types>) -> Duration {
    match &request.entries[..] {
        [] => LEASE,
        entries => timeout_for(2 * LEASE, entries.iter().map(size_bytes).sum()),
    }
}

impl<'a, S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Appends<'a, S> {
    pub fn new(node: &'a Node, to: NodeId, requests: S) -> Self {
        let (requests, unanswered) = (requests.fuse(), VecDeque::new());
        Self { node, to, requests, connection: None, unanswered, oldest_since: Instant::now() }
    }

    /// Sends requests as they come, until the oldest is answered. `None` once all have been.
    pub async fn next_reply(&mut self) -> io::Result<Option<StreamAppendResult<Types>>> {
        loop {
            let Some(connection) = &mut self.connection else {
                match self.requests.next().await {
                    Some(request) => self.send(request).await?,
                    None => return Ok(None),
                }
                continue;
            };
            let deadline = self.oldest_since + self.unanswered[0];
            tokio::select! {
                biased;
                _ = timeout_at(deadline, connection.readable()) => {
                    return timeout_at(deadline, self.receive()).await?.map(Some);
                }
                Some(request) = self.requests.next(), if self.unanswered.len() < MAX_UNANSWERED => {
                    self.send(request).await?
                }
            }
        }
    }

    async fn send(&mut self, request: AppendEntriesRequest<Types>) -> io::Result<()> {
        let (peers, allowed) = (&self.node.peers, time_allowed(&request));
        clear_to_send(self.node, self.to).await?;
        let connection =
            match self.connection.take().or_else(|| peers.take_idle(self.to, Lane::Ledger)) {
                Some(connection) => connection,
                None => within(2 * LEASE, peers.connect(self.to)).await?,
            };
        // A busy connection may not pass through the pool for a long time.
        peers.check(&connection)?;
        if self.unanswered.is_empty() {
            self.oldest_since = Instant::now();
        }
        self.unanswered.push_back(allowed);
        within(allowed, self.connection.insert(connection).send(&Request::Append(request))).await
    }

    async fn receive(&mut self) -> io::Result<StreamAppendResult<Types>> {
        let mut connection = self.connection.take().expect("a request is unanswered");
        let result = match connection.receive().await? {
            Reply::Append(result) => result,
            other => return Err(other.unwanted()),
        };
        self.node.kinship.hear(self.to);
        self.unanswered.pop_front();
        self.oldest_since = Instant::now();
        match self.unanswered.is_empty() {
            true => self.node.peers.keep_idle(self.to, Lane::Ledger, connection),
            false => self.connection = Some(connection),
        }
        Ok(result)
    }
}
