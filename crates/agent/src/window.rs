//! The file that says which sweeps an agent has evaluated, so that neither a restart nor a power cut
//! forgets them.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use crate::platform::{open_private, overwrite};

/// The file has at least this much to spare, so that a full disk does not block a write.
const SPARE_BYTES: usize = 2048;

/// A write that takes longer is not waited for, nor is the next.
pub const LONGEST_WRITE: Duration = Duration::from_millis(250);

/// The file is overwritten in place, so a killed process leaves each run's part either old or new.
/// One thread writes it and another syncs it, so that no disk keeps the host out of a count.
pub struct WindowFile {
    saved: Vec<u8>,
    /// How many writes there have been, and how many of them are on the disk.
    written: u64,
    synced: Arc<AtomicU64>,
    /// The latest window that the writer has yet to take.
    next: Arc<Mutex<Option<Write>>>,
    wake_writer: mpsc::SyncSender<()>,
    progress: mpsc::Receiver<Progress>,
    is_writing: bool,
    is_slow: bool,
    longest_write: Duration,
}

/// Its number, and the window.
type Write = (u64, Vec<u8>);

enum Progress {
    Began,
    Ended { number: u64, took: Duration },
}

impl WindowFile {
    /// `on_synced` is called after each sync.
    pub fn open(
        data_dir: &Path,
        longest_write: Duration,
        on_synced: impl Fn() + Send + 'static,
    ) -> io::Result<Self> {
        Self::open_with(data_dir, longest_write, overwrite, File::sync_data, on_synced)
    }

    pub fn open_with(
        data_dir: &Path,
        longest_write: Duration,
        write: impl Fn(&File, &[u8]) -> io::Result<()> + Send + 'static,
        sync: impl Fn(&File) -> io::Result<()> + Send + 'static,
        on_synced: impl Fn() + Send + 'static,
    ) -> io::Result<Self> {
        let (path, directory) = (data_dir.join("replay-window"), data_dir.to_owned());
        let saved = fs::read(&path).unwrap_or_default();

        let (synced, (to_sync, writes)) = (Arc::<AtomicU64>::default(), mpsc::channel());
        let done = Arc::clone(&synced);
        thread::Builder::new().name("sync".into()).spawn(move || {
            let mut directory = Some(directory);
            while let Ok(first) = writes.recv() {
                let (last, file): (u64, Arc<File>) = writes.try_iter().last().unwrap_or(first);
                // The file may be new. Not every system can sync a directory.
                _ = directory.take().map(|it| File::open(it)?.sync_all());
                if sync(&file).is_ok() {
                    done.store(last, Ordering::Release);
                    on_synced();
                }
            }
        })?;

        let ((wake_writer, wakes), (tell, progress)) = (mpsc::sync_channel(1), mpsc::channel());
        let mut writer = Writer { path, file: None, length: saved.len(), is_failing: false };
        let next = Arc::<Mutex<Option<_>>>::default();
        let latest = Arc::clone(&next);
        let take = move |()| latest.lock().unwrap_or_else(PoisonError::into_inner).take();
        // Takes its room on the disk before it is needed.
        let first = (0, saved.clone());
        thread::Builder::new().name("window".into()).spawn(move || {
            for (number, window) in [first].into_iter().chain(wakes.iter().filter_map(take)) {
                _ = tell.send(Progress::Began);
                let start = Instant::now();
                let file = writer.write(window, &write);
                _ = tell.send(Progress::Ended { number, took: start.elapsed() });
                _ = file.filter(|_| number > 0).map(|file| to_sync.send((number, file)));
            }
        })?;
        let (written, is_writing, is_slow) = Default::default();
        let mut window = Self {
            saved,
            written,
            synced,
            next,
            wake_writer,
            progress,
            is_writing,
            is_slow,
            longest_write,
        };
        window.await_write();
        Ok(window)
    }

    pub fn saved(&self) -> &[u8] {
        &self.saved
    }

    /// Returns once the file holds `window`, unless the disk has failed or is slow. A slow one gets
    /// the latest window as soon as it is free.
    pub fn save(&mut self, window: Vec<u8>) {
        if self.saved != window {
            self.written += 1;
            let next = Some((self.written, window.clone()));
            *self.next.lock().unwrap_or_else(PoisonError::into_inner) = next;
            _ = self.wake_writer.try_send(());
            self.saved = window;
            self.await_write();
        }
    }

    /// The wait starts with the write, so that a busy CPU does not pass for a slow disk.
    fn await_write(&mut self) {
        loop {
            let progress = match (self.is_slow, self.is_writing) {
                (true, _) => self.progress.try_recv().ok(),
                (false, true) => self.progress.recv_timeout(self.longest_write).ok(),
                (false, false) => self.progress.recv().ok(),
            };
            self.is_slow |= progress.is_none();
            match progress {
                Some(Progress::Began) => self.is_writing = true,
                Some(Progress::Ended { number, took }) => {
                    (self.is_writing, self.is_slow) = (false, took > self.longest_write);
                    if number == self.written {
                        return;
                    }
                }
                None => return,
            }
        }
    }

    /// The number of the latest write.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// The number of the latest write that would outlast a power cut.
    pub fn synced(&self) -> u64 {
        self.synced.load(Ordering::Acquire)
    }
}

struct Writer {
    path: PathBuf,
    file: Option<Arc<File>>,
    /// The length of the file, whose end is zeros.
    length: usize,
    is_failing: bool,
}

impl Writer {
    /// Returns the file, if it now holds `window`.
    fn write(
        &mut self,
        mut window: Vec<u8>,
        write: impl Fn(&File, &[u8]) -> io::Result<()>,
    ) -> Option<Arc<File>> {
        let used = window.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1);
        let needed = self.length.max(window.len());
        window.resize(needed.max((used + SPARE_BYTES).next_multiple_of(SPARE_BYTES)), 0);
        let written = self.open().and_then(|file| {
            let up_to = |length| write(&file, &window[..length]).map(|()| length);
            self.length = up_to(window.len()).or_else(|_| up_to(needed))?;
            Ok(file)
        });
        if let (Err(error), false) = (&written, self.is_failing) {
            let path = self.path.display();
            tracing::error!("cannot write {path}, so a restart will forget sweeps: {error}");
        }
        self.is_failing = written.is_err();
        self.file = written.ok();
        self.file.clone()
    }

    fn open(&self) -> io::Result<Arc<File>> {
        if let Some(file) = &self.file {
            return Ok(Arc::clone(file));
        }
        self.path.parent().map_or(Ok(()), fs::create_dir_all)?;
        open_private(&self.path).map(Arc::new)
    }
}
