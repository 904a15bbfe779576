//! Hidden hosts whose path with no relay is slow, blocked or out of date.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use tallyproof_protocol::{
    Time, Topology,
    wire::{FromAgent, Kind, Request, ToAgent},
};
use tallyproof_registry::{AgentId, QuerierEntry, direct_address};
use tallyproof_sketch::{Answer, Doubt, HostCounts, Status};

use crate::{
    direct::{fleet, hide, is_direct, open_quickly, says_it_was_down},
    world::{World, address, assert_exactly, key, ms, port},
};

fn lossless_fleet(seed: u64) -> World {
    let mut world = World::with_stores(1200, 24, 12, 3, seed);
    world.loss = 0.0;
    open_quickly(&mut world);
    (0..12).for_each(|_| _ = world.time("n < 0", 0));
    world
}

#[test]
fn a_hidden_host_that_has_been_slow_is_waited_for_and_testifies() {
    for delay_ms in [500, 1000, 2000] {
        let mut world = lossless_fleet(1);
        let slow = world.agent_port(7);
        hide(&mut world, |n| n == 7);
        world.hold_back(move |port| port == slow, delay_ms);
        for _ in 0..3 {
            world.ask("n > 100");
            world.wait(2);
        }
        for (question, matches) in [("n == 7", 1), ("n < 20", 20)].repeat(3) {
            assert_exactly(&world.ask(question), matches);
            world.wait(1);
        }
    }
}

/// Stamps hold the low 16 bits of the clock, so the last seconds of each cycle come just before 0.
#[test]
fn a_hidden_host_that_is_just_back_is_counted_at_any_time_of_the_clock() {
    let mut world = lossless_fleet(2);
    for (host, cycle_ms) in [(7, 61_000), (8, 63_000), (9, 64_000)] {
        world.unplug(move |n| n == host);
        for _ in 0..3 {
            world.time("n < 0", 0);
            world.wait(3);
        }
        let clock_ms = (world.now - Time::default()).as_millis() as u64;
        world.pass(ms((cycle_ms + 65_536 - clock_ms % 65_536) % 65_536));
        world.heal();
        hide(&mut world, move |n| n == host);
        assert_exactly(&world.ask(&format!("n == {host}")), 1);
        world.heal();
    }
}

#[test]
fn an_answer_says_that_the_path_was_down_if_a_firewall_has_closed_one_hosts() {
    for is_one_way in [false, true] {
        let mut world = lossless_fleet(3);
        let host = world.agent_port(7);
        world.drop_if(move |it| {
            is_direct(it) && (it.to() == host || it.from == host && !is_one_way)
        });
        world.wait(140);
        assert_exactly(&world.ask("n == 0"), 1);
        world.wait(140);
        hide(&mut world, |n| n == 7);
        let answer = world.ask("n == 7");
        assert!(says_it_was_down(&answer), "{answer:?}");
    }
}

#[test]
fn a_host_whose_path_was_open_until_it_crashed_is_no_sign_that_the_path_is_down() {
    let mut world = lossless_fleet(4);
    world.unplug(|n| n == 7);
    for _ in 0..4 {
        assert!(!says_it_was_down(&world.ask("n == 7")));
        world.wait(90);
    }
}

#[test]
fn a_restarted_querier_reaches_a_hidden_host_if_its_own_address_or_the_leaders_is_right() {
    for wrong in 0..2 {
        let mut world = lossless_fleet(5);
        let mut known = [(); 2].map(|()| world.querier.known_paths());
        known[wrong][7].as_mut().unwrap().address.set_port(60_000);
        world.restart_querier(2);
        known.into_iter().for_each(|it| world.querier.restore_paths(it));
        hide(&mut world, |n| n == 7);
        assert_exactly(&world.ask("n == 7"), 1);
    }
}

#[test]
fn an_answer_says_that_the_path_was_down_if_a_hosts_address_was_only_a_saved_one() {
    let mut world = lossless_fleet(5);
    let mut saved = world.querier.known_paths();
    saved[7].as_mut().unwrap().address.set_port(60_000);
    world.restart_querier(2);
    world.querier.restore_paths(saved);
    hide(&mut world, |n| n == 7);
    let answer = world.ask("n == 7");
    assert!(says_it_was_down(&answer), "{answer:?}");
}

