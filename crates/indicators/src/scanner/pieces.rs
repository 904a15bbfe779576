//! Reads a large file one piece at a time.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::sync::OnceLock;

use boreal::memory::{FragmentedMemory, MemoryParams, Region, RegionDescription};

use super::Gap;
use super::budget::Budget;

pub const PIECE_BYTES: usize = 8 << 20;
/// YARA is also shown this much of the next piece, so that it finds a string that lies across the
/// cut. It exceeds any string of an indicator in any encoding, and the 4 KiB to either side within
/// which `boreal` confirms a pattern.
const OVERLAP_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub struct LargeFile<'a> {
    pub file: &'a File,
    pub bytes: usize,
    pub budget: &'a Budget,
}

/// `boreal` passes over a piece that cannot be fetched, so the reason is left in `gap`.
#[derive(Debug)]
pub struct Pieces<'a> {
    file: LargeFile<'a>,
    gap: &'a OnceLock<Gap>,
    /// Where the present piece starts.
    start: Option<usize>,
    /// Where `buffer` was read from. A condition may read many integers from one piece.
    buffered: Option<usize>,
    buffer: Vec<u8>,
}

impl<'a> LargeFile<'a> {
    pub fn for_each_piece(self, take: &mut dyn FnMut(&[u8])) -> Result<(), Gap> {
        let mut buffer = Vec::new();
        (0..self.bytes).step_by(PIECE_BYTES).try_for_each(|start| {
            self.read(start, PIECE_BYTES, &mut buffer).map(|()| take(&buffer))
        })
    }

    pub fn pieces(self, gap: &'a OnceLock<Gap>) -> Pieces<'a> {
        Pieces { file: self, gap, start: None, buffered: None, buffer: Vec::new() }
    }

    fn read(mut self, start: usize, most: usize, buffer: &mut Vec<u8>) -> Result<(), Gap> {
        self.budget.rest().then_some(()).ok_or(Gap::OutOfTime)?;
        buffer.resize(most.min(self.bytes - start), 0);
        let sought = self.file.seek(SeekFrom::Start(start as u64));
        sought.and_then(|_| self.file.read_exact(buffer)).map_err(|_| Gap::Unreadable)
    }
}

impl FragmentedMemory for Pieces<'_> {
    fn next(&mut self, _: &MemoryParams) -> Option<RegionDescription> {
        let start = *self.start.insert(self.start.map_or(0, |start| start + PIECE_BYTES));
        let length = self.file.bytes.saturating_sub(start).min(PIECE_BYTES);
        (length > 0 && self.gap.get().is_none()).then_some(RegionDescription { start, length })
    }

    fn fetch(&mut self, _: &MemoryParams) -> Option<Region<'_>> {
        let start = self.start?;
        if self.buffered.take() != Some(start) {
            let read = self.file.read(start, PIECE_BYTES + OVERLAP_BYTES, &mut self.buffer);
            read.map_err(|gap| self.gap.set(gap)).ok()?;
        }
        self.buffered = Some(start);
        Some(Region { start, mem: &self.buffer })
    }

    fn reset(&mut self) {
        self.start = None;
    }
}
