//! Tells by their times whether directories have changed since they were listed.
//!
//! Where no moves are reported, that is all there is to go by. A search is then complete only if, at
//! one moment, every directory was as it was last listed. So those that change are listed again
//! until they all keep still together, which takes a few hundredths of a second.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use super::cleared::{SETTLED_S, now_s};
use crate::platform::{self, Stamps};

/// Two changes that are this far apart get different times, unless those are in whole seconds.
pub const TICK: Duration = Duration::from_millis(20);
const COARSE_TICK: Duration = Duration::from_millis(2020);
/// A file that is moved at random among many directories escapes a pass about one time in three.
const SPOT_CHECKS: usize = 20;
const MAX_SPOT_CHECK_TIME: Duration = Duration::from_secs(3);

/// Changes whenever a name in the directory does, unless that is within a tick of the last change.
#[derive(PartialEq)]
pub struct Stamp {
    pub version: [u64; 5],
    pub changed_at: Duration,
}

#[derive(Clone, Copy, PartialEq)]
#[cfg_attr(windows, allow(dead_code))]
pub enum FileSystem {
    /// It is local, and lists a directory at one moment, with the inodes.
    Exact,
    Local,
    /// Others may change it, and its times may come from another clock.
    Shared,
}

pub struct Times {
    stamps: Stamps,
    stamp_of: fn(&mut Stamps, &Path) -> Option<Stamp>,
    file_system_at: fn(&Path) -> FileSystem,
    max_spot_check_time: Duration,
    directories: BTreeMap<PathBuf, Directory>,
    /// When the present pass began, by both clocks.
    began: (Instant, i64),
}

struct Directory {
    /// `None` if it was not there.
    stamp: Option<Stamp>,
    /// When that stamp was first seen.
    since: Instant,
    listing: Listing,
    /// Whether it was listed at one moment, in the present pass.
    is_exact: bool,
    is_shared: bool,
    is_busy: bool,
}

#[derive(PartialEq)]
enum Listing {
    /// Any later change shows in the stamp.
    Good,
    Doubtful,
    /// If the pass ends without it, the search has no more use for this directory.
    AskedFor,
}

impl Times {
    /// `trees` are the paths that will be searched to any depth.
    pub fn new(trees: &[PathBuf]) -> Self {
        Self {
            stamps: Stamps::new(trees),
            stamp_of: Stamps::of,
            file_system_at: platform::file_system_at,
            max_spot_check_time: MAX_SPOT_CHECK_TIME,
            directories: BTreeMap::new(),
            began: (Instant::now(), now_s()),
        }
    }

    /// As on a file server that gives every directory the same time for ever.
    #[cfg(test)]
    pub fn frozen() -> Self {
        Self {
            stamp_of: |_, _| Some(Stamp { version: [0; 5], changed_at: TICK }),
            file_system_at: |_| FileSystem::Shared,
            max_spot_check_time: Duration::MAX,
            ..Self::new(&[])
        }
    }

    #[cfg(test)]
    pub fn stamped_by(self, stamp_of: fn(&mut Stamps, &Path) -> Option<Stamp>) -> Self {
        Self { stamp_of, ..self }
    }

    /// Call it before the directory is listed.
    pub fn note(&mut self, path: &Path) {
        let stamp = (self.stamp_of)(&mut self.stamps, path);
        let (file_system, before) = ((self.file_system_at)(path), self.directories.remove(path));
        let is_shared = file_system == FileSystem::Shared;
        let is_busy = before.as_ref().is_some_and(|it| it.is_busy);
        let since = before.filter(|it| it.stamp == stamp).map_or_else(Instant::now, |it| it.since);
        let is_good = stamp.as_ref().is_some_and(|it| {
            let is_old = (it.changed_at.as_secs() as i64) < self.began.1 - SETTLED_S;
            (is_old && !is_shared) || since + it.tick() <= self.began.0
        });
        let listing = if is_good { Listing::Good } else { Listing::Doubtful };
        let is_exact = file_system == FileSystem::Exact;
        self.directories
            .insert(path.into(), Directory { stamp, since, listing, is_exact, is_shared, is_busy });
    }

