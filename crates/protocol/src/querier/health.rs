//! What the querier reports about the fleet and about itself, for the API, metrics and handover.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tallyproof_sketch::NamedRelay;

use super::{LastHeard, Querier, accusations::Accusations, fleet_state::Learned};
use crate::tuning::TUNING;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    pub unheard_stores: Vec<String>,
    pub named_relays: Vec<NamedRelay>,
    /// The relays that answer no pings.
    pub down_relays: Vec<String>,
    /// By store, for those that have been heard.
    pub flows: BTreeMap<String, FlowHealth>,
    /// How many hosts the latest sweep did not hear, and had no notice from.
    pub unheard_hosts: u32,
    /// Whether a sweep has ended since this querier began to watch the fleet. If not, the unheard
    /// stores and hosts are from long ago, or from no sweep at all.
    pub is_current: bool,
}

/// What has been learned about one store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FlowHealth {
    /// From an order until half of the store's hosts have been heard.
    pub round_trip: Duration,
    /// How many answers have waited for this store longer than for any other.
    pub waited_for: u64,
    /// The rest is what one of its relays reports, unverified.
    pub lan_hosts: u32,
    pub loss: f64,
    pub budget_kbit_s: u32,
}

/// How busy the querier is, and how long its sweeps take.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// How long nearly all stores take to bring most of their receipts. Sweeps start this far apart.
    pub sweep_time: Duration,
    /// How fast a sweep would start its flows.
    pub hosts_per_s: f64,
    pub sweeps_started: u32,
    pub open_sweeps: usize,
    pub waiting_questions: usize,
}

impl Querier {
    /// Whether some sweep has long gone without a receipt, and no other sweep has had one since.
    pub fn hears_nobody(&self) -> bool {
        self.sweeps.iter().filter(|it| it.is_silent()).any(|sweep| {
            sweep.wake_at() - self.fleet.heard_at.max(sweep.started_at) > 2 * TUNING.initial_rtt
        })
    }

    pub fn last_heard(&self) -> &LastHeard {
        &self.fleet.last_heard
    }

    /// See [`Health::is_current`]. It holds for [`Self::last_heard`] too.
    pub fn is_current(&self) -> bool {
        self.fleet.is_current
    }

    pub fn named_relays(&self) -> Vec<NamedRelay> {
        let Accusations { proofs, forgers, suspected } =
            Accusations::new(&self.topology, &self.fleet, &[]);
        NamedRelay::list(&self.topology.registry, proofs, &forgers, &suspected)
    }

    pub fn health(&self) -> Health {
        let registry = &self.topology.registry;
        let stores =
            self.fleet.unheard_stores.iter().filter_map(|(it, _)| registry.stores.get(it.index()));
        let flow = |(store, parts): (_, std::ops::Range<usize>)| {
            let parts = Vec::from_iter(
                self.topology.parts[parts].iter().map(|it| self.fleet.learned(it.id)),
            );
            let Learned { trips, readings, .. } = parts.iter().max_by_key(|it| it.trips.trip())?;
            let flow = FlowHealth {
                round_trip: trips.trip()?,
                waited_for: self.fleet.waited_for.get(&store).copied().unwrap_or(0),
                lan_hosts: parts.iter().map(|it| u32::from(it.readings.over_lan)).sum(),
                loss: f64::from(readings.loss_percent.min(100)) / 100.0,
                budget_kbit_s: readings.budget_kbit_s.into(),
            };
            Some((registry.stores[store.index()].name.clone(), flow))
        };
        let down = registry.serving().filter(|&(id, _)| self.fleet.pings.is_down(id));
        Health {
            down_relays: down.map(|(_, it)| it.name.clone()).collect(),
            unheard_hosts: self.fleet.unheard_hosts,
            is_current: self.fleet.is_current,
            flows: self.topology.stores().filter_map(flow).collect(),
            unheard_stores: stores.map(|store| store.name.clone()).collect(),
            named_relays: self.named_relays(),
        }
    }

    pub fn load(&self) -> Load {
        Load {
            sweep_time: self.sweep_time(),
            hosts_per_s: self.pace().hosts_per_s,
            sweeps_started: self.next_serial.number,
            open_sweeps: self.sweeps.len(),
            waiting_questions: self.queue.len(),
        }
    }
}
