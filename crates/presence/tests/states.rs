//! Fleets of hosts that check in by the shipped timer, second by second.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_presence::{Batch, CheckIns, Kind, Period, Routine, Silences, State};
use tallyproof_protocol::{LastHeard, Time};
use tallyproof_registry::{AgentId, Registry, RelayId, SecretKey, Settings, StoreId};

const PERIOD: u32 = 120;
const STORE: u32 = 20;
const NOBODY: [u32; 0] = [];

/// Host `n` is in store `n / STORE`.
struct Fleet {
    registry: Registry,
    now_s: u32,
    timers: Vec<Routine<Time>>,
    sweep: LastHeard,
    check_ins: CheckIns,
    silences: Silences,
    /// Switched off, throughout `run`.
    off: Vec<AgentId>,
    rng: StdRng,
}

impl Fleet {
    fn new(stores: u32, relays: u16, paths: u8) -> Self {
        let key = SecretKey::from_seed([0; 32]).public();
        let settings = Settings { check_in_s: PERIOD, paths, ..Settings::default() };
        let mut registry = Registry::new(key, settings);
        (0..relays)
            .for_each(|n| _ = registry.add_relay(format!("r{n}"), key, ([127, 0, 0, 1], n).into()));
        (0..stores).for_each(|n| _ = registry.add_store(format!("s{n}")));
        for n in 0..stores * STORE {
            registry.add_agent(format!("h{n}"), "west".into(), StoreId(n / STORE), key);
        }
        registry.lay_paths();
        let (now_s, mut rng) = (1_000_000, StdRng::seed_from_u64(1));
        let timers = (0..stores * STORE)
            .map(|_| Routine::new(time(now_s), Period(PERIOD), &mut rng))
            .collect();
        let (sweep, check_ins, silences, off) = Default::default();
        let mut fleet = Self { registry, now_s, timers, sweep, check_ins, silences, off, rng };
        fleet.run(2 * PERIOD, |_| false, |_| true);
        fleet
    }

    /// The sweeps miss the `silent` hosts, and the routine check-ins of those that `get_through` are
    /// recorded. Returns every host that was away at some time.
    fn run(
        &mut self,
        seconds: u32,
        silent: impl Fn(u32) -> bool,
        mut get_through: impl FnMut(u32) -> bool,
    ) -> Vec<u32> {
        let mut away = std::collections::BTreeSet::new();
        for _ in 0..seconds / 2 {
            self.now_s += 2;
            let (now, mut batch) = (time(self.now_s), Batch::default());
            for (n, timer) in (0..).zip(&mut self.timers).filter(|it| it.1.due <= now) {
                let is_recorded = get_through(n);
                timer.advance(now, is_recorded, &mut self.rng);
                if is_recorded {
                    batch.add(self.now_s, AgentId(n), Kind::Routine);
                }
            }
            self.check_ins.merge(self.now_s, &batch);
            self.sweep(&silent);
            self.review(&self.off.clone());
            away.extend(self.hosts(State::Away));
        }
        away.into_iter().collect()
    }

    fn sweep(&mut self, silent: impl Fn(u32) -> bool) {
        let old = std::mem::take(&mut self.sweep);
        let silent = (0..self.timers.len() as u32).filter(|&n| silent(n)).map(AgentId);
        let silent: BTreeMap<_, _> =
            silent.map(|it| (it, old.silent.get(&it).copied().unwrap_or(old.swept_at))).collect();
        let (swept_at, registry_version) =
            (Some(u64::from(self.now_s) * 1000), self.registry.version);
        self.sweep = LastHeard { swept_at, registry_version, silent, ..LastHeard::default() };
    }

    fn review(&mut self, off: &[AgentId]) {
        self.silences.review(self.now_s, &self.registry, (&self.sweep, off), &self.check_ins);
    }

    fn check_in(&mut self, hosts: impl IntoIterator<Item = u32>, kind: Kind) {
        self.now_s += 1;
        let agents = hosts.into_iter().map(|n| (AgentId(n), kind)).collect();
        self.check_ins.merge(self.now_s, &Batch { at_s: self.now_s, agents });
        self.review(&[]);
    }

