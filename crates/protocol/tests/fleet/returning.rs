//! Hosts that come back after they were taken for dead.

use std::sync::Arc;

use tallyproof_protocol::{Node, Outbox};
use tallyproof_registry::AgentId;

use crate::world::{World, assert_exactly, ms};

/// One host in 20 is away. Those that match are 30 of them.
const QUESTION: &str = "n < 600 && n % 20 == 0";

fn with_away_hosts(seed: u64) -> World {
    let mut world = World::with_stores(3000, 61, 12, 3, seed);
    world.warm_up();
    world.unplug(|n| n % 20 == 0);
    world.querier.set_away(Arc::new((0..3000).step_by(20).map(AgentId).collect()));
    (0..3).for_each(|_| assert_eq!(world.ask("n < 0").away, 150));
    world.heal();
    world
}

/// The hosts that match are running, and lose all that they send for the next 200 ms.
fn return_with_bad_luck(world: &mut World) {
    world.heal();
    world.unplug(|n| n >= 600 && n % 20 == 0);
    let (first, until) = (world.agent_port(0), world.now + ms(200));
    world.drop_if(move |sent| {
        sent.now < until && sent.from.checked_sub(first).is_some_and(|n| n % 20 == 0)
    });
}

#[test]
fn an_away_host_that_has_checked_in_is_waited_for_by_the_next_question() {
    let mut world = with_away_hosts(1);
    (0..600).step_by(20).for_each(|n| world.querier.expect(world.now, AgentId(n)));
    return_with_bad_luck(&mut world);
    assert_exactly(&world.ask(QUESTION), 30);
}

#[test]
fn an_away_host_that_has_been_heard_is_waited_for_by_the_next_question() {
    let mut world = with_away_hosts(2);
    world.unplug(|n| n >= 600 && n % 20 == 0);
    world.loss = 0.0;
    assert_exactly(&world.ask(QUESTION), 30);
    world.wait(2);
    return_with_bad_luck(&mut world);
    assert_exactly(&world.ask(QUESTION), 30);
}

#[test]
fn while_matches_are_coming_back_the_interval_allows_for_those_that_are_still_away() {
    let mut world = with_away_hosts(3);
    world.unplug(|n| n < 60 && n % 20 == 0);
    world.loss = 0.0;
    for _ in 0..2 {
        let answer = world.ask(QUESTION);
        assert_eq!((answer.count, answer.interval), (Some(27), Some([27, 30])));
    }
}

#[test]
fn an_agent_is_told_when_its_key_is_used_from_another_address_and_a_newcomer_is_not() {
    let mut world = World::new(24, 3, 3, 4);
    world.loss = 0.0;
    world.wait(1);
    assert!(!world.agents[0].take_moved());

    // A copy of `h0` starts in the place of `h1`.
    world.agents[1] = world.new_agent(0);
    world.wait(2);
    assert_eq!([0, 1].map(|n| world.agents[n].take_moved()), [true, false]);

    // If the original missed that, it learns from the reply to its next hello.
    let (port, mut hellos) = (world.agent_port(0), Outbox::default());
    world.agents[0].wake(world.now + ms(600_000), &mut hellos);
    world.send(port, &mut hellos);
    world.wait(1);
    assert!(world.agents[0].take_moved());
}

/// Only the first order names all of a dark store's hosts, and too few are back for most probes to reply.
#[test]
fn a_store_that_is_partly_back_is_asked_in_full_although_its_first_order_is_lost() {
    for seed in 0..4 {
        let mut world = World::new(480, 12, 3, seed);
        world.warm_up();
        world.unplug(|n| n % 12 == 0);
        (0..3).for_each(|_| assert_eq!(world.ask("n < 0").unheard_count, 40));
        world.wait(3);
        world.heal();
        world.unplug(|n| n % 12 == 0 && n >= 216);
        let until = world.now + ms(20);
        world.drop_if(move |sent| sent.from == 0 && sent.now < until);
        assert_eq!(world.ask("n % 12 == 0").count, Some(18));
    }
}

/// `h0` and `h12` are all of their store.
#[test]
fn an_outage_of_its_store_does_not_use_up_the_wait_for_a_host_that_was_down() {
    for seed in 0..3 {
        let mut world = World::new(24, 12, 3, seed);
        world.warm_up();
        world.unplug(|n| n == 0);
        (0..3).for_each(|_| assert_eq!(world.ask("n < 0").unheard_count, 1));
        world.wait(3);
        world.heal();
        for (n, outage_ms) in [(0, 1600), (12, 1000)] {
            let (port, ends_at) = (world.agent_port(n), world.now + ms(outage_ms));
            world.drop_if(move |sent| sent.to() == port && sent.now < ends_at);
        }
        assert_exactly(&world.ask("n == 0"), 1);
    }
}

#[test]
// Known bug (degraded): journal/bugs/new-ten-thousand-fresh-seeds.md
#[should_panic(expected = "the store is back, and was not waited for")]
fn a_small_far_store_that_this_querier_has_never_heard_is_counted_as_soon_as_it_is_back() {
    let mut world = World::with_stores(240, 240, 12, 3, 1);
    world.loss = 0.0;
    world.unplug(|n| n == 0);
    (0..12).for_each(|_| assert_eq!(world.ask("n < 0").unheard_count, 1));
    world.heal();
    world.slow_down(0..1, 650);
    assert_eq!(world.ask("n < 0").unheard_count, 0, "the store is back, and was not waited for");
}

#[test]
fn a_slow_store_that_missed_a_few_sweeps_is_waited_for_again_once_it_has_replied() {
    let mut world = World::with_stores(2000, 100, 12, 3, 1);
    world.loss = 0.0;
    world.warm_up();
    world.unplug(|n| n % 100 == 7);
    (0..3).for_each(|_| _ = world.ask("true"));
    world.heal();
    let first = world.agent_port(0);
    world.hold_back(move |port| port.checked_sub(first).is_some_and(|n| n % 100 == 7), 1600);
    for _ in 0..2 {
        world.ask("true");
        world.wait(3);
    }
    assert_exactly(&world.ask("n % 100 == 7 && n < 800"), 8);
}
