use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyproof_api::restore::Stage;

use super::*;
use crate::restore::gate::{Gate, Restore};

const TICK: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
struct Disk {
    revision: Revision,
    word: Option<(Revision, bool)>,
    revoked: HashSet<u32>,
    is_marked: bool,
}

#[derive(Clone, Default)]
struct Keeper {
    is_down: bool,
    /// The revocations in its keepsake, if it has one.
    holds: Option<HashSet<u32>>,
}

/// A querier that never restarts, on a ledger that the others can roll back under it.
struct World {
    now: Instant,
    doubted_below: Revision,
    disk: Disk,
    roll: Roll,
    keepers: Vec<Keeper>,
    /// What each keeper has shown in a call that it made since the doubt arose.
    shown: Vec<HashSet<u32>>,
}

impl World {
    fn new(keepers: usize) -> Self {
        let (now, keepers) = (Instant::now(), vec![Keeper::default(); keepers]);
        let (roll, disk, shown) = (Roll::new(0, now), Disk::default(), Vec::new());
        Self { now, doubted_below: 0, disk, roll, keepers, shown }
    }

    fn gate(&self) -> Gate {
        let restore =
            Restore { stage: Stage::Unconfirmed, tokens_known: false, lacks_only_hunts: false };
        let word = Word::new(self.disk.word, self.doubted_below);
        Gate { word, restore: self.disk.is_marked.then_some(restore), unlocked_for: None }
    }

    fn start_on(&mut self, disk: Disk) {
        (self.doubted_below, self.disk) = (disk.revision + 1, disk);
        // No two logs that a running querier has seen end in the same place.
        self.roll.follow(Revision::MAX, self.now);
        self.roll.follow(self.doubted_below, self.now);
        self.shown.clear();
    }

    fn call(&mut self, at: usize, holds: Option<HashSet<u32>>, is_new: bool) {
        let turn = self.roll.call(RelayId(at as _));
        self.disk.is_marked |= holds.as_ref().is_some_and(|it| !it.is_subset(&self.disk.revoked));
        turn.into_iter().for_each(|turn| self.roll.note(turn, holds.is_some()));
        self.shown.extend(holds.filter(|_| is_new));
    }

    fn tick(&mut self) {
        self.now += TICK;
        for at in 0..self.keepers.len() {
            if !self.keepers[at].is_down {
                self.call(at, self.keepers[at].holds.clone(), true);
                if self.gate().is_open() {
                    self.keepers[at].holds = Some(self.disk.revoked.clone());
                }
            }
        }
        if let Some(word) = self.roll.word(self.gate().word, self.keepers.len(), self.now) {
            self.disk.revision += 1;
            self.disk.word = Some((self.disk.revision, word));
        }
    }
}

#[test]
fn the_gate_opens_only_after_a_keeper_has_shown_since_the_restart_that_nothing_is_lost() {
    let (mut opened, mut caught) = (0, 0);
    for seed in 0..2000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = World::new(rng.random_range(1..=5));
        (0..5).for_each(|_| world.tick());
        let mut snapshot = (world.disk.clone(), world.keepers.clone());
        for step in 0..60 {
            let (at, was_open) = (rng.random_range(0..world.keepers.len()), world.gate().is_open());
            match rng.random_range(0..12) {
                0 | 1 if was_open => {
                    world.disk.revision += 1;
                    world.disk.revoked.insert(step);
                }
                2 | 3 => world.keepers[at].is_down ^= true,
                4 => world.keepers[at].holds = None,
                5 if was_open => snapshot = (world.disk.clone(), world.keepers.clone()),
                6 => world.start_on(world.disk.clone()),
                7 => {
                    world.start_on(snapshot.0.clone());
                    // These have waited in its sockets since then.
                    for (at, keeper) in snapshot.1.iter().enumerate() {
                        world.call(at, keeper.holds.clone(), false);
                    }
                }
                _ => (0..rng.random_range(1..20)).for_each(|_| world.tick()),
            }
            let gate = world.gate();
            if world.doubted_below > 0 && (gate.trusts_tokens() || gate.makes_old_edits()) {
                assert!(!world.shown.is_empty(), "seed {seed}: nobody has vouched");
                let has_all = |it: &HashSet<u32>| it.is_subset(&world.disk.revoked);
                assert!(world.shown.iter().all(has_all), "seed {seed}: a revocation is lost");
            }
            opened += usize::from(gate.is_open() && !was_open);
            caught += usize::from(world.disk.is_marked);
        }
    }
    assert!(opened > 1000 && caught > 1000, "{opened} openings, and {caught} steps with a loss");
}

#[test]
fn most_keepers_open_the_gate_at_once_and_one_alone_waits_for_the_others() {
    let ticks_to_open = |up: usize| {
        let mut world = World::new(5);
        (0..5).for_each(|_| world.tick());
        world.keepers[up..].iter_mut().for_each(|it| it.is_down = true);
        world.start_on(world.disk.clone());
        (1..1000).find(|_| {
            world.tick();
            world.gate().is_open()
        })
    };
    assert_eq!([5, 3, 2, 1, 0].map(ticks_to_open), [Some(2), Some(2), Some(13), Some(13), None]);
}

#[test]
fn a_fleet_that_has_never_had_a_keepsake_starts_without_ceremony() {
    for keepers in [0, 1] {
        let mut world = World::new(keepers);
        world.keepers.iter_mut().for_each(|it| it.is_down = true);
        assert!(world.gate().is_open());
        world.start_on(world.disk.clone());
        world.tick();
        assert!(world.gate().trusts_tokens());
        assert_eq!(world.gate().is_open(), keepers == 0);
    }
}
