//! The congestion controller: how fast hosts are asked, and when the next batch may start.
//!
//! There are two signals.
//!
//! *Delay.* Long queues and starved processors make the first trip's receipts late. The *spread*,
//! which is the time over which a sweep's orders are sent, grows in proportion.
//!
//! *Loss.* Short queues drop receipts instead. Loss cuts the rate limit, which then grows back, as
//! TCP's congestion window does.
//!
//! Both signals act on later sweeps. While sweeps overlap, a window also bounds the hosts that have
//! been asked and not yet heard.

use std::time::Duration;

use crate::{Time, tuning::TUNING};

/// The least that a batch is charged, as a share of a whole first trip. A batch that shares all of
/// its first trip with others still makes its own later trips.
const LEAST_COST: f64 = 0.3;

pub struct Pacer {
    /// How much later receipts have been than the round trip and the pacing explain.
    pub queueing: Duration,
    /// The most hosts that are asked in a second.
    pub rate_limit: f64,
    /// The share by which `rate_limit` last grew, in congestion avoidance.
    growth: f64,
    phase: Phase,
    /// How many sweeps in a row have had widespread or heavy loss, and when the last was reported.
    lossy_sweeps: u32,
    lost_at: Time,
    /// When `queueing` last rose.
    slowed_at: Time,
    next_start: Time,
    /// When the token bucket that admits batches will be full again.
    repaid_at: Time,
}

/// The share of the expected hosts that a trip lost, in the whole fleet and in the median part.
#[derive(Clone, Copy, Default)]
pub struct Loss {
    pub overall: f64,
    pub median: f64,
}

/// How fast the rate limit grows. One episode of loss may be a passing stall, so the limit grows
/// back fast. A second episode shows that the network has a bottleneck, so the limit then grows
/// slowly.
#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// No cut since the start, or since the limit was last at its maximum. Growth is fast.
    SlowStart,
    /// The limit has been cut, and no clean sweep has followed. Further cuts are the same episode.
    FirstLoss,
    /// Clean sweeps have followed the first episode. Growth is fast.
    Recovering,
    /// Loss, or a jump in delay, came during recovery. Growth is slow.
    CongestionAvoidance,
}

impl Pacer {
    /// Starts at a cautious rate, since nothing is known of the network yet.
    pub fn new() -> Self {
        Self {
            queueing: 2 * TUNING.jitter,
            rate_limit: TUNING.initial_hosts_per_s,
            growth: 0.0,
            phase: Phase::SlowStart,
            lossy_sweeps: 0,
            lost_at: Time::default(),
            slowed_at: Time::default(),
            next_start: Time::default(),
            repaid_at: Time::default(),
        }
    }

    /// The time over which the first trip asks this many hosts.
    pub fn spread(&self, hosts: usize) -> Duration {
        let limit = Duration::from_secs_f64(hosts as f64 / self.rate_limit);
        self.queueing.mul_f64(TUNING.spread_per_queueing).max(limit).min(slowest(hosts))
    }

    /// The most hosts that may be asked and not yet heard while one sweep follows another. Queues
    /// can absorb one sweep that is sent too fast. Several in a row would fill the queues, and each
    /// sweep would wait behind all the earlier sweeps.
    pub fn window(&self, hosts: usize, min_rtt: Duration) -> usize {
        let sweeps_per_rtt = min_rtt.div_duration_f64(self.spread(hosts)).max(1.0);
        (TUNING.window * sweeps_per_rtt * hosts as f64) as usize
    }

    /// Starts no batch before `time`. This lets a large retry go first, since a new batch would
    /// meet the same full queues.
    pub fn hold_until(&mut self, time: Time) {
        self.next_start = self.next_start.max(time);
    }

