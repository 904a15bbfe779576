//! The SHA-256 of running programs.
//!
//! Processes may be only seconds old, and a program may be huge or on a server that hangs. So a
//! thread of its own reads each file once, and a process has no hash until then.

use std::collections::HashMap;
use std::fs::File;
use std::hash::Hash;
use std::io::{self, Read};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use sha2::{Digest, Sha256};

/// How long a reading waits for new programs' hashes. With more, it could go stale before the next.
pub const USUAL_WAIT: Duration = Duration::from_millis(300);
/// The same for a reading that no other follows.
pub const ONLY_WAIT: Duration = Duration::from_secs(10);
const MAX_FILE_BYTES: u64 = 2 << 30;
/// Each may hold a file descriptor.
const MAX_QUEUED: usize = 256;
/// Up to this many hashes outlive their processes, for the programs that run again and again.
const MAX_KEPT: usize = 512;
const RETRY_AFTER: Duration = Duration::from_secs(60);
/// Beyond a first burst, hashing takes one part in this many of the time.
const SHARE: u32 = 20;
const BURST: Duration = Duration::from_secs(20);

type Open = Box<dyn FnOnce() -> io::Result<File> + Send>;

/// `K` tells a file, as it is now, from every other.
pub struct ProgramHashes<K> {
    states: HashMap<K, State>,
    jobs: SyncSender<(K, Open)>,
    results: Receiver<(K, State)>,
    /// The last file that was queued since the last wait.
    newest: Option<K>,
}

enum State {
    Queued,
    Hashed(String),
    Failed(Instant),
}

impl<K: Clone + Eq + Hash + Send + 'static> ProgramHashes<K> {
    pub fn new() -> Self {
        let (jobs, queue) = mpsc::sync_channel::<(K, Open)>(MAX_QUEUED);
        let (done, results) = mpsc::channel();
        let work = move || {
            let mut rested_at = Instant::now();
            queue.into_iter().try_for_each(|(key, open)| {
                let began = Instant::now();
                let hash = open().and_then(sha256);
                done.send((key, hash.map_or(State::Failed(began), State::Hashed))).ok()?;
                rested_at = rested_at.max(began) + began.elapsed().min(BURST) * SHARE;
                thread::sleep(rested_at.saturating_duration_since(Instant::now() + BURST * SHARE));
                Some(())
            })
        };
        if let Err(error) = thread::Builder::new().name("programs".into()).spawn(work) {
            tracing::warn!("no process will have a `sha256`: {error}");
        }
        Self { states: HashMap::new(), jobs, results, newest: None }
    }

    pub fn get(&self, key: &K) -> Option<&str> {
        if let State::Hashed(hash) = self.states.get(key)? { Some(hash) } else { None }
    }

    /// Queues a file, unless it has been. `find` gives the means to open it, and must not block.
    pub fn want<F>(&mut self, key: &K, find: impl FnOnce() -> Option<F>)
    where
        F: FnOnce() -> io::Result<File> + Send + 'static,
    {
        let is_due = |it: &State| matches!(it, State::Failed(at) if at.elapsed() > RETRY_AFTER);
        if self.states.get(key).is_none_or(is_due)
            && let Some(open) = find()
            && self.jobs.try_send((key.clone(), Box::new(open))).is_ok()
        {
            self.states.insert(key.clone(), State::Queued);
            self.newest = Some(key.clone());
        }
    }

    /// Takes the hashes that are ready, and waits this long for the newly wanted ones.
    pub fn collect(&mut self, wait: Duration) {
        let until = Instant::now() + wait;
        while self.newest.is_some()
            && let Ok((key, state)) =
                self.results.recv_timeout(until.saturating_duration_since(Instant::now()))
        {
            self.newest.take_if(|it| *it == key);
            self.states.insert(key, state);
        }
        self.newest = None;
        self.states.extend(self.results.try_iter());
    }

    /// Forgets the programs that are no longer `running`, once they are many.
    pub fn tidy<'a>(&mut self, running: impl Iterator<Item = &'a K>) {
        if self.states.len() > running.size_hint().1.unwrap_or(0) + MAX_KEPT {
            self.states = running.filter_map(|it| self.states.remove_entry(it)).collect();
        }
    }
}

fn sha256(file: File) -> io::Result<String> {
    if file.metadata()?.len() > MAX_FILE_BYTES {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let (mut file, mut hash, mut piece) = (file.take(MAX_FILE_BYTES), Sha256::new(), [0; 64 << 10]);
    loop {
        match file.read(&mut piece)? {
            0 => return Ok(hex::encode(hash.finalize())),
            length => hash.update(&piece[..length]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_hangs_holds_up_no_reading_and_is_read_only_once() {
        let (mut hashes, (release, released)) = (ProgramHashes::new(), mpsc::channel::<()>());
        hashes.want(&1, || Some(move || released.recv().map(|()| tempfile::tempfile()).unwrap()));
        hashes.collect(Duration::from_millis(10));
        hashes.collect(Duration::from_secs(3600));
        assert_eq!(hashes.get(&1), None);
        release.send(()).unwrap();
        let too_large =
            || tempfile::tempfile().inspect(|it| it.set_len(MAX_FILE_BYTES + 1).unwrap());
        [1, 2].iter().for_each(|key| hashes.want(key, || Some(too_large)));
        hashes.collect(Duration::from_secs(3600));
        assert!(
            hashes.get(&1).unwrap().starts_with("e3b0c44298fc1c14") && hashes.get(&2).is_none()
        );
    }
}
