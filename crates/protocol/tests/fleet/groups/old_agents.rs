//! An agent of 0.2.1 skips a sweep's `group_by`, and so answers the plain question.

use serde_json::json;
use tallyproof_protocol::wire::{FromAgent, Kind, LinkKey, Poll};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Doubt, Opening, ReceiptKey, Status, Verdict, Witness};

use crate::{
    groups::{counts, rarest},
    world::{World, assert_exactly, key},
};

const QUESTION: &str = "n < 30";

/// Agent `n` gives the receipt and the witness that it would for `QUESTION` alone, and no text.
fn make_old(world: &mut World, n: usize) {
    let (agent, own_key) = (AgentId(n as u32), key(world.agent_port(n)));
    let secret = world.registry.agent_secret(&key(0), agent);
    let verdict = if n < 30 { Verdict::Match } else { Verdict::NoMatch };
    world.steal(n, move |sweep, mut message| {
        match &mut message {
            FromAgent::Receipt { receipt, .. } => {
                let verdicts = [verdict].into_iter().collect();
                let key = ReceiptKey::new(&secret);
                *receipt = key.seal(&sweep.digest, agent, 1, verdicts);
                // It has no mark.
                receipt.ciphertext.verdicts %= 4;
                receipt.tag = key.tag(&sweep.digest, agent, receipt.ciphertext);
            }
            FromAgent::Witness { seal, signature, .. } => {
                let query = sweep.query(0)?.digest();
                *seal = Opening::new(&secret, &query, verdict).seal(QUESTION);
                *signature = Witness::sign(&own_key, &query, agent, *seal).signature;
            }
            _ => return None,
        }
        Some(message)
    });
}

#[test]
fn a_match_whose_agent_is_too_old_for_groups_is_counted_and_listed_and_nobody_is_blamed() {
    let mut world = World::new(120, 12, 3, 1);
    (26..70).for_each(|n| make_old(&mut world, n));
    let answer = world.ask_by(QUESTION, "n < 20");
    assert_exactly(&answer, 30);
    assert_eq!(counts(&answer), json!([[true, 20], [false, 6], [null, 4]]));
    assert_eq!(answer.doubts, Some(vec![Doubt::AgentsTooOld]));
    assert_eq!((answer.groups_exact, answer.named_relays), (Some(false), vec![]));
    let intervals = Vec::from_iter(answer.groups.unwrap().iter().map(|it| it.interval));
    assert_eq!(intervals, [[20, 24], [6, 10], [4, 4]]);
    let old = &rarest(&world)[0];
    assert!(old.shown.too_old && old.hosts == ["h26", "h27", "h28", "h29"], "{old:?}");

    let answer = world.ask_by(QUESTION, "store");
    assert_exactly(&answer, 30);
    assert_eq!((answer.groups_exact, answer.doubts), (Some(true), Some(vec![])));
}

#[test]
fn no_fingerprint_is_sent_to_a_collector_that_does_not_say_that_it_takes_them() {
    let mut world = World::with_stores(60, 1, 12, 3, 2);
    let lan_key = LinkKey::of_store(&key(0).question_secret(), world.registry.agents[0].store);
    world.meddle(move |sent, out| match (sent.message::<Poll>(Kind::Poll), sent.frame()) {
        (Some(poll), frame) => out.write(sent.datagram.to, sent.datagram.copies, |to| {
            lan_key.write(to, frame.kind, frame.id, &poll, frame.sweep)
        }),
        _ => sent.pass(out),
    });
    let collected = world.tap(|sent| (sent.frame().kind == Kind::ToCollector).then_some(()));
    (0..60).for_each(|n| world.plug(n, 0));
    world.wait(3);
    let answer = world.ask_by(QUESTION, "n < 20");
    assert_eq!((answer.status, answer.unheard_count), (Status::Verified, 0));
    assert_eq!(counts(&answer), json!([[true, 20], [false, 10]]));
    assert_eq!(collected.try_iter().count(), 0);
    assert_exactly(&world.ask(QUESTION), 30);
    assert!(collected.try_iter().count() >= 59);

    world.heal();
    let collected = world.tap(|sent| (sent.frame().kind == Kind::ToCollector).then_some(()));
    assert_eq!(counts(&world.ask_by(QUESTION, "n < 20")), json!([[true, 20], [false, 10]]));
    assert!(collected.try_iter().count() >= 59);
}
