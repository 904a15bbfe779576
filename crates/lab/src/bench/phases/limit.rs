//! The least time in which this machine and these links could answer a question to every host.

use std::{fmt, iter, thread};

use serde::Serialize;
use tallyproof_registry::StoreId;

use crate::{Manifest, Plan, bench::floor::Floor, manifest::Relay, uneven::Uplink};

/// No datagram is lost, no host is slow, and no witness needs a second trip.
#[derive(Serialize)]
pub(super) struct Limit {
    /// To the farthest store and back, through every layer of relays.
    trip_ms: u32,
    /// One round trip between queriers.
    saving_ms: u32,
    /// For all the cores to deliver one datagram to each agent.
    cpu_ms: u32,
}

impl Limit {
    pub fn new(plan: &Plan, manifest: &Manifest, floor: Floor) -> Self {
        let (links, relays) = (plan.link_model, &manifest.relays);
        let parent =
            |it: &&Relay| relays.iter().find(|other| it.parents.first() == Some(&other.name));
        let layers = iter::successors(relays.last(), parent).count() as u32;
        let uplink_ms = |store| Uplink::new(links, StoreId(store)).delay_ms;
        let farthest_ms = (0..manifest.stores.len() as u32).map(uplink_ms).max().unwrap_or(0);
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Self {
            trip_ms: 2 * (layers * links.delay_ms + farthest_ms),
            saving_ms: 2 * plan.querier_links.delay_ms,
            cpu_ms: (floor.cpu_s * 1e3 / cores as f64).ceil() as u32,
        }
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { trip_ms, saving_ms, cpu_ms } = *self;
        let ms = trip_ms.max(cpu_ms) + saving_ms;
        writeln!(
            f,
            "limit {ms} ms: max(farthest trip {trip_ms}, CPU floor {cpu_ms}) + save {saving_ms}"
        )
    }
}
