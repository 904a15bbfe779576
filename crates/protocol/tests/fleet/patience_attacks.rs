//! An answer waits only briefly for a host, and for no longer than its last moment. Hostile relays
//! and stolen agents try to use up that time before an honest path has had it, or to stretch it.

use std::{ops::Range, sync::Arc, time::Duration};

use tallyproof_protocol::{
    Outbox,
    wire::{Aggregate, FromAgent, Kind, PartId, Route},
};
use tallyproof_registry::{AgentId, RelayId, StoreId};
use tallyproof_sketch::{Answer, ReceiptKey, Verdict};

use crate::{
    interception::{receipts_of, reply},
    outcomes::ROUND_TRIP,
    primary_attacks::{STORES, fleet, leave_out, plug_in, primary_of_s0},
    world::{BUDGET, World, assert_exactly, key, ms, port},
};

/// Delivers receipts that a hostile primary has been holding. The test seals them itself.
fn bring(world: &mut World, (store, route): (usize, &Route), seats: Range<u8>) {
    let (sweep, mut receipts) = (world.sweeps.last().unwrap(), Aggregate::default());
    for seat in seats {
        let agent = AgentId((usize::from(seat) * STORES + store) as u32);
        let key = ReceiptKey::new(&world.registry.agent_secret(&key(0), agent));
        let verdicts = [Verdict::NoMatch].into_iter().collect();
        receipts.insert(seat, key.seal(&sweep.digest, agent, 1, verdicts));
    }
    let part = PartId { store: StoreId(store as u32), number: 0 };
    world.reply_from(route[0], reply(route, receipts_of(part, receipts)));
}

/// Asks for the first `matches` hosts of each of the first `stores`, in a question that has already
/// queued for a while. Their primaries bring most hosts at `most_at`, and seem busy with the rest for
/// as long as that puts off the hedge. Then they bring all but the matches.
fn ask_through_trickles(
    world: &mut World,
    (stores, matches): (usize, u8),
    most_at: Duration,
    queued: Duration,
) -> Answer {
    let routes = world.primary_routes();
    world.wait(2);
    for store in 0..stores {
        leave_out(world, *routes[&store].last().unwrap(), move |n| n % STORES == store);
    }
    let expression = format!("n % 30 < {stores} && n < {}", usize::from(matches) * STORES);
    let began = world.now;
    let asked_at = (began - queued.into()).into();
    let ticket = world.querier.ask_with(asked_at, 0, &expression, <_>::default(), BUDGET).unwrap();
    while !world.replies.contains_key(&ticket) {
        world.tick();
        let elapsed = world.now - began;
        let seats = match elapsed.as_millis() as u64 {
            _ if elapsed == most_at => 40..100,
            880 => matches..40,
            at @ ..880 if at % 40 == 0 => 18 + (at / 40) as u8..19 + (at / 40) as u8,
            _ => continue,
        };
        (0..stores).for_each(|store| bring(world, (store, &routes[&store]), seats.clone()));
    }
    world.replies.remove(&ticket).flatten().unwrap()
}

#[test]
fn a_primary_that_trickles_until_the_last_moment_does_not_deny_the_other_relays_their_turn() {
    for (stores, matches) in [(1, 4), (4, 1)] {
        let mut world = fleet(1);
        world.loss = 0.0;
        world.slow_down(0..stores, 600);
        world.warm_up();
        let answer = ask_through_trickles(&mut world, (stores, matches), ms(700), ms(1500));
        assert_exactly(&answer, 4);
    }
}

/// The receipts come as soon as the flow starts, which halves the part's round trip.
#[test]
fn nor_does_one_that_gathered_its_receipts_early() {
    for (stores, matches) in [(1, 4), (4, 1)] {
        let mut world = fleet(2);
        world.loss = 0.0;
        world.slow_down(0..STORES, 300);
        world.warm_up();
        assert_exactly(&ask_through_trickles(&mut world, (stores, matches), ms(20), ms(0)), 4);
    }
}

/// The primary leaves out a stolen agent too, whose receipt spoils what the others fold it into.
#[test]
fn nor_does_one_that_a_stolen_agent_helps() {
    for (stores, matches) in [(1, 4), (4, 1)] {
        let mut world = fleet(6);
        world.loss = 0.0;
        world.slow_down(0..stores, 200);
        world.warm_up();
        for stolen in 0..stores {
            world.steal(stolen, |_, mut message| {
                if let FromAgent::Receipt { receipt, .. } = &mut message {
                    receipt.tag ^= 1;
                }
                Some(message)
            });
        }
        let answer = ask_through_trickles(&mut world, (stores, matches + 1), ms(320), ms(0));
        assert_exactly(&answer, 4);
        assert_eq!(answer.unheard_hosts.len(), stores);
    }
}

