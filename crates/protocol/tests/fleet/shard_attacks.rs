//! Attacks on wide sweeps, and on a querier that checks its replies in batches.

use std::collections::BTreeSet;

use serde::Serialize;
use serde_json::json;
use tallyproof_protocol::{
    Node, Outbox,
    wire::{Aggregate, Content, Down, FromAgent, Kind, PartId, Reply, Request, Seats, Up},
};
use tallyproof_registry::{AgentId, RelayId, StoreId, meter::signatures_checked};
use tallyproof_sketch::{Receipt, Report, Status, Witness};

use crate::{
    batching::ask_together,
    groups::counts,
    interception::{datagram, matching_receipt, matching_witness, receipts_of, reply, report},
    primary_attacks::{STORES, fleet, plug_in},
    world::{BUDGET, World, address, assert_exactly, ms, port},
};

fn parents(world: &World, relay: RelayId) -> Vec<RelayId> {
    world.registry.relays[relay.index()].parents.clone()
}

/// Hands the querier one datagram about the latest sweep, without waking it.
fn deliver<A: Clone + Serialize>(world: &mut World, top: RelayId, replies: Vec<Reply<A>>) {
    let up = Up { sweep: world.sweeps.last().unwrap().id(), replies: replies.into() };
    let bytes = datagram((port(top), 0), (Kind::FromChild, top.0), &up, &[]);
    world.querier.receive(world.now, address(port(top)), &bytes, &mut Outbox::default());
}

/// The reports are not signed, so they convict nobody, and the relay can do it in every sweep.
#[test]
fn a_flood_of_false_witnesses_costs_the_querier_only_one_small_batch() {
    let mut world = fleet(1);
    let relay = world.store_relays(0)[0];
    let top = parents(&world, relay)[0];
    let ticket = world.submit("n % 300 == 0").unwrap();
    world.tick();
    let sweep = world.sweeps[0].clone();
    let model = matching_witness(&world, &sweep, 0, "");
    let unsigned = report(&world.registry, (&sweep, 0), top, &[model]);
    for first in (0..3000).step_by(12) {
        let witnesses = (first..first + 12).map(|n| Witness { agent: AgentId(n), ..model });
        let report = Report { relay, witnesses: witnesses.collect(), ..unsigned.clone() };
        deliver(
            &mut world,
            top,
            vec![reply(&[top, relay], Content::Witnesses { query: 0.into(), report })],
        );
    }
    let before = signatures_checked();
    world.pass(ms(10));
    let checked = signatures_checked() - before;
    assert!(checked < 100, "{checked} signatures");
    world.pass(BUDGET);
    assert_exactly(world.replies[&ticket].as_ref().unwrap(), 10);
    assert!(world.proofs.is_empty());
}

fn part_of(store: usize) -> PartId {
    PartId::of(StoreId(store as u32), 0).0
}

fn wrong_tag(store: usize, seat: u8) -> Content {
    receipts_of(
        part_of(store),
        Aggregate::single(seat, Receipt { ciphertext: 0.into(), tag: 0, run: None }),
    )
}

/// Unpacking is what makes a flood of aggregates costly. That it has not happened shows in a datagram
/// being read beyond an aggregate that cannot be unpacked.
#[test]
fn the_querier_reads_a_datagram_without_unpacking_its_aggregates() {
    let mut world = World::with_stores(1, 1, 12, 3, 2);
    let relay = world.store_relays(0)[0];
    let top = parents(&world, relay)[0];
    world.unplug(|_| true);
    let ticket = world.submit("n == 0").unwrap();
    world.tick();
    let Receipt { ciphertext, tag, .. } = matching_receipt(&world.registry, &world.sweeps[0], 0);
    let replies = [vec![], vec![ciphertext.verdicts as u8]].map(|bits| {
        let receipts = (Seats::only(0), 3_u8, bits, tag.to_be_bytes());
        let content = Content::Receipts { part: part_of(0), receipts, readings: <_>::default() };
        Reply {
            more: Default::default(),
            route: [top, relay].into_iter().collect(),
            round: 0,
            copies: 1,
            last_copies: 1,
            content,
        }
    });
    deliver(&mut world, top, replies.into());
    world.pass(BUDGET);
    assert_eq!(world.replies[&ticket].as_ref().unwrap().matching_receipts, Some(1));
}

