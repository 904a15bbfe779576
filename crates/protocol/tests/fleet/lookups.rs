//! A question about a few hosts is put to just those, unless a sweep must judge it.

use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, Status};

use crate::{
    direct::{cut_off, is_direct, open_quickly},
    world::{World, assert_exactly, key, ms},
};

const HOSTS: usize = 600;

/// Twenty stores, which have just been swept. Host `n` is in store `n % 20`.
fn fleet() -> World {
    let mut world = World::with_stores(HOSTS, 20, 12, 3, 1);
    open_quickly(&mut world);
    (0..3).for_each(|_| assert_exactly(&world.ask("n < 0"), 0));
    world
}

fn was_looked_up(answer: &Answer) -> bool {
    answer.not_asked + answer.witnesses as u64 == HOSTS as u64
}

#[test]
fn a_question_about_a_few_hosts_is_answered_with_no_sweep_and_their_own_witnesses() {
    let mut world = fleet();
    let (sweeps, heard) = (world.sweeps.len(), world.querier.last_heard().swept_at);
    for (question, count, hosts) in [
        ("host == 'h7' && n == 7", 1, 1),
        ("host == 'h7' && n == 8", 0, 1),
        ("host in ['h1', 'h2', 'h23'] && n > 1", 2, 3),
    ] {
        let answer = world.ask(question);
        assert_exactly(&answer, count);
        assert!(was_looked_up(&answer) && answer.witnesses == hosts, "{answer:?}");
        assert!(answer.certain == Some(true));
        assert!(world.late.iter().any(|it| it.answer == answer.id && it.gap.is_none()));
    }
    assert_eq!(world.sweeps.len(), sweeps);
    assert!(world.querier.last_heard().swept_at >= heard);
    assert!(world.querier.last_heard().silent.is_empty());
}

#[test]
fn a_host_that_a_lookup_cannot_reach_is_asked_through_its_relays() {
    let mut world = fleet();
    world.drop_if(is_direct);
    let answer = world.ask("host == 'h7' && n == 7");
    assert_exactly(&answer, 1);
    assert!(!was_looked_up(&answer));
}

#[test]
fn a_lookup_gives_no_answer_while_any_of_its_hosts_is_silent() {
    let mut world = fleet();
    world.unplug(|n| n == 7);
    let answer = world.ask("host in ['h6', 'h7'] && n == 7");
    assert_eq!((answer.status, answer.interval), (Status::Suspect, Some([0, 1])));
    assert!(answer.unheard_hosts.contains(&"h7".into()));
}

/// The world fails on a second answer to one question.
#[test]
fn a_slow_host_is_looked_up_beside_a_sweep_and_its_question_gets_one_answer() {
    let mut world = fleet();
    let port = world.agent_port(7);
    world.delay = Box::new(move |from| ms(if from == port { 500 } else { 0 }));
    let (sweeps, ticket) = (world.sweeps.len(), world.submit("host == 'h7' && n == 7").unwrap());
    world.wait(6);
    let answer = world.replies[&ticket].as_ref().unwrap();
    assert_exactly(answer, 1);
    assert!(was_looked_up(answer) && world.sweeps.len() == sweeps + 1);
}

#[test]
fn lookups_stop_within_two_seconds_of_relays_hiding_a_fifth_even_if_they_release_it_later() {
    for is_released in [false, true] {
        let mut world = fleet();
        let (first, relays) = (world.agent_port(0), world.relay_ports());
        world.queue = Box::new(move |sent| {
            let is_hidden = sent.from.checked_sub(first).is_some_and(|n| n % 20 < 5);
            match is_hidden && relays.contains(&sent.to()) {
                true => is_released.then_some(ms(4000)),
                false => Some(ms(0)),
            }
        });
        world.wait(2);
        for _ in 0..4 {
            assert_eq!(world.ask("host == 'h19' && n > 0").status, Status::Suspect);
        }
    }
}

#[test]
fn a_flood_of_lookups_reaches_one_store_only_in_part_and_costs_no_sweep_its_hosts() {
    let mut world = fleet();
    world.loss = 0.0;
    let question = |n: usize| format!("host == 'h{n}' && n == {n}");
    let sweep = world.submit("n == 0").unwrap();
    // Host 0 comes last, so its lookups are more than a replay window ahead of that sweep.
    let hosts = (1..=200).chain([0; 10]);
    let tickets = Vec::from_iter(hosts.map(|n| (n, world.submit(&question(n)).unwrap())));
    world.wait(4);
    assert_exactly(world.replies[&sweep].as_ref().unwrap(), 1);
    let answers = Vec::from_iter(tickets.iter().map(|it| world.replies[&it.1].as_ref().unwrap()));
    answers.iter().for_each(|it| assert_exactly(it, 1));
    // Store 0 has ten of the first 200.
    assert_eq!(answers.iter().filter(|it| was_looked_up(it)).count(), 206);
}

