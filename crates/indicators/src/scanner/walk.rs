//! Visits every file under some paths, even one that is renamed or moved meanwhile.
//!
//! A name that has gone may belong to a file that is still there. So its directory is listed again,
//! and the file is known by its inode. After the walk, each directory that has changed is listed
//! again too, for the files that were moved into it. If some never stop changing, the kernel is
//! asked to report every move, and the files that moved are followed until they have been read.
//! The directories for which it cannot do that must keep still: see [`Times`].

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::io::{self, ErrorKind};
use std::iter::repeat_n;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use super::files::Scope;
use super::moves::{Moves, Round};
use super::skips::{Skip, is_gone};
use super::times::Times;
use crate::platform;

/// A file that escapes this many listings in a row is a gap. Names that come and go are not.
pub const MAX_LISTINGS: usize = 100;
/// So is one that is never read, and escapes from one directory after another this many times.
const MAX_MOVES: usize = 6;
/// Brief files are given the same inode in turn, and their writer waits for the lock that a listing holds.
/// So listings that follow each other at once can all find one, which then looks like a single file.
const PAUSE: Duration = Duration::from_micros(200);
const LISTINGS_WITHOUT_PAUSE: usize = 8;
/// Some directories never stop changing.
const MAX_ROUNDS: usize = 8;
/// In each round. A file that moves among many directories escapes one pass about half of the time.
const PASSES: usize = 4;

/// A device and an inode.
pub type FileId = (u64, u64);

/// A name in a directory.
pub struct Listed {
    pub name: OsString,
    /// `None` where listings do not give it reliably.
    pub id: Option<FileId>,
}

/// A regular file.
#[derive(Clone)]
pub struct Entry {
    pub path: PathBuf,
    pub metadata: Metadata,
    pub id: Option<FileId>,
    /// A symbolic link is followed only if the config itself names it.
    is_named: bool,
    /// For a running program, the kernel's name for the file that `path` links to.
    target: Option<Box<str>>,
}

pub trait Visitor {
    fn leaves_out(&self, path: &Path) -> Option<Skip>;
    /// Whether touching it would hold up the walk.
    fn hangs(&self, _path: &Path) -> bool {
        false
    }
    fn visit(&mut self, file: &Entry) -> io::Result<()>;
    /// Hears of everything that is not visited.
    fn skip(&mut self, path: &Path, skip: Skip);
    fn cannot_read(&mut self, path: &Path, _error: io::Error) {
        self.skip(path, Skip::Unreadable);
    }
    /// Called between files.
    fn may_go_on(&mut self) -> bool;
}

/// What a name leads to, unless it is skipped.
enum ToRead {
    Directory(Metadata),
    File(FileId, Entry),
}

struct Walk<'a, V> {
    visitor: &'a mut V,
    paths: &'a [PathBuf],
    directories: BTreeMap<PathBuf, Option<FileId>>,
    times: Times,
    visited: HashSet<FileId>,
    /// The directories that each unread file has escaped from, in turn.
    escaped: BTreeMap<FileId, Vec<PathBuf>>,
    max_bytes: u64,
    /// Files above `max_bytes` are put off, and then taken smallest first, so that one that takes all
    /// the time keeps no other from being read. `None` once the first pass is over.
    large: Option<Vec<(FileId, Entry)>>,
    /// Only at the end of a walk on a busy host.
    moves: Option<Moves>,
}

/// Returns the paths that do not exist.
pub fn walk<'a>(paths: &'a [PathBuf], max_bytes: u64, visitor: &mut impl Visitor) -> Vec<&'a Path> {
    walk_with((platform::max_watches(), Times::new(paths)), paths, max_bytes, visitor)
}

