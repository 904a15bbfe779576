//! Which of a host's file systems are its own: those on its disks and in its memory.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::files::{Scope, is_gone};
use super::mounts::{Kind, Mount, Mounts};
use super::programs::numbers_in;
use crate::platform;

#[derive(Default)]
pub struct Disks {
    /// Where walks start, so that every local file system is reached.
    pub tops: Vec<PathBuf>,
    /// Where the others are mounted. They are not touched, since a dead server would hold up the scan.
    foreign: HashSet<PathBuf>,
    /// The ways that are taken into those that only other mount namespaces have, by device.
    contained: BTreeMap<u64, Vec<Way>>,
}

/// A process's mount namespace and root.
type View = (PathBuf, PathBuf);

/// A directory of a container's file system, as one process sees it.
#[derive(Clone)]
struct Way {
    /// Its path within the file system.
    part: PathBuf,
    /// The places in the file system that other mounts hide from this process.
    covered: Vec<PathBuf>,
    top: PathBuf,
    process: PathBuf,
    view: View,
}

impl Disks {
    /// `sees_processes` also takes in those that only containers have.
    pub fn of(scope: &Scope, sees_processes: bool) -> Result<Self> {
        let is_own = |it: &Mount| has_own_files(scope, it, &it.path);
        let mut disks = Self::among(&scope.mounts, is_own, |it| scope.excludes(it));
        let proc = scope.locate("/proc".as_ref());
        if sees_processes && platform::is_kernel_state(&proc) {
            disks.add_contained(scope, &proc)?;
        }
        Ok(disks)
    }

    fn among(
        mounts: &Mounts,
        is_own: impl Fn(&Mount) -> bool,
        excludes: impl Fn(&Path) -> bool,
    ) -> Self {
        let mut disks = Self::default();
        // Each comes after those above it.
        for mount @ Mount { path, .. } in mounts.all() {
            let above = path.parent().and_then(|it| mounts.holding(it));
            if !is_own(mount) {
                disks.foreign.insert(path.clone());
            } else if above.is_none_or(|it| disks.leaves_out(&it.path)) && !excludes(path) {
                disks.tops.push(path.clone());
            }
        }
        disks
    }

    /// A process that cannot be read is a gap already, since its program cannot be either.
    fn add_contained(&mut self, scope: &Scope, proc: &Path) -> Result<()> {
        let reached = HashSet::<_>::from_iter(platform::mounts()?.iter().filter_map(Mount::device));
        let (mut views, mut ways) = (HashSet::new(), BTreeMap::<_, Vec<_>>::new());
        for process in numbers_in(proc)?.iter().map(|it| proc.join(it)) {
            let with_view = |it: PathBuf| view_of(&it).map(|view| (it, view));
            // Its first thread may have ended alone.
            let other_thread = || {
                let threads = numbers_in(&process.join("task")).ok()?;
                threads.iter().map(|it| proc.join(it)).find_map(with_view)
            };
            let Some((process, view)) = with_view(process.clone()).or_else(other_thread) else {
                continue;
            };
            let root = process.join("root");
            let mounts = (!views.contains(&view)).then(|| platform::mounts_of(&process).ok());
            let Some(mounts) = mounts.flatten() else { continue };
            let newest = BTreeMap::from_iter(mounts.iter().map(|it| (&it.path, it)));
            for mount in newest.values() {
                let Some((device, part)) = mount.source.clone() else { continue };
                let top = platform::locate(&root, &mount.path);
                self.foreign.insert(top.clone());
                if reached.contains(&device) || !has_own_files(scope, mount, &top) {
                    continue;
                }
                // A file that was bound and then deleted lies under no other part.
                let is_deleted = part.to_string_lossy().ends_with("//deleted") && top.is_file();
                let part = if is_deleted { top.iter().skip(1).collect() } else { part };
                let below = newest.keys().filter_map(|it| it.strip_prefix(&mount.path).ok());
                let covered = below.map(|it| part.join(it)).filter(|it| *it != part).collect();
                let way = Way { part, covered, top, process: process.clone(), view: view.clone() };
                ways.entry(device).or_default().push(way);
            }
            views.insert(view);
        }
        for (device, ways) in ways {
            let taken = enough_of(scope, &ways)?;
            for Way { top, .. } in &taken {
                self.foreign.remove(top);
                self.tops.push(top.clone());
            }
            self.contained.insert(device, taken);
        }
        Ok(())
    }

