//! How fast a relay asks one store.
//!
//! Links lose so much by chance that loss says nothing of congestion. Delay does: the rate falls
//! while replies queue, and rises while it holds requests back. A store's relays each do this on
//! their own, like three connections over one link, so none can lower another's rate by lying.

use std::time::Duration;

use arrayvec::ArrayVec;

use super::backlog::Backlog;
use crate::{
    Time,
    tuning::TUNING,
    wire::{PartId, Readings, Stamp},
};

/// The rate follows the median of this many round trips. No host gives half of them, so a slow or
/// stolen one cannot move it.
const SAMPLES: usize = 7;

/// The measure of loss covers about this many copies.
const LOSS_WINDOW: f32 = 256.0;

/// A narrow link's full queue is as steady as a longer link, but seldom longer than this.
const LONGEST_QUEUE: Duration = Duration::from_millis(500);

pub struct Budget {
    pub backlog: Backlog,
    bytes_per_s: f64,
    /// When all that has been spent will have been earned again.
    repaid_at: Time,
    /// When the budget first ran short at this rate. Only later requests show whether the link can
    /// take the rate, since the first of a burst meet no queue.
    short_at: Option<Time>,
    /// Replies to earlier requests do not show the effect of the latest cut.
    cut_at: Time,
    samples: ArrayVec<(Duration, (PartId, u8)), SAMPLES>,
    /// The latest median, and the least, which is the round trip with empty queues.
    round_trips: Option<(Duration, Duration)>,
    /// A median that all since have been close to, and when it came.
    steady: (Duration, Time),
    /// The latest sample, and when it came. One quick reply shows that a queue has gone.
    latest: (Duration, Time),
    asked: f32,
    answered: f32,
    /// When a counted request last left, and the loss when none was last in flight.
    counted_at: Time,
    loss: f32,
}

impl Default for Budget {
    fn default() -> Self {
        let (repaid_at, short_at, cut_at, samples, round_trips, asked, answered) =
            Default::default();
        let bytes_per_s = TUNING.initial_budget;
        Self {
            backlog: Backlog::default(),
            bytes_per_s,
            repaid_at,
            short_at,
            cut_at,
            samples,
            round_trips,
            steady: Default::default(),
            latest: Default::default(),
            asked,
            answered,
            counted_at: Time::default(),
            loss: 0.0,
        }
    }
}

impl Budget {
    /// When the next request may leave. Repeats get only what first requests leave over, or a store
    /// that fell behind would spend its budget on old sweeps and never catch up.
    pub fn ready_at(&self, is_repeat: bool) -> Time {
        let credit = if is_repeat { TUNING.queueing / 2 } else { TUNING.queueing };
        Time { micros: self.repaid_at.micros.saturating_sub(credit.as_micros() as u64) }
    }

    /// How many copies of a request, and of its reply, there is room for. A queue that the relay
    /// did not cause thins only a full pass for receipts, since the rest are few and must get through.
    pub fn copies(&self, now: Time, is_bulk: bool) -> u8 {
        let is_queued = self.round_trips.is_some_and(|(it, least)| it > least + TUNING.queueing);
        if self.is_short(now) || (is_queued && (is_bulk || self.was_cut())) {
            1
        } else {
            TUNING.copies
        }
    }

    /// The round trip through the store's queue, while that is long. Late replies keep coming from
    /// a store that is behind, and none from one that is dead.
    pub fn queued_trip(&self, now: Time) -> Option<Duration> {
        let ((median, least), (latest, at)) = (self.round_trips?, self.latest);
        let is_recent = now - at < TUNING.sweep_lifetime / 2;
        Some(median.min(latest)).filter(|&it| is_recent && it > least + TUNING.queueing)
    }

    /// How much longer than with empty queues a request now takes.
    pub fn delay(&self, now: Time) -> Duration {
        let least = self.round_trips.map_or(TUNING.longest_outage / 2, |(_, least)| least);
        self.backlog.trip(now).saturating_sub(least)
    }