fn walk_with<'a>(
    (max_watches, times): (usize, Times),
    paths: &'a [PathBuf],
    max_bytes: u64,
    visitor: &mut impl Visitor,
) -> Vec<&'a Path> {
    let (directories, visited, escaped) = Default::default();
    let (large, moves) = (Some(Vec::new()), None);
    let mut walk =
        Walk { visitor, paths, directories, times, visited, escaped, max_bytes, large, moves };
    let absent = paths.iter().map(|it| &**it).filter(|path| !walk.at(path, None, true)).collect();
    let mut large = walk.large.take().unwrap_or_default();
    large.sort_by_key(|(_, file)| file.metadata.len());
    let mut again = BTreeSet::new();
    for (id, file) in large {
        if walk.visitor.may_go_on() && !walk.visit(id, &file) {
            again.extend(file.path.parent().filter(|_| !file.is_named).map(Path::to_owned));
        }
    }
    again.extend(walk.changed());
    for _ in 0..MAX_ROUNDS {
        if again.is_empty() {
            break;
        }
        walk.times.begin(&again);
        repeat_n(again, PASSES).for_each(|pass| walk.enter_all_again(pass));
        again = walk.changed();
    }
    let restless = again.first().and_then(|_| walk.follow_moves(&again, max_watches));
    for path in walk.escaped.values().filter_map(|it| it.get(MAX_MOVES - 1)).chain(&restless) {
        walk.visitor.cannot_read(path, io::Error::other("something is moved all the time"));
    }
    walk.times.spot_checks().for_each(|directory| walk.enter_all_again([directory].into()));
    absent
}

/// Shows `look` each name in the directory. It returns false if that name no longer leads to the
/// file that was listed, and is then shown the file under its new name.
pub fn each_listed(
    list: impl Fn() -> io::Result<Vec<Listed>>,
    mut look: impl FnMut(&Listed) -> bool,
) -> io::Result<()> {
    let (mut seen, mut escaping) = (HashSet::new(), None::<HashSet<_>>);
    for listings in 0..MAX_LISTINGS {
        if listings >= LISTINGS_WITHOUT_PAUSE {
            thread::sleep(PAUSE);
        }
        let mut listed = list()?;
        let key = |it: &Listed| it.id.unwrap_or_else(|| made_up_id(&it.name));
        if let Some(escaping) = &escaping {
            listed.retain(|it| !seen.contains(&key(it)));
            listed.sort_by_key(|it| !escaping.contains(&it.id));
        }
        let mut escaped = HashSet::new();
        for entry in &listed {
            match look(entry) {
                true => seen.insert(key(entry)),
                false => escaped.insert(entry.id),
            };
        }
        escaped.retain(|id| escaping.as_ref().is_none_or(|earlier| earlier.contains(id)));
        if escaping.insert(escaped).is_empty() {
            return Ok(());
        }
    }
    Err(io::Error::other("something in it is renamed all the time"))
}

impl Entry {
    /// The file behind one of the links in `/proc`.
    pub fn behind(link: PathBuf, metadata: Metadata, target: &str) -> Self {
        Self { path: link, metadata, id: None, is_named: true, target: Some(target.into()) }
    }

    /// Its path, or the last one that it had if it was come to through `/proc`.
    pub fn name(&self) -> Cow<'_, str> {
        match &self.target {
            Some(target) => target.trim_end_matches(" (deleted)").into(),
            None => self.path.to_string_lossy(),
        }
    }

    pub fn shown(&self, scope: &Scope) -> String {
        match &self.target {
            Some(target) => scope.shown(format!("{} -> {target}", self.path.display()).as_ref()),
            None => scope.shown(&self.path),
        }
    }

    /// Fails as if the file were gone if another has taken its name.
    pub fn open(&self) -> io::Result<(File, Metadata)> {
        let file = platform::open_untrusted(&self.path, self.is_named)?;
        let metadata = file.metadata()?;
        let is_file = metadata.is_file() || platform::is_stream(&self.path);
        if !is_file || !(self.is_named || platform::id_of(&file, &metadata) == self.id) {
            return Err(ErrorKind::NotFound.into());
        }
        Ok((file, metadata))
    }
}

