//! What may and may not make a querier forget that a host has matched.

use std::sync::Arc;

use tallyproof_protocol::{Prompt, Topology};
use tallyproof_registry::{AgentId, Bytes, Edit};
use tallyproof_sketch::{Answer, AskOptions, ListVersion, Status};

use crate::world::{World, assert_exactly, key, ms};

const QUESTION: &str = "n < 20";

fn ask(world: &mut World, options: &AskOptions) -> Answer {
    world.put(Prompt::new(QUESTION, options.clone()))
}

fn over(since_s: u32) -> AskOptions {
    AskOptions { since_s: Some(since_s), ..AskOptions::default() }
}

fn with_list(version: u8) -> AskOptions {
    let list =
        ListVersion { name: "bad".into(), version: version.into(), digest: Bytes([version; 16]) };
    AskOptions { lists: vec![list], ..AskOptions::default() }
}

fn assert_all_are_missed(answer: &Answer) {
    assert_eq!((answer.status, answer.silent_hosts_count), (Status::Suspect, Some(20)));
}

#[test]
fn a_no_cures_only_the_period_and_the_lists_that_it_answered() {
    for [first, second, third] in [[86_400, 3600, 600].map(over), [1, 2, 3].map(with_list)] {
        let mut world = World::new(2400, 12, 3, 1);
        assert_exactly(&ask(&mut world, &first), 20);
        world.set_fact(0..20, 99);
        assert_exactly(&ask(&mut world, &second), 0);

        // One that has said no since is no earlier match of what follows.
        world.unplug(|n| n == 0);
        for later in [&second, &third] {
            let answer = ask(&mut world, later);
            assert_eq!((answer.status, answer.silent_hosts_count), (Status::Verified, Some(0)));
        }
        world.unplug(|n| n < 20);
        assert_eq!(ask(&mut world, &second).status, Status::Verified);
        assert_all_are_missed(&ask(&mut world, &first));
    }
}

#[test]
fn a_silent_match_is_still_listed_under_the_next_version_of_a_list() {
    let mut world = World::new(2400, 12, 3, 2);
    assert_exactly(&ask(&mut world, &with_list(1)), 20);
    world.unplug(|n| n == 0);
    for version in [2, 3] {
        assert_eq!(ask(&mut world, &with_list(version)).silent_hosts, ["h0"]);
    }
}

#[test]
fn matches_are_remembered_under_the_names_that_they_have_now() {
    for learns_from_answers in [false, true] {
        let mut world = World::new(2400, 12, 3, 3);
        assert_exactly(&world.ask(QUESTION), 20);
        let saved = world.evidence.take().unwrap().statement;
        let registry = world.querier.topology().registry.clone();
        let rename = |n: u32| {
            let old = registry.agents[n as usize].clone();
            let (host, store) =
                (format!("till{n}"), registry.stores[old.store.index()].name.clone());
            [
                Edit::RemoveAgent(AgentId(n)),
                Edit::AddAgent { host, store, region: old.region, key: old.key },
            ]
        };
        // Nothing runs under the new names.
        let amendment = registry.amendment(&Vec::from_iter((0..20).flat_map(rename)));
        Arc::make_mut(&mut world.registry).amend(amendment);
        world.querier.set_topology(Topology::new(&key(0), world.registry.clone(), None).into());
        if learns_from_answers {
            world.restart_querier(9);
            world.querier.learn_from(0, &saved);
        }
        for _ in 0..2 {
            let answer = world.ask(QUESTION);
            assert_all_are_missed(&answer);
            assert!(answer.silent_hosts.iter().all(|it| it.starts_with("till")));
        }
    }
}

#[test]
fn asking_before_the_saved_matches_are_read_loses_none_of_them() {
    let mut world = World::new(2400, 12, 3, 4);
    assert_exactly(&world.ask("n < 40"), 40);
    let saved = world.querier.earlier_matches().clone();
    world.restart_querier(9);
    world.unplug(|n| n < 20);
    assert_eq!(world.ask("n < 40").count, Some(20));
    world.querier.restore_matches(saved);
    assert_all_are_missed(&world.ask("n < 40"));
}

