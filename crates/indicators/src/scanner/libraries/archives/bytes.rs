//! The ways in which an archive's bytes are read.

use std::cell::Cell;
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom};

use rawzip::ReaderAt;

pub const BUFFER_BYTES: usize = 32 << 10;

/// Keeps an error of the disk, which a decoder may pass off as damage.
pub struct Disk<'a> {
    file: &'a dyn ReaderAt,
    error: Cell<Option<i32>>,
}

/// Reads a file in order.
pub struct Cursor<'a> {
    file: &'a dyn ReaderAt,
    at: u64,
    length: u64,
}

/// Reads with the scan's rests. Few bytes may unpack to a great many, or the reverse, so only time
/// bounds them.
pub struct Resting<'a, R>(pub R, pub &'a dyn Fn() -> bool);

/// Shows what is to come.
pub struct Ahead<'a> {
    bytes: &'a mut dyn Read,
    buffer: Vec<u8>,
    at: usize,
}

pub trait Stream: Read {
    /// Goes on by so many bytes, or to the end.
    fn pass(&mut self, bytes: u64) -> io::Result<()> {
        io::copy(&mut Read::take(self, bytes), &mut io::sink()).map(drop)
    }
}

impl<'a> Disk<'a> {
    pub fn new(file: &'a dyn ReaderAt) -> Self {
        Self { file, error: Cell::new(None) }
    }

    pub fn into_result(self) -> io::Result<()> {
        self.error.get().map_or(Ok(()), |it| Err(io::Error::from_raw_os_error(it)))
    }
}

impl ReaderAt for Disk<'_> {
    fn read_at(&self, bytes: &mut [u8], at: u64) -> io::Result<usize> {
        // A damaged archive may point past the largest offset that a disk takes.
        if at > i64::MAX as u64 / 2 {
            return Ok(0);
        }
        self.file.read_at(bytes, at).inspect_err(|it| self.error.set(it.raw_os_error()))
    }
}

impl<'a> Cursor<'a> {
    pub fn new(file: &'a dyn ReaderAt, length: u64) -> Self {
        Self { file, at: 0, length }
    }
}

impl Read for Cursor<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(bytes, self.at).inspect(|it| self.at += *it as u64)
    }
}

impl Seek for Cursor<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let at = match to {
            SeekFrom::Start(at) => at,
            SeekFrom::End(by) => self.length.saturating_add_signed(by),
            SeekFrom::Current(by) => self.at.saturating_add_signed(by),
        };
        self.at = at.min(self.length);
        Ok(self.at)
    }
}

impl<R: Read> Read for Resting<'_, R> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        if self.1() { self.0.read(bytes) } else { Err(ErrorKind::TimedOut.into()) }
    }
}

impl<R: Seek> Seek for Resting<'_, R> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.0.seek(to)
    }
}

impl Stream for BufReader<Resting<'_, Cursor<'_>>> {
    fn pass(&mut self, bytes: u64) -> io::Result<()> {
        self.seek_relative(bytes.try_into().unwrap_or(i64::MAX))
    }
}

impl<'a> Ahead<'a> {
    pub fn new(bytes: &'a mut dyn Read) -> Self {
        Self { bytes, buffer: Vec::new(), at: 0 }
    }

    /// At least so many of the next bytes, unless it ends sooner.
    pub fn peek(&mut self, least: usize) -> io::Result<&[u8]> {
        if self.buffer.len() - self.at < least {
            self.buffer.drain(..std::mem::take(&mut self.at));
            self.bytes.take(least.max(BUFFER_BYTES) as u64).read_to_end(&mut self.buffer)?;
        }
        Ok(&self.buffer[self.at..])
    }

    pub fn next(&mut self, length: usize) -> io::Result<&[u8]> {
        if self.peek(length)?.len() < length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.at += length;
        Ok(&self.buffer[self.at - length..self.at])
    }
}

impl Read for Ahead<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        match &self.buffer[self.at..] {
            [] => self.bytes.read(bytes),
            mut held => held.read(bytes).inspect(|it| self.at += it),
        }
    }
}

impl Stream for Ahead<'_> {}
