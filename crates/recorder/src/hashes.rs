//! Adds each program's SHA-256 to its entries.
//!
//! A file is hashed once, on a thread of its own, since it may be large or on a disk that hangs.
//! Meanwhile its runs are in the log without a hash, so a question about hashes fails for that long.
//! If the file may have changed between a run and the reading, the run is in the log both with and
//! without the hash. It then matches that hash, and fails a question about any other.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use nix::libc::O_PATH;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use tallyproof_facts::hasher::{Hasher, Reader};
use tallyproof_history::{Log, Tally};
use tallyproof_indicators::stamps::{Stamp, Writes};

use crate::program::{FileVersion, Program, Read, Run};

const MAX_KNOWN: usize = 14_000;
/// Each holds a file open.
const MAX_WAITING_FILES: usize = 512;
const MAX_WAITING_BYTES: usize = 4 << 20;

pub struct Hashes {
    known: HashMap<FileVersion, Reading>,
    waiting: HashMap<FileVersion, Waiting>,
    waiting_bytes: usize,
    hasher: Hasher<FileVersion, Hashed>,
    mounts: Mounts,
}

#[derive(Clone, Copy)]
struct Reading {
    sha256: [u8; 32],
    holds: Holds,
}

/// For how long a reading is true of a file with its version.
#[derive(Clone, Copy)]
enum Holds {
    Always,
    /// The file is an image's. `mounts` is their count of changes, if the recorder's own have the image.
    WhileMounted {
        mounting: u64,
        mounts: Option<u32>,
    },
    /// Writes to the file may not show, and none is possible while it runs.
    UntilNextStart,
}

struct Hashed {
    reading: Reading,
    stamp: Stamp,
    /// Whether it is certainly what the job's own process ran.
    is_certain: bool,
}

struct Waiting {
    /// Of the process that the job was made for.
    exe: PathBuf,
    has_started_again: bool,
    runs: HashMap<Program, Tally>,
}

struct Job {
    version: FileVersion,
    exe: PathBuf,
    /// The process's own program, unless it had already ended.
    held: Option<File>,
    roots: Vec<PathBuf>,
    path: Option<PathBuf>,
    earlier: Option<Reading>,
    mounts: u32,
}

/// The recorder's own table of mounts.
struct Mounts {
    table: File,
    changes: u32,
}

