//! How slowly the fleet must be swept for its network to carry the sweep.
//!
//! A link with a short queue drops what it cannot carry, and delays nothing. So an overrun shows
//! only as calls that go missing, and come in when they are asked again. Links that fail in bursts
//! look the same, but they also lose calls from a narrow wave that has the network to itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The longest that leaves time to ask twice. A small fleet cannot need so much.
const LONGEST_PERIOD: Duration = Duration::from_millis(1500);
const LONGEST_PERIOD_PER_AGENT: Duration = Duration::from_micros(15);

/// Less than this is a call or so, which any sweep may lose.
const NOTICEABLE: f64 = 0.004;

/// A burst near the top takes many calls at once, so bursty links have sweeps far worse than most.
const WORST_OVER_MEAN: f64 = 16.0;

/// A full network can spoil even a lone narrow wave, and must not pass for bursty links.
const INEXCUSABLE: f64 = 0.08;

/// One lossy sweep is not believed, unless another of the last few was too.
const RECENT: u8 = 0b1111;

/// The period grows by this much at least, and more for each share of the calls that was lost.
const LEAST_GROWTH: f64 = 1.25;
const GROWTH_PER_LOSS: f64 = 5.0;
const MOST_GROWTH: f64 = 2.0;
const SHRINK: f64 = 0.99;

/// How far one query moves the estimate of the links' own loss.
const LEARNING: f64 = 0.2;

#[derive(Default)]
pub struct Overrun {
    /// Zero on a network that keeps up.
    pub least_period: Duration,
    /// What the links lose when they are not full, which no period would cure.
    loss_at_ease: Option<f64>,
    /// A bit for each sweep, with the latest lowest.
    were_lossy: u8,
}

/// The share of a sweep's calls that its first sending lost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SweepLoss {
    pub share: f32,
    pub period: Duration,
    /// The share that the query's narrow first wave lost, if nothing else was in flight.
    pub at_ease: Option<f32>,
}

impl Overrun {
    /// `usual_period` is that of a sweep with few others in flight. Growth starts from the sweep's
    /// own period if that was shorter, so that sweeps which failed together are one piece of news.
    pub fn apply(&mut self, sweep: SweepLoss, usual_period: Duration, registered: u32) {
        let longest = (LONGEST_PERIOD_PER_AGENT * registered).min(LONGEST_PERIOD);
        if let Some(seen) = sweep.at_ease.map(f64::from) {
            let known = self.loss_at_ease.get_or_insert(seen);
            *known += LEARNING * (seen - *known);
        }
        let share = f64::from(sweep.share);
        let excused = NOTICEABLE + WORST_OVER_MEAN * self.loss_at_ease.unwrap_or(0.0);
        let is_lossy = share > excused.min(INEXCUSABLE);
        let is_believed = is_lossy && self.were_lossy & RECENT != 0;
        self.were_lossy = self.were_lossy << 1 | u8::from(is_lossy);

        if is_believed {
            let growth = (LEAST_GROWTH + GROWTH_PER_LOSS * share).min(MOST_GROWTH);
            let failed = sweep.period.min(usual_period).max(longest / 16);
            self.least_period = failed.mul_f64(growth).max(self.least_period).min(longest);
        } else if !is_lossy {
            self.least_period = self.least_period.mul_f64(SHRINK);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The periods, in milliseconds, of so many sweeps that each lose what `loss` makes of theirs.
    fn periods(sweeps: usize, at_ease: f32, mut loss: impl FnMut(u128) -> f32) -> Vec<u128> {
        let mut overrun = Overrun::default();
        let sweep = |_| {
            let period = overrun.least_period.max(Duration::from_millis(400));
            overrun.apply(
                SweepLoss { share: loss(period.as_millis()), period, at_ease: Some(at_ease) },
                period,
                400_000,
            );
            period.as_millis()
        };
        (0..sweeps).map(sweep).collect()
    }

    #[test]
    fn the_period_soon_passes_what_the_network_needs_and_seldom_falls_below_it() {
        let periods = periods(500, 0.0, |ms| if ms < 800 { 0.05 } else { 0.0 });
        assert!(periods[4] >= 800);
        assert!(periods.iter().filter(|&&ms| ms < 800).count() < 35);
        assert!(periods.iter().all(|&ms| ms < 1400));
    }

    #[test]
    fn loss_that_a_narrow_wave_suffers_too_slows_nothing() {
        assert!(periods(100, 0.005, |_| 0.025).iter().all(|&ms| ms == 400));
    }

    #[test]
    fn a_rare_lossy_sweep_slows_nothing() {
        let mut shares = [0.3, 0.0, 0.0025, 0.0, 0.0].into_iter().cycle();
        assert!(periods(100, 0.0, |_| shares.next().unwrap()).iter().all(|&ms| ms == 400));
    }
}
