//! Links that lose many datagrams at once: in an outage, or because a short queue is full.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    rc::Rc,
};

use tallyproof_protocol::{
    Ticket,
    wire::{FromAgent, Order, Request, Work},
};
use tallyproof_registry::RelayId;
use tallyproof_sketch::Status;

use crate::world::{World, assert_exactly, key, ms, port};

#[test]
fn a_match_is_counted_though_all_that_it_sends_at_one_moment_is_lost() {
    let mut world = World::new(2400, 40, 3, 1);
    world.wait(1);
    let (matching, mut first_spoke) = (world.agent_port(0)..world.agent_port(5), BTreeMap::new());
    world.drop_if(move |sent| {
        matching.contains(&sent.from)
            && *first_spoke.entry(sent.from).or_insert(sent.now) == sent.now
    });
    assert_exactly(&world.ask("n < 5"), 5);
}

#[test]
fn a_count_is_exact_though_links_between_relays_are_out_whenever_a_datagram_is_first_sent() {
    let mut world = World::new(120, 73, 1, 1);
    world.wait(1);
    let (relays, mut first_sent) = (world.relay_ports(), BTreeMap::new());
    world.drop_if(move |sent| {
        relays.contains(&sent.from)
            && relays.contains(&sent.to())
            && sent.now
                < *first_sent.entry(sent.datagram.bytes.to_vec()).or_insert(sent.now) + ms(90)
    });
    assert_exactly(&world.ask("n < 30"), 30);
}

#[test]
fn a_host_with_one_path_that_comes_back_is_counted_though_its_first_reply_is_lost() {
    let mut world = World::new(1200, 12, 1, 1);
    world.warm_up();
    world.unplug(|n| n == 0);
    assert_eq!(world.ask("n < 5").unheard_count, 1);
    world.heal();
    let (port, mut first_spoke) = (world.agent_port(0), None);
    world
        .drop_if(move |sent| sent.from == port && *first_spoke.get_or_insert(sent.now) == sent.now);
    assert_exactly(&world.ask("n < 5"), 5);
}

/// Every link is out a fifth of the time, for 100 ms at once.
fn lose_in_bursts(world: &mut World) {
    world.loss = 0.0;
    world.drop_if(|sent| {
        let (mut hasher, offset) = (DefaultHasher::new(), (37 * sent.from + 11 * sent.to()) as u64);
        (sent.from, sent.to(), (sent.now.micros / 1000 + offset) / 100).hash(&mut hasher);
        hasher.finish().is_multiple_of(5)
    });
}

#[test]
fn a_tree_whose_links_are_out_a_fifth_of_the_time_is_verified_every_time() {
    let mut world = World::new(120, 12, 1, 2);
    lose_in_bursts(&mut world);
    for _ in 0..40 {
        let answer = world.ask("n < 30");
        assert_eq!(answer.status, Status::Verified, "{:?}", answer.reason);
        assert!(answer.count.unwrap() + answer.unheard_count >= 30);
    }
}

#[test]
fn thousands_of_hosts_that_come_back_over_such_links_are_verified_at_once() {
    let mut world = World::with_stores(3000, 40, 70, 1, 1);
    world.wait(2);
    world.unplug(|n| n % 40 < 10);
    assert_eq!(world.ask("n < 30").status, Status::Suspect);
    world.heal();
    lose_in_bursts(&mut world);
    for _ in 0..5 {
        let answer = world.ask("n < 30");
        assert_eq!(answer.status, Status::Verified, "{:?}", answer.reason);
    }
}

#[test]
fn a_reply_to_a_retry_is_not_taken_for_a_long_round_trip() {
    let mut world = World::new(120, 12, 1, 1);
    world.warm_up();
    let (before, until) = (world.querier.controllers(), world.now + ms(1500));
    world.drop_if(move |sent| sent.from == 0 && sent.now < until);
    assert_exactly(&world.ask("n < 30"), 30);
    let after = world.querier.controllers();
    assert!(after.smoothed_rtt < before.smoothed_rtt * 5 / 4, "{before:?}, then {after:?}");
    assert!(after.queueing <= before.queueing, "{before:?}, then {after:?}");
}

/// Has all the relays share one interface, which passes so many asks in a millisecond and queues
/// those of 40 ms. Returns a count of those that it has dropped.
pub fn share_an_interface(world: &mut World, asks_per_ms: u64) -> Rc<Cell<u64>> {
    let (dropped, mut room, mut then) = (Rc::new(Cell::new(0)), 0, world.now);
    let counter = dropped.clone();
    world.drop_if(move |sent| {
        let passed_ms = (sent.now - std::mem::replace(&mut then, sent.now)).as_millis() as u64;
        room = (room + passed_ms * asks_per_ms).min(40 * asks_per_ms);
        let cost = sent.request().map_or(0, |_| sent.datagram.copies.into());
        let is_full = room < cost;
        if is_full {
            counter.set(counter.get() + cost)
        } else {
            room -= cost
        }
        is_full
    });
    dropped
}

/// How many asks a sweep of 12,000 hosts takes, at four copies each.
pub const SWEEP: u64 = 4 * 12_000;

