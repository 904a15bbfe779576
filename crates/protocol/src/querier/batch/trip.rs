//! When a trip is over, and whether another follows.
//!
//! Only authentic receipts and valid witnesses count as progress, and every wait has a limit. So a
//! relay can neither end a query nor hold it open.

use std::time::Duration;

use tallyproof_sketch::HostCounts;

use super::{Batch, Presence};
use crate::{Time, rtt::RttEstimator, tuning::TUNING};

/// This share of the expected hosts is too little to keep a trip open for.
const STRAGGLERS: f64 = 0.005;

/// More missing witnesses than this are a stall and not bad luck, so they are not repeated early.
const MAX_REPEATED_WITNESSES: usize = 1000;

#[derive(Clone, Copy)]
pub struct Trip {
    /// Counts from zero.
    pub number: u8,
    pub started_at: Time,
    /// How many witnesses it set out for.
    pub witnesses: usize,
    /// Whether it has given its sample of the round trip. Only the second trip gives one, since a
    /// later trip's replies may be to an earlier request (Karn's rule).
    is_timed: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Outstanding {
    /// Those of expected hosts.
    pub receipts: usize,
    /// The most that any query has requested and lacks, so that one slow host counts once.
    pub witnesses: usize,
    pub needs_more_witnesses: bool,
}

/// What was outstanding when that last changed by an eighth, and that time. A trickle is not progress.
#[derive(Default)]
pub struct Progress(Outstanding, Time);

pub enum Step {
    WaitUntil(Time),
    NextTrip,
    Finish,
}

impl Trip {
    pub fn first(now: Time) -> Self {
        Self { number: 0, started_at: now, witnesses: 0, is_timed: true }
    }

    pub fn next(self, now: Time, left: Outstanding) -> Self {
        let number = self.number + 1;
        Self { number, started_at: now, witnesses: left.witnesses, is_timed: number != 1 }
    }

    /// The first quarter of the witnesses are timed, since on bad links the rest have needed a retry.
    pub fn time(&mut self, now: Time, left: Outstanding, rtt: &mut RttEstimator) {
        if !self.is_timed && left.witnesses * 4 < self.witnesses * 3 {
            rtt.update(now - self.started_at);
            self.is_timed = true;
        }
    }
}

impl Progress {
    pub fn update(&mut self, now: Time, left: Outstanding) {
        let has_moved = |before: usize, after: usize| after > before || after * 8 < before * 7;
        if has_moved(self.0.receipts, left.receipts) || has_moved(self.0.witnesses, left.witnesses)
        {
            *self = Self(left, now);
        }
    }
}

impl Batch {
    pub(super) fn outstanding(&self) -> Outstanding {
        let mut left = Outstanding { receipts: self.missing, ..Outstanding::default() };
        for query in self.unanswered() {
            let (requested, others): (Vec<_>, Vec<_>) =
                query.lacking().partition(|&host| query.was_requested(host));
            left.witnesses = left.witnesses.max(requested.len());
            left.needs_more_witnesses |= !others.is_empty();
        }
        left
    }

    /// Whether a missing host has yet to be asked by every relay, once this trip is over.
    pub(super) fn owes_turns(&self, trip: &Trip) -> bool {
        let is_mostly_missing = |at: usize| self.parts[at].is_mostly(self.missing_in(at));
        self.not_asked_singly().any(|at| trip.number < 2 || !is_mostly_missing(at))
            && !self.is_in_outage()
    }

    fn not_asked_singly(&self) -> impl Iterator<Item = usize> {
        (0..self.parts.len())
            .filter(|&at| !self.parts[at].was_asked_singly && !self.missing_in(at).is_empty())
    }

    /// Where links lose whole trips, silence is no sign of a stall, and waiting brings less than
    /// asking again does. That is safe only while the missing hosts are too few to cause a stall.
    pub(super) fn repeats(&self) -> bool {
        !self.extra_time.is_zero() && self.missing <= TUNING.max_probes
    }