/// A flow of a wide sweep starts long after the top relays have seen the sweep.
#[test]
fn a_top_relay_cannot_switch_off_the_lans_of_stores_that_have_yet_to_be_asked() {
    let mut world = fleet(3);
    plug_in(&mut world);
    world.warm_up();
    let routes = world.primary_routes();
    world.wait(2);
    let top = routes[&0][0];
    let direct = world.tap(|sent| (sent.request() == Some(Request::Receipt)).then_some(()));
    let tickets = Vec::from_iter((0..64).map(|n| world.submit(&format!("n == {n}")).unwrap()));
    world.pass(ms(2));
    for (&store, route) in &routes {
        deliver(&mut world, top, vec![reply(&[top, route[1]], wrong_tag(store, 0))]);
    }
    world.pass(BUDGET);
    tickets.iter().for_each(|it| assert_exactly(world.replies[it].as_ref().unwrap(), 1));
    let direct = direct.try_iter().count();
    assert!(direct < 100, "{direct} requests for single receipts");
}

#[test]
fn a_top_relay_that_answers_every_order_with_a_wrong_tag_hides_nothing_of_a_narrow_store() {
    let mut world = fleet(5);
    plug_in(&mut world);
    world.warm_up();
    let route = world.primary_routes()[&0].clone();
    world.narrow(0, 128);
    let orders = world.tap(|sent| sent.orders());
    for _ in 0..4 {
        let answer = world.ask_while("n % 300 == 270", |world| {
            for _ in orders.try_iter().filter(|it| it.task.part == part_of(0)) {
                world.reply_from(route[0], reply(&route, wrong_tag(0, 99)));
            }
        });
        assert_exactly(&answer, 10);
    }
}

/// The relays pass on all that they get, except the witnesses of the one store with the rare group.
#[test]
fn a_group_whose_witnesses_are_all_withheld_is_counted() {
    let mut world = fleet(8);
    let first = world.agent_port(0);
    world.drop_if(move |sent| {
        matches!(sent.message(Kind::FromAgent), Some(FromAgent::Witness { .. }))
            && (sent.from - first).is_multiple_of(STORES)
    });
    let answer = world.ask_by("true", "n % 30 == 0");
    assert_eq!(counts(&answer), json!([[false, 2900], [true, 100]]));
    let intervals = Vec::from_iter(answer.groups.iter().flatten().map(|it| it.interval));
    assert_eq!((intervals, answer.groups_exact), (vec![[2900, 2900], [100, 100]], Some(true)));
    let statement = world.evidence.take().unwrap().statement;
    let is_rare = |agent: &AgentId| agent.index().is_multiple_of(STORES);
    assert!(!statement.witnesses.iter().any(|it| is_rare(&it.agent)));
    let unsigned = statement.not_awaited.iter().chain(statement.withheld.iter().copied());
    assert!(unsigned.filter(is_rare).count() > 0);

    // An answer need not wait for a twentieth of a full sample. This sample is not full.
    let answer = world.ask_by("n < 300", "n % 30 == 0");
    assert_eq!(counts(&answer), json!([[false, 290], [true, 10]]));
    assert_eq!(answer.withheld_hosts.len(), 10);
}

/// While many flows lack something, a repeat takes only one route to each relay. The honest route
/// here shares its top relay with another of the store's relays.
#[test]
fn a_busy_querier_still_tries_the_one_honest_route() {
    let mut world = World::with_stores(3000, STORES, 120, 3, 4);
    world.loss = 0.0;
    world.warm_up();
    let shared = |store: usize| {
        let relays = world.store_relays(store);
        let [first, second] = [0, 1].map(|at| parents(&world, relays[at]));
        let top = first.into_iter().zip(second).find(|(a, b)| a == b)?.0;
        Some((store, [top, relays[1]]))
    };
    let (store, honest) = (0..STORES).find_map(shared).unwrap();
    world.meddle(move |sent, out| match sent.message(Kind::FromQuerier) {
        Some(Down::Orders { sweep, orders }) => {
            let mut orders = orders.into_owned();
            orders.retain(|it| it.task.part.store.index() != store || it.route[..] == honest);
            sent.rewrite(&Down::Orders { sweep, orders: orders.into() }, out);
        }
        _ => sent.pass(out),
    });
    // A host of each other store has just died, which keeps its flow repeating.
    world.unplug(move |n| n < 30 && n % STORES != store);
    let questions = Vec::from_iter((1..=64).map(|n| format!("n == {}", store + n * STORES)));
    ask_together(&mut world, &questions).iter().for_each(|it| assert_exactly(it, 1));
}

