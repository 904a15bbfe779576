use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::{Event, Node, Outbox, wire::Content};
use tallyproof_registry::RelayId;
use tallyproof_sketch::{NamedRelay, Offence, Proof, Report, Status};

use crate::{
    interception,
    world::{BUDGET, STORES, World, assert_exactly, key, port},
};

pub fn named(relay: RelayId, offence: Offence) -> Vec<NamedRelay> {
    let proven = offence == Offence::ForgedWitness;
    vec![NamedRelay { relay: format!("r{}", relay.0), offence, proven }]
}

#[test]
fn a_forger_is_named_with_proof_until_its_quarantine_is_lifted() {
    let mut world = World::new(240, 150, 3, 5);
    let (forger, registry) = (world.store_relays(0)[0], world.registry.clone());
    world.corrupt(&[forger], move |sweep, mut reply| {
        if let Content::Witnesses { query, report } = &mut reply.content {
            report.witnesses.iter_mut().for_each(|witness| witness.seal.hash.0[0] ^= 1);
            *report =
                interception::report(&registry, (sweep, query.clone()), forger, &report.witnesses);
        }
        Some(reply)
    });
    let answer = world.ask("n < 30");
    assert_exactly(&answer, 30);
    assert_eq!(answer.named_relays, named(forger, Offence::ForgedWitness));

    world.querier.set_quarantine(std::mem::take(&mut world.proofs));
    let orders = world.tap(|sent| sent.orders());
    for _ in 0..4 {
        assert_eq!(world.ask("n < 30").named_relays, named(forger, Offence::ForgedWitness));
    }
    assert!(orders.try_iter().all(|order| !order.route.contains(&forger)));

    world.heal();
    world.kill(&world.store_relays(0)[1..]);
    world.querier.set_quarantine(Vec::new());
    let answer = world.ask("n < 30");
    assert_exactly(&answer, 30);
    assert!(answer.named_relays.iter().all(|relay| !relay.proven));
}

#[test]
fn evidence_has_at_most_512_proofs_the_newest_among_them_and_names_every_forger() {
    let mut world = World::new(240, 800, 3, 5);
    let (forger, registry) = (world.store_relays(0)[0], world.registry.clone());
    world.corrupt(&[forger], move |sweep, mut reply| {
        if let Content::Witnesses { query, report } = &mut reply.content {
            report.witnesses.iter_mut().for_each(|witness| witness.seal.hash.0[0] ^= 1);
            *report =
                interception::report(&registry, (sweep, query.clone()), forger, &report.witnesses);
        }
        Some(reply)
    });
    world.ask("n < 30");

    // 600 relays that serve no store have signed the same forgery.
    let (Proof { query_digest, report, .. }, registry) = (world.proofs.remove(0), &world.registry);
    let lowest = registry.serving().filter(|&(id, _)| {
        registry.relays.iter().all(|it| !it.parents.contains(&id))
            && registry.stores.iter().all(|it| !it.relays.contains(&id))
    });
    let earlier: Vec<_> = lowest.map(|(id, _)| id).take(600).collect();
    assert_eq!(earlier.len(), 600);
    let proof = |&relay: &RelayId| {
        let (witnesses, agent_key) = (report.witnesses.clone(), |it| registry.agent_key(it));
        let report =
            Report::sign(&key(port(relay)), &query_digest.into(), relay, witnesses, agent_key);
        Proof::new(query_digest.into(), report.unwrap())
    };
    world.querier.set_quarantine(earlier.iter().map(proof).collect());

    let answer = world.ask("n < 30");
    assert_exactly(&answer, 30);
    assert_eq!(world.evidence.as_ref().unwrap().statement.proofs.len(), 512);
    assert!(answer.named_relays.contains(&named(forger, Offence::ForgedWitness)[0]));
    for relay in earlier {
        assert!(answer.named_relays.iter().any(|it| it.relay == format!("r{}", relay.0)));
    }
    assert_eq!(world.querier.health().named_relays.iter().filter(|it| it.proven).count(), 600);
}

/// A restore can give other IDs to the hosts that a proof names.
#[test]
fn a_proof_that_no_longer_holds_is_left_out_of_evidence_and_its_relay_is_still_named() {
    let mut world = World::new(240, 12, 3, 11);
    assert_exactly(&world.ask("n < 30"), 30);
    let (relay, query_digest) = (world.store_relays(0)[0], world.sweeps[0].digest);
    let report = Report::sign(&key(port(relay)), &query_digest.into(), relay, Vec::new(), |_| None);
    world.querier.set_quarantine(vec![Proof::new(query_digest.into(), report.unwrap())]);
    let [convicted] = &named(relay, Offence::ForgedWitness)[..] else { unreachable!() };
    let unproven = NamedRelay { proven: false, ..convicted.clone() };
    assert_eq!(world.ask("n < 30").named_relays, [unproven]);
    assert!(world.evidence.as_ref().unwrap().statement.proofs.is_empty());
}

