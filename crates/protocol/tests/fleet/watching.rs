use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::wire::{Down, Frame, Kind, LinkKey, News};
use tallyproof_registry::{Bytes, RelayId};
use tallyproof_sketch::{NamedRelay, Offence, Report, Status};

use crate::{
    counting::assert_exactly,
    world::{STORES, World, key},
};

fn named(relay: RelayId, offence: Offence) -> Vec<NamedRelay> {
    let proven = offence == Offence::ForgedWitness;
    vec![NamedRelay { relay: format!("r{}", relay.0), offence, proven }]
}

#[test]
fn a_forger_is_named_with_proof_until_its_quarantine_is_lifted() {
    let mut world = World::new(240, 150, 3, 5);
    let forger = world.registry.stores[0].relays[0];
    let (digests, digest) = std::sync::mpsc::channel();
    let mut last = Bytes([0; 32]);
    world.corrupt(forger, move |news| {
        let News::Report { mut report, heard } = news else { return None };
        last = digest.try_iter().last().unwrap_or(last);
        report.witnesses.iter_mut().for_each(|witness| witness.seal.0[0] ^= 1);
        let report = Report::sign(&key(1 + forger.index()), &last, forger, report.witnesses);
        Some(News::Report { report, heard })
    });
    world.on_query = Box::new(move |query| digests.send(query.digest()).unwrap_or(()));

    let answer = world.ask("n < 30");
    assert_exactly(&answer, 30);
    assert_eq!(answer.named_relays, named(forger, Offence::ForgedWitness));

    let proofs = std::mem::take(&mut world.proofs);
    world.querier.set_quarantine(1, proofs);
    for _ in 0..4 {
        assert_eq!(world.ask("n < 30").named_relays, named(forger, Offence::ForgedWitness));
    }

    world.kill(world.registry.stores[0].relays[1..].to_vec());
    world.querier.set_quarantine(2, Vec::new());
    let answer = world.ask("n < 30");
    assert_exactly(&answer, 30);
    assert!(answer.named_relays.iter().all(|relay| !relay.proven));
}

#[test]
fn a_dropper_that_other_paths_cover_for_is_named_in_any_layer_and_cleared_when_it_stops() {
    let mut world = World::new(1200, 150, 3, 10);
    let leaf = world.registry.stores[0].relays[0];
    let middle = world.registry.relays[leaf.index()].parents[0];
    for dropper in [leaf, middle, world.registry.relays[middle.index()].parents[0]] {
        world.corrupt(dropper, |_| None);
        let answers: Vec<_> = (0..8).map(|_| world.ask("n < 30")).collect();
        answers.iter().for_each(|answer| assert_exactly(answer, 30));
        assert_eq!(answers[7].named_relays, named(dropper, Offence::DroppedWitnesses));
    }
}

#[test]
fn the_relay_that_drops_a_subtree_of_a_tree_is_named_in_the_suspect_answer() {
    let mut world = World::with_stores(2400, 60, 200, 1, 11);
    let top = RelayId(0);
    world.corrupt(top, |_| None);
    let answer = world.ask("n < 30");
    assert_eq!(answer.status, Status::Suspect);
    assert_eq!(answer.named_relays, named(top, Offence::DroppedWitnesses));
}

#[test]
fn a_store_of_two_hosts_that_goes_dark_is_listed_within_a_minute_with_nobody_asking() {
    let mut world = World::with_stores(1600, 800, 12, 3, 12);
    for dark in [5, 300] {
        world.unplug(move |n| n % 800 == dark);
        world.wait(60);
        assert_eq!(world.querier.health().unheard_stores, [format!("s{dark}")]);
    }
    assert_eq!(world.ask("false").unheard_stores, ["s300"]);
}

#[test]
fn half_the_stores_going_dark_are_all_listed_within_a_minute_and_soon_cleared() {
    let mut world = World::with_stores(1600, 400, 12, 3, 13);
    world.unplug(|n| n % 2 == 0);
    world.wait(60);
    assert_eq!(world.querier.health().unheard_stores.len(), 200);
    world.unplug(|_| false);
    world.wait(20);
    assert_eq!(world.querier.health().unheard_stores, [""; 0]);
}

#[test]
fn earlier_matches_that_go_silent_are_named_and_those_that_stop_matching_are_not() {
    let mut world = World::new(6000, 12, 3, 14);
    let question = format!("n < {}", 2 * STORES);
    assert_exactly(&world.ask(&question), 24);

    world.agents[..6].iter_mut().for_each(|agent| agent.set_host(crate::world::host(1000)));
    assert_exactly(&world.ask(&question), 18);

    world.unplug(|n| n < 10);
    let answer = world.ask(&question);
    assert_eq!(answer.status, Status::Suspect);
    assert_eq!(answer.silent_hosts, ["h6", "h7", "h8", "h9"]);
}

/// Every query of this small fleet reaches all of it, so each stands for a rare question.
#[test]
fn analysts_who_ask_twenty_rare_questions_a_minute_seldom_meet_a_check() {
    let mut world = World::new(24, 3, 3, 15);
    let (mut rng, minutes) = (StdRng::seed_from_u64(15), 30);
    let (serials, serial) = std::sync::mpsc::channel();
    world.on_query = Box::new(move |query| serials.send(query.serial.number).unwrap());
    for _ in 0..20 * minutes {
        let next_at = world.now + Duration::from_secs(3).mul_f64(-rng.random::<f64>().ln());
        world.ask("n < 3");
        while world.now < next_at {
            world.tick();
        }
    }
    let checks = 1 + serial.try_iter().last().unwrap() - 20 * minutes;
    assert!(checks < minutes / 2, "{checks} checks in {minutes} minutes");
}

#[test]
fn a_querier_that_was_cut_off_blames_no_store_once_it_hears_again() {
    let mut world = World::with_stores(2400, 200, 40, 3, 12);
    world.kill(world.registry.serving().map(|(id, _)| id).collect());
    world.wait(30);
    assert_eq!(world.querier.health().unheard_stores.len(), 200);

    world.kill(Vec::new());
    assert_eq!(world.ask("true").unheard_stores, [""; 0]);
}

/// The relays of one store pass its witnesses up only once a query has been sent again.
#[test]
fn a_store_that_is_hidden_from_every_first_sending_is_listed() {
    let mut world = World::with_stores(6000, 2000, 12, 3, 16);
    let (first, mut is_again) = (1 + world.relays.len(), false);
    world.meddle = Box::new(move |port, out| {
        if port == 0 {
            for sent in out.iter() {
                let link = LinkKey::between(&key(0), &key(sent.to.port().into()).public()).unwrap();
                let frame = Frame::parse(sent.bytes).filter(|it| it.kind == Kind::FromQuerier);
                if let Some(Down::Wave(wave)) = frame.and_then(|frame| link.open(frame)) {
                    is_again = wave.content.again;
                }
            }
        } else if port.checked_sub(first).is_some_and(|n| n % 2000 == 5) && !is_again {
            out.clear();
        }
    });
    world.wait(60);
    assert_eq!(world.querier.health().unheard_stores, ["s5"]);
}