/// A store's hosts reply this far apart, and ten of them are dead. Its direct path seems long.
fn with_a_trickling_store(apart_ms: u64, seed: u64) -> World {
    let mut world = World::with_stores(3000, 60, 40, 3, seed);
    let first = world.agent_port(0);
    let seat = move |port: usize| port.checked_sub(first).filter(|n| n % 60 == 7).map(|n| n / 60);
    world.loss = 0.0;
    world.queue = Box::new(move |sent| {
        Some(ms(seat(sent.from).filter(|_| is_direct(sent)).map_or(0, |_| 230)))
    });
    world.open_direct_paths();
    world.warm_up();
    world.unplug(|n| n % 60 == 7 && n / 60 >= 40);
    world.queue = Box::new(move |sent| {
        Some(ms(seat(sent.from)
            .map_or(0, |it| if is_direct(sent) { 230 } else { apart_ms * it as u64 })))
    });
    world
}

/// As one has that was queued behind other sweeps.
#[test]
fn a_question_with_little_time_left_has_the_missing_hosts_asked_soon_enough() {
    let mut world = with_a_trickling_store(25, 41);
    let ticket = world.submit_within("n < 100", ms(1540)).unwrap();
    assert_exactly(&world.answer(ticket, |_| ()), 100);
}

#[test]
fn a_question_is_not_held_past_its_deadline_for_the_sake_of_a_later_one() {
    let mut world = with_a_trickling_store(40, 42);
    let ticket = world.submit_within("n < 100", ms(1700)).unwrap();
    world.submit("n < 200");
    hide(&mut world, |n| n % 60 == 7 && n / 60 > 30);
    assert_exactly(&world.answer(ticket, |_| ()), 100);
}

#[test]
fn hosts_follow_a_querier_that_has_moved_after_their_next_knock_at_another() {
    let mut world = World::new(24, 3, 3, 8);
    world.loss = 0.0;
    world.open_direct_paths();
    // The second is the word of a querier that has yet to hear of the move.
    for (version, port, followers) in [(9, 60_000, 24), (8, 61_000, 0), (10, 62_000, 24)] {
        let mut registry = (*world.registry).clone();
        registry.version = version;
        registry.queriers.push(QuerierEntry { name: "q2".into(), address: address(port) });
        world.querier.set_topology(Topology::new(&key(0), registry.into(), None).into());
        let knocks = world.tap(move |it| {
            (Some(it.datagram.to) == direct_address(address(port))).then_some(it.from)
        });
        world.wait(27);
        assert_eq!(BTreeSet::from_iter(knocks.try_iter()).len(), followers);
    }
    let news = world
        .tap(|it| it.message(Kind::ToAgent).filter(|it| matches!(it, ToAgent::Queriers { .. })));
    world.wait(60);
    assert_eq!(news.try_iter().count(), 0);
}

/// A sweep has room to call only hosts of the store's first part, and their replies are slow.
#[test]
fn every_part_of_a_large_store_that_is_back_from_an_outage_is_asked() {
    let mut world = World::with_stores(3000, 5, 12, 3, 9);
    world.loss = 0.0;
    world.open_direct_paths();
    world.warm_up();
    let is_hidden = |n: usize| n.is_multiple_of(5) && !(300..2975).contains(&n);
    world.unplug(is_hidden);
    for _ in 0..3 {
        world.ask("n < 0");
        world.wait(2);
    }
    world.heal();
    hide(&mut world, is_hidden);
    world.queue = Box::new(|sent| Some(ms(if is_direct(sent) { 200 } else { 0 })));
    assert_exactly(&world.ask("n % 5 == 0 && n >= 2975"), 5);
}

/// See journal/bugs/r3-036-old-direct-address.md.
#[test]
fn a_host_that_died_before_the_querier_started_is_no_sign_that_the_path_is_down() {
    let mut world = lossless_fleet(10);
    world.unplug(|n| n == 7);
    let known = world.querier.known_paths();
    world.restart_querier(2);
    world.querier.restore_paths(known);
    world.wait(30);
    assert!(!says_it_was_down(&world.ask("n < 0")), "it warns of a path that works");
}

#[test]
fn nor_is_one_that_has_never_run_until_it_checks_in() {
    let mut world = lossless_fleet(10);
    world.unplug(|n| n == 7);
    world.restart_querier(2);
    world.wait(30);
    (0..3).for_each(|_| assert!(!says_it_was_down(&world.ask("n < 0"))));
    world.querier.set_cut_off(vec![AgentId(7)].into());
    assert!(says_it_was_down(&world.ask("n < 0")));
}

