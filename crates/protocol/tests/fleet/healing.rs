//! Extra paths round relays that stay down, and what is said of those relays.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::{Outbox, wire::Kind};
use tallyproof_registry::{Edit, ExtraPath, RelayId, StoreId};
use tallyproof_sketch::{Answer, Status};

use crate::world::{World, assert_exactly, ms, port};

const HOSTS: usize = 360;

/// 30 relays make two layers, and 200 make three.
pub fn watched(relays: usize, seed: u64) -> World {
    let mut world = World::with_stores(HOSTS, 24, relays, 3, seed);
    world.watch();
    run(&mut world, 6);
    world
}

pub fn in_layer(world: &World, layer: u8) -> Vec<RelayId> {
    world.registry.placed().filter(|it| it.1.layer == layer).map(|it| it.0).collect()
}

pub fn ping(world: &mut World, times: usize) {
    for _ in 0..times {
        let mut out = Outbox::default();
        world.querier.ping(&mut out);
        world.send(0, &mut out);
        world.pass(ms(100));
    }
}

/// Pings and heals as the service does, and asks once a second. Returns the answers that come.
pub fn run(world: &mut World, seconds: u64) -> Vec<Answer> {
    for _ in 0..seconds {
        world.submit("true");
        ping(world, 10);
        let pulses = world.querier.pulses();
        let wanted = pulses.map(|it| world.registry.wanted_extra_paths(&it, |_| false));
        if let Some(wanted) = wanted.filter(|it| *it != world.registry.extra_paths) {
            world.amend(&[Edit::SetExtraPaths(wanted)]);
        }
    }
    std::mem::take(&mut world.replies).into_values().flatten().collect()
}

fn named(answers: &[Answer]) -> BTreeSet<&str> {
    answers.iter().flat_map(|it| &it.named_relays).map(|it| &*it.relay).collect()
}

fn assert_whole_at_last(answers: &[Answer]) {
    assert_exactly(answers.last().unwrap(), HOSTS as u64);
}

#[test]
fn a_dead_layer_is_gone_round_until_it_returns_and_no_relay_is_named() {
    for (relays, layer) in [(30, 0), (200, 0), (200, 1), (30, 1)] {
        let mut world = watched(relays, 1);
        world.kill(&in_layer(&world, layer));
        let mut answers = run(&mut world, 25);
        assert!(answers.iter().any(|it| it.status != Status::Verified));
        assert_whole_at_last(&answers);

        world.heal();
        answers.extend(run(&mut world, 45));
        assert_whole_at_last(&answers);
        assert_eq!(world.registry.extra_paths, BTreeSet::new(), "layer {layer} of {relays}");
        assert_eq!(named(&answers), BTreeSet::new(), "layer {layer} of {relays}");
    }
}

/// The top relays are down for 10 s in every 40.
#[test]
fn relays_that_keep_failing_keep_their_extra_paths_and_cost_few_versions_of_the_registry() {
    let mut world = watched(30, 1);
    let mut versions = Vec::new();
    for _ in 0..4 {
        world.kill(&in_layer(&world, 0));
        run(&mut world, 10);
        world.heal();
        run(&mut world, 30);
        versions.push(world.registry.version);
    }
    assert_eq!(versions[1], versions[3], "the paths came and went: {versions:?}");
    ping(&mut world, 6000);
    assert_whole_at_last(&run(&mut world, 5));
    assert_eq!(world.registry.extra_paths, BTreeSet::new());
}

#[test]
fn dead_top_relays_are_gone_round_within_two_seconds_only_if_no_route_is_left() {
    for spared in [0, 1] {
        let mut world = watched(30, 1);
        world.kill(&in_layer(&world, 0)[spared..]);
        run(&mut world, 2);
        assert_eq!(world.registry.extra_paths.is_empty(), spared > 0);
    }
}

#[test]
fn relays_that_die_for_a_moment_or_for_long_are_not_named() {
    let mut world = watched(200, 2);
    for (first, seconds) in [1, 2, 3, 5, 8, 25].into_iter().enumerate() {
        let mut dead = Vec::from_iter((0..200).map(RelayId).skip(first).step_by(10));
        dead.extend(world.store_relays(first));
        world.kill(&dead);
        let mut answers = run(&mut world, seconds);
        if seconds > 20 {
            assert_whole_at_last(&answers);
        }
        world.heal();
        answers.extend(run(&mut world, 8));
        assert_eq!(named(&answers), BTreeSet::new(), "dead for {seconds} s");
    }
}

#[test]
fn a_dropper_is_named_even_if_it_keeps_pausing_its_pongs() {
    for pause in [0, 2, 7] {
        let mut world = watched(30, 3);
        let (dropper, mut answers) = (world.store_relays(0)[0], Vec::new());
        for _ in 0..8 {
            world.kill(&[dropper]);
            answers.extend(run(&mut world, pause));
            world.heal();
            world.corrupt(&[dropper], |_, _| None);
            answers.extend(run(&mut world, 1 + pause));
        }
        assert_eq!(named(&answers), [&*format!("r{}", dropper.0)].into(), "pauses of {pause} s");
    }
}

