//! Says which figures of a score differ from a saved one by more than chance.
//!
//! The questions of one fleet share its luck, so the unit is the fleet: each figure is worked out for
//! every fleet, and the two sets are compared by Student's t-test.

use std::fmt;

use super::tally::{Row, Tally};

/// Student's t that chance exceeds once in 200, for at least so many degrees of freedom.
const T_BY_FREEDOM: [(usize, f64); 10] = [
    (60, 2.66),
    (30, 2.75),
    (20, 2.85),
    (14, 2.98),
    (10, 3.17),
    (8, 3.36),
    (6, 3.71),
    (4, 4.6),
    (3, 5.84),
    (2, 9.92),
];

/// Less of each is better.
struct Figure {
    name: &'static str,
    /// Not a number, if the row lacks it.
    of: fn(Row<'_>) -> f64,
    /// A difference matters only if it is over this, and over `SHARE_THAT_MATTERS`.
    least_that_matters: f64,
    /// If it counts rare events, how much one of them adds. A few seeds can agree by luck, and these
    /// vary at least as a Poisson count does.
    one_event: Option<fn(Row<'_>) -> f64>,
}

const SHARE_THAT_MATTERS: f64 = 0.05;

const FIGURES: [Figure; 10] = [
    Figure {
        name: "misses, %",
        of: |it| 100.0 * (it.asked() - it.hits()) as f64 / it.asked() as f64,
        least_that_matters: 0.1,
        one_event: Some(|it| 100.0 / it.asked() as f64),
    },
    Figure {
        name: "progress, s",
        of: |it| it.progress_s().unwrap_or(f64::NAN),
        least_that_matters: 0.03,
        one_event: None,
    },
    Figure {
        name: "median of the hits, s",
        of: |it| it.waits_of_hits_s()[0],
        least_that_matters: 0.05,
        one_event: None,
    },
    Figure {
        name: "p99 of the hits, s",
        of: |it| it.waits_of_hits_s()[1],
        least_that_matters: 0.1,
        one_event: None,
    },
    Figure {
        name: "unheard in 10,000",
        of: |it| it.hearing().hosts.unheard_in_10_000(),
        least_that_matters: 0.2,
        one_event: Some(|it| 1e4 / it.hearing().hosts.running.max(1) as f64),
    },
    Figure {
        name: "unheard in the worst class",
        of: |it| it.worst_class().map_or(0.0, |worst| worst.1),
        least_that_matters: 1.0,
        one_event: None,
    },
    Figure {
        name: "answers that lack a store, %",
        of: |it| 100.0 * it.hearing().lacking_a_store as f64 / it.hearing().answers.max(1) as f64,
        least_that_matters: 0.2,
        one_event: Some(|it| 100.0 / it.hearing().answers.max(1) as f64),
    },
    Figure {
        name: "honest relays named in a fleet",
        of: |it| it.honest_relays_named() as f64 / it.0.len() as f64,
        least_that_matters: 0.0,
        one_event: Some(|it| 1.0 / it.0.len() as f64),
    },
    Figure {
        name: "uplink bytes",
        of: |it| it.for_each_host_and_question(|it| it.uplink_bytes),
        least_that_matters: 0.0,
        one_event: None,
    },
    Figure {
        name: "datagrams",
        of: |it| it.for_each_host_and_question(|it| it.datagrams),
        least_that_matters: 0.0,
        one_event: None,
    },
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Worse,
    /// The difference would matter, and these seeds cannot tell it from chance.
    PerhapsWorse,
    Better,
}

pub struct Difference {
    pub verdict: Verdict,
    figure: &'static str,
    saved: f64,
    now: f64,
}

/// The figures of one row that differ enough to matter.
pub fn differences(saved: Row<'_>, now: Row<'_>) -> Vec<Difference> {
    let differ = |figure: &Figure| {
        let (was, is) = ((figure.of)(saved), (figure.of)(now));
        if (is - was).is_nan()
            || (is - was).abs() <= figure.least_that_matters.max(SHARE_THAT_MATTERS * was)
        {
            return None;
        }
        let (t, needed) = student(figure, saved, now);
        let verdict = match is > was {
            true if t > needed => Verdict::Worse,
            true => Verdict::PerhapsWorse,
            false if -t > needed => Verdict::Better,
            false => return None,
        };
        Some(Difference { verdict, figure: figure.name, saved: was, now: is })
    };
    FIGURES.iter().filter_map(differ).collect()
}

/// By how many standard errors the figure's mean has risen, and how many are beyond chance.
fn student(figure: &Figure, saved: Row<'_>, now: Row<'_>) -> (f64, f64) {
    let describe = |row: Row<'_>| {
        let of_fleet = |it: &Tally| (figure.of)(Row(std::slice::from_ref(it)));
        let (values, fleets) = (Vec::from_iter(row.0.iter().map(of_fleet)), row.0.len() as f64);
        let mean = values.iter().sum::<f64>() / fleets;
        (mean, values.iter().map(|it| (it - mean).powi(2)).sum::<f64>(), fleets)
    };
    let ((was, was_squares, were), (is, squares, are)) = (describe(saved), describe(now));
    let freedom = saved.0.len() + now.0.len() - 2;
    let Some(&(_, needed)) = T_BY_FREEDOM.iter().find(|it| freedom >= it.0) else {
        return (0.0, f64::INFINITY);
    };
    let variance = (was_squares + squares) / freedom as f64 * (1.0 / were + 1.0 / are);
    let pooled = (was * were + is * are) / (were + are);
    let least = figure.one_event.map_or(0.0, |one| pooled * (one(saved) + one(now)));
    // That least variance is known and not estimated, so it needs no allowance for few fleets.
    let least = least * (T_BY_FREEDOM[0].1 / needed).powi(2);
    ((is - was) / variance.max(least).max(f64::MIN_POSITIVE).sqrt(), needed)
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:.2} to {:.2}", self.figure, self.saved, self.now)
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::Seed;

