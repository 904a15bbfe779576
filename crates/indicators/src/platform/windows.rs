use std::alloc::System;
use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::windows::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, UNIX_EPOCH};
use std::{env, io, thread};

use anyhow::{Result, anyhow};
use cap::Cap;
use notify::event::ModifyKind;
use notify::{Event, EventKind, RecommendedWatcher, RecursiveMode, Watcher};
use winsafe::{HPROCESS, co};

pub use super::change_journal::Changes;
use super::cover::Cover;
use super::system_files::is_kept_locked;
use crate::scanner::mounts::{Kind, Mount};
use crate::scanner::moves::{Change, Place};
use crate::scanner::times::{FileSystem, Stamp, TICK};
use crate::scanner::walk::{FileId, Listed};

pub const NAMES_HAVE_CASE: bool = false;

pub const EVERY_LOCAL_DISK: &str =
    "on every local disk, but for the files that Windows keeps locked";
/// Offline, recalled on opening, and recalled on reading.
const STORED_ELSEWHERE: u32 = 0x1000 | 0x4_0000 | 0x40_0000;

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
    format!(r"{}\", system_drive()).into()
}

pub fn system_drive() -> String {
    env::var("SystemDrive").unwrap_or_else(|_| "C:".into())
}

/// Runs this program again, such that [`is_called`] knows it.
pub fn own_program(name: &str) -> io::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    // The system's own libraries need the first.
    let kept = ["SystemRoot", "SystemDrive"].map(|name| env::var_os(name).map(|it| (name, it)));
    command.arg(name).env_clear().envs(kept.into_iter().flatten());
    Ok(command)
}