    fn hosts(&self, state: State) -> Vec<u32> {
        self.silences.in_state(state).map(|it| it.0).collect()
    }

    fn named(&self) -> Vec<RelayId> {
        self.silences.suspects().iter().map(|it| it.0).collect()
    }

    /// The stores that have no path but through these relays.
    fn behind(&self, relays: &[RelayId]) -> Vec<u32> {
        fn is_open(registry: &Registry, relays: &[RelayId], blocked: &[RelayId]) -> bool {
            relays.iter().filter(|it| !blocked.contains(it)).any(|it| {
                let parents = &registry.relays[it.index()].parents;
                parents.is_empty() || is_open(registry, parents, blocked)
            })
        }
        let stores = (0..).zip(&self.registry.stores);
        stores.filter(|it| !is_open(&self.registry, &it.1.relays, relays)).map(|it| it.0).collect()
    }

    /// A relay, and two of its stores.
    fn relay_of_two(&self) -> (RelayId, [u32; 2]) {
        let stores = |relay| {
            let all = (0..).zip(&self.registry.stores).filter(|it| it.1.relays.contains(&relay));
            Some((relay, *all.map(|it| it.0).collect::<Vec<_>>().first_chunk()?))
        };
        self.registry.lowest_relays().into_iter().find_map(stores).unwrap()
    }
}

fn time(seconds: u32) -> Time {
    Time { micros: u64::from(seconds) * 1_000_000 }
}

fn small() -> Fleet {
    Fleet::new(10, 12, 3)
}

#[test]
fn a_dead_host_is_away_after_two_periods_and_a_hidden_one_is_cut_off_for_ever() {
    let mut fleet = small();
    assert_eq!(fleet.run(2 * PERIOD - 2, |n| n < 2, |n| n != 0), NOBODY);
    assert_eq!(fleet.run(4, |n| n < 2, |n| n != 0), [0]);
    assert_eq!(fleet.run(20 * PERIOD, |n| n < 2, |n| n != 0), [0]);
    assert_eq!(fleet.hosts(State::CutOff), [1]);
}

#[test]
fn a_host_that_is_heard_once_between_reviews_or_checks_in_is_no_longer_away() {
    let mut fleet = small();
    fleet.run(3 * PERIOD, |n| n < 2, |n| n >= 2);
    for silent in [1..2, 0..2] {
        fleet.now_s += 1;
        fleet.sweep(|n| silent.contains(&n));
    }
    fleet.check_in([1], Kind::Extra);
    assert_eq!([State::Unheard, State::CutOff].map(|it| fleet.hosts(it)), [[0], [1]]);
}

#[test]
fn one_lost_check_in_does_not_make_a_hidden_host_away() {
    let (mut fleet, mut turns) = (small(), 0);
    for _ in 0..10 * PERIOD / 2 {
        // The host believes that every check-in was recorded, and every second one is lost.
        let now = time(fleet.now_s + 2);
        if fleet.timers[0].due <= now && std::mem::replace(&mut turns, 0) == 0 {
            fleet.timers[0].advance(now, true, &mut fleet.rng);
            turns = 1;
        }
        assert_eq!(fleet.run(2, |n| n == 0, |_| true), NOBODY);
    }
}

#[test]
fn nobody_ages_while_the_queriers_take_no_check_ins_or_just_after() {
    for outage_s in [PERIOD / 2, PERIOD, 3 * PERIOD / 2, 10 * PERIOD] {
        let (mut fleet, is_hidden) = (small(), |n| n % 4 == 0);
        fleet.run(PERIOD, is_hidden, |_| true);
        assert_eq!(fleet.run(outage_s, is_hidden, |_| false), NOBODY);
        assert_eq!(fleet.run(3 * PERIOD, is_hidden, |_| true), NOBODY, "{outage_s}");
    }
}

