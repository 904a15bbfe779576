//! How much the whole fleet is asked at once. One figure is measured: how long a sweep takes to hear half of
//! the hosts, for the work that it brings. No store, and no minority of the relays, can move that.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::window::Window;
use crate::{Time, timing::Limit, tuning::TUNING, wire::Form};

/// A longer spread would leave the last flows too little of a question's time.
const LONGEST_SPREAD: Duration = Duration::from_millis(900);

/// A further query costs mostly its witnesses, which are about as much work as this many hosts.
const QUERY_COST: usize = 16_000;

/// No load narrows a sweep below one query for every so many hosts. Those cost about twice what the sweep
/// itself does, so fewer would only waste more of the fleet's time.
const HOSTS_PER_QUERY: usize = 6000;

/// A sweep brings no more verdicts than this, or so many queries if that is more. The sweeper must take
/// them in while the replies are due, and no window spreads them.
const MOST_VERDICTS: usize = 44_000_000;
const ALWAYS_FITTING: usize = 64;

const WIDEST: usize = Form::Paged.max_queries();

/// A sweep of much less work than this takes mostly its round trip, and so says little of the rate.
const TELLING_WORK: f64 = 150_000.0;

/// Light sweeps hide much of their work in their round trip, so they can show a rate that no wide one has.
const FASTEST: f64 = 2e6;

/// So few queries are not taken for the cause of any lateness until an answer is spoiled.
pub const MODEST_WIDTH: usize = 16;

/// The other queriers copy the sweeper's, so that the next sweeper is as careful as the last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// How fast a sweep may start its flows without overrunning a link that they share.
    pub hosts_per_s: f64,
    /// The most queries in a sweep.
    pub width: f64,
    /// How long the latest sweep kept the fleet busy after its last flow had started.
    pub busy_for: Duration,
}

pub struct Limits {
    hosts_per_s: Limit,
    /// The work that the last two sweeps did in a second. The better counts, so one stall moves nothing.
    rates: [f64; 2],
    width: Limit,
    pub window: Window,
    pub busy_for: Duration,
}

/// How much one sweep asked.
#[derive(Clone, Copy)]
pub struct Size {
    pub started_at: Time,
    pub hosts: usize,
    pub queries: usize,
}

impl Default for Limits {
    fn default() -> Self {
        let (rate, most) = (TUNING.hosts_per_s, WIDEST as f64);
        Self {
            hosts_per_s: Limit::new(rate, rate / 60.0..=rate * 5.0),
            rates: [rate; 2],
            width: Limit::new(most, 1.0..=most),
            window: Window::default(),
            busy_for: TUNING.initial_rtt,
        }
    }
}

impl Limits {
    pub fn pace(&self) -> Pace {
        Pace {
            hosts_per_s: self.hosts_per_s.get(),
            width: self.width.get(),
            busy_for: self.busy_for,
        }
    }

    pub fn set_pace(&mut self, pace: Pace) {
        self.hosts_per_s.set(pace.hosts_per_s);
        self.width.set(pace.width);
        self.busy_for = pace.busy_for;
    }

    fn rate(&self) -> f64 {
        self.rates[0].max(self.rates[1]).min(FASTEST)
    }

    /// How long after its round trip a sweep has heard half of the hosts.
    pub fn half_time(&self, hosts: usize, queries: usize) -> Duration {
        Duration::from_secs_f64(work(hosts, queries) / self.rate())
    }

    /// How long a sweep keeps the next from starting.
    pub fn clear_time(&self, hosts: usize, queries: usize) -> Duration {
        let trips = self.busy_for.min(TUNING.short_patience + TUNING.initial_rtt);
        self.half_time(hosts, queries) + trips
    }

    /// The most queries whose [`Self::half_time`] is within this.
    pub fn width_within(&self, hosts: usize, time: Duration) -> usize {
        let spare = time.as_secs_f64() * self.rate() - hosts as f64;
        1 + (spare / hosts.clamp(1, QUERY_COST) as f64) as usize
    }

    /// Takes the [`Self::half_time`] that a sweep has shown.
    pub fn measure(&mut self, size: Size, half_time: Duration) {
        let work = work(size.hosts, size.queries) + TELLING_WORK;
        let seconds = half_time.as_secs_f64() + TELLING_WORK / TUNING.hosts_per_s;
        self.rates = [work / seconds, self.rates[0]];
    }