#[test]
fn with_every_route_in_quarantine_the_answer_is_suspect_at_once() {
    let mut world = World::new(240, 12, 3, 11);
    assert_exactly(&world.ask("n < 30"), 30);
    let (registry, query_digest) = (world.registry.clone(), world.sweeps[0].digest);
    let proof = |relay| {
        let report =
            Report::sign(&key(port(relay)), &query_digest.into(), relay, Vec::new(), |_| None);
        Proof::new(query_digest.into(), report.unwrap())
    };
    world.querier.set_quarantine(registry.serving().map(|(id, _)| proof(id)).collect());
    // The first of these expects to hear the hosts, and the second knows that they are silent.
    for _ in 0..2 {
        let asked_at = world.now;
        world.querier.ask_with(asked_at, 0, "n < 30", Default::default(), BUDGET).unwrap();
        let collected = loop {
            world.now = world.querier.wake_at().unwrap().max(world.now);
            world.querier.wake(world.now, &mut Outbox::default());
            if let Some(Event::Collected(_, collected)) = world.querier.poll() {
                break collected;
            }
        };
        assert!(world.now - asked_at < Duration::from_millis(500));
        assert_eq!(collected.conclude().0.status, Status::Suspect);
    }
    world.querier.set_quarantine(Vec::new());
    assert_exactly(&world.ask("n < 30"), 30);
}

#[test]
fn a_dropper_that_other_paths_cover_for_is_named_in_any_layer_and_cleared_when_it_stops() {
    let mut world = World::new(1200, 150, 3, 10);
    let leaf = world.store_relays(0)[0];
    let middle = world.registry.relays[leaf.index()].parents[0];
    for dropper in [leaf, middle, world.registry.relays[middle.index()].parents[0]] {
        world.heal();
        world.corrupt(&[dropper], |_, _| None);
        let answers = [(); 8].map(|()| world.ask("n < 30"));
        answers.iter().for_each(|answer| assert_exactly(answer, 30));
        assert_eq!(answers[7].named_relays, named(dropper, Offence::DroppedWitnesses));
    }
}

#[test]
fn a_dropper_is_named_though_all_its_parents_but_one_drop_too() {
    let mut world = World::new(1200, 150, 3, 10);
    let leaf = world.store_relays(0)[0];
    let parents = world.registry.relays[leaf.index()].parents[1..].to_vec();
    let name_all = |world: &mut World, droppers: &[RelayId]| {
        world.heal();
        world.corrupt(droppers, |_, _| None);
        let [.., last] = [(); 12].map(|()| world.ask("n < 30"));
        assert_exactly(&last, 30);
        assert_eq!(last.named_relays.len(), droppers.len(), "{:?}", last.named_relays);
        let name = |&it| named(it, Offence::DroppedWitnesses).remove(0);
        assert!(droppers.iter().map(name).all(|it| last.named_relays.contains(&it)));
    };
    name_all(&mut world, &parents);
    name_all(&mut world, &[&parents[..], &[leaf]].concat());
}

#[test]
fn the_stores_that_a_relay_of_a_tree_cuts_off_are_listed_in_the_suspect_answer() {
    let mut world = World::with_stores(2400, 60, 200, 1, 11);
    let top = RelayId(0);
    world.corrupt(&[top], |_, _| None);
    let answer = world.ask("n < 30");
    assert_eq!(answer.status, Status::Suspect);
    let is_below = |store: &usize| {
        let parent = |it: &RelayId| world.registry.relays[it.index()].parents.first().copied();
        std::iter::successors(Some(world.store_relays(*store)[0]), parent).any(|it| it == top)
    };
    let below = Vec::from_iter((0..60).filter(is_below).map(|store| format!("s{store}")));
    assert_eq!((answer.unheard_stores, answer.named_relays), (below, vec![]));
}

#[test]
fn a_store_of_two_hosts_that_goes_dark_is_listed_within_a_minute_with_nobody_asking() {
    let mut world = World::with_stores(1600, 800, 12, 3, 12);
    world.watch();
    for dark in [5, 300] {
        world.heal();
        world.unplug(move |n| n % 800 == dark);
        world.wait(40);
        assert_eq!(world.querier.health().unheard_stores, [format!("s{dark}")]);
    }
    assert_eq!(world.ask("false").unheard_stores, ["s300"]);
}

