//! Hosts that no relay is meant to bring: those on tunnels, and those of a fleet with no relay.

use tallyproof_protocol::PathState;
use tallyproof_registry::AgentId;
use tallyproof_sketch::Status;

use crate::{
    direct::{cut_off, fleet, hide},
    world::{World, assert_exactly},
};

/// The first `stores` of the 60 lose their relays, and their knocks come by tunnels.
fn with_tunnels(stores: usize, seed: u64) -> World {
    let mut world = fleet(seed);
    cut_off(&mut world, move |store| store < stores);
    world.tunnelled = (0..3000).filter(|n| n % 60 < stores).collect();
    let has_moved = |world: &World, &n: &usize| {
        world.querier.direct_path(world.now, AgentId(n as u32)) == PathState::OverHttps
    };
    while !world.tunnelled.iter().all(|n| has_moved(&world, n)) {
        world.wait(5);
    }
    world
}

#[test]
fn a_tenth_of_the_fleet_on_tunnels_is_counted_and_testifies_and_no_relay_is_blamed() {
    let mut world = with_tunnels(6, 1);
    for _ in 0..3 {
        for (question, count) in [("n % 60 == 3", 50), ("n < 500", 500), ("n < 0", 0)] {
            let answer = world.ask(question);
            assert_exactly(&answer, count);
            assert_eq!((answer.unheard_count, answer.direct_path.left_out), (0, 0));
        }
        world.wait(6);
    }
    let last = world.querier.last_heard();
    assert!(!world.tunnelled.iter().any(|&n| last.is_bypassed(AgentId(n as u32))));
}

#[test]
fn beside_hosts_on_tunnels_relays_that_hide_any_number_of_matches_either_fail_or_are_flagged() {
    let mut world = with_tunnels(6, 2);
    for hidden in [5, 60, 80, 85, 90, 100, 150, 600, 2700] {
        world.heal();
        cut_off(&mut world, |store| store < 6);
        world.time("n < 0", 0);
        world.wait(4);
        let is_hidden = move |n: usize| n % 60 >= 6 && n / 60 * 54 + n % 60 - 6 < hidden;
        hide(&mut world, is_hidden);
        let answer = world.ask(&format!("n % 60 >= 6 && n / 60 * 54 + n % 60 - 6 < {hidden}"));
        match answer.status {
            Status::Verified => {
                assert_eq!((answer.count, hidden < 90), (Some(hidden as u64), true))
            }
            other => assert_eq!((other, hidden > 60), (Status::Suspect, true), "{hidden}"),
        }
    }
}

#[test]
fn a_fifth_of_the_fleet_that_goes_silent_on_its_tunnels_is_flagged() {
    let mut world = with_tunnels(12, 3);
    assert_exactly(&world.ask("n % 60 < 10"), 500);
    let first = world.agent_port(0);
    world.drop_if(move |sent| sent.from.checked_sub(first).is_some_and(|n| n % 60 < 12));
    for _ in 0..4 {
        let answer = world.ask("n % 60 < 12");
        assert_eq!((answer.status, answer.unheard_count), (Status::Suspect, 600));
    }
}

#[test]
fn relays_cannot_make_a_host_that_a_querier_answers_want_a_tunnel() {
    let mut world = fleet(4);
    cut_off(&mut world, |_| true);
    for _ in 0..40 {
        world.wait(10);
        // At 20% loss a few miss six replies in a row from the one querier here, until its next.
        assert!(world.agents.iter().filter(|it| it.is_without_udp()).count() < 30);
    }
    assert!(!world.agents.iter().any(|it| it.is_linked()));
    world.drop_if(|_| true);
    world.wait(240);
    assert!(world.agents.iter().all(|it| it.is_without_udp()));
}
