//! The file that a process runs. Nothing here waits for its file system, which may be a user's own.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use serde_json::Value;
use tallyproof_indicators::stamps::{Stamp, Writes};

use super::pids::has_exited;
use crate::program_hashes::ProgramHashes;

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
    pub version: Stamp,
    /// The process's `exe`, and where that leads.
    link: PathBuf,
    target: PathBuf,
    /// The same for processes that run one file under one name.
    pub place: (Stamp, blake3::Hash),
}

pub struct Hashes {
    all: ProgramHashes<Stamp>,
    /// For each file, the `exe` of a process that ran it before it was read. While that goes on, nobody
    /// can write to the file.
    runners: HashMap<Stamp, PathBuf>,
}

impl Program {
    /// `task` is the directory of a process, or of one of its threads.
    pub fn of(task: &Path) -> Self {
        let link = task.join("exe");
        let found = fs::read_link(&link).and_then(|it| Ok((it, Stamp::at(&link)?)));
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
    fn hold(&self) -> Option<impl FnOnce() -> io::Result<File> + use<>> {
        let held =
            rustix::fs::open(&self.link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        // Its own mount lasts while it runs, whatever has become of others.
        let is_same =
            Stamp { mounting: self.version.mounting, ..Stamp::of(&held).ok()? } == self.version;
        is_same.then_some(move || File::open(format!("/proc/self/fd/{}", held.as_raw_fd())))
    }
}

impl Hashes {
    pub fn new() -> Self {
        Self { all: ProgramHashes::new(), runners: HashMap::new() }
    }

    /// Asks for it if it is not known.
    pub fn of(&mut self, file: &ProgramFile) -> Option<&str> {
        let version = file.version;
        let runs_on = |it: &PathBuf| *it == file.link || version.is_run_by(it);
        if !self.runners.get(&version).is_some_and(runs_on) && self.all.doubt(&version) {
            self.runners.insert(version, file.link.clone());
        }
        self.all.want(&version, version.device, || file.hold());
        self.all.get(&version)
    }

    pub fn collect(&mut self, wait: Duration) {
        self.all.collect(wait);
    }

    pub fn tidy<'a>(&mut self, running: impl Iterator<Item = &'a Stamp> + Clone) {
        if self.runners.len() > running.size_hint().1.unwrap_or(0) {
            self.runners = running.clone().filter_map(|it| self.runners.remove_entry(it)).collect();
        }
        self.all.tidy(running);
    }
}

pub fn may_hide_writes(file: &File) -> bool {
    Writes::to(file) == Writes::MayHide
}
