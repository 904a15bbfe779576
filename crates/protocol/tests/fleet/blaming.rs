//! Which relays are named without proof, and which must not be.

use std::collections::BTreeSet;

use tallyproof_protocol::wire::FromAgent;
use tallyproof_sketch::Status;

use crate::world::{STORES, World, assert_exactly, port};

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
fn a_relay_is_not_named_for_a_few_stolen_agents_that_claim_a_match_and_ignore_it() {
    let mut world = World::with_stores(10_000, 1000, 3000, 3, 1);
    let stolen = [0, 1000, 2000].map(|n| world.agent_port(n));
    let relay = port(world.store_relays(0)[0]);
    world.drop_if(move |sent| stolen.contains(&sent.from) && sent.to() == relay);
    for _ in 0..20 {
        assert_eq!(world.ask("n == 0 || n == 1000 || n == 2000").named_relays, []);
    }
}

#[test]
fn the_hosts_of_an_outbreak_that_relays_withhold_are_listed_in_the_first_query() {
    let mut world = World::with_stores(6000, 300, 900, 3, 71);
    for (stores, matches) in [(1, 5), (1, 20), (10, 10)] {
        let question = format!("n % 300 < {stores} && n < {}", 300 * matches);
        (0..stores).for_each(|store| world.withhold(&world.store_relays(store)));
        let answer = world.ask(&question);
        // A store that loses power after its receipts looks the same, so no relay is named.
        assert_eq!((answer.status, answer.named_relays), (Status::Suspect, vec![]));
        let withheld = (0..300 * matches).filter(|n| n % 300 < stores).map(|n| format!("h{n}"));
        assert_eq!(BTreeSet::from_iter(answer.withheld_hosts), withheld.collect());

        world.heal();
        let answer = world.ask(&question);
        assert_exactly(&answer, (stores * matches) as u64);
        assert_eq!(answer.named_relays, []);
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

/// Every store's relays are slow, and then one dies.
#[test]
fn no_relay_is_named_for_a_stall_while_the_whole_fleet_is_late() {
    let mut world = World::new(120, 40, 3, 73);
    world.warm_up();
    let lowest: BTreeSet<_> = (0..STORES).flat_map(|it| world.store_relays(it)).map(port).collect();
    world.hold_back(move |port| lowest.contains(&port), 500);
    (0..8).for_each(|_| assert_eq!(world.ask("n < 0").named_relays, []));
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

/// Each relay serves one store, so nothing else speaks for the relays of `s0`.
#[test]
fn a_silent_store_is_listed_and_names_no_relay() {
    let mut world = World::with_stores(1200, 60, 400, 3, 75);
    assert_exactly(&world.ask("n == 1"), 1);
    world.unplug(|n| n % 60 == 0);
    for _ in 0..8 {
        let answer = world.ask("n == 1");
        assert_eq!((answer.unheard_stores, answer.named_relays), (vec!["s0".into()], vec![]));
        world.wait(1);
    }
    assert_eq!(world.querier.health().named_relays, []);
}
