//! A log's entries, and which of them give way when it is full.
//!
//! Entries form families, such as the commands of one program. Room is taken from the oldest of
//! the largest families, so a flood pushes out mostly itself.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::BuildHasher;

use crate::{Process, Sighting, Tally};

/// What a row takes in a file besides its sighting, and some of what it takes in memory.
const ROW_BYTES: usize = 28;
/// All that is older forms one family, so that it cannot crowd out the last week.
const RECENT_MS: i64 = 8 * 86_400_000;

type Key = Box<[u8]>;

#[derive(Default)]
pub struct Table {
    entries: HashMap<Key, Tally>,
    bytes: usize,
}

impl Table {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<Tally> {
        self.entries.get(key).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Tally)> {
        self.entries.iter().map(|(key, tally)| (&**key, *tally))
    }

    pub fn tallies_mut(&mut self) -> impl Iterator<Item = &mut Tally> {
        self.entries.values_mut()
    }

    pub fn times_mut(&mut self) -> impl Iterator<Item = &mut i64> {
        self.tallies_mut().flat_map(|it| [&mut it.first, &mut it.last])
    }

    pub fn add(&mut self, key: &[u8], tally: Tally) {
        if let Some(known) = self.entries.get_mut(key) {
            return known.add(tally);
        }
        self.bytes += weight(key);
        self.entries.insert(key.into(), tally);
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<Tally> {
        self.entries.remove(key).inspect(|_| self.bytes -= weight(key))
    }

    pub fn forget_before(&mut self, time: i64) {
        let old = self.entries.extract_if(|_, tally| tally.last < time);
        self.bytes -= old.map(|(key, _)| weight(&key)).sum::<usize>();
    }

    /// A process first loses only its command. Returns when the latest of the entries that were
    /// dropped whole was last seen.
    pub fn shrink_to(&mut self, bytes: usize, now: i64) -> Option<i64> {
        let mut latest_dropped = None;
        while self.bytes > bytes {
            for key in self.victims(self.bytes - bytes, now) {
                let tally = self.remove(&key).expect("each victim is named once");
                match Sighting::from_key(&key) {
                    Some(Sighting::Process(it)) if it.command.is_some() => {
                        self.add(&Sighting::Process(Process { command: None, ..it }).key(), tally);
                    }
                    _ => latest_dropped = latest_dropped.max(Some(tally.last)),
                }
            }
        }
        // Removals leave marks in the map, which would otherwise make it double its size.
        let kept = Vec::from_iter(self.entries.drain());
        self.entries.extend(kept);
        latest_dropped
    }

    /// The entries that give way first, and together weigh at least `bytes`.
    fn victims(&self, bytes: usize, now: i64) -> Vec<Key> {
        let place = |(key, tally): (&Key, &Tally)| {
            let is_recent = tally.last >= now - RECENT_MS;
            let family = Sighting::from_key(key).filter(|_| is_recent).map(|it| self.family(it));
            (family.unwrap_or(0), Reverse(tally.last))
        };
        // Losing a command leaves no gap, so nothing else gives way while those take half the room.
        let has_command = |key: &Key| matches!(Sighting::from_key(key), Some(Sighting::Process(it)) if it.command.is_some());
        let commands = self.entries.keys().filter(|it| has_command(it));
        let spares_the_rest = commands.map(|it| weight(it)).sum::<usize>() > self.bytes / 2;
        let liable = self.entries.iter().filter(|it| !spares_the_rest || has_command(it.0));
        let mut all = Vec::from_iter(liable.map(|it| (place(it), it.0)));
        all.sort_unstable_by_key(|it| it.0);
        // From here on, an entry's place starts with the weight of all that is newer in its family.
        for family in all.chunk_by_mut(|left, right| left.0.0 == right.0.0) {
            let mut newer = 0;
            for ((rank, _), key) in family {
                *rank = newer;
                newer += weight(key) as u64;
            }
        }
        all.sort_unstable_by_key(|it| Reverse(it.0));
        let mut freed = 0;
        let is_needed = |key: &&Key| {
            freed += weight(key);
            freed - weight(key) < bytes
        };
        all.iter().map(|it| it.1).take_while(is_needed).cloned().collect()
    }

    fn family(&self, sighting: Sighting<'_>) -> u64 {
        let hasher = self.entries.hasher();
        match sighting {
            Sighting::Process(it) if it.command.is_some() => hasher.hash_one((it.uid, it.path)),
            Sighting::Process(it) => hasher.hash_one(it.uid),
            Sighting::Connection(it) => hasher.hash_one((it.direction, it.protocol, it.port)),
            Sighting::Domain(name) => {
                let parent = name.rmatch_indices('.').nth(1).map_or(0, |(dot, _)| dot + 1);
                hasher.hash_one(&name[parent..])
            }
        }
    }
}

fn weight(key: &[u8]) -> usize {
    key.len() + ROW_BYTES
}
