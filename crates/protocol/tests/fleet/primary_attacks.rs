//! One relay does a part's first round alone. That must not let it hide a host from the others.

use std::collections::BTreeSet;

use tallyproof_protocol::wire::{Aggregate, Content, Request, Work};
use tallyproof_registry::{AgentId, RelayId, StoreId};
use tallyproof_sketch::{Answer, ReceiptKey, Verdict};

use crate::{
    interception::{receipts_of, reply},
    world::{World, assert_exactly, key, ms, port},
};

pub const STORES: usize = 30;

/// Seat `k` of `s0` is host `30 * k`.
pub fn fleet(seed: u64) -> World {
    World::with_stores(3000, STORES, 40, 3, seed)
}

/// Puts each store's hosts on two segments, by whether their seat is even.
pub fn plug_in(world: &mut World) {
    (0..3000).for_each(|n| world.plug(n, (n % (2 * STORES)) as u32));
    world.wait(3);
}

pub fn put_s0_behind_a_satellite(world: &mut World) {
    let first = world.agent_port(0);
    world.queue = Box::new(move |sent| {
        let is_in_s0 = sent.from.checked_sub(first).is_some_and(|n| n % STORES == 0);
        Some(ms(if is_in_s0 && sent.to() < first { 600 } else { 0 }))
    });
}

/// The relay that is next given the first round of `s0`.
pub fn primary_of_s0(world: &mut World) -> RelayId {
    let primaries = world.tap(|sent| {
        sent.orders().into_iter().filter_map(|order| match order.task.work {
            Work::Receipts { expected, .. } if !expected.is_empty() => {
                (order.task.part.store == StoreId(0)).then(|| *order.route.last().unwrap())
            }
            _ => None,
        })
    });
    world.ask("n < 0");
    world.wait(2);
    primaries.try_recv().unwrap()
}

/// Nothing passes from these hosts to the relay, which hides them if it alone asks them.
pub fn leave_out(world: &mut World, relay: RelayId, hosts: impl Fn(usize) -> bool + 'static) {
    let first = world.agent_port(0);
    world.drop_if(move |sent| {
        sent.to() == port(relay) && sent.from.checked_sub(first).is_some_and(&hosts)
    });
}

/// How many sweeps pass before the only match is counted.
fn sweeps_until_counted(world: &mut World, expression: &str) -> Option<usize> {
    (0..40).position(|_| world.ask(expression).count == Some(1))
}

#[test]
fn a_primary_cannot_keep_a_host_that_is_back_on_switched_off() {
    let mut world = fleet(1);
    world.warm_up();
    let primary = primary_of_s0(&mut world);
    world.switch_off((0..1500).step_by(STORES).map(|n| n as u32));
    world.unplug(|n| n % STORES == 0 && (1..1500).contains(&n));
    leave_out(&mut world, primary, |n| n == 0);
    let sweeps = sweeps_until_counted(&mut world, "n == 0");
    assert!(sweeps.is_some_and(|it| it < 16), "{sweeps:?}");
}

/// The only match is running although it gave notice, as did these hosts of its store, which are off.
fn answers_while_the_primary_hides_it(off: usize, helper: Option<usize>) -> Vec<Answer> {
    let mut world = fleet(1);
    world.loss = 0.0;
    world.warm_up();
    let primary = primary_of_s0(&mut world);
    let mut others = world.store_relays(0).into_iter().filter(|&it| it != primary);
    let hostile = [primary, helper.and_then(|it| others.nth(it)).unwrap_or(primary)].map(port);
    world.switch_off((0..=off).map(|it| (it * STORES) as u32));
    world.unplug(move |n| n % STORES == 0 && (1..=off * STORES).contains(&n));
    let first = world.agent_port(0);
    world.drop_if(move |sent| sent.from == first && hostile.contains(&sent.to()));
    Vec::from_iter((0..4).map(|_| world.ask("n == 0")))
}

#[test]
fn a_primary_cannot_hide_a_host_that_is_back_in_an_open_store_from_one_answer() {
    for off in [0, 50, 98] {
        answers_while_the_primary_hides_it(off, None).iter().for_each(|it| assert_exactly(it, 1));
    }
}

#[test]
fn a_host_that_it_hides_in_a_closed_store_is_allowed_for() {
    let answers = answers_while_the_primary_hides_it(99, None);
    assert!(answers.iter().all(|it| it.interval.unwrap()[1] >= 1));
}

#[test]
fn two_of_three_relays_cannot_hide_a_host_that_is_back_from_one_answer() {
    let answers = [0, 1].map(|it| answers_while_the_primary_hides_it(2, Some(it))).concat();
    assert!(answers.iter().all(|it| it.interval.unwrap()[1] >= 1), "ruled out");
    answers.iter().for_each(|it| assert_exactly(it, 1));
}

