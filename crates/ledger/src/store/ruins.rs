//! Putting a damaged store's state together again from its scraps.
//!
//! A lost scrap may have been a revocation. So rows are used only if all of them together match the
//! checksum in a head. An answer stands by itself, and is used if its three parts are whole.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use openraft::EntryPayload;
use serde::de::DeserializeOwned;

use super::keys::{self, ANSWER, ENTRY, EVIDENCE, LABEL, ROW};
use super::rows::{RECEIPTS, may_be_stale, row_sum};
use super::scraps::{Scrap, each_scrap};
use super::{CopyReceiver, Fault, Head, OldLog, Piece, Remains, Serial, Store, View, decode};
use crate::consensus::{Command, Entry, LogId};
use crate::record::{Compressed, Label, Packed};
use crate::{AUDIT, KeptRows, Revision, Row, Scan, Summary};

const ROWS_PER_PIECE: usize = 1000;

/// By the numbers of their writes.
type Versions<T> = BTreeMap<u64, T>;
/// As they are stored, by their keys after the generation.
type Rows = BTreeMap<Bytes, Bytes>;

/// The heads and rows of a damaged store.
#[derive(Default)]
pub struct Ruins {
    dir: PathBuf,
    heads: Versions<Head>,
    /// The last write before each gap in the journal.
    gaps: BTreeSet<u64>,
    /// `None` is a large value, and an empty one a deletion.
    rows: BTreeMap<Vec<u8>, Versions<Option<Bytes>>>,
    large_rows: BTreeMap<Vec<u8>, Versions<Bytes>>,
    lost_keys: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

/// Some of the answers of a damaged store.
#[derive(Default)]
struct Answers {
    parts: BTreeMap<(Serial, u8), Part>,
    /// All that its log still has, by their IDs.
    logged: BTreeMap<String, (LogId, Packed)>,
}

enum Part {
    Here(Vec<u8>),
    InFile { file: PathBuf, offset: u64, length: usize },
}

impl Ruins {
    pub fn of(dir: &Path) -> Ruins {
        let mut ruins = Ruins { dir: dir.into(), ..Ruins::default() };
        each_scrap(dir, |scrap| match scrap {
            Scrap::Write { key: keys::HEAD, number, value } => {
                ruins.heads.extend(decode(value).map(|head| (number, head)))
            }
            Scrap::Write { key: key @ [ROW, ..], number, value } => {
                let value = Some(Bytes::copy_from_slice(value));
                ruins.rows.entry(key.into()).or_default().insert(number, value);
            }
            Scrap::Pointer { key: key @ [ROW, ..], number } => {
                ruins.rows.entry(key.into()).or_default().entry(number).or_default();
            }
            Scrap::Large { key: key @ [ROW, ..], number, value, .. } => {
                let value = Bytes::copy_from_slice(value);
                ruins.large_rows.entry(key.into()).or_default().insert(number, value);
            }
            Scrap::LostKeys { from, to } => ruins.lost_keys.push((from.into(), to.map(Into::into))),
            Scrap::LostWrites { after } => _ = ruins.gaps.insert(after),
            _ => {}
        });
        ruins
    }

    pub fn newest(&self) -> Option<&Head> {
        self.heads.values().max_by_key(|head| head.applied)
    }

    pub fn come_after(&self, head: &Head) -> bool {
        self.newest().is_some_and(|it| it.origin == head.origin && it.applied >= head.applied)
    }

    /// The last write to each row, where that is whole. An empty one is a deletion.
    pub(super) fn newest_rows(&self) -> Rows {
        let Some(head) = self.newest() else { return Rows::new() };
        let prefix = keys::numbered(ROW, head.generation);
        let rows = self.rows.iter().filter_map(|(key, versions)| {
            let (number, value) = versions.last_key_value()?;
            let value = value.as_ref().or_else(|| self.large_rows.get(key)?.get(number))?;
            Some((Bytes::copy_from_slice(key.strip_prefix(&prefix[..])?), value.clone()))
        });
        rows.collect()
    }

