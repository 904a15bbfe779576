//! A limit on how many there may be of something, which requests that race cannot pass.
//!
//! Places are numbered rows that name their holders. If so many are left, each request expects one of
//! the first so many that are free. So requests seldom meet, and no more than that many succeed.

use std::collections::{HashMap, HashSet};

use rand::seq::IteratorRandom;
use tallyproof_ledger::{Change, Ledger, Row, Scan, Table};
use tallyproof_serving::refusal::Refusal;

pub struct Places(Table, HashMap<String, Row>);

impl Places {
    /// Read these before their holders, or one that is being made could leave its place looking free.
    pub fn read(ledger: &Ledger, table: Table) -> Result<Self, Refusal> {
        let rows = ledger.scan(table, Scan::default())?;
        Ok(Self(table, rows.into_iter().map(|it| (it.key.clone(), it)).collect()))
    }

    /// Makes `change` take a place in a pool that has these `holders`. `None` if it is at its limit.
    pub fn take(
        &self,
        change: Change,
        (pool, limit): (&str, usize),
        holders: &HashSet<&[u8]>,
        new: &[u8],
    ) -> Option<Change> {
        let Self(table, places) = self;
        let is_free = |key: &String| places.get(key).is_none_or(|it| !holders.contains(&*it.value));
        let free = (0..).map(|number| format!("{pool}/{number}")).filter(is_free);
        let key = free.take(limit.saturating_sub(holders.len())).choose(&mut rand::rng())?;
        let revision = places.get(&key).map(|it| it.revision);
        Some(change.expect(*table, &key, revision).put(*table, &key, new.to_vec()))
    }
}
