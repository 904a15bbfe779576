//! Hashes programs in the background, for `processes` and for the recorder.
//!
//! One thread does the work. If that waits for a file system, another takes over, so a file that hangs
//! costs only itself. A device that holds up two threads gets no more.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use sha2::{Digest, Sha256};

pub const MAX_FILE_BYTES: u64 = 2 << 30;
/// A thread that has read nothing for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(1);
const MAX_STUCK_ON_A_DEVICE: usize = 2;
const MAX_THREADS: usize = 32;
/// How long it may work before it keeps to its share of the time.
const BURST: Duration = Duration::from_secs(20);
const UNPOISONED: &str = "nothing panics while holding the threads";

/// Each job has a key `K`, and may give an `R`.
pub struct Hasher<K, R> {
    jobs: SyncSender<Job<K, R>>,
    results: Receiver<(K, Option<R>)>,
    shared: Arc<Shared<K, R>>,
}

/// What a job reads its file with.
#[derive(Default)]
pub struct Reader {
    /// For each thread that is at work, the device, and when it last got on.
    threads: Mutex<HashMap<ThreadId, Option<(u64, Instant)>>>,
}

type Work<R> = Box<dyn FnOnce(&Reader) -> Option<R> + Send>;

struct Job<K, R> {
    key: K,
    device: u64,
    work: Work<R>,
}

struct Shared<K, R> {
    queue: Mutex<Receiver<Job<K, R>>>,
    done: Sender<(K, Option<R>)>,
    reader: Reader,
    share: u32,
}

impl<K: Send + 'static, R: Send + 'static> Hasher<K, R> {
    /// Beyond a first burst, it works for one part in `share` of the time.
    pub fn new(max_queued: usize, share: u32) -> Self {
        let ((jobs, queue), (done, results)) = (mpsc::sync_channel(max_queued), mpsc::channel());
        let shared = Shared { queue: queue.into(), done, reader: Reader::default(), share };
        Self { jobs, results, shared: shared.into() }
    }

    /// Returns whether there was room for the job.
    pub fn add(
        &self,
        key: K,
        device: u64,
        work: impl FnOnce(&Reader) -> Option<R> + Send + 'static,
    ) -> bool {
        self.keep_going();
        self.jobs.try_send(Job { key, device, work: Box::new(work) }).is_ok()
    }

    /// The next job that has ended, if one does `until` then.
    pub fn next(&self, until: Instant) -> Option<(K, Option<R>)> {
        loop {
            self.keep_going();
            let left = until.saturating_duration_since(Instant::now());
            let result = self.results.recv_timeout(left.min(STUCK_AFTER)).ok();
            if result.is_some() || left <= STUCK_AFTER {
                return result;
            }
        }
    }

    fn keep_going(&self) {
        let mut threads = self.shared.reader.threads();
        if threads.len() < MAX_THREADS && threads.values().all(|it| stuck_on(it).is_some()) {
            let shared = self.shared.clone();
            let thread = thread::Builder::new().name("hashes".into()).spawn(move || shared.work());
            // After a failure, the next call tries again.
            threads.extend(thread.map(|it| (it.thread().id(), None)));
        }
    }
}

fn stuck_on(thread: &Option<(u64, Instant)>) -> Option<u64> {
    thread.filter(|it| it.1.elapsed() > STUCK_AFTER).map(|it| it.0)
}

impl<K, R> Shared<K, R> {
    fn work(&self) -> Option<()> {
        let (id, mut rested_at) = (thread::current().id(), Instant::now());
        loop {
            let Job { key, device, work } = self.queue.lock().expect(UNPOISONED).recv().ok()?;
            let (began, mut threads) = (Instant::now(), self.reader.threads());
            let stuck = threads.values().filter(|it| stuck_on(it) == Some(device)).count();
            threads.insert(id, Some((device, began)));
            drop(threads);
            let result = (stuck < MAX_STUCK_ON_A_DEVICE).then(|| work(&self.reader)).flatten();
            self.done.send((key, result)).ok()?;

            let mut threads = self.reader.threads();
            threads.remove(&id);
            // It ends if another has taken over.
            threads.values().all(|it| stuck_on(it).is_some()).then(|| threads.insert(id, None))?;
            drop(threads);
            rested_at = rested_at.max(began) + began.elapsed().min(BURST) * self.share;
            thread::sleep(rested_at.saturating_duration_since(Instant::now() + BURST * self.share));
        }
    }
}

impl Reader {
    pub fn sha256(&self, file: &File) -> io::Result<[u8; 32]> {
        if file.metadata()?.len() > MAX_FILE_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let (mut file, mut hash, mut piece) =
            (file.take(MAX_FILE_BYTES), Sha256::new(), [0; 64 << 10]);
        loop {
            match file.read(&mut piece)? {
                0 => return Ok(hash.finalize().into()),
                length => hash.update(&piece[..length]),
            }
            if let Some(Some((_, got_on_at))) = self.threads().get_mut(&thread::current().id()) {
                *got_on_at = Instant::now();
            }
        }
    }

    fn threads(&self) -> MutexGuard<'_, HashMap<ThreadId, Option<(u64, Instant)>>> {
        self.threads.lock().expect(UNPOISONED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_hangs_costs_only_itself_and_a_device_that_hangs_only_two_threads() {
        let hasher = Hasher::new(16, 1);
        let jobs = [(7, true), (7, false), (7, true), (7, true), (7, true), (8, false)];
        let _releases = Vec::from_iter((0..).zip(jobs).map(|(key, (device, hangs))| {
            let (release, released) = mpsc::channel::<()>();
            assert!(hasher.add(key, device, move |_| released.recv().err().map(drop)));
            hangs.then_some(release)
        }));
        let until = Instant::now() + Duration::from_secs(120);
        let mut ended = [(); 4].map(|()| hasher.next(until).unwrap());
        ended.sort();
        assert_eq!(ended, [(1, Some(())), (3, None), (4, None), (5, Some(()))]);
    }
}
