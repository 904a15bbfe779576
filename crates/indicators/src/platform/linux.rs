use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Component, Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags, statfs};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

pub const NAMES_HAVE_CASE: bool = true;
/// Nobody can set a ctime back.
pub const OWNERS_CAN_FORGE_TIMES: bool = false;
const LOWEST_PRIORITY: i32 = 19;
/// In one path, as in the kernel.
const MAX_LINKS: u32 = 40;
/// proc, sysfs and both versions of cgroup, as statfs(2) numbers them.
const KERNEL_FILE_SYSTEMS: [u32; 4] = [0x9fa0, 0x6265_6572, 0x0027_e0eb, 0x6367_7270];

pub fn default_paths() -> Vec<PathBuf> {
    ["/tmp", "/var/tmp", "/dev/shm", "/usr/local/bin", "/usr/local/sbin", "/opt"]
        .map(Into::into)
        .into()
}

pub fn top_directory() -> PathBuf {
    "/".into()
}

/// Runs this program again, such that [`is_called`] knows it.
pub fn own_program(name: &str) -> io::Result<Command> {
    // This link still leads to the running program after an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(name).env_clear();
    Ok(command)
}

pub fn is_called(name: &str) -> bool {
    env::args_os().next().is_some_and(|it| it == name)
}

pub fn lower_priority() {
    rustix::process::nice(LOWEST_PRIORITY).ok();
}

pub fn limit_memory(bytes: u64) -> Result<()> {
    let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
    setrlimit(Resource::Data, limit).context("cannot limit the scanner's memory")
}

pub fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

pub fn canonical(path: &Path) -> io::Result<PathBuf> {
    path.canonicalize()
}

/// Where this process sees the host's `path`, if the host's file system is at `root`.
pub fn locate(root: &Path, path: &Path) -> PathBuf {
    root.join(path.strip_prefix("/").unwrap_or(path))
}

pub fn on_host(root: &Path, located: &Path) -> PathBuf {
    Path::new("/").join(located.strip_prefix(root).unwrap_or(located))
}

/// Follows links as the host would. In a container, the kernel would take an absolute link into
/// the container's own files, where nothing is found.
pub fn resolve(root: &Path, located: &Path) -> io::Result<PathBuf> {
    let (mut resolved, mut rest, mut links) = (root.to_owned(), on_host(root, located), 0);
    loop {
        let mut components = rest.components();
        let (Some(first), mut after) = (components.next(), components.as_path().to_owned()) else {
            return Ok(resolved);
        };
        match first {
            Component::RootDir | Component::Prefix(_) => resolved = root.to_owned(),
            Component::ParentDir if resolved != root => _ = resolved.pop(),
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

pub fn is_kernel_state(directory: &Path) -> bool {
    statfs(directory).is_ok_and(|it| KERNEL_FILE_SYSTEMS.contains(&(it.f_type as u32)))
}

/// Does not wait if the file has become a pipe.
pub fn open_untrusted(path: &Path, follows_link: bool) -> io::Result<File> {
    let mut flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY;
    flags.set(OFlags::NOFOLLOW, !follows_link);
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

pub fn changed_at_s(file: &Metadata) -> i64 {
    file.ctime()
}

/// Differs between files, and whenever one is written.
pub fn version(_path: &Path, file: &Metadata) -> [u64; 5] {
    [file.dev(), file.ino(), file.len(), file.ctime() as u64, file.ctime_nsec() as u64]
}