#[test]
fn nor_is_one_that_died_while_another_querier_swept() {
    let mut world = lossless_fleet(10);
    world.restart_querier(2);
    world.wait(30);
    world.unplug(|n| n == 7);
    world.wait(240);
    (0..3).for_each(|_| assert!(!says_it_was_down(&world.ask("n < 0"))));
}

/// Hidden matches then give the querier the same bytes as dead hosts that do not match.
#[track_caller]
fn assert_claims_no_more_than_both_allow(answer: &Answer, hidden: &[&str], matches: u64) {
    assert!(says_it_was_down(answer) && answer.has(Doubt::DirectPathDown), "{answer:?}");
    assert_eq!((answer.interval.unwrap()[1], answer.certain), (matches, Some(false)));
    assert_eq!(answer.unheard_hosts, hidden);
}

#[test]
fn matches_that_are_hidden_while_the_path_is_flooded_are_listed_with_a_warning() {
    let mut world = lossless_fleet(11);
    world.drop_if(is_direct);
    hide(&mut world, |n| n < 3);
    for _ in 0..4 {
        assert_claims_no_more_than_both_allow(&world.ask("n < 3"), &["h0", "h1", "h2"], 3);
    }
}

/// A neighbour's reply gets through, so no answer would warn of the flood.
#[test]
fn a_hidden_host_is_counted_though_a_flood_takes_its_first_fifteen_datagrams() {
    let mut world = lossless_fleet(21);
    hide(&mut world, |n| n == 7);
    let (host, mut sent) = (world.agent_port(7), 0);
    world.queue = Box::new(move |it| {
        sent += usize::from(it.from == host);
        (it.from != host || sent > 15).then_some(ms(0))
    });
    assert_exactly(&world.ask("n == 7"), 1);
}

#[test]
// Known bug (misleading): journal/bugs/a-flood-that-lets-one-reply-through.md
#[should_panic(expected = "one reply passed for a path that works")]
fn an_answer_says_that_the_path_was_down_if_a_flood_lets_only_one_datagram_through() {
    let mut world = lossless_fleet(22);
    hide(&mut world, |n| n == 7);
    let (host, mut has_room) = (world.agent_port(7), true);
    world.queue = Box::new(move |it| {
        let is_reply = matches!(it.message(Kind::FromAgent), Some(FromAgent::Receipt { .. }));
        let is_flooded = is_reply && it.to() == 0;
        (!is_flooded || (it.from != host && std::mem::take(&mut has_room))).then_some(ms(0))
    });
    assert!(says_it_was_down(&world.ask("n == 7")), "one reply passed for a path that works");
}

/// The first request stands for that of a sweeper which is then lost, with the reply.
#[test]
fn a_hidden_host_answers_a_successor_whose_clock_is_behind_the_last_sweepers() {
    let mut world = lossless_fleet(23);
    hide(&mut world, |n| n == 7);
    let (host, key) =
        (world.agent_port(7), world.querier.topology().direct_key(AgentId(7)).unwrap());
    let (mut is_first, mut has_replied) = (true, false);
    world.meddle(move |sent, out| match sent.message(Kind::ToAgent) {
        Some(ToAgent::Ask { relay, sweep, mut stamp, copies, request })
            if is_direct(sent) && sent.to() == host && std::mem::take(&mut is_first) =>
        {
            stamp.sent_ms = stamp.sent_ms.wrapping_add(5000);
            let ask = ToAgent::Ask { relay, sweep, stamp, copies, request };
            out.write(sent.datagram.to, 1, |to| {
                key.write(to, Kind::ToAgent, 7, &ask, sent.frame().sweep)
            });
        }
        _ => sent.pass(out),
    });
    world.drop_if(move |it| {
        let is_receipt = matches!(it.message(Kind::FromAgent), Some(FromAgent::Receipt { .. }));
        is_receipt && it.from == host && !std::mem::replace(&mut has_replied, true)
    });
    assert_exactly(&world.ask("n == 7"), 1);
}

#[test]
fn a_slightly_late_host_that_one_relay_hides_where_the_path_is_blocked_is_listed_with_a_warning() {
    for relay in 0..3 {
        let mut world = World::with_stores(1200, 24, 12, 3, 12);
        world.loss = 0.0;
        world.warm_up();
        let (late, hostile) = (world.agent_port(7), port(world.store_relays(7)[relay]));
        world.hold_back(move |port| port == late, 300);
        world.drop_if(move |sent| sent.from == late && sent.to() == hostile);
        let answer = world.ask("n < 100");
        if answer.count != Some(100) {
            assert_claims_no_more_than_both_allow(&answer, &["h7"], 100);
        }
    }
}

