//! The file systems that are mounted on a host. Nothing here touches a share.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::platform;

/// A file system's device, and a path within it.
pub type Source = (u64, PathBuf);

pub struct Mount {
    pub path: PathBuf,
    pub kind: Kind,
    /// The directory that is mounted. Windows gives none.
    pub source: Option<Source>,
}

#[derive(PartialEq)]
pub enum Kind {
    /// On this host's disks or in its memory.
    Local,
    /// With its layers, as whoever mounted it named them.
    #[cfg_attr(windows, allow(dead_code))]
    Overlay(Vec<PathBuf>),
    /// By the kernel.
    #[cfg_attr(windows, allow(dead_code))]
    MadeUp,
    /// A server or a user's program provides it, and may never answer.
    Share,
}

pub struct Mounts {
    root: PathBuf,
    /// The newest at each path.
    by_path: BTreeMap<PathBuf, Mount>,
    /// How many mounts came before the first at each path.
    ranks: BTreeMap<PathBuf, usize>,
    /// Where each directory is mounted. A container host has thousands of mounts.
    by_source: BTreeMap<Source, Vec<PathBuf>>,
}

impl Mount {
    pub fn device(&self) -> Option<u64> {
        self.source.as_ref().map(|it| it.0)
    }
}

impl Mounts {
    /// Those of the host whose file system is at `root`.
    pub fn under(root: &Path) -> Result<Self> {
        let mounts = platform::mounts().context("cannot list the host's file systems")?;
        Ok(Self::among(&platform::locate(root, &platform::top_directory()), mounts))
    }

    /// The host's own root counts as local, whatever it is on.
    pub fn among(root: &Path, mounts: Vec<Mount>) -> Self {
        let mut all = Self::as_listed(root, mounts);
        all.by_path.entry(root.into()).and_modify(|it| it.kind = Kind::Local);
        all
    }

    /// `mounts` come in the order in which they were made.
    pub fn as_listed(root: &Path, mounts: Vec<Mount>) -> Self {
        let ranks = mounts.iter().enumerate().rev().map(|(at, it)| (it.path.clone(), at)).collect();
        let by_path = mounts.into_iter().map(|it| (it.path.clone(), it)).collect();
        let mut all = Self { root: root.into(), by_path, ranks, by_source: BTreeMap::new() };
        let top = Mount { path: root.into(), kind: Kind::Local, source: all.source_of(root) };
        // On Windows, each drive is a root.
        all.by_path
            .retain(|it, _| it.starts_with(root) || (cfg!(windows) && it.parent().is_none()));
        all.by_path.entry(root.into()).or_insert(top);
        for Mount { path, source, .. } in all.by_path.values() {
            let Some(source) = source.clone() else { continue };
            all.by_source.entry(source).or_default().push(path.clone());
        }
        all
    }

    pub fn all(&self) -> impl Iterator<Item = &Mount> {
        self.by_path.values()
    }

