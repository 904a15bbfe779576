//! The tables on the disk.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fjall::{OwnedWriteBatch, Readable};

use super::{Fault, Head, Store, View, decode, encode, keys};
use crate::{Change, Changed, Revision, Row, Scan};

/// A row for each table, whose revision is that of the table's last change.
const REVISIONS: &str = "ledger.revisions";
/// The results of the latest changes by their random ID, which makes retries idempotent, and a ring
/// buffer that says which ID to forget next.
const RECEIPTS: &str = "ledger.receipts";
const RECEIPT_RING: &str = "ledger.receipt-ring";
const KEPT_RECEIPTS: u64 = 16_384;

impl View {
    pub fn row(&self, table: &str, key: &str) -> Result<Option<Row>, Fault> {
        let stored = self.get(&keys::row(self.head.generation, table, key))?;
        Ok(stored.map(|(revision, value)| Row { key: key.into(), value, revision }))
    }

    pub fn scan(&self, table: &str, scan: &Scan) -> Result<Vec<Row>, Fault> {
        let stored_key = |key| keys::row(self.head.generation, table, key);
        let mut start = stored_key(&scan.prefix);
        // No UTF-8 text holds the byte 0xff.
        let mut end = [&start[..], &[0xff]].concat();
        match &scan.after {
            Some(after) if scan.reverse => end = end.min(stored_key(after)),
            Some(after) => start = start.max([&stored_key(after)[..], &[0]].concat()),
            None => {}
        }
        if start >= end {
            return Ok(Vec::new());
        }
        let mut entries = self.snapshot.range(&self.state, start..end);
        let table_bytes = stored_key("").len();
        std::iter::from_fn(|| if scan.reverse { entries.next_back() } else { entries.next() })
            .take(if scan.limit == 0 { usize::MAX } else { scan.limit })
            .map(|entry| {
                let (key, stored) = entry.into_inner()?;
                self.rows_read.fetch_add(1, Relaxed);
                let (revision, value) = decode(&stored)?;
                Ok(Row {
                    key: String::from_utf8_lossy(&key[table_bytes..]).into(),
                    value,
                    revision,
                })
            })
            .collect()
    }

    pub fn meets(&self, change: &Change) -> Result<bool, Fault> {
        for (table, key, revision) in &change.expected {
            if self.row(table, key)?.map(|row| row.revision) != *revision {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Store {
    /// Deletes a row without going through Raft, so it is only for a store that is being restored.
    pub fn forget_row(&self, table: &str, key: &str) -> Result<(), Fault> {
        self.state.remove(keys::row(self.view()?.head.generation, table, key))?;
        self.sync()
    }

    pub(super) fn apply_change(
        &self,
        view: &View,
        head: &mut Head,
        batch: &mut OwnedWriteBatch,
        receipt: u128,
        change: &Change,
    ) -> Result<Changed, Fault> {
        let receipt = format!("{receipt:x}");
        if let Some(earlier) = view.row(RECEIPTS, &receipt)? {
            return decode(&earlier.value);
        }
        let revision: Revision = head.applied.map_or(0, |applied| applied.index);
        // A batch may name each key only once. The last write to a key wins.
        let mut writes = BTreeMap::new();
        let mut set = |table: &str, key: &str, value: Option<Bytes>| {
            writes.insert(keys::row(head.generation, table, key), value);
        };

        let mut result = Changed::Conflict;
        if view.meets(change)? {
            result = Changed::Done(revision);
            for (position, write) in change.writes.iter().enumerate() {
                let key =
                    write.key.clone().unwrap_or_else(|| format!("{revision:016x}{position:08x}"));
                set(&write.table, &key, write.value.clone());
                set(REVISIONS, &write.table, Some(Bytes::new()));
            }
        }

        let slot = (head.changes % KEPT_RECEIPTS).to_string();
        if let Some(oldest) = view.row(RECEIPT_RING, &slot)? {
            set(RECEIPTS, &String::from_utf8_lossy(&oldest.value), None);
        }
        set(RECEIPTS, &receipt, Some(encode(&result).into()));
        set(RECEIPT_RING, &slot, Some(receipt.into()));
        head.changes += 1;

        for (key, value) in writes {
            match value {
                Some(value) => batch.insert(&self.state, key, encode(&(revision, value))),
                None => batch.remove(&self.state, key),
            }
        }
        Ok(result)
    }

    pub(super) fn wake_watches(&self) -> Result<(), Fault> {
        for table in self.view()?.scan(REVISIONS, &Scan::default())? {
            self.watches.raise(&table.key, table.revision);
        }
        Ok(())
    }
}
