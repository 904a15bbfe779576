//! How the memory of earlier matches is saved, and taken up by another querier.

use std::{collections::BTreeMap, sync::Arc};

use super::earlier_matches::{Asked, EarlierMatches};
use crate::Querier;

impl Querier {
    pub fn earlier_matches(&self) -> &EarlierMatches {
        &self.earlier
    }

    /// Takes each saved question that this querier has not seen asked since.
    pub fn restore_matches(&mut self, saved: EarlierMatches) {
        let mut all = Vec::from_iter(self.earlier.0.drain(..).chain(saved.0));
        all.sort_by(|a, b| (&a.expression, b.unix_ms).cmp(&(&b.expression, a.unix_ms)));
        all.dedup_by(|a, b| a.expression == b.expression);
        all.sort_by_key(|asked| asked.unix_ms);
        self.earlier.0 = all.into();
    }
}

impl EarlierMatches {
    /// The questions that `old` lacks or has otherwise, and with `None`, those that only it has.
    pub fn changes_since<'a>(&'a self, old: &'a Self) -> BTreeMap<&'a str, Option<&'a Asked>> {
        let mut changes = BTreeMap::from_iter(old.0.iter().map(|it| (&*it.expression, None)));
        for asked in &self.0 {
            match old.find(&asked.expression) {
                Some(old) if old == asked => changes.remove(&*asked.expression),
                _ => changes.insert(&asked.expression, Some(&**asked)),
            };
        }
        changes
    }
}

impl FromIterator<Asked> for EarlierMatches {
    fn from_iter<I: IntoIterator<Item = Asked>>(saved: I) -> Self {
        Self(saved.into_iter().map(Arc::new).collect())
    }
}
