//! Finds the file that a process was started with, and reads it at once. Whatever has changed since the
//! start, in the file or on the way to it, may be something else.

use std::fs::{self, File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use nix::sys::time::{TimeSpec, TimeValLike};
use nix::time::ClockId;
use tallyproof_facts::hasher::Reader;
use tallyproof_indicators::stamps::{Stamp, Writes};

use super::{Call, Script, file_name};
use crate::hashes::{hold, path_to};
use crate::program::{FileVersion, Read, Run};

/// Where shells and Perl keep their scripts open. That also finds one which has deleted itself.
const DESCRIPTORS: [u8; 5] = [255, 10, 3, 11, 4];
/// How far the two clocks that date a start and a file can seem to part.
const ROUNDING_MS: i64 = 2;
/// Files are dated by a clock that lags by two of its ticks, and by five more if a processor stalls.
const LAG_TICKS: i64 = 7;
/// A larger script is hashed as programs are, so that it holds up no other.
const SMALL_BYTES: u64 = 1 << 20;
/// As in the kernel.
const MAX_LINKS: usize = 40;

struct Search<'a> {
    run: &'a Run,
    call: &'a Call,
    process: PathBuf,
    /// By the clock that dates files.
    started_ms: i64,
}

pub fn find(run: &Run, call: &Call) -> Script {
    let found = booted_at_ms().and_then(|booted_at_ms| {
        let process = format!("/proc/{}", run.pid).into();
        let search = Search { run, call, process, started_ms: booted_at_ms + call.since_boot_ms };
        search.among_open_files().or_else(|| search.by_path())
    });
    found.unwrap_or_else(|| call.without_a_file())
}

impl Search<'_> {
    fn among_open_files(&self) -> Option<Script> {
        let name = &self.call.name;
        DESCRIPTORS.iter().find_map(|number| {
            let held = hold(&self.process.join(format!("fd/{number}")))?;
            let path = fs::read_link(path_to(&held)).ok()?;
            let path = path.to_str()?.trim_end_matches(" (deleted)");
            let is_it = file_name(path) == file_name(name) || *name == format!("/dev/fd/{number}");
            is_it.then(|| self.read(&held, path.as_ref()))?
        })
    }

    fn by_path(&self) -> Option<Script> {
        let ours = || {
            (self.call.name.starts_with('/') && self.shares_our_root())
                .then(|| hold("/".as_ref()))?
        };
        let root = self.run.roots().find_map(|it| hold(&it)).or_else(|| match &self.call.jail {
            Some((parent, way)) => {
                let outer = hold(format!("/proc/{parent}/root").as_ref())?;
                hold(&path_to(&outer).join(self.resolve(&path_to(&outer), way.clone())?))
            }
            None => ours(),
        })?;
        let path = self.resolve(&path_to(&root), self.call.path()?)?;
        self.read(&hold(&path_to(&root).join(&path))?, &Path::new("/").join(path))
    }

    /// Of a process with no neighbour, the only sign is that its interpreter is the one at that path here.
    fn shares_our_root(&self) -> bool {
        let ours = self.run.program.path.as_ref().and_then(|it| Stamp::at(Path::new(it)).ok());
        let ours = ours.map(FileVersion::from).zip(self.run.file);
        ours.is_some_and(|(ours, its)| FileVersion { device: its.device, ..ours } == its)
    }

    /// The path from `root`, without links. `None` if it may have led elsewhere at the start.
    fn resolve(&self, root: &Path, mut left: PathBuf) -> Option<PathBuf> {
        let (mut path, mut links) = (PathBuf::new(), 0);
        loop {
            let mut parts = left.components();
            let (Some(part), mut rest) = (parts.next(), parts.as_path().to_owned()) else {
                return Some(path);
            };
            match part {
                Component::RootDir => path.clear(),
                Component::ParentDir => _ = path.pop(),
                Component::Normal(name) => path.push(name),
                Component::CurDir | Component::Prefix(_) => {}
            }
            let whole = root.join(&path);
            let about = fs::symlink_metadata(&whole).ok()?;
            // A new entry in a directory sets both times, and a move of it only one.
            let may_have_moved =
                about.is_symlink() || about.is_dir() && changed(&about) != modified(&about);
            let is_old = || !self.is_later(changed(&about)) && self.is_still_so(changed(&about));
            // Links in `/proc` would lead to the recorder's own files.
            if may_have_moved && !is_old() || links > MAX_LINKS || path.starts_with("proc") {
                return None;
            } else if about.is_symlink() {
                (rest, links) = (fs::read_link(whole).ok()?.join(rest), links + 1);
                path.pop();
            }
            left = rest;
        }
    }

    /// `None` if the file is newer than the run.
    fn read(&self, held: &File, path: &Path) -> Option<Script> {
        let about = held.metadata().ok().filter(Metadata::is_file)?;
        let stamp = Stamp::of(held).ok()?;
        // Deleting a file counts as a change.
        let changed = if about.nlink() == 0 { modified(&about) } else { stamp.changed };
        if self.is_later(changed) {
            return None;
        }
        let read = || {
            let file = File::open(path_to(held)).ok()?;
            let sha256 = Reader::default().sha256(&file).ok()?;
            let is_certain = about.nlink() > 0
                && Stamp::of(held).is_ok_and(|it| it == stamp)
                && Writes::to(&file) != Writes::MayHide
                && self.is_still_so(changed);
            Some(Read { sha256, is_certain })
        };
        let read = (stamp.size <= SMALL_BYTES).then(read).flatten();
        let is_found = read.is_some() || self.is_still_so(changed);
        Some(Script {
            called: self.call.name.clone(),
            path: Some(path.to_string_lossy().into()),
            file: is_found.then_some(FileVersion { changed, ..stamp.into() }),
            read,
        })
    }

    fn is_later(&self, changed: (i64, i64)) -> bool {
        ms(changed) > self.started_ms + ROUNDING_MS
    }

    /// A change that seems to be from just before the start may have come after the end, unless the
    /// process is still running.
    fn is_still_so(&self, changed: (i64, i64)) -> bool {
        let lag_ms =
            ClockId::CLOCK_REALTIME_COARSE.res().map(|it| LAG_TICKS * it.num_milliseconds());
        lag_ms.is_ok_and(|it| ms(changed) < self.started_ms - it - ROUNDING_MS)
            || fs::read_link(self.process.join("exe")).is_ok()
    }
}

/// `/proc/uptime` is too coarse for this. A pause between the readings would make it wrong.
fn booted_at_ms() -> Option<i64> {
    let readings = std::iter::repeat_with(|| {
        [ClockId::CLOCK_REALTIME, ClockId::CLOCK_BOOTTIME, ClockId::CLOCK_REALTIME]
            .map(ClockId::now)
    });
    readings.take(100).find_map(|it| match it {
        [Ok(before), Ok(since_boot), Ok(after)] if after - before < TimeSpec::microseconds(500) => {
            Some((before - since_boot).num_milliseconds())
        }
        _ => None,
    })
}

fn changed(about: &Metadata) -> (i64, i64) {
    (about.ctime(), about.ctime_nsec())
}

fn modified(about: &Metadata) -> (i64, i64) {
    (about.mtime(), about.mtime_nsec())
}

fn ms((seconds, nanoseconds): (i64, i64)) -> i64 {
    seconds.saturating_mul(1000).saturating_add(nanoseconds / 1_000_000)
}
