//! How the memory of earlier matches is saved, and taken up by another querier.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use super::earlier_matches::{Asked, EarlierMatches, RECENT_QUESTIONS};
use crate::Querier;

impl Querier {
    pub fn earlier_matches(&self) -> &EarlierMatches {
        &self.earlier
    }

    /// Takes the Unix time by most queriers' clocks. Call it every few seconds.
    pub fn set_agreed_time(&mut self, unix_ms: u64) {
        self.earlier.agreed_ms = Some(unix_ms);
    }

    /// Takes each saved question that this querier has not seen asked since.
    pub fn restore_matches(&mut self, saved: EarlierMatches) {
        self.earlier = self.earlier.merged(&saved);
    }

    /// The same where `merged` was made on another thread, from this querier's memory as it was `before`.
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
        merged.make_room();
        merged
    }

    /// The questions that `old` lacks or has otherwise, and with `None`, those that only it has.
    pub fn changes_since<'a>(&'a self, old: &'a Self) -> BTreeMap<&'a str, Option<&'a Asked>> {
        let mut old = HashMap::<_, _>::from_iter(old.iter().map(|it| (&*it.expression, it)));
        let changed = self.iter().filter(|&it| old.remove(&*it.expression) != Some(it));
        let mut changes = BTreeMap::from_iter(changed.map(|it| (&*it.expression, Some(&**it))));
        changes.extend(old.into_keys().map(|expression| (expression, None)));
        changes
    }

    fn iter(&self) -> impl Iterator<Item = &Arc<Asked>> {
        self.older.iter().chain(&self.recent)
    }
}

impl FromIterator<Asked> for EarlierMatches {
    fn from_iter<I: IntoIterator<Item = Asked>>(saved: I) -> Self {
        Self { recent: saved.into_iter().map(Arc::new).collect(), ..Self::default() }
    }
}
