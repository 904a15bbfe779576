//! The processes in `/proc`, and a cheap way to tell that one has not changed.

use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use nix::sys::time::TimeSpec;
use nix::time::ClockId;
use nix::unistd::Pid;

const ESRCH: i32 = 3;

pub const HIDDEN: &str =
    "other users' processes are hidden; add the agent to the group named by /proc's `gid=`";

pub struct Pids {
    pub proc: PathBuf,
    /// Whether a pid in `proc` means the same process to our own system calls.
    pub are_ours: bool,
}

/// A process's CPU clock and one reading of it, if it can be read.
#[derive(Clone, Copy)]
pub struct CpuTime(Option<(ClockId, TimeSpec)>);

impl Pids {
    pub fn new(root: &Path) -> Self {
        let proc = root.join("proc");
        // This lists our pid in each namespace, from that of `proc` down to our own.
        let status = fs::read_to_string(proc.join("self/status")).unwrap_or_default();
        let pids = status.lines().find_map(|line| line.strip_prefix("NSpid:"));
        Self { proc, are_ours: pids.is_some_and(|pids| pids.split_whitespace().count() == 1) }
    }

    pub fn are_hidden(&self) -> bool {
        !self.proc.join("1/status").exists()
    }

    /// The pid of every process, in order, and the inode of its directory, which differs for a
    /// later process with the same pid.
    pub fn list(&self) -> io::Result<Vec<(u32, u64)>> {
        let mut found = Vec::new();
        for entry in fs::read_dir(&self.proc)? {
            let entry = entry?;
            let pid = entry.file_name().to_str().and_then(|name| name.parse().ok());
            found.extend(pid.map(|pid| (pid, entry.ino())));
        }
        found.sort_unstable();
        Ok(found)
    }

    /// Take it just before looking at the process.
    pub fn cpu_time(&self, pid: u32) -> CpuTime {
        let clock = self.are_ours.then(|| ClockId::pid_cpu_clock_id(Pid::from_raw(pid as i32)));
        CpuTime(clock.and_then(Result::ok).and_then(|clock| Some((clock, clock.now().ok()?))))
    }
}

impl CpuTime {
    pub fn has_run(self) -> bool {
        self.0.is_none_or(|(clock, then)| clock.now() != Ok(then))
    }
}

pub fn has_exited(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound || error.raw_os_error() == Some(ESRCH)
}
