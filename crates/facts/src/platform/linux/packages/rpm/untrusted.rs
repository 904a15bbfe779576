//! Reads parts of a database that anyone may have made, within bounds.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nix::libc::{O_NOFOLLOW, O_NONBLOCK};

pub const DAMAGED: &str = "it is damaged";
/// Those of the packages with the most files have a few megabytes.
pub const MAX_HEADER_BYTES: usize = 16 << 20;
const MAX_FILE_BYTES: u64 = 1 << 30;

/// Takes one package's header.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

pub struct Untrusted {
    file: File,
    pub length: u64,
    /// What may yet be read, so that pages which lead to each other come to an end.
    left: Cell<u64>,
}

impl Untrusted {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().read(true).custom_flags(O_NOFOLLOW | O_NONBLOCK).open(path)?;
        let about = file.metadata()?;
        ensure!(about.is_file() && about.len() <= MAX_FILE_BYTES, "it is too large, or no file");
        Ok(Self { file, length: about.len(), left: Cell::new(3 * about.len()) })
    }

    pub fn read(&self, at: usize, length: usize) -> Result<Vec<u8>> {
        ensure!(length <= MAX_HEADER_BYTES, DAMAGED);
        self.left.set(self.left.get().checked_sub(length as u64).context(DAMAGED)?);
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, at as u64)?;
        Ok(bytes)
    }
}

pub fn part(bytes: &[u8], at: usize, length: usize) -> Result<&[u8]> {
    bytes.get(at..).and_then(|it| it.get(..length)).context(DAMAGED)
}

/// A number with its high byte first.
pub fn big(bytes: &[u8], at: usize, length: usize) -> Result<usize> {
    Ok(part(bytes, at, length)?.iter().fold(0, |high, byte| high << 8 | usize::from(*byte)))
}

pub fn little(bytes: &[u8], at: usize, length: usize) -> Result<usize> {
    Ok(part(bytes, at, length)?.iter().rfold(0, |high, byte| high << 8 | usize::from(*byte)))
}
