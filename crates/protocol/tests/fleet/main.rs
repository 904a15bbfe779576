mod world;

use proptest::prelude::*;
use tallyproof_protocol::{
    Outbox, Relay,
    wire::{self, Content, Links, Message, Peer},
};
use tallyproof_registry::{Charts, RelayId};
use tallyproof_sketch::{Answer, NamedRelay, Offence, Report, Status, Verdict};
use world::{World, host, key};

fn assert_exactly(answer: &Answer, count: u64) {
    assert_eq!((answer.status, answer.count, answer.exact), (Status::Verified, Some(count), true));
}

fn silence(world: &mut World, relays: Vec<RelayId>) {
    world.meddle = Box::new(move |port, out| {
        if relays.iter().any(|relay| port == 1 + relay.index()) {
            out.clear();
        }
    });
}

#[test]
fn three_lossy_layers_count_small_numbers_exactly_and_large_ones_closely() {
    let mut world = World::new(2000, 150, 3, 1);
    assert!(world.registry.relays.iter().any(|relay| relay.layer == 2));
    assert_exactly(&world.ask("n < 0"), 0);
    assert_exactly(&world.ask("n < 100"), 100);
    let answer = world.ask("n < 1200 || missing");
    assert_eq!((answer.status, answer.witnesses), (Status::Verified, 512));
    assert!(answer.count.unwrap().abs_diff(1200) <= 180);
    assert!((answer.error_share - 0.4).abs() < 0.08);
}

#[test]
fn two_dead_relays_in_every_layer_cost_time_but_not_the_answer() {
    let mut world = World::new(240, 150, 3, 2);
    let mut dead = Vec::new();
    let mut paths = &world.registry.stores[0].relays;
    while let [first, second, third] = paths[..] {
        dead.extend([first, second]);
        paths = &world.registry.relays[third.index()].parents;
    }
    silence(&mut world, dead);
    assert_exactly(&world.ask("n < 30"), 30);
}

#[test]
fn a_third_of_the_stores_cut_off_is_suspect() {
    let mut world = World::new(240, 40, 3, 3);
    let dead = world.registry.stores[..4].iter().flat_map(|store| store.relays.clone()).collect();
    silence(&mut world, dead);
    assert_eq!(world.ask("true").status, Status::Suspect);
}

#[test]
fn hearing_nothing_is_incomplete_within_the_budget() {
    let mut world = World::new(24, 3, 3, 4);
    world.loss = 1.0;
    let answer = world.ask("true");
    assert_eq!((answer.status, answer.count), (Status::Incomplete, None));
}

#[test]
fn a_forger_at_the_lowest_layer_is_named_with_proof_and_changes_nothing() {
    let mut world = World::new(240, 150, 3, 5);
    let forger = world.registry.stores[0].relays[0];
    let (own, chart) = (key(1 + forger.index()), Charts::new(&world.registry).of(forger));
    let mut links = Links::new(Peer::Relay(forger));
    for parent in chart.parents {
        links.add(&own, Peer::Relay(parent.relay), &parent.key);
        links.locate(Peer::Relay(parent.relay), parent.address);
    }
    world.meddle = Box::new(move |port, out: &mut Outbox| {
        if port != 1 + forger.index() {
            return;
        }
        for datagram in std::mem::take(out).iter() {
            let (_, to, message) = wire::peek(datagram.bytes).unwrap();
            let Message::Deliver(mut part) = message else {
                out.push(datagram.to, datagram.bytes, datagram.copies);
                continue;
            };
            if let Content::Report(Report { digest, mut witnesses, .. }) = part.content {
                witnesses.iter_mut().for_each(|witness| witness.verdict = Verdict::Match);
                part.content = Content::Report(Report::sign(&own, forger, digest, witnesses));
            }
            links.send(to, &Message::Deliver(part), datagram.copies, out);
        }
    });
    let answer = world.ask("n < 30");
    assert_exactly(&answer, 30);
    let (relay, offence) = (format!("r{}", forger.0), Offence::ForgedWitness);
    assert_eq!(answer.named_relays, [NamedRelay { relay, offence, proven: true }]);
}

#[test]
fn an_agent_keeps_its_verdict_when_its_facts_change_between_retries() {
    let mut world = World::new(120, 3, 3, 6);
    let mut said = std::collections::BTreeMap::new();
    world.meddle = Box::new(move |port, out| {
        for datagram in out.iter() {
            if let Some((_, _, Message::Testify(_, witness))) = wire::peek(datagram.bytes) {
                assert_eq!(*said.entry(port).or_insert(witness), witness);
            }
        }
    });
    let mut ticks = 0;
    let answer = world.ask_while("n % 2 == 0", |world| {
        ticks += 1;
        world.agents.iter_mut().for_each(|agent| agent.set_host(host(ticks)));
    });
    assert_eq!(answer.count.unwrap() + answer.complement.unwrap(), 120);
}

#[test]
fn restarted_relays_answer_at_once_from_the_addresses_that_they_kept() {
    let mut world = World::new(120, 9, 3, 7);
    let charts = Charts::new(&world.registry);
    for (id, relay) in (0..).map(RelayId).zip(&mut world.relays) {
        let addresses = relay.addresses();
        *relay = Relay::new(key(1 + id.index()), charts.of(id), world.now);
        relay.restore(addresses);
    }
    assert_exactly(&world.ask("n < 30"), 30);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(6))]

    #[test]
    fn duplicated_reordered_and_replayed_datagrams_never_change_an_answer(
        seed: u64, duplication in 0.1..1.0,
    ) {
        let answers = |seed, duplication| {
            let mut world = World::new(600, 12, 3, seed);
            (world.loss, world.duplication) = (0.0, duplication);
            ["n < 300", "n < 20", "n >= 20"].map(|expression| {
                Answer { answered_at: String::new(), ..world.ask(expression) }
            })
        };
        prop_assert_eq!(answers(seed, duplication), answers(0, 0.0));
    }
}
