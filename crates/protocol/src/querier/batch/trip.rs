//! When a trip is over, and whether another follows.
//!
//! Only authentic receipts and valid witnesses count as progress, and every wait has a limit. So a
//! relay can neither end a query nor hold it open.

use std::time::Duration;

use super::{Batch, PartState, Presence};
use crate::{Time, rtt::RttEstimator, tuning::TUNING};

/// This share of the expected hosts is too little to keep the first trip open for.
const STRAGGLERS: f64 = 0.005;

/// A part with this many hosts does not fall silent by chance.
const SMALLEST_DARK_PART: usize = 4;

#[derive(Clone, Copy)]
pub struct Trip {
    /// Counts from zero.
    pub number: u8,
    pub started_at: Time,
    /// What was still to come when it started.
    pub at_start: Outstanding,
    /// The same at the last time that this shrank by much, and that time.
    progress: (Outstanding, Time),
    /// How many trips in a row before it brought in no witness.
    pub fruitless: u8,
}

#[derive(Clone, Copy)]
pub struct Outstanding {
    pub receipts: usize,
    /// Those that are needed and have been requested.
    pub witnesses: usize,
}

impl Trip {
    pub fn new(now: Time, number: u8, at_start: Outstanding, fruitless: u8) -> Self {
        Self { number, started_at: now, at_start, progress: (at_start, now), fruitless }
    }

    /// A trickle is not progress.
    pub fn note_progress(&mut self, now: Time, left: Outstanding, expected: usize) {
        let (before, _) = self.progress;
        let receipts = before.receipts - left.receipts;
        if receipts as f64 > STRAGGLERS * expected as f64
            || left.witnesses * 8 < before.witnesses * 7
        {
            self.progress = (left, now);
        }
    }
}

impl Batch {
    pub(super) fn outstanding(&self) -> Outstanding {
        let queries = self.queries.iter().filter(|query| !query.is_answered);
        let witnesses =
            queries.map(|it| it.lacking().filter(|&agent| it.was_requested(agent)).count());
        Outstanding {
            receipts: self.receipts.topology.hosts.len() - self.heard,
            witnesses: witnesses.sum(),
        }
    }

    /// When the trip ends if nothing more arrives. All its orders must have left.
    pub(super) fn trip_ends_at(
        &self,
        now: Time,
        trip: &Trip,
        left: Outstanding,
        rtt: &RttEstimator,
    ) -> Time {
        let (sent_at, (_, progress_at)) = (self.orders.sent_at, trip.progress);
        let limit = sent_at + TUNING.max_trip_wait.max(2 * rtt.timeout());
        // Time for a relay to ask an agent again.
        let quiet = progress_at + rtt.smoothed() / 2 + TUNING.jitter;
        let timeout = quiet.max(sent_at + rtt.timeout()).min(limit);
        if trip.number == 0 {
            let are_few = self.missing as f64 <= STRAGGLERS * self.expected as f64;
            if are_few && self.heard > 0 && self.can_speculate() && !self.is_too_silent() {
                sent_at
            } else if self.missing * 2 > self.expected && !self.can_leave_to_repeats() {
                // A stall, or an outage. Asking everybody over every route would make a stall worse.
                limit
            } else {
                timeout
            }
        } else if self.wants_repeat(now) {
            sent_at + TUNING.repeat_every
        } else if trip.number > 1 && self.has_dark_part() {
            timeout.max(self.started_at + TUNING.max_trip_wait)
        } else if left.witnesses > 0 || self.has_part_without_route() {
            timeout
        } else if self.receipts.counts().unheard == 0 {
            sent_at
        } else if self.is_too_silent() {
            timeout
        } else {
            // The witnesses came from hosts that are known to be up, and were asked at the same
            // time. So the others have had their chance too.
            (sent_at + rtt.smoothed() + TUNING.jitter)
                .max(progress_at + TUNING.jitter / 2)
                .min(limit)
        }
    }

    /// The number of fruitless trips so far, if another trip is to follow this one.
    pub(super) fn next_trip(&self, trip: &Trip, left: Outstanding) -> Option<u8> {
        let queries = || self.queries.iter().filter(|query| !query.is_answered);
        let lacking: usize = queries().map(|query| query.lacking().count()).sum();
        let needed: usize = queries().map(|it| it.sketch.iter().count() + it.decoys.len()).sum();
        // While most witnesses are missing, the network is more likely stalled than hiding them.
        let is_fruitless = left.witnesses >= trip.at_start.witnesses && lacking * 2 < needed;
        let fruitless = if is_fruitless && left.witnesses > 0 { trip.fruitless + 1 } else { 0 };
        let wants_witnesses =
            lacking > left.witnesses || (lacking > 0 && fruitless < TUNING.max_fruitless_trips);

        let recovered = trip.at_start.receipts - left.receipts;
        let wants_receipts = self.missing > 0
            && match trip.number {
                0 => true,
                1 => self.missing > self.receipts.topology.tolerated() || self.has_dark_part(),
                _ => recovered * 8 > self.missing,
            };
        let is_needed = trip.number == 0 || wants_witnesses || wants_receipts;
        (is_needed && trip.number - self.repeats + 1 < TUNING.max_trips).then_some(fruitless)
    }

    /// How long the first trip's receipts took, beyond the round trip and the pacing. The slowest
    /// tenth is left out, so that a few relays cannot slow the fleet down.
    pub(super) fn lateness(&self, rtt: &RttEstimator) -> Option<Duration> {
        let &(_, all) = self.arrivals.last()?;
        let &(at, _) = self.arrivals.iter().find(|&&(_, so_far)| so_far * 10 >= all * 9)?;
        Some((at - self.started_at).saturating_sub(rtt.min() + self.spread.mul_f64(0.9)))
    }

    pub(super) fn is_too_silent(&self) -> bool {
        self.receipts.counts().unheard as usize > self.receipts.topology.tolerated()
    }

    /// Whether hosts are missing whose first route has failed. No relay has yet had to ask them again.
    fn has_part_without_route(&self) -> bool {
        let has_failed = |part: &PartState| !part.has_route_answered || part.has_route_failed();
        (0..self.parts.len())
            .any(|at| has_failed(&self.parts[at]) && !self.missing_in(at).is_empty())
    }

    /// Whether a part that was heard in the last sweep has not been heard at all. It may be slow.
    fn has_dark_part(&self) -> bool {
        (0..self.parts.len()).any(|part| {
            self.parts[part].expected.len() >= SMALLEST_DARK_PART
                && self.receipts.seats(part, Presence::Heard).is_empty()
        })
    }
}
