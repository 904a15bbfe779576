//! The congestion controller: how fast hosts are asked, and when the next batch may start.
//!
//! There are two signals.
//!
//! *Delay.* Long queues and starved processors make the first trip's receipts late. The *spread*,
//! which is the time over which a sweep's orders are sent, grows in proportion.
//!
//! *Loss.* Short queues drop receipts instead. Loss cuts the rate limit to the rate at which
//! receipts were delivered, as in TCP Westwood. Clean sweeps then raise it, and a rise that brings
//! loss or delay is taken back and tried again in smaller steps, as in BIC's search.
//!
//! Both signals act on later sweeps. While sweeps overlap, a window also bounds the hosts that have
//! been asked and not yet heard.

use std::time::Duration;

use crate::{Time, tuning::TUNING};

/// The least that a batch is charged, as a share of a whole first trip. A batch that shares all of
/// its first trip with others still makes its own later trips.
const LEAST_COST: f64 = 0.3;

/// A rise that is taken back divides the next step by `SHRINK`, and a clean sweep multiplies it by
/// `REGROW`. So at a steady bottleneck about one sweep in ten is too fast.
const SHRINK: f64 = 3.0;
const REGROW: f64 = 1.12;

/// One cut divides the rate by at most this, so that a passing stall is undone in a few sweeps.
const DEEPEST_CUT: f64 = 4.0;

