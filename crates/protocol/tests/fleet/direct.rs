//! The path with no relay. The other tests run with it blocked.

use tallyproof_protocol::{
    Node, Outbox, PathState,
    wire::{FromAgent, Kind, Request, is_on_uplink},
};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, Status};

use crate::{
    interception::Sent,
    world::{World, address, assert_exactly, ms},
};

/// 3,000 hosts in 60 stores of 50. Two thirds of each store's hosts share a LAN.
pub fn fleet(seed: u64) -> World {
    let mut world = World::with_stores(3000, 60, 40, 3, seed);
    (0..2000).for_each(|n| world.plug(n, n as u32 % 60));
    world.open_direct_paths();
    world.warm_up();
    world
}

/// Without loss, which would make a large fleet wait minutes for its last knock.
pub fn open_quickly(world: &mut World) {
    let loss = std::mem::take(&mut world.loss);
    world.open_direct_paths();
    world.loss = loss;
}

pub fn is_direct(sent: Sent<'_>) -> bool {
    sent.from.min(sent.to()) == 0 && is_on_uplink(sent.datagram.bytes)
}

/// No relay and no collector passes on anything of these hosts.
pub fn hide(world: &mut World, hosts: impl Fn(usize) -> bool + 'static) {
    let first = world.agent_port(0);
    world.drop_if(move |sent| sent.from.checked_sub(first).is_some_and(&hosts) && !is_direct(sent));
}

/// The relays drop all of these stores' traffic, and leave their LANs alone.
pub fn cut_off(world: &mut World, stores: impl Fn(usize) -> bool + 'static) {
    let (first, relays) = (world.agent_port(0), world.relay_ports());
    world.drop_if(move |sent| {
        let host = sent.from.max(sent.to()).checked_sub(first);
        relays.contains(&sent.from.min(sent.to())) && host.is_some_and(|n| stores(n % 60))
    });
}

pub fn says_it_was_down(answer: &Answer) -> bool {
    answer.direct_path.was_down && answer.warnings.iter().any(|it| it.contains("no relay was down"))
}

#[test]
fn matches_that_relays_hide_before_anybody_asks_are_counted_and_testify() {
    let mut world = fleet(1);
    for matches in [1, 5, 40] {
        world.heal();
        hide(&mut world, move |n| n % 71 == 0 && n / 71 < matches);
        for _ in 0..4 {
            let answer = world.ask(&format!("n % 71 == 0 && n / 71 < {matches}"));
            assert_exactly(&answer, matches as u64);
            assert_eq!(answer.unheard_count, 0);
            assert!(answer.direct_path.heard >= matches as u32 && !answer.direct_path.was_down);
        }
    }
}

#[test]
fn a_store_whose_relays_pass_nothing_is_counted_through_its_collector_and_the_operator_is_told() {
    let mut world = fleet(2);
    cut_off(&mut world, |store| store == 7);
    let collectors = world.tap(|sent| {
        sent.request().filter(|it| is_direct(sent) && matches!(it, Request::Collect { .. }))
    });
    for _ in 0..3 {
        let answer = world.ask("n % 60 == 7");
        assert_exactly(&answer, 50);
        assert!(answer.unheard_stores.is_empty() && collectors.try_iter().count() > 0);
        world.wait(6);
    }
    let bypassed = (0..3000).filter(|&n| world.querier.last_heard().is_bypassed(AgentId(n)));
    assert!(bypassed.eq((7..3000).step_by(60)));
}

#[test]
fn relays_that_hide_any_number_of_matches_either_fail_or_are_flagged() {
    let mut world = fleet(3);
    for hidden in [60, 80, 85, 90, 100, 150, 600, 3000] {
        world.heal();
        world.time("n < 0", 0);
        world.wait(4);
        let is_hidden = move |n: usize| n * 7 % 3000 < hidden;
        hide(&mut world, is_hidden);
        let answer = world.ask(&format!("n * 7 % 3000 < {hidden}"));
        match answer.status {
            Status::Verified => {
                assert_eq!((answer.count, hidden < 90), (Some(hidden as u64), true))
            }
            other => assert_eq!((other, hidden > 60), (Status::Suspect, true), "{hidden}"),
        }
    }
}

/// They hold back decoys until the early asking has been spent, and trickle the outbreak's store.
#[test]
fn relays_cannot_use_up_the_bound_or_the_time_with_hosts_that_they_then_bring() {
    let mut world = fleet(4);
    let first = world.agent_port(0);
    hide(&mut world, |n| n % 60 == 7 && n < 600);
    world.queue = Box::new(move |sent| {
        let host = sent.from.checked_sub(first).filter(|_| sent.to() != 0 && sent.to() < first);
        Some(ms(match host {
            Some(n) if n % 60 == 7 => n as u64,
            Some(n) if n % 60 >= 50 => 400 + 60 * (n as u64 % 10),
            _ => 0,
        }))
    });
    let answer = world.ask("n % 60 == 7 && n < 600");
    assert_exactly(&answer, 10);
}

#[test]
fn witnesses_that_relays_withhold_come_round_them() {
    let mut world = fleet(5);
    world.withhold(&world.store_relays(7));
    let answer = world.ask("n % 60 == 7");
    assert_exactly(&answer, 50);
    assert!(answer.withheld_hosts.is_empty());
}

