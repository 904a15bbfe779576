//! Which of a host's file systems are its own: those on its disks and in its memory.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use super::files::Scope;
use super::mounts::{Kind, Mount, Mounts};
use super::search::Progress;
use super::skips::Skip;
use crate::{HashScope, Limits, platform};

#[derive(Default)]
pub struct Disks {
    /// Where walks start, so that every local file system is reached.
    pub tops: Vec<PathBuf>,
    /// Where the others are mounted. They are not touched, since a dead server would hold up the scan.
    foreign: HashMap<PathBuf, Skip>,
}

impl Disks {
    /// The paths that the config names for a search of the whole host, and the disks that it takes in.
    pub fn within(limits: &Limits, progress: &mut Progress) -> (Vec<PathBuf>, Self) {
        if let HashScope::Under(paths) = limits.hash_scope() {
            return (progress.locate(paths), Self::default());
        }
        let scope = progress.scope.clone();
        let ((named, astray), disks) = (scope.starts(&limits.paths), Self::of(&scope));
        for path in astray.iter().filter(|it| scope.leads_to_hang(it)) {
            progress.skip(path, Skip::Unreadable);
        }
        for (path, skip) in disks.all_left_out() {
            let is_named = named.iter().any(|it| path.starts_with(it));
            let other = scope.leaves_out(path).or(is_named.then_some(Skip::ReadElsewhere));
            progress.skip(path, other.unwrap_or(*skip));
        }
        (named, disks)
    }

    pub fn of(scope: &Scope) -> Self {
        Self::among(&scope.mounts, |it| own_files(scope, it, &it.path), |it| scope.excludes(it))
    }

    fn among(
        mounts: &Mounts,
        own_files: impl Fn(&Mount) -> Result<(), Skip>,
        excludes: impl Fn(&Path) -> bool,
    ) -> Self {
        let mut disks = Self::default();
        // Each comes after those above it.
        for mount @ Mount { path, .. } in mounts.all() {
            let above = path.parent().and_then(|it| mounts.holding(it));
            if let Err(skip) = own_files(mount) {
                disks.foreign.insert(path.clone(), skip);
            } else if above.is_none_or(|it| disks.foreign.contains_key(&it.path)) && !excludes(path)
            {
                disks.tops.push(path.clone());
            }
        }
        disks
    }

    pub fn leaves_out(&self, path: &Path) -> Option<Skip> {
        self.foreign.get(path).copied()
    }

    /// No walk comes to one that lies under a share.
    pub fn all_left_out(&self) -> impl Iterator<Item = (&PathBuf, &Skip)> {
        self.foreign.iter()
    }
}

/// Whether the mount, which shows at `top`, has files of this host's that no other shows.
pub fn own_files(host: &Scope, mount: &Mount, top: &Path) -> Result<(), Skip> {
    let layers = match &mount.kind {
        Kind::Local => return Ok(()),
        Kind::MadeUp => return Err(Skip::NoContents),
        Kind::Share => return Err(Skip::NotLocal),
        Kind::Overlay(layers) => layers,
    };
    let is_relative = layers.iter().any(|it| it.is_relative());
    if is_relative && host.exclusions.is_empty() {
        return Ok(());
    }
    match host.mounts.layers_of(mount).and_then(|layers| left_to(host, &layers, top)) {
        Some(skip) => Err(skip),
        // Nothing says where its files are, so they may be in an excluded directory.
        None if is_relative => Err(Skip::MayBeExcluded),
        None => Ok(()),
    }
}

/// `None` unless all that the overlay at `top` has is still at its layers' paths. A layer may lie under
/// the overlay itself, or have been unmounted or covered since.
fn left_to(host: &Scope, layers: &[PathBuf], top: &Path) -> Option<Skip> {
    let names_in = |it: &Path| Some(platform::list(it, None).ok()?.into_iter().map(|it| it.name));
    let mut names = HashSet::<OsString>::new();
    for layer in layers {
        match host.mounts.holding(layer)?.kind {
            Kind::Local => names.extend(names_in(layer)?),
            Kind::Share => return Some(Skip::NotLocal),
            Kind::Overlay(_) | Kind::MadeUp => return None,
        }
    }
    names_in(top)?.all(|it| names.contains(&it)).then_some(Skip::ReadElsewhere)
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
            |it| (it.kind == Kind::Local).then_some(()).ok_or(Skip::NotLocal),
            |it| it.starts_with("/host/home/keys"),
        );
        assert_eq!(disks.tops, ["/host", "/host/home/scratch"].map(PathBuf::from));
        assert_eq!(disks.foreign, [("/host/home".into(), Skip::NotLocal)].into());
    }
}
