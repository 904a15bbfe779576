//! When a trip is over, and whether another follows.
//!
//! Only authentic receipts and valid witnesses count as progress, and every wait has a limit. So a
//! relay can neither end a query nor hold it open.

use std::time::Duration;

use tallyproof_sketch::{HostCounts, Sketch};

use super::{Batch, Presence};
use crate::{Time, rtt::RttEstimator, tuning::TUNING};

/// A trip does not wait for this share of the expected hosts. The next trip asks them again.
const STRAGGLERS: f64 = 0.005;

#[derive(Clone, Copy)]
pub struct Trip {
    /// Counts from zero.
    pub number: u8,
    pub started_at: Time,
    /// How many witnesses were outstanding when the trip began.
    pub witnesses: usize,
    /// Whether the trip has no round-trip sample left to give. Only the second trip gives a sample,
    /// since a later trip's replies may answer an earlier request (Karn's rule).
    is_timed: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Outstanding {
    /// How many expected hosts have not been heard.
    pub receipts: usize,
    /// The most requested witnesses that any one query lacks. This is not a sum, so that one slow
    /// host counts once.
    pub witnesses: usize,
    /// Whether some query needs a witness that it has not yet requested.
    pub needs_more_witnesses: bool,
}

/// The outstanding counts, and the time, when either count last rose or fell by an eighth. Smaller
/// falls are ignored, so that a relay cannot hold a query open with a trickle of replies.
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

    /// Samples the round trip when a quarter of the witnesses have arrived. On bad links, the later
    /// witnesses have needed a retry.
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

    /// Whether another trip is owed after `trip`, because some missing host has not yet been asked
    /// directly by all its relays. None is owed in an outage, nor after the third trip to a part
    /// that is mostly missing. The first trip is always followed by another.
    pub(super) fn owes_turns(&self, trip: &Trip) -> bool {
        let is_mostly_missing = |at: usize| self.parts[at].is_mostly(self.missing_in(at));
        let is_owed = |at| self.retries < 2 || !is_mostly_missing(at);
        trip.number == 0 || (self.not_asked_singly().any(is_owed) && !self.is_in_outage())
    }

    fn not_asked_singly(&self) -> impl Iterator<Item = usize> {
        (0..self.parts.len())
            .filter(|&at| !self.parts[at].was_asked_singly && !self.missing_in(at).is_empty())
    }

    /// Whether to repeat requests every `repeat_every`, without waiting for a timeout. Where links
    /// lose whole trips in bursts, silence does not mean congestion, and asking again beats
    /// waiting. Repeating is safe only while the missing hosts are too few to fill a queue.
    pub(super) fn repeats(&self) -> bool {
        !self.extra_time.is_zero() && self.missing <= TUNING.max_probes
    }

    /// Decides what the batch does next. Call this only after all of the trip's orders have been
    /// sent.
    pub(super) fn step(
        &self,
        now: Time,
        trip: &Trip,
        left: Outstanding,
        deadline: Time,
        rtt: &RttEstimator,
    ) -> Step {
        let has_more_to_ask = left.needs_more_witnesses || self.owes_turns(trip);
        let mut next_trip_at = match has_more_to_ask && self.has_only_stragglers(trip, left) {
            true => now,
            false => self.times_out_at(trip, left, rtt),
        };
        if trip.number == 0 {
            // End the first trip by halfway to the deadline. The round-trip estimate may be too
            // long, and only the second trip can correct it.
            let sent_at = self.orders.sent_at;
            next_trip_at = next_trip_at.min(sent_at + (deadline - sent_at) / 2);
        }
        let gives_up_at = match has_more_to_ask {
            true => Time::NEVER,
            false => self.receipts_due_at(rtt).max(self.witnesses_due_at(left, rtt)),
        };
        if now >= gives_up_at {
            Step::Finish
        } else if next_trip_at + rtt.min() > gives_up_at || trip.number == u8::MAX {
            // Another trip's replies would come too late.
            Step::WaitUntil(gives_up_at)
        } else if now < next_trip_at {
            Step::WaitUntil(next_trip_at)
        } else {
            Step::NextTrip
        }
    }

    /// Whether so few hosts are missing that the next trip can ask them at no cost in time.
    fn has_only_stragglers(&self, trip: &Trip, left: Outstanding) -> bool {
        let few = TUNING.few_hosts.min((STRAGGLERS * self.expected as f64) as usize);
        // Silent hosts are probed in the first trip, and their replies may change the status.
        let awaits_probes = trip.number == 0 && (self.heard == 0 || self.is_too_silent());
        self.missing <= few && self.can_speculate() && left.witnesses == 0 && !awaits_probes
    }