/// A stolen agent could have caused its wrong tag. If that excused it, it could do this in every sweep.
#[test]
fn a_primary_that_leaves_hosts_out_delays_only_one_sweep_though_it_also_brings_a_wrong_tag() {
    let mut world = World::with_stores(400, 4, 20, 3, 1);
    world.loss = 0.0;
    world.warm_up();
    let route = world.primary_routes().remove(&0).unwrap();
    let (primary, usual) = (*route.last().unwrap(), world.time_to_hear(400));
    world.wait(2);
    leave_out(&mut world, primary, |n| n % 4 == 0 && n < 160);
    let (began, part) = (world.now, PartId { store: StoreId(0), number: 0 });
    let answer = world.ask_while("n < 4", |world| {
        if world.now - began == ms(40) {
            let key = ReceiptKey::new(&world.registry.agent_secret(&key(0), AgentId(4)));
            let verdicts = [Verdict::NoMatch].into_iter().collect();
            let wrong = key.seal(&world.sweeps.last().unwrap().digest, AgentId(0), 1, verdicts);
            let content = receipts_of(part, Aggregate::single(0, wrong));
            world.reply_from(route[0], reply(&route, content));
        }
    });
    assert_exactly(&answer, 4);
    world.wait(2);
    let time = world.time_to_hear(400);
    assert!(time < usual + ROUND_TRIP, "{time:?}, and {usual:?} is usual");
}

/// The stores are 300 ms further than the rest. Only a fleet whose flows start over at least as long
/// leaves time to gather their receipts.
#[test]
fn nor_does_one_that_gathered_them_early_in_a_slow_store() {
    let mut world = fleet(2);
    world.loss = 0.0;
    world.slow_down(0..4, 300);
    world.warm_up();
    for _ in 0..2 {
        let answer = ask_through_trickles(&mut world, (4, 1), ms(20), ms(0));
        assert_exactly(&answer, 4);
        assert_eq!(answer.interval, Some([4, 4]));
    }
}

/// The primary leaves the matches out, and keeps a queue on the uplink while the others ask for them.
#[test]
fn a_primary_that_also_fills_the_uplink_hides_no_match() {
    for (queue_ms, matches) in [(100, 1), (400, 1), (400, 2)] {
        let mut world = fleet(3);
        world.loss = 0.0;
        plug_in(&mut world);
        world.warm_up();
        let (primary, first) = (primary_of_s0(&mut world), world.agent_port(0));
        let is_match = move |n: usize| n.is_multiple_of(STORES) && n < matches * STORES;
        world.drop_if(move |sent| {
            sent.from.checked_sub(first).is_some_and(is_match)
                && (sent.to() >= first || sent.to() == port(primary))
        });
        let ask = |world: &mut World| {
            let full_at = world.now + ms(100);
            world.queue = Box::new(move |sent| {
                let is_in_s0 = sent.from.checked_sub(first).is_some_and(|n| n % STORES == 0);
                Some(ms(if is_in_s0 && sent.now > full_at { queue_ms } else { 0 }))
            });
            world.ask(&format!("n % 30 == 0 && n < {}", matches * STORES))
        };
        let answer = ask(&mut world);
        assert_exactly(&answer, matches as u64);
        assert_eq!(answer.unheard_count, 0);
        assert_eq!(answer.interval.unwrap()[1], matches as u64);
        world.wait(3);
        assert_exactly(&ask(&mut world), matches as u64);
    }
}

/// Each sends its receipt just before the wait for it would end, so none ever rests.
#[test]
fn four_stolen_agents_that_answer_in_turn_hold_only_answers_that_cover_their_store() {
    let mut world = fleet(4);
    world.loss = 0.0;
    world.warm_up();
    let (usual, first) = (world.time("n % 30 == 1", 100), world.agent_port(0));
    world.delay = Box::new(move |port| {
        let n = port.checked_sub(first).filter(|n| n % STORES == 0);
        ms(n.and_then(|n| [700, 1250, 1750, 2200].get(n / STORES).copied()).unwrap_or(0))
    });
    for _ in 0..4 {
        world.wait(4);
        let [without, with] = ["store == 's1'", "n % 30 == 1"].map(|it| world.time(it, 100));
        assert!(without < usual * 6 / 5, "{without:?} after {usual:?}");
        assert!(with < BUDGET.mul_f64(0.7), "{with:?}");
    }
}

