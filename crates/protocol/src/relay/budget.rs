//! How fast a relay asks one store, over all sweeps.
//!
//! A store's relays each find their own rate, like three connections over one link, so none can lower
//! another's by lying.

use std::{ops::Range, time::Duration};

use super::loss::Loss;
use crate::{
    Time,
    timing::{Estimate, Limit},
    tuning::TUNING,
    wire::{PartId, Readings, Stamp},
};

/// How far collectors may go ahead of the requests that have used up a store's budget.
const COLLECTORS_LEAD: Duration = Duration::from_millis(600);

pub struct Budget {
    pub estimate: Estimate,
    pub loss: Loss,
    bytes_per_s: Limit,
    /// When all that has been spent will have been earned again.
    repaid_at: Time,
    /// The same for collectors alone.
    collectors_repaid_at: Time,
    /// The latest spell in which the rate has held requests back.
    limiting: Range<Time>,
    /// The end of the latest that was more than a short burst.
    full_until: Time,
    queued_at: Option<Time>,
    /// When the newest request left that has been answered. Queues keep their order, so any older one that
    /// is unanswered was lost, or its host is slow.
    reached: Time,
    replied_at: Time,
    /// How many echoes have come since the rate was last reviewed.
    echoes: usize,
}

impl Default for Budget {
    fn default() -> Self {
        let rate = TUNING.initial_budget;
        Self {
            estimate: Estimate::default(),
            loss: Loss::default(),
            bytes_per_s: Limit::new(rate, rate / 12.0..=rate * 16.0),
            repaid_at: Time::default(),
            collectors_repaid_at: Time::default(),
            limiting: Range::default(),
            full_until: Time::default(),
            queued_at: None,
            reached: Time::default(),
            replied_at: Time::default(),
            echoes: 0,
        }
    }
}

impl Budget {
    /// When the next request may leave. Repeats get only what first requests leave over, or a store
    /// that fell behind would spend its budget on old sweeps and never catch up.
    pub fn ready_at(&self, is_repeat: bool) -> Time {
        let credit = if is_repeat { TUNING.queueing / 2 } else { TUNING.queueing };
        (self.repaid_at - Time::from(credit)).into()
    }

    /// The same for a collector that goes ahead of single hosts. Collectors still keep to the rate among
    /// themselves, or their aggregates would come all at once and overflow the uplink's queue.
    pub fn collector_ready_at(&self) -> Time {
        let ahead = self.ready_at(false) - Time::from(COLLECTORS_LEAD);
        ahead.max(self.collectors_repaid_at - Time::from(TUNING.queueing)).into()
    }

    /// Like [`Self::spend`], for a request to a collector.
    pub fn spend_on_collector(
        &mut self,
        now: Time,
        relays: usize,
        bytes_down: usize,
        bytes_up: usize,
    ) {
        let before = self.repaid_at.max(now);
        self.spend(now, relays, bytes_down, bytes_up);
        self.collectors_repaid_at = self.collectors_repaid_at.max(now) + (self.repaid_at - before);
    }

    /// Whether the rate has held requests back since this time.
    pub fn has_limited_since(&self, time: Time) -> bool {
        time < self.limiting.end
    }

    /// Whether the link is known to be narrow, and has lately been in full use.
    pub fn is_tight(&self, now: Time) -> bool {
        self.bytes_per_s.get() < TUNING.initial_budget && now - self.full_until < TUNING.lag
    }

    /// Whether the link has lately had a queue, whoever caused it. A store's relays can fill it together
    /// while none has used up its own rate.
    pub fn has_queued(&self, now: Time) -> bool {
        self.queued_at.is_some_and(|at| now - at < 2 * TUNING.lag)
    }

    pub fn is_short(&self, now: Time) -> bool {
        now < self.ready_at(true)
    }

    /// The store's queue, which may have been draining since its last reply. One quick reply shows that it has gone.
    pub fn queue(&self, now: Time) -> Duration {
        let shorter_by = self.round_trip().saturating_sub(self.replied_at - self.reached);
        self.estimate.queue().saturating_sub(shorter_by + (now - self.replied_at) / 2)
    }

