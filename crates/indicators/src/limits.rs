//! The `[facts.indicators]` table of an agent's config. Nothing that is published can change it.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{Definition, platform};

/// A host reports this for each indicator.
const MAX_COVERS_BYTES: usize = 500;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// When false, nothing is fetched or scanned.
    pub enabled: bool,
    /// The files under these are read for YARA rules. A name that is `*` stands for every name in its
    /// directory.
    pub paths: Vec<PathBuf>,
    /// The files under these are hashed. See [`Self::hash_scope`] for the default.
    pub hash_paths: Option<Vec<PathBuf>>,
    /// Whether programs and libraries that run are read too, where their files have gone.
    pub running_programs: bool,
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

pub enum HashScope<'a> {
    /// And whatever else is under `paths`.
    EveryLocalDisk,
    Under(&'a [PathBuf]),
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            enabled: true,
            paths: platform::default_paths(),
            hash_paths: None,
            running_programs: true,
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
        for text in &self.exclude {
            glob::Pattern::new(text).with_context(|| format!("{text:?} in `exclude`"))?;
        }
        Ok(())
    }

    /// A host that has taken some default out of `paths` has asked not to be read there. So its
    /// hashes keep to `paths` too, unless `hash_paths` says otherwise.
    pub fn hash_scope(&self) -> HashScope<'_> {
        let is_kept = |default: &PathBuf| self.paths.iter().any(|it| default.starts_with(it));
        match &self.hash_paths {
            Some(paths) if *paths == [platform::top_directory()] => HashScope::EveryLocalDisk,
            Some(paths) => HashScope::Under(paths),
            None if platform::default_paths().iter().all(is_kept) => HashScope::EveryLocalDisk,
            None => HashScope::Under(&self.paths),
        }
    }

    /// Where this host looks for the indicator, and so what its `clean` covers.
    pub fn covers(&self, definition: &Definition) -> String {
        let places = [
            (!definition.hashes.is_empty()).then(|| format!("hashes {}", self.hashed())),
            definition.has_rules().then(|| format!("rules {}", under(&self.paths))),
            (!definition.paths.is_empty()).then(|| format!("paths {}", under(&self.name_paths))),
        ];
        self.less_what_is_left_out(places.into_iter().flatten(), definition.reads_contents())
    }

    /// Where this host looks for libraries.
    pub fn covers_for_libraries(&self) -> String {
        self.less_what_is_left_out([self.hashed()].into_iter(), true)
    }

    fn hashed(&self) -> String {
        match self.hash_scope() {
            HashScope::EveryLocalDisk => platform::EVERY_LOCAL_DISK.into(),
            HashScope::Under(paths) => under(paths),
        }
    }

    fn less_what_is_left_out(&self, places: impl Iterator<Item = String>, reads: bool) -> String {
        let has_programs = cfg!(target_os = "linux") && reads;
        let left_out = [
            (has_programs && !self.running_programs).then(|| "no running programs".into()),
            (!self.exclude.is_empty()).then(|| format!("not {}", self.exclude.join(", "))),
        ];
        let mut text = Vec::from_iter(places.chain(left_out.into_iter().flatten())).join("; ");
        if text.len() > MAX_COVERS_BYTES {
            text.replace_range(text.floor_char_boundary(MAX_COVERS_BYTES).., "…");
        }
        text
    }
}

fn under(paths: &[PathBuf]) -> String {
    format!("under {}", Vec::from_iter(paths.iter().map(|it| it.to_string_lossy())).join(", "))
}