    /// The time over which to start the flows of this many hosts.
    pub fn spread(&self, hosts: usize, queries: usize) -> Duration {
        let rate = self.rate().min(self.hosts_per_s.get());
        Duration::from_secs_f64(work(hosts, queries) / rate).min(LONGEST_SPREAD)
    }

    /// Whether a sweep has a lone query, or its others add less work than one would in a large fleet.
    pub fn is_light(&self, hosts: usize, queries: usize) -> bool {
        queries.saturating_sub(1) * hosts.min(QUERY_COST) < QUERY_COST
    }

    /// The most queries for the next sweep of so many hosts.
    pub fn width_for(&self, hosts: usize) -> usize {
        self.width().min(Self::most_queries(hosts))
    }

    /// The most that the sweeper can take in at once.
    pub fn most_queries(hosts: usize) -> usize {
        (MOST_VERDICTS / hosts.max(1)).max(ALWAYS_FITTING)
    }

    pub fn width(&self) -> usize {
        self.width.get() as usize
    }

    /// Whether the fleet has lately had too many queries.
    pub fn is_narrowed(&self) -> bool {
        self.width() < MODEST_WIDTH
    }

    /// Learns from a sweep that had the fleet to itself, and whose last flows met this `queue`. A short one is
    /// allowed, so that the pace keeps trying to rise. It rises gently, since a queue that overflows gives no warning.
    pub fn follow_queue(&mut self, now: Time, size: Size, queue: Duration) {
        let target = TUNING.shortest_pause + self.spread(size.hosts, size.queries) / 10;
        let (pace, queue) = (&mut self.hosts_per_s, queue.max(target * 4 / 5));
        pace.follow(now, size.started_at, pace.get(), queue, target);
        // Any lower pace would only take longer to undo.
        pace.set(pace.get().max(size.hosts as f64 / LONGEST_SPREAD.as_secs_f64()));
    }

    /// Learns from a sweep whose witnesses were this late. Late receipts do not narrow a sweep, since each
    /// sweep costs them again, however few its queries.
    pub fn follow_witnesses(&mut self, now: Time, size: Size, lag: Duration, is_calm: bool) {
        let lag = if size.queries > MODEST_WIDTH { lag } else { Duration::ZERO };
        let used = if is_calm && lag.is_zero() { WIDEST } else { size.queries };
        self.follow_width(now, size, used, lag);
    }

    /// Learns that a sweep had time for only so many of its queries.
    pub fn cap(&mut self, size: Size, served: usize) {
        self.width.set(served.max(least_width(size.hosts)) as f64);
    }

    /// Learns that answers are spoiled by something other than the load.
    pub fn widen(&mut self) {
        self.width.set(self.width.get().max(MODEST_WIDTH as f64));
    }

    /// Learns that a sweep had so many queries that it was too late for its answers.
    pub fn narrow(&mut self, now: Time, size: Size, lag: Duration) {
        if size.queries > 1 {
            self.follow_width(now, size, size.queries, 2 * lag);
        }
    }

    fn follow_width(&mut self, now: Time, size: Size, used: usize, lag: Duration) {
        self.width.follow(now, size.started_at, used as f64, lag, TUNING.lag);
        self.width.set(self.width.get().max((least_width(size.hosts)) as f64));
    }
}

/// In hosts of a sweep with one query.
fn work(hosts: usize, queries: usize) -> f64 {
    (hosts + queries.saturating_sub(1) * hosts.min(QUERY_COST)) as f64
}

fn least_width(hosts: usize) -> usize {
    (hosts / HOSTS_PER_QUERY).min(ALWAYS_FITTING)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_fleets_sweeps_are_neither_as_wide_as_a_small_ones_nor_narrowed_by_load() {
        let mut limits = Limits::default();
        assert_eq!([6000, 400_000, 2_000_000].map(|it| limits.width_for(it)), [255, 110, 64]);
        limits.cap(Size { started_at: Time::default(), hosts: 400_000, queries: 110 }, 1);
        assert_eq!(limits.width_for(400_000), 64);
    }
}
