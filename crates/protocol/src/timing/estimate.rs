//! How long a store takes to reply.

use std::time::Duration;

use arrayvec::ArrayVec;

use crate::{Time, tuning::TUNING};

/// With this many samples, each quartile ignores one that is further out.
const SAMPLES: usize = 7;

const LEAST_KEPT_FOR: Duration = Duration::from_secs(60);

/// The quartiles of the latest round trips. Each source has at most one sample among them, so no one host
/// or sweep can move the estimate either way.
#[derive(Clone, Debug, Default)]
pub struct Estimate {
    /// Oldest first, each with its source.
    samples: ArrayVec<(u32, Duration), SAMPLES>,
    low: Duration,
    median: Duration,
    high: Duration,
    /// The least lower quartile of late.
    least: Option<Duration>,
    /// When there was last no queue to speak of.
    empty_at: Time,
    /// Since when the lower quartile has stayed near this value.
    level: (Time, Duration),
}

impl Estimate {
    pub const SAMPLES: usize = SAMPLES;

    pub fn add(&mut self, now: Time, source: u32, sample: Duration) {
        if self.queue() < TUNING.queueing {
            self.empty_at = now;
        }
        self.samples.retain(|it| it.0 != source);
        if self.samples.is_full() {
            self.samples.remove(0);
        }
        self.samples.push((source, sample));
        let mut sorted: ArrayVec<_, SAMPLES> = self.samples.iter().map(|it| it.1).collect();
        sorted.sort_unstable();
        self.median = sorted[sorted.len() / 2];
        let outer = sorted.len() / 4;
        (self.low, self.high) = (sorted[outer], sorted[sorted.len() - 1 - outer]);
        // A narrow link's full queue is as steady as a longer link, but seldom as long as a satellite's.
        // A backlog also looks steady at any one moment, but it grows or drains.
        if self.low.abs_diff(self.level.1) > TUNING.queueing {
            self.level = (now, self.low);
        }
        let is_distance = self.is_steady()
            && self.queue() > TUNING.short_patience
            && now - self.level.0 > TUNING.long_patience;
        if self.queue().is_zero() || is_distance || now - self.empty_at > LEAST_KEPT_FOR {
            self.least = Some(self.low.min(TUNING.long_patience));
        }
    }

    /// Oldest first.
    pub fn samples(&self) -> impl DoubleEndedIterator<Item = Duration> {
        self.samples.iter().map(|it| it.1)
    }

    /// The round trip when nothing is lost.
    pub fn trip(&self) -> Option<Duration> {
        self.least.map(|_| self.low)
    }

    /// Like [`Self::trip`], once it is no longer any one source's word.
    pub fn agreed_trip(&self) -> Option<Duration> {
        self.trip().filter(|_| self.samples.len() > SAMPLES / 2)
    }

    /// Distance is the same each time, and a backlog is not.
    pub fn is_steady(&self) -> bool {
        self.median - self.low < TUNING.shortest_pause
    }

    /// How much of the trip is a queue. A delay that lasts is taken for distance.
    pub fn queue(&self) -> Duration {
        self.least.map_or(Duration::ZERO, |least| self.low.saturating_sub(least))
    }

    /// How much longer than [`Self::trip`] a reply may take before it is overdue. Losses and slow hosts
    /// are in the upper quartile too, so this is bounded.
    pub fn slack(&self) -> Duration {
        (self.high - self.low + TUNING.shortest_pause / 2).min(TUNING.longest_pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(it: u64) -> Duration {
        Duration::from_millis(it)
    }

    fn add(estimate: &mut Estimate, at_s: u64, samples_ms: &[u64]) {
        (0..).zip(samples_ms).for_each(|(n, &it)| estimate.add(ms(1000 * at_s).into(), n, ms(it)));
    }

    #[test]
    fn one_source_moves_nothing_either_way_however_often_it_lies() {
        for lie in [0, 5000] {
            let mut estimate = Estimate::default();
            add(&mut estimate, 0, &[300; SAMPLES]);
            let before = (estimate.trip(), estimate.queue(), estimate.slack());
            (0..50).for_each(|_| estimate.add(Time::default(), 99, ms(lie)));
            assert_eq!((estimate.trip(), estimate.queue(), estimate.slack()), before);
        }
    }

    #[test]
    fn a_long_delay_that_keeps_changing_stays_a_queue() {
        let mut estimate = Estimate::default();
        for (at_s, trip) in (0..).zip([50, 1700, 1500, 1200, 900, 700]) {
            add(&mut estimate, at_s, &[trip; SAMPLES]);
        }
        assert_eq!(estimate.queue(), ms(650));
    }

    #[test]
    fn a_new_delay_is_a_queue_and_one_that_lasts_is_distance() {
        let mut estimate = Estimate::default();
        add(&mut estimate, 0, &[50; SAMPLES]);
        add(&mut estimate, 1, &[650; SAMPLES]);
        assert_eq!((estimate.trip(), estimate.queue()), (Some(ms(650)), ms(600)));
        add(&mut estimate, 20, &[650]);
        assert_eq!((estimate.trip(), estimate.queue()), (Some(ms(650)), ms(0)));
    }
}
