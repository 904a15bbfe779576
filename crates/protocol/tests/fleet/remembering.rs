//! What may and may not make a querier forget that a host has matched.

use std::sync::Arc;

use tallyproof_protocol::wire::{FromAgent, Kind};
use tallyproof_protocol::{Agent, Prompt, Topology};
use tallyproof_registry::{AgentId, Bytes, Edit, RelayViews};
use tallyproof_sketch::{Answer, AskOptions, ListVersion, Status};

use crate::{
    direct::is_direct,
    world::{World, assert_exactly, key, ms},
};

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

/// Only the querier is told.
fn rename_the_matches(world: &mut World) {
    let registry = world.querier.topology().registry.clone();
    let rename = |n: u32| {
        let old = registry.agents[n as usize].clone();
        let (host, store) = (format!("till{n}"), registry.stores[old.store.index()].name.clone());
        [
            Edit::RemoveAgent(AgentId(n)),
            Edit::AddAgent { host, store, region: old.region, key: old.key },
        ]
    };
    let amendment = registry.amendment(&Vec::from_iter((0..20).flat_map(rename)));
    Arc::make_mut(&mut world.registry).amend(amendment);
    world.querier.set_topology(Topology::new(&key(0), world.registry.clone(), None).into());
}

fn run_under_new_names(world: &mut World) {
    let first = world.registry.agents.len();
    rename_the_matches(world);
    let views = RelayViews::new(&world.registry);
    world.relays.iter_mut().for_each(|it| it.update(views.of(it.view().relay)));
    for n in 0..20 {
        let credentials = world.registry.credentials(&key(0), AgentId((first + n) as u32));
        let (own, host) = (key(world.agent_port(n)), world.agents[n].host().clone());
        world.agents[n] = Agent::new(own, credentials, host, <_>::default(), n as u64, world.now);
    }
    world.wait(10);
}

#[derive(PartialEq)]
enum Says {
    Yes,
    No,
    NoInDoubt,
}

/// The matches give these answers, and then fall silent. They are renamed at each step in turn.
fn assert_a_renaming_changes_nothing(
    answers: &[(AskOptions, Says)],
    last: &AskOptions,
    status: Status,
) {
    for renamed_after in 0..answers.len() {
        let mut world = World::new(2400, 12, 3, 10);
        world.loss = 0.0;
        for (step, (options, says)) in answers.iter().enumerate() {
            world.set_fact(0..20, if *says == Says::Yes { 1 } else { 99 });
            let doubted = (0..20).chain(2400..2420).filter(|_| *says == Says::NoInDoubt);
            world.querier.set_doubted(doubted.map(AgentId).collect());
            assert_eq!(ask(&mut world, options).silent_hosts_count, Some(0));
            if step == renamed_after {
                run_under_new_names(&mut world);
            }
        }
        world.unplug(|n| n < 20);
        for _ in 0..2 {
            assert_eq!(ask(&mut world, last).status, status, "renamed after step {renamed_after}");
        }
    }
}

#[test]
fn a_no_on_other_terms_outlasts_a_renaming() {
    let answers = [(over(86_400), Says::Yes), (over(3600), Says::No)];
    assert_a_renaming_changes_nothing(&answers, &over(3600), Status::Verified);
}

#[test]
fn it_still_ends_with_the_hosts_next_match() {
    let answers = [(over(86_400), Says::Yes), (over(3600), Says::No), (over(600), Says::Yes)];
    assert_a_renaming_changes_nothing(&answers, &over(3600), Status::Suspect);
}

#[test]
fn a_renamed_hosts_no_cures_no_list_but_one_that_it_matched() {
    let answers = [(1, Says::Yes), (2, Says::NoInDoubt), (1, Says::NoInDoubt), (2, Says::No)];
    let answers = answers.map(|(version, says)| (with_list(version), says));
    assert_a_renaming_changes_nothing(&answers, &with_list(1), Status::Suspect);
}

#[test]
fn a_renamed_host_is_cured_for_a_lists_earlier_versions_too() {
    let answers = [(1, Says::Yes), (2, Says::Yes), (2, Says::No)];
    let answers = answers.map(|(version, says)| (with_list(version), says));
    assert_a_renaming_changes_nothing(&answers, &with_list(1), Status::Verified);
}

