//! The processes in `/proc`, and a cheap way to tell that one has not changed.

use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;
use std::{fs, io};

use nix::sys::time::TimeSpec;
use nix::time::ClockId;
use nix::unistd::Pid;

use super::since_boot;
use crate::age::SHARED_FOR;

const ESRCH: i32 = 3;

pub const HIDDEN: &str =
    "other users' processes are hidden; add the agent to the group named by /proc's `gid=`";

/// Each process's pid and inode, in order, with its CPU time.
pub type Census = Vec<((u32, u64), CpuTime)>;

/// A census, with its `/proc` and when it began.
type Shared = Option<(PathBuf, Duration, Arc<Census>)>;

/// A census is most of an idle agent's work, so the readers that wake together share one.
static LAST_CENSUS: Mutex<Shared> = Mutex::new(None);

pub struct Pids {
    pub proc: PathBuf,
    /// Whether a pid in `proc` means the same process to our own system calls.
    pub are_ours: bool,
    /// The census that this reader last had.
    had: Option<Weak<Census>>,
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
        Self {
            proc,
            are_ours: pids.is_some_and(|pids| pids.split_whitespace().count() == 1),
            had: None,
        }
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

    /// It is never one that this reader has had, nor older than [`SHARED_FOR`] or than the reader.
    pub fn census(&mut self) -> io::Result<Arc<Census>> {
        let mut shared = LAST_CENSUS.lock().unwrap_or_else(PoisonError::into_inner);
        self.census_with(&mut shared, SHARED_FOR)
    }

    fn census_with(&mut self, shared: &mut Shared, max_age: Duration) -> io::Result<Arc<Census>> {
        let (now, last) = (since_boot(), shared.as_ref().filter(|it| it.0 == self.proc));
        let is_new = |it| self.had.as_ref().is_some_and(|had| had.as_ptr() != Arc::as_ptr(it));
        let census = match last {
            Some((_, began, census)) if now - *began < max_age && is_new(census) => census.clone(),
            _ => {
                let before = last.map_or(&[][..], |it| &it.2);
                let time = |id: (u32, u64)| match before.binary_search_by_key(&id, |it| it.0) {
                    Ok(at) if let Some((clock, _)) = before[at].1.0 => {
                        (id, CpuTime::on(Some(clock)))
                    }
                    _ => (id, self.cpu_time(id.0)),
                };
                let census = Arc::new(Census::from_iter(self.list()?.into_iter().map(time)));
                shared.insert((self.proc.clone(), now, census)).2.clone()
            }
        };
        self.had = Some(Arc::downgrade(&census));
        Ok(census)
    }

    /// Take it just before looking at the process.
    pub fn cpu_time(&self, pid: u32) -> CpuTime {
        let clock = self.are_ours.then(|| ClockId::pid_cpu_clock_id(Pid::from_raw(pid as i32)));
        CpuTime::on(clock.and_then(Result::ok))
    }
}

impl CpuTime {
    fn on(clock: Option<ClockId>) -> Self {
        Self(clock.and_then(|clock| Some((clock, clock.now().ok()?))))
    }

    /// Whether the process with this pid and inode is in a later `census`, and has not run since.
    pub fn has_slept(self, id: (u32, u64), census: &Census) -> bool {
        let found = census.binary_search_by_key(&id, |it| it.0);
        self.0.is_some() && found.is_ok_and(|at| census[at].1.0 == self.0)
    }
}

pub fn has_exited(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound || error.raw_os_error() == Some(ESRCH)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_census_is_shared_only_once_with_each_reader_and_only_while_it_is_fresh() {
        let (root, mut shared) = (tempfile::tempdir().unwrap(), None);
        let mut readers = [0, 1].map(|_| Pids::new(root.path()));
        let (long, none) = (Duration::MAX, Duration::ZERO);
        let turns = [(0, long), (1, long), (0, long), (0, long), (1, none), (0, long)];
        let counts = (1..).zip(turns).map(|(pid, (reader, max_age))| {
            fs::create_dir_all(root.path().join(format!("proc/{pid}"))).unwrap();
            readers[reader].census_with(&mut shared, max_age).unwrap().len()
        });
        assert_eq!(Vec::from_iter(counts), [1, 2, 2, 4, 5, 5]);
    }
}
