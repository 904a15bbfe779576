//! Which of a host's file systems are its own: those on its disks and in its memory.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::files::Scope;
use super::mounts::{Mount, Mounts};

#[derive(Default)]
pub struct Disks {
    /// Where walks start, so that every local file system is reached.
    pub tops: Vec<PathBuf>,
    /// Where the others are mounted. They are not touched, since a dead server would hold up the scan.
    foreign: HashSet<PathBuf>,
}

impl Disks {
    pub fn of(scope: &Scope) -> Result<Self> {
        Ok(Self::among(&scope.mounts()?, |it| scope.excludes(it)))
    }

    fn among(mounts: &Mounts, excludes: impl Fn(&Path) -> bool) -> Self {
        let mut disks = Self::default();
        for Mount { path, is_local, .. } in mounts.all() {
            let above = path.parent().and_then(|it| mounts.holding(it));
            if !is_local {
                disks.foreign.insert(path.clone());
            } else if above.is_none_or(|it| !it.is_local) && !excludes(path) {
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
        let mounts = mounts.map(|(path, is_local)| Mount {
            path: path.into(),
            is_local,
            ..Mount::default()
        });
        let mounts = Mounts::among("/host".as_ref(), mounts.into());
        let disks = Disks::among(&mounts, |it| it.starts_with("/host/home/keys"));
        assert_eq!(disks.tops, ["/host", "/host/home/scratch"].map(PathBuf::from));
        assert_eq!(disks.foreign, ["/host/home".into()].into());
    }
}
