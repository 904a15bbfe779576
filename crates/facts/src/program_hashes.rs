//! The SHA-256 of running programs.
//!
//! Processes may be only seconds old, and a program may be huge or on a server that hangs. So a
//! thread of its own reads each file once, and a process has no hash until then.

use std::collections::HashMap;
use std::fs::File;
use std::hash::Hash;
use std::io;
use std::time::{Duration, Instant};

use crate::hasher::{Hasher, Reader};
use crate::platform::may_hide_writes;

/// How long a reading waits for new programs' hashes. With more, it could go stale before the next.
pub const USUAL_WAIT: Duration = Duration::from_millis(300);
/// The same for a reading that no other follows.
pub const ONLY_WAIT: Duration = Duration::from_secs(10);
/// Each may hold a file descriptor.
const MAX_QUEUED: usize = 256;
/// Up to this many hashes outlive their processes, for the programs that run again and again.
const MAX_KEPT: usize = 512;
const RETRY_AFTER: Duration = Duration::from_secs(60);
/// Beyond a first burst, hashing takes one part in this many of the time.
const SHARE: u32 = 20;

/// `K` tells a file, as it is now, from every other.
pub struct ProgramHashes<K> {
    states: HashMap<K, State>,
    hasher: Hasher<K, State>,
    /// The last file that was queued since the last wait.
    newest: Option<K>,
}

enum State {
    Queued,
    Hashed { hash: String, may_go_stale: bool },
    Failed(Instant),
}

impl<K: Clone + Eq + Hash + Send + 'static> ProgramHashes<K> {
    pub fn new() -> Self {
        Self { states: HashMap::new(), hasher: Hasher::new(MAX_QUEUED, SHARE), newest: None }
    }

    pub fn get(&self, key: &K) -> Option<&str> {
        if let State::Hashed { hash, .. } = self.states.get(key)? { Some(hash) } else { None }
    }

    /// Forgets a hash if its file may have been written under the same key. Says whether none such is
    /// left, nor on its way.
    #[cfg_attr(windows, allow(dead_code))]
    pub fn doubt(&mut self, key: &K) -> bool {
        match self.states.get(key) {
            Some(State::Queued) => return false,
            Some(State::Hashed { may_go_stale: true, .. }) => _ = self.states.remove(key),
            _ => {}
        }
        true
    }

    /// Queues a file, unless it has been. `find` gives the means to open it, and must not block.
    pub fn want<F>(&mut self, key: &K, device: u64, find: impl FnOnce() -> Option<F>)
    where
        F: FnOnce() -> io::Result<File> + Send + 'static,
    {
        let is_due = |it: &State| matches!(it, State::Failed(at) if at.elapsed() > RETRY_AFTER);
        if self.states.get(key).is_none_or(is_due)
            && let Some(open) = find()
            && self.hasher.add(key.clone(), device, |reader| hashed(&open().ok()?, reader))
        {
            self.states.insert(key.clone(), State::Queued);
            self.newest = Some(key.clone());
        }
    }

    /// Takes the hashes that are ready, and waits this long for the newly wanted ones.
    pub fn collect(&mut self, wait: Duration) {
        let until = Instant::now() + wait;
        while let Some((key, state)) =
            self.hasher.next(if self.newest.is_some() { until } else { Instant::now() })
        {
            self.newest.take_if(|it| *it == key);
            self.states.insert(key, state.unwrap_or_else(|| State::Failed(Instant::now())));
        }
        self.newest = None;
    }

    /// Forgets the programs that are no longer `running`, once they are many.
    pub fn tidy<'a>(&mut self, running: impl Iterator<Item = &'a K>) {
        if self.states.len() > running.size_hint().1.unwrap_or(0) + MAX_KEPT {
            self.states = running.filter_map(|it| self.states.remove_entry(it)).collect();
        }
    }
}

fn hashed(file: &File, reader: &Reader) -> Option<State> {
    let hash = hex::encode(reader.sha256(file).ok()?);
    Some(State::Hashed { hash, may_go_stale: may_hide_writes(file) })
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::hasher::MAX_FILE_BYTES;

    #[test]
    fn a_file_that_hangs_holds_up_no_reading_and_is_read_only_once() {
        let (mut hashes, (release, released)) = (ProgramHashes::new(), mpsc::channel::<()>());
        hashes
            .want(&1, 0, || Some(move || released.recv().map(|()| tempfile::tempfile()).unwrap()));
        hashes.collect(Duration::from_millis(10));
        hashes.collect(Duration::from_secs(3600));
        assert_eq!(hashes.get(&1), None);
        release.send(()).unwrap();
        let too_large =
            || tempfile::tempfile().inspect(|it| it.set_len(MAX_FILE_BYTES + 1).unwrap());
        [1, 2].iter().for_each(|key| hashes.want(key, 0, || Some(too_large)));
        hashes.collect(Duration::from_secs(3600));
        assert!(
            hashes.get(&1).unwrap().starts_with("e3b0c44298fc1c14") && hashes.get(&2).is_none()
        );
    }
}
