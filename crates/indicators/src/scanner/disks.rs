//! Which of a host's file systems are its own: those on its disks and in its memory.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::files::Scope;
use crate::platform;

#[derive(Default)]
pub struct Disks {
    /// Where walks start, so that every local file system is reached.
    pub tops: Vec<PathBuf>,
    /// Where the others are mounted. They are not touched, since a dead server would hold up the scan.
    foreign: HashSet<PathBuf>,
}

impl Disks {
    pub fn of(scope: &Scope) -> Result<Self> {
        let mounts = platform::mounts().context("cannot list the host's file systems")?;
        Ok(Self::among(&scope.locate(&platform::top_directory()), mounts, |it| scope.excludes(it)))
    }

    /// `mounts` come in the order in which they were made, each with whether it is local.
    fn among(root: &Path, mounts: Vec<(PathBuf, bool)>, excludes: impl Fn(&Path) -> bool) -> Self {
        let mut mounts = BTreeMap::from_iter(mounts);
        // On Windows, each drive is a root.
        mounts
            .retain(|path, _| path.starts_with(root) || (cfg!(windows) && path.parent().is_none()));
        mounts.insert(root.into(), true);
        let mut disks = Self::default();
        for (path, &is_local) in &mounts {
            let above = path.ancestors().skip(1).find_map(|it| mounts.get(it));
            if !is_local {
                disks.foreign.insert(path.clone());
            } else if above != Some(&true) && !path.ancestors().any(&excludes) {
                disks.tops.push(path.clone());
            }
        }
        disks
    }

    pub fn leaves_out(&self, path: &Path) -> bool {
        self.foreign.contains(path)
    }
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
        let mounts = mounts.map(|(path, is_local)| (path.into(), is_local)).into();
        let disks = Disks::among("/host".as_ref(), mounts, |it| it.ends_with("keys"));
        assert_eq!(disks.tops, ["/host", "/host/home/scratch"].map(PathBuf::from));
        assert_eq!(disks.foreign, ["/host/home".into()].into());
    }
}
