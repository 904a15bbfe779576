use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Component, Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, RawDir, StatxAttributes, StatxFlags, fstatfs, statfs, statx,
};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

pub use crate::preloads::overrule as overrule_preloads;
use crate::scanner::mounts::{Kind, Mount};
use crate::scanner::moves::{Change, Place};
use crate::scanner::times::{FileSystem, Stamp};
use crate::scanner::walk::{FileId, Listed};
use crate::stamps::{self, DISK_FILE_SYSTEMS, READ_ONLY_FILE_SYSTEMS, Writes};

pub const NAMES_HAVE_CASE: bool = true;
pub const EVERY_LOCAL_DISK: &str = "on every local disk";
const LOWEST_PRIORITY: i32 = 19;
/// In one path, as in the kernel.
const MAX_LINKS: u32 = 40;
/// proc, sysfs and both versions of cgroup, as statfs(2) numbers them.
const KERNEL_FILE_SYSTEMS: [u32; 4] = [0x9fa0, 0x6265_6572, 0x0027_e0eb, 0x6367_7270];
/// Those that hold a host's own files, though they need no block device.
const LOCAL_WITHOUT_DEVICE: [&str; 8] =
    ["tmpfs", "devtmpfs", "ramfs", "rootfs", "zfs", "ubifs", "jffs2", "ecryptfs"];
/// Those that the kernel makes up. Any other that is not local may be a share.
const MADE_UP: &str = "proc sysfs cgroup cgroup2 devpts mqueue bpf debugfs tracefs securityfs nsfs";
const TMPFS: u32 = 0x0102_1994;
const OVERLAY: u32 = 0x794c_7630;
/// overlayfs, ZFS, bcachefs, ramfs, FAT, exFAT and NTFS. Any other may be shared with other hosts.
const OTHER_LOCAL_FILE_SYSTEMS: [u32; 7] =
    [OVERLAY, 0x2fc1_2fc1, 0xca45_1a4e, 0x8584_58f6, 0x4d44, 0x2011_bab0, 0x7366_746e];
/// By now the kernel has written a change to the disk by itself.
const WRITTEN_BACK_S: i64 = 3600;
/// More than one name takes in a listing.
const LISTED_BYTES: usize = 512;
/// At one reading, which might otherwise never end.
const MAX_EVENTS: usize = 100_000;
/// The default before Linux 5.11.
const OLD_MAX_WATCHES: usize = 8192;

pub fn default_paths() -> Vec<PathBuf> {
    ["/tmp", "/var/tmp", "/dev/shm", "/usr/local/bin", "/usr/local/sbin", "/opt"]
        .map(Into::into)
        .into()
}

pub fn top_directory() -> PathBuf {
    "/".into()
}

/// A path that starts with it cannot exist here, whichever it is.
pub fn system_drive() -> String {
    "C:".into()
}

/// Runs this program again, such that [`is_called`] knows it.
pub fn own_program(name: &str) -> io::Result<Command> {
    // This link still leads to the running program after an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    crate::preloads::overrule_in(command.arg0(name).env_clear());
    stamps::share_with(&mut command);
    Ok(command)
}

/// If so, it takes that name. The kernel has named it `exe`, after the link that it was run by.
pub fn is_called(name: &str) -> bool {
    let is_so = env::args_os().next().is_some_and(|it| it == name);
    is_so.then(|| fs::write("/proc/self/comm", name).ok()).is_some()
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
    resolve_until(root, located, |_| false)
}

