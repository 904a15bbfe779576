//! What can go wrong with receipts, and with folding them.

use std::collections::{BTreeMap, BTreeSet};

use tallyproof_protocol::{
    Node, Outbox,
    wire::{Aggregate, Content, FromAgent, Kind, Reply, Request, Work},
};
use tallyproof_registry::RelayId;
use tallyproof_sketch::{Receipt, Status};

use crate::{
    interception::{receipts_of, reply, with_ciphertexts},
    world::{STORES, World, address, assert_exactly, ms},
};

/// A hostile relay's change to an aggregate, given the one that it sent for that part before.
type Edit = fn(&Aggregate, Option<&Aggregate>) -> Vec<Aggregate>;

fn assert_harmless(edit: Edit) {
    let mut world = World::new(1200, 12, 3, 1);
    let mut last = BTreeMap::new();
    // Corrupt every relay, so that the edit applies on every route of the first round.
    let relays: Vec<_> = world.registry.serving().map(|(id, _)| id).collect();
    world.corrupt(&relays, move |_, reply| match &reply.content {
        &Content::Receipts { part, ref receipts, .. } if reply.round == 0 => {
            let edited = edit(receipts, last.insert(part, receipts.clone()).as_ref()).into_iter();
            edited
                .map(|receipts| Reply { content: receipts_of(part, receipts), ..reply.clone() })
                .collect()
        }
        _ => vec![reply],
    });
    for _ in 0..3 {
        let answer = world.ask("n < 30");
        assert_exactly(&answer, 30);
        assert_eq!((answer.matching_receipts, answer.complement), (Some(30), Some(1170)));
        assert_eq!(world.proofs, []);
    }
}

#[test]
fn an_aggregate_that_arrives_twice_counts_once() {
    assert_harmless(|receipts, _| vec![receipts.clone(); 2]);
}

#[test]
fn receipts_that_are_folded_in_twice_count_as_absent_and_are_asked_for_again() {
    assert_harmless(|receipts, _| {
        let mut cancelled = receipts.clone();
        cancelled.tag = 0;
        vec![cancelled]
    });
}

#[test]
fn a_relay_cannot_flip_a_verdict() {
    assert_harmless(|receipts, _| vec![with_ciphertexts(receipts, |text| text ^ 1)]);
}

#[test]
fn the_receipts_of_an_earlier_sweep_are_worth_nothing() {
    assert_harmless(|receipts, last| vec![last.unwrap_or(receipts).clone()]);
}

#[test]
fn a_stolen_agent_with_a_bad_tag_makes_only_itself_unheard() {
    let mut world = World::new(1200, 12, 3, 2);
    world.steal(STORES * 50, |_, mut message| {
        if let FromAgent::Receipt { receipt, .. } = &mut message {
            receipt.tag ^= 1;
        }
        Some(message)
    });
    for _ in 0..5 {
        let answer = world.ask(&format!("n % {STORES} == 0 && n < 360"));
        assert_exactly(&answer, 30);
        assert_eq!((answer.unheard_hosts, answer.named_relays), (vec!["h600".into()], vec![]));
    }
}

/// One top relay answers every order at once with garbage, over the order's route and its own.
#[test]
fn garbage_from_other_routes_neither_displaces_receipts_nor_sets_off_retries() {
    let outcome = |is_attacked: bool| {
        let (mut world, top) = (World::new(1200, 12, 3, 3), RelayId(0));
        world.loss = 0.0;
        let orders = world.tap(|sent| sent.orders());
        let asks = world.tap(|sent| sent.request().filter(|&it| it == Request::Receipt));
        let answer = world.ask_while("n < 30", |world| {
            for order in orders.try_iter().filter(|it| is_attacked && it.route[0] != top) {
                let Work::Receipts { expected, .. } = order.task.work else { continue };
                let mut receipts = Aggregate::default();
                let receipt = Receipt { ciphertext: 1.into(), tag: 7, run: None };
                expected.iter().for_each(|seat| _ = receipts.insert(seat, receipt));
                let content = receipts_of(order.task.part, receipts);
                world.reply_from(top, reply(&order.route, content.clone()));
                if !world.registry.relays[order.route[1].index()].parents.contains(&top) {
                    world.reply_from(top, reply(&[top, order.route[1]], content));
                }
            }
        });
        assert_exactly(&answer, 30);
        (answer.complement, asks.try_iter().count(), world.now)
    };
    assert_eq!(outcome(true), outcome(false));
}

