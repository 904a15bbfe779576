//! What the querier reports about the fleet and about itself, for the API, metrics and handover.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tallyproof_registry::StoreId;
use tallyproof_sketch::NamedRelay;

use super::{LastHeard, Querier, batch::Batch, blame::Accusations};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    pub unheard_stores: Vec<String>,
    pub named_relays: Vec<NamedRelay>,
    /// By store, how many hosts the latest sweep heard over a LAN. Relays report this, unverified.
    pub lan_hosts: BTreeMap<String, u32>,
    /// How many hosts the latest sweep did not hear, and had no notice from.
    pub unheard_hosts: u32,
}

/// The state of the round-trip estimator and the pacer.
#[derive(Clone, Copy, Debug)]
pub struct Controllers {
    pub smoothed_rtt: Duration,
    pub min_rtt: Duration,
    pub queueing: Duration,
    pub trip_loss: f64,
    /// The most hosts that are asked in a second.
    pub rate_limit: f64,
    pub spread: Duration,
    pub sweeps_started: u32,
    pub open_batches: usize,
    pub waiting_questions: usize,
}

impl Querier {
    /// Whether some batch has retried without any reply, and no batch had a reply during the
    /// timeout before that retry. A batch that was open when the silence began stays open for
    /// seconds, so its earlier replies must not count.
    pub fn hears_nobody(&self) -> bool {
        let heard_at = self.batches.iter().filter_map(|batch| batch.heard_at).max();
        let mut retries = self.batches.iter().filter_map(Batch::unanswered_retry_at);
        retries.any(|at| heard_at.is_none_or(|heard_at| heard_at + self.rtt.timeout() <= at))
    }

    pub fn last_heard(&self) -> &LastHeard {
        &self.fleet.last_heard
    }

    pub fn health(&self) -> Health {
        let registry = &self.topology.registry;
        let Accusations { proofs, suspected } =
            Accusations::new(&self.topology, &self.fleet, &[], &[&self.fleet.unheard_stores]);
        let stores =
            self.fleet.unheard_stores.iter().filter_map(|(it, _)| registry.stores.get(it.index()));
        let named = |&(store, hosts): &(StoreId, u32)| {
            Some((registry.stores.get(store.index())?.name.clone(), hosts))
        };
        Health {
            unheard_hosts: self.fleet.unheard_hosts,
            lan_hosts: self.fleet.lan_stores.iter().filter_map(named).collect(),
            unheard_stores: stores.map(|store| store.name.clone()).collect(),
            named_relays: NamedRelay::list(registry, proofs, &suspected),
        }
    }

    pub fn controllers(&self) -> Controllers {
        Controllers {
            smoothed_rtt: self.rtt.smoothed(),
            min_rtt: self.rtt.min(),
            queueing: self.pacer.queueing,
            trip_loss: self.fleet.trip_loss.0,
            rate_limit: self.pacer.rate_limit,
            spread: self.pacer.spread(self.topology.hosts.len()),
            sweeps_started: self.first_trip.next_serial.number,
            open_batches: self.open_batches(),
            waiting_questions: self.queue.len(),
        }
    }
}
