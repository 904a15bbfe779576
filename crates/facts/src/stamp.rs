//! A cheap way to tell that files have not changed, so that they need not be read again.

use std::path::Path;

use crate::platform::{FileVersion, file_version};

/// Differs whenever one of the files is written, replaced, added, removed or given new permissions.
#[derive(Debug, PartialEq, Eq)]
pub struct Stamp(Vec<Option<FileVersion>>);

impl Stamp {
    pub fn of(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> Self {
        Self(paths.into_iter().map(|path| file_version(path.as_ref()).ok()).collect())
    }
}
