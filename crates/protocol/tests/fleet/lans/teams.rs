//! The parts of a large store share their collectors, so that its hosts are not each sent every part's polls.

use std::{collections::BTreeSet, sync::mpsc};

use tallyproof_protocol::{
    Node, Outbox,
    wire::{FromAgent, Kind, More, Request, Seats, Stamp, StandIn, ToAgent},
};

use crate::{
    batching::ask_together,
    interception::{Sent, datagram, with_ciphertexts},
    world::{BROADCAST, World, address, assert_exactly, ms, port},
};

const HOSTS: usize = 2048;
const SEGMENTS: usize = 4;

/// One store of eight parts, each with 64 hosts on each segment.
fn head_office(seed: u64, meddle: impl FnOnce(&mut World)) -> World {
    let mut world = World::with_stores(HOSTS, 1, 3, 3, seed);
    meddle(&mut world);
    (0..HOSTS).for_each(|n| world.plug(n, (n % SEGMENTS) as u32));
    while !knows_every_segment(&world) {
        world.wait(1);
    }
    world
}

fn knows_every_segment(world: &World) -> bool {
    world.relays.iter().all(|it| it.contacts().iter().all(|it| it.1.segment.is_some()))
}

fn tap_pollers(world: &mut World) -> mpsc::Receiver<usize> {
    world.tap(|sent| (sent.to() == BROADCAST).then_some(sent.from))
}

fn tap_direct(world: &mut World) -> mpsc::Receiver<usize> {
    world.tap(|sent| (sent.request() == Some(Request::Receipt)).then(|| sent.to()))
}

#[track_caller]
fn assert_everyone_is_heard(world: &mut World) {
    let answer = world.ask("n < 100");
    assert_exactly(&answer, 100);
    assert_eq!(answer.complement, Some(HOSTS as u64 - 100));
}

#[test]
fn each_segment_is_polled_by_one_host_for_all_parts_and_by_another_in_the_next_sweep() {
    let mut world = head_office(1, |_| {});
    world.loss = 0.0;
    let (pollers, direct, mut all) =
        (tap_pollers(&mut world), tap_direct(&mut world), BTreeSet::new());
    for _ in 0..3 {
        assert_everyone_is_heard(&mut world);
        let pollers = BTreeSet::from_iter(pollers.try_iter());
        assert_eq!(pollers.len(), SEGMENTS);
        all.extend(pollers);
    }
    assert_eq!((all.len(), direct.try_iter().count()), (3 * SEGMENTS, 0));
}

/// Each part's 64 receipts then need two aggregates, and the questions need pages.
#[test]
fn a_wide_sweep_over_lossy_links_needs_few_collectors_too() {
    let mut world = head_office(2, |_| {});
    (0..2).for_each(|_| assert_everyone_is_heard(&mut world));
    world.wait(2);
    let pollers = tap_pollers(&mut world);
    let questions = Vec::from_iter((1..=70).map(|n| format!("n == {n}")));
    ask_together(&mut world, &questions).iter().for_each(|it| assert_exactly(it, 1));
    assert!(BTreeSet::from_iter(pollers.try_iter()).len() <= 4 * SEGMENTS);
}

#[test]
fn parts_whose_agents_know_nothing_of_teams_poll_for_themselves() {
    let mut world = head_office(3, |world| {
        let old = world.agent_port(0)..world.agent_port(512);
        world.meddle(move |sent, out| match sent.message::<FromAgent>(Kind::FromAgent) {
            Some(hello) if old.contains(&sent.from) => sent.rewrite(&hello, out),
            _ => sent.pass(out),
        });
    });
    world.loss = 0.0;
    let (pollers, direct) = (tap_pollers(&mut world), tap_direct(&mut world));
    assert_everyone_is_heard(&mut world);
    assert_eq!(BTreeSet::from_iter(pollers.try_iter()).len(), 3 * SEGMENTS);
    assert_eq!(direct.try_iter().count(), 0);
}

fn collected_for_another(sent: Sent<'_>) -> Option<(FromAgent, More)> {
    let (message, more) =
        Some(sent.frame()).filter(|it| it.kind == Kind::FromAgent)?.peek_with_more()?;
    more.get::<u32>(FromAgent::IN_PLACE_OF).map(|_| (message, more))
}

#[test]
fn stand_ins_that_say_nothing_or_garble_their_teams_cost_only_time() {
    for is_silent in [true, false] {
        let mut world = head_office(4, |_| {});
        world.meddle(move |sent, out| match collected_for_another(sent) {
            Some(_) if is_silent => {}
            Some((FromAgent::Collected { sweep, receipts, echo }, more)) => {
                let receipts = with_ciphertexts(&receipts, |text| text ^ 1);
                sent.rewrite(&(FromAgent::Collected { sweep, receipts, echo }, more), out);
            }
            _ => sent.pass(out),
        });
        assert_everyone_is_heard(&mut world);
    }
}

#[test]
fn a_relay_gets_no_receipt_twice_from_a_stand_in_by_naming_other_seats() {
    let mut world = head_office(5, |_| {});
    world.loss = 0.0;
    assert_everyone_is_heard(&mut world);
    let (relay, sweep) = (world.store_relays(0)[0], world.sweeps.last().unwrap().clone());
    let link = (port(relay), world.agent_port(0));
    let shares = world.tap(move |sent| collected_for_another(sent).filter(|_| sent.from == link.1));
    for seat in 256..512 {
        let request = Request::Collect { expected: (0..=255).collect(), absent: Seats::default() };
        let stamp = Stamp::at(world.now);
        let ask = ToAgent::Ask { relay, sweep: sweep.id(), stamp, copies: 1, request };
        let stand_in = StandIn { seat, first_part: 0, parts: 8 };
        let message = (ask, More::default().with(ToAgent::STAND_IN, &stand_in));
        let (bytes, mut out) =
            (datagram(link, (Kind::ToAgent, 0), &message, &[]), Outbox::default());
        world.agents[0].receive(world.now, address(link.0), &bytes, &mut out);
        world.send(link.1, &mut out);
        world.pass(ms(1));
    }
    assert_eq!(shares.try_iter().count(), 1);
}

/// Late replies show that the store is there, and used to bring on ever more collectors.
#[test]
fn a_store_whose_aggregates_are_all_lost_has_few_hosts_poll_it() {
    let mut world = head_office(6, |_| {});
    world.drop_if(|it| matches!(it.message(Kind::FromAgent), Some(FromAgent::Collected { .. })));
    let pollers = tap_pollers(&mut world);
    assert_everyone_is_heard(&mut world);
    assert!(BTreeSet::from_iter(pollers.try_iter()).len() <= 3 * SEGMENTS);
}