    /// It grows as more of a store is copied in.
    pub fn writes_found(&self) -> usize {
        let large = self.large_rows.values().map(Versions::len);
        self.rows.values().map(Versions::len).chain(large).sum()
    }

    /// The rows of these tables that are whole. The ledger fills in from the history that they share.
    pub fn rows_in(&self, tables: &[&str], ledger: &View) -> Result<KeptRows, Fault> {
        let stored = self.newest_rows();
        let of = |table: &str| {
            let hash = keys::hash(table);
            stored.iter().filter_map(move |(name, stored)| {
                let key = String::from_utf8_lossy(name.strip_prefix(&hash[..])?).into_owned();
                Some((key, decode::<(Revision, Bytes)>(stored).ok()))
            })
        };
        // No two histories have one of these at the same revision.
        let mut shared = None;
        for table in [RECEIPTS, AUDIT.name()] {
            let mut rows = Vec::from_iter(of(table).filter_map(|(key, row)| Some((row?, key))));
            rows.sort_unstable();
            for (row, key) in rows.into_iter().rev() {
                if ledger.row(table, &key)?.is_some_and(|it| (it.revision, it.value) == row) {
                    shared = shared.max(Some(row.0));
                    break;
                }
            }
        }
        let mut all = KeptRows::new();
        for &table in tables {
            let mut rows = BTreeMap::from_iter(of(table));
            for Row { key, value, revision } in ledger.scan(table, &Scan::default())? {
                let is_newer =
                    |own: &Option<(Revision, _)>| own.as_ref().is_some_and(|it| it.0 < revision);
                if Some(revision) <= shared && rows.get(&key).is_none_or(is_newer) {
                    rows.insert(key, Some((revision, value)));
                }
            }
            all.extend(
                rows.into_iter().filter_map(|(key, row)| Some(((table.into(), key), row?.1))),
            );
        }
        Ok(all)
    }

    /// Before Raft starts: brings `store` as far past `best` as can be done without losing a change.
    /// What `store` holds already fills in for the damage. If an answer is lost all the same,
    /// `on_loss` is called before anything changes. False if it holds another history.
    pub fn rebuild(
        &self,
        store: &Store,
        log: OldLog,
        best: Option<LogId>,
        on_loss: impl FnOnce(),
    ) -> Result<bool, Fault> {
        let view = store.view()?;
        let held = view.head.serials.clone();
        let answers = Answers::of(&self.dir, |serial| serial + 1 >= held.end);
        if let Some(last) = held.clone().next_back()
            && let (Some(ours), Ok(theirs)) = (answers.get(last), view.packed(last))
            && ours.label.summary != theirs.label.summary
        {
            tracing::warn!("the damaged store holds another history than the other queriers");
            return Ok(false);
        }
        let mut states = Vec::new();
        // The log can make up for what was written after a gap.
        let ends = self.gaps.iter().chain([&u64::MAX]);
        let heads: BTreeMap<_, _> =
            ends.filter_map(|end| self.heads.range(..=end).next_back()).collect();
        for (&number, head) in heads {
            let reach = head.applied.map(|applied| log.reach(applied));
            if reach > best
                && head.applied >= view.head.applied
                && let Some(rows) = self.whole_rows(number, head, &view)?
            {
                let wanted = head.serials.start.max(held.end)..head.serials.end;
                let lost = Vec::from_iter(wanted.filter(|serial| answers.get(*serial).is_none()));
                states.push((reach, lost, head, rows));
            }
        }
        let Some((reach, lost, head, rows)) =
            states.into_iter().max_by_key(|it| (it.0, std::cmp::Reverse(it.1.len())))
        else {
            tracing::error!("a change is missing from the damaged store, and no other disk has it");
            return Ok(true);
        };
        tracing::warn!(
            lost = lost.len(),
            "taking back the answers and tables of the damaged store"
        );
        let mut head = head.clone();
        if !lost.is_empty() {
            head.lost.0.get_or_insert_default().extend(lost);
            Remains::note_loss(&self.dir).map_err(fjall::Error::Io)?;
            on_loss();
        }
        let mut copy = CopyReceiver::begin(store, head.clone())?.ok_or(Fault::Locked)?;
        for first in copy.next_serial()..head.serials.end {
            let answers = vec![answers.get(first).unwrap_or_else(Packed::lost)];
            copy.accept(store, Piece::Answers { first, answers })?;
        }
        for rows in Vec::from_iter(rows).chunks(ROWS_PER_PIECE) {
            copy.accept(store, Piece::Rows(rows.to_vec()))?;
        }
        copy.finish(store)?;
        store.resume(if reach > head.applied { log } else { OldLog::default() })?;
        Ok(true)
    }