#[test]
fn matches_are_remembered_under_the_names_that_they_have_now() {
    for learns_from_answers in [false, true] {
        let mut world = World::new(2400, 12, 3, 3);
        assert_exactly(&world.ask(QUESTION), 20);
        let saved = world.evidence.take().unwrap().statement;
        // Nothing runs under the new names.
        rename_the_matches(&mut world);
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

#[test]
fn so_does_one_that_is_cured_one_or_two_hosts_at_a_time() {
    [1, 2].into_iter().for_each(assert_verified_after_a_cure_in_steps_of);
}

/// Four of its hundred matches have crashed, and eleven other hosts.
fn assert_verified_after_a_cure_in_steps_of(hosts: usize) {
    let mut world = outbreak_of_a_hundred();
    world.unplug(|n| (96..111).contains(&n));
    world.time("n < 100", 96);
    for cured in (hosts..96).step_by(hosts).chain([96]) {
        world.set_fact(0..cured, 1000);
        world.time("n < 100", 96 - cured as u64);
    }
    assert_eq!(world.ask("n < 100").silent_hosts_count, Some(4));
}

fn outbreak_of_a_hundred() -> World {
    let mut world = World::with_stores(1000, 50, 12, 3, 9);
    world.loss = 0.0;
    world.time("n < 100", 100);
    world
}

/// They hide one more after every sixth step, so that chance explains the silent ones at any time.
#[test]
fn relays_cannot_have_hidden_matches_excused_one_by_one_during_a_slow_cure() {
    let mut world = outbreak_of_a_hundred();
    for step in 0..=48 {
        let first_hidden = 99 - step / 6;
        world.unplug(move |n| (first_hidden..107).contains(&n));
        world.set_fact(0..(2 * step).min(91), 1000);
        world.ask("n < 100");
    }
    let answer = world.ask("n < 100");
    assert_eq!((answer.status, answer.silent_hosts_count), (Status::Suspect, Some(9)));
}

/// An answer a minute after one of two matches has died in a sweep: before it could testify, or just after.
fn a_minute_after_a_match_died(has_testified: bool) -> Answer {
    a_minute_after_a_match_died_in(World::new(120, 3, 3, 1), has_testified)
}

fn a_minute_after_a_match_died_in(mut world: World, has_testified: bool) -> Answer {
    world.loss = 0.0;
    let host = world.agent_port(0);
    world.drop_if(move |sent| {
        let is_witness = matches!(sent.message(Kind::FromAgent), Some(FromAgent::Witness { .. }));
        sent.from == host && is_witness && !has_testified
    });
    assert_eq!(world.ask("n < 2").status == Status::Verified, has_testified);
    world.unplug(|n| n == 0);
    world.wait(60);
    world.ask("n < 2")
}

#[test]
fn a_match_that_dies_in_a_sweep_stays_listed_whether_or_not_it_has_testified() {
    let [early, late] = [false, true].map(a_minute_after_a_match_died);
    for answer in [&early, &late] {
        assert_eq!((answer.count, &answer.silent_hosts[..]), (Some(1), &["h0".to_owned()][..]));
    }
    assert_eq!(late.status, Status::Verified);
}

#[test]
fn a_match_that_dies_before_it_testifies_spoils_no_later_answer_where_the_direct_path_is_open() {
    let mut world = World::new(120, 3, 3, 1);
    world.open_direct_paths();
    let answer = a_minute_after_a_match_died_in(world, false);
    assert_eq!((answer.status, answer.count), (Status::Verified, Some(1)), "{:?}", answer.reason);
    assert_eq!(answer.silent_hosts, ["h0"]);
}

#[test]
fn a_match_whose_witness_was_withheld_stays_suspect_while_its_stores_direct_path_is_blocked() {
    let mut world = World::new(120, 3, 3, 1);
    world.open_direct_paths();
    let first = world.agent_port(0);
    world.drop_if(move |sent| {
        is_direct(sent) && sent.to() >= first && (sent.to() - first).is_multiple_of(12)
    });
    assert_eq!(a_minute_after_a_match_died_in(world, false).status, Status::Suspect);
}

/// With the direct path blocked, relays that withhold its witness and then hide it send the same bytes.
#[test]
// Known bug (degraded): journal/loosened-checks.md
#[should_panic(expected = "one dead host spoils every later answer")]
fn a_match_that_dies_between_its_receipt_and_its_witness_spoils_no_later_answer() {
    let status = a_minute_after_a_match_died(false).status;
    assert_eq!(status, Status::Verified, "one dead host spoils every later answer");
}