#[test]
fn an_answer_says_that_the_path_was_down_and_the_next_uses_it_again() {
    let mut world = fleet(6);
    hide(&mut world, |n| n == 0);
    world.drop_if(is_direct);
    for _ in 0..3 {
        let answer = world.ask("n == 0");
        assert!(says_it_was_down(&answer) && answer.interval == Some([0, 1]), "{answer:?}");
        world.wait(3);
    }
    world.heal();
    hide(&mut world, |n| n == 0);
    assert_exactly(&world.ask("n == 0"), 1);
}

#[test]
fn a_restarted_querier_asks_hidden_hosts_where_they_last_knocked() {
    let mut world = fleet(10);
    let known = world.querier.known_paths();
    world.restart_querier(2);
    world.querier.restore_paths(known);
    hide(&mut world, |n| n % 71 == 0 && n < 700);
    assert_exactly(&world.ask("n % 71 == 0 && n < 700"), 10);
}

/// The answer of a querier that has just lost the addresses, and borrows them with hosts 0 to 9 at this port.
fn with_borrowed_addresses(port: Option<u16>, question: &str) -> Answer {
    let mut world = World::with_stores(300, 6, 8, 3, 10);
    world.loss = 0.0;
    open_quickly(&mut world);
    let mut known = world.querier.known_paths();
    for address in known[..10].iter_mut().flatten().map(|it| &mut it.address) {
        address.set_port(port.unwrap_or(address.port()));
    }
    world.restart_querier(2);
    world.querier.lose_paths();
    world.querier.borrow_paths(known);
    assert!(world.querier.lacks_paths(world.now));
    hide(&mut world, |n| n < 3);
    world.ask(question)
}

#[test]
fn a_querier_that_has_lost_the_addresses_asks_hidden_hosts_at_borrowed_ones() {
    assert_exactly(&with_borrowed_addresses(None, "n < 100"), 100);
}

#[test]
fn silence_at_a_borrowed_address_verifies_no_small_count() {
    assert_eq!(with_borrowed_addresses(Some(60_000), "n < 3").status, Status::Incomplete);
}

#[test]
// Known bug (misleading): journal/bugs/r4-hidden-while-addresses-are-relearned.md
#[should_panic(expected = "a verified count lacks a match")]
fn no_match_is_hidden_from_a_large_count_before_its_first_knock() {
    let answer = with_borrowed_addresses(Some(60_000), "n < 100");
    let is_honest = answer.status != Status::Verified || answer.count == Some(100);
    assert!(is_honest, "a verified count lacks a match");
}

#[test]
fn an_answer_says_that_the_path_was_down_for_a_host_that_has_never_knocked() {
    let mut world = World::with_stores(300, 6, 8, 3, 11);
    world.warm_up();
    assert!(!says_it_was_down(&world.ask("n == 0")));
    hide(&mut world, |n| n == 0);
    let answer = world.ask("n == 0");
    assert!(says_it_was_down(&answer) && answer.interval == Some([0, 1]), "{answer:?}");
}

#[test]
fn hosts_that_are_down_soon_get_only_two_calls_in_a_sweep() {
    let mut world = fleet(7);
    let first = world.agent_port(0);
    world.unplug(|n| n < 20);
    let asks = world.tap(move |sent| {
        (sent.from == 0 && (first..first + 20).contains(&sent.to())).then_some(())
    });
    let asked = [(); 4].map(|()| {
        let earlier = world.sweeps.len();
        assert!(!says_it_was_down(&world.ask("n < 0")));
        world.wait(7);
        asks.try_iter().count().div_ceil(20 * (world.sweeps.len() - earlier))
    });
    let calls = 2;
    assert!(asked.iter().all(|&it| it > 0) && asked[2].max(asked[3]) <= calls, "{asked:?}");
    world.heal();
    hide(&mut world, |n| n < 20);
    world.wait(200);
    assert_exactly(&world.ask("n < 20"), 20);
}

#[test]
fn a_recorded_knock_from_elsewhere_diverts_no_path_and_a_real_move_is_followed() {
    let mut world = fleet(8);
    let own = world.agent_port(0);
    let knocks = world.tap(move |sent| {
        let is_knock = matches!(sent.message(Kind::FromAgent), Some(FromAgent::Knock(_)));
        (is_knock && sent.from == own).then(|| sent.datagram.bytes.to_vec())
    });
    world.wait(60);
    hide(&mut world, |n| n == 0);
    for knock in knocks.try_iter() {
        let mut out = Outbox::default();
        world.querier.receive(world.now, address(9999), &knock, &mut out);
        assert!(out.iter().all(|it| it.copies == 1 && it.bytes.len() <= 2 * knock.len()));
    }
    assert_exactly(&world.ask("n == 0"), 1);

    // `h0` starts again where `h1` was.
    world.heal();
    world.unplug(|n| n == 0);
    hide(&mut world, |n| n == 1);
    world.agents[1] = world.new_agent(0);
    world.wait(20);
    assert_exactly(&world.ask("n == 0"), 1);
}

#[test]
fn a_querier_knows_whose_path_is_blocked() {
    let mut world = World::new(12, 3, 3, 9);
    let state = |world: &World, n| world.querier.direct_path(world.now, AgentId(n));
    assert_eq!(state(&world, 0), PathState::Closed);
    world.open_direct_paths();
    let first = world.agent_port(0);
    world.drop_if(move |sent| is_direct(sent) && (sent.from == first || sent.to() == first + 1));
    world.wait(400);
    assert_eq!([0, 1].map(|n| state(&world, n)), [PathState::Closed, PathState::Unconfirmed]);
}
