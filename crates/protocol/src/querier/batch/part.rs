//! What a batch knows of one part, besides its receipts.

use std::ops::Range;

use crate::{
    Time,
    wire::{Route, Seats},
};

/// A route has failed a part if others rescued this many of its hosts, or half of them.
const RESCUES_TO_SWITCH: usize = 4;

#[derive(Clone, Default)]
pub struct PartState {
    /// The hosts that the last sweep heard, and that have not switched off since.
    pub expected: Seats,
    /// Those that it did not hear, and those of them that every relay asks in the first trip.
    pub silent: Seats,
    pub probes: Seats,
    /// Which of the batch's sweeps went to the part. Every later trip there uses the same.
    pub carrier: Option<usize>,
    pub first_route: Option<Route>,
    pub asked_at: Time,
    /// The routes that were told to fold receipts, and have brought none that was not authentic.
    pub folding: Vec<Route>,
    /// Whether one has. A stolen agent may be the cause, so the part's receipts then come singly.
    pub is_spoiled: bool,
    pub turns: Turns,
    /// How many expected hosts another route than the first has brought, and the first to do so.
    pub rescued: usize,
    pub rescuer: Option<Route>,
    /// How many came over the first route, but far later than other parts' did.
    pub slow: usize,
    /// How many of its hosts were heard over a LAN, going by the relay.
    pub over_lan: u32,
}

/// How many of a part's relays have asked its missing hosts again. No host is given up until all have.
#[derive(Clone, Copy, Default)]
pub struct Turns(usize);

impl Turns {
    pub const ALL: Self = Self(usize::MAX);

    pub fn have_all_been_taken(self) -> bool {
        self.0 == Self::ALL.0
    }

    /// Which of so many relays ask in this trip, counting on from the one that asked in the first.
    /// One does, then two and so on, and once all have had a turn they take one trip each.
    pub fn take(&mut self, relays: usize, trip: u8) -> Range<usize> {
        if self.0 >= relays {
            *self = Self::ALL;
            return usize::from(trip)..usize::from(trip) + 1;
        }
        let (done, now_done) = (self.0, (2 * self.0 + 1).min(relays));
        *self = if now_done < relays { Self(now_done) } else { Self::ALL };
        done + 1..now_done + 1
    }
}

impl PartState {
    pub fn has_route_failed(&self) -> bool {
        let many = RESCUES_TO_SWITCH.min(self.expected.len().div_ceil(2)).max(1);
        self.rescued.max(self.slow) >= many
    }

    pub fn spoil(&mut self, route: &Route) {
        if self.folding.contains(route) && !std::mem::replace(&mut self.is_spoiled, true) {
            self.turns = Turns::default();
        }
        self.folding.retain(|other| other != route);
    }

    /// Once half of the probes have been heard, an outage has ended, and the other silent hosts are
    /// waited for like any. Returns how many those are.
    pub fn expect_those_coming_back(&mut self, heard: Seats) -> usize {
        if self.probes.is_empty() || (self.probes & heard).len() * 2 < self.probes.len() {
            return 0;
        }
        let rest = std::mem::take(&mut self.silent) - heard;
        (self.expected, self.probes, self.turns) =
            (self.expected | rest, Seats::default(), Turns::default());
        rest.len()
    }
}
