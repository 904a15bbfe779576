use std::collections::BTreeMap;

use proptest::prelude::*;
use tallyproof_protocol::{
    Relay,
    wire::{Frame, FromAgent, Kind, LinkKey},
};
use tallyproof_registry::{Charts, RelayId};
use tallyproof_sketch::{Answer, Status};

use crate::world::{STORES, World, host, key};

#[track_caller]
pub fn assert_exactly(answer: &Answer, count: u64) {
    assert_eq!((answer.status, answer.count, answer.exact), (Status::Verified, Some(count), true));
}

#[test]
fn three_lossy_layers_count_small_numbers_exactly_and_large_ones_closely() {
    let mut world = World::new(6000, 150, 3, 1);
    assert!(world.registry.relays.iter().any(|relay| relay.layer == 2));
    assert_exactly(&world.ask("n < 0"), 0);
    assert_exactly(&world.ask("n < 100"), 100);
    // Six copies miss one of a sample's 592 agents in one question of 25, and each stands for ten.
    let shortfalls = [(); 60].map(|()| {
        let answer = world.ask("true");
        assert_eq!(answer.status, Status::Verified);
        6000_u64.checked_sub(answer.count.unwrap()).expect("no more than every host matches")
    });
    assert!(shortfalls.iter().all(|&short| short <= 21), "{shortfalls:?}");
    assert!(shortfalls.iter().filter(|&&short| short > 0).count() <= 7, "{shortfalls:?}");
    let answer = world.ask("n < 1200 || missing");
    assert_eq!((answer.status, answer.witnesses), (Status::Verified, 592));
    assert!(answer.count.unwrap().abs_diff(1200) <= 180);
    assert!((answer.error_share - 0.8).abs() < 0.1);
}

#[test]
fn a_store_with_one_live_path_is_still_counted_exactly() {
    let mut world = World::new(3600, 150, 3, 2);
    let mut dead = Vec::new();
    let mut paths = &world.registry.stores[0].relays;
    while let [first, second, third] = paths[..] {
        dead.extend([first, second]);
        paths = &world.registry.relays[third.index()].parents;
    }
    world.kill(dead);
    assert_exactly(&world.ask(&format!("n % {STORES} == 0 && n < 1200")), 100);
}

/// Six copies miss one of 100 matches in about one question in 150, so one draw shows nothing.
#[test]
fn a_tree_counts_100_exactly_95_times_in_100() {
    let mut world = World::new(2000, 60, 1, 8);
    let mut short = 0;
    for n in 0..40 {
        let answer = world.ask(&format!("n >= {n} && n < {n} + 100"));
        let missed = u64::from(answer.count != Some(100));
        assert_exactly(&answer, 100 - missed);
        short += missed;
    }
    assert!(short <= 2, "{short} of 40 were short");
}

#[test]
fn a_sixth_of_the_stores_cut_off_is_suspect() {
    let mut world = World::new(2400, 40, 3, 3);
    world.unplug(|n| n % STORES < 2);
    assert_eq!(world.ask("true").status, Status::Suspect);
    assert_eq!(world.ask("false").status, Status::Suspect);
}

#[test]
fn hearing_nothing_is_suspect_within_the_budget() {
    let mut world = World::new(2, 3, 3, 4);
    world.loss = 1.0;
    let answer = world.ask("true");
    assert_eq!((answer.status, answer.interval), (Status::Suspect, Some([0, 2])));
}

#[test]
fn a_network_that_comes_back_in_mid_query_costs_only_time() {
    let mut world = World::new(3000, 40, 3, 9);
    let mut ticks = 0;
    world.loss = 1.0;
    let answer = world.ask_while("n < 50", |world| {
        ticks += 1;
        world.loss = if ticks < 300 { 1.0 } else { 0.2 };
    });
    assert_exactly(&answer, 50);
}

#[test]
fn an_agent_keeps_its_verdict_when_its_facts_change_between_retries() {
    let mut world = World::new(120, 3, 3, 6);
    let mut said = BTreeMap::new();
    world.meddle = Box::new(move |port, out| {
        for datagram in out.iter() {
            let frame = Frame::parse(datagram.bytes).unwrap();
            let link = || LinkKey::between(&key(port), &key(datagram.to.port().into()).public());
            if frame.kind == Kind::FromAgent
                && let Some(FromAgent::Witness { seal, .. }) = link().unwrap().open(frame)
            {
                assert_eq!(*said.entry(port).or_insert(seal), seal);
            }
        }
    });
    let mut ticks = 0;
    let answer = world.ask_while("n % 2 == 0", |world| {
        ticks += 1;
        world.agents.iter_mut().for_each(|agent| agent.set_host(host(ticks)));
    });
    assert_eq!(answer.count.unwrap() + answer.complement.unwrap(), 120);
}

#[test]
fn restarted_relays_answer_at_once_with_their_disks_and_within_half_a_minute_without() {
    let mut world = World::new(120, 9, 3, 7);
    for has_disk in [true, false] {
        let charts = Charts::new(&world.registry);
        for (id, relay) in (0..).map(RelayId).zip(&mut world.relays) {
            let addresses = if has_disk { relay.addresses() } else { Vec::new() };
            *relay = Relay::new(key(1 + id.index()), charts.of(id), world.now);
            relay.restore(addresses);
        }
        world.wait(if has_disk { 0 } else { 30 });
        assert_exactly(&world.ask("n < 30"), 30);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(6))]

    #[test]
    fn duplicated_reordered_and_replayed_datagrams_never_change_an_answer(
        seed: u64, duplication in 0.1..1.0,
    ) {
        let answers = |seed, duplication| {
            let mut world = World::new(2000, 12, 3, seed);
            (world.loss, world.duplication) = (0.0, duplication);
            ["n < 600", "n < 20", "n >= 20"].map(|expression| {
                Answer { answered_at: String::new(), ..world.ask(expression) }
            })
        };
        prop_assert_eq!(answers(seed, duplication), answers(0, 0.0));
    }
}
