//! The changes that a damaged store holds past a position in its log.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};

use super::keys::{self, ENTRY};
use super::rows::{RECEIPTS, REVISIONS};
use super::scraps::{Scrap, each_scrap};
use super::{Remains, Ruins, decode};
use crate::consensus::{Command, Entry, LogId};
use crate::tables::Write;
use crate::{Change, Changed, Revision};

pub struct Later {
    /// Oldest first. None is known to have been refused.
    pub logged: Vec<Logged>,
    /// The last write to each row that may be later, since the log is short and may be damaged too.
    pub rows: Vec<Write>,
}

pub struct Logged {
    pub revision: Revision,
    pub receipt: u128,
    pub change: Change,
    /// Whether an entry after it is missing.
    pub may_be_undone: bool,
}

impl Later {
    pub fn of(dir: &Path, best: Option<LogId>) -> Later {
        let ruins = Ruins::of(dir);
        let stored = ruins.newest_rows();
        let row = |stored: &Bytes| decode::<(Revision, Bytes)>(stored).ok();
        let name = |table, key: &str| Bytes::from([&keys::hash(table), key.as_bytes()].concat());

        let mut entries = BTreeMap::new();
        each_scrap(dir, |scrap| {
            if let Scrap::Write { key: [ENTRY, ..], value, .. }
            | Scrap::Large { key: [ENTRY, ..], value, .. } = scrap
                && let Ok(Entry { log_id, payload }) = decode(value)
                && Some(log_id) > best
                && log_id.index >= best.next_index()
            {
                let change = match payload {
                    EntryPayload::Normal(Command::Change { receipt, change }) => {
                        Some((receipt, Change::clone(&change)))
                    }
                    _ => None,
                };
                entries.insert(log_id, change);
            }
        });
        let last = Remains::of(dir).map(|it| it.last).index();
        let last = last.max(ruins.newest().and_then(|head| head.applied).index());
        let (mut logged, mut next, mut may_be_undone) = (Vec::new(), None, false);
        for (LogId { index, .. }, change) in entries.into_iter().rev() {
            // A later leader's entry has replaced every entry from its index on.
            if next.is_some_and(|next| next <= index) {
                continue;
            }
            may_be_undone |= next.replace(index).map_or(last, |next| Some(next - 1)) > Some(index);
            logged.extend(change.map(|(receipt, change)| Logged {
                revision: index,
                receipt,
                change,
                may_be_undone,
            }));
        }
        logged.reverse();
        logged.retain(|Logged { receipt, .. }| {
            let result = stored.get(&name(RECEIPTS, &format!("{receipt:x}"))).and_then(row);
            result.and_then(|(_, result)| decode(&result).ok()) != Some(Changed::Conflict)
        });

        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let named =
            stored.keys().filter_map(|it| it.strip_prefix(&keys::hash(REVISIONS)).map(text));
        let tables: HashMap<_, _> = named.map(|table| (keys::hash(&table), table)).collect();
        let rows = stored.iter().filter_map(|(name, stored)| {
            let (table, key) = name.split_first_chunk()?;
            let value = match stored.is_empty() {
                true => None,
                false => Some(row(stored).filter(|(at, _)| *at >= best.next_index())?.1),
            };
            Some(Write { table: tables.get(table)?.clone(), key: Some(text(key)), value })
        });
        Later { logged, rows: rows.collect() }
    }
}
