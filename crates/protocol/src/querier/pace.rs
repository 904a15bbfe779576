//! How fast a sweep starts its flows.
//!
//! Machines that all stores share, such as relays with many stores or this querier, may not keep up
//! with a whole sweep at once. Many flows then take longer than their own usual round trips, and
//! their repeats make it worse. Neither distance nor a few stores can look like that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_sketch::Verdicts;

use crate::tuning::TUNING;

/// A longer spread would leave the last flows too little of a question's time.
const LONGEST_SPREAD: Duration = Duration::from_millis(900);

/// The least and the greatest pace, as shares of the initial one.
const RANGE: (f64, f64) = (1.0 / 60.0, 5.0);

/// A repeat, which sets every relay of a store to work, costs about this many first rounds.
const REPEAT_COST: f64 = 4.0;

/// A further query costs mostly its witnesses, which are about as much work as this many hosts.
const QUERY_COST: usize = 33_000;

/// The slowest pace starts this much work in half a second. A fleet that is late with less in flight
/// is most likely late for some other reason, so the load is blamed only once an answer shows it.
pub const SMALL_LOAD: f64 = 12_000.0;

/// However slow the pace, a sweep may carry this many queries.
const LEAST_WIDTH: usize = 16;

/// A fleet that has fallen behind still gets this many.
const WIDTH_WHILE_BEHIND: usize = 8;

/// The other queriers copy the leader's, so that the next leader is as careful as the last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    pub(super) hosts_per_s: f64,
    /// The most queries in a sweep, whatever the pace.
    widest: usize,
    is_behind: bool,
    /// The most work in all the sweeps that have yet to be answered, once there has been too much.
    window: Option<f64>,
}

impl Default for Pace {
    fn default() -> Self {
        let (hosts_per_s, widest) = (TUNING.hosts_per_s, Verdicts::MAX_QUERIES);
        Self { hosts_per_s, widest, is_behind: false, window: None }
    }
}

impl Pace {
    /// The time over which to start the flows of this many hosts.
    pub fn spread(&self, hosts: usize, queries: usize) -> Duration {
        Duration::from_secs_f64(work(hosts, queries) / self.hosts_per_s).min(LONGEST_SPREAD)
    }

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
    pub fn is_light(&self, hosts: usize, queries: usize) -> bool {
        // It has a lone question, or its others add less work than one would in a large fleet.
        work(hosts, queries) < (hosts + QUERY_COST) as f64
            && self.spread(hosts, queries) < LONGEST_SPREAD
            && !self.is_behind
    }

    /// Whether nearly the whole fleet was late for the latest sweep.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Learns whether the fleet fell behind in a sweep of this many queries. A longer spread cannot
    /// help a fleet that has too much to do, so it is given fewer queries, and the rest are refused.
    pub fn follow(&mut self, queries: usize, is_behind: bool) {
        let widest = if is_behind { self.widest.min(queries) * 2 / 3 } else { self.widest * 5 / 4 };
        self.widest = widest.clamp(WIDTH_WHILE_BEHIND, Verdicts::MAX_QUERIES);
        self.is_behind = is_behind;
    }

    /// How long it takes to repeat this share of a sweep's flows. Lossy links slow the pace as a queue
    /// does, but need their repeats. And however many flows repeat, each gets a few tries.
    pub fn turn(&self, (hosts, queries): (usize, usize), share: f64) -> Duration {
        let hosts_per_s = self.hosts_per_s.max(TUNING.hosts_per_s / RANGE.1);
        let seconds = work(hosts, queries) * share * REPEAT_COST / hosts_per_s;
        Duration::from_secs_f64(seconds).min(TUNING.longest_outage / 4)
    }

    /// Learns from a sweep that had this `spread`, and whose flows met this `queue`.
    ///
    /// A queue shows that the work takes longer than the spread. A short one is allowed, so that the
    /// pace keeps trying to rise. It rises gently, since a queue that overflows gives no warning.
    ///
    /// One overloaded machine moves no queue that most flows meet, but can spoil every answer. So
    /// the share of hosts that were `late` counts too, the more so the busier the fleet is. A lone
    /// question gains nothing from going more slowly.
    pub fn update(
        &mut self,
        (hosts, queries): (usize, usize),
        spread: Duration,
        (queue, late): (Duration, f64),
    ) {
        let allowed = TUNING.shortest_pause / 2 + spread / 10;
        let enough = (spread + 2 * queue).saturating_sub(2 * allowed);
        let least =
            spread.mul_f64(15.0 / 16.0 + late * 3.0 * queries.saturating_sub(1).min(8) as f64);
        // Loss can pass for a queue, and so at most halves the pace. A fleet that is behind cannot wait.
        let most = if self.is_behind { LONGEST_SPREAD } else { Duration::ZERO };
        let enough = enough.max(least).min(most.max(2 * spread));
        self.hosts_per_s = (work(hosts, queries).max(1.0) / enough.as_secs_f64())
            .clamp(TUNING.hosts_per_s * RANGE.0, TUNING.hosts_per_s * RANGE.1);
    }
}

/// Work in flight that is enough for a few hundred questions a minute.
fn modest_load(hosts: usize) -> f64 {
    3.0 * work(hosts, 6)
}

/// In hosts that are asked one question.
pub fn work(hosts: usize, queries: usize) -> f64 {
    (hosts + queries.saturating_sub(1) * hosts.min(QUERY_COST)) as f64
}
