//! The files that did not match one indicator, so that a repeated scan costs little, and one that ran
//! out of time carries on where it stopped.
//!
//! Where every write changes a file's stamp, the file is not read again until that happens. Elsewhere,
//! as in memory or on Windows, a stamp only says how long ago the file was read.

use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::platform::{self, changed_at_s};

/// Part of every stamp. Change it whenever the scanner learns to match what it used to clear.
const SCANNER_VERSION: &str = "tallyproof scanner 4";
/// Root can write to a disk behind its file system's back. So each scan also reads this share of the
/// unchanged files.
const READ_ANYWAY: f64 = 0.02;
/// File timestamps are coarse, so a file that changed less than this long ago could change again
/// and keep its stamp. Such a file is not recorded.
pub const SETTLED_S: i64 = 2;
/// 20 MB on disk. Files beyond this many are read in every scan.
const MAX_FILES: usize = 1_000_000;
/// In place of the time of a reading, if every later write shows.
const UNTIL_CHANGED: u32 = 0;

type Stamp = [u8; 16];

pub struct Cleared {
    earlier: HashMap<Stamp, u32>,
    seen: HashMap<Stamp, u32>,
    pub started_s: i64,
}

impl Cleared {
    /// Loads the saved stamps. If the file is missing, every file is simply scanned again.
    pub fn load(path: &Path) -> Self {
        let record =
            |&[ref stamp @ .., a, b, c, d]: &[u8; 20]| (*stamp, u32::from_le_bytes([a, b, c, d]));
        let earlier = fs::read(path).unwrap_or_default().as_chunks().0.iter().map(record).collect();
        Self { earlier, seen: HashMap::new(), started_s: now_s() }
    }

    /// For how many seconds the file could have matched unnoticed. `None` if it must be read.
    pub fn age_s(&mut self, path: &Path, file: &Metadata) -> Option<u32> {
        let stamp = stamp(path, file);
        let read_s = self.earlier.remove(&stamp)?;
        let age_s = match read_s {
            UNTIL_CHANGED => (!rand::random_bool(READ_ANYWAY)).then_some(0)?,
            _ => (self.started_s as u32).checked_sub(read_s)? + 1,
        };
        self.seen.insert(stamp, read_s);
        Some(age_s)
    }

    /// Records a file that did not match. Its metadata must have been taken before it was read.
    pub fn add(&mut self, path: &Path, file: &Metadata, shows_writes: bool) {
        if is_settled(file, self.started_s) && self.seen.len() < MAX_FILES {
            let read_s = if shows_writes { UNTIL_CHANGED } else { self.started_s as u32 };
            self.seen.insert(stamp(path, file), read_s);
        }
    }

    pub fn forget(&mut self, path: &Path, file: &Metadata) {
        self.seen.remove(&stamp(path, file));
    }

    /// Saves the stamps. After a complete walk, stamps that were not seen belong to deleted or
    /// changed files, and are dropped.
    pub fn save(self, path: &Path, is_whole_walk: bool) {
        let unseen = self.earlier.iter().filter(|_| !is_whole_walk);
        let records = self.seen.iter().chain(unseen).take(MAX_FILES);
        let bytes =
            records.flat_map(|(stamp, read_s)| stamp.iter().copied().chain(read_s.to_le_bytes()));
        fs::write(path, Vec::from_iter(bytes)).ok();
    }
}

pub fn now_s() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64
}

pub fn is_settled(file: &Metadata, now_s: i64) -> bool {
    changed_at_s(file) < now_s - SETTLED_S
}

fn stamp(path: &Path, file: &Metadata) -> Stamp {
    let fields = platform::version(path, file).map(u64::to_le_bytes);
    let digest = blake3::hash(&[SCANNER_VERSION.as_bytes(), fields.as_flattened()].concat());
    *digest.as_bytes().first_chunk().expect("a digest has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cleared_file_is_skipped_until_it_is_written_even_if_its_length_and_mtime_are_kept() {
        let dir = tempfile::tempdir().unwrap();
        let (path, saved) = (dir.path().join("file"), dir.path().join("cleared"));
        fs::write(&path, "harmless").unwrap();
        let before = fs::metadata(&path).unwrap();
        let is_ever_skipped =
            |file: &Metadata| (0..20).any(|_| Cleared::load(&saved).age_s(&path, file) == Some(0));
        let clear_after = |age_s| {
            let mut cleared =
                Cleared { started_s: changed_at_s(&before) + age_s, ..Cleared::load(&saved) };
            cleared.add(&path, &before, true);
            cleared.save(&saved, true);
        };
        clear_after(0);
        assert!(!is_ever_skipped(&before));
        clear_after(60);
        assert!(is_ever_skipped(&before));

        std::thread::sleep(std::time::Duration::from_millis(1100));
        fs::write(&path, "track2=4").unwrap();
        fs::File::open(&path).unwrap().set_modified(before.modified().unwrap()).unwrap();
        assert!(!is_ever_skipped(&fs::metadata(&path).unwrap()));
    }

    #[test]
    fn where_a_write_may_not_show_a_stamp_ages_however_often_it_is_used() {
        let saved = tempfile::NamedTempFile::new().unwrap();
        let (path, file) = (saved.path(), saved.as_file().metadata().unwrap());
        let after = |seconds: i64| Cleared {
            started_s: changed_at_s(&file) + 60 + seconds,
            ..Cleared::load(path)
        };
        let mut first = after(0);
        first.add(path, &file, false);
        first.save(path, true);
        for (seconds, age_s) in [(600, Some(601)), (4000, Some(4001)), (-1, None)] {
            let mut later = after(seconds);
            assert_eq!(later.age_s(path, &file), age_s);
            later.save(path, true);
        }
    }

    #[test]
    fn a_file_that_an_earlier_scanner_cleared_is_read_again() {
        let saved = tempfile::NamedTempFile::new().unwrap();
        let (path, file) = (saved.path(), saved.as_file().metadata().unwrap());
        let old = blake3::hash(platform::version(path, &file).map(u64::to_le_bytes).as_flattened());
        fs::write(path, [&old.as_bytes()[..16], &[0; 16]].concat()).unwrap();
        assert!((0..20).all(|_| Cleared::load(path).age_s(path, &file).is_none()));
    }
}
