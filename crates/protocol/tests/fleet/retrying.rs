//! Relays and agents that manipulate large retries, and what the querier learns from those retries.

use std::{cell::Cell, collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use tallyproof_protocol::wire::{
    Aggregate, Content, FromAgent, Kind, LinkKey, PartId, Poll, Reply, Route, ToCollector, Work,
};
use tallyproof_registry::{RelayId, StoreId};
use tallyproof_sketch::{Answer, Receipt, Status};

use crate::{
    interception::Sent,
    world::{World, assert_exactly, key, ms, port},
};

/// A fleet whose tolerance of 12% is high enough that a large retry uses one relay at a time.
fn fleet(hosts: usize, stores: usize, relays: usize, is_on_lans: bool, seed: u64) -> World {
    let mut world = World::with_stores(hosts, stores, relays, 3, seed);
    Arc::make_mut(&mut world.registry).settings.tolerated_offline = 0.12;
    world.amend(&[]);
    if is_on_lans {
        (0..hosts).for_each(|n| world.plug(n, (n % stores) as u32));
        world.wait(3);
    }
    // Keep one host down. With no silent host on record, every sweep would be treated as the
    // querier's first.
    world.unplug(move |n| n == hosts / 2 + stores - 1);
    world.warm_up();
    world
}

/// By store, the route of the next sweep's first trip.
fn first_routes(world: &mut World) -> BTreeMap<usize, Route> {
    let orders = world.tap(|sent| sent.orders());
    world.ask("n < 0");
    let first = orders.try_iter().filter(|it| it.task.trip == 0);
    first.map(|it| (it.task.part.store.index(), it.route)).collect()
}

/// By store, the latest trip that has asked it for receipts.
fn tap_trips(world: &mut World) -> Rc<Vec<Cell<u8>>> {
    let trips = Rc::new(vec![Cell::new(0); world.registry.stores.len()]);
    let seen = trips.clone();
    world.drop_if(move |sent| {
        for task in sent.orders().into_iter().map(|order| order.task) {
            if matches!(task.work, Work::Receipts { expected, .. } if !expected.is_empty()) {
                seen[task.part.store.index()].set(task.trip);
            }
        }
        false
    });
    trips
}

fn single(route: &Route, store: usize, seat: u8, receipt: Receipt) -> Reply {
    let (part, receipts) =
        (PartId { store: StoreId(store as u32), number: 0 }, Aggregate::single(seat, receipt));
    Reply {
        route: route.clone(),
        trip: 1,
        content: Content::Receipts { part, receipts, over_lan: 0 },
    }
}

/// The relay that an agent is sending to, and that agent's `n`.
fn uplink(sent: Sent<'_>, first_agent: usize) -> Option<(RelayId, usize)> {
    let n = sent.from.checked_sub(first_agent).filter(|_| sent.to() < first_agent)?;
    Some((RelayId(sent.to() as u32 - 1), n))
}

/// These relays pass on no receipt from the seats that this picks.
fn leave_out(world: &mut World, relays: Vec<RelayId>, seats: impl Fn(usize) -> bool + 'static) {
    let (stores, first) = (world.registry.stores.len(), world.agent_port(0));
    world.drop_if(move |sent| {
        uplink(sent, first).is_some_and(|(relay, n)| relays.contains(&relay) && seats(n / stores))
            && matches!(sent.message(Kind::FromAgent), Some(FromAgent::Receipt { .. }))
    });
}

/// The wait in milliseconds, and the rate limit in thousands, of each of so many questions.
fn waits_and_limits(world: &mut World, questions: usize, count: u64) -> Vec<(u128, u64)> {
    let ask = |_| {
        let wait = world.time("n < 30", count).as_millis();
        (wait, world.querier.controllers().rate_limit as u64 / 1000)
    };
    (0..questions).map(ask).collect()
}

/// Some hosts have just died, as in any large fleet. The top relay sends a bad receipt for each of
/// their parts in turn.
#[test]
fn a_top_relay_cannot_hold_a_query_open_by_spoiling_one_part_after_another() {
    for dead in [120, 480] {
        let mut world = fleet(6000, 120, 40, false, 80);
        let (top, mut routes) = (RelayId(0), first_routes(&mut world));
        routes.retain(|_, route| route[0] == top);
        world.unplug(move |n| n < dead);
        let began = world.now;
        let answer = world.ask_while("n >= 5990", |world| {
            let passed_ms = (world.now - began).as_millis();
            if passed_ms > 300
                && passed_ms.is_multiple_of(100)
                && let Some((store, route)) = routes.pop_first()
            {
                world.reply_from(top, single(&route, store, 0, Receipt { ciphertext: 0, tag: 0 }));
            }
        });
        assert_exactly(&answer, 10);
        println!("with {dead} dead: {:?}", world.now - began);
        assert!(world.now - began < ms(1200), "{:?} with {dead} dead", world.now - began);
    }
}

/// Eight hosts of each store have just died, and its first relay leaves out two more, which match.
#[test]
fn no_host_is_given_up_because_the_collectors_that_should_have_polled_it_are_dead() {
    let mut world = fleet(6000, 60, 40, true, 81);
    let routes = first_routes(&mut world);
    let (trips, first) = (tap_trips(&mut world), world.agent_port(0));
    world.drop_if(move |sent| {
        let is_first =
            |store: usize| trips[store].get() == 0 || sent.to() == port(routes[&store][1]);
        sent.from.checked_sub(first).is_some_and(|n| n < 480 || (n < 600 && is_first(n % 60)))
    });
    let answer = world.ask("n >= 480 && n < 600");
    assert_exactly(&answer, 120);
}

/// A tenth of the hosts can reach only one of their relays.
#[test]
fn an_answer_is_incomplete_if_its_time_runs_out_before_every_relay_has_had_its_turn() {
    let mut world = fleet(6000, 120, 40, false, 82);
    let (trips, first, registry) =
        (tap_trips(&mut world), world.agent_port(0), world.registry.clone());
    world.drop_if(move |sent| {
        uplink(sent, first)
            .is_some_and(|(relay, n)| n < 600 && relay != registry.stores[n % 120].relays[0])
    });
    let answer = world.ask_while("n < 600 && n % 2 == 0", |world| {
        if trips.iter().any(|trip| trip.get() == 2) {
            world.querier.cut_short(world.now);
        }
    });
    assert_eq!((answer.status, answer.exact), (Status::Incomplete, false), "{:?}", answer.count);
}

/// The hostile relay's stores are under different top relays, and it leaves out nine hosts in ten.
#[test]
fn one_store_relay_can_cut_the_rate_limit_only_once() {
    let mut world = fleet(6000, 60, 20, false, 83);
    let hostile = world.store_relays(0)[0];
    leave_out(&mut world, vec![hostile], |seat| seat >= 10);
    let seen = waits_and_limits(&mut world, 4, 30);
    println!("one relay: {seen:?}");
    assert!(seen.is_sorted_by_key(|&(_, limit)| limit), "{seen:?}");
}

/// Three hosts are too few for a route to count as failed, but together they cause a large retry.
#[test]
fn a_tenth_of_the_relays_that_leave_out_three_hosts_of_each_store_lose_those_stores() {
    let mut world = fleet(12_000, 1200, 300, false, 84);
    leave_out(&mut world, (20..300).step_by(9).map(RelayId).collect(), |seat| seat < 3);
    // All three relays of `s5` are among them.
    let seen = waits_and_limits(&mut world, 16, 29);
    println!("a tenth: {seen:?}");
    assert!(seen[5..].is_sorted_by_key(|&(_, limit)| limit), "{seen:?}");
}

/// Two relays leave out most receipts of the first trip. As the retry begins, they send one of
/// those receipts over another route through themselves, so that this route seems to be the better
/// one.
#[test]
fn relays_cannot_keep_their_stores_by_posing_as_the_rescuers() {
    let mut world = fleet(6000, 60, 20, false, 85);
    let (hostile, first) = (world.store_relays(0), world.agent_port(0));
    let hostile = [hostile[0], hostile[1]];
    let held =
        world.tap(move |sent| match (uplink(sent, first)?, sent.message(Kind::FromAgent)?) {
            ((relay, n), FromAgent::Receipt { receipt, .. })
                if hostile.contains(&relay) && n / 60 == 99 =>
            {
                Some((n % 60, receipt))
            }
            _ => None,
        });
    let orders = world.tap(|sent| sent.orders());
    leave_out(&mut world, hostile.into(), |seat| seat >= 10);
    let (mut seen, mut routes) = (Vec::new(), BTreeMap::new());
    for _ in 0..12 {
        let (began, mut receipts) = (world.now, BTreeMap::new());
        let answer = world.ask_while("n < 30", |world| {
            receipts.extend(held.try_iter());
            for order in orders.try_iter() {
                let store = order.task.part.store.index();
                if order.task.trip == 0 {
                    routes.insert(store, order.route);
                } else if let Some(receipt) = receipts.remove(&store) {
                    let (top, relay) = (routes[&store][0], routes[&store][1]);
                    let mut parents = world.registry.relays[relay.index()].parents.iter();
                    let other = *parents.find(|&&it| it != top).unwrap();
                    world.reply_from(
                        other,
                        single(&Route::from_iter([other, relay]), store, 99, receipt),
                    );
                }
            }
        });
        assert_exactly(&answer, 30);
        let kept = routes.values().filter(|route| hostile.contains(&route[1])).count();
        seen.push((
            kept,
            (world.now - began).as_millis(),
            world.querier.controllers().rate_limit as u64 / 1000,
        ));
    }
    println!("stores kept, wait and limit: {seen:?}");
    assert!(seen[0].0 >= 6 && seen[11].0 == 0, "{seen:?}");
}

/// The stolen agent uses up every host's polls, or answers each poll in every seat's name. A dead
/// top relay and dead hosts make the retries large.
#[test]
fn a_stolen_agent_on_a_lan_hides_nobody_from_a_large_retry() {
    for uses_up_polls in [true, false] {
        let mut world = fleet(6000, 60, 40, true, 86);
        let (first, top) = (world.agent_port(0), first_routes(&mut world)[&0][0]);
        let lan = LinkKey::of_store(&key(0).question_secret(), StoreId(0));
        let polls = world.tap(move |sent| {
            let poll = sent.message::<Poll>(Kind::Poll).filter(|it| it.part.store.0 == 0)?;
            Some((sent.from, poll, sent.frame().sweep.to_vec()))
        });
        world.kill(&[top]);
        world.unplug(|n| n < 480 && n % 60 > 0);
        let began = world.now;
        let answer = world.ask_while("n % 60 == 0", |world| {
            for (collector, poll, sweep) in polls.try_iter() {
                for seat in poll.wanted.iter() {
                    let (mut bytes, id) = (Vec::new(), (collector - first) as u32);
                    let to = if uses_up_polls {
                        lan.write(
                            &mut bytes,
                            Kind::Poll,
                            0,
                            &Poll { attempt: 16, ..poll.clone() },
                            &sweep,
                        );
                        first + 60 * usize::from(seat)
                    } else {
                        let receipt = Receipt { ciphertext: 0, tag: 1 << (seat % 64) };
                        lan.write(
                            &mut bytes,
                            Kind::ToCollector,
                            id,
                            &ToCollector { sweep: poll.sweep, seat, receipt },
                            &[],
                        );
                        collector
                    };
                    world.inject(first, to, bytes);
                }
            }
        });
        println!("with a stolen agent: {:?}", world.now - began);
        assert_exactly(&answer, 100);
    }
}

/// The top relay drops only the witnesses from an eighth of the lowest relays, whose parents are
/// honest.
#[test]
#[ignore = "a measurement"]
fn measure_how_often_one_top_relay_gets_an_honest_one_named() {
    let mut named = 0;
    for seed in 90..94 {
        let mut world = World::new(240, 150, 3, seed);
        world.warm_up();
        world.corrupt(&[RelayId(0)], move |_, reply| {
            let is_witness = matches!(reply.content, Content::Witnesses { .. });
            (!is_witness || reply.route[2].0 % 8 > 0).then_some(reply)
        });
        for _ in 0..300 {
            world.submit("n < 100");
            world.pass(ms(100));
            named += world.querier.health().named_relays.len();
        }
    }
    println!("{named} in 1,200 looks");
}

/// These hosts are left out by the two relays of their store whose turns come first.
fn leave_the_last_turn_honest(world: &mut World, hosts: impl Fn(usize) -> bool + 'static) {
    let (routes, first, registry) =
        (first_routes(world), world.agent_port(0), world.registry.clone());
    world.drop_if(move |sent| {
        uplink(sent, first).filter(|&(_, n)| hosts(n)).is_some_and(|(relay, n)| {
            let store = n % registry.stores.len();
            let relays = &registry.stores[store].relays;
            let at = relays.iter().position(|&it| it == routes[&store][1]).unwrap();
            relay != relays[(at + 2) % 3]
        })
    });
}

/// 720 unheard hosts are tolerated, but chance could explain up to 800.
#[test]
fn an_outage_too_small_to_make_an_answer_suspect_does_not_end_the_retries() {
    let mut world = fleet(6000, 120, 40, false, 87);
    // At 20% loss, chance alone loses one in 300 of the hosts that have a single path.
    world.loss = 0.0;
    leave_the_last_turn_honest(&mut world, |n| n < 40);
    world.unplug(|n| (5000..5730).contains(&n));
    assert_exactly(&world.ask("n < 40"), 40);
}

/// Relays keep back two fifths of the receipts, though none of `s0`, and hand them in `after` the querier
/// has begun to ask only its outage sample. `then` is called on every later tick.
fn feign_an_outage(world: &mut World, after: Duration, then: impl Fn(&mut World)) -> Answer {
    let (trips, first) = (tap_trips(world), world.agent_port(0));
    let is_held = |n| n >= 3600 && n % 120 != 0;
    let held =
        world.tap(move |sent| match (uplink(sent, first)?, sent.message(Kind::FromAgent)?) {
            ((_, n), FromAgent::Receipt { receipt, .. }) if is_held(n) => Some((n, receipt)),
            _ => None,
        });
    world.unplug(is_held);
    let (route, mut due) = (Route::from_iter([RelayId(0)]), None);
    world.ask_while("n == 0 || n == 120", |world| {
        if trips.iter().any(|trip| trip.get() == 2) {
            due.get_or_insert(world.now + after);
        }
        if due == Some(world.now) {
            for (n, receipt) in BTreeMap::from_iter(held.try_iter()) {
                world.reply_from(route[0], single(&route, n % 120, (n / 120) as u8, receipt));
            }
        } else if due.is_some_and(|due| due < world.now) {
            then(world);
        }
    })
}

#[test]
fn a_feigned_outage_does_not_cost_an_honest_relay_its_turn() {
    for after_ms in [0, 200] {
        let mut world = fleet(6000, 120, 40, false, 88);
        leave_the_last_turn_honest(&mut world, |n| n % 120 == 0);
        assert_exactly(&feign_an_outage(&mut world, ms(after_ms), |_| {}), 2);
    }
}

#[test]
fn an_answer_is_incomplete_if_a_feigned_outage_ends_as_its_time_runs_out() {
    let mut world = fleet(6000, 120, 40, false, 88);
    leave_the_last_turn_honest(&mut world, |n| n % 120 == 0);
    let answer = feign_an_outage(&mut world, ms(0), |world| world.querier.cut_short(world.now));
    assert_eq!((answer.status, answer.exact), (Status::Incomplete, false), "{:?}", answer.count);
}