#[test]
fn half_the_stores_going_dark_are_all_listed_within_a_minute_and_soon_cleared() {
    let mut world = World::with_stores(1600, 400, 12, 3, 13);
    world.watch();
    world.unplug(|n| n % 2 == 0);
    world.wait(60);
    assert_eq!(world.querier.health().unheard_stores.len(), 200);
    world.heal();
    world.wait(20);
    assert_eq!(world.querier.health().unheard_stores, [""; 0]);
}

#[test]
fn earlier_matches_that_go_silent_are_named_and_those_that_stop_matching_are_not() {
    let mut world = World::new(6000, 12, 3, 14);
    let question = format!("n < {}", 2 * STORES);
    assert_exactly(&world.ask(&question), 24);

    world.set_fact(0..6, 1000);
    assert_exactly(&world.ask(&question), 18);

    world.unplug(|n| n < 10);
    let answer = world.ask(&question);
    assert_eq!(answer.status, Status::Suspect);
    assert_eq!(answer.silent_hosts, ["h6", "h7", "h8", "h9"]);
}

#[test]
fn analysts_who_ask_twenty_questions_a_minute_seldom_meet_an_idle_sweep() {
    let mut world = World::new(24, 3, 3, 15);
    world.watch();
    let (mut rng, minutes) = (StdRng::seed_from_u64(15), 30);
    for _ in 0..20 * minutes {
        let next_at = world.now + Duration::from_secs(3).mul_f64(-rng.random::<f64>().ln());
        world.ask("n < 3");
        world.pass(next_at - world.now);
    }
    let idle = world.sweeps.len() - 20 * minutes;
    assert!(idle < minutes / 2, "{idle} idle sweeps in {minutes} minutes");
}

#[test]
fn idle_sweeps_come_at_random_about_four_times_a_minute_and_look_like_short_questions() {
    let mut world = World::new(24, 3, 3, 27);
    world.watch();
    world.ask("n < 3");
    // Gaps are measured in 25ths of the 14 s period.
    let gaps = [(); 100].map(|()| {
        let (sweeps, since) = (world.sweeps.len(), world.now);
        while world.sweeps.len() == sweeps {
            world.tick();
        }
        ((world.now - since) * 25 / 14).as_secs()
    });
    assert!((18..32).all(|gap| gaps.contains(&gap)), "{gaps:?}");
    assert!(gaps.iter().all(|gap| (17..33).contains(gap)), "{gaps:?}");
    assert!(world.sweeps.iter().all(|it| it.bytes.len() == world.sweeps[0].bytes.len()));
}

#[test]
fn a_querier_that_was_cut_off_blames_no_store_once_it_hears_again() {
    for are_relays_dead in [false, true] {
        let mut world = World::with_stores(2400, 200, 40, 3, 12);
        world.watch();
        let relays = world.relay_ports();
        world.drop_if(move |sent| sent.to() == 0 || are_relays_dead && relays.contains(&sent.from));
        world.wait(30);
        let health = world.querier.health();
        assert_eq!((health.unheard_stores.len(), health.named_relays), (200, vec![]));

        world.heal();
        let answer = world.ask("true");
        assert_eq!((answer.status, answer.unheard_stores), (Status::Verified, vec![]));
    }
}

#[test]
fn a_querier_that_is_cut_off_in_mid_sweep_soon_knows_that_it_hears_nobody() {
    for cut_after_ms in (0..500).step_by(100) {
        let mut world = World::new(240, 40, 3, 13);
        world.warm_up();
        world.submit("true");
        world.pass(Duration::from_millis(cut_after_ms));
        assert!(!world.querier.hears_nobody());

        world.drop_if(|sent| sent.to() == 0);
        world.submit("n < 7");
        world.wait(2);
        assert!(world.querier.hears_nobody(), "cut off after {cut_after_ms} ms");
    }
}

#[test]
fn an_answer_that_is_cut_short_names_no_relay_for_the_stores_that_it_had_yet_to_hear() {
    let mut world = World::with_stores(2400, 60, 40, 3, 16);
    world.warm_up();
    let (first, at) = (world.agent_port(0), world.now + Duration::from_millis(150));
    world.hold_back(move |port| port >= first && port % 2 == 0, 1000);
    let answer = world.ask_while("n < 30", |world| {
        if world.now == at {
            world.querier.cut_short(at);
        }
    });
    assert!(answer.unheard_stores.len() >= 30);
    assert_eq!(answer.named_relays, []);
}
