//! What each file held when it was last read, so that a scan opens only those that have changed, and
//! one that ran out of time carries on where it stopped.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use super::{Contents, replace};

/// Part of the checksum. Change it whenever the scanner learns to find more in a file.
const FORMAT: &str = "tallyproof library index 5";

/// What a file takes at the most, as the index is saved, with room to spare for archives.
const MEMORY_PER_FILE: u64 = 200;

pub type Key = [u8; 16];

pub struct Index {
    path: PathBuf,
    /// Nearly all files hold nothing, and so take little room.
    earlier: BTreeMap<Key, Option<Box<Contents>>>,
    met: BTreeMap<Key, Option<Box<Contents>>>,
}

/// A file's name counts, since that says how it is read, and so do the `limits` within which it was.
pub fn key(stamp: &[u8], path: &str, limits: [u64; 2]) -> Key {
    let mut all = blake3::Hasher::new();
    all.update(limits.map(u64::to_le_bytes).as_flattened());
    let digest = all.update(stamp).update(path.as_bytes()).finalize();
    *digest.as_bytes().first_chunk().expect("a digest has 32 bytes")
}

fn checksum(bytes: &[u8]) -> [u8; 32] {
    blake3::derive_key(FORMAT, bytes)
}

impl Index {
    /// If it is missing or damaged, every file is simply read again.
    pub fn open(directory: &Path) -> Self {
        let path = directory.join("index");
        let saved = fs::read(&path).unwrap_or_default();
        let sound = saved.split_last_chunk().filter(|(bytes, sum)| checksum(bytes) == **sum);
        let earlier = sound.and_then(|it| postcard::from_bytes(it.0).ok()).unwrap_or_default();
        Self { path, earlier, met: BTreeMap::new() }
    }

    pub fn meet(&mut self, key: &Key) -> Option<Contents> {
        self.met.extend(self.earlier.remove_entry(key));
        self.met.get(key).map(|it| it.as_deref().cloned().unwrap_or_default())
    }

    pub fn fills(&self, memory: u64) -> bool {
        (self.earlier.len() + self.met.len()) as u64 >= memory / MEMORY_PER_FILE
    }

    pub fn put(&mut self, key: Key, contents: Contents) {
        self.met.insert(key, (contents != Contents::default()).then(|| contents.into()));
    }

    /// Only a whole walk shows which files have gone.
    pub fn save(mut self, is_whole_walk: bool) {
        if !is_whole_walk {
            self.met.append(&mut self.earlier);
        }
        let mut bytes = postcard::to_stdvec(&self.met).expect("text always encodes");
        bytes.extend(checksum(&bytes));
        replace(&self.path, &bytes).ok();
    }
}
