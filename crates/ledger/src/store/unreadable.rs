//! Finding the file that a bad sector is in, since `fjall` does not say.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::fault::is_from_the_medium;

/// It leaves out the blob files, which may be terabytes.
pub fn unreadable_file(path: &Path) -> Option<PathBuf> {
    if path.is_dir() {
        let mut inside = fs::read_dir(path).ok()?.flatten().filter(|it| it.file_name() != "blobs");
        return inside.find_map(|entry| unreadable_file(&entry.path()));
    }
    let read = fs::File::open(path).and_then(|mut file| io::copy(&mut file, &mut io::sink()));
    read.is_err_and(|error| is_from_the_medium(&error)).then(|| path.into())
}
