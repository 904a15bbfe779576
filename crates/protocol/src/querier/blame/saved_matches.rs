//! How the memory of earlier matches is saved, and taken up by another querier.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use super::earlier_matches::{Asked, EarlierMatches};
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
        let mut all = Vec::from_iter(self.earlier.iter().chain(saved.iter()).cloned());
        all.sort_by(|a, b| (&a.expression, b.unix_ms).cmp(&(&b.expression, a.unix_ms)));
        all.dedup_by(|a, b| a.expression == b.expression);
        all.sort_by_key(|asked| asked.unix_ms);
        (self.earlier.recent, self.earlier.older) = (all.into(), Default::default());
        self.earlier.make_room();
    }
}

impl EarlierMatches {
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
