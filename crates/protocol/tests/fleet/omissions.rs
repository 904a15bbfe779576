//! Relays and agents that leave hosts out, or spoil their receipts, while another path is honest.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyproof_protocol::wire::{
    Aggregate, FromAgent, Kind, LinkKey, PartId, Poll, Route, ToCollector,
};
use tallyproof_registry::{RelayId, StoreId};
use tallyproof_sketch::{Answer, Receipt, Status};

use crate::{
    interception::{Sent, receipts_of, reply},
    outcomes::ROUND_TRIP,
    world::{World, assert_exactly, key, ms, port},
};

/// A fleet that tolerates 12% of silent hosts, and has one.
fn fleet(hosts: usize, stores: usize, relays: usize, is_on_lans: bool, seed: u64) -> World {
    let mut world = World::with_stores(hosts, stores, relays, 3, seed);
    Arc::make_mut(&mut world.registry).settings.tolerated_offline = 0.12;
    world.amend(&[]);
    if is_on_lans {
        (0..hosts).for_each(|n| world.plug(n, (n % stores) as u32));
        world.wait(3);
    }
    world.unplug(move |n| n == hosts / 2 + stores - 1);
    world.warm_up();
    world
}

/// By store, a route that begins at `top`.
fn routes_from(world: &mut World, top: RelayId) -> BTreeMap<usize, Route> {
    let orders = world.tap(|sent| sent.orders());
    world.ask("n < 0");
    let from_top = orders.try_iter().filter(|it| it.route[0] == top);
    from_top.map(|it| (it.task.part.store.index(), it.route)).collect()
}

