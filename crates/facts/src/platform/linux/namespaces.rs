//! Finds the host's network namespaces, such as those of containers, through their processes.
//!
//! `/proc/PID/ns/net` may be read only with the right to trace that process. But anyone may read
//! `/proc/PID/net`, whose files have inodes of their own in each namespace.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::pids::{CpuTime, Pids, has_exited};

pub type Namespace = u64;

/// The processes in one namespace.
#[derive(Default)]
pub struct Members {
    /// The `net` directory of each.
    pub tables: Vec<PathBuf>,
    /// Whether any is new, or has run, since the last listing.
    pub have_run: bool,
}

pub struct Namespaces {
    pids: Pids,
    /// By pid and inode. A process must run to change its namespace.
    known: BTreeMap<(u32, u64), Member>,
    /// Whether the last listing was kept from some process.
    was_denied: bool,
}

struct Member {
    cpu: CpuTime,
    /// Those of its threads but our own, each with a directory of its tables.
    namespaces: BTreeMap<Namespace, PathBuf>,
}

impl Namespaces {
    pub fn new(root: &Path) -> Self {
        Self { pids: Pids::new(root), known: BTreeMap::new(), was_denied: false }
    }

    pub fn are_hidden(&self) -> bool {
        self.was_denied || self.pids.are_hidden()
    }

    /// Each namespace but our own.
    pub fn others(&mut self) -> io::Result<BTreeMap<Namespace, Members>> {
        let own = namespace_of(&self.pids.proc.join("net"))?;
        let listed = self.pids.census()?;
        self.known.retain(|id, member| member.cpu.has_slept(*id, &listed));
        self.was_denied = false;
        let mut others = BTreeMap::<_, Members>::new();
        for &(id @ (pid, _), _) in listed.iter() {
            let has_run = !self.known.contains_key(&id);
            if has_run {
                let cpu = self.pids.cpu_time(pid);
                match locate(&self.pids.proc.join(pid.to_string()), own) {
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                        self.was_denied = true;
                    }
                    found => _ = self.known.insert(id, Member { cpu, namespaces: found? }),
                }
            }
            for (namespace, tables) in self.known.get(&id).iter().flat_map(|it| &it.namespaces) {
                let members = others.entry(*namespace).or_default();
                members.tables.push(tables.clone());
                members.have_run |= has_run;
            }
        }
        Ok(others)
    }
}

/// Each thread may be in a namespace of its own.
fn locate(process: &Path, own: Option<Namespace>) -> io::Result<BTreeMap<Namespace, PathBuf>> {
    // The directory has two links, and one more for each thread.
    let threads =
        Some(process.join("task")).filter(|it| !fs::metadata(it).is_ok_and(|it| it.nlink() == 3));
    let threads =
        threads.into_iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
    let mut found = BTreeMap::new();
    for tables in [process.into()].into_iter().chain(threads).map(|it| it.join("net")) {
        if let Some(namespace) = namespace_of(&tables)?.filter(|it| Some(*it) != own) {
            found.entry(namespace).or_insert(tables);
        }
    }
    Ok(found)
}

fn namespace_of(tables: &Path) -> io::Result<Option<Namespace>> {
    match fs::metadata(tables.join("tcp")) {
        Err(error) if has_exited(&error) => Ok(None),
        table => Ok(Some(table?.ino())),
    }
}