    /// When to take the trip's missing replies for lost, and ask again.
    fn times_out_at(&self, trip: &Trip, left: Outstanding, rtt: &RttEstimator) -> Time {
        let sent_at = self.orders.sent_at;
        // If no witness at all has come, they are more likely queued than lost, so do not repeat.
        // The exception is a query with so few witnesses that one burst could take them all.
        let is_queued =
            left.witnesses >= self.needed_witnesses() && left.witnesses > Sketch::NON_MATCHES;
        let repeats = self.repeats() && !is_queued;
        // The first receipts and the first witnesses measure the links, so they are waited for.
        let is_measuring = trip.number == 0 || (trip.number == 1 && trip.witnesses > 0);
        if repeats && !is_measuring {
            return trip.started_at + TUNING.repeat_every;
        }
        // The more hosts are missing, the more likely is a stall, which a retry would make worse.
        let missing = if repeats { 0.0 } else { self.missing as f64 / self.expected.max(1) as f64 };
        let idle_timeout = rtt.smoothed().mul_f64(0.75 + 3.0 * missing);
        let limit =
            TUNING.max_trip_wait.max(if repeats { Duration::ZERO } else { 2 * rtt.timeout() });
        (self.progress.1 + idle_timeout).max(sent_at + rtt.timeout()).min(sent_at + limit)
    }

    /// When to give up on the missing receipts, once every relay has asked for them. The more the
    /// answer's status depends on those receipts, the longer the wait.
    pub(super) fn receipts_due_at(&self, rtt: &RttEstimator) -> Time {
        if self.missing * 2 > self.expected {
            // Losing over half of the hosts is more likely a stall than an outage.
            return Time::NEVER;
        }
        let new_silence = |part: usize| HostCounts {
            heard: (self.parts[part].expected.len() - self.missing_in(part).len()) as u32,
            unheard: self.missing_in(part).len() as u32,
            ..HostCounts::default()
        };
        let is_rescuing = |at: usize| self.parts[at].rescued > 0 && !self.missing_in(at).is_empty();

        let tries = rtt.timeout() * TUNING.tries;
        let wait = if self.is_in_outage() {
            // The sample was first asked before the other hosts were, and that time counts.
            let waited = self.asked_at - self.sample.drawn_at;
            (tries + self.extra_time).saturating_sub(waited).max(rtt.timeout())
        } else if self.exceeds_tolerance(new_silence) || self.not_asked_singly().next().is_some() {
            // The status is at stake, and the last sweep heard these hosts, so they may be slow.
            tries + self.extra_time
        } else if !self.extra_time.is_zero() && self.is_status_at_stake() {
            // The status is at stake, but these hosts were silent before. Allow only for burst loss.
            rtt.timeout() + self.extra_time
        } else if self.is_too_silent() || (0..self.parts.len()).any(is_rescuing) {
            // A host whose first route failed may have one relay left, which needs time to retry.
            rtt.timeout()
        } else if self.repeats() && self.missing > 0 {
            // Under bursts each repeat brings only some hosts, so go on while repeats bring any.
            let gained_at = self.heard_at.unwrap_or_default().min(self.progress.1);
            (gained_at - self.asked_at) + rtt.timeout()
        } else if self.receipts.counts().unheard > 0 {
            // Some host has nearly always just died, so this is the usual wait: one round trip. A
            // new querier's estimate may be too short, so wait longer than the quickest receipt
            // took.
            let quickest = self.delays.shortest().unwrap_or_default();
            rtt.smoothed().max(quickest * 9 / 8) + TUNING.jitter / 2
        } else {
            Duration::ZERO
        };
        // On short links, jitter can be many round trips. Hence a floor, as under TCP's timeout.
        self.asked_at + if self.missing > 0 { wait.max(TUNING.initial_rtt) } else { wait }
    }

    /// When to give up on the missing witnesses. A witness gets a round trip longer than its
    /// receipt took. While witnesses keep coming, the rest are more likely queued than withheld.
    fn witnesses_due_at(&self, left: Outstanding, rtt: &RttEstimator) -> Time {
        if left.witnesses == 0 {
            return Time::default();
        } else if left.witnesses * 2 > self.needed_witnesses() {
            // Lacking over half of the witnesses is more likely a stall than withholding.
            return Time::NEVER;
        }
        let receipts_took = self.matched_at - self.started_at;
        let wait = (rtt.timeout() * TUNING.tries).max(receipts_took + rtt.min()) + self.extra_time;
        (self.requested_at + wait).max(self.progress.1 + rtt.timeout())
    }

    /// The most witnesses that any unanswered query needs.
    fn needed_witnesses(&self) -> usize {
        let needed = self.unanswered().map(|it| it.sketch.iter().count() + it.decoys.len()).max();
        needed.unwrap_or(0)
    }

    /// Whether the hosts that are unheard, silent ones included, could make an answer suspect.
    pub(super) fn is_status_at_stake(&self) -> bool {
        let is_unheard = |&host| self.receipts.presence(host) == Some(Presence::Unheard);
        self.exceeds_tolerance(|part| self.receipts.counts_in(part..part + 1))
            || self.watched.iter().any(is_unheard)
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