    /// The rows as they were when `head` was written, if every one of them can be found.
    fn whole_rows(&self, number: u64, head: &Head, older: &View) -> Result<Option<Rows>, Fault> {
        let prefix = keys::numbered(ROW, head.generation);
        let is_lost = |key: &[u8]| {
            let mut ranges = self.lost_keys.iter();
            ranges.any(|(from, to)| **from <= *key && to.as_ref().is_none_or(|to| *key <= **to))
        };
        // A file that has gone leaves no range of keys, so then any may be lost.
        for doubts_all in [false, true] {
            let mut rows = Rows::new();
            let mut offer = |key: &[u8], value: &[u8], is_sure: bool| {
                let name = key.strip_prefix(&prefix[..]);
                if let Some(name) = name.filter(|_| is_sure || doubts_all || is_lost(key))
                    && rows.get(name).is_none_or(|found| revision(found) < revision(value))
                {
                    rows.insert(Bytes::copy_from_slice(name), Bytes::copy_from_slice(value));
                }
            };
            for (key, versions) in &self.rows {
                let large = || self.large_rows.get(key).and_then(|it| as_of(it, number));
                let value = as_of(versions, number).and_then(|it| it.as_ref().or_else(large));
                value.into_iter().for_each(|value| offer(key, value, true));
            }
            for (key, versions) in &self.large_rows {
                as_of(versions, number).into_iter().for_each(|value| offer(key, value, false));
            }
            older.each_row(|name, value| {
                let key = [&prefix[..], name].concat();
                let newest = self.rows.get(&key).and_then(|it| as_of(it, number));
                // A pointer whose value is lost needs a stand-in too.
                offer(&key, value, newest == Some(&None));
            })?;
            rows.retain(|name, value| !value.is_empty() && !may_be_stale(name, head));
            let sum = rows.iter().fold(0, |sum, (name, value)| sum ^ row_sum(name, value));
            if head.rows_sum.0 == Some(sum) {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }
}

fn as_of<T>(versions: &Versions<T>, number: u64) -> Option<&T> {
    versions.range(..=number).next_back().map(|(_, value)| value)
}

/// A deletion has none, and wins.
fn revision(stored: &[u8]) -> Revision {
    decode(stored).unwrap_or(Revision::MAX)
}

impl Answers {
    fn of(dir: &Path, is_wanted: impl Fn(Serial) -> bool) -> Answers {
        let mut answers = Answers::default();
        let place = |key: &[u8]| match key {
            [kind @ (LABEL | ANSWER | EVIDENCE), ..] => {
                Some((keys::number(key).ok().filter(|serial| is_wanted(*serial))?, *kind))
            }
            _ => None,
        };
        each_scrap(dir, |scrap| match scrap {
            Scrap::Write { key: [ENTRY, ..], value, .. } => {
                let logged = saved_by(value).map(|it| (it.1.label.summary.id.clone(), it));
                answers.logged.extend(logged)
            }
            Scrap::Write { key, value: value @ [_, ..], .. } => {
                answers.parts.extend(place(key).map(|it| (it, Part::Here(value.into()))))
            }
            Scrap::Large { key, value, file, offset, .. } => {
                let part = || Part::InFile { file: file.into(), offset, length: value.len() };
                answers.parts.extend(place(key).map(|it| (it, part())))
            }
            _ => {}
        });
        answers
    }

    fn get(&self, serial: Serial) -> Option<Packed> {
        match (self.part(serial, LABEL), self.part(serial, ANSWER), self.part(serial, EVIDENCE)) {
            (Some(label), Some(answer), Some(evidence)) => Some(Packed { label, answer, evidence }),
            (Some(Label { summary, .. }), ..) => {
                self.logged.get(&summary.id).map(|it| it.1.clone())
            }
            (None, answer, evidence) => {
                let is = |part: &Option<Compressed>, logged: &Compressed| {
                    part.as_ref().is_some_and(|it| it.0 == logged.0)
                };
                let mut logged = self.logged.values().map(|(_, packed)| packed);
                logged.find(|it| is(&evidence, &it.evidence) || is(&answer, &it.answer)).cloned()
            }
        }
    }

    fn part<T: DeserializeOwned>(&self, serial: Serial, kind: u8) -> Option<T> {
        match self.parts.get(&(serial, kind))? {
            Part::Here(bytes) => decode(bytes).ok(),
            Part::InFile { file, offset, length } => {
                let mut bytes = vec![0; *length];
                File::open(file).ok()?.read_exact_at(&mut bytes, *offset).ok()?;
                decode(&bytes).ok()
            }
        }
    }
}

fn saved_by(entry: &[u8]) -> Option<(LogId, Packed)> {
    let Entry { log_id, payload } = decode(entry).ok()?;
    match payload {
        EntryPayload::Normal(Command::Save(packed)) => Some((log_id, Packed::clone(&packed))),
        _ => None,
    }
}

/// Visits each whole answer in a store, damaged or not, that `is_missing` elsewhere. That is told
/// the answer's serial here, as near as is known. With the answer comes whether it may have been
/// confirmed under its key, as it was not if this store applied its entry and left it out.
pub fn strays(
    dir: &Path,
    is_missing: impl Fn(&Summary, Option<Serial>) -> io::Result<bool>,
    mut visit: impl FnMut((Packed, bool)) -> io::Result<()>,
) -> io::Result<()> {
    let (mut serials, mut dates, mut failure) = (BTreeSet::new(), Vec::new(), Ok(()));
    let mut newest = Head::default();
    each_scrap(dir, |scrap| match scrap {
        Scrap::Write { key: keys::HEAD, value, .. } => {
            if let Some(head) = decode::<Head>(value).ok().filter(|it| it.applied > newest.applied)
            {
                newest = head;
            }
        }
        Scrap::Write { key: key @ [LABEL, ..], value, .. }
        | Scrap::Large { key: key @ [LABEL, ..], value, .. } => {
            if let (Ok(serial), Ok(Label { summary, .. })) = (keys::number(key), decode(value))
                && !summary.is_lost()
            {
                dates.push((summary.asked_at_ms, serial));
                match is_missing(&summary, Some(serial)) {
                    Ok(is_missing) => serials.extend(is_missing.then_some(serial)),
                    Err(error) => failure = Err(error),
                }
            }
        }
        _ => {}
    });
    failure?;
    let has_expired = |serial| serial < newest.serials.start;
    let mut answers = Answers::of(dir, |serial| serials.contains(&serial));
    for serial in serials {
        let Some(packed) = answers.get(serial) else { continue };
        answers.logged.remove(&packed.label.summary.id);
        if !has_expired(serial) {
            visit((packed, true))?;
        }
    }
    dates.sort_unstable();
    let mut logged = Vec::from_iter(answers.logged.into_values());
    logged.sort_by_key(|(_, packed)| packed.label.summary.asked_at_ms);
    for (log_id, packed) in logged {
        let summary = &packed.label.summary;
        let is_unapplied = Some(log_id) > newest.applied;
        let earlier = &dates[..dates.partition_point(|it| it.0 < summary.asked_at_ms)];
        let serial = match is_unapplied {
            true => newest.applied.map(|_| newest.serials.end),
            false => Some(earlier.last().map_or(0, |(_, serial)| serial + 1)),
        };
        if !serial.is_some_and(has_expired) && is_missing(summary, serial)? {
            visit((packed, is_unapplied))?;
        }
    }
    Ok(())
}
