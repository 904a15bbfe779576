//! Where the agent finds the host's files, when those are under a `root` of their own.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tallyproof_indicators::resolve;

/// Follows every link in `path` as the host would. It may fail if the directory is missing.
pub fn locate(root: &Path, path: impl AsRef<Path>) -> io::Result<PathBuf> {
    let place = root.join(path.as_ref().strip_prefix("/").unwrap_or(path.as_ref()));
    if root == Path::new("/") {
        return Ok(place);
    }
    let (Some(directory), Some(name)) =
        (place.parent().filter(|_| place != root), place.file_name())
    else {
        return resolve(root, &place);
    };
    let place = resolve(root, directory)?.join(name);
    if place.is_symlink() { resolve(root, &place) } else { Ok(place) }
}

pub fn read(root: &Path, path: &str) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(locate(root, path)?)?).into_owned())
}
