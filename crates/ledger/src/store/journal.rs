//! Checks of the journal that `fjall` 3.1 leaves out.
//!
//! It cannot tell a write that a power cut tore from damage to one that was synced: either may fail
//! the whole database, or silently drop everything after it. So our syncs leave a mark in the
//! journal. Nor do its checksums cover a batch's sequence number, which decides what is newest.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use fjall::AbstractTree;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Fault, Head, Store, keys};
use crate::consensus::{Entry, LogId, Vote};

const LOSS: &str = "answers-are-lost";
const START_BYTES: usize = 13;
const ITEM_BYTES: usize = 21;
const END_BYTES: usize = 13;
const MARK_BYTES: usize = START_BYTES + ITEM_BYTES + keys::SYNCED.len() + 8 + END_BYTES;
/// No database writes this many batches.
pub(super) const MAX_NUMBER: u64 = 1 << 48;

/// Writes that take effect together.
pub(super) struct Batch<'a> {
    pub number: u64,
    /// Keys and values.
    pub items: Vec<(&'a [u8], &'a [u8])>,
    length: usize,
}

/// How far a damaged store had got.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    pub last: LogId,
    /// This entry was certainly committed.
    pub applied: Option<LogId>,
}

/// The newest unbroken part of a damaged store's log.
#[derive(Default)]
pub struct OldLog {
    pub(super) entries: Vec<Entry>,
    origin: Option<u128>,
}

impl Store {
    /// Syncs, and notes the number after that of a batch which this has covered. The database's own
    /// counter would not do, since compactions use up numbers that no batch has.
    pub(super) fn sync_and_mark(&self) -> Result<(), Fault> {
        let newest = [&self.log, &self.state].map(|it| it.tree.get_highest_memtable_seqno());
        let first_unsynced = newest[0].max(newest[1]).map_or(0, |number| number + 1);
        self.sync()?;
        self.put(&self.log, keys::SYNCED, &first_unsynced.to_le_bytes())
    }
}

/// Drops a torn end. That only rolls the disk back, which recovery allows for.
pub fn check(store: &Path) -> Result<(), Fault> {
    let (journals, mut next) = (oldest_first(store), 0);
    for path in &journals {
        let damaged = |what| Fault::Damaged(format!("{what} in {}", path.display()));
        let journal = fs::read(path).map_err(fjall::Error::Io)?;
        let mut rest = &journal[..];
        while let Some(batch) = Batch::read(rest) {
            if !(next..MAX_NUMBER).contains(&batch.number) {
                return Err(damaged("the order of writes"));
            }
            (next, rest) = (batch.number + 1, &rest[batch.length..]);
        }
        let (whole, rest) = (journal.len() - rest.len(), &rest[..written_bytes(rest)]);
        if rest.is_empty() {
            continue;
        }
        let marks = rest.windows(MARK_BYTES).filter_map(Batch::read).filter_map(Batch::mark);
        if Some(path) != journals.last() || marks.max() > Some(next) {
            return Err(damaged("a write that was synced"));
        }
        tracing::warn!("dropping a write that never reached {} whole", path.display());
        let cut = |file: File| file.set_len(whole as u64).and_then(|()| file.sync_all());
        File::options().write(true).open(path).and_then(cut).map_err(fjall::Error::Io)?;
    }
    Ok(())
}

pub fn is_unused(store: &Path) -> bool {
    let is_blank = |path| fs::read(path).is_ok_and(|journal| written_bytes(&journal) == 0);
    oldest_first(store).into_iter().all(|path| path.ends_with("0.jnl") && is_blank(path))
}

impl Remains {
    /// More than any disk has, so that the queriers wait for an operator.
    pub fn beyond_all() -> Remains {
        let last = LogId::new(Vote::new(u64::MAX, 0).leader_id, 0);
        Remains { last, applied: Some(last) }
    }

    /// Records that an answer is lost, so that this store is [`Remains::beyond_all`] from now on.
    pub fn note_loss(store: &Path) -> std::io::Result<()> {
        File::create(store.join(LOSS))?;
        File::open(store)?.sync_all()
    }

    pub fn of(store: &Path) -> Option<Remains> {
        if store.join(LOSS).exists() {
            return Some(Remains::beyond_all());
        }
        let (mut last, mut applied) = (None::<LogId>, None);
        let (mut gaps_before, mut may_lack_one) = (0, false);
        // An entry and a head each start with their position.
        each_whole_item(store, |key, value, gaps| match (key, postcard::from_bytes(value)) {
            ([keys::ENTRY, ..], Ok(entry)) => {
                (last, gaps_before, may_lack_one) = (last.max(Some(entry)), gaps, false)
            }
            (keys::HEAD, _) => applied = applied.max(postcard::from_bytes(value).ok().flatten()),
            // What was lost after the last entry had been synced, so it may have been another.
            (keys::SYNCED, _) => may_lack_one = gaps > gaps_before,
            _ => {}
        })?;
        let last = last.map(|it| LogId::new(it.leader_id, it.index + u64::from(may_lack_one)));
        Some(Remains { last: last.max(applied)?, applied })
    }
}

