//! Works out, from what the kernel reports, where a file that has not been read may have gone.
//!
//! The walk goes in rounds, and after each it looks at the places that this names. Only what may be
//! an unread file is followed, so a directory that is merely busy does not keep the walk going.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{fs, mem};

use crate::platform::Watches;

/// A watched directory's number, and a name in it.
pub type Place = (i32, OsString);

/// The two halves of a move have the same cookie.
#[cfg_attr(windows, allow(dead_code))]
pub enum Change {
    Left(u32),
    Came { cookie: u32, is_directory: bool },
    Deleted,
    MadeDirectory,
}

pub struct Moves {
    watches: Watches,
    paths: HashMap<i32, PathBuf>,
    /// The kernel's limit, which the user's other programs share.
    max_watches: usize,
    unwatched: HashSet<PathBuf>,
    trails: Trails,
    has_lost_events: bool,
    /// Whether this round has listed a directory, which anything may have left just before.
    has_listed: bool,
    /// Whether something unread may have got into a directory without a watch.
    has_lost_track: bool,
}

#[derive(Default)]
struct Trails {
    /// Where the walk was sent in this round.
    suspects: HashSet<Place>,
    /// What has come since then, by where it is now.
    came: HashMap<Place, Move>,
    /// What has left and not yet come anywhere, by its cookie: in this round, and in the one before.
    left: [HashMap<u32, Move>; 2],
    /// New directories, which are entered only once a suspect may have gone there. Each has
    /// the place that it was last moved from.
    made: HashMap<Place, Option<Place>>,
}

#[derive(Default)]
struct Move {
    from: Option<Place>,
    is_suspect: bool,
}

/// What the next round must do.
pub struct Round {
    pub paths: BTreeSet<PathBuf>,
    /// Events were lost, so every directory that has changed must be listed.
    pub lists_changed: bool,
}

impl Round {
    pub const LISTING: Self = Self { paths: BTreeSet::new(), lists_changed: true };
}

impl Moves {
    pub fn new(max_watches: usize) -> Option<Self> {
        let (watches, has_lost_track) = (Watches::new().filter(|_| max_watches > 0)?, false);
        let (paths, unwatched, trails, has_lost_events, has_listed) = Default::default();
        Some(Self {
            watches,
            paths,
            max_watches,
            unwatched,
            trails,
            has_lost_events,
            has_listed,
            has_lost_track,
        })
    }

    /// Call it before the directory is listed.
    pub fn watch(&mut self, directory: &Path) {
        self.watch_within(self.max_watches / 2, directory);
    }

    /// Leaves room for the directories that will change.
    pub fn watch_quiet(&mut self, directory: &Path) {
        self.watch_within(self.max_watches / 4, directory);
    }

    fn watch_within(&mut self, most: usize, directory: &Path) {
        self.has_listed = true;
        let Some(number) = self.watches.add(directory) else {
            self.has_lost_track |= self.unwatched.insert(directory.into());
            return;
        };
        if self.paths.len() < most || self.paths.contains_key(&number) {
            self.paths.insert(number, directory.into());
            self.unwatched.remove(directory);
        } else {
            self.watches.remove(number);
            self.has_lost_track |= self.unwatched.insert(directory.into());
        }
    }

    /// The directories for which there was no watch to spare.
    pub fn unwatched(&self) -> &HashSet<PathBuf> {
        &self.unwatched
    }

    /// Whether those must be checked, for what has happened since the last call.
    pub fn take_lost_track(&mut self) -> bool {
        mem::take(&mut self.has_lost_track) && !self.unwatched.is_empty()
    }

    /// Call it often, since the kernel keeps only so many events.
    pub fn hear(&mut self) {
        self.has_lost_events |= !self.watches.read(|place, change| self.trails.note(place, change));
    }