    /// Call it once all of the trip's orders have left.
    pub(super) fn step(
        &self,
        now: Time,
        trip: &Trip,
        left: Outstanding,
        rtt: &RttEstimator,
    ) -> Step {
        let (sent_at, are_few) = (self.orders.sent_at, self.missing <= TUNING.few_hosts);
        let repeats = self.repeats() && left.witnesses < MAX_REPEATED_WITNESSES;
        let is_measuring = trip.number == 0 || (trip.number == 1 && trip.witnesses > 0);
        let (stalled, limit) = match (repeats, is_measuring) {
            // The more are missing, the more likely is a stall, which asking again would make worse.
            (false, _) => {
                let missing = self.missing as f64 / self.expected.max(1) as f64;
                (missing, sent_at + TUNING.max_trip_wait.max(2 * rtt.timeout()))
            }
            (true, true) => (0.0, sent_at + TUNING.max_trip_wait),
            (true, false) => (0.0, trip.started_at + TUNING.repeat_every),
        };
        let quiet = rtt.smoothed().mul_f64(0.75 + 3.0 * stalled);
        let mut next_trip_at = (self.progress.1 + quiet).max(sent_at + rtt.timeout()).min(limit);
        let mut gives_up_at = Time::NEVER;
        if trip.number == 0 || left.needs_more_witnesses || self.owes_turns(trip) {
            // The next trip can make up for a few stragglers at no cost in time.
            let is_nearly_done = self.missing as f64 <= STRAGGLERS * self.expected as f64
                && self.can_speculate()
                && are_few
                && left.witnesses == 0
                && (trip.number > 0 || (self.heard > 0 && !self.is_too_silent()));
            if is_nearly_done {
                next_trip_at = now;
            }
        } else {
            gives_up_at = self.gives_up_at(left, rtt);
        }
        if now >= gives_up_at {
            Step::Finish
        } else if next_trip_at + rtt.min() > gives_up_at || trip.number == u8::MAX {
            Step::WaitUntil(gives_up_at)
        } else if now < next_trip_at {
            Step::WaitUntil(next_trip_at)
        } else {
            Step::NextTrip
        }
    }

    /// How long a batch that has asked for everything keeps waiting depends on what is at stake.
    fn gives_up_at(&self, left: Outstanding, rtt: &RttEstimator) -> Time {
        let needed = self.unanswered().map(|it| it.sketch.iter().count() + it.decoys.len()).max();
        if left.witnesses * 2 > needed.unwrap_or(0) || left.receipts * 2 > self.expected {
            // Most are missing, which is more likely a stall.
            return Time::NEVER;
        }
        let new_silence = |part: usize| HostCounts {
            heard: (self.parts[part].expected.len() - self.missing_in(part).len()) as u32,
            unheard: self.missing_in(part).len() as u32,
            switched_off: 0,
        };
        let all_silence = |part| self.receipts.counts_in(part..part + 1);
        let is_unheard = |&host| self.receipts.presence(host) == Some(Presence::Unheard);
        let is_rescuing = |at: usize| self.parts[at].rescued > 0 && !self.missing_in(at).is_empty();

        let tries = rtt.timeout() * TUNING.tries;
        let for_receipts = if self.is_in_outage() {
            // The sample's tries began before the others had all been asked.
            let had = self.asked_at - self.sample.drawn_at;
            (tries + self.extra_time).saturating_sub(had).max(rtt.timeout())
        } else if self.exceeds_tolerance(new_silence) || self.not_asked_singly().next().is_some() {
            // Much is at stake, and these hosts were heard lately, so they may only be slow.
            tries + self.extra_time
        } else if !self.extra_time.is_zero()
            && (self.exceeds_tolerance(all_silence) || self.watched.iter().any(is_unheard))
        {
            // It is too, but these hosts were silent before, and get only what chance calls for.
            rtt.timeout() + self.extra_time
        } else if self.is_too_silent() || (0..self.parts.len()).any(is_rescuing) {
            // A host whose first route failed may have one relay left, which needs time to retry.
            rtt.timeout()
        } else if self.receipts.counts().unheard > 0 {
            // Some host has nearly always just died, so this is the usual wait: one round trip.
            // The estimate may be a new querier's guess, and no reply is quicker than the first.
            let quickest = self.delays.shortest().unwrap_or_default();
            rtt.smoothed().max(quickest * 9 / 8) + TUNING.jitter / 2
        } else {
            Duration::ZERO
        };
        // A witness gets a round trip longer than its receipt took. While they keep coming, the
        // rest are more likely queued than withheld.
        let for_witnesses =
            tries.max(self.matched_at - self.started_at + rtt.min()) + self.extra_time;
        let for_witnesses =
            (self.requested_at + for_witnesses).max(self.progress.1 + rtt.timeout());
        (self.asked_at + for_receipts).max(if left.witnesses > 0 {
            for_witnesses
        } else {
            Time::default()
        })
    }

    /// Whether the fleet or any store has too many unheard hosts, by these counts for each part.
    fn exceeds_tolerance(&self, counts: impl Fn(usize) -> HostCounts) -> bool {
        let (topology, mut fleet) = (&self.receipts.topology, HostCounts::default());
        let tolerance = topology.registry.settings.into();
        let mut stores = topology.stores().map(|(_, parts)| {
            let mut store = HostCounts::default();
            parts.for_each(|part| store += counts(part));
            fleet += store;
            store
        });
        stores.any(|store| store.exceeds(tolerance)) || fleet.exceeds(tolerance)
    }

    pub(super) fn is_too_silent(&self) -> bool {
        self.receipts.counts().unheard as usize > self.receipts.topology.tolerated()
    }
}
