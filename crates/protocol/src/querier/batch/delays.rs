//! How long the first trip's receipts took, which shows both congestion and slow routes.

use std::{collections::BTreeMap, time::Duration};

use crate::tuning::TUNING;

#[derive(Default)]
pub struct Delays {
    arrivals: Vec<Arrival>,
    /// The delay of the first timed receipt, until `Batch::wake` takes it.
    pub first: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Arrival {
    /// Since the part's order left.
    delay: Duration,
    part: usize,
    hosts: usize,
    /// Whether the receipts answered the first trip. A retry's delay says nothing about the network
    /// (Karn's rule).
    is_timed: bool,
}

impl Delays {
    pub fn push(&mut self, delay: Duration, part: usize, hosts: usize, is_timed: bool) {
        if is_timed && self.arrivals.iter().all(|it| !it.is_timed) {
            self.first = Some(delay);
        }
        self.arrivals.push(Arrival { delay, part, hosts, is_timed });
    }

    pub fn shortest(&self) -> Option<Duration> {
        self.arrivals.iter().map(|arrival| arrival.delay).min()
    }

    /// The delay within which nine in ten timed receipts came, and how many hosts of each part were
    /// outliers.
    ///
    /// A receipt that takes far longer than the median may have met a full queue or a relay that
    /// stalls. One batch cannot tell which, so the pacer slows down and the part changes its route.
    pub fn summary(&mut self) -> Option<(Option<Duration>, BTreeMap<usize, usize>)> {
        self.arrivals.sort_unstable_by_key(|arrival| arrival.delay);
        let limit =
            quantile(&self.arrivals, 0.5)?.mul_f64(TUNING.outlier_delay) + 4 * TUNING.jitter;
        let mut outliers = BTreeMap::new();
        for arrival in self.arrivals.iter().filter(|it| it.delay > limit) {
            *outliers.entry(arrival.part).or_default() += arrival.hosts;
        }
        let timed = self.arrivals.iter().filter(|it| it.is_timed);
        Some((quantile(&Vec::from_iter(timed.copied()), 0.9), outliers))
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
