//! Calls from a querier to the leader, for work that is not the ledger's own.
//!
//! A caller can always do the work itself. So a call is sent at most once, and fails as soon as
//! there is reason to think that no reply will come.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use crate::consensus::LEASE;
use crate::node::Node;
use crate::peers::{Connection, Lane, Reply, Request, patience};
use crate::{NodeId, Unavailable};

/// How often the leader tells a caller that its call is still running.
const KEEPALIVE: Duration = Duration::from_millis(300);
/// Ends a call whose own connection has gone silent, though the leader's heartbeats still arrive.
const SILENCE: Duration = LEASE.saturating_mul(2);
/// Calls queue behind each other at a busy leader. Giving them up would only add to the load.
const SILENCE_PER_OTHER_CALL: Duration = Duration::from_millis(100);

/// After `Lost` or `TimedOut`, the leader may have done all of the work, some of it, or none.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("this querier is the leader")]
    IsLeader,
    #[error("no leader is in reach")]
    NoLeader,
    /// The handler was not run.
    #[error("the leader refused the call: {0}")]
    Refused(String),
    #[error("the leader was lost during the call: {0}")]
    Lost(String),
    #[error("the leader did not reply in time")]
    TimedOut,
}

#[derive(Clone)]
pub struct Handler {
    pub run: Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>,
    /// Where calls run and their replies are encrypted, away from the threads that send heartbeats.
    pub runtime: Handle,
}

pub async fn call(node: &Node, request: Bytes, deadline: Instant) -> Result<Bytes, CallError> {
    let mut leaders = node.leader.subscribe();
    let leader = leaders.borrow().ok_or(CallError::NoLeader)?;
    if leader == node.config.id {
        return Err(CallError::IsLeader);
    }
    let open = OpenCall(Arc::clone(&node.open_calls));
    let leader_is_lost = async {
        _ = leaders.wait_for(|now| *now != Some(leader)).await;
        open.allow_for_others().await;
    };
    let lost = tokio::select! {
        biased;
        () = sleep_until(deadline.into()) => return Err(CallError::TimedOut),
        reply = exchange(node, &open, leader, request) => match reply {
            Ok(Reply::Called(reply)) => return Ok(reply),
            Ok(other) => return Err(CallError::Refused(other.unwanted().to_string())),
            Err(error) => format!("the connection to querier {leader} broke: {error}"),
        },
        () = leader_is_lost => {
            format!("querier {leader} is no longer heard as the leader")
        }
    };
    node.peers.close_idle(leader, Lane::Calls);
    Err(CallError::Lost(lost))
}

async fn exchange(
    node: &Node,
    open: &OpenCall,
    leader: NodeId,
    request: Bytes,
) -> io::Result<Reply> {
    let mut connection = match node.peers.take_idle(leader, Lane::Calls) {
        Some(connection) => connection,
        None => open.within(SILENCE, node.peers.connect(leader)).await?,
    };
    open.within(patience(SILENCE, request.len()), connection.send(&Request::Call(request))).await?;
    loop {
        open.within(SILENCE, connection.readable()).await?;
        let reply = connection.receive().await?;
        if !matches!(reply, Reply::Running) {
            node.peers.keep_idle(leader, Lane::Calls, connection);
            return Ok(reply);
        }
    }
}

struct OpenCall(Arc<()>);

impl OpenCall {
    async fn allow_for_others(&self) {
        // One reference is the node's, and one is this call's.
        sleep(SILENCE_PER_OTHER_CALL * (Arc::strong_count(&self.0) as u32 - 2)).await;
    }

    /// Gives `work` until `limit`, and then some more time for each other call that is open.
    async fn within<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let waiting = async {
            sleep(limit).await;
            self.allow_for_others().await;
        };
        tokio::select! {
            biased;
            result = work => result,
            () = waiting => Err(io::ErrorKind::TimedOut.into()),
        }
    }
}

/// Replies to one call, and hands the connection back for the next.
pub async fn serve(
    node: &Node,
    mut connection: Connection,
    request: Bytes,
) -> io::Result<Connection> {
    let handler = match handler(node) {
        Ok(handler) => handler,
        Err(reason) => return connection.send(&Reply::Refused(reason)).await.map(|()| connection),
    };
    // A set of one, because dropping it cancels the task.
    let mut task = JoinSet::new();
    let runtime = handler.runtime.clone();
    task.spawn_on(run(handler, connection, request), &runtime);
    task.join_next().await.expect("one task was spawned")?
}

fn handler(node: &Node) -> Result<Handler, Unavailable> {
    if *node.leader.borrow() != Some(node.config.id) {
        return Err(Unavailable::new("this querier is not the leader"));
    }
    node.handler.borrow().clone().ok_or_else(|| Unavailable::new("this querier takes no calls yet"))
}

async fn run(
    handler: Handler,
    mut connection: Connection,
    request: Bytes,
) -> io::Result<Connection> {
    let mut work = (handler.run)(request);
    let reply = loop {
        tokio::select! {
            reply = &mut work => break reply,
            // A caller sends nothing while it waits, so it has hung up.
            _ = connection.readable() => return Err(io::ErrorKind::ConnectionAborted.into()),
            () = sleep(KEEPALIVE) => connection.send(&Reply::Running).await?,
        }
    };
    connection.send(&Reply::Called(reply)).await.map(|()| connection)
}
