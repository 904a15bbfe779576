//! Disk faults for a node's `data_dir`, injected with no knowledge of its file formats.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, ensure};
use rand::{Rng, RngExt, seq::IndexedRandom};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

const BALLAST: &str = "ballast";
const SECTOR_BYTES: usize = 4096;

/// Deletes the directory's contents, but not the directory itself, which may be a mount point.
pub fn empty(dir: &Path) -> Result<()> {
    fs::create_dir_all(dir)?;
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    Ok(())
}

/// No running process may be using either directory.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    // Unlike `fs::copy`, this keeps files sparse.
    let status = Command::new("cp").arg("-a").arg(from.join(".")).arg(to).status()?;
    ensure!(status.success(), "cannot copy {} to {}", from.display(), to.display());
    Ok(())
}

/// Simulates a full disk. If `dir` is a file system of its own, this really fills it. Otherwise it
/// forbids the process to write to any file, its log included. Returns which method it used.
pub fn fill(dir: &Path, pid: u32) -> Result<&'static str> {
    if fs::metadata(dir)?.dev() == fs::metadata(dir.join(".."))?.dev() {
        limit_files(pid, Some(0))?;
        return Ok("writes refused");
    }
    match io::copy(&mut io::repeat(1), &mut File::create(dir.join(BALLAST))?) {
        Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error.into()),
        _ => Ok("no space left"),
    }
}

pub fn make_room(dir: &Path, pid: Option<u32>) -> Result<()> {
    let _ = fs::remove_file(dir.join(BALLAST));
    pid.map_or(Ok(()), |pid| limit_files(pid, getrlimit(Resource::Fsize).current))
}

/// Damages one file, and returns a description. It tries twice, since a running querier may delete
/// the chosen file first.
pub fn damage(dir: &Path, rng: &mut impl Rng) -> Result<String> {
    let mut attempt = || {
        let files = files(dir)?;
        // Weight by the square root of the size, so that large files are likelier but small ones
        // are still hit.
        let (path, bytes) = files.choose_weighted(rng, |(_, bytes)| (*bytes as f64).sqrt())?;
        let how = damage_file(path, rng.random_range(0..*bytes), rng)?;
        Ok(format!("{how} {}", path.strip_prefix(dir)?.display()))
    };
    attempt().or_else(|_: anyhow::Error| attempt())
}

fn damage_file(path: &Path, offset: u64, rng: &mut impl Rng) -> io::Result<String> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut sector = [0; SECTOR_BYTES];
    let length = file.read_at(&mut sector, offset)?;
    let how = match rng.random_range(0..6) {
        0 => return fs::remove_file(path).map(|()| "deleted".into()),
        1 => return file.set_len(offset).map(|()| format!("cut at {offset}:")),
        2 => {
            sector.fill(0);
            "zeroes"
        }
        3 => {
            rng.fill_bytes(&mut sector);
            "noise"
        }
        _ => {
            sector[0] ^= 1 << rng.random_range(0..8);
            return file.write_all_at(&sector[..1], offset).map(|()| format!("bit at {offset} of"));
        }
    };
    file.write_all_at(&sector[..length], offset).map(|()| format!("{how} at {offset} of"))
}

/// Each non-empty file, with its length less any hole at its end.
fn files(dir: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        match metadata.len().min(metadata.blocks() * 512) {
            _ if metadata.is_dir() => found.extend(files(&entry.path())?),
            0 => {}
            bytes => found.push((entry.path(), bytes)),
        }
    }
    found.sort_unstable();
    Ok(found)
}

fn limit_files(pid: u32, bytes: Option<u64>) -> Result<()> {
    let limit = Rlimit { current: bytes, ..getrlimit(Resource::Fsize) };
    prlimit(Pid::from_raw(pid as i32), Resource::Fsize, limit)?;
    Ok(())
}