#[test]
fn a_path_that_has_just_been_blocked_is_reported_for_one_store_and_for_a_host_that_was_down() {
    for (was_down, is_one_way) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = lossless_fleet(13);
        world.unplug(move |n| n == 7 && was_down);
        for _ in 0..3 {
            assert!(!says_it_was_down(&world.ask("n < 0")));
            world.wait(2);
        }
        world.heal();
        let first = world.agent_port(0);
        let is_there = move |port: usize| port.checked_sub(first).is_some_and(|n| n % 24 == 7);
        world.drop_if(move |it| {
            is_direct(it) && (is_there(it.to()) || is_there(it.from) && !is_one_way)
        });
        hide(&mut world, |n| n == 7);
        for _ in 0..3 {
            assert_claims_no_more_than_both_allow(&world.ask("n == 7"), &["h7"], 1);
        }
        assert!(!says_it_was_down(&world.ask("store == 's8'")));
    }
}

#[test]
fn a_store_of_which_nothing_is_heard_always_brings_the_warning() {
    let mut world = World::with_stores(1200, 120, 12, 3, 14);
    open_quickly(&mut world);
    world.warm_up();
    world.unplug(|n| n % 120 == 7);
    assert!((0..4).all(|_| says_it_was_down(&world.ask("n < 0"))));
}

#[test]
fn a_dead_host_in_every_third_store_brings_no_warning_over_lossy_links() {
    let mut world = World::with_stores(3000, 120, 40, 3, 15);
    open_quickly(&mut world);
    world.warm_up();
    world.unplug(|n| n < 40);
    for _ in 0..40 {
        assert!(!says_it_was_down(&world.ask("n < 0")));
        world.wait(1);
    }
}

/// Every request for a witness is held up for so long, on every path.
fn answer_about_one_store_with_late_witnesses(delay_ms: u64) -> Answer {
    let mut world = lossless_fleet(16);
    world.queue = Box::new(move |sent| {
        Some(ms(if matches!(sent.request(), Some(Request::Witness(_))) { delay_ms } else { 0 }))
    });
    world.ask("store == 's7' && n < 0")
}

#[test]
fn an_answer_about_one_store_waits_for_a_witness_and_is_not_verified_without_any() {
    let answer = answer_about_one_store_with_late_witnesses(1500);
    assert_exactly(&answer, 0);
    assert!(answer.witnesses > 0);
    let answer = answer_about_one_store_with_late_witnesses(60_000);
    assert_eq!((answer.status, answer.witnesses), (Status::Incomplete, 0));
}

#[test]
fn no_more_hosts_are_asked_without_relays_than_may_be_unheard_though_collectors_bring_more() {
    let mut world = fleet(17);
    let (first, tolerance) = (world.agent_port(0), world.registry.settings.into());
    let bound = HostCounts { heard: 3000, ..HostCounts::default() }.most_tolerated(tolerance);
    let relays = world.relay_ports();
    // The relays ask as usual, and so collectors gather their segments, but nothing comes back.
    world.drop_if(move |sent| {
        relays.contains(&sent.to()) && sent.from.checked_sub(first).is_some_and(|n| n % 60 < 15)
    });
    let asked = world.tap(move |sent| {
        let host = sent.to().checked_sub(first).filter(|n| is_direct(sent) && n % 60 < 15);
        match host.zip(sent.request()) {
            Some((n, Request::Receipt)) => vec![n],
            Some((n, Request::Collect { expected, .. })) => {
                expected.iter().map(|seat| usize::from(seat) * 60 + n % 60).collect()
            }
            _ => Vec::new(),
        }
    });
    let answer = world.ask("n % 60 < 15");
    let asked = BTreeSet::from_iter(asked.try_iter()).len() as u32;
    assert!((1..=bound).contains(&asked), "{asked} were asked, and the bound is {bound}");
    assert_eq!(
        (answer.status, answer.count),
        (Status::Suspect, Some(answer.direct_path.heard.into()))
    );
}

