//! How long the first trip's receipts took, which shows both congestion and slow routes.

use std::{collections::BTreeMap, time::Duration};

use crate::tuning::TUNING;

#[derive(Default)]
pub struct Delays(Vec<Arrival>);

struct Arrival {
    /// Since the part's order left.
    delay: Duration,
    part: usize,
    hosts: usize,
}

impl Delays {
    pub fn push(&mut self, delay: Duration, part: usize, hosts: usize) {
        self.0.push(Arrival { delay, part, hosts });
    }

    pub fn shortest(&self) -> Option<Duration> {
        self.0.iter().map(|arrival| arrival.delay).min()
    }

    /// The delay within which nine in ten came, and how many hosts of each part were outliers.
    ///
    /// A receipt that takes far longer than the median may have met a full queue or a relay that
    /// stalls. One batch cannot tell which, so the pacer slows down and the part changes its route.
    pub fn summary(&mut self) -> Option<(Duration, BTreeMap<usize, usize>)> {
        self.0.sort_unstable_by_key(|arrival| arrival.delay);
        let limit = quantile(&self.0, 0.5)?.mul_f64(TUNING.outlier_delay) + 4 * TUNING.jitter;
        let mut outliers = BTreeMap::new();
        for arrival in self.0.iter().filter(|it| it.delay > limit) {
            *outliers.entry(arrival.part).or_default() += arrival.hosts;
        }
        Some((quantile(&self.0, 0.9)?, outliers))
    }
}

fn quantile(sorted: &[Arrival], share: f64) -> Option<Duration> {
    let mut left = share * sorted.iter().map(|arrival| arrival.hosts).sum::<usize>() as f64;
    let is_reached = |arrival: &&Arrival| {
        left -= arrival.hosts as f64;
        left <= 0.0
    };
    sorted.iter().find(is_reached).map(|arrival| arrival.delay)
}
