use std::{collections::VecDeque, time::Duration};

use crate::tuning::TUNING;

/// The minimum is taken over this many samples, so that a route that has changed is forgotten.
const WINDOW: usize = 32;

/// Smooths round-trip times with the gains of RFC 6298. Unlike the RFC, it starts the deviation at
/// an eighth of the first sample, and not at half.
#[derive(Default)]
pub struct RttEstimator {
    /// The smoothed time and its mean deviation.
    smoothed: Option<(Duration, Duration)>,
    recent: VecDeque<Duration>,
}

impl RttEstimator {
    pub fn update(&mut self, sample: Duration) {
        self.smoothed = Some(match self.smoothed {
            None => (sample, sample / 8),
            Some((mean, deviation)) => {
                ((mean * 7 + sample) / 8, (deviation * 3 + mean.abs_diff(sample)) / 4)
            }
        });
        if self.recent.len() == WINDOW {
            self.recent.pop_front();
        }
        self.recent.push_back(sample);
    }

    pub fn smoothed(&self) -> Duration {
        self.smoothed.map_or(TUNING.initial_rtt, |(mean, _)| mean)
    }

    /// The round trip with no queues on the way.
    pub fn min(&self) -> Duration {
        self.recent.iter().copied().min().unwrap_or(TUNING.initial_rtt)
    }

    /// After this long, a reply has probably been lost. It leaves time for a retry further down.
    pub fn timeout(&self) -> Duration {
        let deviation = self.smoothed.map_or(Duration::ZERO, |(_, deviation)| deviation);
        self.smoothed() + (4 * deviation).max(self.smoothed() / 2) + 2 * TUNING.jitter
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_that_has_changed_is_forgotten() {
        let mut rtt = RttEstimator::default();
        rtt.update(Duration::from_millis(10));
        (0..WINDOW).for_each(|_| rtt.update(Duration::from_millis(200)));
        assert_eq!(rtt.min(), Duration::from_millis(200));
        assert!(rtt.smoothed() > Duration::from_millis(190) && rtt.timeout() > rtt.min());
    }
}