pub struct Pacer {
    /// How much later receipts have been than the round trip and the pacing explain.
    pub queueing: Duration,
    /// The most hosts that are asked in a second.
    pub rate_limit: f64,
    /// The share by which the next clean sweep raises the rate.
    growth: f64,
    /// The rate of the last sweep, if that sweep raised the limit.
    raised_from: Option<f64>,
    /// The limit before it was cut, if no clean sweep has followed.
    cut_from: Option<f64>,
    /// The highest limit under which a sweep was clean since the last cut. Delay may have kept that
    /// sweep slower, but delay passes, and light loss would keep the limit down.
    best_limit: f64,
    /// How many more sweeps in a row may have heavy loss before it is taken for congestion.
    patience: u8,
    /// When a trip's loss was last taken into account.
    judged_at: Time,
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

impl Pacer {
    /// Starts at a cautious rate, since nothing is known of the network yet.
    pub fn new() -> Self {
        Self {
            queueing: 2 * TUNING.jitter,
            rate_limit: TUNING.initial_hosts_per_s,
            growth: TUNING.max_growth,
            raised_from: None,
            cut_from: None,
            best_limit: 0.0,
            patience: TUNING.route_changes,
            judged_at: Time::default(),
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
    /// from bad relays, which a slower sweep would not cure. So it only takes back the last rise,
    /// or leaves `slack` under the best clean limit, unless it is heavy and either follows a cut or
    /// outlasts the changes of route that each lossy sweep brings.
    pub fn take_loss(&mut self, now: Time, started_at: Time, hosts: usize, loss: Loss) {
        // A trip that began before the last adjustment cannot show its effect.
        if started_at < self.judged_at {
            return;
        }
        self.judged_at = now;
        let rate = hosts.max(1) as f64 / self.spread(hosts.max(1)).as_secs_f64();
        let is_widespread = loss.median > TUNING.congestion_loss;
        if !is_widespread && loss.overall <= TUNING.congestion_loss {
            // The limit grows from the rate that was used, which delay may have kept lower (RFC 7661).
            let raised = (rate * (1.0 + self.growth)).min(TUNING.max_hosts_per_s);
            self.raised_from = (raised > self.rate_limit).then_some(rate);
            (self.best_limit, self.cut_from) = (self.best_limit.max(self.rate_limit), None);
            self.rate_limit = self.rate_limit.max(raised);
            self.growth = (self.growth * REGROW).min(TUNING.max_growth);
            self.patience = TUNING.route_changes;
            return;
        }
        let has_risen = self.raised_from.is_some();
        self.take_back_rise();
        if !is_widespread && loss.overall <= TUNING.heavy_loss {
            if !has_risen && self.best_limit > 0.0 {
                self.rate_limit = self.rate_limit.min(self.best_limit / TUNING.slack);
            }
            self.patience = TUNING.route_changes;
        } else if !is_widespread && self.patience > 0 {
            self.patience -= 1;
        } else {
            // The trip's time includes a round trip, for which `slack` makes up.
            let took = (now - started_at).max(TUNING.jitter).as_secs_f64();
            let delivered = hosts as f64 * (1.0 - loss.overall) / took * TUNING.slack;
            let cut = delivered.clamp(rate / DEEPEST_CUT, rate / TUNING.slack);
            self.cut_from.get_or_insert(self.rate_limit);
            (self.rate_limit, self.best_limit, self.patience) = (self.rate_limit.min(cut), 0.0, 0);
        }
    }

    /// Undoes the cuts since the last clean sweep, whose loss has turned out to be an outage. Trips
    /// that are still open met the same outage, so their loss is ignored.
    pub fn undo_cuts(&mut self, now: Time) {
        if let Some(limit) = self.cut_from.take() {
            (self.rate_limit, self.judged_at, self.patience) = (limit, now, TUNING.route_changes);
        }
    }

    fn take_back_rise(&mut self) {
        if let Some(rate) = self.raised_from.take() {
            (self.rate_limit, self.growth) = (rate, (self.growth / SHRINK).max(TUNING.min_growth));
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
        if sample > self.queueing + TUNING.jitter {
            self.take_back_rise();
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

    /// A pacer whose rate is set by its limit, and not by delay.
    fn without_queueing() -> Pacer {
        Pacer { queueing: Duration::ZERO, ..Pacer::new() }
    }

    #[test]
    fn the_limit_grows_back_fast_after_one_episode_of_loss_and_more_slowly_after_each_further_one()
    {
        let mut pacer = without_queueing();
        let losses = [0.1, 0.1, 0.0, 0.1, 0.0, 0.1, 0.0, 0.1, 0.0, 0.1, 0.0];
        let changes = losses.map(|loss| change(&mut pacer, loss, loss));
        let rises = [2, 4, 6, 8, 10].map(|at| changes[at]);
        assert!(rises.is_sorted_by(|a, b| a - 1.0 > 2.0 * (b - 1.0)), "{rises:?}");
        assert!(rises[0] > 1.4 && rises[1] < 1.2 && (1.001..1.02).contains(&rises[4]), "{rises:?}");
    }

    #[test]
    fn a_stall_is_forgotten_within_four_sweeps() {
        let mut pacer = Pacer::new();
        let usual = settled(&mut pacer, |_| Duration::from_millis(90));
        let loss = Loss { overall: 0.9, median: 1.0 };
        let now = Time::default() + Duration::from_secs(1);
        pacer.take_loss(now, Time::default(), HOSTS, loss);
        assert!(pacer.spread(HOSTS).as_millis() > 3 * usual);
        (0..4).for_each(|_| pacer.take_loss(now, now, HOSTS, Loss::default()));
        assert_eq!(pacer.spread(HOSTS).as_millis(), usual);
    }

    #[test]
    fn a_rise_that_brings_loss_in_a_few_parts_is_taken_back_at_once_and_no_further() {
        let mut pacer = without_queueing();
        let before = pacer.rate_limit;
        for _ in 0..20 {
            assert!(change(&mut pacer, 0.0, 0.0) > 1.0);
            change(&mut pacer, 0.1, 0.0);
            assert!((pacer.rate_limit / before - 1.0).abs() < 1e-3, "{}", pacer.rate_limit);
        }
    }

    #[test]
    fn an_outage_undoes_every_cut_that_it_caused_and_trips_that_met_it_cut_no_more() {
        let (mut pacer, later) = (Pacer::new(), Time::default() + Duration::from_secs(3));
        let before = pacer.rate_limit;
        assert!(change(&mut pacer, 0.5, 1.0) < 1.0 && change(&mut pacer, 0.5, 1.0) < 1.0);
        pacer.undo_cuts(later);
        change(&mut pacer, 0.5, 1.0);
        assert_eq!(pacer.rate_limit, before);
    }

    #[test]
    fn light_loss_that_comes_and_goes_lowers_the_limit_only_once() {
        let mut pacer = without_queueing();
        let before = pacer.rate_limit;
        [0.0, 0.01, 0.01].repeat(20).into_iter().for_each(|it| _ = change(&mut pacer, it, 0.0));
        assert!((0.75..0.8).contains(&(pacer.rate_limit / before)), "{}", pacer.rate_limit);
    }

    #[test]
    fn loss_in_a_few_parts_that_follows_a_cut_cuts_the_limit_again() {
        let mut pacer = Pacer::new();
        assert!(change(&mut pacer, 0.3, 0.3) < 1.0 && change(&mut pacer, 0.1, 0.0) < 1.0);
    }

    #[test]
    fn loss_in_a_few_parts_slows_the_sweep_only_the_third_time_in_a_row() {
        let mut pacer = Pacer::new();
        let before = pacer.spread(HOSTS);
        let cuts = [0.1, 0.1, 0.0, 0.1, 0.1, 0.1].map(|loss| {
            change(&mut pacer, loss, 0.0);
            pacer.spread(HOSTS) > before
        });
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
