//! One run of a program, as an event or `/proc` tells of it.

use std::path::PathBuf;

use tallyproof_history::{Parent, Process, Sighting, Tally};
use tallyproof_indicators::stamps::Stamp;

/// As in `probes.c`. A longer command is left out, since a part of it would look like the whole.
pub const MAX_COMMAND_BYTES: usize = 16 << 10;
const KEPT_NAME_BYTES: usize = 15;

#[derive(Clone)]
pub struct Run {
    pub program: Program,
    pub pid: u32,
    /// Processes that have its root and may outlive it, or 0.
    pub neighbours: [u32; 2],
    pub file: Option<FileVersion>,
    /// What was found in that, if it has been read already.
    pub read: Option<Read>,
    /// In milliseconds since boot.
    pub seen: Tally,
}

#[derive(Clone, Copy)]
pub struct Read {
    pub sha256: [u8; 32],
    /// Whether the file cannot have changed since it ran.
    pub is_certain: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Program {
    pub name: String,
    pub name_is_cut: bool,
    pub path: Option<String>,
    pub uid: u32,
    pub command: Option<String>,
    /// As much of its parent's name as the kernel keeps.
    pub parent: Option<String>,
}

/// As much of a file's [`Stamp`] as the kernel's events give.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileVersion {
    pub device: u64,
    pub inode: u64,
    pub size: u64,
    /// Its `ctime`, which only the kernel sets, in seconds and nanoseconds.
    pub changed: (i64, i64),
}

impl Run {
    /// The ways to its root, of which any may be gone.
    pub fn roots(&self) -> impl Iterator<Item = PathBuf> + Send + use<> {
        let pids = [self.pid].into_iter().chain(self.neighbours).filter(|it| *it != 0);
        pids.map(|it| format!("/proc/{it}/root").into())
    }
}

impl Program {
    pub fn sighting(&self, sha256: Option<[u8; 32]>) -> Sighting<'_> {
        Sighting::Process(Process {
            name: &self.name,
            name_is_cut: self.name_is_cut,
            path: self.path.as_deref(),
            uid: self.uid,
            sha256,
            command: self.command.as_deref(),
            parent: self
                .parent
                .as_deref()
                .map(|name| Parent { name, is_cut: name.len() >= KEPT_NAME_BYTES }),
        })
    }
}

/// One line from arguments that each end in a zero byte.
pub fn command(arguments: &[u8]) -> String {
    String::from_utf8_lossy(arguments).trim_end_matches('\0').replace('\0', " ")
}

impl From<Stamp> for FileVersion {
    fn from(Stamp { device, inode, size, changed, .. }: Stamp) -> Self {
        Self { device, inode, size, changed }
    }
}
