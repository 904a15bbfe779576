//! A hostile relay or two, which try to put the honest paths out of use.

use std::collections::{BTreeMap, BTreeSet};

use tallyproof_protocol::{
    Node, Outbox,
    wire::{
        Aggregate, Content, Contents, Down, Edition, FromAgent, Hint, Kind, Method, Order, PartId,
        Reply, Request, Route, Seats, SignedSweep, Sweep, Task, ToAgent, Turn, Up, WitnessRequest,
        Work, split_to_fit,
    },
};
use tallyproof_registry::{AgentId, Bytes, Edit, QuerierId, RelayId, RelayViews, StoreId};
use tallyproof_sketch::{Answer, Receipt, Serial, Witness};

use crate::{
    congestion::{SWEEP, share_an_interface},
    interception::{datagram, link, receipts_of, reply, report},
    world::{STORES, World, address, assert_exactly, key, ms, port},
};

const PART: PartId = PartId { store: StoreId(0), number: 0 };

/// Sweeps of an earlier leader. A node that was off or new at the time has never seen them.
fn old_sweeps(count: u32) -> Vec<SignedSweep> {
    sweeps_of_run(7, count)
}

fn sweeps_of_run(run: u8, count: u32) -> Vec<SignedSweep> {
    let sweep = |number| {
        let serial = Serial { querier: QuerierId(1), boot: Bytes([run; 4]), number };
        Sweep::new(
            serial,
            1,
            Bytes([7; 16]),
            Contents {
                prompts: &[&"false".into()],
                hint: <_>::default(),
                definitions: &<_>::default(),
            },
            &key(0).question_secret(),
        )
        .sign(&key(0))
    };
    (0..count).map(sweep).collect()
}

/// Asks for the hosts of `s0`, and calls `attack` as soon as the sweep has left the querier.
fn ask_with(world: &mut World, attack: impl FnOnce(&mut World, &SignedSweep)) -> Answer {
    let (known, mut attack) = (world.sweeps.len(), Some(attack));
    world.ask_while("n % 12 == 0", |world| {
        if let Some(sweep) = world.sweeps.get(known).cloned()
            && let Some(attack) = attack.take()
        {
            attack(world, &sweep);
        }
    })
}

/// Makes the first relay of `route` send the second relay `count` orders that no querier made. They
/// get past the check of passes, as if the middle relay were hostile too.
fn invent(world: &mut World, route: &[RelayId], sweep: &SignedSweep, work: &Work, count: u64) {
    let orders = invented(route, work, count).map(|it| with_pass(it, sweep));
    send_down(world, sweep, &Vec::from_iter(orders));
}

fn invented(route: &[RelayId], work: &Work, count: u64) -> impl Iterator<Item = Order> {
    let order = |n: u64| Order {
        more: Default::default(),
        route: Route::try_from(&*route).unwrap(),
        task: task(work.clone()),
        mac: n.to_be_bytes(),
        pass: None,
    };
    (0..count).map(order)
}

fn with_pass(order: Order, sweep: &SignedSweep) -> Order {
    let pass = order.middle().map(|it| order.pass_under(&link(0, port(it)), &sweep.digest));
    Order { pass, ..order }
}

fn send_down(world: &mut World, sweep: &SignedSweep, orders: &[Order]) {
    let (from, to) = (orders[0].route[0], orders[0].route[1]);
    for orders in split_to_fit(orders, sweep.bytes.len()) {
        let down = Down::Orders { sweep: sweep.id(), orders: orders.into() };
        let bytes =
            datagram((port(from), port(to)), (Kind::FromParent, from.0), &down, &sweep.bytes);
        world.inject(port(from), port(to), bytes);
    }
}

fn task(work: Work) -> Task {
    Task { round: 1, part: PART, turn: Turn::ALONE, copies: 1, last_copies: 1, work }
}

fn whole_part() -> Work {
    Work::Receipts {
        expected: (0..=255).collect(),
        absent: Seats::default(),
        method: Method::Folded,
    }
}

fn parents(world: &World, relay: RelayId) -> Vec<RelayId> {
    world.registry.relays[relay.index()].parents.clone()
}