    /// Whether late replies are coming. That needs no measure of the link at rest, which a relay that
    /// only helps in trouble does not have.
    pub fn is_replying_late(&self, now: Time) -> bool {
        let (latest, at) = self.latest;
        let is_far = self.round_trip().min(latest) > 2 * TUNING.longest_pause;
        (is_far && now - at < TUNING.sweep_lifetime / 2)
            || self.queued_trip(now).is_some()
            || self.delay(now) > 2 * TUNING.longest_pause
    }

    /// Whether this relay has had to slow down for a queue that it helped to fill.
    pub fn was_cut(&self) -> bool {
        self.bytes_per_s < TUNING.initial_budget
    }

    pub fn is_short(&self, now: Time) -> bool {
        self.repaid_at - now > TUNING.queueing / 2
    }

    /// Pays for a request and its reply. Uplinks are about three times narrower upwards.
    pub fn spend(&mut self, now: Time, bytes_down: usize, bytes_up: usize) {
        let seconds = bytes_down.max(3 * bytes_up) as f64 / self.bytes_per_s;
        self.repaid_at = self.repaid_at.max(now) + Duration::from_secs_f64(seconds);
        self.short_at = self.short_at.or(self.is_short(now).then_some(now));
    }

    /// `counted` is how many copies of the reply to expect, for the measure of loss.
    pub fn stamp(&mut self, now: Time, counted: u8) -> Stamp {
        // Requests in flight would read as lost, so the measure is taken in a lull if one comes.
        if self.asked >= 16.0 * LOSS_WINDOW || now - self.counted_at > self.round_trip() * 3 / 2 {
            self.loss = (1.0 - (self.answered + 1.0) / (self.asked + 1.0)).max(0.0);
            if self.asked >= LOSS_WINDOW {
                (self.asked, self.answered) = (self.asked / 2.0, self.answered / 2.0);
            }
        }
        if counted > 0 {
            self.counted_at = now;
        }
        self.asked += f32::from(counted);
        Stamp { is_counted: counted > 0, ..Stamp::at(now) }
    }

    /// Call it for every copy of a reply.
    pub fn count(&mut self, stamp: Stamp) {
        self.answered += f32::from(u8::from(stamp.is_counted));
    }

