//! A file in memory, which outlasts its process and is in no copy of a disk.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use tallyproof_files as files;

pub struct UntilReboot(PathBuf);

impl UntilReboot {
    /// The one that belongs to this very directory, and to no copy that is put in its place. An empty
    /// file there marks it, by what no copy of a file keeps.
    pub fn of(data_dir: &Path) -> Result<Self> {
        fs::create_dir_all(data_dir)?;
        let mark = data_dir.join("handover.mark");
        let mark = fs::metadata(&mark).or_else(|_| super::file::open_private(&mark)?.metadata())?;
        let identity = format!("{:?}", (mark.dev(), mark.ino(), mark.created().ok()));
        let name = &blake3::hash(identity.as_bytes()).to_hex()[..32];
        // See systemd.exec(5). The unit keeps it from one run to the next.
        let place = match std::env::var("RUNTIME_DIRECTORY") {
            Ok(all) => all.split(':').next().unwrap_or_default().into(),
            Err(_) => own_directory_in("/run")
                .or_else(|_| own_directory_in("/dev/shm"))
                .context("cannot use /run or /dev/shm: set RUNTIME_DIRECTORY")?,
        };
        Ok(Self(place.join(name)))
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        fs::read(&self.0)
    }

    pub fn write(&self, bytes: &[u8]) -> Result<()> {
        files::write_secret(&self.0, bytes)
    }

    pub fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.0)
    }
}

/// A container's `/run` is often on its disk, and only root can write to a host's.
fn own_directory_in(parent: &str) -> Result<PathBuf> {
    ensure!(statfs(parent)?.filesystem_type() == TMPFS_MAGIC, "{parent} is not in memory");
    let user = rustix::process::geteuid().as_raw();
    let path = Path::new(parent).join(format!("tallyproof-{user}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    let found = fs::symlink_metadata(&path)?;
    ensure!(found.is_dir() && found.uid() == user, "{} is another user's", path.display());
    Ok(path)
}