/// A fleet of three layers in which `s0` has one working route. Returns the fleet, that route, and
/// another parent of the route's middle relay.
fn one_route_left(seed: u64) -> (World, [RelayId; 3], RelayId) {
    let mut world = World::new(240, 150, 3, seed);
    let relays = world.store_relays(0);
    let (last, middles) = (relays[0], parents(&world, relays[0]));
    let (middle, tops) = (middles[0], parents(&world, middles[0]));
    let (top, other) = (tops[0], tops[1]);
    world.kill(&relays[1..]);
    world.drop_if(move |sent| {
        let is_cut = |from, to| sent.from == port(from) && sent.to() != port(to);
        (is_cut(last, middle) || is_cut(middle, top))
            && sent.message::<Up<'_>>(Kind::FromChild).is_some()
    });
    world.loss = 0.0;
    world.time("n % 12 == 0", 20);
    (world, [top, middle, last], other)
}

#[test]
fn old_sweeps_do_not_make_agents_forget_the_present_one() {
    let (mut world, old) = (World::new(1200, 12, 3, 60), old_sweeps(100));
    let relay = world.store_relays(0)[0];
    let answer = ask_with(&mut world, |world, sweep| {
        for n in (0..1200).step_by(STORES) {
            [sweep]
                .into_iter()
                .chain(&old)
                .for_each(|it| world.ask_agent(relay, n, it, Request::Receipt));
        }
    });
    assert_exactly(&answer, 100);
}

/// Whether an agent replies when a relay asks it about this sweep.
fn replies(world: &mut World, sweep: &SignedSweep) -> bool {
    let (own, id) = (world.agent_port(0), sweep.id());
    let receipts = world.tap(move |sent| match sent.message(Kind::FromAgent) {
        Some(FromAgent::Receipt { sweep, .. }) if sent.from == own && sweep == id => Some(()),
        _ => None,
    });
    world.ask_agent(world.store_relays(0)[0], 0, sweep, Request::Receipt);
    world.pass(ms(30));
    world.heal();
    receipts.try_recv().is_ok()
}

#[test]
fn old_sweeps_of_many_runs_do_not_make_an_agent_forget_one_that_is_open() {
    let (mut world, open) = (World::new(12, 3, 3, 69), sweeps_of_run(200, 4));
    assert!(open.iter().all(|it| replies(&mut world, it)));
    for old in (0..30).flat_map(|run| sweeps_of_run(run, 3)) {
        assert!(replies(&mut world, &old));
    }
    assert!(open.iter().all(|it| replies(&mut world, it)));
}

#[test]
fn an_agent_never_answers_an_old_sweep_again_however_many_runs_have_followed() {
    let (mut world, first) = (World::new(12, 3, 3, 69), sweeps_of_run(200, 1));
    assert!(replies(&mut world, &first[0]));
    world.wait(7);
    assert!((0..32).all(|run| replies(&mut world, &sweeps_of_run(run, 1)[0])));
    assert!(!replies(&mut world, &first[0]), "it answered the old sweep again");
}

/// The requests were recorded while the host was off, and nobody needs a key to send them again.
#[test]
fn requests_that_a_host_has_missed_do_not_keep_out_new_sweeps_however_many_are_replayed() {
    let (mut world, old) = (World::new(120, 3, 3, 69), old_sweeps(2400));
    let (own, relays) = (world.agent_port(0), world.store_relays(0));
    // Each link is brought the next of them until the host answers it.
    let mut queues = Vec::from_iter(relays.iter().enumerate().map(|(at, &relay)| {
        let ask = |sweep: &SignedSweep| {
            let (stamp, request) = (Default::default(), Request::Receipt);
            let ask = ToAgent::Ask { relay, sweep: sweep.id(), stamp, copies: 1, request };
            datagram((port(relay), own), (Kind::ToAgent, 0), &ask, &sweep.bytes)
        };
        Vec::from_iter(old.iter().skip(at).step_by(3).rev().map(ask))
    }));
    let mut replay = |world: &mut World| {
        for queue in &mut queues {
            let (now, mut out) = (world.now + ms(1), Outbox::default());
            world.agents[0].receive(now, address(9999), &queue[queue.len() - 1], &mut out);
            queue.pop_if(|_| !out.is_empty());
        }
    };
    for _ in 0..300 {
        replay(&mut world);
        world.tick();
    }
    assert_eq!(world.ask_while("n == 0", replay).count, Some(1), "the host was not counted");
}

