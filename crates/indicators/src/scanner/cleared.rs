//! The files that did not match one indicator. They are not read again until they change, so a
//! repeated scan costs little, and one that ran out of time carries on where it stopped.

use std::collections::HashSet;
use std::fs::{self, Metadata};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::platform::{self, changed_at_s};

/// A write through a memory map can leave a file's times as they were. So each scan also reads this
/// share of the unchanged files.
const READ_ANYWAY: f64 = 0.02;
/// File timestamps are coarse, so a file that changed less than this long ago could change again
/// and keep its stamp. Such a file is not recorded.
const SETTLED_S: i64 = 2;
/// 16 MB on disk. Files beyond this many are read in every scan.
const MAX_FILES: usize = 1_000_000;

/// Changes whenever the file is written or replaced.
type Stamp = [u8; 16];

pub struct Cleared {
    earlier: HashSet<Stamp>,
    seen: HashSet<Stamp>,
    started_s: i64,
}

impl Cleared {
    /// Loads the saved stamps. If the file is missing, every file is simply scanned again.
    pub fn load(path: &Path) -> Self {
        let earlier = fs::read(path).unwrap_or_default().as_chunks().0.iter().copied().collect();
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { earlier, seen: HashSet::new(), started_s: now.as_secs() as i64 }
    }

    pub fn may_skip(&mut self, path: &Path, file: &Metadata) -> bool {
        let may_skip = self.earlier.remove(&stamp(path, file)) && !rand::random_bool(READ_ANYWAY);
        if may_skip {
            self.add(path, file);
        }
        may_skip
    }

    /// Records a file that did not match. Its metadata must have been taken before it was read.
    pub fn add(&mut self, path: &Path, file: &Metadata) {
        if changed_at_s(file) < self.started_s - SETTLED_S && self.seen.len() < MAX_FILES {
            self.seen.insert(stamp(path, file));
        }
    }

    /// Saves the stamps. After a complete walk, stamps that were not seen belong to deleted or
    /// changed files, and are dropped. Where a file's owner can forge its stamp, all are dropped, so
    /// that stamps serve only to resume a walk.
    pub fn save(mut self, path: &Path, is_whole_walk: bool) {
        if is_whole_walk && platform::OWNERS_CAN_FORGE_TIMES {
            self.seen.clear();
        }
        let unseen = self.earlier.iter().filter(|_| !is_whole_walk);
        let stamps: Vec<u8> =
            self.seen.iter().chain(unseen).take(MAX_FILES).flatten().copied().collect();
        fs::write(path, stamps).ok();
    }
}

fn stamp(path: &Path, file: &Metadata) -> Stamp {
    let fields = platform::version(path, file);
    let digest = blake3::hash(fields.map(u64::to_le_bytes).as_flattened());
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
            |file: &Metadata| (0..20).any(|_| Cleared::load(&saved).may_skip(&path, file));
        let clear_after = |age_s| {
            let mut cleared =
                Cleared { started_s: changed_at_s(&before) + age_s, ..Cleared::load(&saved) };
            cleared.add(&path, &before);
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
}
