//! The time by all the queriers' clocks, so that no single one decides what is deleted.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::NodeId;

/// Surveys come more often than this.
const FRESH: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Clocks {
    /// What each other querier's clock last said.
    readings: Mutex<BTreeMap<NodeId, Reading>>,
    /// What a majority of them had passed in the last survey, if so many replied, and when that was.
    passed: Mutex<Option<(u64, Instant)>>,
}

struct Reading {
    unix_ms: u64,
    at: Instant,
    own_ms: u64,
}

impl Clocks {
    pub fn note(&self, id: NodeId, unix_ms: u64, own_ms: u64) {
        self.readings().insert(id, Reading { unix_ms, at: Instant::now(), own_ms });
    }

    /// The middle one of the clocks, or the later of the middle two. What is dated too early expires too soon.
    pub fn median_ms(&self, own_ms: u64) -> u64 {
        let all = self.sorted(own_ms);
        all[all.len() / 2]
    }

    /// The middle one, or the earlier of the middle two.
    pub fn low_median_ms(&self, own_ms: u64) -> u64 {
        let all = self.sorted(own_ms);
        all[(all.len() - 1) / 2]
    }

    fn sorted(&self, own_ms: u64) -> Vec<u64> {
        let now = |it: &Reading| it.unix_ms.saturating_add(it.at.elapsed().as_millis() as u64);
        let mut all: Vec<_> = self.readings().values().map(now).chain([own_ms]).collect();
        all.sort_unstable();
        all
    }

    /// Takes all the clocks that one survey has read.
    pub fn note_survey(&self, mut clocks_ms: Vec<u64>, majority: usize) {
        clocks_ms.sort_unstable();
        let passed = clocks_ms.into_iter().nth_back(majority - 1).map(|it| (it, Instant::now()));
        *self.passed.lock().expect("no panic under this lock") = passed;
    }

    /// The latest time that a majority of all the clocks have passed.
    pub fn passed_ms(&self) -> Option<u64> {
        let (unix_ms, at) = (*self.passed.lock().expect("no panic under this lock"))?;
        Some(unix_ms.saturating_add(at.elapsed().as_millis() as u64))
    }

    /// How many were read lately, counting our own. The wall clock must say so too, since only that
    /// shows that the machine was suspended.
    pub fn fresh(&self, own_ms: u64) -> usize {
        let age =
            |it: &Reading| it.at.elapsed().max(Duration::from_millis(own_ms.abs_diff(it.own_ms)));
        1 + self.readings().values().filter(|it| age(it) < FRESH).count()
    }

    fn readings(&self) -> MutexGuard<'_, BTreeMap<NodeId, Reading>> {
        self.readings.lock().expect("no panic under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_ages_nothing_even_if_only_two_have_been_read() {
        let clocks = Clocks::default();
        clocks.note(2, 3_600_000, 0);
        assert_eq!(clocks.low_median_ms(0), 0, "a fast clock has moved the time of expiry");
        assert!(clocks.median_ms(0) >= 3_600_000, "a slow clock has set dates back");
    }

    #[test]
    fn a_minority_of_clocks_cannot_move_the_time_that_has_passed() {
        let passed = |minutes: &[u64]| {
            let clocks = Clocks::default();
            clocks.note_survey(minutes.iter().map(|it| it * 60_000).collect(), 3);
            clocks.passed_ms().map(|it| it / 60_000)
        };
        assert_eq!(passed(&[9000, 100, 9000, 101, 102]), Some(102));
        assert_eq!(passed(&[9000, 100, 9000, 101]), Some(101));
        assert_eq!(passed(&[9000, 9000]), None);
    }

    #[test]
    fn one_fast_clock_moves_nothing_once_three_have_been_read() {
        let clocks = Clocks::default();
        clocks.note(2, 3_600_000, 0);
        clocks.note(3, 0, 0);
        assert!(clocks.median_ms(0) < 3_600_000);
    }
}
