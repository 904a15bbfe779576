//! The file that says which sweeps an agent has evaluated, so that neither a restart nor a power cut
//! forgets them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result};

use crate::platform::{open_private, overwrite};

/// The file has at least this much to spare, so that a full disk does not block a write.
const SPARE_BYTES: usize = 2048;

/// The file is overwritten in place, so a killed process leaves each run's part either old or new.
/// Another thread syncs it.
pub struct WindowFile {
    path: PathBuf,
    file: File,
    saved: Vec<u8>,
    /// The length of the file, whose end is zeros.
    length: usize,
    is_failing: bool,
    /// How many writes there have been, and how many of them are on the disk.
    written: u64,
    synced: Arc<AtomicU64>,
    to_sync: mpsc::Sender<u64>,
}

impl WindowFile {
    /// `on_synced` is called after each sync.
    pub fn open(data_dir: &Path, on_synced: impl Fn() + Send + 'static) -> Result<Self> {
        Self::open_with(data_dir, File::sync_data, on_synced)
    }

    pub fn open_with(
        data_dir: &Path,
        sync: impl Fn(&File) -> io::Result<()> + Send + 'static,
        on_synced: impl Fn() + Send + 'static,
    ) -> Result<Self> {
        let path = data_dir.join("replay-window");
        let open = || -> io::Result<_> {
            fs::create_dir_all(data_dir)?;
            let (file, mut saved) = (open_private(&path)?, Vec::new());
            (&file).read_to_end(&mut saved)?;
            saved.resize(saved.len().max(2 * SPARE_BYTES), 0);
            overwrite(&file, &saved)?;

            let (synced, (to_sync, writes)) = (Arc::<AtomicU64>::default(), mpsc::channel());
            let (done, copy, directory) =
                (Arc::clone(&synced), file.try_clone()?, data_dir.to_owned());
            thread::Builder::new().name("window".into()).spawn(move || {
                // The file may be new. Not every system can sync a directory.
                _ = File::open(directory).and_then(|it| it.sync_all());
                while let Ok(first) = writes.recv() {
                    let last = writes.try_iter().last().unwrap_or(first);
                    if sync(&copy).is_ok() {
                        done.store(last, Ordering::Release);
                        on_synced();
                    }
                }
            })?;
            let (path, length) = (path.clone(), saved.len());
            Ok(Self { path, file, saved, length, is_failing: false, written: 0, synced, to_sync })
        };
        open().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn saved(&self) -> &[u8] {
        &self.saved
    }

    /// Returns whether the file now holds `window`.
    pub fn save(&mut self, window: Vec<u8>) -> bool {
        if self.saved == window {
            return true;
        }
        let write_up_to = |length| {
            let mut padded = window.clone();
            padded.resize(length, 0);
            overwrite(&self.file, &padded).map(|()| length)
        };
        let needed = self.length.max(window.len());
        let roomy = needed.max((window.len() + SPARE_BYTES).next_multiple_of(SPARE_BYTES));
        let written = write_up_to(roomy).or_else(|_| write_up_to(needed));
        match &written {
            &Ok(length) => {
                (self.saved, self.length, self.written) = (window, length, self.written + 1);
                _ = self.to_sync.send(self.written);
            }
            Err(_) if self.is_failing => {}
            Err(error) => {
                tracing::error!("silent until it can write {}: {error}", self.path.display());
            }
        }
        self.is_failing = written.is_err();
        written.is_ok()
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
