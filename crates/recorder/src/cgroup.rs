//! The control group that is recorded. The root holds every container, whatever its namespaces.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use procfs::KernelVersion;
use walkdir::WalkDir;

#[derive(Clone)]
pub struct Cgroup {
    pub path: PathBuf,
    /// `None` for the root.
    pub id: Option<u64>,
}

impl Cgroup {
    pub fn of_the_host() -> Result<Self> {
        let mounts = procfs::mounts()?.into_iter().filter(|it| it.fs_vfstype == "cgroup2");
        let mut groups = mounts.filter_map(|it| Self::only(it.fs_file.into()).ok());
        groups.find(|it| it.id.is_none()).context(
            "the root of cgroup v2 is not mounted, so the whole host cannot be seen: \
             run the recorder outside any container",
        )
    }

    pub fn only(path: PathBuf) -> Result<Self> {
        let has = |name| path.join(name).exists();
        ensure!(has("cgroup.controllers"), "{} is not a group of cgroup v2", path.display());
        Ok(Self { id: has("cgroup.type").then_some(path.metadata()?.ino()), path })
    }

    pub fn pids(&self) -> io::Result<Vec<u32>> {
        if self.id.is_none() {
            let pid = |entry: fs::DirEntry| entry.file_name().to_str()?.parse().ok();
            return fs::read_dir("/proc")?.filter_map(|it| it.map(pid).transpose()).collect();
        }
        // A group can be removed meanwhile, but only once it is empty.
        let files = WalkDir::new(&self.path).into_iter().flatten();
        let lists = files.filter(|it| it.file_name() == "cgroup.procs");
        let lists = String::from_iter(lists.flat_map(|it| fs::read_to_string(it.path())));
        Ok(lists.lines().flat_map(str::parse).collect())
    }
}

/// Before Linux 5.15, any use of these two controllers of cgroup v1 takes sockets out of v2.
pub fn may_lose_sockets() -> bool {
    let is_in_use = |it: &procfs::CGroupController| {
        ["net_cls", "net_prio"].contains(&&*it.name) && it.hierarchy != 0 && it.num_cgroups > 1
    };
    KernelVersion::current().is_ok_and(|it| it < KernelVersion::new(5, 15, 0))
        && procfs::cgroups().is_ok_and(|all| all.0.iter().any(is_in_use))
}
