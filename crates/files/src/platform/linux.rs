use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// Each role's keys and config are in a directory of its own name under this.
pub fn config_root() -> PathBuf {
    "/etc/tallyproof".into()
}

/// Each role's data is in a directory of its own name under this.
pub fn data_root() -> PathBuf {
    "/var/lib/tallyproof".into()
}

pub fn create(path: &Path, is_secret: bool) -> io::Result<File> {
    let mode = if is_secret { 0o600 } else { 0o644 };
    File::options().write(true).create(true).truncate(true).mode(mode).open(path)
}

/// Returns once a file's new name is on the disk.
pub fn sync_rename(dir: &Path, _file: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}
