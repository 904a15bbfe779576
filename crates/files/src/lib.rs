//! Reading and writing files, with errors that name the file.

pub mod config;
mod platform;

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use tallyproof_registry::{Bytes, SecretKey};

#[cfg(windows)]
pub use self::platform::private_directory;
pub use self::platform::{config_root, data_root};

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces a file that anyone may read and that can be made again if a power cut loses it.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    replace(path, bytes, false).with_context(|| format!("cannot write {}", path.display()))
}

/// Replaces a file that only its owner may read, and returns once it is on the disk.
pub fn write_secret(path: &Path, bytes: &[u8]) -> Result<()> {
    replace(path, bytes, true).with_context(|| format!("cannot write {}", path.display()))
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
fn replace(path: &Path, bytes: &[u8], is_secret: bool) -> io::Result<()> {
    let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    fs::create_dir_all(dir)?;
    let partial = path.with_added_extension("partial");
    let mut file = platform::create(&partial, is_secret)?;
    file.write_all(bytes)?;
    if is_secret {
        file.sync_all()?;
    }
    drop(file);
    fs::rename(&partial, path)?;
    if is_secret {
        platform::sync_rename(dir, path)?;
    }
    Ok(())
}