#[test]
fn an_agent_keeps_its_verdict_when_its_facts_change_between_retries() {
    let mut world = World::new(120, 3, 3, 6);
    let said = world.tap(|sent| match sent.message(Kind::FromAgent)? {
        FromAgent::Receipt { receipt, .. } => Some((sent.from, "receipt", format!("{receipt:?}"))),
        FromAgent::Witness { seal, .. } => Some((sent.from, "witness", format!("{seal:?}"))),
        _ => None,
    });
    // So that every host is asked again, over every route.
    let relays = world.store_relays(0);
    world.corrupt(&relays, |_, reply| (reply.round > 0).then_some(reply));
    let mut ticks = 0;
    let answer = world.ask_while("n % 2 == 0", |world| {
        ticks += 1;
        world.set_fact(0..120, ticks);
    });
    assert_eq!(answer.count.unwrap() + answer.complement.unwrap(), 120);
    let said: BTreeSet<_> = said.try_iter().collect();
    assert_eq!(
        said.iter().map(|(from, what, _)| (from, what)).collect::<BTreeSet<_>>().len(),
        said.len()
    );
}

#[test]
fn limit_an_agent_answers_an_old_sweep_again_only_if_it_has_lost_its_disk() {
    let mut world = World::new(12, 3, 3, 30);
    let agent = world.agent_port(0);
    let asks = world.tap(move |sent| {
        sent.request().filter(|_| sent.to() == agent).map(|_| sent.datagram.bytes.to_vec())
    });
    world.ask("true");
    let replay = asks.recv().unwrap();
    world.wait(10);
    world.ask("false");

    let mut restarted = world.new_agent(0);
    restarted.restore_replay_window(world.now, &world.agents[0].replay_window());
    let wiped = world.new_agent(0);
    for (mut agent, answers) in [(world.agents.remove(0), false), (restarted, false), (wiped, true)]
    {
        let mut out = Outbox::default();
        agent.receive(world.now, address(1), &replay, &mut out);
        assert_eq!(!out.is_empty(), answers);
    }
}

#[test]
fn a_host_that_has_just_died_is_listed_and_costs_little_time() {
    let [mut world, mut healthy] = [(); 2].map(|()| World::new(2400, 40, 3, 7));
    [&mut world, &mut healthy].into_iter().for_each(World::warm_up);
    // The slowest of five varies by tens of milliseconds, so this takes the mean of six of them.
    let slowest = |world: &mut World| (0..5).map(|_| world.time("n < 30", 30)).max().unwrap();
    slowest(&mut world);
    let usual = (0..6).map(|_| slowest(&mut healthy)).sum::<std::time::Duration>() / 6;
    for dead in 100..110 {
        world.unplug(move |n| n == dead);
        let wait = world.time("n < 30", 30);
        assert!(wait < usual + ms(100), "{wait:?}, and {usual:?} is usual");
    }
    assert_eq!(world.ask("n < 30").unheard_count, 10);
}

#[test]
fn a_stolen_agent_that_claims_a_match_and_never_signs_is_named_and_costs_bounded_time() {
    let mut world = World::new(1200, 40, 3, 8);
    world.warm_up();
    world.claim_and_never_sign(700);
    for (matches, status) in [(30, Status::Verified), (0, Status::Suspect)] {
        let asked_at = world.now;
        let answer = world.ask(&format!("n < {matches}"));
        assert_eq!((answer.status, answer.count, answer.exact), (status, Some(matches + 1), false));
        assert_eq!(answer.estimate, Some(matches));
        assert_eq!((answer.withheld_hosts, answer.named_relays), (vec!["h700".into()], vec![]));
        assert!(world.now - asked_at < ms(1500), "{:?}", world.now - asked_at);
    }
}

#[test]
fn a_new_querier_soon_gives_up_on_a_missing_witness() {
    let mut world = World::with_stores(3000, 300, 300, 3, 8);
    world.claim_and_never_sign(700);
    let asked_at = world.now;
    assert_eq!(world.ask("n < 300").withheld_hosts, ["h700"]);
    assert!(world.now - asked_at < ms(2000), "{:?}", world.now - asked_at);
}
