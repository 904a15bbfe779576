//! The file that says which sweeps are over, so that a restart does not forget them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use tallyproof_daemon::saver::Saver;
use tallyproof_protocol::Relay;

const SAVE_EVERY: Duration = Duration::from_secs(1);

/// Another thread writes it, so that no datagram waits for the disk.
pub struct WindowFile {
    path: PathBuf,
    to_write: mpsc::SyncSender<Vec<u8>>,
    saved: Vec<u8>,
    save_at: Instant,
}

impl WindowFile {
    pub fn restore(data_dir: &Path, relay: &mut Relay) -> io::Result<Self> {
        let path = data_dir.join("replay-window");
        let saved = fs::read(&path).unwrap_or_default();
        relay.restore_replay_window(&saved);
        let ((to_write, windows), target) = (mpsc::sync_channel::<Vec<u8>>(1), path.clone());
        thread::Builder::new().name("window".into()).spawn(move || {
            windows.iter().for_each(|window| _ = write(&target, &window));
        })?;
        Ok(Self { path, to_write, saved, save_at: Instant::now() })
    }

    pub fn update(&mut self, relay: &Relay) {
        if Instant::now() >= self.save_at {
            self.save_at = Instant::now() + SAVE_EVERY;
            let window = relay.replay_window();
            if window != self.saved && self.to_write.try_send(window.clone()).is_ok() {
                self.saved = window;
            }
        }
    }

    pub fn close(self, relay: &Relay, saver: &Saver) {
        saver.save(&self.path, relay.replay_window(), |path, window| {
            write(path, window).with_context(|| format!("cannot write {}", path.display()))
        });
    }
}

/// In place, so that a kill never leaves it empty.
fn write(path: &Path, window: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(window)?;
    file.set_len(window.len() as u64)
}
