//! Looks for sockets among the open files of threads that were taken to share their process's.
//!
//! Reading every thread's list costs threads times files. So it is done only for a socket that seems
//! to have no holder, and once, since the kernel's own sockets never have any.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::sources::sockets::Handle;

#[derive(Default)]
pub struct ThreadFiles {
    /// The lists that have turned out to be a thread's own.
    own: BTreeSet<PathBuf>,
    /// The sockets that have no holder in any list that has been read.
    sought: BTreeSet<Handle>,
    unread: Vec<PathBuf>,
}

impl ThreadFiles {
    pub fn is_own(&self, list: &Path) -> bool {
        self.own.contains(list)
    }

    pub fn is_done(&self) -> bool {
        self.unread.is_empty()
    }

    /// Starts again on the `skipped` lists if any socket is new among the `unowned`. Most of those have
    /// only been closed since they were listed.
    pub fn seek(
        &mut self,
        unowned: &BTreeSet<Handle>,
        skipped: impl Iterator<Item = PathBuf>,
        list_again: impl FnOnce() -> Result<BTreeSet<Handle>>,
    ) -> Result<()> {
        self.own.retain(|it| it.exists());
        self.sought.retain(|it| unowned.contains(it));
        // No process can hold one that has no inode.
        let new =
            BTreeSet::from_iter(unowned.difference(&self.sought).copied().filter(|it| *it != 0));
        let mut skipped = skipped.peekable();
        if !new.is_empty() && skipped.peek().is_some() {
            let new = &new & &list_again()?;
            if !new.is_empty() {
                self.unread = skipped.collect();
                self.sought.extend(new);
            }
        }
        if self.sought.is_empty() {
            self.unread.clear();
        }
        Ok(())
    }

    /// Reads on while there is time, and says whether that has found a holder.
    pub fn read_on(&mut self, has_time: impl Fn() -> bool) -> bool {
        let before = self.own.len();
        while let Some(list) = self.unread.pop_if(|_| has_time()) {
            let files = fs::read_dir(&list).into_iter().flatten().flatten();
            let mut sockets = files.filter_map(|it| inode(&fs::read_link(it.path()).ok()?));
            if sockets.any(|it| self.sought.contains(&it)) {
                self.own.insert(list);
            }
        }
        self.own.len() > before
    }
}

/// Of the socket to which a link among a process's open files leads.
pub fn inode(target: &Path) -> Option<Handle> {
    target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_goes_on_where_it_stopped_and_is_not_made_twice_for_one_socket() {
        let (mut search, dir) = (ThreadFiles::default(), tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink("socket:[7]", dir.path().join("3")).unwrap();
        let seek = |search: &mut ThreadFiles, unowned: &[Handle]| {
            let (unowned, skipped) = (unowned.iter().copied().collect(), [dir.path().into()]);
            search.seek(&unowned, skipped.into_iter(), || Ok([0, 6, 7].into())).unwrap();
            !search.is_done()
        };
        assert!(!seek(&mut search, &[0, 5]), "one has no inode, and the other has been closed");
        assert!(seek(&mut search, &[6]) && !search.read_on(|| false));
        assert!(seek(&mut search, &[6]) && !search.read_on(|| true));
        assert!(!seek(&mut search, &[6]));
        assert!(seek(&mut search, &[6, 7]) && search.read_on(|| true) && search.is_own(dir.path()));
    }
}
