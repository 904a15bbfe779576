//! Times a small exchange with every peer, twenty times a second, for `reach.rs`.
//!
//! Pulses go over TCP like all else between queriers, so a loss costs them what it costs a save.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use crate::NodeId;
use crate::node::Node;
use crate::peers::{Lane, Reply, Request};

const TICK: Duration = Duration::from_millis(20);
pub const PULSE_EVERY: Duration = Duration::from_millis(50);
const PULSE_TIMEOUT: Duration = Duration::from_millis(1500);
const AFTER_A_REFUSAL: Duration = Duration::from_millis(200);
/// Opening one takes three round trips, which a new leader's first messages should not wait for.
const SPARE_CONNECTIONS: usize = 3;

pub async fn run(node: &Arc<Node>) -> Infallible {
    // Tasks of their own, since the caller's sometimes waits for the disk.
    let mut tasks = JoinSet::new();
    tasks.spawn(keep_time(node.clone()));
    for peer in node.config.others() {
        tasks.spawn(pulse(node.clone(), peer));
        tasks.spawn(keep_spares(node.clone(), peer));
    }
    std::future::pending().await
}

async fn keep_time(node: Arc<Node>) {
    loop {
        let began = Instant::now();
        sleep(TICK).await;
        node.reach.send_modify(|reach| reach.tick(TICK, began.elapsed()));
    }
}

async fn pulse(node: Arc<Node>, peer: NodeId) {
    loop {
        let (began, awake) = (Instant::now(), node.reach.borrow().now());
        let request = Request::Pulse(node.pulse());
        let reply = match node.peers.call_on(Lane::Pulses, peer, &request, PULSE_TIMEOUT).await {
            Ok(Reply::Pulse(pulse)) => Some(pulse),
            Err(error) if error.kind() == ErrorKind::TimedOut => None,
            _ => {
                node.reach.send_modify(|reach| reach.refused(peer));
                sleep(AFTER_A_REFUSAL).await;
                continue;
            }
        };
        node.note_reach(|reach| {
            let took = began.elapsed().min(reach.now() - awake + TICK);
            reach.time(peer, took, took.max(PULSE_EVERY), reply);
        });
        sleep_until((began + PULSE_EVERY).into()).await;
    }
}

async fn keep_spares(node: Arc<Node>, peer: NodeId) {
    loop {
        sleep(PULSE_TIMEOUT / 3).await;
        if !node.reach.borrow().is_silent(peer) {
            node.peers.open_spares(peer, SPARE_CONNECTIONS).await;
        }
    }
}
