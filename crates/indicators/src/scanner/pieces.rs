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
/// How far a cut may be moved so that it splits no word.
const SHIFT_BYTES: usize = 64 << 10;
/// A match of this length lies whole in some piece.
pub const LONGEST_MATCH_BYTES: usize = OVERLAP_BYTES - 2 * SHIFT_BYTES;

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
    /// `boreal` takes the edge of a piece for the edge of a word, so it must be one.
    minds_words: bool,
    /// Where each piece starts, as far as is known.
    starts: Vec<usize>,
    present: Option<usize>,
    /// Where `buffer` was read from. A condition may read many integers from one piece.
    buffered: Option<usize>,
    buffer: Vec<u8>,
}

impl<'a> LargeFile<'a> {
    pub fn pieces(self, gap: &'a OnceLock<Gap>, minds_words: bool) -> Pieces<'a> {
        let (starts, buffer) = (vec![0], Vec::new());
        Pieces { file: self, gap, minds_words, starts, present: None, buffered: None, buffer }
    }

    fn read(mut self, start: usize, most: usize, buffer: &mut Vec<u8>) -> Result<(), Gap> {
        self.budget.rest().then_some(()).ok_or(Gap::OutOfTime)?;
        buffer.resize(most.min(self.bytes - start), 0);
        let sought = self.file.seek(SeekFrom::Start(start as u64));
        sought.and_then(|_| self.file.read_exact(buffer)).map_err(|_| Gap::Unreadable)
    }
}

impl Pieces<'_> {
    /// Each comes with the start of the next.
    pub fn try_for_each(
        mut self,
        mut take: impl FnMut(&[u8]) -> Result<(), Gap>,
    ) -> Result<(), Gap> {
        while self.advance().is_some()
            && let Some(piece) = self.read()
        {
            take(piece.mem)?;
        }
        self.gap.get().copied().map_or(Ok(()), Err)
    }

    /// The first offset from `near` on whose byte is no part of a word, narrow or wide.
    fn separator(&self, near: usize) -> Result<usize, Gap> {
        if !self.minds_words || near >= self.file.bytes {
            return Ok(near.min(self.file.bytes));
        }
        let mut bytes = Vec::new();
        self.file.read(near - 1, SHIFT_BYTES, &mut bytes)?;
        let is_word = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_';
        let found =
            bytes.windows(2).position(|it| !is_word(if it[1] == 0 { it[0] } else { it[1] }));
        let end = (bytes.len() < SHIFT_BYTES).then_some(self.file.bytes);
        found.map(|at| near + at).or(end).ok_or(Gap::TooLarge)
    }

    fn advance(&mut self) -> Option<RegionDescription> {
        let number = *self.present.insert(self.present.map_or(0, |number| number + 1));
        let start = *self.starts.get(number)?;
        if self.starts.len() == number + 1 {
            let separator = self.or_gap(self.separator((number + 1) * PIECE_BYTES - 1))?;
            self.starts.push(self.file.bytes.min(separator + 1));
        }
        let length = self.starts[number + 1] - start;
        (length > 0 && self.gap.get().is_none()).then_some(RegionDescription { start, length })
    }

    fn read(&mut self) -> Option<Region<'_>> {
        let number = self.present?;
        let start = self.starts[number];
        if self.buffered.take() != Some(start) {
            let end = self.or_gap(self.separator((number + 1) * PIECE_BYTES + OVERLAP_BYTES))?;
            self.buffer.reserve_exact((end - start).saturating_sub(self.buffer.len()));
            let read = self.file.read(start, end - start, &mut self.buffer);
            self.or_gap(read)?;
        }
        self.buffered = Some(start);
        Some(Region { start, mem: &self.buffer })
    }

    fn or_gap<T>(&self, result: Result<T, Gap>) -> Option<T> {
        result.map_err(|gap| self.gap.set(gap)).ok()
    }
}

impl FragmentedMemory for Pieces<'_> {
    fn next(&mut self, _: &MemoryParams) -> Option<RegionDescription> {
        self.advance()
    }

    fn fetch(&mut self, _: &MemoryParams) -> Option<Region<'_>> {
        self.read()
    }

    fn reset(&mut self) {
        self.present = None;
    }
}
