//! Calls from one querier to another, for work that is not the ledger's own.
//!
//! A caller can always ask another querier, or do the work itself, so a call is sent at most once.
//! Who leads the ledger makes no difference to it.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout_at};

use crate::node::{Handler, Node};
use crate::peers::{Connection, Lane, Reply, Request, timeout_for};
use crate::{NodeId, Unavailable};

/// How often a caller is told that its call is still running.
const KEEPALIVE: Duration = Duration::from_millis(100);
/// A call fails after this much silence on its connection.
const PEER_SILENCE: Duration = Duration::from_millis(1500);
/// Extra time for each other open call. Calls queue at a busy querier, and abandoning them would
/// only add load.
const SILENCE_PER_OTHER_CALL: Duration = Duration::from_millis(100);

/// After `Lost` or `TimedOut`, the other querier may have done all of the work, some of it, or none.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The handler was not run.
    #[error("the other querier refused the call: {0}")]
    Refused(String),
    #[error("the other querier was lost during the call: {0}")]
    Lost(String),
    #[error("the other querier did not reply in time")]
    TimedOut,
}

pub async fn call_peer(
    node: &Node,
    to: NodeId,
    request: Bytes,
    deadline: Instant,
) -> Result<Bytes, CallError> {
    let call = OpenCall { node, to, open: node.open_calls.clone() };
    let exchange = async {
        let mut connection = match node.peers.take_idle(to, Lane::Calls) {
            Some(connection) => connection,
            None => call.within(PEER_SILENCE, node.peers.connect(to)).await?,
        };
        let limit = timeout_for(PEER_SILENCE, request.len());
        call.within(limit, connection.send(&Request::Call(request))).await?;
        loop {
            call.within(PEER_SILENCE, connection.readable()).await?;
            // A large reply may be slow, but its sender may also be lost in the middle of it.
            let reply =
                call.or_longer(PEER_SILENCE, || Duration::MAX, connection.receive()).await?;
            if !matches!(reply, Reply::Running) {
                node.peers.keep_idle(to, Lane::Calls, connection);
                return io::Result::Ok(reply);
            }
        }
    };
    match timeout_at(deadline.into(), exchange).await.map_err(|_| CallError::TimedOut)? {
        Ok(Reply::Called(reply)) => Ok(reply),
        Ok(other) => Err(CallError::Refused(other.unwanted().to_string())),
        Err(error) => {
            node.peers.close_idle(to, Lane::Calls);
            Err(CallError::Lost(format!("querier {to}: {error}")))
        }
    }
}

struct OpenCall<'a> {
    node: &'a Node,
    to: NodeId,
    open: Arc<()>,
}

impl OpenCall<'_> {
    async fn within<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let extra = || SILENCE_PER_OTHER_CALL * (Arc::strong_count(&self.open) as u32 - 2);
        self.or_longer(limit, extra, work).await
    }

    /// The `extra` time lasts only while the peer's pulses come.
    async fn or_longer<T>(
        &self,
        limit: Duration,
        extra: impl FnOnce() -> Duration,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let silence = async {
            sleep(limit).await;
            let (began, extra) = (Instant::now(), extra());
            while began.elapsed() < extra && self.node.has_pulsed_within(self.to, PEER_SILENCE) {
                sleep(KEEPALIVE).await;
            }
        };
        tokio::select! {
            biased;
            result = work => result,
            () = silence => Err(io::ErrorKind::TimedOut.into()),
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
    let _serving = node.serving.subscribe();
    // A `JoinSet` is used for the single task because dropping the set cancels the task.
    let mut task = JoinSet::new();
    let runtime = handler.runtime.clone();
    task.spawn_on(run(handler, connection, request), &runtime);
    task.join_next().await.expect("one task was spawned")?
}

fn handler(node: &Node) -> Result<Handler, Unavailable> {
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
            // A caller sends nothing while it waits, so a readable connection means that it has
            // hung up.
            _ = connection.readable() => return Err(io::ErrorKind::ConnectionAborted.into()),
            () = sleep(KEEPALIVE) => connection.send(&Reply::Running).await?,
        }
    };
    connection.send(&Reply::Called(reply)).await.map(|()| connection)
}
