//! Which of a host's file systems are its own: those on its disks and in its memory.

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::files::Scope;
use super::mounts::{Kind, Mount, Mounts};
use super::programs::numbers_in;
use crate::platform;

#[derive(Default)]
pub struct Disks {
    /// Where walks start, so that every local file system is reached.
    pub tops: Vec<PathBuf>,
    /// Where the others are mounted. They are not touched, since a dead server would hold up the scan.
    foreign: HashSet<PathBuf>,
    /// The sources of those that only other mount namespaces have, and the way there through a process.
    contained: BTreeMap<(u64, PathBuf), Way>,
}

struct Way {
    top: PathBuf,
    namespace: PathBuf,
    process: PathBuf,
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
        let mut views = HashSet::new();
        for process in numbers_in(proc)?.iter().map(|it| proc.join(it)) {
            let root = process.join("root");
            let Some(view) = namespace_of(&process).zip(fs::read_link(&root).ok()) else {
                continue;
            };
            let mounts = (!views.contains(&view)).then(|| platform::mounts_of(&process).ok());
            let Some(mounts) = mounts.flatten() else { continue };
            let newest = BTreeMap::from_iter(mounts.iter().map(|it| (&it.path, it)));
            for mount in newest.into_values() {
                let Some(source @ (device, part)) = &mount.source else { continue };
                let top = platform::locate(&root, &mount.path);
                let is_reached = reached.contains(device)
                    || part
                        .ancestors()
                        .any(|it| self.contained.contains_key(&(*device, it.into())));
                if is_reached || !has_own_files(scope, mount, &top) {
                    self.foreign.insert(top);
                    continue;
                }
                scope.enter(&process, &root)?;
                if scope.excludes(&top) {
                    continue;
                }
                self.tops.push(top.clone());
                let way = Way { top, namespace: view.0.clone(), process: process.clone() };
                self.contained.insert(source.clone(), way);
            }
            views.insert(view);
        }
        Ok(())
    }

    /// A container's file system that is still there, though the process that led to it has gone.
    pub fn lost_sight_of(&self, scope: &Scope) -> Result<Option<PathBuf>> {
        let is_cut = |way: &Way| namespace_of(&way.process).as_ref() != Some(&way.namespace);
        let cut = Vec::from_iter(self.contained.iter().filter(|it| is_cut(it.1)));
        let mut now = if cut.is_empty() { Self::default() } else { Self::of(scope, true)? };
        Ok(cut.into_iter().find_map(|(source, way)| {
            now.contained.remove(source).filter(|it| it.namespace == way.namespace).map(|it| it.top)
        }))
    }

    pub fn leaves_out(&self, path: &Path) -> bool {
        self.foreign.contains(path)
    }
}

fn namespace_of(process: &Path) -> Option<PathBuf> {
    fs::read_link(process.join("ns/mnt")).ok()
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
