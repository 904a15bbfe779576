//! Safe access to files whose owner may be hostile.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result};
use glob::{MatchOptions, Pattern};
use rustix::fs::{Mode, OFlags, StatFs, statfs};
use rustix::io::Errno;
use walkdir::DirEntry;

use crate::Limits;

const MAX_SHOWN_BYTES: usize = 256;
/// In one path, as in Linux.
const MAX_LINKS: u32 = 40;
/// proc, sysfs and both versions of cgroup, as statfs(2) numbers them.
const KERNEL_FILE_SYSTEMS: [u32; 4] = [0x9fa0, 0x6265_6572, 0x0027_e0eb, 0x6367_7270];

pub enum Contents {
    Whole(Vec<u8>),
    /// To be read in pieces, up to this many bytes.
    Large(File, usize),
}

/// The host's file system, less what its config excludes.
pub struct Scope {
    root: PathBuf,
    exclusions: Vec<Pattern>,
}

impl Scope {
    pub fn new(root: &Path, limits: &Limits) -> Result<Self> {
        let root = root.canonicalize().with_context(|| format!("cannot read {root:?}"))?;
        Ok(Self { root, exclusions: limits.exclusions()? })
    }

    /// The path at which this process sees the host's `path`. The two differ in a container.
    pub fn locate(&self, path: &Path) -> PathBuf {
        self.root.join(path.strip_prefix("/").unwrap_or(path))
    }

    /// Follows links as the host would. In a container, the kernel would take an absolute link into
    /// the container's own files, where nothing is found.
    pub fn resolve(&self, located: &Path) -> io::Result<PathBuf> {
        let (mut resolved, mut rest, mut links) = (self.root.clone(), self.on_host(located), 0);
        loop {
            let mut components = rest.components();
            let (Some(first), mut after) = (components.next(), components.as_path().to_owned())
            else {
                return Ok(resolved);
            };
            match first {
                Component::RootDir | Component::Prefix(_) => resolved.clone_from(&self.root),
                Component::ParentDir if resolved != self.root => _ = resolved.pop(),
                Component::ParentDir | Component::CurDir => {}
                Component::Normal(name) if resolved.join(name).symlink_metadata()?.is_symlink() => {
                    links += 1;
                    (links <= MAX_LINKS).then_some(()).ok_or(Errno::LOOP)?;
                    after = resolved.join(name).read_link()?.join(after);
                }
                Component::Normal(name) => resolved.push(name),
            }
            rest = after;
        }
    }

    pub fn excludes(&self, located: &Path) -> bool {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let mut patterns = self.exclusions.iter();
        patterns.any(|it| it.matches_with(&self.on_host(located).to_string_lossy(), options))
    }

    /// As the host would write it, and short enough for a fact.
    pub fn shown(&self, located: &Path) -> String {
        let mut path = self.on_host(located).to_string_lossy().into_owned();
        path.truncate(path.floor_char_boundary(MAX_SHOWN_BYTES));
        path
    }

    fn on_host(&self, located: &Path) -> PathBuf {
        Path::new("/").join(located.strip_prefix(&self.root).unwrap_or(located))
    }
}

/// Whether a walk should pass over this directory, because the kernel makes up its files. Every
/// other file system is entered, since a file could be planted there.
pub fn is_kernel_state(entry: &DirEntry) -> bool {
    let is_kernels = |it: StatFs| KERNEL_FILE_SYSTEMS.contains(&(it.f_type as u32));
    entry.depth() > 0 && entry.file_type().is_dir() && statfs(entry.path()).is_ok_and(is_kernels)
}

/// Whether the entry is a regular file. A symbolic link is followed only if the config itself names
/// it.
pub fn is_file(entry: &DirEntry) -> bool {
    entry.file_type().is_file() || (entry.depth() == 0 && entry.path().is_file())
}

/// Opens a file, and reads it if it has at most `max_bytes`. `None` if it is no longer a regular file.
///
/// The owner may replace the file with a pipe or a link, or truncate it. So it is opened with
/// `O_NONBLOCK` and `O_NOFOLLOW`, and is copied instead of memory-mapped.
pub fn read(entry: &DirEntry, max_bytes: u64) -> io::Result<Option<(Metadata, Contents)>> {
    let mut flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY;
    flags.set(OFlags::NOFOLLOW, entry.depth() > 0);
    let file = File::from(rustix::fs::open(entry.path(), flags, Mode::empty())?);
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Ok(None);
    }
    if metadata.len() <= max_bytes {
        let mut contents = Vec::with_capacity(metadata.len() as usize);
        if (&file).take(max_bytes + 1).read_to_end(&mut contents)? as u64 <= max_bytes {
            return Ok(Some((metadata, Contents::Whole(contents))));
        }
    }
    // It may have grown meanwhile. Or it is like the files in `/proc`, whose length means nothing.
    let bytes = Some(file.metadata()?.len()).filter(|&bytes| bytes > max_bytes);
    let bytes = bytes.and_then(|it| it.try_into().ok()).ok_or(ErrorKind::FileTooLarge)?;
    Ok(Some((metadata, Contents::Large(file, bytes))))
}

pub fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_walk_passes_over_proc_and_enters_dev() {
        let top = walkdir::WalkDir::new("/").max_depth(1).into_iter().flatten();
        let skipped = Vec::from_iter(top.filter(is_kernel_state).map(DirEntry::into_path));
        assert!(skipped.contains(&"/proc".into()) && !skipped.contains(&"/dev".into()));
    }
}