    /// Fleets of a hundred questions. Each fleet has a speed of its own, within a tenth of `wait_ms`.
    fn fleets(seed: u64, count: usize, wait_ms: u64, miss_rate: f64) -> Vec<Tally> {
        let mut rng = Seed(seed).rng("test", 0);
        let fleet = |_| {
            let mut tally = Tally { hosts: 1, ..Tally::default() };
            let wait_ms = wait_ms * rng.random_range(90..=110) / 100;
            (0..100).for_each(|_| tally.note("verified", wait_ms, !rng.random_bool(miss_rate)));
            tally
        };
        (0..count).map(fleet).collect()
    }

    fn verdict(saved: &[Tally], now: &[Tally], figure: &str) -> Option<Verdict> {
        let all = differences(Row(saved), Row(now));
        all.iter().find(|it| it.figure == figure).map(|it| it.verdict)
    }

    #[test]
    fn chance_is_seldom_called_worse() {
        for count in [1, 2, 4, 16] {
            let is_worse = |&seed: &u64| {
                let [saved, now] = [seed, seed + 1000].map(|it| fleets(it, count, 1000, 0.02));
                differences(Row(&saved), Row(&now)).iter().any(|it| it.verdict == Verdict::Worse)
            };
            let alarms = (0..400).filter(is_worse).count();
            assert!(alarms <= 8, "{alarms} of 400 with {count} fleets");
        }
    }

    #[test]
    fn a_real_change_is_found_either_way_and_one_fleet_proves_nothing() {
        let (good, bad) = (fleets(1, 4, 1000, 0.0), fleets(2, 4, 1500, 0.2));
        for figure in ["median of the hits, s", "misses, %"] {
            assert_eq!(verdict(&good, &bad, figure), Some(Verdict::Worse));
            assert_eq!(verdict(&bad, &good, figure), Some(Verdict::Better));
            assert_eq!(verdict(&good[..1], &bad[..1], figure), Some(Verdict::PerhapsWorse));
            assert_eq!(verdict(&good, &good, figure), None);
        }
    }
}
