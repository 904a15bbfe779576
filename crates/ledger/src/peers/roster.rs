//! Which machine has each querier's number.
//!
//! An address cannot say, since a DNS name may pass from one machine to the next. So each
//! replacement begins a *generation*. An empty disk joins the newest, and is shut out by any later
//! one. Replacements travel in hellos and not through Raft, so they need no leader.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::{Change, NodeId, whole_file};

/// The file in `data_dir`. It is outside the store, which may be set aside.
const FILE: &str = "roster";
/// Its name in format 1. Those releases know of no formats, and would run on any store. A directory
/// of this name stops them, since they take it for a disk that fails.
const OLD_FILE: &str = "machine";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    count: u64,
    /// Orders two replacements that were made without knowing of each other.
    random: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replacement {
    pub generation: Generation,
    pub address: String,
    /// Committed once, as soon as there is a leader.
    pub record: Change,
}

/// The latest replacement of each querier that has had one.
pub type Replacements = BTreeMap<NodeId, Replacement>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Roster {
    /// This machine's generation. `None` until its disk has joined the others.
    pub own: Option<Generation>,
    pub replacements: Replacements,
}

impl Generation {
    pub fn next(self) -> Generation {
        Generation { count: self.count + 1, random: rand::random() }
    }

    pub fn key(self) -> String {
        format!("{}-{:x}", self.count, self.random)
    }
}

impl Roster {
    pub fn newest(&self, id: NodeId) -> Generation {
        self.replacements.get(&id).map(|it| it.generation).unwrap_or_default()
    }

    pub fn merge(&mut self, replacements: Replacements) {
        for (id, replacement) in replacements {
            if replacement.generation > self.newest(id) {
                self.replacements.insert(id, replacement);
            }
        }
    }

    /// `None` if there is no file. A damaged one counts as an empty disk's.
    pub fn read(dir: &Path) -> io::Result<Option<Roster>> {
        let Some(path) =
            [FILE, OLD_FILE].map(|it| dir.join(it)).into_iter().find(|it| it.is_file())
        else {
            return Ok(None);
        };
        let bytes = fs::read(path)?;
        let whole = bytes.split_first_chunk().filter(|(hash, rest)| blake3::hash(rest) == **hash);
        Ok(Some(whole.and_then(|(_, rest)| postcard::from_bytes(rest).ok()).unwrap_or_default()))
    }

    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("a roster always serialises");
        [blake3::hash(&body).as_bytes(), &body[..]].concat()
    }

    pub fn write(dir: &Path, encoded: &[u8]) -> io::Result<()> {
        fs::create_dir_all(dir)?;
        whole_file::write(dir, FILE, encoded)?;
        let old = dir.join(OLD_FILE);
        if old.is_file() {
            fs::remove_file(&old)?;
        }
        fs::create_dir_all(old)
    }
}