#[test]
fn a_lookup_takes_no_word_from_a_run_that_has_lost_its_leave() {
    let mut world = fleet();
    let mut runs = vec![0; HOSTS];
    runs[AgentId(7).index()] = 99;
    world.querier.set_runs(runs.into());
    let answer = world.ask("host == 'h7' && n == 8");
    assert!(answer.status != Status::Verified && !was_looked_up(&answer), "{answer:?}");
}

#[test]
fn relays_that_hide_a_fifth_from_some_sweeps_get_no_lookups_by_letting_others_through() {
    let mut world = fleet();
    cut_off(&mut world, |store| store % 20 < 5);
    assert_eq!(world.ask("n < 0").status, Status::Suspect);
    world.heal();
    for is_trusted in [false, true] {
        assert_exactly(&world.ask("n < 0"), 0);
        assert_eq!(was_looked_up(&world.ask("host == 'h19' && n > 0")), is_trusted);
        world.wait(10);
    }
}

#[test]
fn a_question_about_much_of_a_tiny_fleet_is_swept() {
    let mut world = World::with_stores(12, 2, 6, 3, 1);
    open_quickly(&mut world);
    for question in ["n >= 0", "n >= 0", "store == 's0'"] {
        let sweeps = world.sweeps.len();
        assert_eq!(world.ask(question).status, Status::Verified);
        assert_eq!(world.sweeps.len(), sweeps + 1, "{question}");
    }
}

#[test]
fn a_host_is_looked_up_while_the_queue_has_no_room() {
    let mut world = fleet();
    let long = |n: usize| format!("'{}' == '' && n < 0", blake3::hash(&n.to_be_bytes()));
    assert!((0..10_000).any(|n| world.submit(&long(n)).is_none()));
    let answer = world.ask(&format!("host == 'h7' && !({})", long(0)));
    assert_exactly(&answer, 1);
    assert!(was_looked_up(&answer));
}

#[test]
fn a_fifth_that_is_late_but_in_time_for_its_answer_stops_no_lookups() {
    let mut world = fleet();
    let (first, began) = (world.agent_port(0), world.now);
    // Half of the stores trickle in over 2.6 s, so the sweep lacks a fifth for over 1.4 s.
    world.queue = Box::new(move |sent| {
        let late = sent.from.checked_sub(first).filter(|n| n % 20 < 10 && !is_direct(sent));
        Some(late.map_or(ms(0), |n| began + ms(n as u64 / 20 * 90) - sent.now))
    });
    assert_exactly(&world.ask("n < 0"), 0);
    world.heal();
    assert_exactly(&world.ask("n < 0"), 0);
    assert!(was_looked_up(&world.ask("host == 'h19' && n > 0")));
}

#[test]
fn a_run_without_leave_that_answers_only_a_lookup_is_reported() {
    let mut world = fleet();
    world.wait(1);
    world.loss = 0.0;
    world.agents[7].begin_run(world.now, 99);
    let sweeps = world.sweeps.len();
    world.submit("host == 'h7' && n == 8").unwrap();
    let mut strays = world.querier.take_strays();
    while strays.is_empty() && world.sweeps.len() == sweeps {
        world.tick();
        strays = world.querier.take_strays();
    }
    assert_eq!(Vec::from_iter(strays.into_keys()), [(AgentId(7), 99)]);
}

#[test]
fn a_host_that_no_sweep_has_asked_is_not_looked_up() {
    let mut world = fleet();
    world.loss = 0.0;
    let (store, key) = (world.registry.agents[0].store, key(world.agent_port(HOSTS)).public());
    let (before, mut registry) = (world.querier.topology(), (*world.registry).clone());
    registry.version += 1;
    let new = registry.add_agent(format!("h{HOSTS}"), "west".into(), store, key);
    world.registry = registry.into();
    world.amend(&[]);
    while !world.querier.direct_path(world.now, new).is_open() {
        world.tick();
    }
    // As if it had enrolled and knocked just after this sweep.
    let after = world.querier.topology();
    world.querier.set_topology(before);
    assert_exactly(&world.ask("n < 0"), 0);
    world.querier.set_topology(after);
    let sweeps = world.sweeps.len();
    assert_exactly(&world.ask("host == 'h7' && n < 0"), 0);
    assert_eq!(world.sweeps.len(), sweeps, "the last sweep no longer vouches");
    assert_exactly(&world.ask(&format!("host == 'h{HOSTS}' && n < 0")), 0);
    assert_eq!(world.sweeps.len(), sweeps + 1);
}
