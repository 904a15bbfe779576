//! Which relays are named without proof, and which must not be.

use std::collections::BTreeSet;

use tallyproof_protocol::wire::FromAgent;
use tallyproof_sketch::{Answer, Status};

use crate::world::{STORES, World, assert_exactly, port};

fn named(answer: &Answer) -> BTreeSet<String> {
    answer.named_relays.iter().map(|it| it.relay.clone()).collect()
}

fn relays_of(world: &World, stores: impl Iterator<Item = usize>) -> BTreeSet<String> {
    stores.flat_map(|store| world.store_relays(store)).map(|it| format!("r{}", it.0)).collect()
}

/// As in a large fleet, few decoys pass through each relay, so a suspicion is seldom cleared.
#[test]
fn a_relay_is_not_named_for_one_host_that_has_no_link_to_it() {
    let mut world = World::with_stores(4000, 1000, 3000, 3, 70);
    let (host, relay) = (world.agent_port(0), port(world.store_relays(0)[0]));
    world.drop_if(move |sent| sent.from == host && sent.to() == relay);
    for _ in 0..20 {
        let answer = world.ask("n == 0");
        assert_exactly(&answer, 1);
        assert_eq!(answer.named_relays, []);
    }
}

#[test]
fn relays_that_withhold_an_outbreak_are_named_in_the_first_query_and_cleared_when_they_stop() {
    let mut world = World::with_stores(6000, 300, 900, 3, 71);
    for (stores, matches) in [(1, 5), (1, 20), (10, 10)] {
        let question = format!("n % 300 < {stores} && n < {}", 300 * matches);
        (0..stores).for_each(|store| world.withhold(&world.store_relays(store)));
        let answer = world.ask(&question);
        assert_eq!(
            (answer.status, named(&answer)),
            (Status::Suspect, relays_of(&world, 0..stores))
        );

        world.heal();
        assert_eq!(world.ask(&question).named_relays, []);
    }
}

#[test]
fn no_relay_is_named_for_witnesses_that_are_lost_all_over_the_fleet() {
    let mut world = World::with_stores(1200, 60, 150, 3, 72);
    world.warm_up();
    for n in (0..1200).filter(|n| n % 7 < 2) {
        let is_witness = |it: &_| matches!(it, FromAgent::Witness { .. });
        world.steal(n, move |_, message| (!is_witness(&message)).then_some(message));
    }
    let answer = world.ask("n % 60 < 10");
    assert_eq!((answer.status, answer.named_relays), (Status::Suspect, vec![]));
}

/// Every store's relays are slow, and then one is so slow that the querier never sees its replies.
#[test]
fn no_relay_is_named_for_a_stall_while_the_whole_fleet_is_late() {
    let mut world = World::new(120, 40, 3, 73);
    world.warm_up();
    let lowest: BTreeSet<_> = (0..STORES).flat_map(|it| world.store_relays(it)).map(port).collect();
    world.hold_back(move |port| lowest.contains(&port), 500);
    (0..8).for_each(|_| drop(world.ask("n < 0")));
    world.kill(&world.store_relays(0)[..1]);
    (0..4).for_each(|_| assert_eq!(world.ask("n < 0").named_relays, []));
}

#[test]
fn health_says_how_many_hosts_the_last_sweep_did_not_hear() {
    let mut world = World::new(1200, 12, 3, 74);
    world.switch_off(0..4);
    world.unplug(|n| n < 11);
    world.ask("n < 0");
    assert_eq!(world.querier.health().unheard_hosts, 7);
    world.heal();
    world.ask("n < 0");
    assert_eq!(world.querier.health().unheard_hosts, 0);
}
