//! When a trip is over, and whether another follows.
//!
//! Only authentic receipts and valid witnesses count as progress, and every wait has a limit. So a
//! relay can neither end a query nor hold it open.

use tallyproof_sketch::HostCounts;

use super::{Batch, Presence};
use crate::{Time, rtt::RttEstimator, tuning::TUNING};

/// This share of the expected hosts is too little to keep a trip open for.
const STRAGGLERS: f64 = 0.005;

#[derive(Clone, Copy)]
pub struct Trip {
    /// Counts from zero.
    pub number: u8,
    pub started_at: Time,
    /// What was still to come when it started.
    pub at_start: Outstanding,
    /// The same at the last time that this shrank by much, and that time.
    progress: (Outstanding, Time),
    /// Whether it has given its sample of the round trip. Only the second trip gives one, since a
    /// later trip's replies may be to an earlier request (Karn's rule).
    is_timed: bool,
}

#[derive(Clone, Copy)]
pub struct Outstanding {
    pub receipts: usize,
    /// Those that are needed and have been requested.
    pub witnesses: usize,
}

pub enum Step {
    WaitUntil(Time),
    NextTrip,
    Finish,
}

impl Trip {
    pub fn new(now: Time, number: u8, at_start: Outstanding) -> Self {
        Self { number, started_at: now, at_start, progress: (at_start, now), is_timed: number != 1 }
    }

    /// A trickle is not progress.
    pub fn observe(
        &mut self,
        now: Time,
        left: Outstanding,
        expected: usize,
        rtt: &mut RttEstimator,
    ) {
        let (before, _) = self.progress;
        let receipts = (before.receipts - left.receipts) as f64;
        if receipts > STRAGGLERS * expected as f64 || is_much_less(left.witnesses, before.witnesses)
        {
            self.progress = (left, now);
        }
        // The first quarter are timed, since on bad links the rest have needed a retry.
        if !self.is_timed && left.witnesses * 4 < self.at_start.witnesses * 3 {
            rtt.update(now - self.started_at);
            self.is_timed = true;
        }
    }

    /// When to stop waiting for replies to orders that had all left by `sent_at`.
    fn timeout(&self, sent_at: Time, rtt: &RttEstimator) -> Time {
        // Time for a relay to ask an agent again.
        let quiet = self.progress.1 + rtt.smoothed() / 2 + TUNING.jitter;
        quiet.max(sent_at + rtt.timeout()).min(limit(sent_at, rtt))
    }
}

fn is_much_less(witnesses: usize, before: usize) -> bool {
    witnesses * 8 < before * 7
}

fn limit(sent_at: Time, rtt: &RttEstimator) -> Time {
    sent_at + TUNING.max_trip_wait.max(2 * rtt.timeout())
}

impl Batch {
    pub(super) fn outstanding(&self) -> Outstanding {
        let witnesses =
            self.unanswered().map(|it| it.lacking().filter(|&host| it.was_requested(host)).count());
        Outstanding {
            receipts: self.receipts.topology.hosts.len() - self.heard,
            witnesses: witnesses.sum(),
        }
    }

    pub(super) fn note_awaited(&mut self, now: Time, witnesses: usize) {
        if witnesses > self.awaited.0 || is_much_less(witnesses, self.awaited.0) {
            self.awaited = (witnesses, now);
        }
    }

    /// The first trip ends as soon as the hosts that are missing could all testify in the second.
    pub(super) fn step_first_trip(&self, now: Time, trip: &Trip, rtt: &RttEstimator) -> Step {
        let (sent_at, are_few) =
            (self.orders.sent_at, self.missing as f64 <= STRAGGLERS * self.expected as f64);
        let ends_at = if are_few && self.heard > 0 && self.can_speculate() && !self.is_too_silent()
        {
            sent_at
        } else if self.missing * 2 > self.expected && self.missing > TUNING.max_repeated {
            // A stall, or an outage. Asking everybody over every route would make a stall worse.
            limit(sent_at, rtt)
        } else {
            trip.timeout(sent_at, rtt)
        };
        if now < ends_at { Step::WaitUntil(ends_at) } else { Step::NextTrip }
    }

