//! Whether an overlay's file lies in a directory that the host excludes.
//!
//! The kernel keeps only the names by which the layers were mounted. A relative one, or one from a
//! container, may mean another directory to the host, and so may any once a mount has come or gone.
//! So each file must be found under such a name.

use std::fs::Metadata;
use std::path::{Path, PathBuf};

use super::files::Scope;
use super::mounts::{Kind, Mount, Mounts};
use super::skips::Skip;
use crate::platform;

/// A file may be written or replaced between a look at it and a look at its layer.
const MAX_LOOKS: usize = 3;

pub struct Layers {
    /// What their names mean to the host, or meant before a later mount.
    paths: Vec<PathBuf>,
    /// Those of the host's own overlay that a later mount hides, so that only their names can be judged.
    hidden: Vec<PathBuf>,
    is_the_hosts_root: bool,
}

impl Layers {
    /// `None` unless it is an overlay. `covered` are the host's mounts that lie under later ones.
    pub fn of(mount: &Mount, host: &Mounts, covered: &[Mount], is_contained: bool) -> Option<Self> {
        let Kind::Overlay(names) = &mount.kind else { return None };
        let is_the_hosts_root = host.at(host.root()).and_then(Mount::device) == mount.device();
        let (mut paths, mut hidden) = (host.layers_of(mount).unwrap_or_default(), Vec::new());
        if !is_contained && names.iter().all(|it| it.is_absolute()) {
            let is_later =
                |it: &Mount| it.device() == mount.device() || host.is_older(&mount.path, &it.path);
            let located = names.iter().map(|it| host.resolve_locally(it).unwrap_or(it.clone()));
            (hidden, paths) = located.partition(|it| host.holding(it).is_some_and(is_later));
            for (layer, under) in
                hidden.iter().flat_map(|it| covered.iter().map(move |on| (it, on)))
            {
                if let (Ok(rest), Some((device, top))) =
                    (layer.strip_prefix(&under.path), &under.source)
                {
                    paths.extend(host.names_of(&(*device, top.join(rest))));
                }
            }
        }
        Some(Self { paths, hidden, is_the_hosts_root })
    }

    /// Judges what is at `within` in the overlay, and at `located` to this process.
    pub fn leave_out(&self, host: &Scope, located: &Path, within: &Path) -> Option<Skip> {
        let judge = |it: &Path| host.exclusions.judge(&platform::on_host(host.root(), it));
        let places = self.paths.iter().rev().map(|it| platform::locate(it, within));
        let places = Vec::from_iter(places.filter(|it| !host.mounts.is_shared(it)));
        let is_at = |place: &Path, file: &Metadata| {
            place.symlink_metadata().is_ok_and(|it| is_the_same(&it, file))
        };
        let excluded = places.iter().find_map(|place| {
            let skip = judge(place)?;
            located
                .symlink_metadata()
                .is_ok_and(|it| it.is_file() && is_at(place, &it))
                .then_some(skip)
        });
        let is_allowed = |layer: &PathBuf| judge(&platform::locate(layer, within)).is_none();
        let may_be_hidden = !self.hidden.is_empty() && self.hidden.iter().all(is_allowed);
        if excluded.is_some() || self.is_the_hosts_root || may_be_hidden {
            return excluded;
        }
        for _ in 0..if self.paths.is_empty() { 0 } else { MAX_LOOKS } {
            let file = located.symlink_metadata().ok()?;
            if let Some(place) = places.iter().find(|it| is_at(it, &file)) {
                return judge(place).filter(|_| file.is_file());
            }
        }
        Some(Skip::MayBeExcluded)
    }
}

/// An overlay merges directories. It gives a file another device, and may give it another inode.
fn is_the_same(one: &Metadata, other: &Metadata) -> bool {
    let state = |it: &Metadata| (it.len(), it.modified().ok(), platform::changed_at_s(it));
    let birth = |it: &Metadata| Some((platform::id(it)?.1, it.created().ok()?));
    one.file_type().is_dir() == other.file_type().is_dir()
        && (one.is_dir()
            || state(one) == state(other)
            || birth(one).is_some_and(|it| Some(it) == birth(other)))
}