    /// Adjusts the rate limit for the loss of a trip that began at `started_at`.
    ///
    /// Loss in most parts is congestion, and cuts the limit at once. Loss in a few parts may come
    /// from bad relays, which a slower sweep would not cure. Each lossy sweep moves those parts to
    /// other routes, so only the third lossy sweep in a row cuts the limit.
    pub fn take_loss(&mut self, now: Time, started_at: Time, hosts: usize, loss: Loss) {
        // Overlapping batches met the same queue, so count their loss only once.
        if started_at < self.lost_at {
            return;
        }
        let is_widespread = loss.median > TUNING.congestion_loss;
        if is_widespread || loss.overall > TUNING.heavy_loss {
            (self.lost_at, self.lossy_sweeps) = (now, self.lossy_sweeps + 1);
            if is_widespread || self.lossy_sweeps > 2 {
                self.cut(hosts, loss.overall);
            }
        } else {
            self.lossy_sweeps = 0;
            if loss.overall <= TUNING.congestion_loss {
                self.grow();
            }
        }
    }

    fn cut(&mut self, hosts: usize, loss: f64) {
        let rate = hosts as f64 / self.spread(hosts).as_secs_f64();
        (self.rate_limit, self.growth) = (rate / (TUNING.slack + 2.0 * loss), 0.0);
        self.phase = match self.phase {
            Phase::SlowStart | Phase::FirstLoss => Phase::FirstLoss,
            Phase::Recovering | Phase::CongestionAvoidance => Phase::CongestionAvoidance,
        };
    }

    fn grow(&mut self) {
        // In congestion avoidance, each clean sweep raises the limit by more than the last did.
        self.growth += TUNING.rate_growth;
        let is_cautious = self.phase == Phase::CongestionAvoidance;
        self.rate_limit *= 1.0 + if is_cautious { self.growth } else { TUNING.fast_growth };
        if self.rate_limit >= TUNING.max_hosts_per_s {
            (self.rate_limit, self.phase) = (TUNING.max_hosts_per_s, Phase::SlowStart);
        } else if self.phase == Phase::FirstLoss {
            self.phase = Phase::Recovering;
        }
    }

    /// The time from one batch to the next while questions keep coming: the length of a first trip,
    /// plus some slack.
    pub fn sustained_gap(&self, hosts: usize) -> Duration {
        (self.spread(hosts) + self.queueing).mul_f64(TUNING.slack) + 4 * TUNING.jitter
    }

    pub fn next_start(&self) -> Time {
        self.next_start
    }

    /// Charges a new batch to a token bucket, which lets a few batches follow each other closely.
    /// `unshared` is the share of the batch's first trip that no earlier batch is also making.
    pub fn start(&mut self, now: Time, hosts: usize, unshared: f64) {
        let sustained = self.sustained_gap(hosts);
        self.repaid_at = self.repaid_at.max(now) + sustained.mul_f64(unshared.max(LEAST_COST));
        let in_debt_for = (self.repaid_at - now).saturating_sub(sustained * TUNING.batch_burst);
        self.next_start = now + in_debt_for.max(TUNING.jitter);
    }

    /// Updates `queueing`. `lateness` is how much longer than the shortest round trip it took for
    /// nine in ten of a batch's receipts to arrive.
    pub fn update(&mut self, now: Time, started_at: Time, lateness: Duration) {
        // Polling a segment and folding a store take this long when nothing is queued.
        let queueing = lateness.saturating_sub(3 * TUNING.jitter);
        // One stall says little, so a single sample can at most about double the spread.
        let sample = queueing.min(self.queueing * 6 + 6 * TUNING.jitter);
        if sample > self.queueing {
            // Overlapping batches met the same queue, so count their delay only once.
            if started_at < self.slowed_at {
                return;
            }
            self.slowed_at = now;
        }
        // Relays ask again for what a short queue drops, so a little loss shows only as lateness.
        if sample > 2 * self.queueing + TUNING.jitter {
            self.growth = 0.0;
            if self.phase == Phase::Recovering {
                self.phase = Phase::CongestionAvoidance;
            }
        }
        // `lateness` shows nothing until a tenth of the hosts are late, so speeding up overshoots.
        // The average therefore falls more slowly than it rises.
        let memory = if sample > self.queueing { 5 } else { 7 };
        self.queueing = (self.queueing * memory + sample) / (memory + 1);
    }
}