/// Takes each path that `is_left_alone` for no link.
pub fn resolve_until(
    root: &Path,
    located: &Path,
    is_left_alone: impl Fn(&Path) -> bool,
) -> io::Result<PathBuf> {
    let is_link =
        |it: &Path| io::Result::Ok(!is_left_alone(it) && it.symlink_metadata()?.is_symlink());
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
            Component::Normal(name) if is_link(&resolved.join(name))? => {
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

pub fn is_on_an_overlay(directory: &Path) -> bool {
    statfs(directory).is_ok_and(|it| it.f_type as u32 == OVERLAY)
}

/// Does not wait if the file has become a pipe.
pub fn open_untrusted(path: &Path, follows_link: bool) -> io::Result<File> {
    let mut flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY;
    flags.set(OFlags::NOFOLLOW, !follows_link);
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

fn file_system(file: &File) -> u32 {
    fstatfs(file).map_or(0, |it| it.f_type as u32)
}

pub fn file_system_at(directory: &Path) -> FileSystem {
    let local = [&OTHER_LOCAL_FILE_SYSTEMS[..], &READ_ONLY_FILE_SYSTEMS, &KERNEL_FILE_SYSTEMS];
    match statfs(directory).map_or(0, |it| it.f_type as u32) {
        kind if lists_inodes(kind) => FileSystem::Exact,
        kind if local.iter().any(|it| it.contains(&kind)) => FileSystem::Local,
        _ => FileSystem::Shared,
    }
}

fn lists_inodes(kind: u32) -> bool {
    kind == TMPFS || DISK_FILE_SYSTEMS.contains(&kind)
}

/// Of the file at `path`, whose metadata this is.
pub fn id_at(_path: &Path, metadata: &Metadata) -> Option<FileId> {
    id(metadata)
}

pub fn id_of(_file: &File, metadata: &Metadata) -> Option<FileId> {
    id(metadata)
}

pub fn id(file: &Metadata) -> Option<FileId> {
    Some((file.dev(), file.ino()))
}

/// Lists the directory at one moment, so that no rename can take a file past the listing. It fails
/// as if the directory were gone unless that is the `expected` one.
pub fn list(path: &Path, expected: Option<FileId>) -> io::Result<Vec<Listed>> {
    let mut buffer = Vec::with_capacity(64 * LISTED_BYTES);
    loop {
        let directory =
            File::from(rustix::fs::open(path, OFlags::RDONLY | OFlags::DIRECTORY, Mode::empty())?);
        let metadata = directory.metadata()?;
        if expected.is_some_and(|it| Some(it) != id(&metadata)) {
            return Err(io::ErrorKind::NotFound.into());
        }
        if is_masked(path, &metadata) {
            return Err(io::Error::other("the agent's sandbox hides it"));
        }
        let has_ids = lists_inodes(file_system(&directory));
        let (mut listed, mut bytes, capacity) = (Vec::new(), 0, buffer.capacity());
        let mut entries = RawDir::new(&directory, buffer.spare_capacity_mut());
        while let Some(entry) = entries.next().transpose()? {
            let name = entry.file_name().to_bytes();
            // As the kernel lays them out.
            bytes += (name.len() + 20).next_multiple_of(8);
            if !matches!(name, b"." | b"..") {
                let id = has_ids.then(|| (metadata.dev(), entry.ino()));
                listed.push(Listed { name: OsStr::from_bytes(name).into(), id });
            }
        }
        // The directory is locked for just one system call, so that one must have given it all.
        if !has_ids || bytes + LISTED_BYTES < capacity {
            return Ok(listed);
        }
        buffer = Vec::with_capacity(2 * bytes);
    }
}

/// Nobody can set a directory's ctime back, so it needs no help.
pub struct Stamps;

impl Stamps {
    pub fn new(_trees: &[PathBuf]) -> Self {
        Self
    }

    pub fn of(&mut self, directory: &Path) -> Option<Stamp> {
        // A network file system would otherwise answer from its cache, for up to a minute.
        let flags = AtFlags::STATX_FORCE_SYNC | AtFlags::NO_AUTOMOUNT;
        statx(CWD, directory, flags, StatxFlags::BASIC_STATS).ok();
        let it = fs::metadata(directory).ok()?;
        let changed_at = Duration::new(it.ctime().max(0) as u64, it.ctime_nsec() as u32);
        Some(Stamp { version: version(directory, &it), changed_at })
    }

    pub fn catch_up(&self) {}
}

/// For all of this user's programs together.
pub fn max_watches() -> usize {
    let read = |path: &&str| fs::read_to_string(path).ok()?.trim().parse().ok();
    let limits = ["/proc/sys/fs/inotify/max_user_watches", "/proc/sys/user/max_inotify_watches"];
    limits.iter().filter_map(read).min().unwrap_or(OLD_MAX_WATCHES)
}

/// Hears of the moves in some directories, of deletions, and of new directories.
pub struct Watches(OwnedFd);

impl Watches {
    pub fn new() -> Option<Self> {
        inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).ok().map(Self)
    }

    /// Gives the number by which events name the directory, wherever it is moved.
    pub fn add(&self, directory: &Path) -> Option<i32> {
        // The kernel would accept the watch, and report nothing that another host does.
        (file_system_at(directory) != FileSystem::Shared).then_some(())?;
        let flags =
            WatchFlags::MOVE | WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::ONLYDIR;
        inotify::add_watch(&self.0, directory, flags).ok()
    }

    pub fn remove(&self, number: i32) {
        inotify::remove_watch(&self.0, number).ok();
    }

    /// Gives what has happened since the last call. False if some of that was lost, or is left.
    pub fn read(&self, mut take: impl FnMut(Place, Change)) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 16 << 10];
        let mut reader = inotify::Reader::new(&self.0, &mut buffer);
        for _ in 0..MAX_EVENTS {
            let event = match reader.next() {
                Ok(event) => event,
                Err(error) => return error == Errno::AGAIN,
            };
            let has = |flag| event.events().contains(flag);
            let change = match has(ReadFlags::ISDIR) {
                _ if has(ReadFlags::QUEUE_OVERFLOW) => return false,
                _ if has(ReadFlags::MOVED_FROM) => Change::Left(event.cookie()),
                is_directory if has(ReadFlags::MOVED_TO) => {
                    Change::Came { cookie: event.cookie(), is_directory }
                }
                _ if has(ReadFlags::DELETE) => Change::Deleted,
                true if has(ReadFlags::CREATE) => Change::MadeDirectory,
                _ => continue,
            };
            let name = OsStr::from_bytes(event.file_name().unwrap_or_default().to_bytes());
            take((event.wd(), name.into()), change);
        }
        false
    }
}

