//! Files and directories that a power cut leaves either as they were or as they should be.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

const NOT_OURS: [ErrorKind; 3] =
    [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem, ErrorKind::InvalidInput];

pub fn write(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let partial = dir.join(name).with_extension("new");
    let mut file = File::create(&partial)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(partial, dir.join(name))?;
    File::open(dir)?.sync_all()
}

/// A synced file is lost with any directory above it whose own name was never synced. This syncs the
/// names of `dir`, of those above it and of those in it.
pub fn sync_directories(dir: &Path) -> io::Result<()> {
    // One that we may not read or write is not of our making.
    for above in std::path::absolute(dir)?.ancestors().skip(1) {
        match File::open(above).and_then(|it| it.sync_all()) {
            Err(error) if !NOT_OURS.contains(&error.kind()) => return Err(error),
            _ => {}
        }
    }
    let mut left = vec![dir.to_path_buf()];
    while let Some(dir) = left.pop() {
        File::open(&dir)?.sync_all()?;
        let entries = fs::read_dir(dir)?.flatten();
        left.extend(
            entries.filter(|it| it.file_type().is_ok_and(|it| it.is_dir())).map(|it| it.path()),
        );
    }
    Ok(())
}
