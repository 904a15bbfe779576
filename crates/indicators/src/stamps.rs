//! When what was read of a file is still true of it. The scanner, `processes` and the recorder all go
//! by this.
//!
//! A reading holds while the file's [`Stamp`] stays the same, as far as [`Writes`] show in that.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::path::Path;
use std::process::Command;
use std::sync::{LazyLock, Mutex, PoisonError};
use std::{env, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{
    AtFlags, CWD, MemfdFlags, Statx, StatxFlags, fstatfs, makedev, memfd_create, statx,
};

/// ext4, XFS, Btrfs and F2FS, as statfs(2) numbers them.
pub(crate) const DISK_FILE_SYSTEMS: [u32; 4] = [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010];
/// SquashFS and EROFS.
pub(crate) const READ_ONLY_FILE_SYSTEMS: [u32; 2] = [0x7371_7368, 0xe0f5_e1e2];
/// ZFS and bcachefs, which show writes as those do, and list directories in their own ways.
const OTHER_DISK_FILE_SYSTEMS: [u32; 2] = [0x2fc1_2fc1, 0xca45_1a4e];
/// tmpfs, ramfs and hugetlbfs note no write through a memory map. On FUSE, FAT and exFAT, a user can
/// set every time.
const FORGETFUL_FILE_SYSTEMS: [u32; 6] =
    [0x0102_1994, 0x8584_58f6, 0x9584_58f6, 0x6573_5546, 0x4d44, 0x2011_bab0];
const OVERLAY: u32 = 0x794c_7630;
/// tmpfs gives this as its block size where it may use such pages.
const HUGE_PAGE_BYTES: u32 = 2 << 20;
/// Since Linux 6.8. Before that, a mount's ID is used again.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// Hands a scanner its agent's [`Table::number`].
const TABLE_VARIABLE: &str = "TALLYPROOF_MOUNTS";

static BOOT: LazyLock<Vec<u8>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());

/// This process's table of mounts.
struct Table {
    file: Option<File>,
    devices: HashSet<u64>,
    /// It is drawn again whenever anything is mounted or unmounted.
    number: u64,
    /// For the devices that only other namespaces have, whose changes nobody hears of.
    own_number: u64,
}

/// Differs between files, and after any ordinary write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stamp {
    pub device: u64,
    pub inode: u64,
    pub size: u64,
    /// Its ctime, which its owner cannot set, in seconds and nanoseconds.
    pub changed: (i64, i64),
    /// A ctime in whole seconds came with an image, and the next image may give another file the very
    /// same. So such a file's stamp also has a number for this one mounting.
    pub mounting: Option<u64>,
}

/// Which writes to a file change its stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writes {
    Impossible,
    /// Once a page is on the disk, the next write to it does, even through a memory map.
    Show,
    /// That is enough for a program, which cannot start while it is open for writing.
    ShowOnceClosed,
    /// A reading of a program then holds only while it runs, since nobody can write to it meanwhile.
    MayHide,
}

impl Stamp {
    /// Follows links. It does not wait for the file's own file system.
    pub fn at(path: &Path) -> io::Result<Self> {
        Self::under(CWD, path)
    }

    pub fn of(file: impl AsFd) -> io::Result<Self> {
        Self::under(file, "".as_ref())
    }

    fn under(start: impl AsFd, path: &Path) -> io::Result<Self> {
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::MNT_ID | UNIQUE_MOUNT_ID;
        let it = statx(start, path, AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH, wanted)?;
        Ok(Self::told_by(it))
    }

    fn told_by(it: Statx) -> Self {
        Self {
            device: makedev(it.stx_dev_major, it.stx_dev_minor),
            inode: it.stx_ino,
            size: it.stx_size,
            changed: (it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec.into()),
            mounting: (it.stx_ctime.tv_nsec == 0).then(|| mounting(&it)),
        }
    }

    /// Whether the process whose `exe` this is still runs the file, which may have been renamed or
    /// deleted.
    pub fn is_run_by(&self, exe: &Path) -> bool {
        Self::at(exe).is_ok_and(|it| (it.device, it.inode) == (self.device, self.inode))
    }
}

fn mounting(file: &Statx) -> u64 {
    let mut all = blake3::Hasher::new();
    all.update(&BOOT).update(&file.stx_mnt_id.to_le_bytes());
    if file.stx_mask & UNIQUE_MOUNT_ID.bits() == 0 {
        let device = makedev(file.stx_dev_major, file.stx_dev_minor);
        let number =
            Table::with(|it| if it.devices.contains(&device) { it.number } else { it.own_number });
        all.update(&number.to_le_bytes());
    }
    u64::from_le_bytes(*all.finalize().as_bytes().first_chunk().expect("a digest has 32 bytes"))
}

