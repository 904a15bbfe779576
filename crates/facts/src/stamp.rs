//! A cheap way to tell that files have not changed, so that they need not be read again.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Differs whenever one of the files is written, replaced, added, removed or given new permissions.
#[derive(Debug, PartialEq, Eq)]
pub struct Stamp(Vec<Option<(u64, u64, i64, i64)>>);

impl Stamp {
    pub fn of(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> Self {
        let stamp = |file: fs::Metadata| (file.ino(), file.len(), file.ctime(), file.ctime_nsec());
        Self(paths.into_iter().map(|path| fs::metadata(path).ok().map(stamp)).collect())
    }
}
