//! Through which relays a sweep of several queries asks for its witnesses.

use std::collections::{BTreeMap, BTreeSet};

use tallyproof_protocol::wire::Request;

use crate::{
    batching::ask_together,
    direct,
    world::{BUDGET, World, assert_exactly, ms},
};

fn ask_six(world: &mut World) {
    let questions = Vec::from_iter((1..=6).map(|it| format!("n < {}", 40 * it)));
    let answers = ask_together(world, &questions);
    (1..).zip(&answers).for_each(|(it, answer)| assert_exactly(answer, 40 * it));
}

#[test]
fn a_slow_hosts_witness_is_left_to_one_relay_while_the_answers_wait_for_a_dead_host() {
    let mut world = World::with_stores(1200, 24, 12, 3, 1);
    let first = world.agent_port(0);
    let is_slow = move |port: usize| port >= first && (port - first).is_multiple_of(25);
    world.hold_back(is_slow, 250);
    world.unplug(|n| n == 1199);
    let asks = world.tap(move |sent| {
        let is_for_witness = matches!(sent.request(), Some(Request::Witness(_)));
        (is_for_witness && is_slow(sent.to())).then(|| (sent.to(), sent.from))
    });
    ask_six(&mut world);
    let mut askers = BTreeMap::<_, BTreeSet<_>>::new();
    asks.try_iter().for_each(|(host, relay)| _ = askers.entry(host).or_default().insert(relay));
    let shared = askers.values().filter(|it| it.len() > 1).count();
    assert!(askers.len() >= 10 && shared * 4 <= askers.len(), "{askers:?}");
}

#[test]
fn witnesses_that_a_primary_withholds_from_a_shared_sweep_come_through_the_other_relays() {
    let mut world = World::with_stores(1200, 24, 12, 3, 1);
    let primary = *world.primary_routes()[&0].last().unwrap();
    world.withhold(&[primary]);
    world.unplug(|n| n == 1199);
    ask_six(&mut world);
}

#[test]
fn the_overdue_witnesses_of_eight_queries_all_fit_on_the_path_with_no_relay() {
    let mut world = direct::fleet(5);
    let relays = BTreeSet::from_iter((0..60).flat_map(|store| world.store_relays(store)));
    world.withhold(&Vec::from_iter(relays));
    let questions = Vec::from_iter((0..8).map(|it| format!("n / 100 == {it}")));
    ask_together(&mut world, &questions).iter().for_each(|answer| assert_exactly(answer, 100));
}

#[test]
fn the_last_witnesses_of_a_small_count_are_fetched_though_other_queries_fill_that_path() {
    let mut world = direct::fleet(6);
    let relays = BTreeSet::from_iter((0..60).flat_map(|store| world.store_relays(store)));
    world.withhold(&Vec::from_iter(relays));
    let mut questions = Vec::from_iter((0..6).map(|it| format!("n % 6 == {it}")));
    questions.push("n >= 51 && n < 60".into());
    assert_exactly(&ask_together(&mut world, &questions)[6], 9);
}

/// Their store's line is so long that a question needs nearly all its time for the two trips.
#[test]
fn witnesses_that_were_requested_late_behind_many_other_questions_are_not_called_withheld() {
    let mut world = World::with_stores(3000, 60, 40, 3, 1);
    world.warm_up();
    let first = world.agent_port(0);
    world.delay = Box::new(move |port| match port.checked_sub(first) {
        Some(n) => ms(if n % 60 == 0 { 1500 } else { 300 }),
        None => ms(0),
    });
    (0..4).for_each(|_| _ = world.ask("n == 0"));
    world.time("n % 60 == 0 && n < 180", 3);
    for n in 1..=200 {
        world.submit(&format!("n % 60 == 0 && n < 180 && n != -{n}"));
        world.pass(ms(30));
    }
    world.pass(BUDGET);
    let reasons = world.replies.values().flatten().filter_map(|it| it.reason.as_ref());
    let blamed = Vec::from_iter(reasons.filter(|it| it.contains("no witness")));
    assert!(blamed.is_empty(), "{} such as {}", blamed.len(), blamed[0]);
}