impl<V: Visitor> Walk<'_, V> {
    /// This and the next two return false if what was listed at the path has gone from there.
    fn at(&mut self, path: &Path, id: Option<FileId>, is_named: bool) -> bool {
        match self.look_at(path, id, is_named) {
            Ok(ToRead::Directory(metadata)) => self.enter(path, id, metadata),
            Ok(ToRead::File(key, file)) => match &mut self.large {
                Some(large) if file.metadata.len() > self.max_bytes => {
                    large.push((key, file));
                    true
                }
                _ => self.visit(key, &file),
            },
            Err(skip) => {
                self.visitor.skip(path, skip);
                skip != Skip::Gone
            }
        }
    }

    fn look_at(&mut self, path: &Path, id: Option<FileId>, is_named: bool) -> Result<ToRead, Skip> {
        let is_known = || {
            id.is_some_and(|it| self.visited.contains(&it))
                || self.directories.get(path) == Some(&id)
        };
        if self.large.is_none() && is_known() {
            return Err(Skip::ReadElsewhere);
        }
        self.visitor.leaves_out(path).map_or(Ok(()), Err)?;
        if !self.visitor.may_go_on() {
            return Err(Skip::Stopped);
        }
        if self.visitor.hangs(path) {
            return Err(Skip::Unreadable);
        }
        self.moves.iter_mut().for_each(Moves::hear);
        let metadata = if is_named { fs::metadata(path) } else { fs::symlink_metadata(path) }?;
        if !is_listed(id, path, &metadata) {
            return Err(Skip::Gone);
        }
        if !(metadata.is_dir() || metadata.is_file()) {
            return Err(Skip::NoContents);
        }
        match platform::streams(path) {
            Ok(streams) => streams.iter().for_each(|stream| _ = self.at_stream(stream)),
            Err(error) => _ = self.failed(path, error),
        }
        if metadata.is_dir() {
            // Every file system but the kernel's own is entered, since a file could be planted there.
            let is_made_up = !is_named && platform::is_kernel_state(path);
            return if is_made_up {
                Err(Skip::NoContents)
            } else {
                Ok(ToRead::Directory(metadata))
            };
        }
        let (file_id, target) = (platform::id_at(path, &metadata), None);
        let file = Entry { path: path.into(), id: file_id, metadata, is_named, target };
        // Not by its name alone, which another file may take once this one has been read.
        let key = id.unwrap_or_else(|| made_up_id((path, file.id)));
        match self.large.is_none() && self.visited.contains(&key) {
            true => Err(Skip::ReadElsewhere),
            false => Ok(ToRead::File(key, file)),
        }
    }

    /// A file or a directory on Windows may hold other files, as its alternate data streams.
    fn at_stream(&mut self, path: &Path) -> bool {
        match fs::metadata(path) {
            _ if let Some(skip) = self.visitor.leaves_out(path) => {
                self.visitor.skip(path, skip);
                true
            }
            Ok(metadata) => {
                let file =
                    Entry { path: path.into(), metadata, id: None, is_named: true, target: None };
                self.visit(made_up_id(path), &file)
            }
            Err(error) => self.failed(path, error),
        }
    }

    fn visit(&mut self, id: FileId, file: &Entry) -> bool {
        let is_done =
            self.visitor.visit(file).map_or_else(|it| self.failed(&file.path, it), |()| true);
        self.visited.extend(is_done.then_some(id));
        is_done
    }

    fn enter(&mut self, path: &Path, id: Option<FileId>, metadata: Metadata) -> bool {
        let opened = platform::id(&metadata);
        self.moves.iter_mut().for_each(|it| it.watch(path));
        self.times.note(path);
        let list = || platform::list(path, opened);
        let walked = each_listed(list, |Listed { name, id }| {
            let is_done = self.at(&path.join(name), *id, false);
            if !is_done && self.times.hides_changes(path) {
                self.visitor.cannot_read(path, io::Error::other("its times hide its changes"));
            }
            match id {
                Some(id) if is_done => _ = self.escaped.remove(id),
                Some(id) => {
                    let trail = self.escaped.entry(*id).or_default();
                    trail.extend(trail.last().is_none_or(|it| it != path).then(|| path.into()));
                }
                None => {}
            }
            is_done
        });
        let is_done = walked.map_or_else(|error| self.failed(path, error), |()| true);
        if is_done {
            self.directories.insert(path.into(), id);
        }
        is_done
    }

    fn failed(&mut self, path: &Path, error: io::Error) -> bool {
        let is_there = !is_gone(&error);
        if is_there {
            self.visitor.cannot_read(path, error);
        }
        is_there
    }

    fn changed(&mut self) -> BTreeSet<PathBuf> {
        let (times, wants) = self.checking(true);
        times.changed(wants)
    }

    /// Also gives a test for the directories to check. None is, once the walk has to stop.
    fn checking(&mut self, takes_watched: bool) -> (&mut Times, impl FnMut(&Path) -> bool) {
        let Self { times, directories, moves, visitor, .. } = self;
        (times, move |path: &Path| {
            let is_wanted = directories.contains_key(path)
                && (takes_watched || moves.as_ref().is_none_or(|it| it.unwatched().contains(path)))
                && visitor.may_go_on();
            moves.iter_mut().filter(|_| is_wanted).for_each(Moves::hear);
            is_wanted
        })
    }

    /// Does that for the directories without a watch. Returns one that never keeps still.
    fn list_until_still(&mut self) -> Option<PathBuf> {
        let mut restless = None;
        for _ in 0..MAX_LISTINGS {
            self.moves.iter_mut().for_each(|it| _ = it.take_lost_track());
            let (times, wants) = self.checking(false);
            let changed = times.next_pass(wants)?;
            restless = changed.first().cloned();
            self.enter_all_again(changed);
        }
        restless
    }

    /// Returns a place from which something still escapes. `busy` is watched first, since the kernel
    /// allows only so many watches.
    fn follow_moves(&mut self, busy: &BTreeSet<PathBuf>, max_watches: usize) -> Option<PathBuf> {
        self.moves = Moves::new(max_watches);
        let Some(moves) = &mut self.moves else { return self.list_until_still() };
        for directory in busy.iter().chain(self.directories.keys()) {
            self.visitor.may_go_on().then_some(())?;
            moves.watch_quiet(directory);
            moves.hear();
        }
        let mut round = Round::LISTING;
        for _ in 0..MAX_LISTINGS {
            if round.lists_changed {
                let changed = self.changed();
                self.enter_all_again(changed);
                if let Some(restless) = self.list_until_still() {
                    return Some(restless);
                }
            }
            for path in &round.paths {
                // A directory that has come back may have been away while those in it were watched.
                let under = self.directories.range(path.clone()..).map(|it| it.0.clone());
                for directory in Vec::from_iter(under.take_while(|it| it.starts_with(path))) {
                    self.directories.remove(&directory);
                }
                match fs::symlink_metadata(path) {
                    Ok(metadata) => self.at(path, platform::id(&metadata), false),
                    Err(error) => {
                        self.visitor.leaves_out(path).is_some() || self.failed(path, error)
                    }
                };
            }
            self.visitor.may_go_on().then_some(())?;
            let next = self.moves.as_mut()?.next_round();
            round = next.or_else(|| self.has_unheard_change().then_some(Round::LISTING))?;
        }
        round.paths.first().or(busy.first()).cloned()
    }

    /// A directory that is not watched shows only by its times that something went through it.
    fn has_unheard_change(&mut self) -> bool {
        self.moves.as_mut().is_some_and(Moves::take_lost_track) && {
            let (times, wants) = self.checking(false);
            !times.changed(wants).is_empty()
        }
    }

    fn enter_all_again(&mut self, mut directories: BTreeSet<PathBuf>) {
        while let Some(directory) = directories.pop_last() {
            directories.extend(self.enter_again(&directory));
        }
    }

    /// If the directory has gone, returns its parent, where it may have another name.
    fn enter_again(&mut self, path: &Path) -> Option<PathBuf> {
        let id = self.directories.remove(path).flatten();
        let is_named = self.paths.iter().any(|it| it == path);
        (!self.at(path, id, is_named) && !is_named).then(|| path.parent().map(Path::to_owned))?
    }
}

