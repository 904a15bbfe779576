//! The file that a process runs. Nothing here waits for its file system, which may be a user's own.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use serde_json::Value;

use super::pids::has_exited;

/// What the kernel adds to the path of a file that has gone.
const DELETED: &str = " (deleted)";

pub enum Program {
    /// A process that has ended runs nothing.
    None,
    /// Seeing it takes the right to trace the process.
    Withheld,
    File(ProgramFile),
}

pub struct ProgramFile {
    pub version: Version,
    /// The process's `exe`, and where that leads.
    link: PathBuf,
    target: PathBuf,
    /// The same for processes that run one file under one name.
    pub place: (Version, blake3::Hash),
}

/// A file's device, inode, length and time of last change, which its owner cannot set.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Version((u32, u32), u64, u64, (i64, u32));

impl Program {
    /// `task` is the directory of a process, or of one of its threads.
    pub fn of(task: &Path) -> Self {
        let link = task.join("exe");
        let found = fs::read_link(&link).and_then(|it| Ok((it, Version::of(CWD, &link)?)));
        match found {
            Ok((target, version)) => {
                let place = (version, blake3::hash(target.as_os_str().as_encoded_bytes()));
                Self::File(ProgramFile { version, link, target, place })
            }
            Err(error) if has_exited(&error) => Self::None,
            Err(_) => Self::Withheld,
        }
    }

    /// What is withheld is left out, so that a search of it fails and does not say no.
    pub fn describe(&self, process: &mut Value) {
        let path = match self {
            Self::Withheld => return,
            Self::File(file) => file.target.to_string_lossy(),
            Self::None => {
                process["sha256"] = "".into();
                "".into()
            }
        };
        let former = path.strip_suffix(DELETED);
        process["path"] = former.unwrap_or(&path).into();
        process["deleted"] = former.is_some().into();
    }

    pub fn file(&self) -> Option<&ProgramFile> {
        if let Self::File(file) = self { Some(file) } else { None }
    }
}

impl ProgramFile {
    /// A file can be renamed or deleted while its process sleeps.
    pub fn has_moved(&self) -> bool {
        !fs::read_link(&self.link).is_ok_and(|it| it == self.target)
    }

    /// Holds on to the file, so that it can be opened after its process has ended.
    pub fn hold(&self) -> Option<impl FnOnce() -> io::Result<File> + use<>> {
        let held =
            rustix::fs::open(&self.link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let is_same = Version::of(&held, "".as_ref()).ok()? == self.version;
        is_same.then_some(move || File::open(format!("/proc/self/fd/{}", held.as_raw_fd())))
    }
}

impl Version {
    fn of(start: impl AsFd, path: &Path) -> io::Result<Self> {
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
        let it = rustix::fs::statx(start, path, flags, StatxFlags::BASIC_STATS)?;
        let changed = (it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec);
        Ok(Self((it.stx_dev_major, it.stx_dev_minor), it.stx_ino, it.stx_size, changed))
    }
}
