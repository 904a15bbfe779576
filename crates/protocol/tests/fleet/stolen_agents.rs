//! A stolen agent speaks for its own host. It must not sway what relays do about its neighbours.

use std::{cell::Cell, rc::Rc, time::Duration};

use tallyproof_protocol::wire::{Aggregate, Content, FromAgent, Kind};
use tallyproof_registry::{Bytes, RelayId};
use tallyproof_sketch::{Receipt, Status, Witness};

use crate::{
    interception::{datagram, matching_witness, reply, report},
    primary_attacks::{STORES, fleet, plug_in, primary_of_s0, put_s0_behind_a_satellite},
    world::{World, assert_exactly, ms, port},
};

/// Agent `n` tells `relay` that it has collected a receipt for seat 0, which it has made up.
fn claim_to_have_collected(world: &mut World, n: usize, relay: RelayId) {
    let message = FromAgent::Collected {
        sweep: world.sweeps.last().unwrap().id(),
        receipts: Aggregate::single(0, Receipt { ciphertext: 0.into(), tag: 0, run: None }),
        echo: None,
    };
    let link = (world.agent_port(n), port(relay));
    world.inject(link.0, link.1, datagram(link, (Kind::FromAgent, n as u32), &message, &[]));
}

/// The primary leaves the match out, and the agent tells the other relays that they need not ask it.
#[test]
fn an_agent_that_was_not_made_collector_cannot_answer_for_a_host_that_the_primary_leaves_out() {
    let mut world = fleet(1);
    world.loss = 0.0;
    plug_in(&mut world);
    put_s0_behind_a_satellite(&mut world);
    world.warm_up();
    let (primary, first) = (primary_of_s0(&mut world), world.agent_port(0));
    // The match is missing from the primary's collector's report, and from the primary's own.
    world.drop_if(move |sent| {
        sent.from == first && (sent.to() >= first || sent.to() == port(primary))
    });
    let others = Vec::from_iter(world.store_relays(0).into_iter().filter(|&it| it != primary));
    let short = (0..8).filter(|_| {
        world.wait(2);
        let answer = world.ask_while("n == 0", |world| {
            others.iter().for_each(|&it| claim_to_have_collected(world, 2 * STORES, it));
        });
        answer.count != Some(1)
    });
    assert_eq!(short.count(), 0);
}

/// [`World::time_to_sign`] of `s0`, after sweeps in which these of its hosts match every question, and
/// claim that each witness has queued for `lie_ms`, if any. Like questions would share one witness.
fn time_after_witness_echoes(mut world: World, stolen: &[usize], lie_ms: Option<u16>) -> Duration {
    world.warm_up();
    let now_ms = Rc::new(Cell::new(0_u16));
    for &n in stolen {
        let clock = Rc::clone(&now_ms);
        world.steal(n, move |_, mut message| {
            if let (FromAgent::Witness { echo, .. }, Some(lie_ms)) = (&mut message, lie_ms) {
                echo.sent_ms = clock.get().wrapping_sub(lie_ms);
            }
            Some(message)
        });
    }
    for _ in 0..12 {
        (1..=16).for_each(|it| _ = world.submit(&format!("n in {stolen:?} && n != {it}")).unwrap());
        for _ in 0..1500 {
            world.tick();
            now_ms.set((world.now.micros / 1000) as u16);
        }
    }
    world.time_to_sign(0)
}

#[test]
fn one_agents_many_witnesses_do_not_slow_its_store() {
    let [usual, slowed] = [None, Some(400)].map(|lie_ms| {
        let mut world = fleet(2);
        plug_in(&mut world);
        time_after_witness_echoes(world, &[0], lie_ms)
    });
    assert!(slowed < usual * 11 / 10, "{slowed:?}, and {usual:?} is usual");
}

