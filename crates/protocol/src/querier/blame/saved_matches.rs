//! How the memory of earlier matches is saved, and taken up by another querier.

use std::{collections::HashMap, sync::Arc};

use tallyproof_registry::AgentId;

use super::{
    Terms,
    earlier_matches::{Asked, EarlierMatches, REMEMBERED_MS},
};
use crate::Querier;

impl Querier {
    pub fn earlier_matches(&self) -> &EarlierMatches {
        &self.earlier
    }

    /// Takes the Unix time by most queriers' clocks, and one that most have passed. Call it every few seconds.
    pub fn set_agreed_time(&mut self, agreed_ms: u64, passed_ms: u64) {
        (self.earlier.agreed_ms, self.earlier.passed_ms) = (Some(agreed_ms), Some(passed_ms));
    }

    /// Takes the matches of a late record, whose question was asked at `unix_ms`.
    pub fn learn_late(&mut self, question: (&str, Terms), unix_ms: u64, matches: Vec<AgentId>) {
        self.earlier.remember_late((question, unix_ms), matches, &self.topology);
    }

    /// Notes who has just had this question answered, so that no other token's questions push it out.
    pub fn note_asker(&mut self, question: (&str, Terms), name: &str) {
        let [a, b, ..] = *blake3::hash(name.as_bytes()).as_bytes();
        if let Some(asked) = self.earlier.recent.iter_mut().rfind(|it| it.question() == question) {
            Arc::make_mut(asked).askers |= 1 << (a % 32) | 1 << (32 + b % 32);
        }
    }

    /// Takes in saved questions. A thousand take some milliseconds.
    pub fn restore_matches(&mut self, saved: EarlierMatches) {
        self.earlier.take_in(&saved);
    }

    /// Takes in what another querier heard while it did not lead. Neither knew of the other's
    /// askings, so the hosts of both stay.
    pub fn add_matches(&mut self, other: Asked) {
        let own = self.earlier.of(other.question()).filter(|own| own.unix_ms < other.unix_ms);
        let both = own.map(|own| other.joined(&own)).unwrap_or(other);
        self.earlier.take_in(&EarlierMatches::from_iter([both]));
    }

    /// Forgets a saved question that the leader has deleted, unless it has been asked since.
    pub fn forget_matches(&mut self, deleted: &Asked) {
        if self.earlier.find(deleted.question()).is_some_and(|it| it.unix_ms <= deleted.unix_ms) {
            self.earlier.take(deleted.question());
        }
    }

    /// Takes a question that was pushed out of memory and is about to be asked again, unless it is
    /// remembered anyway or is over a day old.
    pub fn recall_matches(&mut self, unix_ms: u64, asked: Asked) {
        if asked.is_current(unix_ms) && self.earlier.find(asked.question()).is_none() {
            self.earlier.recent.push_back(asked.into());
            self.earlier.make_room();
        }
    }
}

impl EarlierMatches {
    pub fn of(&self, question: (&str, Terms)) -> Option<Arc<Asked>> {
        self.find(question).cloned()
    }

    /// A saved question takes the place of one that was asked before it, and adds its hosts to any other.
    pub fn take_in(&mut self, saved: &Self) {
        for saved in saved.older.iter().chain(&saved.recent) {
            let asked = match self.find(saved.question()) {
                Some(own) if own == saved => continue,
                Some(own) if own.unix_ms >= saved.unix_ms => Arc::new(own.joined(saved)),
                _ => Arc::clone(saved),
            };
            self.take(saved.question());
            self.recent.push_back(asked);
            self.make_room();
        }
    }

    /// When the latest outbreak that the memory had no room for was asked about.
    pub fn pushed_out_ms(&self) -> Option<u64> {
        self.older.pushed_out_ms
    }

    /// The questions that `old` lacks or has otherwise, and then those that only it has.
    pub fn changes_since<'a>(&'a self, old: &'a Self) -> [Vec<&'a Asked>; 2] {
        let new = self.beside(old);
        let mut old = HashMap::<_, _>::from_iter(old.beside(self).map(|it| (it.question(), it)));
        let changed = new.filter(|&it| old.remove(&it.question()) != Some(it));
        let changed = changed.map(Arc::as_ref).collect();
        [changed, old.into_values().map(Arc::as_ref).collect()]
    }

    fn beside<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Arc<Asked>> {
        self.older.beside(&other.older).chain(&self.recent)
    }
}

impl Asked {
    pub fn unix_ms(&self) -> u64 {
        self.unix_ms
    }

    /// Whether it was asked in the day before this time.
    pub fn is_current(&self, unix_ms: u64) -> bool {
        unix_ms.saturating_sub(self.unix_ms) < REMEMBERED_MS
    }
}

impl FromIterator<Asked> for EarlierMatches {
    fn from_iter<I: IntoIterator<Item = Asked>>(saved: I) -> Self {
        Self { recent: saved.into_iter().map(Arc::new).collect(), ..Self::default() }
    }
}

impl From<&[Arc<Asked>]> for EarlierMatches {
    fn from(saved: &[Arc<Asked>]) -> Self {
        Self { recent: saved.to_vec().into(), ..Self::default() }
    }
}
