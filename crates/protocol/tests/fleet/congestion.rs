//! Narrow links and full queues, and what relays and agents can add to them.

use std::{cell::Cell, collections::BTreeMap, mem::replace, rc::Rc, time::Duration};

use tallyproof_protocol::wire::{FromAgent, Kind, Request, Stamp, Work};
use tallyproof_sketch::Status;

use crate::world::{World, assert_exactly, ms, port};

/// The most times that one witness is sent on one path, while the relays hold everything in their
/// queues for half a second. The replies then take 1.3 s.
fn answers_during_a_stall(world: &mut World) -> usize {
    let sent = world.tap(|sent| match sent.message(Kind::FromAgent)? {
        FromAgent::Witness { .. } => Some((sent.from, sent.to())),
        _ => None,
    });
    world.submit("n < 100");
    world.pass(ms(230));
    let relays = world.relay_ports();
    world.hold_back(move |port| relays.contains(&port), 500);
    world.pass(ms(1500));
    let mut counts = BTreeMap::<_, usize>::new();
    sent.try_iter().for_each(|path| *counts.entry(path).or_default() += 1);
    counts.into_values().max().unwrap()
}

#[test]
fn witnesses_that_are_only_queued_are_not_sent_again_and_again() {
    let (mut new, mut warm) = (World::new(1200, 40, 3, 1), World::new(1200, 40, 3, 1));
    warm.warm_up();
    let answers = [&mut new, &mut warm].map(answers_during_a_stall);
    assert!(answers.iter().all(|&it| it <= 6), "{answers:?} answers on one path");
}

/// A part's witnesses can take two orders, and they are lacking for about 1.5 s.
#[test]
fn witnesses_that_are_only_queued_cost_their_routes_few_orders() {
    let (mut new, mut warm) = (World::new(1200, 40, 3, 1), World::new(1200, 40, 3, 1));
    warm.warm_up();
    for world in [&mut new, &mut warm] {
        let orders = world.tap(|sent| sent.orders());
        answers_during_a_stall(world);
        let mut counts = BTreeMap::<_, usize>::new();
        for order in orders.try_iter().filter(|it| matches!(it.task.work, Work::Witnesses(_))) {
            *counts.entry((order.task.part, order.route)).or_default() += 1;
        }
        let most = counts.into_values().max().unwrap();
        assert!(most <= 2 * 15, "{most} orders on one route");
    }
}

/// A starved fleet is silent too, and asking it without pause keeps it starved.
#[test]
fn a_fleet_that_stays_silent_is_asked_far_less_however_many_questions_come() {
    let mut world = World::with_stores(1200, 300, 40, 3, 1);
    world.unplug(|_| true);
    let asks = world.tap_requests();
    let asked = [(); 3].map(|()| {
        assert_eq!(world.ask("n == 0").status, Status::Suspect);
        world.wait(1);
        asks.try_iter().count()
    });
    assert!(asked[0] < 12 * 1200, "{asked:?}");
    assert!(asked[1..].iter().all(|&it| it < 2 * 1200), "{asked:?}");
    assert_eq!(world.verified_waits("n == 0", 40, ms(50)), []);
    let under_load = asks.try_iter().count();
    assert!(under_load < 10 * 1200, "{under_load} requests for 40 questions");
}

/// What asking 12,000 hosts four times takes.
pub const SWEEP: u64 = 4 * 12_000;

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

/// The asks that are dropped, and whether the count is exact, for the 12th to the 21st question on
/// an interface that needs this long for a sweep.
fn once_settled(sweep_ms: u64) -> Vec<(u64, bool)> {
    let mut world = World::with_stores(12_000, 120, 90, 3, 2);
    world.warm_up();
    let dropped = share_an_interface(&mut world, SWEEP / sweep_ms);
    let mut ask = || {
        let answer = world.ask("n < 100");
        (dropped.take(), answer.status == Status::Verified && answer.count == Some(100))
    };
    (0..21).map(|_| ask()).skip(11).collect()
}

#[test]
fn an_interface_that_all_relays_share_is_not_overrun() {
    let later = once_settled(125);
    assert!(later.iter().all(|&(dropped, _)| dropped < SWEEP / 4), "{later:?}");
    assert!(later.iter().filter(|&&(_, is_exact)| is_exact).count() >= 9, "{later:?}");
}

