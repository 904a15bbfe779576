use std::alloc::System;
use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::windows::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};
use std::{env, io};

use anyhow::{Result, anyhow};
use cap::Cap;
use winsafe::{HPROCESS, co};

use crate::scanner::moves::{Change, Place};
use crate::scanner::walk::{FileId, Listed};

pub const NAMES_HAVE_CASE: bool = false;

/// Has no limit, except in a scanner.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

/// Where any user can write, less their documents.
pub fn default_paths() -> Vec<PathBuf> {
    let paths = [
        r"Windows\Temp",
        r"Windows\SystemTemp",
        r"Users\Public",
        r"Users\*\AppData\Local\Temp",
        r"Users\*\AppData\Roaming\Microsoft\Windows\Start Menu\Programs\Startup",
        r"ProgramData\Microsoft\Windows\Start Menu\Programs\Startup",
    ];
    paths.map(|path| top_directory().join(path)).into()
}

pub fn top_directory() -> PathBuf {
    format!(r"{}\", env::var("SystemDrive").as_deref().unwrap_or("C:")).into()
}

/// Runs this program again, such that [`is_called`] knows it.
pub fn own_program(name: &str) -> io::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    // The system's own libraries need this variable.
    let root = env::var_os("SystemRoot").map(|root| ("SystemRoot", root));
    command.arg(name).env_clear().envs(root);
    Ok(command)
}

pub fn is_called(name: &str) -> bool {
    env::args_os().nth(1).is_some_and(|it| it == name)
}

pub fn lower_priority() {
    HPROCESS::GetCurrentProcess().SetPriorityClass(co::PRIORITY_CLASS::IDLE).ok();
}

pub fn limit_memory(bytes: u64) -> Result<()> {
    ALLOCATOR.set_limit(bytes.try_into()?).map_err(|()| anyhow!("the scanner needs more memory"))
}

pub fn cpu_time() -> Duration {
    let (_, _, kernel, user) = HPROCESS::GetCurrentProcess().GetProcessTimes().unwrap_or_default();
    Duration::from_nanos(100 * (u64::from(kernel) + u64::from(user)))
}

/// As a user would write it, without `\\?\`.
pub fn canonical(path: &Path) -> io::Result<PathBuf> {
    dunce::canonicalize(path)
}

/// There are no containers to look out of here, so `root` is ignored.
pub fn locate(_root: &Path, path: &Path) -> PathBuf {
    path.into()
}

pub fn on_host(_root: &Path, located: &Path) -> PathBuf {
    located.into()
}

pub fn resolve(_root: &Path, located: &Path) -> io::Result<PathBuf> {
    canonical(located)
}

pub fn is_kernel_state(_directory: &Path) -> bool {
    false
}

/// Lets others go on writing, renaming and deleting the file.
pub fn open_untrusted(path: &Path, follows_link: bool) -> io::Result<File> {
    let flags = if follows_link { 0 } else { co::FILE_FLAG::OPEN_REPARSE_POINT.raw() };
    File::options().read(true).custom_flags(flags).open(path)
}

pub fn id(_file: &Metadata) -> Option<FileId> {
    None
}

pub fn list(path: &Path, _expected: Option<FileId>) -> io::Result<Vec<Listed>> {
    fs::read_dir(path)?.map(|entry| Ok(Listed { name: entry?.file_name(), id: None })).collect()
}

pub fn max_watches() -> usize {
    0
}

/// Moves are not followed here.
pub enum Watches {}

impl Watches {
    pub fn new() -> Option<Self> {
        None
    }

    pub fn add(&self, _directory: &Path) -> Option<i32> {
        match *self {}
    }

    pub fn remove(&self, _number: i32) {
        match *self {}
    }

    pub fn read(&self, _take: impl FnMut(Place, Change)) -> bool {
        match *self {}
    }
}

pub fn is_mount_point(_path: &Path) -> bool {
    false
}

pub fn is_masked(_path: &Path, _directory: &Metadata) -> bool {
    false
}

/// Whoever may write a file may set all of its times, and malware does.
pub fn watch_for_writes(_file: &File, _metadata: &Metadata, _now_s: i64) -> bool {
    false
}

pub fn changed_at_s(file: &Metadata) -> i64 {
    let since = file.modified().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    since.map_or(i64::MAX, |since| since.as_secs() as i64)
}

/// Differs between files, and whenever one is written, unless its owner prevents that.
pub fn version(path: &Path, file: &Metadata) -> [u64; 4] {
    let name = BuildHasherDefault::<DefaultHasher>::new().hash_one(path);
    [name, file.len(), file.creation_time(), file.last_write_time()]
}