    /// Pays for a request and its reply. Uplinks are about three times narrower upwards, and
    /// are shared among the `relays` that take turns.
    pub fn spend(&mut self, now: Time, relays: usize, bytes_down: usize, bytes_up: usize) {
        let rate = self.bytes_per_s.get();
        let seconds = bytes_down.max(3 * bytes_up) as f64
            / (rate / relays as f64).max(rate.min(TUNING.initial_budget / 3.0));
        self.repaid_at = self.repaid_at.max(now) + Duration::from_secs_f64(seconds);
        if self.is_short(now) {
            let start = if now <= self.limiting.end { self.limiting.start } else { now };
            self.limiting = start..self.repaid_at;
            if self.repaid_at - start > 2 * TUNING.queueing {
                self.full_until = self.repaid_at;
            }
        }
    }

    /// Takes a reply to any sweep, even one that is over. One that others have overtaken is from a slow
    /// host, or is a replay, and says nothing of the link.
    pub fn take_echo(&mut self, now: Time, (part, seat): (PartId, u8), stamp: Stamp) {
        if stamp.is_counted {
            self.loss.take_copy();
        }
        let (trip, sent_at) = (age(now, stamp), Time::from(now - age(now, stamp).into()));
        if sent_at + TUNING.shortest_pause < self.reached {
            return;
        }
        (self.reached, self.replied_at) = (self.reached.max(sent_at), now);
        self.estimate.add(now, part.number << 8 | u32::from(seat), trip);
        self.echoes = (self.echoes + 1) % Estimate::SAMPLES;
        let (rate, queue) = (self.bytes_per_s.get(), self.estimate.queue());
        // Content that shares the link keeps a short queue, and a lower target would give way to that.
        let target = TUNING.queueing * 5 / 4;
        // A relay that has sent little has not caused a queue, and may have to take over from one that has.
        // And the first requests of a burst meet no queue, whatever the rate.
        let has_lasted =
            (self.limiting.start + TUNING.queueing / 4..self.limiting.end).contains(&sent_at);
        let is_sign = match (queue > target, rate < TUNING.initial_budget) {
            (true, _) => self.limiting.contains(&sent_at) || rate > TUNING.initial_budget,
            (false, false) => self.limiting.contains(&sent_at),
            (false, true) => has_lasted,
        };
        // A rate that has been cut, and is no longer used up, goes back to where it began.
        if queue > target {
            self.queued_at = Some(now);
        }
        let used_at = self.full_until.max(self.queued_at.unwrap_or_default());
        let is_idle = now - used_at > TUNING.sweep_lifetime / 2;
        if (self.echoes == 0 && is_sign)
            || (is_idle && rate < TUNING.initial_budget && queue < target)
        {
            self.bytes_per_s.follow(now, sent_at, rate, queue, target);
        }
    }

    /// Like [`Self::round_trip`], unless the newest reply shows a queue that the estimate has yet to.
    pub fn latest_trip(&self, now: Time) -> Duration {
        let latest = Some(self.replied_at - self.reached).filter(|&it| now - self.replied_at < it);
        self.round_trip().max(latest.unwrap_or_default())
    }

    /// Whether a request that left at `time` or later has been answered.
    pub fn has_reached(&self, time: Time) -> bool {
        time <= self.reached + Duration::from_millis(1)
    }

    pub fn is_quiet(&self, now: Time) -> bool {
        now - self.replied_at >= TUNING.shortest_pause
    }

    pub fn round_trip(&self) -> Duration {
        self.estimate.trip().unwrap_or(TUNING.initial_rtt)
    }

    pub fn readings(&self, over_lan: usize) -> Readings {
        Readings {
            over_lan: over_lan as u16,
            loss_percent: self.loss.percent(),
            budget_kbit_s: (self.bytes_per_s.get() / 125.0) as u16,
        }
    }
}

/// How long ago the request left that an agent has echoed, to the millisecond.
pub fn age(now: Time, echo: Stamp) -> Duration {
    Duration::from_millis(Stamp::at(now).sent_ms.wrapping_sub(echo.sent_ms).into())
}

