//! Reading and writing files, with errors that name the file.

pub mod config;

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use tallyproof_registry::{Bytes, SecretKey};

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces a file that anyone may read and that can be made again if a power cut loses it.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    replace(path, bytes, 0o644, false).with_context(|| format!("cannot write {}", path.display()))
}

/// Replaces a file that only its owner may read, and returns once it is on the disk.
pub fn write_secret(path: &Path, bytes: &[u8]) -> Result<()> {
    replace(path, bytes, 0o600, true).with_context(|| format!("cannot write {}", path.display()))
}

pub fn read_key(path: &Path) -> Result<SecretKey> {
    let seed: Bytes<32> = String::from_utf8_lossy(&read(path)?)
        .trim()
        .parse()
        .map_err(|error| anyhow!("{} is not a key: {error}", path.display()))?;
    Ok(SecretKey::from_seed(seed.0))
}

pub fn write_key(path: &Path, key: &SecretKey) -> Result<()> {
    write_secret(path, format!("{}\n", Bytes(key.seed())).as_bytes())
}

/// Writes beside the file and renames, so that a reader never sees half of it.
fn replace(path: &Path, bytes: &[u8], mode: u32, durable: bool) -> io::Result<()> {
    let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    fs::create_dir_all(dir)?;
    let partial = path.with_added_extension("partial");
    let mut file =
        OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(&partial)?;
    file.write_all(bytes)?;
    if durable {
        file.sync_all()?;
    }
    fs::rename(&partial, path)?;
    if durable {
        File::open(dir)?.sync_all()?;
    }
    Ok(())
}
