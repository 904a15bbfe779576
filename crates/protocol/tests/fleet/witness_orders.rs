//! Through which relays a sweep of several queries asks for its witnesses.

use std::collections::{BTreeMap, BTreeSet};

use tallyproof_protocol::wire::Request;

use crate::{
    batching::ask_together,
    direct,
    world::{World, assert_exactly},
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