#[test]
fn a_very_slow_interface_that_all_relays_share_is_not_overrun() {
    let later = once_settled(400);
    assert!(later.iter().all(|&(dropped, _)| dropped < SWEEP / 4), "{later:?}");
    assert!(later.iter().filter(|&&(_, is_exact)| is_exact).count() >= 9, "{later:?}");
}

#[test]
fn a_link_that_narrows_is_not_overrun_and_is_used_in_full_once_it_widens() {
    let [mut world, mut twin] = [(); 2].map(|()| World::with_stores(1500, 6, 12, 3, 4));
    let ask = |world: &mut World| (0..10).for_each(|_| assert_exactly(&world.ask("n < 30"), 30));
    ask(&mut world);
    ask(&mut twin);
    let before = [0, 1].map(|store| twin.time_to_sign(store));
    world.narrow(0, 256);
    ask(&mut world);
    let (mut link, longest) =
        (replace(&mut world.queue, Box::new(|_| None)), Rc::new(Cell::default()));
    let seen = Rc::clone(&longest);
    world.queue = Box::new(move |sent| {
        let queued = link(sent);
        seen.set(queued.unwrap_or(Duration::MAX).max(seen.get()));
        queued
    });
    assert_exactly(&world.ask("n < 30"), 30);
    let other = world.time_to_sign(1);
    world.heal();
    ask(&mut world);
    let after = world.time_to_sign(0);
    assert!(longest.get() <= ms(400), "the link's queue overflowed");
    let is_as_fast = after < before[0] * 5 / 4 && other < before[1] * 11 / 10;
    assert!(is_as_fast, "{before:?}, then {after:?} and {other:?}");
}

/// The agent answers each request twenty times, and each time claims that it was made long ago.
#[test]
fn a_stolen_agents_false_echoes_do_not_slow_its_store() {
    let [usual, slowed] = [false, true].map(|lies| {
        let mut world = World::new(600, 12, 3, 5);
        world.warm_up();
        let stolen = world.agent_port(0);
        world.meddle(move |sent, out| match sent.message(Kind::FromAgent) {
            Some(FromAgent::Receipt { sweep, receipt, .. }) if lies && sent.from == stolen => {
                for age_ms in 500..520 {
                    let sent_ms = ((sent.now.micros / 1000) as u16).wrapping_sub(age_ms);
                    let echo = Stamp { sent_ms, is_counted: false };
                    sent.rewrite(&FromAgent::Receipt { sweep, receipt, echo }, out);
                }
            }
            _ => sent.pass(out),
        });
        (0..10).for_each(|_| assert_exactly(&world.ask("n < 30"), 30));
        world.time_to_sign(0)
    });
    assert!(slowed < usual * 11 / 10, "{slowed:?}, and {usual:?} is usual");
}

/// The relay repeats every request that it has made in the sweep, 100 times a second for 5 s, and
/// asks for as many copies of each reply as it may.
#[test]
fn a_hostile_relay_gets_few_bytes_out_of_honest_agents_however_often_it_asks() {
    let mut world = World::new(240, 12, 3, 6);
    world.loss = 0.0;
    let (hostile, first) = (world.store_relays(0)[0], world.agent_port(0));
    let asked = world.tap(move |sent| {
        sent.request().filter(|_| sent.from == port(hostile)).map(|it| (sent.to() - first, it))
    });
    assert_exactly(&world.ask("true"), 240);
    let (asked, sweep) = (Vec::from_iter(asked.try_iter()), world.sweeps[0].clone());
    assert!(asked.iter().any(|(_, it)| matches!(it, Request::Witness(_))));
    let sent = world.tap(move |sent| {
        let bytes = sent.datagram.bytes.len() * usize::from(sent.datagram.copies);
        (sent.from >= first).then_some((sent.from, bytes))
    });
    for _ in 0..500 {
        asked.iter().for_each(|&(n, request)| world.ask_agent(hostile, n, &sweep, request));
        world.pass(ms(10));
    }
    let mut bytes = BTreeMap::<_, usize>::new();
    sent.try_iter().for_each(|(host, it)| *bytes.entry(host).or_default() += it);
    let most = bytes.into_values().max().unwrap();
    assert!(most < 4000, "{most} bytes from one host");
}

