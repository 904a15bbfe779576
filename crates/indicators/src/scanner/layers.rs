//! Whether an overlay's file lies in a directory that the host excludes.
//!
//! The kernel keeps only the names by which the layers were mounted. A relative one, or one from a
//! container, may mean another directory to the host. So each file must be found under such a name.

use std::fs::Metadata;
use std::path::{Path, PathBuf};

use super::files::Scope;
use super::mounts::{Kind, Mount, Mounts};
use super::skips::Skip;
use crate::platform;

/// A file may be written or replaced between a look at it and a look at its layer.
const MAX_LOOKS: usize = 3;

pub struct Layers {
    /// What their names mean to the host. Empty if it lacks any.
    paths: Vec<PathBuf>,
    /// The overlay is the host's root, or the host has mounted it by full paths.
    are_the_hosts: bool,
}

impl Layers {
    /// `None` unless it is an overlay.
    pub fn of(mount: &Mount, host: &Mounts, is_contained: bool) -> Option<Self> {
        let Kind::Overlay(names) = &mount.kind else { return None };
        let are_the_hosts = host.at(host.root()).and_then(Mount::device) == mount.device()
            || (!is_contained && names.iter().all(|it| it.is_absolute()));
        Some(Self { paths: host.layers_of(mount).unwrap_or_default(), are_the_hosts })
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
        if excluded.is_some() || self.are_the_hosts {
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
