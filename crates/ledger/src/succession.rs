//! Who leads next, and when.
//!
//! A leader is gone once its pulses stop, its port closes, or it resigns. Its followers then end its
//! lease, and stand for election one to a time slot, the best connected first. Each starts with a
//! pre-vote, so a majority must agree that the leader is gone. No read or write relies on a lease,
//! so a mistake costs at most an election. `openraft`'s slower timers remain the fallback.
//!
//! A leader resigns only if another querier has far better links, or if it is about to
//! stop. Nobody takes the lead from it for being a little better. See journal/ledger-lead.md.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use openraft::raft::TransferLeaderRequest;
use openraft::rt::WatchReceiver;
use tokio::time::{sleep, timeout};

use crate::consensus::{LEASE, Vote};
use crate::node::{Node, Raft};
use crate::pulses::PULSE_EVERY;

/// The time between one follower's slot and the next. Overlapping elections cancel each other, so a
/// slot is extended by three round trips, up to `LONGEST_SLOT`.
const SLOT: Duration = Duration::from_millis(100);
const LONGEST_SLOT: Duration = Duration::from_millis(400);
const SLOTS_EACH: usize = 2;

/// For how long a leader must be outdone without a break, so that a hiccup moves nothing.
const OUTDONE_FOR: Duration = Duration::from_millis(300);
/// How many connections are opened to the likely heir, for the work that piles up meanwhile.
const CONNECTIONS_TO_HEIR: usize = 12;

/// To be run only once this querier may stand for election.
pub async fn run(node: &Arc<Node>, raft: &Raft) -> Infallible {
    let mut leaders = node.leader.subscribe();
    loop {
        raft.runtime_config().elect(true);
        let Some(leader) = *leaders.borrow_and_update() else {
            _ = leaders.changed().await;
            continue;
        };
        let leads = leader == node.config.id;
        let is_over = async {
            match leads {
                true => should_resign(node).await,
                false => has_gone(node, raft).await,
            }
        };
        let has_lapsed = tokio::select! {
            biased;
            _ = leaders.wait_for(|now| *now != Some(leader)) => true,
            () = is_over => false,
        };
        let vote = vote_of(raft);
        if !vote.committed || vote.leader_id.node_id != leader || (leads && has_lapsed) {
            continue;
        }
        raft.runtime_config().elect(false);
        if leads {
            resign(node, raft, vote).await
        } else {
            replace(node, raft, vote).await
        }
        node.dead_leader.send_replace(None);
    }
}

fn vote_of(raft: &Raft) -> Vote {
    raft.metrics().borrow_watched().vote
}

fn is_gone(node: &Node, vote: Vote) -> bool {
    node.reach.borrow().is_silent(vote.leader_id.node_id) || *node.resigned.borrow() == Some(vote)
}

/// Looks after each tick of the pulses' clock.
async fn until(node: &Node, mut holds: impl FnMut() -> bool) {
    let mut ticks = node.reach.subscribe();
    while ticks.changed().await.is_ok() && !holds() {}
}

/// Resolves once the leader is gone, and pulses have had time to tell where each follower's log ends.
async fn has_gone(node: &Node, raft: &Raft) {
    let (mut end, mut grew_at) = (node.pulse().last_log_id, Instant::now());
    until(node, || {
        if std::mem::replace(&mut end, node.pulse().last_log_id) != end {
            grew_at = Instant::now();
        }
        grew_at.elapsed()
            >= PULSE_EVERY + node.reach.borrow().round_trip().unwrap_or_default().min(LONGEST_SLOT)
            && is_gone(node, vote_of(raft))
    })
    .await
}

async fn should_resign(node: &Node) {
    let mut last_sound = Instant::now();
    until(node, || {
        let reach = node.reach.borrow();
        if !reach.is_outdone() {
            last_sound = Instant::now();
        }
        last_sound.elapsed() >= OUTDONE_FOR || node.is_retiring.load(Relaxed) && reach.has_an_heir()
    })
    .await
}

/// It names no heir. Over a poor link, its last entries would take seconds to reach one.
async fn resign(node: &Node, raft: &Raft, vote: Vote) {
    let wait = node.reach.borrow().wait();
    match node.is_retiring.load(Relaxed) {
        true => tracing::info!("giving up the ledger's lead before stopping"),
        false => tracing::warn!(?wait, "giving up the ledger's lead, as its links are poor"),
    }
    node.dead_leader.send_replace(Some(vote));
    node.resigned.send_replace(Some(vote));
    // A transfer to the leader itself stops its writes and heartbeats, and ends its lease.
    _ = raft.trigger().transfer_leader(node.config.id).await;
    _ = timeout(2 * LEASE, until(node, || vote_of(raft) != vote)).await;
}

/// Stands for election in this querier's slots, until an election begins or the leader is heard
/// again.
async fn replace(node: &Arc<Node>, raft: &Raft, vote: Vote) {
    let (own, leader, was_gone) = (node.config.id, vote.leader_id.node_id, is_gone(node, vote));
    if was_gone {
        _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None)).await;
        node.dead_leader.send_replace(Some(vote));
    }
    let (pulse, trip) = (node.pulse(), node.reach.borrow().round_trip());
    let heirs = node.reach.borrow().heirs(leader, pulse);
    if let Some(&heir) = heirs.first().filter(|&&heir| heir != own && node.is_well_connected()) {
        let node = node.clone();
        tokio::spawn(async move { node.peers.open_spares(heir, CONNECTIONS_TO_HEIR).await });
    }
    let slot = trip.map_or(LONGEST_SLOT, |trip| LONGEST_SLOT.min(SLOT + 3 * trip));
    let stand = async {
        // It hears too little of the others to know its place, so it lets them all go first.
        if heirs.len() < node.config.majority() || node.reach.borrow().is_outdone() {
            sleep(LONGEST_SLOT * node.config.majority() as u32).await;
        }
        for heir in heirs.repeat(SLOTS_EACH) {
            if heir == own && vote_of(raft) == vote {
                _ = raft.trigger().elect(true).await;
            }
            sleep(slot).await;
        }
    };
    let is_back = || if was_gone { !is_gone(node, vote) } else { node.leader.borrow().is_some() };
    tokio::select! {
        () = stand => {}
        () = until(node, || is_back() || vote_of(raft) != vote) => {}
    }
}
