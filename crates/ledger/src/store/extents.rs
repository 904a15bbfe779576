//! How large and how old the log's entries are, without reading them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::Store;
use crate::consensus::{Entry, size_bytes};

/// Roughly what an entry takes beside its command.
const OVERHEAD_BYTES: u64 = 64;

#[derive(Default)]
pub(super) struct Extents {
    entries: VecDeque<Extent>,
    end: u64,
}

struct Extent {
    index: u64,
    /// How many bytes came before it.
    start: u64,
    added: Instant,
}

impl Extents {
    pub fn push(&mut self, entry: &Entry) {
        let (index, added) = (entry.log_id.index, Instant::now());
        self.truncate(index);
        self.entries.push_back(Extent { index, start: self.end, added });
        self.end += OVERHEAD_BYTES + size_bytes(entry) as u64;
    }

    pub fn truncate(&mut self, from: u64) {
        self.end = self.from(from).map_or(self.end, |it| it.start);
        self.entries.truncate(self.position(from));
    }

    pub fn purge(&mut self, through: u64) {
        self.entries.drain(..self.position(through + 1));
    }

    fn position(&self, index: u64) -> usize {
        self.entries.partition_point(|it| it.index < index)
    }

    fn from(&self, index: u64) -> Option<&Extent> {
        self.entries.get(self.position(index))
    }
}

impl Store {
    pub fn log_bytes_from(&self, index: u64) -> u64 {
        let extents = &self.tail().extents;
        extents.from(index).map_or(0, |it| extents.end - it.start)
    }

    /// The last entry that must go if the log is to fit in this many bytes.
    pub fn last_beyond(&self, bytes: u64) -> Option<u64> {
        let Extents { entries, end } = &self.tail().extents;
        let beyond = entries.partition_point(|it| end - it.start > bytes);
        Some(entries[beyond.checked_sub(1)?].index)
    }

    /// How long the log has had entries from this index on.
    pub fn log_age_from(&self, index: u64) -> Duration {
        self.tail().extents.from(index).map_or(Duration::ZERO, |it| it.added.elapsed())
    }
}
