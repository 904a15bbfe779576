//! Reads files that any user may have planted, and remembers enough to tell when one changes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use glob::Pattern;
use nix::libc::{ELOOP, O_NOCTTY, O_NONBLOCK};

use crate::platform::os::host_paths::locate;
use crate::platform::{FileVersion, file_version};

pub const PROGRAM: &str = "\x7fELF";
const MAX_PATHS: usize = 20_000;
const MAX_FILE_BYTES: u64 = 1 << 20;
const MAX_BYTES_READ: usize = 32 << 20;
const UNREADABLE: &str = "the agent cannot read some units, crontabs or home directories";
const TOO_LARGE: &str = "it has more units and crontabs, or larger ones, than the agent reads";

/// Its paths are as the host has them, whatever `root` is.
pub struct Files<'a> {
    root: &'a Path,
    versions: Versions,
    listed: BTreeSet<PathBuf>,
    bytes: usize,
    /// Whether something failed that may work next time, though no file changes.
    had_mishap: bool,
    pub gap: Option<&'static str>,
}

/// Of every path that was looked at, from just before it was read.
#[derive(Default)]
pub struct Versions(BTreeMap<PathBuf, Option<FileVersion>>);

impl Versions {
    pub fn are_current(&self, root: &Path) -> bool {
        self.0.iter().all(|(path, version)| {
            locate(root, path).and_then(|it| file_version(&it)).ok() == *version
        })
    }
}

impl<'a> Files<'a> {
    pub fn new(root: &'a Path) -> Self {
        let (versions, listed) = Default::default();
        Self { root, versions, listed, bytes: 0, had_mishap: false, gap: None }
    }

    pub fn into_versions(self) -> Option<Versions> {
        (!self.had_mishap).then_some(self.versions)
    }

    /// Where the agent finds `path`, if it is there.
    pub fn find(&mut self, path: &Path) -> Option<PathBuf> {
        if self.versions.0.len() >= MAX_PATHS || self.bytes > MAX_BYTES_READ {
            return self.check(Err(ErrorKind::FileTooLarge.into()));
        }
        path.has_root().then_some(())?;
        let found = self.check(locate(self.root, path).and_then(|it| Ok((file_version(&it)?, it))));
        let (version, place) = found.unzip();
        self.versions.0.entry(path.into()).or_insert(version);
        place
    }

    /// What a directory holds, in order, unless it has been listed under another name, as `/lib` is
    /// under `/usr/lib`.
    pub fn list(&mut self, directory: impl AsRef<Path>) -> Vec<PathBuf> {
        let directory = directory.as_ref();
        let place = self.find(directory).map(|it| it.canonicalize().unwrap_or(it));
        if place.is_some_and(|it| self.listed.insert(it)) {
            self.names_in(directory)
        } else {
            Vec::new()
        }
    }

    /// The paths that fit a pattern with wildcards.
    pub fn matching(&mut self, pattern: &Path) -> Vec<PathBuf> {
        let mut paths = vec![PathBuf::new()];
        for name in pattern {
            let wild = name.to_str().filter(|it| it.contains(['*', '?', '[']));
            paths = match wild.and_then(|it| Pattern::new(it).ok()) {
                None => paths.iter().map(|it| it.join(name)).collect(),
                Some(wild) => {
                    let names = paths.iter().flat_map(|it| self.names_in(it));
                    names.filter(|it| wild.matches(&name_of(it))).collect()
                }
            };
        }
        paths
    }

    /// Where it leads, if it is a link in a directory that has been listed.
    pub fn link_at(&self, path: &Path) -> Option<PathBuf> {
        locate(self.root, path.parent()?).ok()?.join(path.file_name()?).read_link().ok()
    }

    /// What a directory holds, in order.
    pub fn names_in(&mut self, directory: &Path) -> Vec<PathBuf> {
        let Some(place) = self.find(directory) else { return Vec::new() };
        let paths = fs::read_dir(place).and_then(|entries| {
            entries.take(MAX_PATHS).map(|it| Ok(directory.join(it?.file_name()))).collect()
        });
        let mut paths: Vec<_> = self.check(paths).unwrap_or_default();
        self.bytes += paths.iter().map(|it| it.as_os_str().len()).sum::<usize>();
        self.gap = self.gap.or((paths.len() == MAX_PATHS).then_some(TOO_LARGE));
        paths.sort();
        paths
    }

    /// `None` unless it is an ordinary file. Of a compiled program, it is only [`PROGRAM`].
    pub fn code(&mut self, path: &Path) -> Option<String> {
        self.read(path, true)
    }

    /// `None` unless it is an ordinary file.
    pub fn text(&mut self, path: &Path) -> Option<String> {
        self.read(path, false)
    }

    fn read(&mut self, path: &Path, may_be_compiled: bool) -> Option<String> {
        let (place, mut bytes) = (self.find(path).filter(|it| it.is_file())?, Vec::new());
        let file = File::options().read(true).custom_flags(O_NONBLOCK | O_NOCTTY).open(place);
        let read = |file: File| {
            (&file).take(PROGRAM.len() as u64).read_to_end(&mut bytes)?;
            let rest = if may_be_compiled && bytes == PROGRAM.as_bytes() {
                0
            } else {
                MAX_FILE_BYTES - bytes.len() as u64
            };
            file.take(rest).read_to_end(&mut bytes).map(|_| bytes.len())
        };
        let length = self.check(file.and_then(read))?;
        self.bytes += length;
        self.gap = self.gap.or((length as u64 == MAX_FILE_BYTES).then_some(TOO_LARGE));
        Some(String::from_utf8_lossy(&bytes).into_owned())
    }

    /// Counts settings that stay in memory against the same limit as the bytes that are read.
    pub fn hold(&mut self, settings: usize) {
        const BYTES_EACH: usize = 128;
        self.bytes += settings * BYTES_EACH;
    }

    /// What is not there starts nothing, but what cannot be read leaves a gap.
    fn check<T>(&mut self, result: io::Result<T>) -> Option<T> {
        if let Err(error) = &result {
            match error.kind() {
                ErrorKind::NotFound | ErrorKind::NotADirectory => {}
                _ if error.raw_os_error() == Some(ELOOP) => {}
                ErrorKind::FileTooLarge => self.gap = Some(TOO_LARGE),
                ErrorKind::PermissionDenied => self.gap = Some(UNREADABLE),
                _ => (self.gap, self.had_mishap) = (Some(UNREADABLE), true),
            }
        }
        result.ok()
    }
}

pub fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}
