//! Relays and stolen agents try to remove a rare value, or to change a count.

use std::collections::BTreeSet;

use serde_json::json;
use tallyproof_protocol::wire::{Aggregate, Content, FromAgent, Kind, Request};
use tallyproof_registry::{AgentId, Bytes, RelayId};
use tallyproof_sketch::{Offence, Receipt, ReceiptKey, Seal, Status, Verdict, values::HostValue};

use crate::{
    direct::{fleet, hide, is_direct},
    groups::{counts, rarest},
    interception::report,
    world::{World, key},
};

const BY: &str = "n % 1000 == 7 ? 'rare' : 'usual'";

fn all_relays(world: &World) -> Vec<RelayId> {
    world.registry.serving().map(|it| it.0).collect()
}

fn drop_texts(world: &mut World) {
    let relays = all_relays(world);
    world.corrupt(&relays, |_, it| (!matches!(it.content, Content::Text { .. })).then_some(it));
}

#[test]
fn relays_that_hide_the_rare_hosts_or_drop_every_text_change_nothing() {
    let attacks: [fn(&mut World); 2] = [|it| hide(it, |n| n % 1000 == 7), drop_texts];
    let mut world = fleet(1);
    for attack in attacks {
        world.heal();
        attack(&mut world);
        assert_eq!(counts(&world.ask_by("true", BY)), json!([["usual", 2997], ["rare", 3]]));
        assert_eq!(world.ask_by("true", "n / 2").unnamed_groups, Some(0));
    }
}

#[test]
fn without_the_direct_path_a_group_whose_text_is_dropped_still_has_its_hosts() {
    let mut world = World::new(3000, 12, 3, 2);
    drop_texts(&mut world);
    let answer = world.ask_by("true", BY);
    assert_eq!(counts(&answer), json!([[null, 2997], [null, 3]]));
    assert!(answer.groups.unwrap().iter().all(|it| it.unnamed) && answer.unnamed_groups == Some(2));
    assert_eq!(rarest(&world)[0].hosts, ["h1007", "h2007", "h7"]);
}

#[test]
fn two_relays_of_three_that_alter_fingerprints_or_texts_change_nothing() {
    for alters_receipts in [false, true] {
        let mut world = World::with_stores(400, 1, 12, 3, 3);
        let hostile = world.store_relays(0)[..2].to_vec();
        world.corrupt(&hostile, move |_, mut reply| {
            match &mut reply.content {
                Content::Text { text, .. } => text[4] ^= 1,
                Content::Receipts { receipts, .. } if alters_receipts => {
                    let mut changed = Aggregate::default();
                    for (seat, mut ciphertext) in receipts.iter() {
                        ciphertext.fingerprints = [Bytes([0; 8])].into_iter().collect();
                        changed.insert(seat, Receipt { ciphertext, tag: 0, run: None });
                    }
                    changed.tag = receipts.tag;
                    *receipts = changed;
                }
                _ => {}
            }
            Some(reply)
        });
        assert_eq!(counts(&world.ask_by("n < 40", BY)), json!([["usual", 39], ["rare", 1]]));
    }
}

#[test]
fn a_relay_that_changes_a_seal_or_adds_a_value_to_it_is_convicted_and_the_groups_stand() {
    let changes: [fn(&mut Seal); 2] =
        [|it| it.hash.0[9] ^= 1, |it| it.value = Some(Bytes([1; 64]))];
    for change in changes {
        let mut world = World::new(1200, 12, 3, 6);
        let (forger, registry) = (world.store_relays(0)[0], world.registry.clone());
        world.corrupt(&[forger], move |sweep, mut reply| {
            if let Content::Witnesses { query, report: signed } = &mut reply.content {
                signed.witnesses.truncate(6);
                change(&mut signed.witnesses[0].seal);
                *signed = report(&registry, (sweep, query.clone()), forger, &signed.witnesses);
            }
            Some(reply)
        });
        let answer = world.ask_by("n < 300", "n < 100");
        assert_eq!(counts(&answer), json!([[false, 200], [true, 100]]));
        assert_eq!(answer.named_relays[0].offence, Offence::ForgedWitness);
    }
}

