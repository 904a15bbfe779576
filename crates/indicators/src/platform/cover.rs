//! Chooses what to watch on Windows, so that every directory is covered by few watches.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

/// Besides whole trees. Each takes 64 KiB.
const MAX_WATCHED: usize = 512;
/// After each this many, trees begin one level further up. A wide tree is more likely to lose reports.
const TREES_PER_LEVEL: usize = 16;

#[derive(Default)]
pub struct Cover {
    trees: Vec<PathBuf>,
    tried: HashSet<PathBuf>,
    widenings: usize,
}

impl Cover {
    /// These trees are watched already.
    pub fn of(trees: Vec<PathBuf>) -> Self {
        Self { trees, ..Self::default() }
    }

    /// `watch` is told whether to take the whole tree, and says whether it could.
    pub fn add(&mut self, directory: &Path, mut watch: impl FnMut(&Path, bool) -> bool) {
        if self.trees.iter().any(|it| directory.starts_with(it))
            || !self.tried.insert(directory.into())
            || (self.tried.len() <= MAX_WATCHED && watch(directory, false))
        {
            return;
        }
        let mut ancestors = Vec::from_iter(directory.ancestors());
        let level = (1 + self.widenings / TREES_PER_LEVEL).min(ancestors.len() - 1);
        // If all those are refused, one that is nearer will do.
        ancestors[..level].reverse();
        ancestors.rotate_left(level);
        if let Some(tree) = ancestors.into_iter().find(|it| watch(it, true)) {
            self.trees.push(tree.into());
            self.widenings += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is watched for these directories, each of which must be covered.
    fn watches(directories: &[PathBuf], refused: &[&str]) -> Vec<(PathBuf, bool)> {
        let (mut cover, mut watches) = (Cover::of(Vec::new()), Vec::new());
        for directory in directories {
            cover.add(directory, |path, is_tree| {
                let is_allowed = !refused.iter().any(|it| path == Path::new(it));
                watches.extend(is_allowed.then(|| (path.to_owned(), is_tree)));
                is_allowed
            });
            let covers = |(path, is_tree): &(PathBuf, bool)| {
                path == directory || (*is_tree && directory.starts_with(path))
            };
            assert!(watches.iter().rev().any(covers), "{directory:?} has no watch");
        }
        watches
    }

    #[test]
    fn any_number_of_directories_is_watched_with_few_watches_and_no_wider_than_need_be() {
        for (rest, most) in [("", 1), ("/AppData/Roaming", 2 * TREES_PER_LEVEL + 1)] {
            let homes = Vec::from_iter((0..5000).map(|n| format!("/Users/{n}{rest}").into()));
            let watches = watches(&homes, &[]);
            assert_eq!(watches.len(), MAX_WATCHED + most);
            assert_eq!(watches.last(), Some(&("/Users".into(), true)));
        }
    }

    #[test]
    fn a_directory_that_refuses_a_watch_is_watched_from_above() {
        let watches = watches(&["/Users/eve/x".into()], &["/Users/eve/x", "/Users/eve"]);
        assert_eq!(watches, [("/Users".into(), true)]);
    }
}
