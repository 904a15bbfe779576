//! Hosts that no relay is meant to bring: those on tunnels, and those of a fleet with no relay.

use tallyproof_protocol::{
    PathState, Topology,
    wire::{Form, Need},
};
use tallyproof_registry::AgentId;
use tallyproof_sketch::Status;

use crate::{
    direct::{cut_off, fleet, hide, is_direct, open_quickly, says_it_was_down},
    world::{World, assert_exactly, key, ms},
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
        assert!(world.agents.iter().filter(|it| it.tunnel_need(0).is_some()).count() < 30);
    }
    assert!(!world.agents.iter().any(|it| it.is_linked()));
    world.drop_if(|_| true);
    world.wait(240);
    assert!(world.agents.iter().all(|it| it.tunnel_need(0) == Some(Need::OnlyWay)));
}

/// 120 hosts in 12 stores, over links that lose nothing.
fn with_no_relay() -> World {
    let mut world = World::new(120, 0, 3, 5);
    world.loss = 0.0;
    world.open_direct_paths();
    world
}

#[test]
fn a_busy_fleet_with_no_relay_is_never_shown_as_silent_but_for_its_dead_host() {
    let mut world = with_no_relay();
    world.unplug(|n| n == 7);
    world.ask("n < 0");
    for question in ["n < 0", "store == 's1' && n < 0"].repeat(5) {
        world.submit(question).unwrap();
        for _ in 0..100 {
            world.pass(ms(10));
            let (health, last) = (world.querier.health(), world.querier.last_heard());
            assert_eq!(Vec::from_iter(last.silent.keys()), [&AgentId(7)]);
            assert_eq!((health.unheard_hosts, health.unheard_stores), (1, vec![]));
        }
    }
}

#[test]
fn a_host_on_a_slow_path_with_no_relay_is_never_shown_as_silent() {
    for is_tunnelled in [true, false] {
        let mut world = with_tunnels(usize::from(is_tunnelled), 6);
        let slow = world.agent_port(0);
        world.loss = 0.0;
        hide(&mut world, |n| n == 0);
        world.hold_back(move |port| port == slow, if is_tunnelled { 600 } else { 250 });
        for _ in 0..5 {
            let ticket = world.submit("n == 0").unwrap();
            let answer = world.answer(ticket, |world| {
                assert_eq!(world.querier.has_heard_with_leave(AgentId(0)), Some(true));
            });
            assert_exactly(&answer, 1);
        }
    }
}

#[test]
fn a_fleet_with_no_relay_pages_its_sweeps_and_looks_hosts_up() {
    let mut world = with_no_relay();
    (0..2).for_each(|_| assert_exactly(&world.ask("n < 0"), 0));
    assert_eq!(world.querier.capacity().form, Form::Paged);
    let answer = world.ask("host == 'h7' && n == 7");
    assert_exactly(&answer, 1);
    assert_eq!((answer.witnesses, answer.not_asked), (1, 119));
}

#[test]
fn a_host_with_no_relay_is_found_to_be_running_in_spite_of_its_notice() {
    let mut world = with_no_relay();
    world.switch_off([7].into_iter());
    world.ask("n < 0");
    world.wait(3);
    assert!(world.back_on.contains(&AgentId(7)));
    assert_exactly(&world.ask("n == 7"), 1);
}

#[test]
fn hosts_are_asked_with_no_relay_until_their_first_relays_bring_them() {
    let mut world = World::new(1200, 3, 3, 7);
    world.loss = 0.0;
    world.open_direct_paths();
    let mut bare = (*world.registry).clone();
    bare.stores.iter_mut().for_each(|it| it.relays.clear());
    world.querier.set_topology(Topology::new(&key(0), bare.into(), None).into());
    hide(&mut world, |_| true);
    assert_exactly(&world.ask("n < 100"), 100);

    world.querier.set_topology(Topology::new(&key(0), world.registry.clone(), None).into());
    (0..3).for_each(|_| assert_exactly(&world.ask("n < 100"), 100));
    world.heal();
    assert_exactly(&world.ask("n < 100"), 100);
    world.wait(7);
    hide(&mut world, |_| true);
    assert_eq!(world.ask("n < 100").status, Status::Suspect);
}

#[test]
fn a_host_wants_a_spare_tunnel_where_only_its_relays_are_in_reach_and_they_cannot_hide_it() {
    let mut world = World::with_stores(1200, 24, 12, 3, 8);
    world.wait(20);
    assert!(world.agents.iter().all(|it| it.tunnel_need(0) == Some(Need::Spare)));
    (world.tunnelled, world.tunnel_need) = ((0..1200).collect(), Need::Spare);
    open_quickly(&mut world);
    world.warm_up();
    // They are still their relays' to bring.
    let asks = world.tap(|sent| sent.request().filter(|_| is_direct(sent)));
    assert_exactly(&world.ask("n < 0"), 0);
    assert!(asks.try_iter().count() < 120);

    hide(&mut world, |n| n < 20);
    assert_exactly(&world.ask("n < 20"), 20);
    hide(&mut world, |n| n % 4 == 0);
    assert_eq!(world.ask("n < 20").status, Status::Suspect);
}

/// A firewall has begun to drop the path with no relay, and only host 0 has yet to open its spare.
#[test]
fn a_neighbours_spare_tunnel_does_not_show_that_a_hidden_host_could_have_replied() {
    let mut world = World::with_stores(300, 6, 8, 3, 8);
    world.loss = 0.0;
    (world.tunnelled, world.tunnel_need) = ((1..300).collect(), Need::Spare);
    open_quickly(&mut world);
    world.warm_up();
    world.unplug(|n| n == 0);
    let answer = world.ask("n == 0");
    assert!(says_it_was_down(&answer), "{answer:?}");

    world.heal();
    world.unplug(|n| n == 1);
    assert!(!says_it_was_down(&world.ask("n == 1")));
}

#[test]
fn a_running_host_that_loses_udp_wants_a_tunnel_within_a_minute() {
    for relays in [0, 3] {
        let mut world = World::new(48, relays, 3, 9);
        world.agents.iter_mut().for_each(|it| it.allow_tunnels());
        world.open_direct_paths();
        world.watch();
        world.wait(60);
        world.drop_if(|_| true);
        world.wait(60);
        assert!(world.agents.iter().all(|it| it.tunnel_need(0) == Some(Need::OnlyWay)));
    }
}
