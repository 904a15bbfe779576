//! A leader that is about to stop, or whose links to a majority lose packets, passes the lead on.
//!
//! Each querier times a small exchange with each of the others, a *pulse*, for [`crate::links`].

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::NodeId;
use crate::consensus::LEASE;
use crate::node::{Node, Raft};
use crate::peers::{Lane, Reply, Request};

const TICK: Duration = Duration::from_millis(20);
const PULSE_EVERY: Duration = Duration::from_millis(100);
/// A longer silence is an outage, which the lease deals with.
const PULSE_TIMEOUT: Duration = Duration::from_secs(2);
const AFTER_A_FAILURE: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A new leader keeps the lead for at least this long, however lossy its links.
const LEAST_TERM: Duration = Duration::from_secs(2);

/// To be run only once this querier may stand for election.
pub async fn run(node: &Node, raft: &Raft) -> Infallible {
    let pulses = join_all(node.config.others().map(|peer| pulse(node, peer)));
    let give_way = async {
        let mut led_for = Duration::ZERO;
        loop {
            let began = Instant::now();
            sleep(LOOK_EVERY).await;
            node.links.note_sleep(LOOK_EVERY, began.elapsed());
            led_for = if leads(node) { led_for + LOOK_EVERY } else { Duration::ZERO };
            if let Some(heir) = node.links.better_leader().filter(|_| led_for >= LEAST_TERM) {
                tracing::warn!(
                    to = heir,
                    "the links to most queriers lose packets, so another will lead"
                );
                hand_over(node, raft, heir).await;
            }
        }
    };
    tokio::join!(give_way, pulses).0
}

/// Returns once another querier leads, or none can. This one is no longer offered the lead.
pub async fn retire(node: &Node) {
    node.links.retire();
    if let (Some(heir), Ok(raft)) = (node.links.heir().filter(|_| leads(node)), node.raft()) {
        tracing::info!(to = heir, "passing the lead on before stopping");
        hand_over(node, &raft, heir).await;
    }
}

fn leads(node: &Node) -> bool {
    *node.leader.borrow() == Some(node.config.id)
}

async fn hand_over(node: &Node, raft: &Raft, heir: NodeId) {
    _ = raft.trigger().transfer_leader(heir).await;
    let mut leaders = node.leader.subscribe();
    _ = timeout(2 * LEASE, leaders.wait_for(|it| it.is_some_and(|id| id != node.config.id))).await;
}

async fn pulse(node: &Node, peer: NodeId) -> Infallible {
    loop {
        let mut call = pin!(node.peers.call_on(Lane::Pulses, peer, &Request::Pulse, PULSE_TIMEOUT));
        // Counting ticks leaves out the time for which this process did not run.
        let mut took = Duration::ZERO;
        let reply = loop {
            match timeout(TICK, &mut call).await {
                Ok(Ok(Reply::Pulse(pulse))) => break Some(pulse),
                Ok(_) => break None,
                Err(_) => took += TICK,
            }
        };
        node.links.note(peer, took, reply);
        if reply.is_some() {
            node.pulsed_at.send_modify(|all| _ = all.insert(peer, Instant::now().into()));
        }
        sleep(if reply.is_some() { PULSE_EVERY } else { AFTER_A_FAILURE }).await;
    }
}
