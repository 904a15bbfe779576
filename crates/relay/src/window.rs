//! The file that says which sweeps are over, so that a restart does not forget them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use tallyproof_daemon::saver::Saver;
use tallyproof_protocol::Relay;

const SAVE_EVERY: Duration = Duration::from_secs(1);

pub struct WindowFile {
    path: PathBuf,
    saved: Vec<u8>,
    save_at: Instant,
}

impl WindowFile {
    pub fn restore(data_dir: &Path, relay: &mut Relay) -> Self {
        let path = data_dir.join("replay-window");
        let saved = fs::read(&path).unwrap_or_default();
        relay.restore_replay_window(&saved);
        Self { path, saved, save_at: Instant::now() }
    }

    pub fn update(&mut self, relay: &Relay, saver: &Saver) {
        if Instant::now() >= self.save_at {
            self.save_at = Instant::now() + SAVE_EVERY;
            let window = relay.replay_window();
            if window != self.saved {
                // A failure would be logged every second.
                saver.save(&self.path, window.clone(), |path, it| write(path, it).or(Ok(())));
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
    // Truncating costs more than the write, and a window seldom shrinks.
    match file.metadata()?.len() > window.len() as u64 {
        true => file.set_len(window.len() as u64),
        false => Ok(()),
    }
}