impl Hashes {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            known: HashMap::new(),
            waiting: HashMap::new(),
            waiting_bytes: 0,
            hasher: Hasher::new(MAX_WAITING_FILES, 1),
            mounts: Mounts { table: File::open("/proc/self/mountinfo")?, changes: 0 },
        })
    }

    pub fn record(&mut self, run: Run, log: &mut Log) {
        if let Some(Read { sha256, is_certain }) = run.read {
            let hashes = [Some(sha256)].into_iter().chain((!is_certain).then_some(None));
            return hashes.for_each(|it| log.add(&run.program.sighting(it), run.seen));
        }
        let earlier = run.file.and_then(|it| self.known.get(&it)).copied();
        let known = earlier.filter(|it| self.holds_for(it.holds, &run)).map(|it| it.sha256);
        let (roots, Run { program, pid, file, seen, .. }) = (run.roots(), run);
        log.add(&program.sighting(known), seen);
        let Some(version) = file.filter(|_| known.is_none()) else { return };
        self.known.remove(&version);
        if self.waiting.len() >= MAX_WAITING_FILES || self.waiting_bytes >= MAX_WAITING_BYTES {
            return;
        }
        let waiting = match self.waiting.entry(version) {
            Entry::Occupied(mut waiting) => {
                waiting.get_mut().has_started_again |= seen.starts > 0;
                waiting.into_mut()
            }
            Entry::Vacant(room) => {
                let (exe, path) = (exe_of(pid), program.path.as_ref().map(Into::into));
                let (held, mounts) = (hold(&exe), self.mounts.changes());
                let roots = roots.chain(["/".into()]).collect();
                let job = Job { version, exe: exe.clone(), held, roots, path, earlier, mounts };
                self.hasher.add(version, version.device, move |reader| job.hash(reader));
                room.insert(Waiting { exe, has_started_again: false, runs: HashMap::new() })
            }
        };
        waiting.runs.entry(program).and_modify(|it| it.add(seen)).or_insert_with_key(|program| {
            self.waiting_bytes += weight(program);
            seen
        });
    }

    fn holds_for(&mut self, holds: Holds, run: &Run) -> bool {
        match holds {
            Holds::Always => true,
            Holds::WhileMounted { mounting, mounts } => {
                mounts == Some(self.mounts.changes())
                    || Stamp::at(&exe_of(run.pid)).is_ok_and(|it| it.mounting == Some(mounting))
            }
            Holds::UntilNextStart => run.seen.starts == 0,
        }
    }

    /// Puts the hashes that are ready in the log.
    pub fn collect(&mut self, log: &mut Log) {
        while let Some((version, hashed)) = self.hasher.next(Instant::now()) {
            let Some(Waiting { exe, has_started_again, runs }) = self.waiting.remove(&version)
            else {
                continue;
            };
            self.waiting_bytes -= runs.keys().map(weight).sum::<usize>();
            let Some(Hashed { reading, stamp, is_certain }) = hashed else { continue };
            let may_have_changed =
                has_started_again && matches!(reading.holds, Holds::UntilNextStart);
            let is_certain = is_certain && (!may_have_changed || stamp.is_run_by(&exe));
            if self.known.len() == MAX_KNOWN {
                self.known.clear();
            }
            self.known.extend(is_certain.then_some((version, reading)));
            for (program, seen) in runs {
                let with_hash = program.sighting(Some(reading.sha256));
                match is_certain {
                    true => log.refine(&program.sighting(None), &with_hash, seen),
                    false => log.add(&with_hash, seen),
                }
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty()
    }
}

impl Mounts {
    /// A count that rises whenever anything has been mounted or unmounted.
    fn changes(&mut self) -> u32 {
        let table = PollFd::new(self.table.as_fd(), PollFlags::POLLPRI);
        let has_changed = poll(&mut [table], PollTimeout::ZERO) != Ok(0);
        self.changes = self.changes.wrapping_add(has_changed.into());
        self.changes
    }
}

impl Job {
    fn hash(&self, reader: &Reader) -> Option<Hashed> {
        let path = self.path.as_ref().and_then(|it| it.strip_prefix("/").ok());
        let under = |root: &PathBuf| self.hash_if_same(&hold(&root.join(path?))?, reader);
        let by_path = || self.roots.iter().find_map(under);
        self.held.as_ref().and_then(|it| self.hash_if_same(it, reader)).or_else(by_path)
    }

    fn hash_if_same(&self, held: &File, reader: &Reader) -> Option<Hashed> {
        let mounting = self.stamp_if_alike(held)?.mounting;
        let file = File::open(path_to(held)).ok()?;
        let sha256 = match self.earlier {
            Some(Reading { sha256, holds: Holds::WhileMounted { mounting: same, .. } })
                if mounting == Some(same) =>
            {
                sha256
            }
            _ => reader.sha256(&file).ok()?,
        };
        let stamp = self.stamp_if_alike(held)?;
        let (is_running, may_hide) =
            (stamp.is_run_by(&self.exe), Writes::to(&file) == Writes::MayHide);
        let holds = match mounting {
            _ if may_hide => Holds::UntilNextStart,
            Some(mounting) => {
                let at_path = self.path.as_ref().and_then(|it| Stamp::at(it).ok());
                let is_ours = at_path.is_some_and(|it| it.device == stamp.device);
                Holds::WhileMounted { mounting, mounts: is_ours.then_some(self.mounts) }
            }
            None => Holds::Always,
        };
        let is_certain = is_running || !may_hide && stamp.changed == self.version.changed;
        Some(Hashed { reading: Reading { sha256, holds }, stamp, is_certain })
    }

    /// `None` if it is another file, or has plainly been written.
    fn stamp_if_alike(&self, held: &File) -> Option<Stamp> {
        let (file, stamp) = (held.metadata().ok()?, Stamp::of(held).ok()?);
        // Btrfs and overlays tell programs of another device than the one that the kernel has.
        let mut found = FileVersion { device: self.version.device, ..stamp.into() };
        // Deleting a file counts as a change, and many a dropper deletes itself.
        if file.nlink() == 0 && (file.mtime(), file.mtime_nsec()) <= self.version.changed {
            found.changed = self.version.changed;
        }
        (file.is_file() && found == self.version).then_some(stamp)
    }
}

fn exe_of(pid: u32) -> PathBuf {
    format!("/proc/{pid}/exe").into()
}

/// Refers to a file without opening it, which could block, or set off a device.
pub fn hold(path: &Path) -> Option<File> {
    File::options().read(true).custom_flags(O_PATH).open(path).ok()
}

pub fn path_to(held: &File) -> PathBuf {
    format!("/proc/self/fd/{}", held.as_raw_fd()).into()
}

fn weight(program: &Program) -> usize {
    let texts = program.path.iter().chain(&program.command).chain([&program.name]);
    size_of::<Program>() + texts.map(String::len).sum::<usize>()
}
