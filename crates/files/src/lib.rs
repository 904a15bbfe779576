//! Reading and writing files, with errors that name the file.

pub mod config;
mod platform;

use std::borrow::Cow;
use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use tallyproof_registry::{Bytes, SecretKey};

#[cfg(windows)]
pub use self::platform::private_directory;
pub use self::platform::{config_root, data_root};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Losable,
    Synced,
    Secret,
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Reads a file that a person has saved. See [`text`].
pub fn read_text(path: &Path) -> Result<String> {
    Ok(text(&read(path)?).with_context(|| format!("cannot read {}", path.display()))?.into())
}

/// Decodes UTF-8, or the UTF-16 that a byte-order mark announces, as Windows programs write it.
pub fn text(bytes: &[u8]) -> Result<Cow<'_, str>> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    let line = || text.split('\n').take_while(|it| !it.contains('\u{fffd}')).count() + 1;
    ensure!(!is_malformed, "line {} is not UTF-8: save the file in that encoding", line());
    Ok(text)
}

/// Replaces a file that anyone may read and that can be made again if a power cut loses it.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    replace(path, bytes, Kind::Losable).with_context(|| format!("cannot write {}", path.display()))
}

/// Replaces a file that anyone may read, and returns once it is on the disk.
pub fn write_synced(path: &Path, bytes: &[u8]) -> Result<()> {
    replace(path, bytes, Kind::Synced).with_context(|| format!("cannot write {}", path.display()))
}

/// Whether there is no such file, or only the empty one that a power cut leaves of an unsynced write.
pub fn is_absent(path: &Path) -> bool {
    path.metadata().map_or(true, |file| file.len() == 0)
}

/// Replaces a file that only its owner may read, and returns once it is on the disk.
pub fn write_secret(path: &Path, bytes: &[u8]) -> Result<()> {
    replace(path, bytes, Kind::Secret).with_context(|| format!("cannot write {}", path.display()))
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
fn replace(path: &Path, bytes: &[u8], kind: Kind) -> io::Result<()> {
    let new_dirs: Vec<_> =
        path.ancestors().skip(1).take_while(|dir| !or_here(dir).exists()).collect();
    fs::create_dir_all(parent(path))?;
    let partial = path.with_added_extension("partial");
    let mut file = platform::create(&partial, kind == Kind::Secret)?;
    file.write_all(bytes)?;
    if kind != Kind::Losable {
        file.sync_all()?;
    }
    drop(file);
    fs::rename(&partial, path)?;
    if kind != Kind::Losable {
        for new in new_dirs.into_iter().chain([path]) {
            platform::sync_rename(parent(new), path)?;
        }
    }
    Ok(())
}

fn parent(path: &Path) -> &Path {
    or_here(path.parent().unwrap_or(path))
}

fn or_here(dir: &Path) -> &Path {
    if dir.as_os_str().is_empty() { Path::new(".") } else { dir }
}