#[test]
fn a_hidden_host_that_is_back_with_others_is_counted_though_its_first_call_is_lost() {
    let mut world = lossless_fleet(18);
    world.unplug(|n| n < 3);
    (0..2).for_each(|_| _ = world.ask("n < 0"));
    world.wait(3);
    world.heal();
    hide(&mut world, |n| n < 3);
    let (host, mut first_at) = (world.agent_port(0), None);
    world.drop_if(move |it| {
        is_direct(it) && it.to() == host && *first_at.get_or_insert(it.now) == it.now
    });
    assert_exactly(&world.ask("n < 3"), 3);
}

#[test]
fn a_hidden_host_that_is_back_alone_is_counted_though_its_first_call_is_lost() {
    let mut world = lossless_fleet(18);
    world.unplug(|n| n < 1);
    (0..2).for_each(|_| _ = world.ask("n < 0"));
    world.wait(3);
    world.heal();
    hide(&mut world, |n| n < 1);
    let (host, mut first_at) = (world.agent_port(0), None);
    world.drop_if(move |it| {
        is_direct(it) && it.to() == host && *first_at.get_or_insert(it.now) == it.now
    });
    assert_exactly(&world.ask("n < 1"), 1);
}

#[test]
fn a_hidden_host_that_is_just_back_is_counted_by_its_reply_to_the_call() {
    let mut world = lossless_fleet(19);
    world.unplug(|n| n < 1);
    (0..2).for_each(|_| _ = world.ask("n < 0"));
    world.wait(3);
    world.heal();
    hide(&mut world, |n| n < 1);
    let (host, mut receipts) = (world.agent_port(0), 0);
    world.drop_if(move |it| {
        let is_receipt = matches!(it.message(Kind::FromAgent), Some(FromAgent::Receipt { .. }));
        receipts += usize::from(it.from == host && is_receipt);
        it.from == host && is_receipt && receipts > 1
    });
    assert_exactly(&world.ask("n < 1"), 1);
}

#[test]
#[ignore = "a measurement"]
fn measure_how_often_relays_can_hide_a_host_that_is_just_back() {
    for (hosts, draws) in [(1, 4000), (5, 1000)] {
        let mut world = World::with_stores(120, 12, 12, 3, 20);
        open_quickly(&mut world);
        let is_too_low = |_: &_| {
            world.heal();
            world.unplug(move |n| n < hosts);
            for _ in 0..3 {
                world.ask("n < 0");
                world.wait(3);
            }
            world.heal();
            hide(&mut world, move |n| n < hosts);
            let answer = world.ask(&format!("n < {hosts}"));
            answer.status == Status::Verified && answer.count != Some(hosts as u64)
        };
        println!("{hosts} back: {} of {draws} are too low", (0..draws).filter(is_too_low).count());
    }
}

/// All hosts boot in one instant. As with 400,000, the querier needs 10 s to read a knock from each, and
/// its buffer holds a tenth of them.
#[test]
fn a_fleet_whose_first_knocks_overflow_the_querier_is_counted_meanwhile_and_gets_its_paths() {
    const HOSTS: usize = 1000;
    let mut world = World::with_stores(HOSTS, 50, 12, 3, 1);
    open_quickly(&mut world);
    world.restart_querier(2);
    let (mut free_at, dropped) = (world.now, Rc::new(Cell::new(0)));
    let overflow = Rc::clone(&dropped);
    world.queue = Box::new(move |sent| {
        if !is_direct(sent) || !matches!(sent.message(Kind::FromAgent), Some(FromAgent::Knock(_))) {
            return Some(ms(0));
        }
        let queued = Some(free_at - sent.now).filter(|&it| it < ms(1000));
        overflow.set(overflow.get() + usize::from(queued.is_none()));
        free_at = sent.now + queued? + ms(10);
        queued
    });
    world.agents = Vec::from_iter((0..HOSTS).map(|n| world.new_agent(n)));
    let began = world.now;
    while !world.agents.iter().all(|it| it.is_linked()) {
        world.wait(1);
    }
    let has_a_path = |world: &World, n| world.querier.direct_path(world.now, AgentId(n)).is_open();
    while (0..HOSTS as u32).filter(|&n| has_a_path(&world, n)).count() < HOSTS * 9 / 10 {
        assert!(world.now - began < ms(200_000), "over a tenth still have no path");
        assert_exactly(&world.ask("n < 30"), 30);
        world.wait(5);
    }
    assert!(dropped.get() > HOSTS, "only {} knocks were dropped", dropped.get());
}
