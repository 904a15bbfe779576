//! Takes a search into every other file tree that a running thread sees: a container's, a jail's, or a
//! sandboxed service's. Each is a [`Scope`] of its own, whose root is that thread's `root` in `/proc`.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use super::Outcome;
use super::files::Scope;
use super::mounts::{Kind, Mount, Mounts};
use super::programs::{numbers_in, processes};
use super::search::Progress;
use super::skips::Skip;
use super::times::FileSystem;
use crate::platform;

/// A tree is a gap if the way into it is lost more often than this.
const MAX_NEW_WAYS: usize = 20;

/// A thread's mount namespace, its root's name, and that root itself. Two roots may have one name, and
/// one that has been unmounted is named `/`.
type View = (PathBuf, PathBuf, Option<[u64; 3]>);

/// A search that can be made in one tree after another.
pub trait Contained<'a> {
    fn progress(&mut self) -> &mut Progress<'a>;

    /// Searches the tree that is now the scope of its progress.
    fn search_inside(&mut self);

    /// The thread that led there may have ended meanwhile, and what then seemed gone was not read.
    fn leave(&mut self, was_in_reach: bool);
}

pub fn search_each<'a>(search: &mut impl Contained<'a>) {
    let host = search.progress().scope.clone();
    let (mut done, mut owed) = (HashSet::from_iter(view_of("/proc/self".as_ref())), None);
    for ways in 0..=MAX_NEW_WAYS {
        let found = unsearched(&done, search.progress());
        // One that has begun since need not be waited for, or no scan of a busy host would end.
        let owed: &HashSet<_> =
            owed.get_or_insert_with(|| found.iter().map(|it| it.1.clone()).collect());
        let mut is_finished = true;
        for (thread, view) in found {
            if !search.progress().may_go_on() {
                return;
            }
            if search_through(&thread, &view, &host, search) {
                done.insert(view);
            } else if owed.contains(&view) {
                is_finished = false;
                if ways == MAX_NEW_WAYS {
                    search.progress().skip(&thread.join("root"), Skip::Unreadable);
                }
            }
        }
        if is_finished {
            return;
        }
    }
}

/// False if the thread has ended, or left that tree, before the search did.
fn search_through<'a>(
    thread: &Path,
    view: &View,
    host: &Rc<Scope>,
    search: &mut impl Contained<'a>,
) -> bool {
    let before = search.progress().outcome.clone();
    match enter(thread, view, host) {
        Ok(inside) => {
            search.progress().scope = inside.into();
            search.search_inside();
            search.progress().scope = host.clone();
        }
        Err(skip) => search.progress().skip(&thread.join("root"), skip),
    }
    let was_in_reach = view_of(thread).as_ref() == Ok(view);
    search.leave(was_in_reach);
    let Progress { outcome, has_stopped, .. } = search.progress();
    if !(was_in_reach || *has_stopped || matches!(outcome, Outcome::Found(_))) {
        *outcome = before;
    }
    was_in_reach
}

/// One thread for each tree that is not `done`.
fn unsearched(done: &HashSet<View>, progress: &mut Progress) -> Vec<(PathBuf, View)> {
    let (mut found, mut views) = (Vec::new(), done.clone());
    let first = progress.scope.locate("/proc/1".as_ref());
    let all = processes(&progress.scope).unwrap_or_else(|_| {
        progress.skip(&first, Skip::Unreadable);
        Vec::new()
    });
    for process in all {
        let threads = numbers_in(&process.join("task")).unwrap_or_else(|error| {
            progress.skip(&process, error.into());
            Vec::new()
        });
        for thread in threads.iter().map(|it| process.with_file_name(it)) {
            match new_view(&thread, &views) {
                Ok(view) => {
                    views.insert(view.clone());
                    found.push((thread, view));
                }
                Err(Skip::Unreadable) if process == first => progress.skip(&first, Skip::AgentsOwn),
                Err(skip) => progress.skip(&thread.join("root"), skip),
            }
        }
    }
    found
}

