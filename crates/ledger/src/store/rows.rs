//! The tables on the disk.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fjall::{OwnedWriteBatch, Readable};

use super::{Fault, Head, Store, View, decode, encode, keys};
use crate::{Change, Changed, Revision, Row, Scan};

/// A row for each table, whose revision is that of the table's last change.
pub(super) const REVISIONS: &str = "ledger.revisions";
/// The results of the latest changes by their random ID, which makes retries idempotent, and a ring
/// buffer that says which ID to forget next.
pub(super) const RECEIPTS: &str = "ledger.receipts";
const RECEIPT_RING: &str = "ledger.receipt-ring";
pub(super) const KEPT_RECEIPTS: u64 = 16_384;
/// Four bytes of the ID of every change ever made, by which any other history shows. They are zero
/// where they are not known.
const TRAIL: &str = "ledger.trail";
const TRACES_PER_ROW: u64 = 64;
const TRACE_BYTES: usize = 4;

impl View {
    pub fn row(&self, table: impl AsRef<str>, key: &str) -> Result<Option<Row>, Fault> {
        let stored = self.get(&keys::row(self.head.generation, table.as_ref(), key))?;
        Ok(stored.map(|(revision, value)| Row { key: key.into(), value, revision }))
    }

    pub fn scan(&self, table: impl AsRef<str>, scan: &Scan) -> Result<Vec<Row>, Fault> {
        let stored_key = |key| keys::row(self.head.generation, table.as_ref(), key);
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

    /// How the change with this receipt ended, if it is among the latest.
    pub fn receipt(&self, receipt: u128) -> Result<Option<Changed>, Fault> {
        self.row(RECEIPTS, &format!("{receipt:x}"))?.map(|row| decode(&row.value)).transpose()
    }

    /// The receipt of the change that came after `number` others, if it is among the latest.
    pub(super) fn receipt_of(&self, number: u64) -> Option<String> {
        let is_kept = (1..=KEPT_RECEIPTS).contains(&self.head.changes.checked_sub(number)?);
        let row = self.row(RECEIPT_RING, &(number % KEPT_RECEIPTS).to_string()).ok()??;
        is_kept.then(|| String::from_utf8_lossy(&row.value).into())
    }

    /// The trace of the change that came after `number` others.
    pub(super) fn trace_of(&self, number: u64) -> Option<String> {
        let (key, offset) = place_in_trail(number);
        let row = self.row(TRAIL, &key).ok()?.filter(|_| number < self.head.changes)?;
        let trace = u32::from_le_bytes(*row.value.get(offset..)?.first_chunk()?);
        (trace != 0).then(|| trace.to_string())
    }

    pub fn meets(&self, change: &Change) -> Result<bool, Fault> {
        for (table, key, revision) in &change.expected {
            if self.row(table, key)?.map(|row| row.revision) != *revision {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Visits each row as it is stored, with its key after the generation.
    pub(super) fn each_row(&self, mut visit: impl FnMut(&[u8], &[u8])) -> Result<(), Fault> {
        let rows = keys::numbered(keys::ROW, self.head.generation);
        for row in self.snapshot.prefix(&self.state, rows) {
            let (key, value) = row.into_inner()?;
            visit(&key[keys::ROW_PREFIX_BYTES..], &value);
        }
        Ok(())
    }

    fn sum_rows(&self) -> Result<u128, Fault> {
        let mut sum = 0;
        self.each_row(|name, value| sum ^= row_sum(name, value))?;
        Ok(sum)
    }
}

fn place_in_trail(number: u64) -> (String, usize) {
    (format!("{:012x}", number / TRACES_PER_ROW), (number % TRACES_PER_ROW) as usize * TRACE_BYTES)
}

/// A row's share of the head's checksum. `name` is its key after the generation.
pub(super) fn row_sum(name: &[u8], stored: &[u8]) -> u128 {
    if !is_summed(name) {
        return 0;
    }
    let mut hasher = blake3::Hasher::new();
    let hash = hasher.update(&(name.len() as u64).to_le_bytes()).update(name).update(stored);
    u128::from_le_bytes(*hash.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Whether this row may hold an older value than it should, although the checksum is right.
pub(super) fn may_be_stale(name: &[u8], head: &Head) -> bool {
    head.changes > KEPT_RECEIPTS && name.starts_with(&keys::hash(RECEIPT_RING))
}

/// Receipts matter for seconds, and the trail may have gaps, so rows are whole without them.
fn is_summed(name: &[u8]) -> bool {
    static LEFT_OUT: LazyLock<[[u8; 16]; 3]> =
        LazyLock::new(|| [RECEIPTS, RECEIPT_RING, TRAIL].map(keys::hash));
    !LEFT_OUT.iter().any(|table| name.starts_with(table))
}

impl Store {
    /// Deletes a row without going through Raft, so it is only for a store that is being restored.
    pub fn forget_row(&self, table: &str, key: &str) -> Result<(), Fault> {
        let head = Head { rows_sum: Default::default(), ..self.view()?.head };
        let mut batch = self.database.batch();
        batch.insert(&self.state, keys::HEAD, encode(&head));
        batch.remove(&self.state, keys::row(head.generation, table, key));
        self.commit(batch)?;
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
        if let Some(earlier) = view.receipt(receipt)? {
            return Ok(earlier);
        }
        let (trace, receipt) = ((receipt as u32).to_le_bytes(), format!("{receipt:x}"));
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
                let appended = || format!("{}{position:08x}", Scan::appended_by(revision).prefix);
                let key = write.key.clone().unwrap_or_else(appended);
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
        let (key, offset) = place_in_trail(head.changes);
        let mut traces = view.row(TRAIL, &key)?.map_or(Vec::new(), |row| row.value.into());
        traces.resize(offset, 0);
        set(TRAIL, &key, Some([&traces[..], &trace].concat().into()));
        head.changes += 1;

        let mut sum = head.rows_sum.0.map_or_else(|| view.sum_rows(), Ok)?;
        for (key, value) in writes {
            let name = &key[keys::ROW_PREFIX_BYTES..];
            if is_summed(name) {
                sum ^= view.snapshot.get(&self.state, &key)?.map_or(0, |old| row_sum(name, &old));
            }
            let value = value.map(|value| encode(&(revision, value)));
            sum ^= value.as_ref().map_or(0, |new| row_sum(name, new));
            match value {
                Some(value) => batch.insert(&self.state, key, value),
                None => batch.remove(&self.state, key),
            }
        }
        head.rows_sum.0 = Some(sum);
        Ok(result)
    }

    pub(super) fn wake_watches(&self) -> Result<(), Fault> {
        for table in self.view()?.scan(REVISIONS, &Scan::default())? {
            self.watches.raise(&table.key, table.revision);
        }
        Ok(())
    }
}