/// Each has silenced the honest relays beside it, and so owns every path that is left.
#[test]
fn a_dropper_that_silences_its_neighbours_is_gone_round_and_gains_no_place() {
    for is_top in [true, false] {
        let mut world = watched(30, 4);
        let before = world.registry.clone();
        let relays = if is_top { in_layer(&world, 0) } else { world.store_relays(0) };
        world.corrupt(&relays[..1], |_, _| None);
        world.kill(&relays[1..]);
        assert_whole_at_last(&run(&mut world, 25));
        assert!(world.registry.relays == before.relays && world.registry.stores == before.stores);
        let leads_to_it =
            |it: &ExtraPath| matches!(it, ExtraPath::Store(_, to) if *to == relays[0]);
        assert!(!world.registry.extra_paths.iter().any(leads_to_it));
    }
}

#[test]
fn a_querier_that_no_relay_answers_changes_no_path() {
    let mut world = watched(30, 5);
    world.kill(&world.store_relays(0));
    run(&mut world, 20);
    let before = world.registry.version;
    assert_eq!(world.registry.paths_of(StoreId(0)).len(), 5);
    world.drop_if(|sent| sent.from == 0);
    run(&mut world, 20);
    assert_eq!(world.registry.version, before);
}

#[test]
fn a_relay_whose_parents_are_dead_is_told_of_a_new_version() {
    let mut world = watched(30, 6);
    let ports = Vec::from_iter(in_layer(&world, 0).into_iter().map(port));
    world.drop_if(move |sent| ports.contains(&sent.to()));
    run(&mut world, 1);
    let (mut out, next) = (Outbox::default(), world.registry.version + 1);
    world.querier.announce(next, &mut out);
    world.send(0, &mut out);
    world.wait(1);
    let told = world.relays.iter().filter(|it| it.wanted_version() == Some(next));
    assert_eq!(told.count(), in_layer(&world, 1).len());
}

#[test]
fn hosts_whose_relays_all_die_know_it_within_25_s_and_no_others_hurry() {
    let mut world = World::with_stores(HOSTS, 24, 200, 3, 7);
    world.watch();
    world.warm_up();
    world.kill(&[&world.store_relays(0)[..], &world.store_relays(1)[..1]].concat());
    world.wait(25);
    let stranded = (0..HOSTS).filter(|&n| world.agents[n].is_stranded());
    assert!(stranded.eq((0..HOSTS).step_by(24)));
    world.wait(120);
    assert_eq!([2000, 2_000_000].map(|hosts| world.agents[1].lacks_relays(hosts)), [true, false]);
}

#[test]
fn a_reason_names_what_kept_the_hosts_from_being_heard() {
    type Fault = fn(&mut World);
    let faults: [(Fault, &str); 6] = [
        (|it| it.kill(&in_layer(it, 0)), "their top relays do not answer"),
        (|it| it.kill(&in_layer(it, 1)[4..]), "their relays are down"),
        (|it| it.drop_if(|sent| sent.from == 0), "it is cut off"),
        (lose_most_at_the_querier, "losing most of its pings"),
        (|it| it.unplug(|n| n % 24 < 6), "6 whole stores"),
        (unplug_stores_beside_a_dead_top_relay, "6 whole stores"),
    ];
    for (seed, (fault, cause)) in (10..).zip(faults) {
        let mut world = watched(30, seed);
        ping(&mut world, 40);
        fault(&mut world);
        let ticket = world.submit("true").unwrap();
        ping(&mut world, 40);
        let reason = world.replies[&ticket].clone().unwrap().reason.unwrap_or_default();
        assert!(reason.contains(cause), "{reason:?} lacks {cause:?}");
    }
}

#[test]
fn a_store_is_not_blamed_while_its_hosts_have_yet_to_learn_of_its_extra_paths() {
    let mut world = watched(30, 8);
    let old = Vec::from_iter(world.agents.iter().map(|it| it.credentials().clone()));
    world.kill(&world.store_relays(0));
    run(&mut world, 15);
    world.agents.iter_mut().zip(old).for_each(|(agent, old)| agent.update(old));
    let reason = run(&mut world, 6).pop().unwrap().reason.unwrap();
    assert!(reason.contains("their relays are down"), "{reason}");
}

/// As on a full link, the large datagrams fare worst. At an even 70%, answers are still verified.
fn lose_most_at_the_querier(world: &mut World) {
    let mut rng = StdRng::seed_from_u64(0);
    world.drop_if(move |sent| {
        let loss = if sent.frame().kind == Kind::FromChild { 0.97 } else { 0.6 };
        (sent.from == 0 || sent.to() == 0) && rng.random_bool(loss)
    });
}

fn unplug_stores_beside_a_dead_top_relay(world: &mut World) {
    world.kill(&in_layer(world, 0)[..1]);
    world.unplug(|n| n % 24 < 6);
}
