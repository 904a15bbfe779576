//! The changes that a damaged store holds past a position in its log.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};

use super::keys::{self, ENTRY};
use super::rows::{RECEIPTS, REVISIONS};
use super::scraps::{Scrap, each_scrap};
use super::{Remains, Ruins, decode, encode};
use crate::consensus::{Command, Entry, LogId};
use crate::tables::Write;
use crate::{Change, Changed, Revision, Scan};

pub struct Later {
    /// Oldest first. None is known to have been refused.
    pub changes: Vec<LaterChange>,
    /// One for each row whose last write deleted it, which may have been at any time.
    pub deletions: Vec<LaterChange>,
}

pub struct LaterChange {
    pub revision: Option<Revision>,
    /// Its receipt, or else a hash.
    pub id: u128,
    pub change: Change,
    /// Whether an entry after it is missing.
    pub may_be_undone: bool,
    /// The log is short, and may be damaged too. Then a change is the rows that it was the last to write.
    pub is_logged: bool,
    /// Whether its receipt shows that what it expected held at the time.
    pub was_made: bool,
    /// For each write, whether it was the last to its row.
    pub is_last: Vec<bool>,
}

impl Later {
    pub fn of(dir: &Path, best: Option<LogId>) -> Later {
        let ruins = Ruins::of(dir);
        let stored = ruins.newest_rows();
        let row = |stored: &Bytes| decode::<(Revision, Bytes)>(stored).ok();
        let name =
            |table: &str, key: &str| Bytes::from([&keys::hash(table), key.as_bytes()].concat());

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
            logged.extend(change.map(|(id, change)| {
                LaterChange {
                    revision: Some(index),
                    id,
                    is_last: change
                        .writes
                        .iter()
                        .map(|write| {
                            let found = write
                                .key
                                .as_ref()
                                .and_then(|key| stored.get(&name(&write.table, key)));
                            found.and_then(row).is_some_and(|(at, _)| at == index)
                        })
                        .collect(),
                    change,
                    may_be_undone,
                    is_logged: true,
                    was_made: false,
                }
            }));
        }
        logged.reverse();
        logged.retain_mut(|LaterChange { id, was_made, .. }| {
            let result = stored.get(&name(RECEIPTS, &format!("{id:x}"))).and_then(row);
            let result = result.and_then(|(_, result)| decode(&result).ok());
            *was_made = matches!(result, Some(Changed::Done(_)));
            result != Some(Changed::Conflict)
        });

        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let named =
            stored.keys().filter_map(|it| it.strip_prefix(&keys::hash(REVISIONS)).map(text));
        let tables: HashMap<_, _> = named.map(|table| (keys::hash(&table), table)).collect();
        let in_log: HashSet<_> = (logged.iter())
            .flat_map(|it| it.change.writes.iter().map(|write| (it.revision, &write.table)))
            .collect();
        let (mut rows, mut deletions) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (name, stored) in &stored {
            let Some((table, key)) = name.split_first_chunk() else { continue };
            let (Some(table), key) = (tables.get(table), text(key)) else { continue };
            if stored.is_empty() {
                deletions.push(Write { table: table.clone(), key: Some(key), value: None });
            } else if let Some((at, value)) = row(stored)
                && at >= best.next_index()
                && !in_log.contains(&(Some(at), table))
            {
                let key = (!key.starts_with(&Scan::appended_by(at).prefix)).then_some(key);
                let write = Write { table: table.clone(), key, value: Some(value) };
                rows.entry(at).or_default().push(write);
            }
        }
        let unlogged = |revision, writes: Vec<_>| {
            let hash = blake3::hash(&encode(&(best, revision, &writes)));
            let id = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
            let is_last = vec![true; writes.len()];
            let change = Change { expected: Vec::new(), writes };
            let (may_be_undone, is_logged, was_made) = (true, false, true);
            LaterChange { revision, id, change, may_be_undone, is_logged, was_made, is_last }
        };
        logged.extend(rows.into_iter().map(|(at, writes)| unlogged(Some(at), writes)));
        logged.sort_by_key(|it| it.revision);
        let deletions = deletions.into_iter().map(|write| unlogged(None, vec![write])).collect();
        Later { changes: logged, deletions }
    }
}