/// Before each question the agents check in, as hosts do that are back, and then send nothing.
#[test]
fn stolen_agents_that_keep_returning_from_being_away_cost_what_dead_hosts_do() {
    for stolen in [[0, 1, 2, 3], [0, 30, 60, 90]] {
        let mut world = fleet(7);
        world.loss = 0.0;
        world.warm_up();
        world.unplug(move |n| stolen.contains(&(n as u32)));
        let dead = world.time("n >= 2990", 10);
        world.querier.set_away(Arc::new(stolen.map(AgentId).into()));
        for _ in 0..4 {
            world.wait(2);
            stolen.into_iter().for_each(|n| world.querier.expect(world.now, AgentId(n)));
            let wait = world.time("n >= 2990", 10);
            assert!(wait < dead + ms(50), "{wait:?} after {dead:?}");
        }
    }
}

#[test]
fn silencing_one_store_does_not_delay_the_others_and_silencing_a_fifth_hardly_does() {
    let [usual, one, fifth] = [0, 1, 6].map(|silenced| {
        let mut world = fleet(8);
        world.warm_up();
        let first = world.agent_port(0);
        // In every other sweep, so that the hosts never rest.
        world.drop_if(move |sent| {
            sent.sweeps.len() % 2 == 0
                && sent.from.checked_sub(first).is_some_and(|n| n % STORES < silenced)
        });
        (0..16).for_each(|_| _ = world.ask("n < 0"));
        let nine_tenths = 90 * (STORES - silenced) as u64;
        (0..16).map(|_| world.time_to_hear(nine_tenths)).sum::<Duration>() / 16
    });
    assert!(one < usual * 11 / 10 && fifth < usual * 3 / 2, "{usual:?}, {one:?}, {fifth:?}");
}

#[test]
fn late_hosts_in_one_store_do_not_delay_the_rest_of_a_busy_fleet() {
    let [usual, slowed] = [0, 15].map(|late| {
        let mut world = fleet(8);
        world.warm_up();
        let first = world.agent_port(0);
        let is_late = move |n: usize| n.is_multiple_of(STORES) && n / STORES < late;
        world.hold_back(move |port| port.checked_sub(first).is_some_and(is_late), 800);
        let mut sweep = || {
            (1..10).for_each(|it| _ = world.submit(&format!("n < -{it}")));
            let time = world.time_to_hear(2700);
            world.wait(2);
            time
        };
        Vec::from_iter((0..48).map(|_| sweep()))[32..].iter().sum::<Duration>() / 16
    });
    assert!(slowed < usual * 11 / 10, "{usual:?}, then {slowed:?}");
}

fn ping(world: &mut World) {
    if world.now.micros.is_multiple_of(100_000) {
        let mut out = Outbox::default();
        world.querier.ping(&mut out);
        world.send(0, &mut out);
    }
}

/// The primary leaves the match out, and all but one or a few of the store's other routes drop it.
/// Top relays answer pings or not, so as to choose the routes that each round takes.
#[test]
fn top_relays_that_ignore_pings_neither_steer_orders_off_the_honest_route_nor_get_it_named() {
    for mute in 0..=2 {
        let mut world = World::with_stores(3000, STORES, 150, 3, 5);
        world.loss = 0.0;
        world.warm_up();
        let primary = primary_of_s0(&mut world);
        let parents = |relay: RelayId| world.registry.relays[relay.index()].parents.clone();
        let others = Vec::from_iter(world.store_relays(0).into_iter().filter(|&it| it != primary));
        let middles = parents(others[0]);
        let tops = parents(middles[0]);
        let hostile = [&tops[1..], &middles[1..], &others[1..]].concat();
        let mutes = Vec::from_iter(tops[1..].iter().take(mute).copied().map(port));
        leave_out(&mut world, primary, |n| n == 0);
        world.corrupt(&hostile, move |_, it| {
            (!others.contains(it.route.last().unwrap())).then_some(it)
        });
        world.drop_if(move |sent| sent.frame().kind == Kind::Pong && mutes.contains(&sent.from));
        let names = Vec::from_iter(hostile.iter().map(|it| format!("r{}", it.0)));
        for _ in 0..9 {
            for _ in 0..2000 {
                world.tick();
                ping(&mut world);
            }
            let answer = world.ask_while("n == 0", ping);
            assert_exactly(&answer, 1);
            let named = answer.named_relays;
            assert!(named.iter().all(|it| names.contains(&it.relay)), "{named:?}");
        }
    }
}