#[test]
fn a_relay_passes_on_no_order_that_its_parent_invented() {
    let (mut world, [_, middle, last], hostile) = one_route_left(69);
    let passed = world.tap(move |sent| match sent.message(Kind::FromParent) {
        Some(Down::Orders { orders, .. }) if sent.from == port(middle) => orders.into_owned(),
        _ => Vec::new(),
    });
    ask_with(&mut world, |world, sweep| {
        let orders = Vec::from_iter(invented(&[hostile, middle, last], &whole_part(), 100));
        send_down(world, sweep, &orders);
    });
    let invented = passed.try_iter().filter(|it| u64::from_be_bytes(it.mac) < 100).count();
    assert_eq!(invented, 0, "invented orders were passed on");
}

/// The top relays keep each order's pass, and change its task or its MAC.
#[test]
fn a_pass_is_good_for_no_other_order() {
    for changes_mac in [false, true] {
        let mut world = World::new(240, 150, 3, 69);
        world.meddle(move |sent, out| match sent.message(Kind::FromParent) {
            Some(Down::Orders { sweep, mut orders }) if sent.from == port(orders[0].route[0]) => {
                for order in orders.to_mut() {
                    assert!(order.pass.is_some());
                    *if changes_mac { &mut order.mac[0] } else { &mut order.task.round } ^= 1;
                }
                sent.rewrite(&Down::Orders { sweep, orders }, out);
            }
            _ => sent.pass(out),
        });
        let passed = world.tap(|sent| match sent.message(Kind::FromParent)? {
            Down::Orders { orders, .. } => (sent.from == port(orders[0].route[1])).then_some(()),
            _ => None,
        });
        assert_eq!((world.ask("true").count, passed.try_iter().count()), (None, 0));
    }
}

/// An agent that went back to the older hint would cancel its fetch of the list.
#[test]
fn an_old_sweep_does_not_make_an_agent_forget_that_there_are_new_indicators() {
    let (mut world, edition) =
        (World::new(120, 12, 3, 68), Edition { version: 3, check: Default::default() });
    world.querier.set_content(world.now, Hint::new(edition, 600_000));
    world.ask("n < 0");
    let relay = world.store_relays(0)[0];
    for old in old_sweeps(2) {
        world.ask_agent(relay, 0, &old, Request::Receipt);
        world.wait(7);
        let wanted = world.agents[0].next_download().map(|it| it.1.label());
        let cover = tallyproof_protocol::content::Cover::under(&key(0), edition.id());
        assert_eq!(wanted, Some(cover.label));
    }
}

#[test]
fn old_sweeps_do_not_make_relays_forget_the_present_one() {
    let (mut world, old) = (World::new(1200, 12, 3, 61), old_sweeps(300));
    let answer = ask_with(&mut world, |world, sweep| {
        for relay in world.store_relays(0) {
            let tops = parents(world, relay);
            for (at, sweep) in [sweep].into_iter().chain(&old).enumerate() {
                invent(world, &[tops[at % 2], relay], sweep, &whole_part(), 1);
            }
        }
    });
    assert_exactly(&answer, 100);
}

#[test]
fn one_parents_orders_leave_room_for_anothers() {
    let (mut world, [_, middle, _], hostile) = one_route_left(62);
    let answer = ask_with(&mut world, |world, sweep| {
        invent(world, &[hostile, middle, RelayId(9999)], sweep, &whole_part(), 140_000);
    });
    assert_exactly(&answer, 20);
}