/// Otherwise a top relay could keep the querier checking one stolen agent's signatures. That a
/// forgery is not looked at shows in its author not being convicted.
#[test]
fn an_agent_that_signs_unasked_has_no_more_signatures_checked_in_that_query() {
    let mut world = fleet(3);
    world.warm_up();
    let relay = world.store_relays(0)[0];
    let top = world.registry.relays[relay.index()].parents[0];
    world.unplug(|n| n == 0);
    let began = world.now;
    let answer = world.ask_while("n < 0", |world| {
        let (sweep, elapsed) = (world.sweeps.last().unwrap().clone(), world.now - began);
        if [ms(50), ms(100)].contains(&elapsed) {
            let signed = matching_witness(world, &sweep, 0, "n < 0");
            let forged = Witness { signature: Bytes([0; 64]), ..signed };
            let witness = if elapsed == ms(50) { signed } else { forged };
            let report = report(&world.registry, (&sweep, 0), relay, &[witness]);
            world.reply_from(
                top,
                reply(&[top, relay], Content::Witnesses { query: 0.into(), report }),
            );
        }
    });
    assert_exactly(&answer, 0);
    assert!(world.proofs.is_empty());
}

#[test]
fn an_agent_that_is_always_late_does_not_lengthen_the_wait_for_a_dead_host_elsewhere() {
    let wait_for_a_dead_host = |delay_ms| {
        let mut world = fleet(4);
        let stolen = world.agent_port(0);
        world.hold_back(move |it| it == stolen, delay_ms);
        for _ in 0..12 {
            world.ask("n < 0");
            world.wait(2);
        }
        world.unplug(|n| n == 1);
        world.time("store == 's1' && n == 31", 1)
    };
    let [usual, slowed] = [0, 1200].map(wait_for_a_dead_host);
    assert!(slowed < usual + ms(50), "{slowed:?} for {usual:?}");
}

/// Two hosts can give most of a median's samples.
#[test]
fn two_agents_many_witnesses_slow_their_small_store_by_half_at_worst() {
    let [usual, one, two] =
        [(&[0][..], None), (&[0], Some(400)), (&[0, 300], Some(400))].map(|(stolen, lie_ms)| {
            // Small stores, since in a large fleet few of a store's other hosts testify.
            let mut world = World::with_stores(3000, 300, 40, 3, 5);
            (0..3000).for_each(|n| world.plug(n, (n % 300) as u32));
            world.wait(3);
            time_after_witness_echoes(world, stolen, lie_ms)
        });
    assert!(one < usual * 11 / 10 && two < usual * 3 / 2, "{usual:?}, {one:?}, {two:?}");
}

/// So whatever a querier does about the first, it does to the second.
#[test]
fn a_stolen_agent_that_never_signs_gets_the_same_answers_as_a_match_whose_witnesses_are_dropped() {
    let [stolen, honest] = [true, false].map(|is_stolen| {
        let mut world = fleet(6);
        let host = world.agent_port(7);
        if is_stolen {
            world.claim_and_never_sign(7);
        } else {
            world.set_fact(7..8, 99_999);
            world.drop_if(move |sent| {
                let message = sent.message(Kind::FromAgent);
                sent.from == host && matches!(message, Some(FromAgent::Witness { .. }))
            });
        }
        let answers = (0..6).map(|n| world.ask(&format!("n > {}", 90_000 + n)));
        Vec::from_iter(answers.map(|it| (it.status, it.count, it.interval, it.withheld_hosts)))
    });
    assert_eq!(stolen, honest);
    assert!(honest.iter().all(|it| it.1 == Some(1) && it.3 == ["h7"]), "{honest:?}");
}

#[test]
// Known bug (degraded): journal/bugs/r4-one-stolen-agent-spoils-answers.md
#[should_panic(expected = "it still spoils them")]
fn a_stolen_agent_that_never_signs_soon_stops_making_small_counts_suspect() {
    let mut world = fleet(6);
    world.claim_and_never_sign(7);
    let last = (0..12).map(|n| world.ask(&format!("n < 3 || n == -{n}"))).last().unwrap();
    assert_eq!(last.status, Status::Verified, "it still spoils them");
}

#[test]
// Known bug (degraded): journal/bugs/r4-one-stolen-agent-spoils-answers.md
#[should_panic(expected = "it still holds them")]
fn an_agent_that_is_always_late_soon_stops_holding_answers() {
    let mut world = fleet(7);
    world.warm_up();
    let stolen = world.agent_port(0);
    world.hold_back(move |it| it == stolen, 2300);
    let wait = |_| {
        world.wait(3);
        world.time("n > 0 && n <= 100", 100)
    };
    let last = (0..12).map(wait).last().unwrap();
    assert!(last < ms(1500), "it still holds them, for {last:?}");
}
