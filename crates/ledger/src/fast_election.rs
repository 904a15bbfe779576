//! Elects a new leader as soon as the old one is known to be gone, or to be poorly linked.
//!
//! `openraft` waits out the lease and then a random 300 to 600 ms. Here, a leader whose port
//! refuses connections loses its lease at once, and when a lease ends the followers stand for
//! election in a fixed order, one per time slot. Each starts with a pre-vote, so a majority must
//! agree that the leader is gone. No read or write relies on a lease, so a mistake costs at most an
//! election. `openraft`'s timers remain the fallback.
//!
//! A poorly linked leader loses its lease too. It does not hand over, since its last entries would take
//! seconds to reach its heir.

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use openraft::raft::TransferLeaderRequest;
use openraft::rt::WatchReceiver;
use tokio::time::sleep;

use crate::NodeId;
use crate::consensus::{LEASE, Vote};
use crate::node::{Node, Raft};
use crate::peers::within;

/// The wait before the first follower stands, so that the other followers notice the loss too.
const FIRST_SLOT: Duration = Duration::from_millis(10);
/// The time between one follower's slot and the next. Overlapping elections cancel each other, so a
/// slot is extended by the measured time to connect (three round trips), up to `LONGEST_SLOT`.
const SLOT: Duration = Duration::from_millis(50);
const LONGEST_SLOT: Duration = Duration::from_millis(300);
const SLOTS_EACH: usize = 2;
/// A dying process may close a connection a moment before it closes its port.
const REDIALS: usize = 3;
const REDIAL_PAUSE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Dead,
    Silent,
    PoorlyLinked,
}

/// To be run only once this querier may stand for election.
pub async fn run(node: &Node, raft: &Raft) -> Infallible {
    let (mut leaders, mut dial_time) = (node.leader.subscribe(), Duration::ZERO);
    loop {
        let followed = leaders.borrow_and_update().filter(|id| *id != node.config.id);
        let Some(leader) = followed else {
            _ = leaders.changed().await;
            continue;
        };
        let mut poorly_linked = node.poorly_linked.subscribe();
        let cause = tokio::select! {
            () = port_closed(node, leader, &mut dial_time) => Cause::Dead,
            _ = leaders.wait_for(|now| *now != Some(leader)) => Cause::Silent,
            _ = poorly_linked.wait_for(|all| all.contains(&leader)) => Cause::PoorlyLinked,
        };
        let vote = raft.metrics().borrow_watched().vote;
        if vote.committed && vote.leader_id.node_id == leader {
            node.dead_leader.send_replace((cause == Cause::Dead).then_some(vote));
            replace(node, raft, vote, cause, LONGEST_SLOT.min(SLOT + dial_time)).await;
            node.dead_leader.send_replace(None);
        } else {
            sleep(FIRST_SLOT).await;
        }
    }
}

/// Returns when a connection to `peer` has broken and its machine then refuses a new one.
async fn port_closed(node: &Node, peer: NodeId, dial_time: &mut Duration) {
    let mut redials = 0;
    loop {
        let began = Instant::now();
        match within(2 * LEASE, node.peers.connect(peer)).await {
            Ok(mut connection) => {
                *dial_time = began.elapsed();
                // The peer never sends on this connection, so this waits until the connection
                // breaks.
                _ = connection.receive::<()>().await;
                redials = REDIALS;
            }
            Err(error) if redials > 0 && error.kind() == io::ErrorKind::ConnectionRefused => return,
            Err(_) if redials > 0 => redials -= 1,
            // A refusal without a broken connection proves nothing: a firewall may reject our
            // connections while the leader's heartbeats still arrive.
            Err(_) => sleep(LEASE / 4).await,
        }
        sleep(REDIAL_PAUSE).await;
    }
}

/// Stands for election in this querier's slots, until an election begins or the leader is heard
/// again.
async fn replace(node: &Node, raft: &Raft, vote: Vote, cause: Cause, slot: Duration) {
    let leader = vote.leader_id.node_id;
    if cause != Cause::Silent {
        // A transfer to the leader itself only ends the lease, for the rest of this term.
        _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None)).await;
    }
    let (mut followers, poor): (Vec<_>, Vec<_>) = (node.config.peers.keys().copied())
        .filter(|id| *id != leader)
        .partition(|id| !node.is_poorly_linked(*id));
    if cause == Cause::PoorlyLinked {
        // The rest stand too, since only the longest log can win.
        let links = node.peers.links();
        followers.sort_by_key(|id| !links.fittest().contains(id));
    }
    followers = followers.repeat(SLOTS_EACH);
    followers.extend(poor.into_iter().filter(|_| cause != Cause::PoorlyLinked));
    let mut pause = FIRST_SLOT;
    for follower in followers {
        sleep(std::mem::replace(&mut pause, slot)).await;
        let is_over = match cause {
            Cause::Dead => false,
            Cause::Silent => node.leader.borrow().is_some(),
            Cause::PoorlyLinked => !node.is_poorly_linked(leader),
        };
        if is_over || raft.metrics().borrow_watched().vote != vote {
            return;
        }
        if follower == node.config.id {
            _ = raft.trigger().elect(true).await;
        }
    }
    sleep(FIRST_SLOT).await;
}
