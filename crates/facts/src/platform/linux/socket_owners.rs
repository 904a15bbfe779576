//! The processes that hold each socket.
//!
//! The kernel shows that only in each process's list of open files. A process must run to open or
//! close one, so the lists of those that sleep are not read again.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use nix::time::ClockId;
use rustix::io::Errno;
use serde_json::{Value, json};

use super::pids::{CpuTime, HIDDEN, Pids, has_exited};
use super::processes;
use super::thread_files::{ThreadFiles, inode};
use crate::sources::cannot_read;
use crate::sources::sockets::{Handle, Owners};

/// CPU time for one reading, which makes 1% of a core.
const MAX_CPU: Duration = Duration::from_millis(300);
/// Up to this many open files in all, every thread's list is read.
const FEW_FILES: usize = 256;
const TOO_MANY: &str = "its processes have too many open files to look through in time";
const WITHHELD: &str = "the agent may not see the open files of some processes";

pub struct SocketOwners {
    pids: Pids,
    /// By pid and inode.
    known: BTreeMap<(u32, u64), Holder>,
    /// The sockets for which the last reading found no process.
    unowned: BTreeSet<Handle>,
    threads: ThreadFiles,
}

/// With the protocol of each that was in no table.
type Held = BTreeMap<Handle, Option<Box<str>>>;

struct Holder {
    cpu: CpuTime,
    sockets: Result<Held, &'static str>,
    /// The threads whose lists were taken for the first one's.
    skipped: Vec<u32>,
    description: Option<Value>,
    /// Its file can be moved or deleted while it sleeps.
    program: Option<PathBuf>,
}

impl SocketOwners {
    pub fn new(root: &Path) -> Self {
        let (known, unowned, threads) = Default::default();
        Self { pids: Pids::new(root), known, unowned, threads }
    }

    pub fn find(
        &mut self,
        wanted: &BTreeSet<Handle>,
        list_again: impl FnOnce() -> Result<BTreeSet<Handle>>,
    ) -> Result<Owners> {
        let until = spent() + MAX_CPU;
        let mut owners = self.look(wanted, until)?;
        let unowned = wanted.iter().copied().filter(|it| !owners.by_handle.contains_key(it));
        let before = std::mem::replace(&mut self.unowned, unowned.collect());
        // A process may have handed its socket to a child that was not yet listed.
        if !self.unowned.is_subset(&before) && spent() < until - MAX_CPU / 2 {
            owners = self.look(wanted, until)?;
        }
        if owners.gap.is_none() {
            let unowned =
                self.unowned.iter().copied().filter(|it| !owners.by_handle.contains_key(it));
            let proc = &self.pids.proc;
            let skipped = self.known.iter().flat_map(|((pid, _), holder)| {
                holder.skipped.iter().map(move |it| proc.join(format!("{pid}/task/{it}/fd")))
            });
            self.threads.seek(&unowned.collect(), skipped, list_again)?;
            if self.threads.read_on(|| spent() < until) {
                self.known.retain(|_, it| it.skipped.is_empty());
                owners = self.look(wanted, spent() + MAX_CPU)?;
            }
            owners.gap = owners.gap.or((!self.threads.is_done()).then_some(TOO_MANY));
        }
        Ok(owners)
    }

    fn look(&mut self, wanted: &BTreeSet<Handle>, until: Duration) -> Result<Owners> {
        let listed = self.pids.census().with_context(cannot_read(&self.pids.proc))?;
        self.known.retain(|id, it| it.sockets != Err(TOO_MANY) && it.cpu.has_slept(*id, &listed));
        let mut owners =
            Owners { gap: self.pids.are_hidden().then_some(HIDDEN), ..Owners::default() };
        for &(id @ (pid, _), _) in listed.iter() {
            let holder = self.known.entry(id).or_insert_with(|| {
                let cpu = self.pids.cpu_time(pid);
                let (process, mut skipped) = (self.pids.proc.join(pid.to_string()), Vec::new());
                let sockets =
                    match open_sockets(&process, wanted, until, &self.threads, &mut skipped) {
                        Err(error) if has_exited(&error) => Ok(Held::new()),
                        Err(error) if error.kind() == io::ErrorKind::TimedOut => Err(TOO_MANY),
                        sockets => sockets.or(Err(WITHHELD)),
                    };
                Holder { cpu, sockets, skipped, description: None, program: None }
            });
            owners.gap = owners.gap.or(holder.sockets.as_ref().err().copied());
            if holder.sockets.as_ref().is_ok_and(|it| !it.is_empty()) {
                let program = fs::read_link(self.pids.proc.join(format!("{pid}/exe"))).ok();
                if program != holder.program {
                    (holder.description, holder.program) = (None, program);
                }
            }
            for (handle, protocol) in holder.sockets.iter().flatten() {
                if holder.description.is_none() {
                    holder.description = match processes::identify(&self.pids, pid) {
                        Err(error) if has_exited(&error) => break,
                        description => Some(description.unwrap_or_else(|_| json!({"pid": pid}))),
                    };
                }
                if wanted.contains(handle) {
                    owners.by_handle.entry(*handle).or_default().push(pid);
                } else {
                    owners.unlisted.extend(protocol.as_deref().map(|it| (it.into(), pid)));
                }
                owners.processes.entry(pid).or_insert_with(|| holder.description.clone().into());
            }
        }
        Ok(owners)
    }
}

