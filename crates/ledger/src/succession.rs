//! Keeps [`crate::links`] up to date, and passes the lead on if the leader stops or is a drag.
//!
//! Each querier has a small exchange with each of the others, a *pulse*, ten times a second.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::{MissedTickBehavior, interval_at, sleep, timeout};

use crate::NodeId;
use crate::consensus::LEASE;
use crate::node::{Node, Raft};
use crate::peers::{Lane, Reply, Request};

const PULSE_EVERY: Duration = Duration::from_millis(100);
/// Pulses take turns on this many connections, so that one which is lost holds up no other.
const TURNS: u32 = 4;
/// A longer silence is an outage, which the lease deals with.
const PULSE_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// To be run only once this querier may stand for election.
pub async fn run(node: &Node, raft: &Raft) -> Infallible {
    let turns = node.config.others().flat_map(|peer| (0..TURNS).map(move |turn| (peer, turn)));
    let pulses = join_all(turns.map(|(peer, turn)| pulse(node, peer, turn)));
    let judge = async {
        let mut handed_over_at: Option<Instant> = None;
        loop {
            let is_sound = node.lifecycle.borrow().is_sound();
            let write_time = node.store().map(|it| it.write_time()).unwrap_or_default();
            node.peers.links().write_time = write_time;
            let poor = node.peers.links().poorly_linked(is_sound, Instant::now());
            // Its neighbour led, so it may have the longest log, and would win.
            raft.runtime_config().elect(!poor.contains(&node.config.id));
            let heir = {
                let links = node.peers.links();
                links.heir().filter(|_| links.is_a_drag(Instant::now()))
            };
            if let Some(heir) = heir.filter(|_| node.leads() && poor.contains(&node.config.id))
                && handed_over_at.is_none_or(|at| at.elapsed() > 2 * LEASE)
            {
                tracing::warn!(
                    to = heir,
                    "passing the lead on, as this querier's disk is slow, or it cannot be called"
                );
                _ = raft.trigger().transfer_leader(heir).await;
                handed_over_at = Some(Instant::now());
            }
            if *node.poorly_linked.borrow() != poor {
                tracing::warn!(queriers = ?poor, "these now lose packets to most of the others, or hold them up");
                node.poorly_linked.send_replace(poor);
            }
            let due = Instant::now() + LOOK_EVERY;
            sleep(LOOK_EVERY).await;
            node.peers.links().wake(due, Instant::now());
        }
    };
    tokio::join!(judge, pulses).0
}

/// Returns once another querier leads, or none can. This one is no longer offered the lead.
pub async fn retire(node: &Node) {
    node.peers.links().retire();
    let heir = node.peers.links().heir();
    if let (Some(heir), Ok(raft)) = (heir.filter(|_| node.leads()), node.raft()) {
        tracing::info!(to = heir, "passing the lead on before stopping");
        _ = raft.trigger().transfer_leader(heir).await;
        let mut leaders = node.leader.subscribe();
        let another = leaders.wait_for(|it| it.is_some_and(|id| id != node.config.id));
        _ = timeout(2 * LEASE, another).await;
    }
}

async fn pulse(node: &Node, peer: NodeId, turn: u32) -> Infallible {
    let first = tokio::time::Instant::now() + PULSE_EVERY * turn;
    let mut ticks = interval_at(first, PULSE_EVERY * TURNS);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        if turn > 0 && !node.peers.links().replies(peer) {
            continue;
        }
        let began = Instant::now();
        let reply =
            node.peers.call_on(Lane::Pulses(turn), peer, &Request::Pulse, PULSE_TIMEOUT).await;
        let mut links = node.peers.links();
        match reply {
            Ok(Reply::Pulse(pulse)) => links.hear(peer, Some(pulse)),
            // Only this connection is stuck.
            Err(_) if links.has_replied_since(peer, began + PULSE_TIMEOUT / 2) => {}
            _ => links.hear(peer, None),
        }
    }
}