    /// Call it when a name has gone from the directory. True if its file server's times deny that.
    pub fn hides_changes(&mut self, path: &Path) -> bool {
        let is_trusted = |it: &&Directory| it.is_shared && it.listing == Listing::Good;
        self.directories.get(path).filter(is_trusted).is_some_and(|directory| {
            self.stamps.catch_up();
            (self.stamp_of)(&mut self.stamps, path) == directory.stamp
        })
    }

    /// The directories to search again once all seem to have kept still. Not every file server keeps
    /// their times, and some let an owner set them back.
    pub fn spot_checks(&self) -> impl Iterator<Item = PathBuf> + use<> {
        let shared = self.directories.iter().filter(|it| it.1.is_shared).map(|it| it.0.clone());
        let (passes, began) = (repeat_n(Vec::from_iter(shared), SPOT_CHECKS), Instant::now());
        let max_time = self.max_spot_check_time;
        passes.flatten().take_while(move |_| began.elapsed() < max_time)
    }

    /// Says that the directory has just been searched in several steps.
    pub fn note_steps(&mut self, path: &Path) {
        self.directories.get_mut(path).into_iter().for_each(|it| it.is_exact = false);
    }

    /// Whether a change to the directory would be noticed.
    pub fn has_noted(&self, path: &Path) -> bool {
        self.directories.get(path).is_some_and(|it| it.listing != Listing::AskedFor)
    }

    /// Those of the directories that `wants` takes which may have changed since they were listed.
    pub fn changed(&mut self, mut wants: impl FnMut(&Path) -> bool) -> BTreeSet<PathBuf> {
        self.check(|path, _| wants(path))
    }

    /// Begins a pass that lists these directories again, once that can settle them.
    pub fn begin(&mut self, paths: &BTreeSet<PathBuf>) {
        let mut ready = Instant::now();
        for (path, directory) in &mut self.directories {
            directory.is_exact = false;
            if paths.contains(path) {
                directory.listing = Listing::AskedFor;
                ready =
                    ready.max(directory.since + directory.stamp.as_ref().map_or(TICK, Stamp::tick));
            }
        }
        thread::sleep(ready.saturating_duration_since(Instant::now()));
        self.began = (Instant::now(), now_s());
    }

    /// What to list next, or `None` once the directories that `wants` takes have all kept still.
    pub fn next_pass(&mut self, mut wants: impl FnMut(&Path) -> bool) -> Option<BTreeSet<PathBuf>> {
        // The busy ones come first, so that they need not keep still while the rest are checked.
        let is_busy = |it: &Directory| it.is_busy || it.listing != Listing::Good;
        let mut changed = self.check(|path, it| is_busy(it) && wants(path));
        if self.is_still(&changed) {
            changed.extend(self.check(|path, it| !is_busy(it) && wants(path)));
        }
        if self.is_still(&changed) {
            return None;
        }
        for path in &changed {
            self.directories.get_mut(path).into_iter().for_each(|it| it.is_busy = true);
        }
        self.begin(&changed);
        Some(changed)
    }

    /// Whether the present pass has been enough for every directory.
    pub fn have_all_kept_still(&mut self) -> bool {
        let changed = self.changed(|_| true);
        self.is_still(&changed)
    }

    /// A move needs two directories, unless it can get past the listing of one.
    fn is_still(&self, changed: &BTreeSet<PathBuf>) -> bool {
        changed.len() <= 1
            && changed.iter().all(|path| self.directories.get(path).is_some_and(|it| it.is_exact))
    }

    fn check(&mut self, mut wants: impl FnMut(&Path, &Directory) -> bool) -> BTreeSet<PathBuf> {
        let mut changed = BTreeSet::new();
        self.stamps.catch_up();
        self.directories.retain(|path, directory| {
            if directory.listing == Listing::AskedFor || !wants(path, directory) {
                return directory.listing != Listing::AskedFor;
            }
            let stamp = (self.stamp_of)(&mut self.stamps, path);
            directory.is_exact &= stamp.is_some();
            if stamp != directory.stamp {
                (directory.stamp, directory.since) = (stamp, Instant::now());
                directory.listing = Listing::Doubtful;
            }
            changed.extend((directory.listing != Listing::Good).then(|| path.clone()));
            true
        });
        changed
    }
}

impl Stamp {
    fn tick(&self) -> Duration {
        if self.changed_at.subsec_nanos() == 0 { COARSE_TICK } else { TICK }
    }
}
