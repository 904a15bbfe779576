//! What the reader of a log keeps across a restart, since rotation deletes the lines that said it.

use std::fs;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub struct Saved {
    path: Option<PathBuf>,
    has_failed: bool,
}

impl Saved {
    pub fn new(data_dir: Option<&Path>, name: &str) -> Self {
        Self { path: data_dir.map(|it| it.join(name)), has_failed: false }
    }

    pub fn load<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(&fs::read(self.path.as_ref()?).ok()?).ok()
    }

    /// Writes `state` if that `is_due`, or if the last try failed.
    pub fn keep(&mut self, state: &impl Serialize, is_due: bool) {
        let Some(path) = self.path.as_ref().filter(|_| is_due || self.has_failed) else { return };
        let json = serde_json::to_vec(state).map_err(Into::into);
        let saved = json.and_then(|json| tallyproof_files::write_secret(path, &json));
        if let (Err(error), false) = (&saved, self.has_failed) {
            tracing::warn!("{error:#}");
        }
        self.has_failed = saved.is_err();
    }
}
