//! How fast a sweep starts its flows.
//!
//! Machines that all stores share, such as relays with many stores or this querier, may not keep up
//! with a whole sweep at once. Every flow is then late, and their repeats make it worse. The median
//! flow shows that queue, and no few stores can move it.

use std::time::Duration;

use crate::tuning::TUNING;

/// The pace stays within this factor of the initial one.
const RANGE: f64 = 5.0;

pub struct Pace {
    seconds_per_host: f64,
    /// The median flow's round trip with empty queues.
    least: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { seconds_per_host: 1.0 / TUNING.hosts_per_s, least: TUNING.initial_rtt }
    }
}

impl Pace {
    /// The time over which to start the flows of this many hosts.
    pub fn spread(&self, hosts: usize, queries: usize) -> Duration {
        Duration::from_secs_f64(work(hosts, queries) * self.seconds_per_host)
    }

    /// Learns from a sweep that had this `spread`, and this round trip in its median flow.
    ///
    /// If the work takes longer than the spread, the median flow queues for half the difference. A
    /// short queue is allowed, so that the pace keeps trying to rise.
    pub fn update(&mut self, (hosts, queries): (usize, usize), spread: Duration, median: Duration) {
        self.least = median.min(self.least + self.least / 128);
        let allowed = TUNING.shortest_pause / 2 + spread / 10;
        let enough =
            (spread + 2 * (median - self.least)).saturating_sub(2 * allowed).min(2 * spread);
        let initial = 1.0 / TUNING.hosts_per_s;
        self.seconds_per_host = (enough.as_secs_f64() / work(hosts, queries).max(1.0))
            .clamp(initial / RANGE, initial * RANGE);
    }
}

/// A dozen more questions about double what a sweep costs.
fn work(hosts: usize, queries: usize) -> f64 {
    hosts as f64 * (11 + queries) as f64 / 12.0
}