#[test]
fn relays_that_flood_an_uplink_between_sweeps_cannot_make_a_minority_of_its_hosts_away() {
    let (mut fleet, is_hidden) = (small(), |n| n < 6);
    for _ in 0..10 {
        assert_eq!(fleet.run(PERIOD, is_hidden, |n| n >= STORE), NOBODY);
        // They lift the flood for a moment, and unlink the other hosts so that those call at once.
        fleet.check_in(6..STORE, Kind::Extra);
    }
}

#[test]
fn relays_that_let_some_check_ins_through_at_random_make_few_hidden_hosts_away() {
    for share in [0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 0.8] {
        let (mut fleet, mut rng) = (Fleet::new(50, 12, 3), StdRng::seed_from_u64(2));
        let mut most = 0;
        for _ in 0..10 {
            fleet.run(PERIOD, |n| n % 4 == 0, |_| rng.random_bool(share));
            most = most.max(fleet.hosts(State::Away).len());
        }
        println!("{share}: {most} of 250");
        assert!(most <= 2, "{most} of 250 at {share}");
    }
}

#[test]
fn a_store_that_falls_silent_stays_unheard_until_an_operator_confirms_it() {
    let mut fleet = small();
    assert_eq!(fleet.run(10 * PERIOD, |n| n < 15, |n| n >= 14), NOBODY);
    assert_eq!(fleet.silences.confirm_down(|it| it.0 < STORE), 14);
    assert_eq!(fleet.run(PERIOD, |n| n < 15, |n| n >= 14), Vec::from_iter(0..14));
    fleet.run(PERIOD, |n| n < 15, |_| true);
    assert_eq!(fleet.hosts(State::CutOff), Vec::from_iter(0..15));
}

#[test]
fn a_host_that_is_switched_off_has_no_state_and_starts_afresh() {
    let mut fleet = small();
    fleet.run(3 * PERIOD, |n| n == 0, |n| n != 0);
    fleet.review(&[AgentId(0)]);
    assert_eq!(fleet.silences, Silences::default());
    assert_eq!(fleet.run(PERIOD, |n| n == 0, |n| n != 0), NOBODY);
}

#[test]
fn a_sweep_from_before_a_host_enrolled_leaves_its_state_alone() {
    let mut fleet = small();
    fleet.run(3 * PERIOD, |n| n == 0, |n| n != 0);
    fleet.sweep(|_| false);
    fleet.sweep.registry_version = 0;
    fleet.review(&[]);
    assert_eq!(fleet.hosts(State::Away), [0]);
}

#[test]
fn laptops_outside_their_store_are_away_unless_most_of_the_store_calls_from_outside() {
    let mut fleet = small();
    fleet.run(2, |n| n % STORE < 5, |_| false);
    fleet.check_in((0..5).chain(STORE..2 * STORE), Kind::Outside);
    assert_eq!(fleet.hosts(State::Away), Vec::from_iter(0..5));
    assert_eq!(fleet.hosts(State::CutOff), Vec::from_iter(STORE..STORE + 5));
    fleet.check_in([0], Kind::Routine);
    assert_eq!(fleet.hosts(State::Away), Vec::from_iter(1..5));
}

#[test]
fn a_relay_is_named_within_two_periods_for_two_cut_off_stores_and_not_for_one() {
    let mut fleet = Fleet::new(100, 150, 3);
    let (relay, stores) = fleet.relay_of_two();
    fleet.run(3 * PERIOD, |n| n / STORE == stores[0], |_| true);
    assert_eq!(fleet.named(), []);
    fleet.run(2 * PERIOD, |n| stores.contains(&(n / STORE)), |_| true);
    let serves_both = |it: &RelayId| {
        stores.iter().all(|&at| fleet.registry.stores[at as usize].relays.contains(it))
    };
    assert!(fleet.named().contains(&relay) && fleet.named().iter().all(serves_both));
}

