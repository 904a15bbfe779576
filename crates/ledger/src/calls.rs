//! Calls from a querier to the leader, for work that is not the ledger's own.
//!
//! A caller can always ask the next leader, or do the work itself. So a call is sent at most once,
//! and fails as soon as a reply seems unlikely. Correctness never depends on which querier runs a
//! call, so an election alone neither ends a call nor causes it to be refused.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};

use crate::consensus::{HEARTBEAT, LEASE};
use crate::node::{Handler, Node};
use crate::peers::{Connection, Lane, Reply, Request, timeout_for};
use crate::{NodeId, Unavailable};

/// How often the leader tells a caller that its call is still running.
const KEEPALIVE: Duration = Duration::from_millis(100);
/// A call fails after this much silence on its connection, if the leader's heartbeats have also
/// stopped.
const LOST_LEADER_TIMEOUT: Duration = KEEPALIVE.saturating_mul(2);
/// It goes on while another call has heard from that leader this lately. A lease outlasts the last
/// word of a frozen leader by this much, so that leader's calls fail no later.
const LATELY: Duration = LEASE.saturating_sub(HEARTBEAT);
/// A querier that was busy itself first reads what has arrived meanwhile.
const TIME_TO_READ: Duration = Duration::from_millis(10);
/// A call fails after this much silence on its connection, even if heartbeats still arrive.
const SILENCE: Duration = LEASE.saturating_mul(2);
/// Extra time for each other open call. Calls queue at a busy leader, and abandoning them would
/// only add load.
const SILENCE_PER_OTHER_CALL: Duration = Duration::from_millis(100);
/// The most extra time for a leader whose heartbeats have stopped too, so that a querier that is cut
/// off still has time to do the work itself.
const LONGEST_ALLOWANCE: Duration = Duration::from_millis(1500);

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

pub async fn call(
    node: &Node,
    request: Bytes,
    deadline: Instant,
    silent: Option<&Notify>,
) -> Result<Bytes, CallError> {
    let leader = node.leader.borrow().ok_or(CallError::NoLeader)?;
    if leader == node.config.id {
        return Err(CallError::IsLeader);
    }
    let open = OpenCall::new(node, leader, silent);
    tokio::select! {
        biased;
        () = sleep_until(deadline.into()) => Err(CallError::TimedOut),
        reply = open.exchange(request) => match reply {
            Ok(Reply::Called(reply)) => Ok(reply),
            Ok(other) => Err(CallError::Refused(other.unwanted().to_string())),
            Err(error) => {
                node.peers.close_idle(leader, Lane::Calls);
                Err(CallError::Lost(format!("querier {leader}: {error}")))
            }
        },
    }
}

/// A guard that keeps a call counted in `Node::open_calls`.
struct OpenCall<'a> {
    node: &'a Node,
    leader: NodeId,
    /// If there is one, silence is told to it, and does not end the call.
    silent: Option<&'a Notify>,
}

impl<'a> OpenCall<'a> {
    fn new(node: &'a Node, leader: NodeId, silent: Option<&'a Notify>) -> Self {
        node.open_calls.fetch_add(1, Relaxed);
        Self { node, leader, silent }
    }

    async fn exchange(&self, request: Bytes) -> io::Result<Reply> {
        let (peers, leader) = (&self.node.peers, self.leader);
        let mut connection = match peers.take_idle(leader, Lane::Calls) {
            Some(connection) => connection,
            None => self.within(SILENCE, peers.connect(leader)).await.inspect(|_| self.hear())?,
        };
        let limit = timeout_for(SILENCE, request.len());
        self.within(limit, connection.send(&Request::Call(request))).await?;
        loop {
            self.within(SILENCE, connection.readable()).await?;
            self.hear();
            // A long reply has no time limit, as long as the leader's heartbeats arrive.
            let reply = tokio::select! {
                biased;
                reply = connection.receive() => reply?,
                error = self.leader_falls_silent() => return Err(error),
            };
            self.hear();
            if !matches!(reply, Reply::Running) {
                peers.keep_idle(leader, Lane::Calls, connection);
                return Ok(reply);
            }
        }
    }

    async fn within<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let waiting = async {
            sleep(limit).await;
            self.allow_for_others().await;
            self.leave_it_to_the_caller().await;
        };
        tokio::select! {
            biased;
            result = work => result,
            error = self.leader_falls_silent() => Err(error),
            () = waiting => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// Resolves once the leader is considered lost. Start it again whenever the call hears from the
    /// leader.
    async fn leader_falls_silent(&self) -> io::Error {
        sleep(LOST_LEADER_TIMEOUT).await;
        let mut leaders = self.node.leader.subscribe();
        // A leader that has a successor is not merely busy.
        tokio::select! {
            _ = timeout(LONGEST_ALLOWANCE, self.allow_for_others()) => {}
            _ = leaders.wait_for(|now| now.is_some_and(|id| id != self.leader)) => {}
        }
        // So much work can cost a leader its place. It still replies to each call in turn.
        let last_heard = || self.node.calls_heard.borrow().get(&self.leader).copied();
        loop {
            _ = leaders.wait_for(|now| *now != Some(self.leader)).await;
            let heard = last_heard();
            let left = heard.map_or(Duration::ZERO, |at| LATELY.saturating_sub(at.elapsed()));
            sleep(left.max(TIME_TO_READ)).await;
            if last_heard() == heard {
                self.leave_it_to_the_caller().await;
                return io::Error::other("it is no longer heard");
            }
        }
    }

    async fn leave_it_to_the_caller(&self) {
        if let Some(silent) = self.silent {
            self.node.peers.close_idle(self.leader, Lane::Calls);
            silent.notify_one();
            std::future::pending().await
        }
    }

    fn hear(&self) {
        self.node.calls_heard.send_modify(|all| _ = all.insert(self.leader, Instant::now()));
    }

    async fn allow_for_others(&self) {
        sleep(SILENCE_PER_OTHER_CALL * (self.node.open_calls.load(Relaxed) - 1)).await;
    }
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        self.node.open_calls.fetch_sub(1, Relaxed);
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