impl OldLog {
    pub fn of(store: &Path) -> Option<OldLog> {
        let (mut entries, mut origin, mut gaps_before) = (Vec::<Entry>::new(), None, 0);
        each_whole_item(store, |key, value, gaps| {
            if key == keys::HEAD {
                origin = postcard::from_bytes::<Head>(value).map_or(origin, |head| head.origin);
            } else if let ([keys::ENTRY, ..], Ok(entry)) =
                (key, postcard::from_bytes::<Entry>(value))
            {
                let new = entry.log_id;
                entries.truncate(entries.partition_point(|it| it.log_id.index < new.index));
                // A lost batch may have replaced earlier entries, but not with the same leader's.
                let is_unbroken = entries.last().is_some_and(|Entry { log_id: last, .. }| {
                    last.index + 1 == new.index
                        && (gaps == gaps_before || last.leader_id == new.leader_id)
                });
                if !is_unbroken {
                    entries.clear();
                }
                entries.push(entry);
                gaps_before = gaps;
            }
        })?;
        Some(OldLog { entries, origin })
    }

    pub fn last(&self) -> Option<LogId> {
        self.entries.last().map(|entry| entry.log_id)
    }

    /// How far these entries carry the log of the same store on from `applied`.
    pub(super) fn reach(&self, applied: LogId) -> LogId {
        let next = LogId::new(applied.leader_id, applied.index + 1);
        let joins = self.entries.iter().any(|entry| [applied, next].contains(&entry.log_id));
        self.last().filter(|_| joins).unwrap_or(applied)
    }

    /// Whether these entries carry on from that state, and add to it.
    pub fn follows(&self, head: &Head) -> bool {
        let mut earlier = self.entries.iter().rev().skip(1).map(|entry| entry.log_id);
        match head.applied {
            None => earlier.any(|it| it.index == 0),
            Some(applied) => {
                head.origin.is_none_or(|it| Some(it) == self.origin)
                    && earlier.any(|it| it == applied)
            }
        }
    }
}

/// Visits each key and value in the batches that are still whole, with a count of the bytes that
/// have been passed over. `None` if a journal cannot be read.
fn each_whole_item(store: &Path, mut visit: impl FnMut(&[u8], &[u8], usize)) -> Option<()> {
    let mut passed_over = 0;
    for path in oldest_first(store) {
        for (skipped, batch) in whole_batches(&fs::read(path).ok()?) {
            passed_over += skipped;
            batch.items.iter().for_each(|(key, value)| visit(key, value, passed_over));
        }
        // The end of any journal may be missing.
        passed_over += 1;
    }
    Some(())
}

/// Each with a count of the bytes before it that had to be passed over.
pub(super) fn whole_batches(journal: &[u8]) -> Vec<(usize, Batch<'_>)> {
    let (mut rest, mut batches, mut skipped) = (&journal[..written_bytes(journal)], Vec::new(), 0);
    while !rest.is_empty() {
        match Batch::read(rest) {
            Some(batch) => {
                rest = &rest[batch.length..];
                batches.push((std::mem::take(&mut skipped), batch));
            }
            None => (rest, skipped) = (&rest[1..], skipped + 1),
        }
    }
    batches
}

/// Leaves out the zeros that fill a new journal.
fn written_bytes(journal: &[u8]) -> usize {
    const EMPTY: [u8; 4096] = [0; 4096];
    let empty = journal.rchunks_exact(EMPTY.len()).take_while(|page| *page == EMPTY).count();
    let rest = &journal[..journal.len() - empty * EMPTY.len()];
    rest.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)
}

pub(super) fn oldest_first(store: &Path) -> Vec<PathBuf> {
    let number =
        |path: &Path| path.file_name()?.to_str()?.strip_suffix(".jnl")?.parse::<u64>().ok();
    let files = fs::read_dir(store).into_iter().flatten().flatten().map(|file| file.path());
    let mut journals: Vec<_> = files.filter(|path| number(path).is_some()).collect();
    journals.sort_by_key(|path| number(path));
    journals
}

impl<'a> Batch<'a> {
    /// `None` unless `bytes` start with a whole batch. Numbers are little-endian.
    fn read(bytes: &'a [u8]) -> Option<Self> {
        // A tag, the count of items, and the batch's number.
        let (start, body) = bytes.split_first_chunk::<START_BYTES>().filter(|it| it.0[0] == 1)?;
        let (mut rest, mut items) = (body, Vec::new());
        for _ in 0..number(&start[1..5]) {
            // A tag, ten bytes that do not matter here, and the lengths. Nothing is compressed.
            let (item, data) = rest.split_first_chunk::<ITEM_BYTES>().filter(|it| it.0[0] == 2)?;
            let (key, data) = data.split_at_checked(number(&item[11..13]) as usize)?;
            let (value, data) = data.split_at_checked(number(&item[17..]) as usize)?;
            items.push((key, value));
            rest = data;
        }
        let body = &body[..body.len() - rest.len()];
        let end = rest.first_chunk::<END_BYTES>().filter(|it| it[0] == 3)?;
        let length = START_BYTES + body.len() + END_BYTES;
        (end.ends_with(b"FJL\x03") && number(&end[1..9]) == xxh3_64(body)).then(|| Self {
            number: number(&start[5..]),
            items,
            length,
        })
    }

    fn mark(self) -> Option<u64> {
        self.items.first().filter(|(key, _)| *key == keys::SYNCED).map(|(_, value)| number(value))
    }
}

pub(super) fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |number, byte| number << 8 | u64::from(*byte))
}