    /// Every host gets one round trip over every route. After that, trips follow each other for as
    /// long as something is worth waiting for.
    pub(super) fn step_later_trip(
        &self,
        now: Time,
        trip: &Trip,
        left: Outstanding,
        rtt: &RttEstimator,
    ) -> Step {
        let (sent_at, unheard) = (self.orders.sent_at, self.receipts.counts().unheard as usize);
        let timeout = trip.timeout(sent_at, rtt);
        // A host whose first route failed may have one route left, whose relay needs time to retry.
        let is_rescuing = |at: usize| self.parts[at].rescued > 0 && !self.missing_in(at).is_empty();
        let all_asked_at = if (0..self.parts.len()).any(is_rescuing) {
            trip.timeout(self.second_trip_at, rtt)
        } else if trip.number > 1 || unheard == 0 {
            sent_at
        } else if self.is_too_silent() || self.heard + self.missing > self.expected + unheard {
            // The second holds if more hosts have come back than are still unheard, so the rest may too.
            timeout
        } else {
            sent_at + rtt.smoothed() + TUNING.jitter / 2
        };
        // The estimate may be a new querier's guess, and no reply is quicker than this batch's first.
        let quickest = self.delays.shortest().filter(|_| unheard > 0);
        let soonest = quickest.map(|it| self.second_trip_at + it * 9 / 8 + TUNING.jitter);
        let all_asked_at = all_asked_at.max(soonest.unwrap_or_default());
        let lacking: usize = self.unanswered().map(|query| query.lacking().count()).sum();

        let is_bursty = !self.patience.is_zero() && unheard + lacking <= TUNING.max_repeated;
        let retry_at = if lacking > left.witnesses && left.witnesses == 0 {
            // A receipt has shown another match, and nothing else is awaited.
            all_asked_at
        } else if is_bursty && trip.number > 1 {
            sent_at + TUNING.repeat_every
        } else {
            timeout
        };
        let gives_up_at = self.gives_up_at(now, lacking, left, rtt).max(all_asked_at);
        if now >= gives_up_at {
            Step::Finish
        } else if retry_at + rtt.min() > gives_up_at || trip.number == u8::MAX {
            Step::WaitUntil(gives_up_at)
        } else if now < retry_at {
            Step::WaitUntil(retry_at)
        } else {
            Step::NextTrip
        }
    }

    /// Until when the batch should keep asking, going by what it lacks now.
    fn gives_up_at(
        &self,
        now: Time,
        lacking: usize,
        left: Outstanding,
        rtt: &RttEstimator,
    ) -> Time {
        let usual = rtt.timeout() * TUNING.tries;
        let needed: usize =
            self.unanswered().map(|it| it.sketch.iter().count() + it.decoys.len()).sum();
        if lacking > left.witnesses
            || self.has_answered_probe()
            || lacking * 2 > needed
            || self.missing * 2 > self.expected
        {
            // Some are yet to be requested. Or most are missing, which is more likely a stall.
            return now + usual;
        }
        // A witness gets a round trip longer than its host's receipt took.
        let wait = usual.max(self.matched_at - self.started_at + rtt.min());
        // While they keep coming, the rest are more likely queued than withheld.
        let quiet_at = self.awaited.1 + rtt.timeout();
        let for_witnesses =
            (lacking > 0).then(|| quiet_at.max(self.requested_at + wait + self.patience));
        let heard_lately = |part: usize| HostCounts {
            heard: (self.parts[part].expected.len() - self.missing_in(part).len()) as u32,
            unheard: self.missing_in(part).len() as u32,
            switched_off: 0,
        };
        // Hosts that were heard lately may be slow. The others get only what chance calls for.
        let for_receipts = if self.exceeds_tolerance(heard_lately) {
            Some(self.second_trip_at + usual + self.patience)
        } else {
            let all = |part| self.receipts.counts_in(part..part + 1);
            let is_unheard = |&host| self.receipts.presence(host) == Some(Presence::Unheard);
            let is_at_stake = !self.patience.is_zero()
                && (self.exceeds_tolerance(all) || self.watched.iter().any(is_unheard));
            is_at_stake.then(|| self.second_trip_at + rtt.timeout() + self.patience)
        };
        for_witnesses.max(for_receipts).unwrap_or_default()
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

    fn is_too_silent(&self) -> bool {
        self.receipts.counts().unheard as usize > self.receipts.topology.tolerated()
    }
}