/// How many bytes a host one relay gets out of a segment of 60 in a sweep of 64 questions, in the
/// first 200 ms and in all. It keeps asking every host to collect, and to expect this many of the
/// others. Their receipts are a few milliseconds apart, and too late for the first report.
fn bytes_from_collectors(expected: u8) -> [usize; 2] {
    let mut world = World::new(720, 12, 3, 7);
    world.loss = 0.0;
    (0..720).for_each(|n| world.plug(n, (n % 12) as u32));
    world.wait(3);
    let (hostile, first) = (world.store_relays(0)[0], world.agent_port(0));
    world.queue = Box::new(move |sent| {
        let is_reply = sent.frame().kind == Kind::ToCollector;
        Some(ms(if is_reply { 5 + (sent.from - first) as u64 / 48 } else { 0 }))
    });
    let sent = world.tap(move |sent| {
        let is_in_s0 = sent.from.checked_sub(first).is_some_and(|n| n % 12 == 0);
        let bytes = sent.datagram.bytes.len() * usize::from(sent.datagram.copies);
        (is_in_s0 && sent.to() == port(hostile)).then_some(bytes)
    });
    (0..64).for_each(|it| _ = world.submit(&format!("store == 's1' && n == {it}")));
    world.tick();
    let sweep = world.sweeps[0].clone();
    assert_eq!(sweep.sweep.queries(), 64);
    let request = Request::Collect {
        expected: (60 - expected..60).collect(),
        absent: (0..60 - expected).collect(),
    };
    let each = [(); 500].map(|()| {
        (0..720).step_by(12).for_each(|n| world.ask_agent(hostile, n, &sweep, request));
        world.pass(ms(10));
        sent.try_iter().sum::<usize>()
    });
    [&each[..20], &each].map(|it| it.iter().sum::<usize>() / 60)
}

#[test]
fn a_hostile_relay_gets_no_report_out_of_collectors_for_each_host_that_is_late() {
    let bytes = [0, 3, 60].map(bytes_from_collectors);
    assert!(bytes.iter().all(|&[at_once, all]| at_once < 2500 && all < 7000), "{bytes:?}");
}

/// The hosts of `s0` match all 64 questions, and the relay repeats the requests for their witnesses.
#[test]
fn limit_a_hostile_relay_gets_two_kilobytes_for_each_witness() {
    let mut world = World::new(240, 12, 3, 6);
    world.loss = 0.0;
    let (hostile, first) = (world.store_relays(0)[0], world.agent_port(0));
    let asked = world.tap(move |sent| {
        let request = sent.request().filter(|it| matches!(it, Request::Witness(_)));
        request.filter(|_| sent.from == port(hostile)).map(|it| (sent.to() - first, it))
    });
    (0..64).for_each(|it| _ = world.submit(&format!("n % 12 == 0 && n != -{it}")));
    world.pass(ms(400));
    let (asked, sweep) = (Vec::from_iter(asked.try_iter()), world.sweeps[0].clone());
    let sent = world.tap(move |sent| {
        let bytes = sent.datagram.bytes.len() * usize::from(sent.datagram.copies);
        (sent.from >= first).then_some((sent.from, bytes))
    });
    for _ in 0..500 {
        asked.iter().for_each(|&(n, request)| world.ask_agent(hostile, n, &sweep, request));
        world.pass(ms(10));
    }
    let mut bytes = BTreeMap::<_, usize>::new();
    sent.try_iter().for_each(|(host, it)| *bytes.entry(host).or_default() += it);
    let most = bytes.into_values().max().unwrap() / 64;
    assert!(most < 2500, "{most} bytes for each witness");
}

/// A store's parts share its link, so the first can keep the others silent for longer than an outage.
#[test]
fn parts_that_are_queued_behind_another_of_their_store_are_waited_for() {
    let mut world = World::with_stores(1280, 1, 3, 3, 1);
    world.querier.set_term(1);
    world.warm_up();
    let (first, began) = (world.agent_port(0), world.now);
    world.queue = Box::new(move |sent| {
        let turn_ms =
            sent.from.checked_sub(first).map_or(0, |n| if n < 256 { 5 * n } else { 2200 });
        Some(began + ms(turn_ms as u64) - sent.now)
    });
    assert_eq!(world.ask("n < 0").unheard_count, 0);
}
