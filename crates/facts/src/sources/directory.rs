//! Facts that other programs drop in a directory, as JSON objects.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde_json::Value;
use tallyproof_files as files;

use super::{Reader, cannot_read};
use crate::Facts;
use crate::stamp::Stamp;

/// The size limit for all the files together.
const MAX_BYTES: usize = 1 << 20;
/// The member with which a file says when its facts go stale.
const EXPIRY: &str = "expires_at";

pub struct Directory {
    path: PathBuf,
    last: Option<Loaded>,
}

struct Loaded {
    stamp: Stamp,
    next_expiry: Timestamp,
    facts: Facts,
}

impl Directory {
    pub fn new(path: PathBuf) -> Self {
        Self { path, last: None }
    }
}

impl Reader for Directory {
    fn read(&mut self) -> Result<Facts> {
        let files = json_files(&self.path).with_context(cannot_read(&self.path))?;
        let (stamp, now) = (Stamp::of(&files), Timestamp::now());
        let unchanged = self.last.take().filter(|it| it.stamp == stamp && now < it.next_expiry);
        let loaded = self.last.insert(unchanged.unwrap_or_else(|| load(&files, stamp, now)));
        Ok(loaded.facts.clone())
    }
}

fn json_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut files = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    // Take regular files only, because opening a named pipe would block forever. A link that
    // cannot be followed stays, so that it counts as a file that cannot be read.
    files.retain(|path| {
        path.extension().is_some_and(|it| it.eq_ignore_ascii_case("json"))
            && path.metadata().ok().is_none_or(|it| it.is_file())
    });
    files.sort_by_cached_key(|it| (it.to_string_lossy().to_lowercase(), it.clone()));
    Ok(files)
}

/// If two files give the same name, the later file wins. So a later file that is expired or invalid
/// also takes away each fact that it may hold, or a default would pass for its value.
fn load(files: &[PathBuf], stamp: Stamp, now: Timestamp) -> Loaded {
    let (mut facts, mut next_expiry, mut bytes_left) = (Facts::new(), Timestamp::MAX, MAX_BYTES);
    for path in files {
        let bytes = match read(path, bytes_left) {
            Ok(bytes) => bytes,
            Err(error) => {
                tracing::warn!("no facts from {} or earlier files: {error:#}", path.display());
                facts.clear();
                continue;
            }
        };
        // What cannot be decoded may stand for anything.
        let text = files::text(&bytes);
        let shown = text.as_deref().unwrap_or_default().to_owned();
        match text.and_then(|it| parse(&it)).inspect(|_| bytes_left -= bytes.len()) {
            Ok((more, expiry)) if now < expiry => {
                facts.extend(more);
                next_expiry = next_expiry.min(expiry);
            }
            Ok((stale, expiry)) => {
                tracing::warn!("no facts from {}: it expired at {expiry}", path.display());
                facts.retain(|name, _| !stale.contains_key(name));
            }
            Err(error) if may_stand_for_anything(&shown) => {
                tracing::warn!("no facts from {} or earlier files: {error:#}", path.display());
                facts.clear();
            }
            Err(error) => {
                tracing::warn!("no facts from {}: {error:#}", path.display());
                facts.retain(|name, _| !shown.contains(name.as_str()));
            }
        }
    }
    Loaded { stamp, next_expiry, facts }
}

/// It is cut short, as on a full disk, or holds something like an error message in place of an
/// object. After a power cut, zeros may stand for what was not written.
fn may_stand_for_anything(text: &str) -> bool {
    !text.trim_ascii_start().starts_with('{')
        || text.contains('\0')
        || serde_json::from_str::<Value>(text).is_err_and(|it| it.is_eof())
}

fn read(path: &Path, bytes_left: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(bytes_left as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= bytes_left, "the files may hold {MAX_BYTES} bytes in all; shorten it");
    Ok(bytes)
}

fn parse(text: &str) -> Result<(Facts, Timestamp)> {
    let mut facts: serde_json::Map<_, _> =
        serde_json::from_str(text).context("it must be one JSON object")?;
    let expiry = facts.remove(EXPIRY).map(serde_json::from_value).transpose();
    let expiry = expiry.with_context(|| format!("write `{EXPIRY}` like 2027-01-31T12:00:00Z"))?;
    let facts = facts.into_iter().map(|(name, fact)| (name, fact.into())).collect();
    Ok((facts, expiry.unwrap_or(Timestamp::MAX)))
}