/// Only Linux has those.
pub fn overrule_preloads() -> Result<()> {
    Ok(())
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

pub fn resolve_until(
    _root: &Path,
    located: &Path,
    _is_left_alone: impl Fn(&Path) -> bool,
) -> io::Result<PathBuf> {
    canonical(located)
}

/// Metadata names no owner here, and any user can make a junction.
pub fn is_admins(_file: &Metadata) -> bool {
    false
}

pub fn every_mount() -> io::Result<Vec<Mount>> {
    mounts()
}

pub fn is_on_an_overlay(_directory: &Path) -> bool {
    false
}

pub fn is_kernel_state(_directory: &Path) -> bool {
    false
}

/// Lets others go on writing, renaming and deleting the file.
pub fn open_untrusted(path: &Path, follows_link: bool) -> io::Result<File> {
    let flags = if follows_link { 0 } else { co::FILE_FLAG::OPEN_REPARSE_POINT.raw() };
    File::options().read(true).custom_flags(flags).open(path)
}

pub fn file_system_at(directory: &Path) -> FileSystem {
    let is_shared = canonical(directory).is_ok_and(|it| {
        let path = it.to_string_lossy();
        path.starts_with(r"\\?\UNC\") || (path.starts_with(r"\\") && !path.starts_with(r"\\?\"))
    });
    if is_shared { FileSystem::Shared } else { FileSystem::Local }
}

/// Of the file at `path`, whose metadata this is.
pub fn id_at(path: &Path, metadata: &Metadata) -> Option<FileId> {
    id_of(&open_attributes(path)?, metadata)
}

pub fn id_of(file: &File, _metadata: &Metadata) -> Option<FileId> {
    index(file)
}

fn index(file: &File) -> Option<FileId> {
    let it = winapi_util::file::information(file).ok()?;
    Some((it.volume_serial_number(), it.file_index()))
}

fn open_attributes(path: &Path) -> Option<File> {
    let flags = co::FILE_FLAG::BACKUP_SEMANTICS.raw();
    File::options().access_mode(0).custom_flags(flags).open(path).ok()
}

/// Whoever may write to a directory may set its times back. So a stamp also counts the changes that
/// Windows reports. Those do not say what was moved where, as a move looks like a deletion.
pub struct Stamps {
    /// For single directories and for trees, since a second watch of a path would end the first.
    watchers: [Option<RecommendedWatcher>; 2],
    cover: Cover,
    /// The directory that changed, or `None` if reports were lost.
    reports: Receiver<Option<FileId>>,
    counts: HashMap<Option<FileId>, u64>,
}

impl Stamps {
    pub fn new(trees: &[PathBuf]) -> Self {
        let (sender, reports) = mpsc::channel();
        let report = move |event: notify::Result<Event>| match event {
            Ok(Event { kind: EventKind::Modify(ModifyKind::Any), .. }) => {}
            Ok(event) if !event.need_rescan() => {
                // By its index, since a report may spell the path in another way.
                let parent = |path: &PathBuf| index(&open_attributes(path.parent()?)?);
                event.paths.iter().filter_map(parent).for_each(|it| _ = sender.send(Some(it)));
            }
            _ => _ = sender.send(None),
        };
        let single = notify::recommended_watcher(report.clone()).ok();
        let (mut watcher, mut trees) = (notify::recommended_watcher(report).ok(), trees.to_vec());
        trees.retain(|tree| {
            tree.is_dir()
                && watcher
                    .as_mut()
                    .is_some_and(|it| it.watch(tree, RecursiveMode::Recursive).is_ok())
        });
        Self {
            watchers: [single, watcher],
            cover: Cover::of(trees),
            reports,
            counts: HashMap::new(),
        }
    }

    pub fn of(&mut self, directory: &Path) -> Option<Stamp> {
        let watch = |path: &Path, is_tree: bool| {
            let mode = if is_tree { RecursiveMode::Recursive } else { RecursiveMode::NonRecursive };
            self.watchers[usize::from(is_tree)]
                .as_mut()
                .is_some_and(|it| it.watch(path, mode).is_ok())
        };
        if directory.is_dir() {
            self.cover.add(directory, watch);
        }
        self.reports.try_iter().for_each(|it| *self.counts.entry(it).or_default() += 1);
        let metadata = fs::metadata(directory).ok()?;
        let id = id_at(directory, &metadata);
        let ([own, lost], (volume, index)) = (
            [id, None].map(|it| self.counts.get(&it).copied().unwrap_or(0)),
            id.unwrap_or_default(),
        );
        let changed_at = metadata.modified().ok()?.duration_since(UNIX_EPOCH).unwrap_or_default();
        Some(Stamp { version: [volume, index, metadata.creation_time(), own, lost], changed_at })
    }

    /// Reports come through another thread.
    pub fn catch_up(&self) {
        thread::sleep(TICK);
    }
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

/// Moves are not followed here. See [`Stamps`].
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

/// The drives. A volume that is mounted on a directory looks like a link, and is not followed.
pub fn mounts() -> io::Result<Vec<Mount>> {
    let drives = winsafe::GetLogicalDriveStrings().map_err(io::Error::other)?;
    let is_local = |drive: &str| match winsafe::GetDriveType(Some(drive)) {
        co::DRIVE::FIXED | co::DRIVE::RAMDISK => true,
        co::DRIVE::REMOVABLE | co::DRIVE::CDROM => fs::metadata(drive).is_ok(),
        _ => false,
    };
    let mount = |drive: &String| {
        let kind = if is_local(drive) { Kind::Local } else { Kind::Share };
        Mount { path: drive.into(), kind, source: None }
    };
    Ok(drives.iter().map(mount).collect())
}

/// Every process has the same.
pub fn mounts_of(_process: &Path) -> io::Result<Vec<Mount>> {
    mounts()
}

/// Windows gives up on a dead server by itself, so no device is probed.
pub fn device_at(_path: &Path) -> Option<u64> {
    None
}

pub fn place_at(_path: &Path) -> Option<[u64; 3]> {
    None
}

pub fn touch(path: &Path) {
    fs::metadata(path).ok();
}

/// The paths of the alternate data streams of a file or a directory.
pub fn streams(path: &Path) -> io::Result<Vec<PathBuf>> {
    // A directory that has none, and a file system that can have none.
    let none = [
        co::ERROR::HANDLE_EOF,
        co::ERROR::INVALID_PARAMETER,
        co::ERROR::INVALID_FUNCTION,
        co::ERROR::NOT_SUPPORTED,
    ];
    // The long form of the path has no limit of 260 characters.
    let names = match path.canonicalize().and_then(fsquirrel::list) {
        Err(error) if is_one_of(&error, &none) => return Ok(Vec::new()),
        names => names?,
    };
    let stream = |name: std::ffi::OsString| [path.as_os_str(), &name].join(":".as_ref()).into();
    names.map(|name| name.map(stream)).collect()
}

/// A directory's stream has the directory's attributes.
pub fn is_stream(path: &Path) -> bool {
    path.file_name().is_some_and(|it| it.as_encoded_bytes().contains(&b':'))
}

/// As the page file and the registry's hives always are.
pub fn is_locked_by_the_system(path: &Path, error: &io::Error) -> bool {
    is_one_of(error, &[co::ERROR::SHARING_VIOLATION, co::ERROR::LOCK_VIOLATION])
        && is_kept_locked(&path.to_string_lossy())
}

/// An `HRESULT` has the code in its lower half.
fn is_one_of(error: &io::Error, codes: &[co::ERROR]) -> bool {
    error.raw_os_error().is_some_and(|it| codes.iter().any(|code| code.raw() == it as u32 & 0xffff))
}

/// Reading such a file would download it.
pub fn is_stored_elsewhere(file: &Metadata) -> bool {
    file.file_attributes() & STORED_ELSEWHERE != 0
}

pub fn is_masked(_path: &Path, _directory: &Metadata) -> bool {
    false
}

/// Whoever may write a file may set all of its times, and malware does.
pub fn watch_for_writes(_file: &File, _metadata: &Metadata, _now_s: i64) -> bool {
    false
}

pub fn may_be_a_program(name: &str, _file: &Metadata) -> bool {
    let ending = name.rsplit('.').next().unwrap_or_default();
    ["exe", "dll"].iter().any(|it| it.eq_ignore_ascii_case(ending))
}

pub fn changed_at_s(file: &Metadata) -> i64 {
    let since = file.modified().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    since.map_or(i64::MAX, |since| since.as_secs() as i64)
}

/// Differs between files, and whenever one is written, unless its owner prevents that.
pub fn version(path: &Path, file: &Metadata) -> [u64; 4] {
    // Earlier stamps had no number here, and their hashes were trusted for ever.
    let name = BuildHasherDefault::<DefaultHasher>::new().hash_one((2, path));
    [name, file.len(), file.creation_time(), file.last_write_time()]
}
