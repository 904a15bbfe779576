//! Writing files on another thread, so that a disk that hangs keeps no host out of a count.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::Result;

/// How long a service that is stopping waits for its files.
pub const LAST_WAIT: Duration = Duration::from_secs(3);

type Write = fn(&Path, &[u8]) -> Result<()>;

/// Writes one file at a time. By default, its thread runs only while there is something to write.
#[derive(Clone, Default)]
pub struct Saver(Arc<(Mutex<Queue>, Condvar)>);

#[derive(Default)]
struct Queue {
    /// Only the latest contents of each file.
    waiting: VecDeque<(PathBuf, Vec<u8>, Write)>,
    has_thread: bool,
    is_writing: bool,
    /// How long the thread waits for another file before it ends.
    linger: Duration,
}

impl Saver {
    /// For a service that saves every second, and would otherwise start a thread as often.
    pub fn lingering() -> Self {
        let saver = Self::default();
        saver.queue().linger = Duration::from_secs(60);
        saver
    }

    /// Returns at once. A failure is logged.
    pub fn save(&self, path: &Path, bytes: Vec<u8>, write: Write) {
        let mut queue = self.queue();
        queue.waiting.retain(|it| it.0 != path);
        queue.waiting.push_back((path.into(), bytes, write));
        self.0.1.notify_all();
        if !queue.has_thread {
            let saver = self.clone();
            match thread::Builder::new().name("save".into()).spawn(move || saver.run()) {
                Ok(_) => queue.has_thread = true,
                Err(error) => tracing::warn!("cannot write {}: {error}", path.display()),
            }
        }
    }

    /// Waits until every write has ended, or for `longest`. Returns whether they have.
    pub fn wait(&self, longest: Duration) -> bool {
        let is_busy = |it: &mut Queue| it.is_writing || !it.waiting.is_empty();
        let waited = self.0.1.wait_timeout_while(self.queue(), longest, is_busy);
        !waited.unwrap_or_else(PoisonError::into_inner).1.timed_out()
    }

    fn run(&self) {
        while let Some((path, bytes, write)) = self.next() {
            write(&path, &bytes).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    }

    fn next(&self) -> Option<(PathBuf, Vec<u8>, Write)> {
        let mut queue = self.queue();
        queue.is_writing = false;
        self.0.1.notify_all();
        let linger = queue.linger;
        let waited = self.0.1.wait_timeout_while(queue, linger, |it| it.waiting.is_empty());
        let mut queue = waited.unwrap_or_else(PoisonError::into_inner).0;
        let next = queue.waiting.pop_front();
        (queue.has_thread, queue.is_writing) = (next.is_some(), next.is_some());
        next
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_has_hung_gets_the_latest_of_each_file() {
        static DISK: Mutex<Vec<u8>> = Mutex::new(Vec::new());
        let (saver, hung) = (Saver::default(), DISK.lock().unwrap());
        for (file, byte) in [("a", 1), ("b", 2), ("c", 3), ("b", 4)] {
            saver.save(file.as_ref(), vec![byte], |_, bytes| {
                DISK.lock().unwrap().extend(bytes);
                Ok(())
            });
        }
        assert!(!saver.wait(Duration::from_millis(1)));
        drop(hung);
        assert!(saver.wait(Duration::from_secs(90)));
        assert_eq!(*DISK.lock().unwrap(), [1, 3, 4]);
    }

    #[test]
    fn a_lingering_thread_writes_later_files_and_holds_up_no_wait() {
        static WRITERS: Mutex<Vec<thread::ThreadId>> = Mutex::new(Vec::new());
        let saver = Saver::lingering();
        for _ in 0..3 {
            saver.save("a".as_ref(), Vec::new(), |_, _| {
                WRITERS.lock().unwrap().push(thread::current().id());
                Ok(())
            });
            assert!(saver.wait(Duration::from_secs(30)));
        }
        let writers = WRITERS.lock().unwrap();
        assert_eq!(*writers, [writers[0]; 3]);
    }
}
