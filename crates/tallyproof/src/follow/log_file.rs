//! A file of a stream's lines. Its last line is where to resume, so a crash cannot part the lines
//! from their cursor. A second file has a copy of that cursor, for when the first was just rotated.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::Deserialize;

/// Many times the longest line.
const TAIL_BYTES: u64 = 16 << 20;
const NO_CURSOR: &str = "-";

pub struct LogFile {
    path: PathBuf,
    /// Locked for as long as it is open.
    cursor: File,
}

impl LogFile {
    pub fn open(path: PathBuf) -> Result<Self> {
        if let Some(dir) = path.parent() {
            fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        }
        let beside = path.with_added_extension("cursor");
        let cursor =
            File::options().read(true).write(true).create(true).truncate(false).open(&beside);
        let cursor = cursor.with_context(|| format!("cannot open {}", beside.display()))?;
        match cursor.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process writes {}", path.display()),
            locked => locked?,
        }
        Ok(Self { path, cursor })
    }

    /// The cursor of the last line that was written, if any was. It is empty after [`Self::begin`].
    pub fn resume(&self) -> Result<Option<String>> {
        let resume = || {
            // This takes room for a cursor before any line can fill the disk.
            if self.cursor.metadata()?.len() == 0 {
                self.remember(NO_CURSOR)?;
            }
            let mut file = open(&self.path)?;
            // A torn line is ended, and not cut off: a shipper rereads a file that shrinks.
            if self.remember_end_of(&file)?.last().is_some_and(|&byte| byte != b'\n') {
                file.write_all(b"\n")?;
            }
            io::read_to_string(&self.cursor)
        };
        let last = resume().with_context(|| format!("cannot resume {}", self.path.display()))?;
        Ok((last != NO_CURSOR).then(|| last.trim().into()))
    }

    /// Records that the stream was empty, so that all of its lines are new to this file.
    pub fn begin(&self) -> Result<()> {
        self.append(&[], "\n")
    }

    /// Opens the file anew each time, so that it can be rotated by renaming, with no signal.
    pub fn append(&self, lines: &[u8], last: &str) -> Result<()> {
        let append = || {
            let mut file = open(&self.path)?;
            // The lines that did fit may be rotated away to make room.
            file.write_all(lines).inspect_err(|_| _ = self.remember_end_of(&file))?;
            file.sync_all()?;
            self.remember(last)
        };
        append().with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Copies the file's last cursor, if it has one, and returns the bytes that it ends with.
    fn remember_end_of(&self, mut file: &File) -> io::Result<Vec<u8>> {
        let mut tail = Vec::new();
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
        file.read_to_end(&mut tail)?;
        if let Some(last) = last_cursor(&tail) {
            file.sync_all()?;
            self.remember(&last)?;
        }
        Ok(tail)
    }

    /// A stream's cursors are all of one length, so each covers the one before.
    fn remember(&self, last: &str) -> io::Result<()> {
        // The log may be new since a rotation, and its lines would be lost with its name.
        File::open(self.path.with_file_name("."))?.sync_all()?;
        self.cursor.write_all_at(last.as_bytes(), 0)?;
        self.cursor.sync_data()
    }
}

/// The cursor of the last line that is whole.
pub fn last_cursor(lines: &[u8]) -> Option<String> {
    #[derive(Deserialize)]
    struct Line {
        cursor: String,
    }
    let cursor = |line| Some(serde_json::from_slice::<Line>(line).ok()?.cursor);
    lines.rsplit(|&byte| byte == b'\n').find_map(cursor)
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).append(true).create(true).mode(0o640).open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_directory_is_made() {
        let dir = tempfile::tempdir().unwrap();
        let file = LogFile::open(dir.path().join("log/tallyproof/audit.jsonl")).unwrap();
        assert_eq!(file.resume().unwrap(), None);
    }

    #[test]
    fn a_log_file_resumes_after_its_last_whole_line_even_once_that_is_rotated_away() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("audit.jsonl");
        let resume = || LogFile::open(path.clone()).unwrap().resume().unwrap();
        assert_eq!(resume(), None);

        let file = LogFile::open(path.clone()).unwrap();
        assert!(LogFile::open(path.clone()).is_err(), "two writers would repeat every line");
        file.append(b"{\"cursor\":\"1\"}\n", "1").unwrap();
        drop(file);
        // A crash in the middle of the next page.
        open(&path).unwrap().write_all(b"{\"cursor\":\"2\"}\n{\"cursor\":\"3\",").unwrap();
        assert_eq!(resume().unwrap(), "2");
        assert!(fs::read_to_string(&path).unwrap().ends_with(",\n"));

        fs::remove_file(&path).unwrap();
        assert_eq!(resume().unwrap(), "2");
    }
}