    /// `None` once nothing that is unread can have been moved.
    pub fn next_round(&mut self) -> Option<Round> {
        // A move holds its directory until it has been reported, and a listing waits for that.
        let Trails { suspects, left, .. } = &self.trails;
        let places = suspects.iter().chain(left[1].values().flat_map(|it| &it.from));
        for number in BTreeSet::from_iter(places.map(|it| it.0)) {
            self.paths.get(&number).and_then(|it| fs::read_dir(it).ok()?.next());
        }
        self.hear();
        let (Trails { suspects, came, left, made }, has_listed) =
            (&mut self.trails, mem::take(&mut self.has_listed));
        *suspects =
            came.drain().filter(|it| has_listed || it.1.is_suspect).map(|it| it.0).collect();
        // The second half of a move comes by the next round, unless it went where nothing watches.
        if !left[1].is_empty() {
            self.has_lost_track = true;
            suspects.extend(made.drain().map(|it| it.0));
        }
        left[1] = mem::take(&mut left[0]);
        left[1].retain(|_, it| has_listed || it.is_suspect);
        let path = |(number, name): &Place| Some(self.paths.get(number)?.join(name));
        let paths = BTreeSet::from_iter(suspects.iter().filter_map(path));
        let lists_changed = mem::take(&mut self.has_lost_events);
        (lists_changed || !paths.is_empty() || !left[1].is_empty())
            .then_some(Round { paths, lists_changed })
    }
}

impl Trails {
    fn note(&mut self, place: Place, change: Change) {
        let is_suspect = self.came.get(&place).is_some_and(|it| it.is_suspect);
        match change {
            Change::Left(cookie) => {
                let is_suspect = is_suspect || self.suspects.contains(&place);
                self.left[0].insert(cookie, Move { from: Some(place), is_suspect });
            }
            Change::Came { cookie, is_directory } => {
                let late = self.left[1].remove(&cookie).map(|it| Move { is_suspect: true, ..it });
                let mut moved = late.or(self.left[0].remove(&cookie)).unwrap_or_default();
                // An exchange of two things looks like a move there and back, and both names stay.
                self.made.remove(&place);
                if let Some(from) = moved.from.as_ref().filter(|_| !moved.is_suspect)
                    && self.made.get(from).is_some_and(|it| it.as_ref() != Some(&place))
                {
                    self.made.remove(from);
                    self.made.insert(place, moved.from);
                    return;
                }
                if let Some(from) = &moved.from
                    && self.came.get(from).is_some_and(|it| it.from.as_ref() != Some(&place))
                {
                    self.came.remove(from);
                }
                // A directory takes its suspects along.
                moved.is_suspect |= is_suspect || is_directory;
                self.came.insert(place, moved);
            }
            Change::Deleted => _ = (self.came.remove(&place), self.made.remove(&place)),
            Change::MadeDirectory => _ = self.made.insert(place, None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_of_the_watches_are_left_for_other_programs() {
        let (dirs, mut moves) =
            ([(); 6].map(|()| tempfile::tempdir().unwrap()), Moves::new(8).unwrap());
        dirs.iter().for_each(|it| moves.watch_quiet(it.path()));
        assert_eq!(moves.unwatched().len(), 4);
        dirs.iter().for_each(|it| moves.watch(it.path()));
        assert_eq!(moves.unwatched().len(), 2);
    }

    /// A walk that looked at each of those names could fall ever further behind a mail queue.
    #[test]
    fn the_walk_is_sent_only_to_where_things_are_now() {
        let (dir, mut moves) = (tempfile::tempdir().unwrap(), Moves::new(8).unwrap());
        moves.watch(dir.path());
        for job in 0..100 {
            let [new, ready, done] =
                ["new", "ready", "done"].map(|it| dir.path().join(format!("{it}-{job}")));
            fs::write(&new, "").unwrap();
            fs::rename(new, &ready).and_then(|()| fs::rename(ready, &done)).unwrap();
            (job > 0).then(|| fs::remove_file(done).unwrap());
        }
        assert_eq!(moves.next_round().unwrap().paths, [dir.path().join("done-0")].into());
        assert!(moves.next_round().is_none());

        // Nothing that was there before can be in a new directory, until something has gone there.
        let at = |name| dir.path().join(name);
        fs::create_dir(at("draft"))
            .and_then(|()| fs::rename(at("draft"), at("published")))
            .unwrap();
        assert!(moves.next_round().is_none());
        moves.watch(dir.path());
        fs::rename(at("done-0"), at("published/done")).unwrap();
        assert!(moves.next_round().unwrap().paths.is_empty());
        assert_eq!(moves.next_round().unwrap().paths, [at("published")].into());
    }
}