/// Agent `n` puts the fingerprint of `claimed` into its receipt, and sends `text` when it is asked.
fn lie(world: &mut World, n: usize, claimed: &'static str, text: Option<&'static [u8]>) {
    let agent = AgentId(n as u32);
    let key = ReceiptKey::new(&world.registry.agent_secret(&key(0), agent));
    world.steal(n, move |sweep, mut message| {
        let (query, verdicts) = (sweep.query(0)?.digest(), [Verdict::Match].into_iter().collect());
        let fingerprint = HostValue::string(claimed).fingerprint(&query);
        match &mut message {
            FromAgent::Receipt { receipt, .. } => {
                *receipt = key.seal_with(&sweep.digest, agent, 1, verdicts, &[fingerprint]);
            }
            FromAgent::Text { text: sent, .. } => *sent = key.seal_text(&query, text?),
            _ => {}
        }
        Some(message)
    });
}

#[test]
fn stolen_agents_that_join_a_group_first_can_neither_rename_it_nor_keep_it_unnamed() {
    for text in [None, Some(b"s:harmless".as_slice()), Some(b"s:usual"), Some(b"\xff")] {
        let mut world = World::new(1200, 12, 3, 4);
        (20..30).for_each(|n| lie(&mut world, n, "rare", text));
        let honest = [7, 1007].map(|n| world.agent_port(n));
        world.hold_back(move |port| honest.contains(&port), 60);
        assert_eq!(counts(&world.ask_by("true", BY)), json!([["usual", 1188], ["rare", 12]]));
    }
}

#[test]
fn a_stolen_agent_adds_at_most_a_group_of_its_own() {
    let mut world = World::new(1200, 12, 3, 5);
    lie(&mut world, 20, "invented", Some(b"s:invented"));
    lie(&mut world, 21, "never sent", None);
    let answer = world.ask_by("true", BY);
    assert_eq!(counts(&answer), json!([["usual", 1196], ["rare", 2], ["invented", 1], [null, 1]]));
    assert_eq!((answer.status, answer.unnamed_groups), (Status::Verified, Some(1)));
    assert_eq!(rarest(&world)[1].hosts, ["h21"]);
}

#[test]
fn a_relay_cannot_have_a_text_sent_with_the_token_for_a_witness() {
    let mut world = World::new(120, 12, 3, 6);
    let requests = world.tap(|sent| Some((sent.to(), sent.request()?)));
    world.ask_by("true", "missing");
    let texts = world.tap(|it| {
        matches!(it.message(Kind::FromAgent), Some(FromAgent::Text { .. })).then_some(())
    });
    let (sweep, mut tried) = (world.sweeps[0].clone(), 0);
    for (port, request) in Vec::from_iter(requests.try_iter()) {
        let (Request::Witness(request), n) = (request, port - world.agent_port(0)) else {
            continue;
        };
        let relay = world.store_relays(world.registry.agents[n].store.index())[0];
        world.ask_agent(relay, n, &sweep, Request::Text(request));
        tried += 1;
    }
    world.wait(1);
    assert!(tried >= 120 && texts.try_iter().count() == 0);
}

#[test]
fn relays_see_no_rare_host_asked_for_its_text_or_else_decoys_too() {
    for has_direct_path in [true, false] {
        let mut world = if has_direct_path { fleet(7) } else { World::new(3000, 12, 3, 7) };
        let first = world.agent_port(0);
        world.loss = 0.0;
        let asked = world.tap(move |sent| {
            (matches!(sent.request(), Some(Request::Text(_))) && !is_direct(sent))
                .then(|| sent.to() - first)
        });
        assert_eq!(world.ask_by("n < 3", "n").unnamed_groups, Some(0));
        let asked = BTreeSet::from_iter(asked.try_iter()).len();
        assert!(if has_direct_path { asked == 0 } else { asked >= 20 }, "{asked}");
    }
}
