//! What the reader of a log keeps across a restart, since rotation deletes the lines that said it.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use anyhow::{Result, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Another thread writes, so a stalled disk holds up nothing but dropping this.
pub struct Saved {
    path: Option<PathBuf>,
    writer: Option<JoinHandle<Result<()>>>,
    /// The latest state that came while the writer was busy.
    waiting: Option<Vec<u8>>,
    has_failed: bool,
}

impl Saved {
    pub fn new(data_dir: Option<&Path>, name: &str) -> Self {
        let path = data_dir.map(|it| it.join(name));
        Self { path, writer: None, waiting: None, has_failed: false }
    }

    pub fn load<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(&fs::read(self.path.as_ref()?).ok()?).ok()
    }

    /// Writes `state` if that `is_due`, or if the last try failed.
    pub fn keep(&mut self, state: &impl Serialize, is_due: bool) {
        if self.writer.as_ref().is_some_and(JoinHandle::is_finished) {
            self.wait();
        }
        if self.path.is_some() && (is_due || self.has_failed) {
            self.waiting = serde_json::to_vec(state).map_err(|it| self.note(Err(it.into()))).ok();
        }
        self.write_if_free();
    }

    fn write_if_free(&mut self) {
        let json = self.waiting.take_if(|_| self.writer.is_none());
        let Some((json, path)) = json.zip(self.path.clone()) else { return };
        let write = move || tallyproof_files::write_secret(&path, &json);
        match thread::Builder::new().name("saving".into()).spawn(write) {
            Ok(writer) => self.writer = Some(writer),
            Err(error) => self.note(Err(error.into())),
        }
    }

    fn wait(&mut self) {
        if let Some(writer) = self.writer.take() {
            self.note(writer.join().unwrap_or_else(|_| Err(anyhow!("saving panicked"))));
        }
    }

    fn note(&mut self, saved: Result<()>) {
        if let (Err(error), false) = (&saved, self.has_failed) {
            tracing::warn!("{error:#}");
        }
        self.has_failed = saved.is_err();
    }
}

impl Drop for Saved {
    fn drop(&mut self) {
        self.wait();
        self.write_if_free();
        self.wait();
    }
}
