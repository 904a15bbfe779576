//! Small replicated key-value tables. Names that start with `ledger.` are the ledger's own.

use std::collections::HashMap;
use std::sync::Mutex;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Unavailable;

/// The table that records what people did. Rows are only ever appended to it.
pub const AUDIT: Table = Table::named("audit");

/// A table's name. It is no plain text, so that a user of the ledger can declare all its tables in one
/// place, and be sure that there are no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Table(&'static str);

impl Table {
    pub const fn named(name: &'static str) -> Table {
        Table(name)
    }

    pub const fn name(self) -> &'static str {
        self.0
    }
}

impl AsRef<str> for Table {
    fn as_ref(&self) -> &str {
        self.0
    }
}

const MAX_KEY_BYTES: usize = 4096;
const MAX_CHANGE_BYTES: usize = 48 << 20;

/// Grows with every change, is the same on every querier, and is never 0 for a real change.
pub type Revision = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub key: String,
    pub value: Bytes,
    pub revision: Revision,
}

#[derive(Clone, Debug, Default)]
pub struct Scan {
    pub prefix: String,
    /// Start past this key, in the direction of the scan.
    pub after: Option<String>,
    pub reverse: bool,
    /// 0 means all.
    pub limit: usize,
}

impl Scan {
    /// The rows that the change of this revision appended.
    pub fn appended_by(revision: Revision) -> Self {
        Self { prefix: format!("{revision:016x}"), ..Self::default() }
    }
}

/// Writes that all happen if every expectation holds, and otherwise not at all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Change {
    pub(crate) expected: Vec<(String, String, Option<Revision>)>,
    pub(crate) writes: Vec<Write>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Changed {
    Done(Revision),
    Conflict,
}

impl Change {
    pub fn new() -> Change {
        Change::default()
    }

    /// Both changes as one.
    pub fn and(mut self, other: Change) -> Change {
        self.expected.extend(other.expected);
        self.writes.extend(other.writes);
        self
    }

    /// The row must be at this revision. `None` means that it must be absent.
    pub fn expect(mut self, table: Table, key: &str, revision: Option<Revision>) -> Change {
        self.expected.push((table.0.into(), key.into(), revision));
        self
    }

    pub fn put(self, table: Table, key: &str, value: impl Into<Bytes>) -> Change {
        self.write(table, Some(key), Some(value.into()))
    }

    pub fn delete(self, table: Table, key: &str) -> Change {
        self.write(table, Some(key), None)
    }

    /// Adds a row under a new key that sorts after those of all earlier appends.
    pub fn append(self, table: Table, value: impl Into<Bytes>) -> Change {
        self.write(table, None, Some(value.into()))
    }

    fn write(mut self, table: Table, key: Option<&str>, value: Option<Bytes>) -> Change {
        self.writes.push(Write { table: table.0.into(), key: key.map(Into::into), value });
        self
    }

    pub fn size_bytes(&self) -> usize {
        let values = self.writes.iter().filter_map(|write| write.value.as_ref());
        values.map(Bytes::len).chain(self.keys().map(String::len)).sum()
    }

    /// Checks sizes before a change is proposed. A logged change that the store rejects would stop
    /// every querier.
    pub(crate) fn check_bounds(&self) -> Result<(), Unavailable> {
        self.keys().try_for_each(|key| check_key(key))?;
        if self.size_bytes() > MAX_CHANGE_BYTES {
            return Err(Unavailable::new(format!(
                "a change is limited to {MAX_CHANGE_BYTES} bytes"
            )));
        }
        Ok(())
    }

    fn keys(&self) -> impl Iterator<Item = &String> {
        let expected = self.expected.iter().flat_map(|(table, key, _)| [table, key]);
        expected.chain(self.writes.iter().flat_map(|write| write.key.iter().chain([&write.table])))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write {
    pub table: String,
    /// `None` appends.
    pub key: Option<String>,
    /// `None` deletes.
    pub value: Option<Bytes>,
}

pub(crate) fn check_key(key: &str) -> Result<(), Unavailable> {
    if key.len() > MAX_KEY_BYTES {
        return Err(Unavailable::new(format!("a key is limited to {MAX_KEY_BYTES} bytes")));
    }
    Ok(())
}

/// Who is watching which table. It outlives the store, which is reopened after a fault.
#[derive(Default)]
pub(crate) struct Watches(Mutex<HashMap<String, watch::Sender<Revision>>>);

impl Watches {
    pub fn subscribe(&self, table: Table) -> watch::Receiver<Revision> {
        self.with(table.0, |sender| sender.subscribe())
    }

    pub fn raise(&self, table: &str, revision: Revision) {
        self.with(table, |sender| {
            sender.send_if_modified(|seen| std::mem::replace(seen, revision.max(*seen)) < revision)
        });
    }

    pub fn wake_all(&self) {
        let senders = self.0.lock().expect("no panic under this lock");
        senders.values().for_each(|sender| sender.send_modify(|_| {}));
    }

    fn with<T>(&self, table: &str, action: impl FnOnce(&watch::Sender<Revision>) -> T) -> T {
        let mut senders = self.0.lock().expect("no panic under this lock");
        action(senders.entry(table.into()).or_insert_with(|| watch::Sender::new(0)))
    }
}
