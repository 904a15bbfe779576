//! What a batch knows of one part, besides its receipts.

use crate::{
    Time,
    wire::{Route, Seats},
};

/// A route has failed a part if others rescued this many of its hosts, or half of them.
pub const RESCUES_TO_SWITCH: usize = 4;

#[derive(Clone, Default)]
pub struct PartState {
    /// The hosts that the last sweep heard, and that have not switched off since.
    pub expected: Seats,
    /// Those that it did not hear, and those of them that every relay asks in the first trip.
    pub silent: Seats,
    pub probes: Seats,
    /// Which of the batch's sweeps went to the part. Every later trip there uses the same.
    pub joined_sweep: Option<usize>,
    pub first_route: Option<Route>,
    pub asked_at: Time,
    /// Whether this batch counts the part's hosts as in flight. Of those that share an order, one does.
    pub counts_in_flight: bool,
    /// The routes that were told to fold receipts, and have brought none that was not authentic.
    pub folding: Vec<Route>,
    /// Whether one has. A stolen agent may be the cause, so the part's receipts then come singly.
    pub is_spoiled: bool,
    /// Whether every relay has asked each missing host again by itself. No dead collector and no
    /// stolen agent can make that fail.
    pub was_asked_singly: bool,
    /// The hosts that the first trip lacked, if it lacked so many in all as to need a large retry.
    pub overdue: Seats,
    /// How many expected hosts another route than the first has brought, and the first to do so.
    pub rescued: usize,
    pub rescuer: Option<Route>,
    /// How many came over the first route, but far later than other parts' did.
    pub slow: usize,
    /// How many of its hosts were heard over a LAN, going by the relay.
    pub over_lan: u32,
}

impl PartState {
    /// A large retry slows everyone, so a route fails by adding even one running host to it.
    pub fn has_route_failed(&self, heard: Seats) -> bool {
        let many = RESCUES_TO_SWITCH.min(self.expected.len().div_ceil(2)).max(1);
        self.rescued.max(self.slow) >= many || !(self.overdue & heard).is_empty()
    }

    /// Whether the first route was late, no other has been seen to work, and this one ends elsewhere.
    pub fn needs_rescuer_like(&self, route: &Route) -> bool {
        let is_other = self.first_route.as_ref().is_some_and(|it| it.last() != route.last());
        is_other && self.rescuer.is_none() && !self.overdue.is_empty()
    }

    /// A route that has brought this batch the part's receipts in good time.
    pub fn working_route(&self) -> Option<&Route> {
        self.rescuer.as_ref().or(self.first_route.as_ref().filter(|_| self.overdue.is_empty()))
    }

    pub fn is_mostly(&self, missing: Seats) -> bool {
        missing.len() * 2 > self.expected.len()
    }

    pub fn spoil(&mut self, route: &Route) {
        self.is_spoiled |= self.folding.contains(route);
        self.folding.retain(|other| other != route);
    }

    /// Once half of the probes have been heard, an outage has ended, and the other silent hosts are
    /// waited for like any. Returns how many those are.
    pub fn expect_those_coming_back(&mut self, heard: Seats) -> usize {
        if self.probes.is_empty() || (self.probes & heard).len() * 2 < self.probes.len() {
            return 0;
        }
        let rest = std::mem::take(&mut self.silent) - heard;
        (self.expected, self.probes, self.was_asked_singly) =
            (self.expected | rest, Seats::default(), false);
        rest.len()
    }
}