/// Lets a scanner's stamps hold for as long as its agent's do.
pub(crate) fn share_with(scanner: &mut Command) {
    scanner.env(TABLE_VARIABLE, Table::with(|it| it.number).to_string());
}

impl Table {
    fn with<T>(read: impl FnOnce(&Self) -> T) -> T {
        static TABLE: Mutex<Option<Table>> = Mutex::new(None);
        let mut table = TABLE.lock().unwrap_or_else(PoisonError::into_inner);
        let inherited = || env::var(TABLE_VARIABLE).ok()?.parse().ok();
        let table =
            table.get_or_insert_with(|| Self::new(inherited().unwrap_or_else(rand::random)));
        if table.has_changed() {
            *table = Self::new(rand::random());
        }
        read(table)
    }

    fn new(number: u64) -> Self {
        let file = File::open("/proc/self/mountinfo").ok();
        let mounts = crate::platform::mounts().into_iter().flatten();
        let devices = mounts.filter_map(|it| it.device()).collect();
        Self { file, devices, number, own_number: rand::random() }
    }

    fn has_changed(&self) -> bool {
        let news = |it| poll(&mut [PollFd::new(it, PollFlags::PRI)], Some(&Timespec::default()));
        self.file.as_ref().map(news) != Some(Ok(0))
    }
}

/// An overlay does not say which kind of layer has a file, but passes `statx` on to it. A disk's file
/// system has more to tell there than this kernel tells of a file in memory, or has another block size.
fn seems_in_memory(file: &File) -> Option<bool> {
    fn told(file: impl AsFd) -> Option<Statx> {
        statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::ALL | StatxFlags::DIOALIGN).ok()
    }
    static MEMORY: LazyLock<Option<Statx>> =
        LazyLock::new(|| told(memfd_create("sample", MemfdFlags::CLOEXEC).ok()?));
    let (file, memory) = (told(file)?, MEMORY.as_ref()?);
    let is_from_an_image = file.stx_ctime.tv_nsec == 0;
    Some(
        file.stx_mask & !memory.stx_mask == 0
            && memory.stx_attributes_mask.contains(file.stx_attributes_mask)
            && [memory.stx_blksize, HUGE_PAGE_BYTES].contains(&file.stx_blksize)
            && !is_from_an_image,
    )
}

impl Writes {
    pub fn to(file: &File) -> Self {
        match fstatfs(file).map(|it| it.f_type as u32) {
            Ok(kind) if READ_ONLY_FILE_SYSTEMS.contains(&kind) => Self::Impossible,
            Ok(kind) if DISK_FILE_SYSTEMS.contains(&kind) => Self::Show,
            Ok(kind) if OTHER_DISK_FILE_SYSTEMS.contains(&kind) => Self::Show,
            Ok(OVERLAY) if seems_in_memory(file) == Some(true) => Self::MayHide,
            Ok(kind) if !FORGETFUL_FILE_SYSTEMS.contains(&kind) => Self::ShowOnceClosed,
            _ => Self::MayHide,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kernel is a stand-in: it tells of an image's file as one before 6.8 does, which gives the
    /// next mounting of a partition the last one's ID.
    #[test]
    fn a_rewritten_image_gets_new_stamps_on_a_kernel_that_reuses_mounts_ids() {
        const IS_APART: &str = "HAS_ITS_OWN_MOUNTS";
        let succeeds = |it: &mut Command| it.status().is_ok_and(|it| it.success());
        if env::var_os(IS_APART).is_none() {
            if !succeeds(Command::new("unshare").args(["-rm", "true"])) {
                return eprintln!("skipped: it takes a mount namespace");
            }
            let mut again = Command::new("unshare");
            again.arg("-rm").arg(env::current_exe().unwrap()).env(IS_APART, "");
            return assert!(succeeds(again.arg(std::thread::current().name().unwrap())));
        }
        let (file, place) = (tempfile::NamedTempFile::new().unwrap(), tempfile::tempdir().unwrap());
        let stamp = || {
            let mut told = statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::BASIC_STATS).unwrap();
            (told.stx_ctime.tv_sec, told.stx_ctime.tv_nsec, told.stx_mnt_id) = (0, 0, 31);
            Stamp::told_by(told)
        };
        let old = stamp();
        assert_eq!(old, stamp(), "an image is read again for nothing");
        let remount = r#"mount -t tmpfs x "$0"; umount "$0""#;
        assert!(succeeds(Command::new("sh").args(["-ec", remount]).arg(place.path())));
        assert_ne!(old, stamp(), "the old hash is kept");
    }
}