fn spent() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default()
}

/// A process whose first thread has ended shows its files only through its others, and a thread may
/// have files of its own. Most share one list, and from Linux 6.2 a list's size is its length.
fn open_sockets(
    process: &Path,
    wanted: &BTreeSet<Handle>,
    until: Duration,
    searched: &ThreadFiles,
    skipped: &mut Vec<u32>,
) -> io::Result<Held> {
    let threads = fs::read_dir(process.join("task")).into_iter().flatten().flatten();
    let threads = threads.filter(|it| Some(&*it.file_name()) != process.file_name());
    let (mut sockets, mut files, mut first) = (Held::new(), 0, None::<(PathBuf, usize)>);
    let length = |list: &Path| fs::metadata(list).map(|it| it.len()).ok();
    for list in
        [process.into()].into_iter().chain(threads.map(|it| it.path())).map(|it| it.join("fd"))
    {
        if let Some((first, its_files)) = &first
            && files + its_files > FEW_FILES
            && !searched.is_own(&list)
            && length(&list).is_none_or(|it| it == *its_files as u64 || Some(it) == length(first))
        {
            let thread = list.parent().and_then(Path::file_name);
            skipped.extend(thread.and_then(|it| it.to_str()?.parse::<u32>().ok()));
            continue;
        }
        let entries = match fs::read_dir(&list) {
            // A thread that is ending belongs to root.
            Err(error)
                if first.is_some()
                    && (has_exited(&error) || error.kind() == io::ErrorKind::PermissionDenied) =>
            {
                continue;
            }
            entries => entries?,
        };
        for entry in entries {
            files += 1;
            if files % 64 == 0 && spent() > until {
                return Err(io::ErrorKind::TimedOut.into());
            }
            let link = match entry {
                Err(error) if has_exited(&error) => break,
                entry => entry?.path(),
            };
            match fs::read_link(&link) {
                // It has been closed, or is a file whose path is too long to show.
                Err(error)
                    if has_exited(&error) || error.kind() == io::ErrorKind::InvalidFilename => {}
                Err(error)
                    if first.is_some() && error.kind() == io::ErrorKind::PermissionDenied => {}
                target => match inode(&target?) {
                    Some(handle) if sockets.contains_key(&handle) => {}
                    Some(handle) if wanted.contains(&handle) => _ = sockets.insert(handle, None),
                    Some(handle) => _ = sockets.insert(handle, protocol(&link)?),
                    None => {}
                },
            }
        }
        if files > 0 {
            first.get_or_insert((list, files));
        }
    }
    Ok(sockets)
}

/// The kernel names the protocol of any socket, even of those that it lists in no table. `None` if it
/// has just been closed.
fn protocol(link: &Path) -> io::Result<Option<Box<str>>> {
    let mut name = [0; 64];
    let length = match rustix::fs::getxattr(link, "system.sockprotoname", &mut name[..]) {
        Err(Errno::NOENT | Errno::SRCH | Errno::NOTSUP | Errno::NODATA) => return Ok(None),
        length => length?,
    };
    let name = String::from_utf8_lossy(&name[..length]).to_ascii_lowercase();
    let name = match name.trim_end_matches('\0').trim_end_matches("v6").trim_start_matches("af_") {
        "mptcp" => "tcp",
        "ping" => "icmp",
        "udp-lite" => "udplite",
        "unix-stream" => "unix",
        name => name,
    };
    Ok(Some(name.replace(|it: char| !it.is_ascii_alphanumeric(), "_").into()))
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;
    use std::process::Command;

    use super::*;

    #[test]
    fn a_sleeping_holder_has_the_new_path_of_its_program() {
        let (dir, (mut ours, theirs)) = (tempfile::tempdir().unwrap(), UnixStream::pair().unwrap());
        let wanted = BTreeSet::from([rustix::fs::fstat(&theirs).unwrap().st_ino as Handle]);
        let script = "cp /bin/sh sh; exec ./sh -c 'echo >&0; read _'";
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(&dir).stdin(OwnedFd::from(theirs));
        let mut child = command.spawn().unwrap();
        drop(command);
        ours.read_exact(&mut [0]).unwrap();
        let (mut owners, mut path) = (SocketOwners::new("/".as_ref()), dir.path().join("sh"));
        for name in 0..20 {
            let old = std::mem::replace(&mut path, dir.path().join(name.to_string()));
            fs::rename(old, &path).unwrap();
            let mut readings =
                (0..100).map(|_| owners.find(&wanted, || Ok(wanted.clone())).unwrap());
            let holder = readings.find_map(|mut it| it.processes.remove(&child.id())).unwrap();
            assert_eq!(holder["path"], json!(path.canonicalize().unwrap()));
        }
        drop(ours);
        child.wait().unwrap();
    }
}
