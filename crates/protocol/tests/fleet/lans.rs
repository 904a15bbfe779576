//! Store LANs carry traffic, and can never change a count.

mod teams;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
};

use tallyproof_protocol::{
    Node, Outbox, Relay,
    wire::{Aggregate, Frame, FromAgent, Kind, Poll, Request, SignedSweep},
};

use crate::{
    interception::{matching_receipt, with_ciphertexts},
    world::{BROADCAST, STORES, World, address, assert_exactly},
};

const AGENTS: usize = 600;

/// Each store has two segments of 25 hosts.
fn fleet(seed: u64) -> World {
    let mut world = World::new(AGENTS, 12, 3, seed);
    (0..AGENTS).for_each(|n| world.plug(n, (n % (2 * STORES)) as u32));
    world.wait(3);
    world
}

/// The ports of the agents that are asked for their own receipt alone.
fn tap_direct(world: &mut World) -> mpsc::Receiver<usize> {
    world.tap(|sent| (sent.request() == Some(Request::Receipt)).then(|| sent.to()))
}

#[track_caller]
fn assert_everyone_is_heard(world: &mut World) {
    let answer = world.ask("n < 100");
    assert_exactly(&answer, 100);
    assert_eq!(answer.complement, Some(AGENTS as u64 - 100));
}

#[test]
fn collectors_spare_the_uplinks_nearly_every_receipt_and_are_drawn_afresh() {
    let mut world = fleet(1);
    let direct = tap_direct(&mut world);
    let collectors = world
        .tap(|sent| matches!(sent.request(), Some(Request::Collect { .. })).then(|| sent.to()));
    (0..10).for_each(|_| assert_everyone_is_heard(&mut world));
    assert!(direct.try_iter().count() < 10 * AGENTS / 20);
    assert!(collectors.try_iter().collect::<BTreeSet<_>>().len() > 5 * 2 * STORES);
}

#[test]
fn a_relay_rests_only_while_it_awaits_many_replies_from_hosts() {
    for (hosts, does_rest) in [(2, false), (AGENTS, true)] {
        let mut world = World::new(hosts, 12, 3, 1);
        world.wait(3);
        let mut has_rested = false;
        world.ask_while("n < 1", |world| has_rested |= world.relays.iter().any(Relay::may_rest));
        assert_eq!(has_rested, does_rest);
        world.wait(3);
        assert!(!world.relays.iter().any(Relay::may_rest));
    }
}

#[test]
fn the_querier_learns_how_many_hosts_of_each_store_were_heard_over_its_lan() {
    let mut world = fleet(8);
    world.loss = 0.0;
    let isolated = (0..AGENTS).filter(|n| n % STORES == 0);
    isolated.for_each(|n| _ = world.segments.remove(&world.agent_port(n)));
    assert_everyone_is_heard(&mut world);
    let expected = (1..STORES).map(|store| (format!("s{store}"), (AGENTS / STORES) as u32));
    let flows = world.querier.health().flows.into_iter();
    let heard = flows.map(|(store, it)| (store, it.lan_hosts)).filter(|&(_, hosts)| hosts > 0);
    assert_eq!(BTreeMap::from_iter(heard), expected.collect());
}

#[test]
fn hosts_on_isolated_ports_are_asked_directly_until_their_lan_is_mended() {
    for isolated in [AGENTS / 10, AGENTS] {
        let mut world = fleet(2);
        let segments = world.segments.clone();
        (0..isolated).for_each(|n| _ = world.segments.remove(&world.agent_port(n)));
        (0..6).for_each(|_| assert_everyone_is_heard(&mut world));

        world.segments = segments;
        (0..6).for_each(|_| assert_everyone_is_heard(&mut world));
        let direct = tap_direct(&mut world);
        assert_everyone_is_heard(&mut world);
        assert!(direct.try_iter().count() < AGENTS / 20);
    }
}

#[test]
fn a_host_that_comes_back_off_its_lan_is_heard_again() {
    let mut world = fleet(10);
    world.loss = 0.0;
    let (host, is_down) = (world.agent_port(200), Arc::new(AtomicBool::new(false)));
    let is_cut = Arc::clone(&is_down);
    world.drop_if(move |sent| sent.from == host && is_cut.load(Ordering::Relaxed));
    assert_everyone_is_heard(&mut world);
    is_down.store(true, Ordering::Relaxed);
    (0..3).for_each(|_| assert_eq!(world.ask("n < 100").unheard_count, 1));
    world.segments.remove(&host);
    is_down.store(false, Ordering::Relaxed);
    assert_everyone_is_heard(&mut world);
}

#[test]
fn a_store_that_is_wholly_on_its_lan_shows_the_loss_of_its_uplink() {
    for (loss, shown) in [(0.0, 0.0..0.03), (0.2, 0.12..0.28)] {
        let mut world = fleet(11);
        world.loss = loss;
        (0..12).for_each(|_| assert_everyone_is_heard(&mut world));
        let flows = world.querier.health().flows;
        let mean = flows.values().map(|it| it.loss).sum::<f64>() / STORES as f64;
        assert!(shown.contains(&mean), "{mean} at a loss of {loss}");
    }
}