    pub fn take_echo(&mut self, now: Time, host: (PartId, u8), stamp: Stamp) {
        let sample = age(now, stamp);
        self.latest = (sample, now);
        let own = self.samples.iter().filter(|it| it.1 == host).count();
        if sample <= now - self.cut_at && own < SAMPLES / 2 {
            self.samples.push((sample, host));
        }
        if self.samples.is_full() {
            self.samples.sort_unstable();
            let (median, _) = self.samples.take()[SAMPLES / 2];
            self.review(now, median);
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trips.map_or(TUNING.initial_rtt, |(latest, _)| latest)
    }

    /// The round trip with empty queues, if it is known.
    pub fn least_trip(&self) -> Duration {
        self.round_trips.map_or(Duration::ZERO, |(_, least)| least)
    }

    pub fn readings(&self, over_lan: usize) -> Readings {
        Readings {
            over_lan: over_lan as u16,
            loss_percent: (100.0 * self.loss).round() as u8,
            budget_kbit_s: (self.bytes_per_s / 125.0) as u16,
        }
    }

    fn review(&mut self, now: Time, median: Duration) {
        // The least round trip creeps up, so that a store that moves to a longer link is not taken
        // for congested for ever.
        let least = self.round_trips.map_or(median, |(_, it)| median.min(it + it / 256));
        // A long queue does not stay the same for long, since the relay sends less into it.
        if median.abs_diff(self.steady.0) > TUNING.queueing / 2 {
            self.steady = (median, now);
        }
        let has_moved =
            now - self.steady.1 > TUNING.longest_outage && median > least + LONGEST_QUEUE;
        let least = if has_moved { median } else { least };
        self.round_trips = Some((median, least));
        let was_tried = self.short_at.is_some_and(|at| median <= now - at);
        let factor = if median > least + TUNING.queueing {
            self.cut_at = now;
            0.7
        } else if was_tried && median < least + TUNING.queueing / 2 {
            1.2
        } else {
            1.0
        };
        self.short_at = self.short_at.filter(|_| !was_tried);
        // On a shared link the busiest relay squeezes the others, which may have to take over. And
        // a relay that has sent little has not caused the queue.
        let slowest =
            self.bytes_per_s.min(TUNING.initial_budget / if was_tried { 4.0 } else { 1.0 });
        let fastest = TUNING.initial_budget * 16.0;
        self.bytes_per_s = (self.bytes_per_s * factor).clamp(slowest, fastest);
    }
}

/// How long ago the request left that an agent has echoed, to the millisecond.
pub fn age(now: Time, stamp: Stamp) -> Duration {
    Duration::from_millis(Stamp::at(now).sent_ms.wrapping_sub(stamp.sent_ms).into())
}

/// Whether a request of this `age` left at `time` or later.
pub fn has_left_since(time: Time, now: Time, age: Duration) -> bool {
    age <= now - time + Duration::from_millis(1)
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::StoreId;

    use super::*;

    fn host(n: usize) -> (PartId, u8) {
        PartId::of(StoreId(0), n as _)
    }

    struct Link {
        budget: Budget,
        now: Time,
    }

    impl Link {
        /// A link whose round trip with empty queues is known.
        fn new(round_trip_ms: u64) -> Self {
            let mut link = Self { budget: Budget::default(), now: Time::default() };
            link.time(&[round_trip_ms; SAMPLES]);
            link
        }

        /// Spends the budget.
        fn busy(mut self) -> Self {
            self.budget.spend(self.now, TUNING.initial_budget as usize, 0);
            self
        }

        /// Times one request after another. Returns the rate as a share of the initial one.
        fn time(&mut self, round_trips_ms: &[u64]) -> f64 {
            for (n, &it) in round_trips_ms.iter().enumerate() {
                let stamp = self.budget.stamp(self.now, 0);
                self.now = self.now + Duration::from_millis(it);
                self.budget.take_echo(self.now, host(n), stamp);
            }
            self.budget.bytes_per_s / TUNING.initial_budget
        }
    }

    #[test]
    fn a_queue_lowers_the_rate_and_a_long_link_does_not() {
        assert!(Link::new(50).busy().time(&[650; SAMPLES]) < 1.0);
        assert_eq!(Link::new(650).time(&[650; 10 * SAMPLES]), 1.0);
    }

    #[test]
    fn a_queue_that_the_relay_cannot_have_caused_leaves_it_the_initial_rate() {
        assert_eq!(Link::new(50).time(&[650; 10 * SAMPLES]), 1.0);
    }

    #[test]
    fn a_minority_of_false_echoes_moves_nothing_either_way() {
        for lie in [0, 5000] {
            let round_trips = [lie, 300, lie, 300, lie, 300, 300].repeat(10);
            let mut link = Link::new(300);
            assert_eq!((link.time(&round_trips), link.time(&[300; SAMPLES])), (1.0, 1.0));
        }
    }

    #[test]
    fn one_host_moves_nothing_however_many_echoes_it_sends() {
        let mut link = Link::new(50).busy();
        let stamp = link.budget.stamp(link.now, 0);
        link.now = link.now + Duration::from_millis(650);
        (0..10 * SAMPLES).for_each(|_| link.budget.take_echo(link.now, host(99), stamp));
        assert!(link.time(&[50; SAMPLES]) >= 1.0);
    }

    #[test]
    fn the_replies_that_were_in_one_queue_cut_the_rate_once() {
        let (mut link, once) = (Link::new(50).busy(), Link::new(50).busy().time(&[650; SAMPLES]));
        let stamp = link.budget.stamp(link.now, 0);
        link.now = link.now + Duration::from_millis(650);
        (0..10 * SAMPLES).for_each(|n| link.budget.take_echo(link.now, host(n), stamp));
        assert_eq!(link.time(&[]), once);
    }

    #[test]
    fn the_rate_rises_only_when_it_has_held_requests_back() {
        let mut link = Link::new(50);
        assert_eq!(link.time(&[50; SAMPLES]), 1.0);
        link.budget.spend(link.now, TUNING.initial_budget as usize, 0);
        assert!(link.budget.ready_at(false) > link.now && link.budget.is_short(link.now));
        assert!(link.time(&[50; SAMPLES]) > 1.0);
    }

    #[test]
    fn no_queue_stops_a_store_from_being_asked() {
        assert!(Link::new(1).time(&[3000; 100 * SAMPLES]) >= 0.16);
    }
}