    /// Those of the host that lie under later ones.
    pub fn covered(&self) -> Result<Vec<Mount>> {
        let mut all = platform::every_mount().context("cannot list the host's file systems")?;
        all.retain(|it| {
            it.path.starts_with(&self.root)
                && self.at(&it.path).is_none_or(|shown| shown.source != it.source)
        });
        Ok(all)
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn at(&self, path: &Path) -> Option<&Mount> {
        self.by_path.get(path)
    }

    /// Those that lie in the directory, at any depth.
    pub fn below<'a>(&'a self, directory: &Path) -> impl Iterator<Item = &'a Mount> {
        let later = self.by_path.range::<Path, _>((Bound::Excluded(directory), Bound::Unbounded));
        later.map(|it| it.1).take_while(move |it| it.path.starts_with(directory))
    }

    pub fn holding(&self, path: &Path) -> Option<&Mount> {
        path.ancestors().find_map(|it| self.by_path.get(it))
    }

    pub fn is_shared(&self, path: &Path) -> bool {
        self.holding(path).is_some_and(|it| it.kind == Kind::Share)
    }

    /// Follows links until the path enters a share.
    pub fn resolve_locally(&self, path: &Path) -> io::Result<PathBuf> {
        platform::resolve_until(&self.root, path, |it| self.is_shared(it))
    }

    /// The other places at which this very directory is mounted.
    pub fn of_directory(&self, path: &Path) -> Vec<PathBuf> {
        let places = self.places_of(self.source_of(path)).iter();
        places.filter(|it| *it != path && **it != self.root).cloned().collect()
    }

    /// Where the very directory of `mount` was mounted first, unless another place is nearer the root.
    pub fn original_of(&self, mount: &Mount) -> Option<&PathBuf> {
        let places = self.places_of(mount.source.clone());
        let first = places.iter().min_by_key(|it| self.ranks.get(*it))?;
        let leads = |it: &PathBuf| {
            it == first || self.is_older(first, it) && it.iter().count() >= first.iter().count()
        };
        places.iter().all(leads).then_some(first)
    }

    /// A new namespace, such as the packaged agent's, keeps only the order of mounts on one parent.
    pub fn is_older(&self, mount: &Path, other: &Path) -> bool {
        let parent = mount.parent().and_then(|it| self.holding(it));
        self.ranks.get(mount) < self.ranks.get(other)
            && parent.is_none_or(|it| other.starts_with(&it.path))
    }

    /// Whether `path` is a mount of what may have another place for its real one.
    pub fn is_a_copy(&self, path: &Path) -> bool {
        let others = self.sources_of(path);
        let is_first = || self.original_of(&self.by_path[path]).is_some_and(|it| it == path);
        !(others.is_empty() || is_first() && others == self.of_directory(path))
    }

    /// Whether `mount` has only a directory of `whole`, which is that file system's real place. One
    /// that the root is a part of is only another view, and a subvolume has a device of its own.
    pub fn is_part_of(&self, mount: &Mount, whole: &Mount) -> bool {
        let is_a_view = || self.sources_of(&self.root).iter().any(|it| it.starts_with(&whole.path));
        mount.source != whole.source
            && !(self.is_a_copy(&whole.path) || is_a_view())
            && platform::device_at(&mount.path) == platform::device_at(&whole.path)
    }

    /// If `path` is a mount, the places at which its directory shows in other mounts.
    pub fn sources_of(&self, path: &Path) -> Vec<PathBuf> {
        let Some(source) = self.by_path.get(path).and_then(|it| it.source.as_ref()) else {
            return Vec::new();
        };
        let mut places = self.names_of(source);
        places.retain(|it| it != path);
        places
    }

    /// Every path at which it shows.
    pub fn names_of(&self, source: &Source) -> Vec<PathBuf> {
        let mut places = Vec::new();
        for top in source.1.ancestors() {
            let rest = source.1.iter().skip(top.iter().count());
            let others = self.places_of(Some((source.0, top.into()))).iter();
            places.extend(others.map(|it| PathBuf::from_iter(it.iter().chain(rest.clone()))));
        }
        places.retain(|it| self.source_of(it).as_ref() == Some(source));
        places
    }

    /// Where the host has the layers of an overlay, here or in a container. The kernel does not say where
    /// relative ones start. Container engines go to a directory above the overlay or its other layers.
    pub fn layers_of(&self, overlay: &Mount) -> Option<Vec<PathBuf>> {
        let Kind::Overlay(layers) = &overlay.kind else { return None };
        let under = |start: &Path| {
            let found = layers.iter().map(|it| self.resolve_locally(&start.join(it)).ok());
            found.collect::<Option<Vec<_>>>()
        };
        let absolute = layers.iter().filter(|it| it.is_absolute());
        let near = self.places_of(overlay.source.clone()).iter().chain(absolute);
        under(&self.root)
            .filter(|_| layers.iter().all(|it| it.is_absolute()))
            .or_else(|| near.flat_map(|it| it.ancestors().skip(1)).find_map(under))
    }

    fn places_of(&self, source: Option<Source>) -> &[PathBuf] {
        source.and_then(|it| self.by_source.get(&it)).map_or(&[], Vec::as_slice)
    }

    pub fn source_of(&self, path: &Path) -> Option<Source> {
        let mount = self.holding(path)?;
        let (device, top) = mount.source.as_ref()?;
        Some((*device, top.join(path.strip_prefix(&mount.path).ok()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mounts_other_names_are_found_among_very_many() {
        let mount = |path: String, top: String| Mount {
            path: path.into(),
            kind: Kind::Local,
            source: Some((1, top.into())),
        };
        let pods = (0..50_000).map(|it| mount(format!("/pods/{it}"), format!("/data/{it}")));
        let all = [mount("/".into(), "/".into())].into_iter().chain(pods).collect();
        let mounts = Mounts::among("/".as_ref(), all);
        for pod in mounts.all().skip(1) {
            assert_eq!(mounts.sources_of(&pod.path), [pod.source.clone().unwrap().1]);
            assert_eq!(mounts.original_of(pod), Some(&pod.path));
            assert!(mounts.of_directory(&pod.path).is_empty());
        }
    }
}