#[test]
fn the_noes_of_a_sweep_that_ends_last_cure_no_match_of_a_later_one() {
    let mut world = World::new(2400, 12, 3, 5);
    world.warm_up();
    world.set_fact(0..20, 99);
    // A small count waits longer for this host than a large one does.
    world.unplug(|n| n == 500);
    let earlier = world.submit(QUESTION).unwrap();
    world.pass(ms(300));
    world.set_fact(0..20, 1);
    assert_eq!(world.ask(QUESTION).count, Some(20));
    assert!(!world.replies.contains_key(&earlier));
    assert_eq!(world.answer(earlier, |_| {}).count, Some(0));
    world.unplug(|n| n < 20);
    assert_all_are_missed(&world.ask(QUESTION));
}

#[test]
fn a_no_that_may_be_another_machines_cures_nothing() {
    let mut world = World::new(2400, 12, 3, 6);
    assert_exactly(&world.ask(QUESTION), 20);
    world.querier.set_doubted((0..20).map(AgentId).collect());
    world.set_fact(0..20, 99);
    world.ask(QUESTION);
    world.unplug(|n| n < 20);
    assert_all_are_missed(&world.ask(QUESTION));
}

#[test]
fn hosts_that_are_cured_while_a_list_stays_are_cured_for_its_earlier_versions_too() {
    let mut world = World::new(2400, 12, 3, 7);
    (1..3).for_each(|version| assert_exactly(&ask(&mut world, &with_list(version)), 20));
    world.set_fact(0..20, 99);
    assert_exactly(&ask(&mut world, &with_list(2)), 0);
    world.unplug(|n| n < 20);
    for version in [2, 3] {
        assert_eq!(ask(&mut world, &with_list(version)).status, Status::Verified);
    }
}

#[test]
fn a_no_to_a_list_that_a_host_never_matched_cures_no_other_version() {
    let mut world = World::new(2400, 12, 3, 8);
    assert_exactly(&ask(&mut world, &with_list(1)), 20);
    world.set_fact(0..20, 99);
    world.querier.set_doubted((0..20).map(AgentId).collect());
    ask(&mut world, &with_list(2));
    world.querier.set_doubted([].into());
    assert_exactly(&ask(&mut world, &with_list(2)), 0);
    world.unplug(|n| n < 20);
    assert_all_are_missed(&ask(&mut world, &with_list(1)));
}

#[test]
fn an_old_no_over_one_period_hides_no_newer_match_over_another() {
    let mut world = World::new(2400, 12, 3, 9);
    for (since_s, fact, count) in [(86_400, 1, 20), (3600, 99, 0), (600, 1, 20)] {
        world.set_fact(0..20, fact);
        assert_exactly(&ask(&mut world, &over(since_s)), count);
    }
    world.unplug(|n| n < 20);
    assert_all_are_missed(&ask(&mut world, &over(3600)));
}

#[test]
fn an_outbreak_that_is_cured_step_by_step_ends_verified() {
    assert_verified_after_a_cure_in_steps_of(10);
}

/// See journal/bugs/r3-new-slow-cure-ends-suspect.md.
#[test]
#[should_panic(expected = "have gone silent together")]
fn so_does_one_that_is_cured_two_hosts_at_a_time() {
    assert_verified_after_a_cure_in_steps_of(2);
}

/// Four of its hundred matches have crashed, and eleven other hosts.
fn assert_verified_after_a_cure_in_steps_of(hosts: usize) {
    let mut world = World::with_stores(1000, 50, 12, 3, 9);
    world.loss = 0.0;
    world.time("n < 100", 100);
    world.unplug(|n| (96..111).contains(&n));
    world.time("n < 100", 96);
    for cured in (hosts..96).step_by(hosts).chain([96]) {
        world.set_fact(0..cured, 1000);
        world.ask("n < 100");
    }
    world.time("n < 100", 0);
}
