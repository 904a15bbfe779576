//! Answers that this disk held, and that a leader has since overwritten.
//!
//! Raft overwrites only what was never committed, provided that no querier forgets. One that is
//! resumed from a snapshot of its memory does, so such an answer may have been confirmed. It is kept
//! here, where only a search by its ID finds it: nobody was told the ID of one that was refused.

use fjall::{OwnedWriteBatch, Readable};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::keys::{self, BY_ID, DROPPED};
use super::{Fault, Head, Serial, Store, View, decode, encode};
use crate::consensus::{Command, Entry};
use crate::record::Packed;

/// An answer that was found anywhere on a disk.
#[derive(Debug, Serialize, Deserialize)]
pub struct Held {
    pub packed: Packed,
    /// If that disk had applied it.
    pub serial: Option<Serial>,
}

impl View {
    pub(super) fn dropped_bytes(&self) -> Result<u64, Fault> {
        self.snapshot.prefix(&self.log, [DROPPED]).map(|it| Ok(u64::from(it.size()?))).sum()
    }

    pub fn search(&self, id: &str) -> Result<Option<Held>, Fault> {
        let serials = &self.head.serials;
        let index = keys::index(BY_ID, id, serials.start)..keys::index(BY_ID, id, serials.end);
        if let Some(entry) = self.snapshot.range(&self.state, index).next() {
            let serial = keys::number(&entry.key()?)?;
            return Ok(Some(Held { packed: self.packed(serial)?, serial: Some(serial) }));
        }
        let dropped = keys::index(DROPPED, id, 0)..=keys::index(DROPPED, id, u64::MAX);
        let packed = match self.snapshot.range(&self.log, dropped).next() {
            Some(entry) => Some(decode(&entry.value()?)?),
            None => answers_in(&self.unapplied()?).find(|it| it.label.summary.id == id).cloned(),
        };
        Ok(packed.map(|packed| Held { packed, serial: None }))
    }
}

impl Store {
    /// In the batch that takes these entries out of the log.
    pub(super) fn keep_dropped(&self, batch: &mut OwnedWriteBatch, entries: &[Entry]) {
        answers_in(entries).for_each(|packed| self.keep_one(batch, packed));
    }

    /// Before a copy's head hides the answers that this disk has beyond it.
    pub(super) fn keep_overtaken(&self, by: &Head) -> Result<(), Fault> {
        let (view, mut batch) = (self.view()?, self.database.batch());
        self.keep_dropped(&mut batch, &view.unapplied()?);
        for serial in by.serials.end.max(view.head.serials.start)..view.head.serials.end {
            view.packed(serial).iter().for_each(|packed| self.keep_one(&mut batch, packed));
        }
        self.commit(batch)
    }

    /// Forgets those that the ledger has after all, and those that were asked before `oldest_ms`.
    pub fn tidy_dropped(&self, oldest_ms: u64) -> Result<(), Fault> {
        let (view, mut batch) = (self.view()?, self.database.batch());
        for entry in view.snapshot.prefix(&self.log, [DROPPED]) {
            let key = entry.key()?;
            let indexed = |serial: Serial| {
                [&[BY_ID], &key[1..key.len() - size_of::<u64>()], &serial.to_be_bytes()].concat()
            };
            let index = indexed(view.head.serials.start)..indexed(view.head.serials.end);
            let is_saved = view.snapshot.range(&self.state, index).next().is_some();
            if is_saved || keys::number(&key)? < oldest_ms {
                batch.remove(&self.log, key);
            }
        }
        self.commit(batch)
    }

    fn keep_one(&self, batch: &mut OwnedWriteBatch, packed: &Packed) {
        let summary = &packed.label.summary;
        let key = keys::index(DROPPED, &summary.id, summary.asked_at_ms);
        batch.insert(&self.log, key, encode(packed));
    }
}

fn answers_in(entries: &[Entry]) -> impl Iterator<Item = &Packed> {
    entries.iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(Command::Save(packed)) => Some(&**packed),
        _ => None,
    })
}