fn slowest(hosts: usize) -> Duration {
    Duration::from_secs_f64(hosts.max(1) as f64 / TUNING.min_hosts_per_s).min(TUNING.max_spread)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTS: usize = 400_000;

    /// The spread after many sweeps, each as late as `lateness` says for its spread.
    fn settled(pacer: &mut Pacer, lateness: impl Fn(Duration) -> Duration) -> u128 {
        (0..40).for_each(|_| {
            pacer.take_loss(Time::default(), Time::default(), HOSTS, Loss::default());
            pacer.update(Time::default(), Time::default(), lateness(pacer.spread(HOSTS)))
        });
        pacer.spread(HOSTS).as_millis()
    }

    #[test]
    fn the_spread_nears_what_the_network_can_carry_and_recovers_afterwards() {
        let (mut pacer, needed) = (Pacer::new(), Duration::from_millis(1000));
        assert!((650..1000).contains(&settled(&mut pacer, |spread| needed.saturating_sub(spread))));
        assert!(settled(&mut pacer, |_| Duration::ZERO) < 100);
    }

    #[test]
    fn lateness_that_pacing_does_not_cure_costs_a_bounded_amount() {
        assert!(settled(&mut Pacer::new(), |_| Duration::from_millis(150)) < 400);
    }

    #[test]
    fn loss_keeps_the_rate_just_under_what_a_short_queue_passes() {
        let (mut pacer, needed) = (Pacer::new(), Duration::from_millis(600));
        let mut sweep = |_| {
            let spread = pacer.spread(HOSTS);
            let loss = (1.0 - spread.div_duration_f64(needed)).max(0.0);
            pacer.take_loss(
                Time::default(),
                Time::default(),
                HOSTS,
                Loss { overall: loss, median: loss },
            );
            spread
        };
        let later: Vec<_> = (0..200).map(&mut sweep).skip(20).collect();
        assert!(later.iter().filter(|&&spread| spread < needed).count() < 30, "{later:?}");
        assert!(later.iter().all(|&spread| spread < needed * 3 / 2), "{later:?}");
    }

    /// The factor by which a sweep with this loss changes the rate limit.
    fn change(pacer: &mut Pacer, overall: f64, median: f64) -> f64 {
        let before = pacer.rate_limit;
        pacer.take_loss(Time::default(), Time::default(), HOSTS, Loss { overall, median });
        pacer.rate_limit / before
    }

    #[test]
    fn the_limit_grows_back_fast_after_one_episode_of_loss_and_slowly_after_two() {
        let mut pacer = Pacer::new();
        let changes = [0.1, 0.1, 0.0, 0.1, 0.0].map(|loss| change(&mut pacer, loss, loss));
        assert!(changes[2] > 1.4 && (1.001..1.02).contains(&changes[4]), "{changes:?}");
    }

    #[test]
    fn loss_in_a_few_parts_cuts_the_limit_only_in_the_third_sweep_in_a_row() {
        let mut pacer = Pacer::new();
        let cuts = [0.1, 0.1, 0.0, 0.1, 0.1, 0.1].map(|loss| change(&mut pacer, loss, 0.0) < 1.0);
        assert_eq!(cuts, [false, false, false, false, false, true]);
    }

    #[test]
    fn a_few_batches_may_follow_closely_and_the_rest_leave_some_slack() {
        let mut pacer = Pacer::new();
        let mut gap = |_| {
            let now = pacer.next_start();
            pacer.start(now, HOSTS, 1.0);
            pacer.next_start() - now
        };
        let gaps: Vec<_> = (0..20).map(&mut gap).collect();
        assert_eq!(gaps[1], TUNING.jitter);
        // Time is kept in whole microseconds.
        assert_eq!(gaps[19].as_micros(), pacer.sustained_gap(HOSTS).as_micros());
    }
}
