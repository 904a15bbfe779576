//! Tells an outage from congestion, when the first trip has missed more hosts than are tolerated.
//!
//! All their relays ask a sample of the missing hosts, which is too small to fill a queue. If the
//! sample stays silent, the other missing hosts are down or hidden too, and neither retrying nor
//! slowing down would reach them.

use rand::{Rng, seq::IteratorRandom};
use tallyproof_registry::AgentId;

use super::{Batch, Presence};
use crate::{
    Time,
    querier::fleet_state::FleetState,
    tuning::TUNING,
    wire::{Method, Seats, Work},
};

#[derive(Default)]
pub struct Sample {
    hosts: Vec<AgentId>,
    /// How many hosts were missing when the sample was drawn.
    drawn_from: usize,
    pub drawn_at: Time,
}

impl Batch {
    pub(super) fn draw_sample(&mut self, now: Time, rng: &mut impl Rng) {
        if self.misses_too_many() {
            let topology = &self.receipts.topology;
            let missing =
                (0..self.parts.len()).flat_map(|at| topology.agents(at, self.missing_in(at)));
            let hosts = missing.sample(rng, TUNING.few_hosts);
            self.sample = Sample { hosts, drawn_from: self.missing, drawn_at: now };
        }
    }

    /// Whether the missing hosts are down, and not behind a full queue. They are taken to be down
    /// if under an eighth of the sample has been heard. After two retries, it is enough that
    /// the silent share of the sample accounts for three quarters of the hosts still missing.
    pub(super) fn is_in_outage(&self) -> bool {
        let is_heard = |&&host: &&AgentId| self.receipts.presence(host) == Some(Presence::Heard);
        let Sample { hosts, drawn_from, .. } = &self.sample;
        let heard = hosts.iter().filter(is_heard).count();
        let down = drawn_from * (hosts.len() - heard) / hosts.len().max(1);
        let has_had_turns = self.retries > 1;
        self.misses_too_many()
            && (heard * 8 < hosts.len() || (has_had_turns && down * 4 > self.missing * 3))
    }

    pub(super) fn ask_sample(&mut self, trip: u8, fleet: &FleetState) {
        let topology = self.receipts.topology.clone();
        let by_part = topology.seats_of(self.sample.hosts.iter().copied());
        for (at, expected) in by_part.into_iter().enumerate() {
            let expected = expected & self.missing_in(at);
            if !expected.is_empty() {
                let (absent, method) = (Seats::default(), Method::Singly);
                let work = Work::Receipts { expected, absent, method };
                self.order(trip, at, work, &fleet.routes(&topology, at), expected.len() as f64);
            }
        }
    }

    /// An outage skips some relays' turns, which only an answer that is `suspect` anyway can afford.
    fn misses_too_many(&self) -> bool {
        let topology = &self.receipts.topology;
        self.missing > topology.tolerated().max(TUNING.few_hosts)
            && self.receipts.counts().exceeds(topology.registry.settings.into())
    }
}
