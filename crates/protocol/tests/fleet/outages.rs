//! Links that lose many datagrams at once, and hosts or relays that fall silent together.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use rayon::prelude::*;
use tallyproof_protocol::{
    Ticket,
    wire::{Content, Down, FromAgent, Kind, Up, Work},
};
use tallyproof_registry::RelayId;
use tallyproof_sketch::Status;

use crate::{
    outcomes::{JITTER, ROUND_TRIP},
    world::{World, assert_exactly, key, ms, on_every_seed, on_most_seeds, port},
};

/// How long a silent store is waited for, beyond its round trip.
const LONGEST_OUTAGE: Duration = Duration::from_millis(1500);

/// The mean of the stores' round trips.
fn round_trip(world: &World) -> Duration {
    let flows = world.querier.health().flows;
    flows.values().map(|it| it.round_trip).sum::<Duration>() / flows.len() as u32
}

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
fn a_count_is_exact_though_links_between_relays_are_out_whenever_they_are_first_needed() {
    let mut world = World::new(120, 73, 1, 1);
    world.wait(1);
    let (relays, mut first_sent) = (world.relay_ports(), BTreeMap::new());
    world.drop_if(move |sent| {
        let is_for_witnesses =
            match (sent.message(Kind::FromParent), sent.message::<Up<'_>>(Kind::FromChild)) {
                (Some(Down::Orders { orders, .. }), _) => {
                    matches!(orders[0].task.work, Work::Witnesses(_))
                }
                (_, Some(Up { replies, .. })) => {
                    matches!(replies[0].content, Content::Witnesses { .. })
                }
                _ => false,
            };
        relays.contains(&sent.from)
            && relays.contains(&sent.to())
            && sent.now
                < *first_sent.entry((sent.from, sent.to(), is_for_witnesses)).or_insert(sent.now)
                    + ms(90)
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
fn a_reply_to_a_repeated_order_is_not_taken_for_a_long_round_trip() {
    let mut world = World::new(120, 12, 1, 1);
    world.warm_up();
    let (before, until) = (round_trip(&world), world.now + ms(1500));
    world.drop_if(move |sent| sent.from == 0 && sent.now < until);
    assert_exactly(&world.ask("n < 30"), 30);
    let after = round_trip(&world);
    assert!(after < before * 5 / 4, "{before:?}, then {after:?}");
}

#[test]
fn a_fifth_that_falls_silent_is_not_taken_for_congestion() {
    let mut world = World::with_stores(6000, 60, 45, 3, 3);
    world.warm_up();
    let (usual, before) = (world.time("n < 0", 0), world.time_to_hear_without_loss(6000));
    let to_sign = world.time_to_sign(0);
    world.unplug(|n| n / 60 % 5 == 0);
    // They could be in an outage that is about to end, until they have missed two sweeps.
    for limit in [2 * usual + LONGEST_OUTAGE, 2 * usual + LONGEST_OUTAGE, ms(1300)] {
        let (asked_at, answer) = (world.now, world.ask("n < 0"));
        assert_eq!((answer.status, answer.unheard_count), (Status::Suspect, 1200));
        assert!(world.now - asked_at < limit, "{:?}", world.now - asked_at);
    }
    world.heal();
    let after = world.time_to_hear_without_loss(6000);
    assert!(after < before + JITTER, "{before:?}, then {after:?}");
    let after = world.time_to_sign(0);
    assert!(after < to_sign * 11 / 10, "{to_sign:?} to sign, then {after:?}");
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

fn is_killed(relay: &RelayId) -> bool {
    key(port(*relay)).public().0.0[0] < 150
}

/// Half of the store relays die while six questions are out, which cuts some stores off.
fn lose_half_of_the_store_relays(seed: u64) -> (World, Vec<Ticket>) {
    let mut world = World::with_stores(6000, 120, 90, 3, seed);
    world.warm_up();
    let relays = BTreeSet::from_iter((0..120).flat_map(|store| world.store_relays(store)));
    world.kill(&Vec::from_iter(relays.into_iter().filter(is_killed)));
    let ask = |question| {
        let ticket = world.submit(&format!("n < -{question}")).unwrap();
        world.pass(ms(200));
        ticket
    };
    let tickets = (0..6).map(ask).collect();
    (world, tickets)
}

#[test]
fn an_outage_is_recognised_once_the_hosts_that_have_another_path_are_heard() {
    let (mut world, tickets) = lose_half_of_the_store_relays(3);
    let mut waited = 1200;
    while !world.replies.contains_key(&tickets[0]) {
        world.pass(ms(10));
        waited += 10;
    }
    assert_eq!(world.replies[&tickets[0]].as_ref().unwrap().status, Status::Suspect);
    assert!(waited < 1750, "{waited} ms");
}

#[test]
fn stores_that_dead_relays_cut_off_delay_only_the_first_few_questions() {
    let (mut world, _) = lose_half_of_the_store_relays(3);
    world.wait(4);
    let asked_at = world.now;
    assert_eq!(world.ask("n < 0").status, Status::Suspect);
    assert!(world.now - asked_at < LONGEST_OUTAGE, "{:?}", world.now - asked_at);
}

/// An order reaches a live relay of the store, which then asks the hosts, well within a round trip.
#[test]
fn stores_with_two_dead_relays_have_found_the_third_before_the_next_question() {
    on_most_seeds((2, 3), 3, |seed| find_the_third(seed, 3));
}

#[test]
fn every_such_store_has_found_it() {
    (3..15).into_par_iter().for_each(|seed| find_the_third(seed, 0));
}

fn find_the_third(seed: u64, may_wait: usize) {
    let (mut world, _) = lose_half_of_the_store_relays(seed);
    let (first, is_in_reach) =
        (world.agent_port(0), |it: &usize| !world.store_relays(*it).iter().all(is_killed));
    let in_reach = Vec::from_iter((0..120).filter(is_in_reach));
    for _ in 0..2 {
        world.wait(4);
        let ordered = world.tap(|sent| {
            Vec::from_iter(sent.orders().iter().map(|it| (it.task.part.store.index(), sent.now)))
        });
        let asked =
            world.tap(move |sent| sent.request().map(|_| ((sent.to() - first) % 120, sent.now)));
        world.time_to_hear_without_loss(50 * in_reach.len() as u64);
        let [ordered, asked] = [ordered, asked]
            .map(|it| BTreeMap::from_iter(Vec::from_iter(it.try_iter()).into_iter().rev()));
        let slow = in_reach.iter().filter(|it| asked[it] - ordered[it] >= ROUND_TRIP).count();
        assert!(slow <= may_wait, "{slow} stores waited for a dead relay");
        // Loss must not send a store back to one.
        world.ask("n < 0");
    }
}

#[test]
fn a_round_trip_that_was_measured_in_a_stall_is_measured_again() {
    let mut world = World::new(1200, 40, 3, 1);
    world.warm_up();
    world.hold_back(|port| port == 0, 3900);
    (0..12).for_each(|_| _ = world.ask("n < 100"));
    world.heal();
    let ask = |turn: usize| {
        // With nobody missing, the flows would not wait at all.
        world.unplug(move |n| n / 10 == 100 + turn);
        world.ask("n < 30").count
    };
    let counts = Vec::from_iter((0..4).map(ask));
    assert_eq!(counts, [Some(30); 4]);
}

#[test]
fn aggregates_that_stolen_agents_spoil_are_not_taken_for_congestion() {
    on_most_seeds((3, 8), 3, |seed| spoil_aggregates(World::with_stores(3000, 20, 45, 3, seed)));
}

#[test]
fn stolen_agents_depose_no_primary_whatever_is_lost() {
    (4..64)
        .into_par_iter()
        .for_each(|seed| spoil_aggregates(World::with_stores(3000, 20, 45, 3, seed)));
}

fn spoil_aggregates(mut world: World) {
    world.warm_up();
    let before = (world.time_to_hear_without_loss(3000), world.time_to_sign(0));
    for n in 1000..1008 {
        world.steal(n, |_, mut message| {
            if let FromAgent::Receipt { receipt, .. } = &mut message {
                receipt.tag ^= 1;
            }
            Some(message)
        });
    }
    on_every_seed(|| (0..5).for_each(|_| assert_exactly(&world.ask("n < 30"), 30)));
    world.heal();
    world.wait(2);
    let after = (world.time_to_hear_without_loss(3000), world.time_to_sign(0));
    let is_as_fast = after.0 < before.0 + ROUND_TRIP && after.1 < before.1 * 11 / 10;
    assert!(is_as_fast, "the store is slower: {before:?}, then {after:?}");
}

/// At full size, the queriers save a tenth of these notices in a question's time.
#[test]
// Known bug (degraded): journal/bugs/r3-j28-hosts-switch-off-together.md
#[should_panic(expected = "closing time looks like hiding")]
fn answers_are_verified_while_the_notices_of_hosts_that_stopped_together_come_in() {
    let mut world = World::new(400, 12, 3, 1);
    world.warm_up();
    world.unplug(|n| n < 120);
    let began = world.now;
    let answer = world.ask_while("n >= 390", |world| {
        world.switch_off(0..((world.now - began).as_millis() * 3 / 1000) as u32);
    });
    assert_eq!(answer.count, Some(10));
    assert_eq!(answer.status, Status::Verified, "closing time looks like hiding");
}