/// A host is asked directly after two misses. The first collector has none, and so collects again.
/// If another stands in for it, each is missed only once, and a third sweep waits. That is rare.
#[test]
fn no_relay_waits_for_a_broken_segment_in_more_than_three_sweeps() {
    let mut world = fleet(9);
    world.segments.clear();
    let first = world.agent_port(0);
    let waits = world.tap(move |sent| {
        let Request::Collect { expected, .. } = sent.request()? else { return None };
        let segment = (sent.to() - first) % (2 * STORES);
        (expected.len() > 1).then_some(((sent.from, segment), sent.sweeps.len()))
    });
    for _ in 0..12 {
        assert_everyone_is_heard(&mut world);
        world.wait(1);
    }
    let mut sweeps = BTreeMap::<_, BTreeSet<_>>::new();
    waits.try_iter().for_each(|(by, sweep)| _ = sweeps.entry(by).or_default().insert(sweep));
    let waited_in = |least| sweeps.values().filter(|it| it.len() >= least).count();
    assert!(waited_in(2) >= 2 * STORES && waited_in(3) <= 4 && waited_in(4) == 0, "{sweeps:?}");
}

#[test]
fn a_collector_that_is_dead_costs_its_segment_only_time() {
    let mut world = fleet(3);
    world.warm_up();
    let mut collector = None;
    world.drop_if(move |sent| {
        if matches!(sent.request(), Some(Request::Collect { .. })) && sent.to() > 13 + 100 {
            collector.get_or_insert(sent.to());
        }
        collector == Some(sent.from)
    });
    for _ in 0..3 {
        let answer = world.ask("n < 100");
        assert_exactly(&answer, 100);
        assert_eq!(answer.unheard_count, 1);
    }
}

#[test]
fn collectors_that_garble_their_segments_change_nothing() {
    let mut world = fleet(4);
    world.meddle(|sent, out| match sent.message(Kind::FromAgent) {
        Some(FromAgent::Collected { sweep, receipts, echo }) => {
            let receipts = with_ciphertexts(&receipts, |text| text ^ 1);
            sent.rewrite(&FromAgent::Collected { sweep, receipts, echo }, out);
        }
        _ => sent.pass(out),
    });
    (0..3).for_each(|_| assert_everyone_is_heard(&mut world));
}

#[test]
fn a_host_that_moves_is_counted_at_once_and_then_polled_on_its_new_segment() {
    let mut world = fleet(5);
    assert_everyone_is_heard(&mut world);
    world.plug(0, STORES as u32);
    assert_everyone_is_heard(&mut world);

    world.wait(3);
    world.loss = 0.0;
    let direct = tap_direct(&mut world);
    assert_everyone_is_heard(&mut world);
    assert_eq!(direct.try_iter().count(), 0);
}

#[test]
fn a_store_whose_lan_is_turned_off_sends_nothing_on_it() {
    let mut world = fleet(6);
    let store = world.registry.agents[0].store;
    std::sync::Arc::make_mut(&mut world.registry).without_lan.insert(store);
    world.amend(&[]);
    let first = world.agent_port(0);
    let polling =
        world.tap(move |sent| (sent.to() == BROADCAST).then(|| (sent.from - first) % STORES));
    assert_everyone_is_heard(&mut world);
    assert!(polling.try_iter().collect::<BTreeSet<_>>().into_iter().eq(1..STORES));
}

#[test]
fn replayed_polls_get_few_replies_and_none_outside_the_subnet() {
    let mut world = fleet(7);
    let first = world.agent_port(0);
    let polls = world.tap(move |sent| {
        (sent.to() == BROADCAST && (sent.from - first).is_multiple_of(STORES))
            .then(|| sent.datagram.bytes.to_vec())
    });
    (0..8).for_each(|_| assert_everyone_is_heard(&mut world));
    world.segments.remove(&first);
    assert_everyone_is_heard(&mut world);
    let polls: Vec<_> = polls.try_iter().collect();
    let missed = polls.iter().filter_map(|bytes| Frame::parse(bytes)?.peek::<Poll>());
    let missed = missed.filter(|poll| poll.sweep == world.sweeps.last().unwrap().id());
    let relays = BTreeSet::from_iter(missed.map(|poll| poll.relay)).len();

    let mut reflected = |victim, times| {
        let mut total = 0;
        for poll in polls.iter().cycle().take(times * polls.len()) {
            let mut out = Outbox::default();
            world.now = world.now + crate::world::ms(10);
            world.agents[0].receive(world.now, victim, poll, &mut out);
            let bytes: usize = out.iter().map(|it| usize::from(it.copies) * it.bytes.len()).sum();
            assert!(bytes < poll.len(), "{bytes} bytes for {}", poll.len());
            total += bytes;
        }
        total
    };
    assert_eq!(reflected(([192, 0, 2, 1], 53).into(), 1000), 0);
    // The agent has missed only the last sweep, so it answers only those polls, and each only once.
    let bytes = reflected(address(9999), 1);
    assert!((1..2 * polls[0].len() * relays).contains(&bytes), "{bytes} bytes for {relays} relays");
    assert_eq!(reflected(address(9999), 1000), 0);
}

/// Every collector is in the attacker's hands for as long as it collects.
#[test]
fn collectors_that_say_nothing_or_leave_their_segments_out_cost_only_time() {
    for is_silent in [true, false] {
        let mut world = fleet(10);
        world.warm_up();
        let (first, registry) = (world.agent_port(0), world.registry.clone());
        let own = move |sweep: &SignedSweep, n: usize| {
            Aggregate::single((n / STORES) as u8, matching_receipt(&registry, sweep, n))
        };
        world.meddle(move |sent, out| match sent.message(Kind::FromAgent) {
            Some(FromAgent::Collected { .. }) if is_silent => {}
            Some(FromAgent::Collected { sweep, echo, .. }) => {
                let receipts = own(sent.sweep(sweep), sent.from - first);
                sent.rewrite(&FromAgent::Collected { sweep, receipts, echo }, out);
            }
            _ => sent.pass(out),
        });
        (0..3).for_each(|_| assert_eq!(world.ask("true").count, Some(AGENTS as u64)));
    }
}
