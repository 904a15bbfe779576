//! Works out, from what the kernel reports, where a file that has not been read may have gone.
//!
//! The walk goes in rounds, and after each it looks at the places that this names. Only what may be
//! an unread file is followed, so a directory that is merely busy does not keep the walk going.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{fs, mem};

use crate::platform::Watches;

/// In one round. Beyond this they count as lost.
const MAX_EVENTS: usize = 200_000;

/// A watched directory's number, and a name in it.
type Place = (i32, OsString);
pub type Event = (Place, Change);

/// The two halves of a move have the same cookie.
#[cfg_attr(windows, expect(dead_code))]
pub enum Change {
    Left(u32),
    Came { cookie: u32, is_directory: bool },
    MadeDirectory,
}

pub struct Moves {
    watches: Watches,
    paths: HashMap<i32, PathBuf>,
    events: Vec<Event>,
    has_lost_events: bool,
    /// Where the walk was last sent.
    suspects: HashSet<Place>,
    /// The suspects that were not seen to come anywhere, and the directory that each left.
    cookies: HashMap<u32, i32>,
    /// New directories, which are entered only once a suspect may have gone there.
    made: HashSet<Place>,
    /// Whether this round has listed a directory, which anything may have left just before.
    has_listed: bool,
}

/// What the next round must do.
pub struct Round {
    pub paths: BTreeSet<PathBuf>,
    /// Events were lost, so every directory that has changed must be listed.
    pub lists_changed: bool,
}

impl Moves {
    pub fn new() -> Option<Self> {
        let (paths, events, suspects, cookies, made) = Default::default();
        let (watches, has_lost_events, has_listed) = (Watches::new()?, false, false);
        Some(Self { watches, paths, events, has_lost_events, suspects, cookies, made, has_listed })
    }

    /// Call it before the directory is listed.
    pub fn watch(&mut self, directory: &Path) {
        self.paths.extend(self.watches.add(directory).map(|number| (number, directory.into())));
        self.has_listed = true;
    }

    /// Call it often, since the kernel keeps only so many events.
    pub fn hear(&mut self) {
        self.has_lost_events |= !self.watches.read(&mut self.events, MAX_EVENTS);
    }

    /// `None` once nothing that is unread can have been moved.
    pub fn next_round(&mut self) -> Option<Round> {
        // A move holds its directory until it has been reported, and a listing waits for that.
        let directories = self.suspects.iter().map(|it| &it.0).chain(self.cookies.values());
        for number in BTreeSet::from_iter(directories) {
            self.paths.get(number).and_then(|it| fs::read_dir(it).ok()?.next());
        }
        self.hear();
        let (has_listed, mut next) = (mem::take(&mut self.has_listed), HashSet::new());
        let mut earlier = mem::take(&mut self.cookies);
        for (place, change) in self.events.drain(..) {
            match change {
                // The name stays a suspect, since two files may have been exchanged.
                Change::Left(cookie) => {
                    if has_listed || self.suspects.contains(&place) || next.contains(&place) {
                        self.cookies.insert(cookie, place.0);
                    }
                }
                // A directory takes its suspects along.
                Change::Came { cookie, is_directory } => {
                    let left = self.cookies.remove(&cookie).or(earlier.remove(&cookie));
                    if left.is_some() || is_directory || has_listed {
                        next.insert(place);
                    }
                }
                Change::MadeDirectory => _ = self.made.insert(place),
            }
        }
        // The second half of a move comes by the next round, unless it went where nothing watches.
        if !earlier.is_empty() {
            next.extend(self.made.drain());
        }
        self.suspects = next;
        let path = |(number, name): &Place| Some(self.paths.get(number)?.join(name));
        let paths = BTreeSet::from_iter(self.suspects.iter().filter_map(path));
        let lists_changed = mem::take(&mut self.has_lost_events);
        (lists_changed || !paths.is_empty() || !self.cookies.is_empty())
            .then_some(Round { paths, lists_changed })
    }
}