#[test]
fn no_relay_is_named_for_stores_that_are_down_or_come_back_for_a_moment_or_have_stolen_agents() {
    let mut fleet = small();
    let (_, stores) = fleet.relay_of_two();
    let is_theirs = |n| stores.contains(&(n / STORE));
    fleet.run(3 * PERIOD, is_theirs, |n| !is_theirs(n));
    (0..3).for_each(|_| fleet.check_in((0..10 * STORE).filter(|&n| is_theirs(n)), Kind::Extra));
    for _ in 0..6 {
        fleet.run(PERIOD / 2, is_theirs, |n| !is_theirs(n));
        assert_eq!(fleet.named(), []);
    }
    fleet.silences.confirm_down(|_| true);
    fleet.run(3 * PERIOD, is_theirs, |n| !is_theirs(n) || n % STORE < 5);
    assert_eq!(fleet.named(), []);
    fleet.run(3 * PERIOD, |n| n % STORE < 8, |_| true);
    assert_eq!(fleet.named(), []);
}

#[test]
fn no_honest_relay_is_named_for_what_the_top_layer_or_the_queriers_own_link_explains() {
    for (paths, share) in [(1, 0.2), (3, 0.7), (3, 1.0)] {
        let mut fleet = Fleet::new(300, 400, paths);
        let tops = fleet.registry.serving().filter(|it| it.1.parents.is_empty());
        let mut hostile = Vec::from_iter(tops.map(|it| it.0));
        hostile.truncate((hostile.len() as f64 * share).ceil() as usize);
        let dark = fleet.behind(&hostile);
        assert!(dark.len() >= 2, "{} stores", dark.len());
        fleet.run(2 * PERIOD, |n| dark.contains(&(n / STORE)), |_| true);
        assert!(fleet.named().iter().all(|it| hostile.contains(it)), "{:?}", fleet.named());
        assert!(paths > 1 || fleet.named() == hostile);
    }
}

#[test]
fn every_relay_that_owns_two_stores_of_a_hidden_fifth_is_named_in_a_large_fleet() {
    let mut fleet = Fleet::new(2100, 3000, 3);
    let stores = fleet.registry.stores.iter().step_by(6);
    let hostile = Vec::from_iter(stores.flat_map(|it| it.relays.clone()));
    let dark = fleet.behind(&hostile);
    fleet.run(2 * PERIOD, |n| dark.binary_search(&(n / STORE)).is_ok(), |_| true);
    let mut paths = Vec::from_iter(
        dark.iter().flat_map(|&it| fleet.registry.stores[it as usize].relays.clone()),
    );
    paths.sort_unstable();
    let owners = paths.chunk_by(|a, b| a == b).filter(|it| it.len() >= 2).map(|it| it[0]);
    assert!(fleet.named().len() > 50);
    assert_eq!(fleet.named(), Vec::from_iter(owners));
}

#[test]
fn the_new_relays_of_cut_off_stores_are_not_named_before_the_agents_can_have_followed() {
    let mut fleet = Fleet::new(100, 150, 3);
    let (_, stores) = fleet.relay_of_two();
    let is_theirs = |n| stores.contains(&(n / STORE));
    fleet.run(2 * PERIOD, is_theirs, |_| true);
    let relays = fleet.registry.lowest_relays().split_off(100)[..3].to_vec();
    stores.iter().for_each(|&at| fleet.registry.stores[at as usize].relays = relays.clone());
    for _ in 0..PERIOD / 2 {
        fleet.run(2, is_theirs, |_| true);
        assert_eq!(fleet.named(), []);
    }
}

/// A relay can push a store onto a backup link, by flooding its usual one.
#[test]
fn hidden_hosts_of_a_store_that_calls_from_a_new_address_by_night_are_not_away() {
    let off = Vec::from_iter((8..STORE).map(AgentId));
    for hidden in [2, 8] {
        let mut fleet = small();
        fleet.now_s += PERIOD;
        fleet.sweep(|n| n < hidden || (8..STORE).contains(&n));
        fleet.review(&off);
        fleet.now_s += 1;
        let agents = (0..8).map(|n| (AgentId(n), Kind::Outside)).collect();
        fleet.check_ins.merge(fleet.now_s, &Batch { at_s: fleet.now_s, agents });
        fleet.review(&off);
        assert_eq!(fleet.hosts(State::CutOff), Vec::from_iter(0..hidden));
    }
}

