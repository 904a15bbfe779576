//! The file that says which sweeps an agent has evaluated, so that a restart does not forget them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::platform::{open_private, overwrite};

/// Larger than any replay window. Bytes after the window are ignored when it is restored.
const FILE_BYTES: usize = 4096;

/// The file is one page, overwritten in place without fsync. So a killed process leaves either the
/// old window or the new one, a full disk does not block the write, and replies do not wait for the
/// disk.
pub struct WindowFile {
    path: PathBuf,
    file: File,
    saved: Vec<u8>,
    is_failing: bool,
}

impl WindowFile {
    pub fn open(data_dir: &Path) -> Result<Self> {
        let path = data_dir.join("replay-window");
        let open = || -> io::Result<_> {
            fs::create_dir_all(data_dir)?;
            let file = open_private(&path)?;
            let mut saved = Vec::new();
            (&file).take(FILE_BYTES as u64).read_to_end(&mut saved)?;
            saved.resize(FILE_BYTES, 0);
            overwrite(&file, &saved)?;
            Ok((file, saved))
        };
        let (file, saved) = open().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { path, file, saved, is_failing: false })
    }

    pub fn saved(&self) -> &[u8] {
        &self.saved
    }

    /// Returns whether the file now holds `window`.
    pub fn save(&mut self, window: Vec<u8>) -> bool {
        if self.saved == window {
            return true;
        }
        let written = overwrite(&self.file, &window);
        match &written {
            Ok(()) => self.saved = window,
            Err(_) if self.is_failing => {}
            Err(error) => {
                tracing::error!("silent until it can write {}: {error}", self.path.display());
            }
        }
        self.is_failing = written.is_err();
        written.is_ok()
    }
}
