//! Load on a store whose link is far narrower than the others'.

use std::collections::BTreeSet;

use tallyproof_protocol::wire::{Kind, Request, ToAgent};

use crate::{
    batching::ask_together,
    pages::volley,
    world::{BUDGET, World, assert_exactly, ms},
};

#[test]
fn a_store_that_cannot_carry_sweep_upon_sweep_leaves_at_most_one_host_in_ten_thousand_unheard() {
    let mut world = World::with_stores(3000, 15, 12, 3, 1);
    world.warm_up();
    world.narrow(0, 800);
    let tickets = Vec::from_iter((0..80).map(|n| {
        world.pass(ms(100));
        world.submit(&format!("n < 8 && n != {}", 100 + n)).unwrap()
    }));
    world.pass(BUDGET);
    let answers = tickets.iter().map(|it| world.replies[it].as_ref().expect("none is refused"));
    let unheard = Vec::from_iter(answers.map(|it| it.unheard_count));
    assert!(unheard.iter().sum::<u64>() * 10_000 <= 80 * 3000, "{unheard:?}");
}

#[test]
fn many_very_slow_hosts_of_one_store_do_not_each_sign_for_every_query_of_a_wide_sweep() {
    let mut world = World::with_stores(1200, 6, 12, 3, 1);
    world.warm_up();
    let first = world.agent_port(0);
    let is_slow = move |port: usize| port >= first && (port - first).is_multiple_of(60);
    world.hold_back(is_slow, 1350);
    for _ in 0..2 {
        world.ask("n == 1");
        world.wait(2);
    }
    let asked = world.tap(move |sent| match sent.request() {
        Some(Request::Witness(it)) if is_slow(sent.to()) => {
            Vec::from_iter(it.queries.iter().map(|query| (sent.to(), query)))
        }
        _ => Vec::new(),
    });
    let questions = Vec::from_iter((1..=20).map(|n| format!("n == {n}")));
    ask_together(&mut world, &questions).iter().for_each(|it| assert_exactly(it, 1));
    // The samples of 88 hosts draw about 30 of the 400 that these could sign.
    let witnesses = BTreeSet::from_iter(asked.try_iter()).len();
    assert!(witnesses < 100, "{witnesses} witnesses");
}

#[test]
fn every_part_of_a_large_store_has_a_collector_asked_before_most_hosts_that_are_on_no_lan() {
    let mut world = World::with_stores(1024, 1, 3, 3, 1);
    (0..1024).filter(|n| n % 2 == 0).for_each(|n| world.plug(n, 0));
    world.wait(3);
    world.loss = 0.0;
    let first = world.agent_port(0);
    let requests = world.tap(move |sent| {
        Some((matches!(sent.request()?, Request::Collect { .. }), (sent.to() - first) / 256))
    });
    ask_together(&mut world, &["n < 1".into(), "n < 2".into()]);
    let collected = requests.try_iter().take(256).filter(|it| it.0).map(|it| it.1);
    assert_eq!(BTreeSet::from_iter(collected).len(), 4);
}

/// One store of four parts, in which one host in `one_in` is on no LAN, behind a link that loses nothing.
fn large_store(one_in: usize, kbit_s: u64) -> World {
    let mut world = World::with_stores(1024, 1, 3, 3, 1);
    (0..1024).filter(|n| n % one_in > 0).for_each(|n| world.plug(n, (n % 3) as u32));
    world.wait(3);
    world.loss = 0.0;
    (0..3).for_each(|_| assert_exactly(&world.ask("n < 0"), 0));
    world.wait(2);
    world.narrow(0, kbit_s);
    world
}

#[test]
fn a_store_is_left_to_one_relay_while_that_keeps_its_link_busy() {
    let mut world = large_store(1, 1000);
    let began = world.now;
    let askers = world
        .tap(move |sent| sent.request().filter(|_| sent.now - began < ms(600)).map(|_| sent.from));
    ask_together(&mut world, &["n == 1".into(), "n == 2".into()]);
    assert_eq!(BTreeSet::from_iter(askers.try_iter()).len(), 1);
}

#[test]
fn a_request_that_is_doubled_for_the_sake_of_its_pages_does_not_double_its_reply() {
    let mut world = large_store(10, 1000);
    let copies = world.tap(|sent| match sent.message(Kind::ToAgent)? {
        ToAgent::Ask { copies, .. } => Some((sent.datagram.copies, copies)),
        _ => None,
    });
    volley().iter().for_each(|it| _ = world.submit(it));
    world.pass(ms(500));
    assert!(copies.try_iter().any(|it| it == (2, 1)));
}