/// One top relay files each report under the next query, and two of the relays of `s0` sign for that.
/// Hosts die in every store meanwhile, so that repeats take few routes.
#[test]
fn witnesses_that_are_moved_between_queries_change_no_count_and_get_no_honest_relay_named() {
    let mut world = World::with_stores(3000, STORES, 120, 3, 9);
    world.warm_up();
    let (relays, registry) = (world.store_relays(0), world.registry.clone());
    let hostile = [parents(&world, relays[2])[0], relays[0], relays[1]];
    world.corrupt(&hostile, move |sweep, mut reply| {
        if let Content::Witnesses { query, report: moved } = &mut reply.content {
            *query = query.try_map(|it| Some((it + 1) % sweep.sweep.queries)).unwrap();
            if hostile.contains(&moved.relay) {
                *moved = report(&registry, (sweep, query.clone()), moved.relay, &moved.witnesses);
            }
        }
        Some(reply)
    });
    let first = world.agent_port(0);
    world.drop_if(move |sent| {
        sent.from.checked_sub(first).is_some_and(|n| n / STORES == 70 + sent.sweeps.len() % 16)
    });
    // The matches are by turns all in `s0`, and scattered.
    let questions =
        Vec::from_iter((1..=16).map(|n| format!("n % {0} == 0 && n < {0} * {n}", 30 + n % 2)));
    let names = hostile.map(|it| format!("r{}", it.0));
    for _ in 0..6 {
        for (count, answer) in (1..).zip(ask_together(&mut world, &questions)) {
            assert_exactly(&answer, count);
            assert!(answer.named_relays.iter().all(|it| names.contains(&it.relay)), "{answer:?}");
        }
    }
    let convicted = BTreeSet::from_iter(world.proofs.iter().map(|it| it.relay()));
    assert_eq!(convicted, [relays[0], relays[1]].into());
}

#[test]
fn limit_a_stolen_agent_that_trickles_witnesses_holds_a_wide_sweep_until_the_last_moment() {
    let mut world = fleet(6);
    world.warm_up();
    let (stolen, began) = (world.agent_port(0), world.now);
    world.drop_if(move |sent| match sent.message(Kind::FromAgent) {
        Some(FromAgent::Witness { query, .. }) if sent.from == stolen => {
            sent.now - began < ms(500) * u32::from(query)
        }
        _ => false,
    });
    let tickets =
        Vec::from_iter((1..=16).map(|n| world.submit(&format!("n < {}", 100 + n)).unwrap()));
    while !world.replies.contains_key(&tickets[15]) {
        world.tick();
    }
    let answer = world.replies[&tickets[15]].as_ref().unwrap();
    assert!((answer.status, answer.count) == (Status::Verified, Some(116)), "{answer:?}");
    assert!(answer.withheld_hosts == ["h0"] && world.now - began < ms(3100));
}

/// Each brings half of its store's receipts at once and trickles the rest, so it stays the primary.
#[test]
fn six_primaries_that_trickle_change_no_answer_and_leave_most_of_the_room() {
    let [usual, narrowed] = [0, 6].map(|hostile| {
        let mut world = World::with_stores(900, 30, 120, 3, 7);
        world.warm_up();
        let (routes, first) = (world.primary_routes(), world.agent_port(0));
        world.queue = Box::new(move |sent| {
            let is_held = |n: &usize| {
                matches!(sent.message(Kind::FromAgent), Some(FromAgent::Receipt { .. }))
                    && n % 30 < hostile
                    && sent.to() == port(routes[&(n % 30)][1])
            };
            let seat = sent.from.checked_sub(first).filter(is_held).map_or(0, |n| n as u64 / 30);
            Some(ms(80 * seat.saturating_sub(15).min(9)))
        });
        let questions = Vec::from_iter((0..10).map(|n| format!("n == {}", 870 + n)));
        for _ in 0..16 {
            ask_together(&mut world, &questions).iter().for_each(|it| assert_exactly(it, 1));
        }
        world.verified_of_a_gust(640)
    });
    assert!(usual > 32 && narrowed > usual / 2, "room for {narrowed}, and usually for {usual}");
}