    /// What is left to walk of containers' file systems, because the process that led there has gone.
    /// Linux gives a device's number out again at once, so some may be new ones.
    pub fn lost_sight_of(&self, scope: &Scope) -> Result<Self> {
        let is_cut = |way: &Way| view_of(&way.process).as_ref() != Some(&way.view);
        let cut = self.contained.iter().filter(|it| it.1.iter().any(is_cut));
        let cut = Vec::from_iter(cut.map(|it| *it.0));
        let mut now = if cut.is_empty() { Self::default() } else { Self::of(scope, true)? };
        now.contained.retain(|device, _| cut.contains(device));
        now.tops = now.contained.values().flatten().map(|it| it.top.clone()).collect();
        Ok(now)
    }

    pub fn leaves_out(&self, path: &Path) -> bool {
        self.foreign.contains(path)
    }
}

impl Way {
    /// The way on to a place in its file system, if the process sees that here.
    fn to(&self, place: &Path) -> Option<Self> {
        let top = self.top.iter().chain(place.strip_prefix(&self.part).ok()?).collect();
        let is_seen = !self.covered.iter().any(|it| place.starts_with(it));
        is_seen.then(|| Self { part: place.into(), top, ..self.clone() })
    }
}

/// Picks ways into one file system that lead to all that any of `ways` does. What a service has
/// hidden from itself is reached through another process.
fn enough_of(scope: &Scope, ways: &[Way]) -> Result<Vec<Way>> {
    let mut places = BTreeSet::from_iter(ways.iter().map(|it| it.part.clone()));
    let mut taken = Vec::<Way>::new();
    // Each comes after those above it.
    while let Some(place) = places.pop_first() {
        if taken.iter().any(|it| it.to(&place).is_some()) {
            continue;
        }
        let mut best = None;
        for way in ways.iter().filter_map(|it| it.to(&place)) {
            scope.enter(&way.process, &way.process.join("root"))?;
            if scope.excludes(&way.top) || is_only_a_mask(&way.top) {
                continue;
            }
            // A mount may itself lie under a later one.
            if !fs::metadata(&best.insert(way).top).is_err_and(|it| is_gone(&it)) {
                break;
            }
        }
        let covered = best.iter().flat_map(|it| &it.covered);
        places.extend(covered.filter(|it| it.starts_with(&place)).cloned());
        taken.extend(best);
    }
    Ok(taken)
}

fn is_only_a_mask(top: &Path) -> bool {
    fs::metadata(top).is_ok_and(|it| platform::is_masked(top, &it))
        && fs::read_dir(top).is_ok_and(|mut it| it.next().is_none())
}

fn view_of(process: &Path) -> Option<View> {
    fs::read_link(process.join("ns/mnt")).ok().zip(fs::read_link(process.join("root")).ok())
}

/// Whether the mount, which shows at `top`, has files of this host's that no other shows.
fn has_own_files(scope: &Scope, mount: &Mount, top: &Path) -> bool {
    match &mount.kind {
        Kind::Local => true,
        Kind::Overlay(layers) => are_reached(scope, layers, top).is_none(),
        Kind::MadeUp | Kind::Share => false,
    }
}

/// `None` unless all that the overlay at `top` has is still at its layers' paths. A layer may lie under
/// the overlay itself, or have been unmounted or covered since.
fn are_reached(scope: &Scope, layers: &[PathBuf], top: &Path) -> Option<()> {
    let names_in = |it: &Path| Some(platform::list(it, None).ok()?.into_iter().map(|it| it.name));
    // Nothing says where a relative layer is, so it may be an excluded directory.
    if !scope.exclusions.is_empty() && layers.iter().any(|it| it.is_relative()) {
        return Some(());
    }
    let mut names = HashSet::<OsString>::new();
    for layer in layers {
        let layer = layer.is_absolute().then(|| scope.mounts.resolve_locally(layer).ok())??;
        match scope.mounts.holding(&layer)?.kind {
            Kind::Local => names.extend(names_in(&layer)?),
            // It is then a share too.
            Kind::Share => return Some(()),
            Kind::Overlay(_) | Kind::MadeUp => return None,
        }
    }
    names_in(top)?.all(|it| names.contains(&it)).then_some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_reached_even_under_a_share_and_a_share_is_left_out_even_over_a_disk() {
        let mounts = [
            ("/elsewhere", true),
            ("/host", false),
            ("/host/home", true),
            ("/host/home", false),
            ("/host/home/scratch", true),
            ("/host/home/keys/disk", true),
            ("/host/var", true),
        ];
        let kind = |is_local| if is_local { Kind::Local } else { Kind::Share };
        let mounts = mounts.map(|it| Mount { path: it.0.into(), kind: kind(it.1), source: None });
        let mounts = Mounts::among("/host".as_ref(), mounts.into());
        let disks = Disks::among(
            &mounts,
            |it| it.kind == Kind::Local,
            |it| it.starts_with("/host/home/keys"),
        );
        assert_eq!(disks.tops, ["/host", "/host/home/scratch"].map(PathBuf::from));
        assert_eq!(disks.foreign, ["/host/home".into()].into());
    }
}