/// The asks that are dropped, and whether the count is exact, for the 12th to the 21st question on
/// an interface that needs this long for a sweep.
fn once_settled(sweep_ms: u64) -> Vec<(u64, bool)> {
    let mut world = World::with_stores(12_000, 120, 90, 3, 2);
    world.warm_up();
    let copies = world
        .tap(|sent| matches!(sent.request()?, Request::Receipt).then_some(sent.datagram.copies));
    let dropped = share_an_interface(&mut world, SWEEP / sweep_ms);
    let mut ask = || {
        let answer = world.ask("n < 100");
        (dropped.take(), answer.status == Status::Verified && answer.count == Some(100))
    };
    assert!(ask().0 > SWEEP / 2);
    assert_eq!(copies.try_recv().map(|it| u64::from(it) * 12_000), Ok(SWEEP));
    (0..20).map(|_| ask()).skip(10).collect()
}

#[test]
fn sweeps_slow_down_until_the_network_carries_them() {
    let later = once_settled(125);
    assert!(later.iter().all(|&(dropped, _)| dropped < SWEEP / 4), "{later:?}");
    assert!(later.iter().filter(|&&(_, is_exact)| is_exact).count() >= 9, "{later:?}");
}

#[test]
fn sweeps_slow_down_for_a_network_three_times_as_slow_too() {
    let later = once_settled(400);
    assert!(later.iter().all(|&(dropped, _)| dropped < SWEEP / 4), "{later:?}");
    assert!(later.iter().filter(|&&(_, is_exact)| is_exact).count() >= 9, "{later:?}");
}

#[test]
fn a_fifth_that_falls_silent_is_not_taken_for_congestion() {
    let mut world = World::with_stores(6000, 60, 45, 3, 3);
    world.warm_up();
    let (before, asked_at) = (world.querier.controllers().rate_limit, world.now);
    world.unplug(|n| n / 60 % 5 == 0);
    let answer = world.ask("n < 0");
    assert_eq!((answer.status, answer.unheard_count), (Status::Suspect, 1200));
    assert!(world.querier.controllers().rate_limit >= before);
    assert!(world.now - asked_at < ms(1300), "{:?}", world.now - asked_at);
}

#[test]
fn a_short_outage_of_the_whole_fleet_is_not_taken_for_a_long_round_trip() {
    for outage_ms in [1000, 3000] {
        let mut world = World::with_stores(1200, 12, 24, 3, 3);
        world.loss = 0.0;
        world.warm_up();
        world.unplug(|_| true);
        world.submit("n < 3");
        world.pass(ms(outage_ms));
        world.heal();
        world.wait(1);

        world.unplug(|n| n % 3 == 2);
        let asked_at = world.now;
        let answer = world.ask("n < 2");
        let wait = world.now - asked_at;
        assert!(answer.exact && wait < ms(2500), "{wait:?} after an outage of {outage_ms} ms");
    }
}

/// Half of the store relays die while six questions are out, which cuts some stores off.
fn lose_half_of_the_store_relays() -> (World, Vec<Ticket>) {
    let mut world = World::with_stores(6000, 120, 90, 3, 3);
    world.warm_up();
    let relays = BTreeSet::from_iter((0..120).flat_map(|store| world.store_relays(store)));
    let dead = |it: &RelayId| key(port(*it)).public().0.0[0] < 150;
    world.kill(&Vec::from_iter(relays.into_iter().filter(dead)));
    let ask = |_| {
        let ticket = world.submit("n < 0").unwrap();
        world.pass(ms(200));
        ticket
    };
    let tickets = (0..6).map(ask).collect();
    (world, tickets)
}

#[test]
fn an_outage_is_recognised_once_the_hosts_that_have_another_path_are_heard() {
    let (mut world, tickets) = lose_half_of_the_store_relays();
    let mut waited = 1200;
    while !world.replies.contains_key(&tickets[0]) {
        world.pass(ms(10));
        waited += 10;
    }
    assert_eq!(world.replies[&tickets[0]].as_ref().unwrap().status, Status::Suspect);
    assert!(waited < 1750, "{waited} ms");
}

#[test]
fn questions_that_meet_the_same_dead_relay_move_its_stores_once() {
    let (mut world, _) = lose_half_of_the_store_relays();
    world.wait(4);
    let retried = world.tap(|sent| sent.orders());
    world.ask("n < 0");
    let hosts = |order: Order| match order.task.work {
        Work::Receipts { expected, .. } if order.task.trip == 1 => expected.len(),
        _ => 0,
    };
    let most = retried.try_iter().map(hosts).max();
    assert!(most < Some(25), "{most:?} hosts of one store were asked again");
}

#[test]
fn a_round_trip_that_was_measured_in_a_stall_is_measured_again() {
    let mut world = World::new(1200, 40, 3, 1);
    world.warm_up();
    world.hold_back(|port| port == 0, 3900);
    (0..12).for_each(|_| _ = world.ask("n < 100"));
    world.heal();
    let ask = |turn: usize| {
        // With nobody missing, the first trip would not wait for its timeout.
        world.unplug(move |n| n / 10 == 100 + turn);
        world.ask("n < 30").count
    };
    let counts = Vec::from_iter((0..4).map(ask));
    assert_eq!(counts, [Some(30); 4]);
}

#[test]
fn aggregates_that_stolen_agents_spoil_are_not_taken_for_congestion() {
    let mut world = World::with_stores(3000, 20, 45, 3, 3);
    world.warm_up();
    let before = world.querier.controllers().rate_limit;
    for n in 1000..1008 {
        world.steal(n, |_, mut message| {
            if let FromAgent::Receipt { receipt, .. } = &mut message {
                receipt.tag ^= 1;
            }
            Some(message)
        });
    }
    (0..5).for_each(|_| assert_exactly(&world.ask("n < 30"), 30));
    assert!(world.querier.controllers().rate_limit >= before);
}
