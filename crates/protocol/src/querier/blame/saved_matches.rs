//! How the memory of earlier matches is saved, and taken up by another querier.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use tallyproof_registry::AgentId;

use super::earlier_matches::{Asked, EarlierMatches, RECENT_QUESTIONS, REMEMBERED_MS};
use crate::Querier;

impl Querier {
    pub fn earlier_matches(&self) -> &EarlierMatches {
        &self.earlier
    }

    /// Takes the Unix time by most queriers' clocks. Call it every few seconds.
    pub fn set_agreed_time(&mut self, unix_ms: u64) {
        self.earlier.agreed_ms = Some(unix_ms);
    }

    /// Takes the matches of a late record, whose question was asked at `unix_ms`.
    pub fn learn_late(&mut self, expression: &str, unix_ms: u64, matches: Vec<AgentId>) {
        self.earlier.remember_late(expression, unix_ms, matches);
    }

    /// Takes each saved question that this querier has not seen asked since.
    pub fn restore_matches(&mut self, saved: EarlierMatches) {
        self.earlier = self.earlier.merged(&saved);
    }

    /// Takes a question that was pushed out of memory and is about to be asked again, unless it is
    /// remembered anyway or is over a day old.
    pub fn recall_matches(&mut self, unix_ms: u64, asked: Asked) {
        if asked.is_current(unix_ms) && self.earlier.find(&asked.expression).is_none() {
            self.earlier.recent.push_back(asked.into());
            self.earlier.make_room();
        }
    }

    /// The same as [`Self::restore_matches`] where `merged` was made on another thread, from this querier's memory as it was `before`.
    pub fn take_merged_matches(&mut self, before: &EarlierMatches, mut merged: EarlierMatches) {
        let known = HashSet::<_>::from_iter(before.recent.iter().map(Arc::as_ptr));
        let new = self.earlier.recent.iter().filter(|it| !known.contains(&Arc::as_ptr(it)));
        if new.clone().count() == RECENT_QUESTIONS {
            return self.restore_matches(merged);
        }
        for asked in new {
            let rival = merged.take(&asked.expression).filter(|it| it.unix_ms > asked.unix_ms);
            merged.recent.push_back(rival.unwrap_or_else(|| Arc::clone(asked)));
        }
        merged.older.pushed_out_ms = merged.pushed_out_ms().max(self.earlier.pushed_out_ms());
        merged.make_room();
        self.earlier = EarlierMatches { agreed_ms: self.earlier.agreed_ms, ..merged };
    }
}

impl EarlierMatches {
    /// With each saved question that has not been asked since. A full memory takes a second or so.
    pub fn merged(&self, saved: &Self) -> Self {
        let mut all = Vec::from_iter(self.iter().chain(saved.iter()).cloned());
        all.sort_by(|a, b| (&a.expression, b.unix_ms).cmp(&(&b.expression, a.unix_ms)));
        all.dedup_by(|a, b| a.expression == b.expression);
        all.sort_by_key(|asked| asked.unix_ms);
        let mut merged = Self { recent: all.into(), agreed_ms: self.agreed_ms, ..Self::default() };
        merged.older.pushed_out_ms = self.pushed_out_ms();
        merged.make_room();
        merged
    }

    /// When the latest outbreak that the memory had no room for was asked about.
    pub fn pushed_out_ms(&self) -> Option<u64> {
        self.older.pushed_out_ms
    }

    /// The questions that `old` lacks or has otherwise, and then those that only it has.
    pub fn changes_since<'a>(&'a self, old: &'a Self) -> [Vec<&'a Asked>; 2] {
        let mut old = HashMap::<_, _>::from_iter(old.iter().map(|it| (&*it.expression, it)));
        let changed = self.iter().filter(|&it| old.remove(&*it.expression) != Some(it));
        let changed = changed.map(Arc::as_ref).collect();
        [changed, old.into_values().map(Arc::as_ref).collect()]
    }

    fn iter(&self) -> impl Iterator<Item = &Arc<Asked>> {
        self.older.iter().chain(&self.recent)
    }
}

impl Asked {
    pub fn expression(&self) -> &str {
        &self.expression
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