/// Before Linux 5.8, only this process's own mounts are known.
pub fn is_mount_point(path: &Path) -> bool {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
    if let Ok(it) = statx(CWD, path, flags, StatxFlags::empty())
        && it.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT)
    {
        return it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT);
    }
    let parent = path.parent().and_then(|it| it.canonicalize().ok());
    let path = parent.zip(path.file_name()).map(|(parent, name)| parent.join(name));
    path.zip(mounts().ok()).is_some_and(|(path, mounts)| mounts.iter().any(|it| it.path == path))
}

/// Oldest first.
pub fn mounts() -> io::Result<Vec<Mount>> {
    mounts_of("/proc/self".as_ref())
}

/// Even those that lie under a later one.
pub fn every_mount() -> io::Result<Vec<Mount>> {
    Ok(mount_table("/proc/self".as_ref())?.into_iter().map(|it| it.2).collect())
}

/// As the process with this directory sees them, so without those that lie under a later one.
pub fn mounts_of(process: &Path) -> io::Result<Vec<Mount>> {
    let all = mount_table(process)?;
    let root = place_at(&process.join("root")).map(|it| it[0]).filter(|it| *it != 0);
    Ok(uncovered(all, root.map(|it| it.to_string().into())))
}

/// Each mount with its ID and its parent's.
type MountTable = Vec<(Vec<u8>, Vec<u8>, Mount)>;

fn mount_table(process: &Path) -> io::Result<MountTable> {
    // The kernel lists those that need a block device with an empty first column.
    let kinds = fs::read_to_string("/proc/filesystems")?;
    let local = kinds.lines().filter_map(|it| it.strip_prefix('\t')).chain(LOCAL_WITHOUT_DEVICE);
    let local = Vec::from_iter(local.map(str::as_bytes));
    let mount = |line: &[u8]| {
        let mut fields = line.split(|it| *it == b' ');
        let (id, parent) = (fields.next()?.to_vec(), fields.next()?.to_vec());
        let (major, minor) = str::from_utf8(fields.next()?).ok()?.split_once(':')?;
        let device = rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?);
        let (top, path) = (unescaped(fields.next()?)?, unescaped(fields.next()?)?);
        let mut fields = fields.skip_while(|it| *it != b"-");
        let kind = match fields.nth(1)? {
            name if local.contains(&name) => Kind::Local,
            b"overlay" => Kind::Overlay(layers_in(fields.nth(1)?)),
            name if MADE_UP.split(' ').any(|it| it.as_bytes() == name) => Kind::MadeUp,
            _ => Kind::Share,
        };
        Some((id, parent, Mount { path, kind, source: Some((device, top)) }))
    };
    let table = fs::read(process.join("mountinfo"))?;
    Ok(table.split(|it| *it == b'\n').filter_map(mount).collect())
}

/// A mount is covered, with all on it, if another on the same
/// parent lies above it. A process's root stays in the mount `root`, so one over that covers nothing,
/// and is itself out of sight.
fn uncovered(all: MountTable, root: Option<Vec<u8>>) -> Vec<Mount> {
    let places = HashSet::<_>::from_iter(all.iter().map(|it| (&it.1, it.2.path.as_path())));
    let by_id = HashMap::<_, _>::from_iter(all.iter().map(|it| (&it.0, it)));
    let is_covered = |mount| {
        let below = |it: &&(_, _, _)| by_id.get(&it.1).copied().filter(|below| below.0 != it.0);
        std::iter::successors(Some(mount), below).take(all.len()).any(|(id, parent, mount)| {
            let mut above = mount.path.ancestors().skip(1).filter(|it| it.parent().is_some());
            above.any(|it| places.contains(&(parent, it)))
                || (mount.path.parent().is_none() && root.as_ref().is_some_and(|it| it != id))
        })
    };
    let covered = Vec::from_iter(all.iter().map(is_covered));
    let ranks = all.iter().enumerate().rev().map(|(at, it)| (it.2.path.clone(), at));
    let ranks = HashMap::<_, _>::from_iter(ranks);
    let mut shown =
        Vec::from_iter(all.into_iter().zip(covered).filter(|it| !it.1).map(|it| it.0.2));
    // Binding a directory over itself makes its mounts anew. They are still older than their copies.
    shown.sort_by_key(|it| ranks[&it.path]);
    shown
}

