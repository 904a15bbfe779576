//! How much the whole fleet is asked at once. Relays with many stores, machines with many relays and this
//! querier's own link may all fall behind, and neither distance nor a few stores can look like that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_sketch::Verdicts;

use crate::{Time, timing::Limit, tuning::TUNING};

/// A longer spread would leave the last flows too little of a question's time.
const LONGEST_SPREAD: Duration = Duration::from_millis(900);

/// A further query costs mostly its witnesses, which are about as much work as this many hosts.
const QUERY_COST: usize = 16_000;

/// So few queries are not taken for the cause of any lateness until an answer is spoiled.
pub const MODEST_WIDTH: usize = 16;

/// However late the fleet is, a sweep may have this many checks.
const FEWEST_CHECKS: f64 = 12.0;

/// The other queriers copy the sweeper's, so that the next sweeper is as careful as the last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// How fast a sweep starts its flows.
    pub hosts_per_s: f64,
    /// The most queries in a sweep.
    pub width: f64,
    /// How long the latest sweep kept the fleet busy after its last flow had started.
    pub busy_for: Duration,
}

pub struct Limits {
    hosts_per_s: Limit,
    width: Limit,
    /// The most checks in a sweep. Their receipts alone can fill a narrow uplink.
    checks: Limit,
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
        let (rate, most) = (TUNING.hosts_per_s, Verdicts::MAX_QUERIES as f64);
        Self {
            hosts_per_s: Limit::new(rate, rate / 60.0..=rate * 5.0),
            width: Limit::new(most, 1.0..=most),
            checks: Limit::new(most / 2.0, FEWEST_CHECKS..=most),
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

    /// The time over which to start the flows of this many hosts.
    pub fn spread(&self, hosts: usize, queries: usize) -> Duration {
        Duration::from_secs_f64(work(hosts, queries) / self.hosts_per_s.get()).min(LONGEST_SPREAD)
    }

<<<<<<< HEAD
    /// The most queries whose work fits the longest spread. More would overload the fleet.
    pub fn width(&self, hosts: usize) -> usize {
        let fits = |it: &usize| work(hosts, *it) <= self.hosts_per_s * LONGEST_SPREAD.as_secs_f64();
        (LEAST_WIDTH..=Verdicts::MAX_QUERIES).rfind(fits).unwrap_or(LEAST_WIDTH).min(self.widest)
    }

    /// The same beside other sweeps that have this much work. A lone sweep may always have one.
    pub fn width_beside(&self, hosts: usize, in_flight: f64) -> usize {
        let fits = |it: &usize| self.has_room(in_flight + work(hosts, *it));
        (1..=self.width(hosts)).rfind(fits).unwrap_or(usize::from(in_flight == 0.0))
    }

    pub fn has_room(&self, load: f64) -> bool {
        self.window.is_none_or(|it| load <= it)
    }

    pub fn is_limited(&self) -> bool {
        self.window.is_some()
    }

    /// Whether it is behind, and has lately had too much work.
    pub fn was_overloaded(&self) -> bool {
        self.is_behind && self.window.is_some()
    }

    /// Learns that this much work in flight overloaded the fleet.
    pub fn cut(&mut self, hosts: usize, load: f64) {
        let window = self.window.map_or(load, |it| it.min(load)) * 0.6;
        (self.window, self.is_behind) = (Some(window.max(work(hosts, 1))), true);
    }

    /// Learns that the load is not what spoils the answers.
    pub fn lift_limits(&mut self) {
        *self = Self { hosts_per_s: self.hosts_per_s, ..Self::default() };
    }

    /// Learns that a sweep of this many queries was answered in time, with this `load` in flight.
    ///
    /// A modest limit rises quickly, and even if the sweep was late, since loss may be the cause. A
    /// larger one rises gently or falls, and is lifted once it is far above any load.
    pub fn adjust(&mut self, (hosts, queries): (usize, usize), load: f64, is_late: bool) {
        let (modest, own) = (modest_load(hosts), work(hosts, queries));
        let window = match self.window {
            Some(it) if it < modest => Some(it + own / if is_late { 4.0 } else { 1.0 }),
            it if is_late && load > modest.max(SMALL_LOAD) => {
                Some((it.unwrap_or(load).min(load) - own / 10.0).max(modest))
            }
            it => it.map(|it| it + own / 5.0),
        };
        self.window = window.filter(|&it| it < 3.0 * work(hosts, Verdicts::MAX_QUERIES));
    }

    /// Whether the fleet has room for a second sweep beside one of this size.
||||||| 9816bd34
    /// The most queries whose work fits the longest spread. More would overload the fleet.
    pub fn width(&self, hosts: usize) -> usize {
        let fits = |it: &usize| work(hosts, *it) <= self.hosts_per_s * LONGEST_SPREAD.as_secs_f64();
        (LEAST_WIDTH..=Verdicts::MAX_QUERIES).rfind(fits).unwrap_or(LEAST_WIDTH).min(self.widest)
    }

    /// The same beside other sweeps that have this much work. A lone sweep may always have one.
    pub fn width_beside(&self, hosts: usize, in_flight: f64) -> usize {
        let fits = |it: &usize| self.has_room(in_flight + work(hosts, *it));
        (1..=self.width(hosts)).rfind(fits).unwrap_or(usize::from(in_flight == 0.0))
    }

    pub fn has_room(&self, load: f64) -> bool {
        self.window.is_none_or(|it| load <= it)
    }

    pub fn is_limited(&self) -> bool {
        self.window.is_some()
    }

    /// Whether it is behind, and has lately had too much work.
    pub fn was_overloaded(&self) -> bool {
        self.is_behind && self.window.is_some()
    }

    /// Learns that this much work in flight overloaded the fleet.
    pub fn cut(&mut self, hosts: usize, load: f64) {
        let window = self.window.map_or(load, |it| it.min(load)) * 0.6;
        (self.window, self.is_behind) = (Some(window.max(work(hosts, 1))), true);
    }

    /// Learns that a sweep of this many queries was answered in time, with this `load` in flight.
    ///
    /// A modest limit rises quickly, and even if the sweep was late, since loss may be the cause. A
    /// larger one rises gently or falls, and is lifted once it is far above any load.
    pub fn adjust(&mut self, (hosts, queries): (usize, usize), load: f64, is_late: bool) {
        let (modest, own) = (modest_load(hosts), work(hosts, queries));
        let window = match self.window {
            Some(it) if it < modest => Some(it + own / if is_late { 4.0 } else { 1.0 }),
            it if is_late && load > modest.max(SMALL_LOAD) => {
                Some((it.unwrap_or(load).min(load) - own / 10.0).max(modest))
            }
            it => it.map(|it| it + own / 5.0),
        };
        self.window = window.filter(|&it| it < 3.0 * work(hosts, Verdicts::MAX_QUERIES));
    }

    /// Whether the fleet has room for a second sweep beside one of this size.
=======
    /// Whether a sweep has a lone query, or its others add less work than one would in a large fleet.
>>>>>>> draft
    pub fn is_light(&self, hosts: usize, queries: usize) -> bool {
        work(hosts, queries) < (hosts + QUERY_COST) as f64
    }

    pub fn width(&self) -> usize {
        self.width.get() as usize
    }

    pub fn checks(&self) -> usize {
        self.checks.get() as usize
    }

    /// Learns from a sweep with checks, whose replies were this late. Checks give way well before
    /// that would spoil an answer.
    pub fn follow_checks(&mut self, now: Time, started_at: Time, lag: Duration) {
        self.checks.follow(now, started_at, self.checks.get(), lag, TUNING.lag / 2);
    }

    /// Whether the fleet has lately had too many queries.
    pub fn is_narrowed(&self) -> bool {
        self.width() < MODEST_WIDTH
    }

    /// Learns from a sweep whose last flows met this `queue`. A short one is allowed, so that the pace keeps
    /// trying to rise. It rises gently, since a queue that overflows gives no warning.
    pub fn follow_queue(&mut self, now: Time, size: Size, queue: Duration) {
        let target = TUNING.shortest_pause + self.spread(size.hosts, size.queries) / 10;
        self.hosts_per_s.follow(
            now,
            size.started_at,
            self.hosts_per_s.get(),
            queue.max(target * 4 / 5),
            target,
        );
    }

    /// Learns from a sweep whose witnesses were this late. Late receipts do not narrow a sweep, since each
    /// sweep costs them again, however few its queries.
    pub fn follow_witnesses(&mut self, now: Time, size: Size, lag: Duration, is_calm: bool) {
        let lag = if size.queries > MODEST_WIDTH { lag } else { Duration::ZERO };
        let used = if is_calm && lag.is_zero() { Verdicts::MAX_QUERIES } else { size.queries };
        self.follow_width(now, size, used, lag);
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

    /// Queries that together cost less than the sweep's hosts are never refused, since that would save little.
    fn follow_width(&mut self, now: Time, size: Size, used: usize, lag: Duration) {
        self.width.follow(now, size.started_at, used as f64, lag, TUNING.lag);
        self.width.set(self.width.get().max((size.hosts / QUERY_COST) as f64));
    }
}

/// In hosts that are asked one question.
fn work(hosts: usize, queries: usize) -> f64 {
    (hosts + queries.saturating_sub(1) * hosts.min(QUERY_COST)) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checks_fill_a_prompt_fleets_sweeps_and_give_way_in_a_late_one_before_analysts_do() {
        let (mut limits, mut seconds) = (Limits::default(), 0..);
        for (lag_ms, checks) in [(100, 64), (700, 12), (300, 64)] {
            for now in seconds.by_ref().take(12).map(|it| Duration::from_secs(it).into()) {
                limits.follow_checks(now, now, Duration::from_millis(lag_ms));
            }
            assert_eq!((limits.checks(), limits.width()), (checks, 64));
        }
    }
}