#[test]
fn a_child_cannot_spend_the_quota_that_one_parent_gave_it_on_another() {
    let (mut world, [top, middle, last], hostile) = one_route_left(63);
    let is_sibling = |&it: &RelayId| it != last && parents(&world, it).contains(&middle);
    let (child, known) = ((0..150).map(RelayId).find(is_sibling).unwrap(), world.sweeps.len());
    let (link, mut tag) = ((port(child), port(middle)), 0);
    let answer = world.ask_while("n % 12 == 0", |world| {
        let Some(sweep) = world.sweeps.get(known).cloned() else { return };
        if tag == 0 {
            invent(world, &[hostile, middle, child], &sweep, &whole_part(), 1000);
        }
        tag += 1;
        let receipts = Aggregate::single(0, Receipt { ciphertext: 0.into(), tag, run: None });
        let reply = reply(&[top, middle, child], receipts_of(PART, receipts));
        let up = Up { sweep: sweep.id(), replies: vec![reply; 40].into() };
        world.inject(link.0, link.1, datagram(link, (Kind::FromChild, child.0), &up, &[]));
    });
    assert_exactly(&answer, 20);
}

/// The order arrives without the sweep, and the relay appends the sweep when it forwards the order.
#[test]
fn a_parent_cannot_make_a_relay_send_a_datagram_that_is_too_long() {
    let (mut world, [_, middle, last], hostile) = one_route_left(64);
    let answer = ask_with(&mut world, |world, sweep| {
        let (route, link) = ([hostile, middle, last], (port(hostile), port(middle)));
        invent(world, &route, sweep, &whole_part(), 1);
        let request = WitnessRequest { queries: 1.into(), token: Bytes([0; 8]) };
        let task = task(Work::Witnesses(vec![(0, request); 110]));
        let order =
            Order { more: Default::default(), route: route.into(), task, mac: [9; 8], pass: None };
        let orders = vec![with_pass(order, sweep)].into();
        let down = Down::Orders { sweep: sweep.id(), orders };
        world.inject(link.0, link.1, datagram(link, (Kind::FromParent, hostile.0), &down, &[]));
    });
    assert_exactly(&answer, 20);
}

/// Relays get a new version of the registry some seconds before sweeps use it.
#[test]
fn a_report_about_a_host_that_has_just_enrolled_does_not_discredit_the_relays_above() {
    let mut world = World::new(1200, 12, 3, 65);
    let (mut newer, relay) = ((*world.registry).clone(), world.store_relays(0)[0]);
    let (host, store, region) = ("new".into(), "s0".into(), "west".into());
    newer.amend(newer.amendment(&[Edit::AddAgent {
        host,
        store,
        region,
        key: key(9999).public(),
    }]));
    let views = RelayViews::new(&newer);
    (0..).zip(&mut world.relays).for_each(|(id, relay)| relay.update(views.of(RelayId(id))));

    let forged =
        Witness { agent: AgentId(1200), seal: Bytes([0; 16]).into(), signature: Bytes([0; 64]) };
    world.corrupt(&[relay], move |sweep, reply| {
        let report = report(&newer, (sweep, 0), relay, &[forged]);
        Some(Reply { content: Content::Witnesses { query: 0.into(), report }, ..reply })
    });
    (0..3).for_each(|_| assert_exactly(&world.ask("n < 30"), 30));
}

/// The hostile relay asks some hosts of every store without an order, and sends their receipts
/// singly while the primaries are still aggregating.
#[test]
fn a_relay_does_not_win_the_stores_of_others_by_answering_ahead_of_them() {
    let (fleet, hostile) = (|| World::new(1200, 3, 3, 66), RelayId(0));
    let stores_led = |world: &mut World| -> BTreeSet<_> {
        world.primary_routes().into_iter().filter(|it| it.1[0] == hostile).map(|it| it.0).collect()
    };
    let own = stores_led(&mut fleet());
    for hosts in [4, 5, 100] {
        let mut world = fleet();
        let first = world.agent_port(0);
        let receipts = world.tap(move |sent| match sent.message(Kind::FromAgent)? {
            FromAgent::Receipt { receipt, .. } if sent.to() == port(hostile) => {
                Some((sent.from - first, receipt))
            }
            _ => None,
        });
        let mut unasked = 0..hosts * STORES;
        world.ask_while("n < 30", |world| {
            if let Some(sweep) = world.sweeps.first().cloned() {
                unasked
                    .by_ref()
                    .for_each(|n| world.ask_agent(hostile, n, &sweep, Request::Receipt));
            }
            for (n, receipt) in receipts.try_iter() {
                let entry = &world.registry.agents[n];
                let (part, seat) = PartId::of(entry.store, entry.seat);
                let content = receipts_of(part, Aggregate::single(seat, receipt));
                world.reply_from(hostile, reply(&[hostile], content));
            }
        });
        let led = stores_led(&mut world);
        assert!(led.is_subset(&own), "{led:?} after {own:?}, with {hosts} hosts");
    }
}

