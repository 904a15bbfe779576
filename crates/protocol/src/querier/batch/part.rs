//! What a batch knows of one part, besides its receipts.

use crate::{
    Time,
    wire::{Route, Seats},
};

/// A route has failed a part if this many of the part's hosts, or half of them, were rescued by
/// other routes or were slow.
pub const RESCUES_TO_SWITCH: usize = 4;

#[derive(Clone, Default)]
pub struct PartState {
    /// The hosts that the last sweep heard, and that have not switched off since.
    pub expected: Seats,
    /// The hosts that the last sweep did not hear, and that gave no notice.
    pub silent: Seats,
    /// The silent hosts that the store's other relays also ask in the first trip.
    pub probes: Seats,
    /// Which of the batch's sweeps went to the part. Later trips to the part use the same sweep.
    pub joined_sweep: Option<usize>,
    pub first_route: Option<Route>,
    pub asked_at: Time,
    /// Whether this batch counts the part's hosts as in flight. When batches share an order, only
    /// one of them does.
    pub counts_in_flight: bool,
    /// The routes that were told to fold receipts, and have brought no aggregate with a wrong tag.
    pub folding: Vec<Route>,
    /// Whether a folding route has brought a wrong tag. A compromised agent may be the cause, so
    /// the part's receipts are then requested unfolded.
    pub is_spoiled: bool,
    /// Whether every relay has asked each missing host directly, without folding. Neither a dead
    /// collector nor a compromised agent can make such a request fail.
    pub was_asked_singly: bool,
    /// The hosts that the first trip missed, if it missed enough in all to need a large retry.
    pub overdue: Seats,
    /// How many expected hosts were heard over a route other than the first.
    pub rescued: usize,
    /// The first other route that was seen to work.
    pub rescuer: Option<Route>,
    /// How many hosts were heard over the first route, but far later than the batch's median.
    pub slow: usize,
    /// How many of the part's hosts were heard over a LAN, as the relay reports it.
    pub over_lan: u32,
}

impl PartState {
    /// Whether the part should move to another route. A large retry delays every query, so one
    /// overdue host that turns out to be running is enough.
    pub fn has_route_failed(&self, heard: Seats) -> bool {
        let many = RESCUES_TO_SWITCH.min(self.expected.len().div_ceil(2)).max(1);
        self.rescued.max(self.slow) >= many || !(self.overdue & heard).is_empty()
    }

    /// Whether `route` could be the part's rescuer: the first route left hosts overdue, there is no
    /// rescuer yet, and `route` ends at a different relay.
    pub fn needs_rescuer_like(&self, route: &Route) -> bool {
        let is_other = self.first_route.as_ref().is_some_and(|it| it.last() != route.last());
        is_other && self.rescuer.is_none() && !self.overdue.is_empty()
    }

    /// A route that has brought this batch the part's receipts in good time.
    pub fn working_route(&self) -> Option<&Route> {
        self.rescuer.as_ref().or(self.first_route.as_ref().filter(|_| self.overdue.is_empty()))
    }

    /// Whether `missing` is more than half of the expected hosts.
    pub fn is_mostly(&self, missing: Seats) -> bool {
        missing.len() * 2 > self.expected.len()
    }

    pub fn spoil(&mut self, route: &Route) {
        self.is_spoiled |= self.folding.contains(route);
        self.folding.retain(|other| other != route);
    }

    /// If half of the probed hosts have been heard, the part's outage has ended, so its other
    /// silent hosts become expected. Returns how many hosts that adds.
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