/// Whether a request of this `age` left at `time` or later.
pub fn has_left_since(time: Time, now: Time, age: Duration) -> bool {
    age <= now - time + Duration::from_millis(1)
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::StoreId;

    use super::*;

    const SAMPLES: usize = Estimate::SAMPLES;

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

        /// Spends the budget, for as long as it takes to time a queue.
        fn busy(mut self) -> Self {
            self.budget.spend(self.now, 1, 5 * TUNING.initial_budget as usize, 0);
            self
        }

        /// Times one request after another. Returns the rate as a share of the initial one.
        fn time(&mut self, round_trips_ms: &[u64]) -> f64 {
            for (n, &it) in round_trips_ms.iter().enumerate() {
                let stamp = Stamp::at(self.now);
                self.now = self.now + Duration::from_millis(it);
                self.budget.take_echo(self.now, host(n), stamp);
            }
            self.budget.bytes_per_s.get() / TUNING.initial_budget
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
        let stamp = Stamp::at(link.now);
        link.now = link.now + Duration::from_millis(650);
        (0..10 * SAMPLES).for_each(|_| link.budget.take_echo(link.now, host(99), stamp));
        assert!(link.time(&[50; SAMPLES]) >= 1.0);
    }

    #[test]
    fn the_replies_that_were_in_one_queue_cut_the_rate_once() {
        let (mut link, once) = (Link::new(50).busy(), Link::new(50).busy().time(&[650; SAMPLES]));
        let stamp = Stamp::at(link.now);
        link.now = link.now + Duration::from_millis(650);
        (0..10 * SAMPLES).for_each(|n| link.budget.take_echo(link.now, host(n), stamp));
        assert_eq!(link.time(&[]), once);
    }

    #[test]
    fn the_rate_rises_only_when_it_has_held_requests_back() {
        let mut link = Link::new(50);
        assert_eq!(link.time(&[50; SAMPLES]), 1.0);
        link.budget.spend(link.now, 1, TUNING.initial_budget as usize, 0);
        assert!(link.budget.ready_at(false) > link.now && link.budget.is_short(link.now));
        assert!(link.time(&[50; SAMPLES]) > 1.0);
    }

    #[test]
    fn collectors_go_ahead_of_single_hosts_and_not_of_each_other() {
        let (mut budget, now) = (Budget::default(), Time::default());
        let bytes = TUNING.initial_budget as usize / 4;
        budget.spend(now, 1, bytes, 0);
        assert!(budget.ready_at(false) > now && budget.collector_ready_at() <= now);
        budget.spend_on_collector(now, 1, bytes, 0);
        assert!(budget.collector_ready_at() > now);
    }

    #[test]
    fn no_queue_stops_a_store_from_being_asked() {
        assert!(Link::new(1).time(&[3000; 100 * SAMPLES]) >= 0.16);
    }

    /// Sends a burst of this many bytes for each round trip, and takes its replies. Returns the rate as a
    /// share of the initial one.
    fn rate_after(bytes: usize, round_trips_ms: &[u64]) -> f64 {
        let (mut budget, mut now) = (Budget::default(), Time::default());
        for (n, &it) in round_trips_ms.iter().enumerate() {
            budget.spend(now, 1, if n == 0 { 0 } else { bytes }, 0);
            let echo = Stamp::at(now);
            now = now + Duration::from_millis(it);
            (0..70).for_each(|seat| budget.take_echo(now, PartId::of(StoreId(0), seat), echo));
        }
        budget.bytes_per_s.get() / TUNING.initial_budget
    }

    #[test]
    fn a_queue_lowers_the_rate_once_and_a_long_link_does_not() {
        assert!((0.5..1.0).contains(&rate_after(40_000, &[50, 650])));
        assert!(rate_after(40_000, &[650; 3]) > 1.0);
    }

    #[test]
    fn a_relay_that_sends_little_keeps_the_initial_rate_whatever_the_queue() {
        assert_eq!([rate_after(100, &[50, 650, 650]), rate_after(100, &[50; 3])], [1.0; 2]);
    }

    #[test]
    fn no_queue_stops_a_busy_store_from_being_asked() {
        assert!(rate_after(40_000, &[1, 900, 900, 900, 900, 900]) >= 0.16);
    }
}