/// The other relays are sent probes before they are sent the hosts that the primary has dropped.
#[test]
fn a_primary_that_drops_a_slow_store_with_resting_hosts_hides_none_of_it() {
    let mut world = fleet(2);
    plug_in(&mut world);
    put_s0_behind_a_satellite(&mut world);
    world.unplug(|n| n % STORES == 0 && n >= 2760);
    world.warm_up();
    let primary = primary_of_s0(&mut world);
    world.kill(&[primary]);
    for _ in 0..3 {
        assert_exactly(&world.ask("n % 30 == 0 && n < 2760"), 92);
    }
}

/// The primary has every host of a segment poll the others, which then answer no more polls.
#[test]
fn a_primary_that_uses_up_a_segments_polls_hides_none_of_it() {
    let mut world = fleet(3);
    plug_in(&mut world);
    put_s0_behind_a_satellite(&mut world);
    world.warm_up();
    let primary = primary_of_s0(&mut world);
    world.kill(&[primary]);
    let mut known = world.sweeps.len();
    let answer = world.ask_while("n % 300 == 0", |world| {
        if let Some(sweep) = world.sweeps.get(known).cloned() {
            known += 1;
            let request = Request::Collect { expected: (0..100).collect(), absent: <_>::default() };
            (0..3000).step_by(STORES).for_each(|n| world.ask_agent(primary, n, &sweep, request));
        }
    });
    assert_exactly(&answer, 10);
    assert_eq!(answer.unheard_count, 0);
}

/// In a large fleet, a flow starts long after its sweep. A top relay and one of the store's can
/// gather the receipts meanwhile, and bring them the moment that it starts. This fleet is too small
/// for that, so the test seals the receipts itself.
#[test]
fn receipts_that_were_gathered_early_do_not_shorten_the_wait_for_the_other_relays() {
    let mut world = fleet(4);
    world.loss = 0.0;
    world.slow_down(0..STORES, 200);
    world.warm_up();
    let primary = primary_of_s0(&mut world);
    leave_out(&mut world, primary, |n| n == 0);
    let registry = world.registry.clone();
    let orders = world.tap(|sent| sent.orders());
    let mut missed = 0;
    for _ in 0..10 {
        world.wait(2);
        orders.try_iter().for_each(drop);
        let answer = world.ask_while("n == 0", |world| {
            let Some(order) = orders
                .try_iter()
                .filter(|it| it.task.part.store == StoreId(0) && it.task.round == 0)
                .find(|it| matches!(it.task.work, Work::Receipts { .. }))
            else {
                return;
            };
            let (sweep, mut receipts) = (world.sweeps.last().unwrap(), Aggregate::default());
            for seat in 1..100 {
                let agent = AgentId(u32::from(seat) * STORES as u32);
                let key = ReceiptKey::new(&registry.agent_secret(&key(0), agent));
                let verdicts = [Verdict::NoMatch].into_iter().collect();
                receipts.insert(seat, key.seal(&sweep.digest, agent, 1, verdicts));
            }
            let content = receipts_of(order.task.part, receipts);
            world.reply_from(order.route[0], reply(&order.route, content));
        });
        missed += usize::from(answer.count != Some(1));
    }
    let learned = world.querier.health().flows["s0"].round_trip;
    assert!(missed == 0 && learned > ms(100), "{missed} missed, {learned:?}");
}

/// It passes the primary's receipts off as another relay's, so that the primary seems to have failed.
#[test]
fn a_top_relay_cannot_choose_a_stores_primary() {
    let mut world = fleet(5);
    world.loss = 0.0;
    world.warm_up();
    let primary = primary_of_s0(&mut world);
    let parents = |relay: RelayId| world.registry.relays[relay.index()].parents.clone();
    let others = world.store_relays(0).into_iter().filter(|&it| it != primary);
    let mut pairs = others.flat_map(|it| parents(it).into_iter().map(move |top| (top, it)));
    let (top, other) = pairs.find(|(top, _)| parents(primary).contains(top)).unwrap();
    world.hold_back(move |it| (1..=40).contains(&it) && it != port(top), 5);
    world.corrupt(&[top], move |_, it| match it.content {
        Content::Receipts { part, .. } if part.store == StoreId(0) => {
            Some(reply(&[top, other], it.content))
        }
        _ => Some(it),
    });
    assert_eq!(BTreeSet::from_iter((0..8).map(|_| primary_of_s0(&mut world))), [primary].into());
}