/// The attacker needs no key, only one overheard datagram from the querier.
#[test]
fn replays_of_an_old_datagram_do_not_use_up_a_relays_rate_limit_on_new_sweeps() {
    let mut world = World::new(120, 12, 3, 67);
    let overheard =
        world.tap(|sent| (sent.from == 0).then(|| (sent.to(), sent.datagram.bytes.to_vec())));
    world.time("n < 30", 30);
    let old = BTreeMap::from_iter(overheard.try_iter());
    world.wait(7);
    world.time("n < 30", 30);
    let replay = |world: &mut World| {
        // The replay arrives ahead of the next tick's datagrams, as most would in a faster flood.
        for (top, bytes) in &old {
            world.relays[top - 1].receive(
                world.now + ms(1),
                address(0),
                bytes,
                &mut Outbox::default(),
            );
        }
    };
    for _ in 0..3000 {
        replay(&mut world);
        world.tick();
    }
    (0..5).for_each(|_| assert_exactly(&world.ask_while("n < 30", replay), 30));
}

#[test]
fn matches_that_two_of_a_stores_three_relays_leave_out_are_waited_for() {
    let mut world = World::new(1200, 40, 3, 71);
    world.warm_up();
    let hostile = Vec::from_iter(world.store_relays(0)[..2].iter().copied().map(port));
    let matches = [0, 12, 24].map(|n| world.agent_port(n));
    world.drop_if(move |sent| hostile.contains(&sent.from) && matches.contains(&sent.to()));
    let short = (0..200).filter(|_| world.ask("n % 12 == 0 && n < 30").count != Some(3)).count();
    assert!(short <= 2, "{short} of 200");
}

fn drop_two_parts_of_each_sweep(world: &mut World, top: RelayId) {
    let mut dropped = BTreeMap::<_, BTreeSet<_>>::new();
    world.corrupt(&[top], move |sweep, reply| {
        let Content::Receipts { part, .. } = reply.content else { return Some(reply) };
        let stores = dropped.entry(sweep.id()).or_default();
        stores.extend((stores.len() < 2 && reply.round == 0).then_some(part.store));
        (reply.round > 0 || !stores.contains(&part.store)).then_some(reply)
    });
}

#[test]
fn a_top_relay_that_drops_other_parts_in_each_sweep_delays_no_answer_for_long() {
    let mut world = World::with_stores(12_000, 60, 40, 3, 2);
    (0..4).for_each(|_| assert_exactly(&world.ask("n < 0"), 0));
    drop_two_parts_of_each_sweep(&mut world, RelayId(0));
    let mut tickets = Vec::new();
    for turn in 0..47_usize {
        let question = format!("n % 60 < 2 && n < 1200 && n != -{}", turn + 1);
        tickets.extend((turn < 40).then(|| world.submit(&question).unwrap()));
        world.pass(ms(200));
        if let Some(due) = turn.checked_sub(6).and_then(|it| tickets.get(it)) {
            assert_exactly(&world.replies.remove(due).flatten().expect("it took over 1.4 s"), 40);
        }
    }
}

/// If light loss counted as congestion, one relay could keep the fleet slow after it has recovered.
#[test]
fn a_top_relay_that_drops_a_few_parts_after_congestion_does_not_keep_the_sweeps_slow() {
    let mut world = World::with_stores(12_000, 60, 40, 3, 2);
    (0..6).for_each(|_| assert_exactly(&world.ask("n < 0"), 0));
    share_an_interface(&mut world, SWEEP / 400);
    (0..4).for_each(|_| _ = world.ask("n < 0"));
    world.heal();
    let before = world.time_to_hear(10_800);
    drop_two_parts_of_each_sweep(&mut world, RelayId(0));
    for _ in 0..4 {
        assert_exactly(&world.ask("n % 60 < 2 && n < 1200"), 40);
        let after = world.time_to_hear(10_800);
        assert!(after < before * 4 / 3, "{before:?}, then {after:?}");
    }
}