fn new_view(thread: &Path, known: &HashSet<View>) -> Result<View, Skip> {
    let view = view_of(thread);
    if view.as_ref().is_ok_and(|it| known.contains(it)) {
        return Err(Skip::ReadElsewhere);
    }
    // Anybody may read these two. A thread with no memory is the kernel's, or has ended.
    let is_the_kernels = || fs::read(thread.join("statm")).map(|it| it.starts_with(b"0 "));
    let table = |thread: &Path| fs::read(thread.join("mountinfo"));
    if view.is_err() && table(thread).ok() == Some(table("/proc/self".as_ref())?) {
        return Err(Skip::ReadElsewhere);
    }
    if is_the_kernels()? { Err(Skip::NoContents) } else { view }
}

fn view_of(thread: &Path) -> Result<View, Skip> {
    let root = thread.join("root");
    let place = platform::place_at(&root);
    Ok((fs::read_link(thread.join("ns/mnt"))?, fs::read_link(root)?, place))
}

fn enter(thread: &Path, (_, outer_name, _): &View, host: &Rc<Scope>) -> Result<Scope, Skip> {
    let (root, mut mounts) = (thread.join("root"), platform::mounts_of(thread)?);
    mounts.iter_mut().for_each(|it| it.path = platform::locate(&root, &it.path));
    let is_a_jail = !mounts.iter().any(|it| it.path == root);
    if is_a_jail {
        mounts.insert(0, jail(&root, outer_name, host)?);
    }
    let inside =
        host.of_container(Mounts::as_listed(&root, mounts)).map_err(|_| Skip::Unreadable)?;
    if is_a_jail {
        inside.judge_as(&root, &platform::locate(&root, outer_name));
    }
    Ok(inside)
}

/// After `chroot`, the kernel does not list the mount that has the new root. Where the host has that
/// file system too, the root is looked for there, by the ends of its name outside the jail.
fn jail(root: &Path, outer_name: &Path, host: &Scope) -> Result<Mount, Skip> {
    let device = platform::device_at(root).ok_or(Skip::Unreadable)?;
    if !host.probes.answers(device, root) {
        return Err(Skip::Unreadable);
    }
    let kind = match platform::file_system_at(root) {
        _ if platform::is_kernel_state(root) => Kind::MadeUp,
        FileSystem::Shared => Kind::Share,
        FileSystem::Exact | FileSystem::Local => Kind::Local,
    };
    let id = |path: &Path| host.resolve(path).and_then(fs::metadata).map(|it| platform::id(&it));
    let own_id = fs::metadata(root).map(|it| platform::id(&it));
    let others = Vec::from_iter(host.mounts.all().filter(|it| it.device() == Some(device)));
    let ends = outer_name.ancestors().filter_map(|it| outer_name.strip_prefix(it).ok());
    let mut places = ends
        .flat_map(|end| others.iter().map(move |it| it.path.join(end)))
        .chain([host.locate(outer_name)]);
    let place =
        places.find(|it| id(it).is_ok_and(|it| own_id.as_ref().is_ok_and(|own| *own == it)));
    let source = place.and_then(|it| host.mounts.source_of(&it));
    // Nor does the kernel list the layers of such a mount, which may be any of the host's directories.
    let may_be_the_hosts = !others.is_empty() || platform::is_on_an_overlay(root);
    let may_be_excluded = source.is_none()
        && may_be_the_hosts
        && !(host.exclusions.is_empty() || kind == Kind::MadeUp);
    if may_be_excluded && !platform::list(root, None)?.is_empty() {
        return Err(Skip::MayBeExcluded);
    }
    // Otherwise it gets a name that no other part of its file system has.
    Ok(Mount { path: root.into(), kind, source: source.or(Some((device, root.into()))) })
}