fn send_single(world: &mut World, route: &Route, (store, seat): (usize, u8), receipt: Receipt) {
    let part = PartId { store: StoreId(store as u32), number: 0 };
    world.reply_from(route[0], reply(route, receipts_of(part, Aggregate::single(seat, receipt))));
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

/// Some hosts have just died, as in any large fleet. The top relay sends a bad receipt for each of
/// their parts in turn.
#[test]
fn a_top_relay_cannot_hold_a_query_open_by_spoiling_one_part_after_another() {
    for dead in [120, 480] {
        let mut world = fleet(6000, 120, 40, false, 80);
        let mut routes = routes_from(&mut world, RelayId(0));
        world.unplug(move |n| n < dead);
        let began = world.now;
        let answer = world.ask_while("n >= 5990", |world| {
            let passed_ms = (world.now - began).as_millis();
            if passed_ms > 300
                && passed_ms.is_multiple_of(100)
                && let Some((store, route)) = routes.pop_first()
            {
                send_single(
                    world,
                    &route,
                    (store, 0),
                    Receipt { ciphertext: 0.into(), tag: 0, run: None },
                );
            }
        });
        assert_exactly(&answer, 10);
        assert!(world.now - began < ms(1200), "{:?} with {dead} dead", world.now - began);
    }
}

/// Eight hosts of each store have just died, and its primary leaves out two more, which match.
#[test]
fn no_host_is_given_up_because_the_collectors_that_should_have_polled_it_are_dead() {
    let mut world = fleet(6000, 60, 40, true, 81);
    let (routes, first, until) = (world.primary_routes(), world.agent_port(0), world.now + ms(200));
    world.drop_if(move |sent| {
        let is_first = |store: usize| sent.now < until || sent.to() == port(routes[&store][1]);
        sent.from.checked_sub(first).is_some_and(|n| n < 480 || (n < 600 && is_first(n % 60)))
    });
    let answer = world.ask("n >= 480 && n < 600");
    assert_exactly(&answer, 120);
}

/// Checks that these relays, by leaving out these seats, add no round trip to any of so many
/// answers, and little to the waits under load.
fn assert_no_slower(
    world: &mut World,
    hostile: Vec<RelayId>,
    seats: fn(usize) -> bool,
    questions: usize,
) {
    let usual = (0..4).map(|_| world.time("n < 30", 30)).max().unwrap();
    let before = world.wait_under_load();
    leave_out(world, hostile, seats);
    let waits = Vec::from_iter((0..questions).map(|_| world.time("n < 30", 30)));
    // The first sweep finds out that a primary is hostile.
    assert!(waits[1..].iter().all(|&it| it < usual + ms(150)), "{waits:?} after {usual:?}");
    let after = world.wait_under_load();
    assert!(after < before * 5 / 4, "{after:?} after {before:?}");
}

#[test]
fn a_relay_that_leaves_out_nine_hosts_in_ten_does_not_slow_the_fleet() {
    let mut world = fleet(6000, 60, 20, false, 83);
    let hostile = world.store_relays(0)[..1].to_vec();
    assert_no_slower(&mut world, hostile, |seat| seat >= 10, 4);
}

#[test]
fn two_relays_of_a_store_that_leave_out_nine_hosts_in_ten_hide_nobody_and_soon_delay_nobody() {
    let mut world = fleet(6000, 60, 20, false, 85);
    let hostile = world.store_relays(0)[..2].to_vec();
    let before = world.time_to_hear_without_loss(5999);
    leave_out(&mut world, hostile.clone(), |seat| seat >= 10);
    for _ in 0..12 {
        let answer = world.ask("n < 30");
        assert_exactly(&answer, 30);
        assert_eq!(answer.unheard_count, 1);
    }
    let after = world.time_to_hear_without_loss(5999);
    assert!(after < before + ROUND_TRIP, "{before:?}, then {after:?}");
}

#[test]
fn a_tenth_of_the_relays_that_leave_out_three_hosts_of_each_store_do_not_slow_the_sweeps() {
    let mut world = fleet(12_000, 1200, 300, false, 84);
    let before = world.wait_under_load();
    leave_out(&mut world, (20..300).step_by(9).map(RelayId).collect(), |seat| seat < 3);
    // All three relays of `s5` are among them.
    (0..16).for_each(|_| assert_exactly(&world.ask("n < 30"), 29));
    let after = world.wait_under_load();
    assert!(after < before * 5 / 4, "{after:?} after {before:?}");
}

/// The stolen agent uses up every host's polls, or answers each poll in every seat's name. A top
/// relay and many hosts have just died.
#[test]
fn a_stolen_agent_on_a_lan_hides_nobody() {
    for uses_up_polls in [true, false] {
        let mut world = fleet(6000, 60, 40, true, 86);
        let (first, top) = (world.agent_port(0), world.primary_routes()[&0][0]);
        let lan = LinkKey::of_store(&key(0).question_secret(), StoreId(0));
        let polls = world.tap(move |sent| {
            let poll = sent.message::<Poll>(Kind::Poll).filter(|it| it.part.store.0 == 0)?;
            Some((sent.from, poll, sent.frame().sweep.to_vec()))
        });
        world.kill(&[top]);
        world.unplug(|n| n < 480 && n % 60 > 0);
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
                        let receipt =
                            Receipt { ciphertext: 0.into(), tag: 1 << (seat % 64), run: None };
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
        assert_exactly(&answer, 100);
    }
}

/// These hosts are left out by their store's primary, and by the relay that would replace it.
fn leave_one_relay_honest(world: &mut World, hosts: impl Fn(usize) -> bool + 'static) {
    let (routes, first, registry) =
        (world.primary_routes(), world.agent_port(0), world.registry.clone());
    world.drop_if(move |sent| {
        uplink(sent, first).filter(|&(_, n)| hosts(n)).is_some_and(|(relay, n)| {
            let store = n % registry.stores.len();
            let relays = &registry.stores[store].relays;
            let at = relays.iter().position(|&it| it == routes[&store][1]).unwrap();
            relay != relays[(at + 2) % 3]
        })
    });
}

/// A tenth of the hosts can reach only one of their relays. Time runs out as soon as progress
/// shows that too few are missing for the answer to be suspect.
#[test]
fn an_answer_is_incomplete_if_its_time_runs_out_while_hosts_are_still_awaited() {
    let mut world = fleet(6000, 120, 40, false, 82);
    leave_one_relay_honest(&mut world, |n| n < 600);
    let ticket = world.submit("n < 600 && n % 2 == 0").unwrap();
    let answer = world.answer(ticket, |world| {
        if world.querier.progress(ticket).is_some_and(|it| it.pending < 720) {
            world.querier.cut_short(world.now);
        }
    });
    assert_eq!((answer.status, answer.exact), (Status::Incomplete, false), "{:?}", answer.reason);
}

/// 720 unheard hosts are tolerated, but chance could explain up to 800.
#[test]
fn an_outage_too_small_to_make_an_answer_suspect_hides_no_host_that_has_one_path() {
    let mut world = fleet(6000, 120, 40, false, 87);
    // At 20% loss, chance alone loses one in 300 of the hosts that have a single path.
    world.loss = 0.0;
    leave_one_relay_honest(&mut world, |n| n < 40);
    world.unplug(|n| (5000..5730).contains(&n));
    assert_exactly(&world.ask("n < 40"), 40);
}

/// Relays keep back two fifths of the receipts, though none of `s0`, and hand them all in `after`
/// the question. `then` is called on every later tick.
fn feign_an_outage(world: &mut World, after: Duration, then: impl Fn(&mut World)) -> Answer {
    let tops = world.registry.serving().filter(|(_, it)| it.parents.is_empty());
    let tops = Vec::from_iter(tops.map(|(id, _)| id));
    let routes = BTreeMap::from_iter(tops.into_iter().flat_map(|top| routes_from(world, top)));
    let (first, due) = (world.agent_port(0), world.now + after);
    let is_held = |n| n >= 3600 && n % 120 != 0;
    let held =
        world.tap(move |sent| match (uplink(sent, first)?, sent.message(Kind::FromAgent)?) {
            ((_, n), FromAgent::Receipt { receipt, .. }) if is_held(n) => Some((n, receipt)),
            _ => None,
        });
    world.unplug(is_held);
    world.ask_while("n == 0 || n == 120", |world| {
        if due == world.now {
            for (n, receipt) in BTreeMap::from_iter(held.try_iter()) {
                send_single(world, &routes[&(n % 120)], (n % 120, (n / 120) as u8), receipt);
            }
        } else if due < world.now {
            then(world);
        }
    })
}

#[test]
fn a_feigned_outage_hides_no_host_that_has_one_honest_relay() {
    for after_ms in [600, 800] {
        let mut world = fleet(6000, 120, 40, false, 88);
        leave_one_relay_honest(&mut world, |n| n % 120 == 0);
        assert_exactly(&feign_an_outage(&mut world, ms(after_ms), |_| {}), 2);
    }
}

#[test]
fn an_answer_is_incomplete_if_a_feigned_outage_ends_as_its_time_runs_out() {
    let mut world = fleet(6000, 120, 40, false, 88);
    leave_one_relay_honest(&mut world, |n| n % 120 == 0);
    let answer = feign_an_outage(&mut world, ms(600), |world| world.querier.cut_short(world.now));
    assert_eq!((answer.status, answer.exact), (Status::Incomplete, false), "{:?}", answer.reason);
}
