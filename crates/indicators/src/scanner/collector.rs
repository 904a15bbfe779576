//! Decides whether a search stops at a match.

use std::cell::RefCell;

use super::Outcome;
use crate::Match;

pub struct Collector {
    wanted: usize,
    matches: RefCell<Vec<Match>>,
}

impl Collector {
    pub fn of(wanted: usize) -> Self {
        Self { wanted, matches: RefCell::default() }
    }

    /// Gives `Found`, which ends a search, only once there are as many as are wanted.
    pub fn add(&self, found: Match) -> Outcome {
        let mut matches = self.matches.borrow_mut();
        if !matches.contains(&found) {
            matches.push(found.clone());
        }
        if matches.len() < self.wanted { Outcome::Clean } else { Outcome::Found(found) }
    }

    pub fn into_matches(self) -> Vec<Match> {
        self.matches.into_inner().into_iter().take(self.wanted).collect()
    }
}
