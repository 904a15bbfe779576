//! The `[facts.indicators]` table of an agent's config. Nothing that is published can change it.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::platform;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// When false, nothing is fetched or scanned.
    pub enabled: bool,
    /// The files under these are read, for YARA rules and hashes. A name that is `*` stands for
    /// every name in its directory.
    pub paths: Vec<PathBuf>,
    /// An indicator may ask whether a path exists under these.
    pub name_paths: Vec<PathBuf>,
    /// Patterns for the files and directories that are left alone.
    pub exclude: Vec<String>,
    /// Larger files are read in pieces.
    pub max_file_bytes: u64,
    /// Of one core, on average.
    pub cpu_percent: u8,
    pub max_memory_bytes: u64,
    /// For one scan for one indicator. The next scan skips the files that this one cleared.
    pub time_limit_s: u32,
    /// The pause between one scan for an indicator and the next.
    pub interval_s: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            enabled: true,
            paths: platform::default_paths(),
            name_paths: vec![platform::top_directory()],
            exclude: Vec::new(),
            max_file_bytes: 64 << 20,
            cpu_percent: 25,
            max_memory_bytes: 512 << 20,
            time_limit_s: 300,
            interval_s: 600,
        }
    }
}

impl Limits {
    pub fn check(&self) -> Result<()> {
        ensure!((1..=100).contains(&self.cpu_percent), "`cpu_percent` must be from 1 to 100");
        ensure!(self.time_limit_s > 0, "`time_limit_s` must be at least 1");
        ensure!(self.interval_s > 0, "`interval_s` must be at least 1");
        ensure!(
            self.max_memory_bytes / 2 >= self.max_file_bytes,
            "`max_memory_bytes` must be at least twice `max_file_bytes`"
        );
        self.exclusions().map(drop)
    }

    pub(crate) fn exclusions(&self) -> Result<Vec<glob::Pattern>> {
        let pattern = |text: &String| {
            glob::Pattern::new(text).with_context(|| format!("{text:?} in `exclude`"))
        };
        self.exclude.iter().map(pattern).collect()
    }
}
