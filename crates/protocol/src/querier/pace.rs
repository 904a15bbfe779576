//! How fast a sweep starts its flows.
//!
//! Machines that all stores share, such as relays with many stores or this querier, may not keep up
//! with a whole sweep at once. Many flows are then late, and their repeats make it worse. The round
//! trip that five flows in six keep to shows that, and no few stores can move it.

use std::time::Duration;

use crate::tuning::TUNING;

/// The pace stays within this factor of the initial one.
const RANGE: f64 = 5.0;

/// A longer spread would leave the last flows too little of a question's time.
const LONGEST_SPREAD: Duration = Duration::from_millis(900);

/// A small fleet may have small machines. Its sweeps may be slower still, up to this factor, as long
/// as they are spread over no more than this time.
const SMALL_FLEET: (f64, Duration) = (60.0, Duration::from_millis(400));

/// A repeat, which sets every relay of a store to work, costs about this many first rounds.
const REPEAT_COST: f64 = 4.0;

pub struct Pace {
    seconds_per_host: f64,
    /// That round trip with empty queues.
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
        Duration::from_secs_f64(work(hosts, queries) * self.seconds_per_host).min(LONGEST_SPREAD)
    }

    /// The least round trip that is believed of any part. Relays that hear of a sweep early can have
    /// a part's receipts ready when its flow starts, which would leave the other relays no time.
    pub fn shortest_trip(&self) -> Duration {
        self.least / 2
    }

    /// How long it takes to repeat them all. Lossy links slow the pace as a queue does, but need
    /// their repeats.
    pub fn repeat_time(&self, hosts: usize, queries: usize) -> Duration {
        let seconds_per_host = self.seconds_per_host.min(RANGE / TUNING.hosts_per_s);
        Duration::from_secs_f64(work(hosts, queries) * seconds_per_host * REPEAT_COST)
    }

    /// Learns from a sweep that had this `spread`, and this `common` round trip.
    ///
    /// A queue shows that the work takes longer than the spread. A short one is allowed, so that the
    /// pace keeps trying to rise. It rises gently, since a queue that overflows gives no warning.
    pub fn update(&mut self, (hosts, queries): (usize, usize), spread: Duration, common: Duration) {
        // Delay that remains at the slowest pace is distance, and no queue.
        let is_slowest =
            spread >= LONGEST_SPREAD || self.seconds_per_host * TUNING.hosts_per_s >= RANGE * 0.99;
        self.least = common.min(if is_slowest { self.least * 65 / 64 } else { self.least });
        let allowed = TUNING.shortest_pause / 2 + spread / 10;
        let enough = (spread + 2 * (common - self.least)).saturating_sub(2 * allowed);
        let initial = 1.0 / TUNING.hosts_per_s;
        let enough = enough.clamp(spread * 15 / 16, 2 * spread);
        let small = (initial * SMALL_FLEET.0).min(SMALL_FLEET.1.as_secs_f64() / hosts as f64);
        self.seconds_per_host = (enough.as_secs_f64() / work(hosts, queries).max(1.0))
            .clamp(initial / RANGE, small.max(initial * RANGE));
    }
}

/// A dozen more questions about double what a sweep costs.
fn work(hosts: usize, queries: usize) -> f64 {
    hosts as f64 * (11 + queries) as f64 / 12.0
}