/// Whether `file` is what was listed at `path`, or is mounted there.
pub fn is_listed(id: Option<FileId>, path: &Path, file: &Metadata) -> bool {
    id.zip(platform::id(file)).is_none_or(|(listed, found)| {
        listed == found || listed.0 != found.0 || platform::is_mount_point(path)
    })
}

fn made_up_id(of: impl Hash) -> FileId {
    (u64::MAX, BuildHasherDefault::<DefaultHasher>::new().hash_one(of))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `meddle` just before each file is opened, and keeps what it could read.
    struct Reader<F> {
        meddle: F,
        read: BTreeSet<String>,
        has_gap: bool,
    }

    impl<F: FnMut(&Path)> Visitor for Reader<F> {
        fn leaves_out(&self, _: &Path) -> Option<Skip> {
            None
        }

        fn visit(&mut self, file: &Entry) -> io::Result<()> {
            (self.meddle)(&file.path);
            self.read.insert(io::read_to_string(file.open()?.0)?);
            Ok(())
        }

        fn skip(&mut self, _: &Path, skip: Skip) {
            self.has_gap |= skip.gap().is_some();
        }

        fn may_go_on(&mut self) -> bool {
            true
        }
    }

    /// Walks `a/file` and `b/file`. Gives how many were read, and whether there was a gap.
    fn walk_while(max_bytes: u64, meddle: impl FnMut(&Path)) -> (usize, bool) {
        let dir = tempfile::tempdir().unwrap();
        for name in ["a", "b"] {
            fs::create_dir(dir.path().join(name)).unwrap();
            fs::write(dir.path().join(name).join("file"), name).unwrap();
        }
        let mut reader = Reader { meddle, read: BTreeSet::new(), has_gap: false };
        walk(&[dir.path().into()], max_bytes, &mut reader);
        (reader.read.len(), reader.has_gap)
    }

    #[test]
    fn a_file_that_is_moved_just_before_it_is_opened_is_still_read() {
        // Each is given the second file that is about to be opened, and the first.
        let moves: [fn(&Path, &Path) -> io::Result<()>; 4] = [
            |file, _| fs::rename(file, file.with_file_name("renamed")),
            |file, first| fs::rename(file, first.with_file_name("moved")),
            |file, first| fs::rename(file.with_file_name(""), first.with_file_name("moved")),
            |file, first| {
                fs::rename(file, file.with_file_name("renamed"))
                    .and_then(|()| fs::rename(first, file))
            },
        ];
        for (number, hide) in moves.into_iter().enumerate() {
            for max_bytes in [0, 100] {
                let mut opened = Vec::new();
                let meddle = |file: &Path| {
                    opened.push(file.to_owned());
                    if let [first, second] = &opened[..] {
                        hide(second, first).unwrap();
                    }
                };
                assert_eq!(walk_while(max_bytes, meddle), (2, false), "move {number}, {max_bytes}");
            }
        }
    }

    #[test]
    fn a_file_that_is_always_moved_out_of_the_way_of_a_listing_is_not_passed_over() {
        /// Learns that a directory is about to be listed, as a program could from inotify.
        struct Watching(PathBuf, bool);

        impl Visitor for Watching {
            fn leaves_out(&self, path: &Path) -> Option<Skip> {
                let other = self.0.join(if path.ends_with("a") { "b/file" } else { "a/file" });
                fs::rename(path.join("file"), other).ok();
                None
            }

            fn visit(&mut self, _: &Entry) -> io::Result<()> {
                self.1 = true;
                Ok(())
            }

            fn skip(&mut self, _: &Path, skip: Skip) {
                self.1 |= skip.gap().is_some();
            }

            fn may_go_on(&mut self) -> bool {
                true
            }
        }

        let dir = tempfile::tempdir().unwrap();
        ["a", "b"].iter().for_each(|name| fs::create_dir(dir.path().join(name)).unwrap());
        fs::write(dir.path().join("a/file"), "").unwrap();
        let mut visitor = Watching(dir.path().into(), false);
        walk(&[dir.path().into()], 100, &mut visitor);
        assert!(visitor.1, "the file was passed over");
    }

    /// Runs `meddle` just before each name is looked at.
    struct Stalked<F>(F, Reader<fn(&Path)>);

    impl<F: Fn(&Path)> Visitor for Stalked<F> {
        fn leaves_out(&self, path: &Path) -> Option<Skip> {
            self.0(path);
            None
        }

        fn visit(&mut self, file: &Entry) -> io::Result<()> {
            self.1.visit(file)
        }

        fn skip(&mut self, path: &Path, skip: Skip) {
            self.1.skip(path, skip);
        }

        fn may_go_on(&mut self) -> bool {
            true
        }
    }

    /// Whenever the walk is about to look at the file or its directory, `flee` takes it from there,
    /// given a new number, and says where to. Gives whether it was read, and whether there was a gap.
    fn walk_after(flee: impl Fn(&Path, &Path, usize) -> PathBuf) -> (bool, bool) {
        walk_after_with((platform::max_watches(), Times::new(&[])), flee)
    }

    fn walk_after_with(
        means: (usize, Times),
        flee: impl Fn(&Path, &Path, usize) -> PathBuf,
    ) -> (bool, bool) {
        let dir = tempfile::tempdir().unwrap();
        ["a", "b"].iter().for_each(|name| fs::create_dir(dir.path().join(name)).unwrap());
        let place = std::cell::RefCell::new((dir.path().join("a/file"), 0));
        fs::write(&place.borrow().0, "hidden").unwrap();
        let meddle = |path: &Path| {
            let (file, count) = &mut *place.borrow_mut();
            if file == path || file.parent() == Some(path) {
                *count += 1;
                let other = if file.starts_with(dir.path().join("a")) { "b" } else { "a" };
                *file = flee(file, &dir.path().join(other), *count);
            }
        };
        let mut visitor =
            Stalked(meddle, Reader { meddle: |_| {}, read: BTreeSet::new(), has_gap: false });
        walk_with(means, &[dir.path().into()], 100, &mut visitor);
        (visitor.1.read.contains("hidden"), visitor.1.has_gap)
    }

    fn moved(from: &Path, to: PathBuf) -> PathBuf {
        fs::create_dir_all(to.parent().unwrap()).and_then(|()| fs::rename(from, &to)).unwrap();
        to
    }

    #[test]
    fn a_file_that_always_keeps_ahead_of_the_walk_is_a_gap() {
        let flights: [fn(&Path, &Path, usize) -> PathBuf; 3] = [
            |file, other, count| moved(file, other.join(count.to_string())),
            // It takes the place of a harmless file.
            |file, other, _| {
                let (here, to) = (rustix::fs::CWD, other.join("file"));
                File::options().append(true).create(true).open(&to).unwrap();
                let exchange = rustix::fs::RenameFlags::EXCHANGE;
                rustix::fs::renameat_with(here, file, here, &to, exchange).unwrap();
                to
            },
            // It goes along with its directory.
            |file, other, count| match file.parent().unwrap() {
                parent if count == 1 => moved(file, parent.join("with/file")),
                parent => moved(parent, other.join(count.to_string())).join("file"),
            },
        ];
        for (number, flee) in flights.into_iter().enumerate() {
            assert_eq!(walk_after(flee), (false, true), "flight {number}");
        }
    }

    #[test]
    fn a_file_is_not_passed_over_where_there_are_too_few_watches() {
        for max_watches in [0, 2, 4] {
            let flee = |file: &Path, other: &Path, _| moved(file, other.join("file"));
            let means = (max_watches, Times::new(&[]));
            assert_eq!(walk_after_with(means, flee), (false, true), "{max_watches} watches");
        }
    }

    /// Walks `a` and `b` on a file server that keeps no times. Whenever the walk is about to look at
    /// the file or its directory, it goes to the other if `flees` says so, given that path.
    fn walk_with_frozen_times(flees: impl Fn(&Path, usize) -> bool) -> (bool, bool) {
        let dir = tempfile::tempdir().unwrap();
        let paths = ["a", "b"].map(|name| dir.path().join(name));
        paths.iter().for_each(|path| fs::create_dir(path).unwrap());
        let (file, moves) = (|n: usize| paths[n % 2].join("file"), std::cell::Cell::new(0));
        fs::write(file(0), "hidden").unwrap();
        let meddle = |path: &Path| {
            let n = moves.get();
            if file(n).starts_with(path) && flees(path, n) {
                moved(&file(n), file(n + 1));
                moves.set(n + 1);
            }
        };
        let mut visitor =
            Stalked(meddle, Reader { meddle: |_| {}, read: BTreeSet::new(), has_gap: false });
        walk_with((0, Times::frozen()), &paths, 100, &mut visitor);
        (visitor.1.read.contains("hidden"), visitor.1.has_gap)
    }

    #[test]
    fn a_file_that_is_ever_listed_is_not_passed_over_where_directories_keep_no_times() {
        assert_eq!(walk_with_frozen_times(|_, _| false), (true, false));
        assert_eq!(walk_with_frozen_times(|_, moves| moves < 16), (true, false));
        assert_eq!(walk_with_frozen_times(|path, _| path.ends_with("file")), (false, true));
        let is_listed_once = |path: &Path, moves| moves != 16 || path.ends_with("file");
        assert_eq!(walk_with_frozen_times(is_listed_once), (false, true));
    }

    #[test]
    fn a_file_that_dodges_listings_is_read_once_it_stays_where_directories_keep_no_times() {
        for dodges in 0..=16 {
            assert!(walk_with_frozen_times(|_, moves| moves < dodges).0, "{dodges} dodges");
        }
    }

    #[test]
    fn directories_without_a_watch_are_no_gap_if_they_keep_still_now_and_then() {
        let dir = tempfile::tempdir().unwrap();
        ["a", "b"].iter().for_each(|name| fs::create_dir(dir.path().join(name)).unwrap());
        let turns = std::cell::Cell::new(0);
        // The work outlasts the first rounds, and then pauses long before the walk would give up.
        let work = |_: &Path| {
            if turns.replace(turns.get() + 1) < 2 * MAX_ROUNDS * PASSES + 40 {
                for lock in ["a/lock", "b/lock"].map(|it| dir.path().join(it)) {
                    fs::write(&lock, "").and_then(|()| fs::remove_file(&lock)).unwrap();
                }
            }
        };
        let mut visitor =
            Stalked(work, Reader { meddle: |_| {}, read: BTreeSet::new(), has_gap: false });
        walk_with((0, Times::new(&[])), &[dir.path().into()], 100, &mut visitor);
        assert!(!visitor.1.has_gap);
    }

    #[test]
    fn a_busy_host_with_more_directories_than_watches_has_no_gap() {
        let dir = tempfile::tempdir().unwrap();
        (0..20).for_each(|name| fs::create_dir(dir.path().join(name.to_string())).unwrap());
        // Until then, each of them could change again unnoticed.
        std::thread::sleep(std::time::Duration::from_secs(3));
        let lock = dir.path().join("9/lock");
        let work = |_: &Path| fs::write(&lock, "").and_then(|()| fs::remove_file(&lock)).unwrap();
        let mut visitor =
            Stalked(work, Reader { meddle: |_| {}, read: BTreeSet::new(), has_gap: false });
        walk_with((8, Times::new(&[])), &[dir.path().into()], 100, &mut visitor);
        assert!(!visitor.1.has_gap);
    }

    /// One that never stays looks just like a busy program's temporary files.
    #[test]
    fn a_file_that_is_deleted_and_written_again_elsewhere_is_read_once_it_stays() {
        for flights in 1..=MAX_ROUNDS {
            let written_again = |file: &Path, other: &Path, count| {
                if count > flights {
                    return file.to_owned();
                }
                fs::remove_file(file)
                    .and_then(|()| fs::write(other.join("file"), "hidden"))
                    .unwrap();
                other.join("file")
            };
            assert_eq!(walk_after(written_again), (true, false), "{flights} flights");
        }
    }

    #[test]
    fn files_that_are_written_renamed_and_taken_away_before_every_listing_are_no_gap() {
        let [dir, outside] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (at, open) = (|name: &str| dir.path().join(name), std::cell::RefCell::new(Vec::new()));
        fs::create_dir(at("spool")).unwrap();
        let work = |path: &Path| {
            if !path.ends_with("spool") {
                return;
            }
            for (name, last) in [("saved", None), ("spool/job", Some(outside.path().join("job")))] {
                // It is kept open, so that no later file gets its inode.
                open.borrow_mut().push(File::create(at("new")).unwrap());
                fs::rename(at("new"), at(name)).unwrap();
                last.inspect(|it| fs::rename(at(name), it).unwrap());
            }
        };
        let mut visitor =
            Stalked(work, Reader { meddle: |_| {}, read: BTreeSet::new(), has_gap: false });
        walk(&[dir.path().into()], 100, &mut visitor);
        assert!(!visitor.1.has_gap);
    }

    #[test]
    fn a_file_that_always_escapes_is_a_gap_and_one_that_is_deleted_is_not() {
        let mut names = 0..;
        let rename = |file: &Path| {
            fs::rename(file, file.with_file_name(names.next().unwrap().to_string())).unwrap();
        };
        assert_eq!(walk_while(100, rename), (0, true));
        assert_eq!(walk_while(100, |file| fs::remove_file(file).unwrap()), (0, false));
    }

    #[test]
    fn brief_files_that_take_one_inode_in_step_with_the_listings_are_no_gap() {
        let last = std::cell::Cell::new(std::time::Instant::now());
        let list = || {
            let is_in_step = last.replace(std::time::Instant::now()).elapsed() < PAUSE;
            Ok(Vec::from_iter(is_in_step.then(|| Listed { name: "lock".into(), id: Some((1, 1)) })))
        };
        each_listed(list, |_| false).unwrap();
    }
}