#[test]
fn no_relay_is_named_for_laptops_that_call_from_outside_while_their_stores_are_dark() {
    let mut fleet = Fleet::new(100, 150, 3);
    let (_, stores) = fleet.relay_of_two();
    let is_theirs = |n| stores.contains(&(n / STORE));
    for _ in 0..4 {
        fleet.run(PERIOD / 2, is_theirs, |n| !is_theirs(n));
        fleet.check_in((0..100 * STORE).filter(|&n| is_theirs(n) && n % STORE < 12), Kind::Outside);
        assert_eq!(fleet.named(), []);
    }
}

#[test]
fn no_relay_is_named_for_stores_that_are_slow_to_return_when_the_layer_above_lets_them() {
    let mut fleet = Fleet::new(100, 150, 3);
    fleet.run(2 * PERIOD, |_| true, |_| true);
    for _ in 0..5 {
        fleet.run(2, |n| (n / STORE).is_multiple_of(3), |_| true);
        assert_eq!(fleet.named(), []);
    }
    fleet.run(PERIOD, |n| (n / STORE).is_multiple_of(3), |_| true);
    assert_ne!(fleet.named(), []);
}

#[test]
fn no_relay_is_named_for_stores_that_lost_power_while_the_layer_above_cut_them_off() {
    let mut fleet = Fleet::new(100, 150, 3);
    let (_, stores) = fleet.relay_of_two();
    let is_theirs = |n| stores.contains(&(n / STORE));
    fleet.run(2 * PERIOD, |_| true, |_| true);
    for _ in 0..3 * PERIOD / 2 {
        fleet.run(2, is_theirs, |n| !is_theirs(n));
        assert_eq!(fleet.named(), []);
    }
}

/// With few neighbours, chance alone can make them punctual and a hidden host late.
#[test]
fn relays_that_let_some_check_ins_through_make_few_hidden_hosts_of_tiny_stores_away() {
    for (running, at_most) in [(2, 30), (4, 20), (8, 10)] {
        let off = (0..200 * STORE).filter(|n| n % STORE >= running).map(AgentId);
        let (off, mut most) = (Vec::from_iter(off), 0);
        for share in [0.05, 0.1, 0.2, 0.3] {
            let (mut fleet, mut rng) = (Fleet::new(200, 12, 3), StdRng::seed_from_u64(2));
            fleet.off = off.clone();
            for _ in 0..10 {
                let is_silent = |n| n % STORE >= running / 2;
                fleet.run(PERIOD, is_silent, |n| n % STORE < running && rng.random_bool(share));
                most = most.max(fleet.hosts(State::Away).len());
            }
        }
        println!("{running} running in each: {most} of {}", 100 * running);
        assert!(most <= at_most);
    }
}

#[test]
fn a_host_that_dies_after_the_clock_is_set_back_is_not_taken_to_be_cut_off() {
    let mut fleet = Fleet::new(2, 3, 3);
    fleet.now_s -= 3600;
    fleet.check_ins.turn_back(fleet.now_s, 3600);
    fleet.run(10, |n| n == 0, |_| false);
    assert_eq!([fleet.hosts(State::Unheard), fleet.hosts(State::CutOff)], [vec![0], vec![]]);
}

#[test]
fn an_agent_of_another_release_is_cut_off_only_while_it_checks_in() {
    let mut fleet = small();
    fleet.run(2, |n| n < 5, |_| false);
    fleet.check_in(0..5, Kind::Outside);
    for (later_s, cut_off) in [(3 * PERIOD, vec![]), (0, vec![0, 1])] {
        let period = tallyproof_presence::Period(PERIOD);
        fleet.silences.keep_cut_off(fleet.now_s + later_s, period, |it| it.0 < 2);
        assert_eq!(fleet.hosts(State::CutOff), cut_off);
    }
}