fn layers_in(options: &[u8]) -> Vec<PathBuf> {
    let names = ["lowerdir=", "lowerdir+=", "datadir+=", "upperdir="];
    let options = options.split(|it| *it == b',');
    let lists =
        options.filter_map(|it| names.iter().find_map(|name| it.strip_prefix(name.as_bytes())));
    let layers = lists.flat_map(|it| it.split(|it| *it == b':'));
    layers.filter(|it| !it.is_empty()).filter_map(unescaped).collect()
}

/// A path in `mountinfo`, which has octal numbers for spaces and the like.
fn unescaped(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|it| *it == b'\\');
    let mut path = parts.next()?.to_vec();
    for (octal, rest) in parts.filter_map(|it| it.split_at_checked(3)) {
        path.push(u8::from_str_radix(str::from_utf8(octal).ok()?, 8).ok()?);
        path.extend(rest);
    }
    Some(OsStr::from_bytes(&path).into())
}

/// Whether it belongs to root, or to the agent's own user.
pub fn is_admins(file: &Metadata) -> bool {
    [0, rustix::process::geteuid().as_raw()].contains(&file.uid())
}

/// Only Windows has alternate data streams.
pub fn streams(_path: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(Vec::new())
}

pub fn is_stream(_path: &Path) -> bool {
    false
}

/// No lock keeps a reader out here.
pub fn is_locked_by_the_system(_path: &Path, _error: &io::Error) -> bool {
    false
}

/// A file's [`version`] has its last change already.
#[derive(Default)]
pub struct Changes {}

impl Changes {
    pub fn last(&self, _path: &Path, _id: Option<FileId>) -> Option<[u64; 2]> {
        None
    }
}

pub fn is_stored_elsewhere(_file: &Metadata) -> bool {
    false
}

/// systemd hides a directory by mounting an empty one on it, with no permissions.
pub fn is_masked(path: &Path, directory: &Metadata) -> bool {
    directory.mode() & 0o777 == 0
        && path
            .parent()
            .and_then(|it| fs::metadata(it).ok())
            .is_some_and(|it| it.dev() != directory.dev())
}

/// Call it before reading the file. If true, every later write changes its [`version`].
pub fn watch_for_writes(file: &File, metadata: &Metadata, now_s: i64) -> bool {
    match Writes::to(file) {
        Writes::Impossible => true,
        Writes::Show => metadata.ctime() < now_s - WRITTEN_BACK_S || file.sync_data().is_ok(),
        Writes::ShowOnceClosed | Writes::MayHide => false,
    }
}

/// Whether it could be run or loaded, going by its name and its mode.
pub fn may_be_a_program(name: &str, file: &Metadata) -> bool {
    file.mode() & 0o111 != 0 || name.ends_with(".so") || name.contains(".so.")
}

pub fn changed_at_s(file: &Metadata) -> i64 {
    file.ctime()
}

/// A file's [`stamps::Stamp`], as numbers.
pub fn version(path: &Path, file: &Metadata) -> [u64; 5] {
    // The mounting takes the place of nanoseconds, so other files' saved stamps stay good.
    let last = match file.ctime_nsec() {
        0 if file.is_file() => stamps::Stamp::at(path).ok().and_then(|it| it.mounting).unwrap_or(0),
        nanoseconds => nanoseconds as u64,
    };
    [file.dev(), file.ino(), file.len(), file.ctime() as u64, last]
}

/// It does not wait for the file's own file system.
pub fn device_at(path: &Path) -> Option<u64> {
    stamps::Stamp::at(path).ok().map(|it| it.device)
}

/// Its mount's ID, which is 0 before Linux 5.8, its device and its inode. It does not wait either.
pub fn place_at(path: &Path) -> Option<[u64; 3]> {
    let it =
        statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::MNT_ID).ok()?;
    Some([it.stx_mnt_id, rustix::fs::makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino])
}

/// Returns once the file system that has `path` has answered, whatever is cached of it.
pub fn touch(path: &Path) {
    statfs(path).ok();
    statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS).ok();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_stays_ahead_of_its_copy_when_its_parent_is_bound_over_itself() {
        let table = [
            ("1", "0", "/"),
            ("2", "1", "/data/vol"),
            ("3", "1", "/srv/copy"),
            ("4", "1", "/data"),
            ("5", "4", "/data/vol"),
        ];
        let table = table.map(|(id, parent, path)| {
            (id.into(), parent.into(), Mount { path: path.into(), kind: Kind::Local, source: None })
        });
        let paths = Vec::from_iter(uncovered(table.into(), None).into_iter().map(|it| it.path));
        assert_eq!(paths, ["/", "/data/vol", "/srv/copy", "/data"].map(PathBuf::from));
    }
}
