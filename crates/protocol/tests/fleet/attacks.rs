//! Attacks that once worked, and some that still do and that the threat model owns up to.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use serde::Serialize;
use tallyproof_protocol::{
    Agent, Node, Outbox, Querier, Reader, Signed, Time, Wave,
    wire::{self, Ask, Down, Frame, FromAgent, Kind, LinkKey, News, Up, WITNESSES_PER_REPORT},
};
use tallyproof_registry::{AgentId, Charts, Edit, QuerierEntry, QuerierId, RelayId};
use tallyproof_sketch::{CallKey, Opening, Query, Rank, Report, Status, Verdict, Witness};

use crate::{
    counting::assert_exactly,
    world::{BUDGET, STORES, World, address, host, key},
};

/// A hostile top relay hands a wave straight to a hostile leaf, which then gets to an agent before
/// the agent's honest relays have heard of the query.
#[test]
fn asking_an_agent_ahead_of_its_honest_relays_does_not_hide_it() {
    let mut world = World::new(1200, 150, 3, 20);
    let (rusher, victim) = (1 + world.registry.stores[0].relays[0].index(), agent_port(&world, 0));
    let waves = tap(&mut world, Some(rusher));
    let answer = world.ask_while("n == 0", |world| {
        for wave in waves.try_iter() {
            world.inject(rusher, victim, ask(rusher, victim, AgentId(0), &wave));
        }
    });
    assert_exactly(&answer, 1);
}

#[test]
fn a_parent_that_brings_a_query_first_does_not_keep_the_reports_from_the_others() {
    let mut world = World::new(1200, 150, 3, 21);
    let waves = tap(&mut world, None);
    world.loss = 1.0;
    world.ask("true");
    let wave = waves.recv().unwrap();
    let query = wave.content.query.clone();

    let leaf = world.registry.stores[0].relays[0];
    let (own, parents) = (1 + leaf.index(), world.registry.relays[leaf.index()].parents.clone());
    let (agent, Witness { seal, signature, .. }) =
        (agent_port(&world, 0), claim_match(&world, &query, 0, "true"));
    let witness = FromAgent::Witness { query: query.id, seal, signature };
    let from = |parent: RelayId| {
        datagram(1 + parent.index(), own, Kind::FromParent, parent.0, &Down::Wave(wave.clone()))
    };
    let (relay, mut out) = (&mut world.relays[leaf.index()], Outbox::default());
    for bytes in
        [from(parents[0]), datagram(agent, own, Kind::FromAgent, 0, &witness), from(parents[1])]
    {
        world.now = world.now + Duration::from_millis(20);
        relay.receive(world.now, address(agent), &bytes, &mut out);
        relay.wake(world.now, &mut out);
    }
    assert!(out.iter().any(|sent| sent.to == address(1 + parents[1].index())));
}

#[test]
fn the_keys_of_revoked_hosts_cannot_crowd_matches_out_of_the_sketch() {
    let mut world = World::new(3000, 12, 3, 22);
    let revoked: Vec<_> = (300..3000).map(|n| Edit::RemoveAgent(AgentId(n))).collect();
    let mut registry = (*world.registry).clone();
    registry.amend(registry.amendment(&revoked));
    world.registry = Arc::new(registry);
    world.querier.set_registry(world.registry.clone());
    let charts = Charts::new(&world.registry);
    (0..).zip(&mut world.relays).for_each(|(id, relay)| relay.update(charts.of(RelayId(id))));

    let waves = tap(&mut world, None);
    let answer = world.ask_while("n < 20", |world| {
        if let Ok(wave) = waves.try_recv() {
            report_matches(world, &wave.content.query, 300..3000, "n < 20");
        }
    });
    assert_exactly(&answer, 20);
    assert_eq!(answer.named_relays, []);
}

#[test]
fn notes_between_queriers_give_away_neither_the_question_nor_its_matches() {
    let (mut world, overheard) = with_second_querier(23);
    assert_exactly(&world.ask("n<8"), 8);
    let overheard = overheard.try_iter().flatten().collect::<Vec<_>>();
    assert!(!overheard.is_empty());
    let guess = blake3::hash(b"n<8");
    for secret in [&guess.as_bytes()[..16], &[0, 1, 2, 3, 4, 5, 6, 7]] {
        assert!(!overheard.windows(secret.len()).any(|window| window == secret));
    }
}

#[test]
fn a_replayed_note_does_not_take_up_a_queriers_room() {
    let (mut world, overheard) = with_second_querier(24);
    let mut second = Querier::new(key(0), QuerierId(1), world.registry.clone(), [2; 32], world.now);
    let (now, mut out) = (world.now, Outbox::default());
    let room = second.room(now);
    world.ask("true");
    let notes: Vec<_> = overheard.try_iter().collect();
    let mut room_after = |notes: &[Vec<u8>]| {
        notes.iter().for_each(|note| second.receive(now, address(0), note, &mut out));
        second.room(now)
    };
    assert_eq!(room_after(&notes[..1]), room - 1);
    assert_eq!(room_after(&notes[1..]), room);
    assert_eq!(room_after(&notes[..1]), room);
}

/// Nobody sees a check's answer, so nobody could tell whom to revoke.
#[test]
fn hosts_that_claim_to_match_a_store_check_cannot_make_later_checks_repeat() {
    let mut world = World::new(1200, 12, 3, 25);
    world.loss = 0.0;
    let waves = tap(&mut world, None);
    let check = next_wave(&mut world, &waves).content.query;
    report_matches(&mut world, &check, 0..2, "false");
    world.wait(5);

    let liars = agent_port(&world, 0)..agent_port(&world, 2);
    let waves = tap(&mut world, liars);
    let mut check = next_wave(&mut world, &waves).content;
    // They may be called by chance, and that is silence like any other.
    let registry = world.registry.clone();
    let is_called = |query: &Query, n| {
        let draw = CallKey::new(&registry.agent_secret(&key(0), AgentId(n))).draw(&query.id);
        draw.is_called(Rank::of(&query.id, AgentId(n)), 1200)
    };
    while (0..2).all(|n| is_called(&check.query, n)) || check.round > 0 {
        check = next_wave(&mut world, &waves).content;
    }
    world.wait(4);
    assert_eq!(waves.try_iter().filter(|wave| wave.content.round > 0).count(), 0);
}

#[test]
fn limit_two_hosts_that_match_and_go_silent_make_that_question_suspect_but_are_named() {
    let mut world = World::new(1200, 12, 3, 26);
    world.agents[..2].iter_mut().for_each(|liar| liar.set_host(host(5000)));
    assert_exactly(&world.ask("n == 5000"), 2);
    world.unplug(|n| n < 2);
    let answer = world.ask("n == 5000");
    assert_eq!(
        (answer.status, answer.silent_hosts),
        (Status::Suspect, vec!["h0".into(), "h1".into()])
    );
}

#[test]
fn no_moment_after_a_store_check_is_safe_from_the_next_and_they_are_no_more_for_that() {
    let mut world = World::new(24, 3, 3, 27);
    world.loss = 0.0;
    let (waves, mut gaps_s) = (tap(&mut world, None), Vec::new());
    for _ in 0..200 {
        let last = world.now;
        next_wave(&mut world, &waves);
        gaps_s.push((world.now - last).as_secs());
    }
    assert!((0..14).all(|gap_s| gaps_s.contains(&gap_s)), "{gaps_s:?}");
    assert!(gaps_s.iter().all(|&gap_s| gap_s <= 16), "{gaps_s:?}");
    assert!(world.now - Time::default() > 200 * Duration::from_secs(7));
}

#[test]
fn a_store_that_is_hidden_from_questions_and_let_through_for_checks_is_listed() {
    let mut world = World::new(240, 12, 3, 31);
    let mut ask = |question: &str| {
        world.unplug(|n| n % STORES == 5);
        let answer = world.ask(question);
        world.unplug(|_| false);
        world.wait(20);
        assert_eq!(world.querier.health().unheard_stores, [""; 0]);
        answer.unheard_stores == ["s5"]
    };
    // A question takes the turns of a third of the stores at most.
    assert!((0..20).any(|_| ask("n == 5")));
    assert!((0..3).all(|_| ask("n == 5")));
    assert_eq!(world.ask("n == 5").unheard_stores, [""; 0]);
}

#[test]
fn limit_a_hello_replayed_from_elsewhere_diverts_that_path_until_the_next() {
    let mut world = World::new(12, 3, 3, 28);
    let agent = agent_port(&world, 0);
    let hello = datagram(agent, 1, Kind::FromAgent, 0, &FromAgent::Hello { keepalive_s: 100 });
    world.relays[0].receive(world.now, address(9999), &hello, &mut Outbox::default());
    assert!(world.relays[0].addresses().contains(&(AgentId(0), address(9999))));
    assert_exactly(&world.ask("n == 0"), 1);
}

#[test]
fn limit_two_relays_that_ask_only_the_scouts_cost_their_store_a_few_matches() {
    let mut world = World::with_stores(6000, 60, 150, 3, 29);
    let hostile = world.registry.stores[0].relays[..2].to_vec();
    world.meddle = Box::new(move |port, out| {
        if hostile.iter().any(|relay| port == 1 + relay.index()) {
            for sent in std::mem::take(out).iter() {
                let frame = Frame::parse(sent.bytes).unwrap();
                if frame.kind != Kind::Ask || frame.ask().unwrap().0.scout {
                    out.push(sent.to, sent.bytes, sent.copies);
                }
            }
        }
    });
    let answers = (1..=10).map(|n| world.ask(&format!("n % 60 == 0 && n > -{n}")));
    let verified = answers.inspect(|answer| assert_eq!(answer.status, Status::Verified));
    let lost: u64 = verified.map(|answer| 100 - answer.count.unwrap()).sum();
    assert!((1..=60).contains(&lost), "{lost} of 1,000");
}

#[test]
fn limit_an_agent_answers_an_old_query_again_only_after_a_restart() {
    let mut world = World::new(12, 3, 3, 30);
    let (waves, agent) = (tap(&mut world, None), agent_port(&world, 0));
    world.ask("true");
    world.wait(10);
    let replay = ask(1, agent, AgentId(0), &waves.recv().unwrap());

    let credentials = world.registry.credentials(&key(0), AgentId(0));
    let restarted = Agent::new(key(agent), credentials, host(0), Reader::new(), 0, world.now);
    for (mut agent, testifies) in [(world.agents.remove(0), false), (restarted, true)] {
        let mut out = Outbox::default();
        agent.receive(world.now, address(1), &replay, &mut out);
        assert_eq!(!out.is_empty(), testifies);
    }
}

fn agent_port(world: &World, n: u32) -> usize {
    1 + world.relays.len() + n as usize
}

fn link(from: usize, to: usize) -> LinkKey {
    LinkKey::between(&key(from), &key(to).public()).unwrap()
}

fn datagram(from: usize, to: usize, kind: Kind, id: u32, message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    link(from, to).write(&mut bytes, kind, id, message);
    bytes
}

fn ask(from: usize, to: usize, agent: AgentId, wave: &Signed<Wave>) -> Vec<u8> {
    let (mut bytes, ask) = (Vec::new(), Ask { cookie: link(from, to).cookie(), scout: false });
    wire::write_ask(&mut bytes, agent, ask, &[&wave.to_bytes()]);
    bytes
}

/// The waves that relay 0, which is at the top, is sent from now on. The `muted` ports send nothing.
fn tap(world: &mut World, muted: impl IntoIterator<Item = usize>) -> mpsc::Receiver<Signed<Wave>> {
    let ((seen, waves), muted) = (mpsc::channel(), Vec::from_iter(muted));
    world.meddle = Box::new(move |port, out| {
        if muted.contains(&port) {
            out.clear();
        }
        for sent in out.iter().filter(|sent| port == 0 && sent.to == address(1)) {
            if let Some(Down::Wave(wave)) = link(0, 1).open(Frame::parse(sent.bytes).unwrap()) {
                seen.send(wave).unwrap();
            }
        }
    });
    waves
}

fn next_wave(world: &mut World, waves: &mpsc::Receiver<Signed<Wave>>) -> Signed<Wave> {
    let until = world.now + 5 * BUDGET;
    while world.now < until {
        world.tick();
        if let Ok(wave) = waves.try_recv() {
            return wave;
        }
    }
    panic!("the querier has stopped checking stores");
}

/// What whoever holds agent `n`'s secrets can sign.
fn claim_match(world: &World, query: &Query, n: u32, expression: &str) -> Witness {
    let (agent, digest) = (AgentId(n), query.digest());
    let seal = Opening::new(&world.registry.agent_secret(&key(0), agent), &digest, Verdict::Match)
        .seal(expression);
    Witness::sign(&key(agent_port(world, n)), &digest, agent, seal)
}

/// Relay 0 tells the querier that these agents match.
fn report_matches(world: &mut World, query: &Query, agents: std::ops::Range<u32>, text: &str) {
    let witnesses: Vec<_> = agents.map(|n| claim_match(world, query, n, text)).collect();
    for some in witnesses.chunks(WITNESSES_PER_REPORT) {
        let report = Report::sign(&key(1), &query.digest(), RelayId(0), some.to_vec());
        let up = Up { query: query.id, news: News::Report { report, heard: Vec::new() } };
        world.inject(1, 0, datagram(1, 0, Kind::FromChild, 0, &up));
    }
}

/// A fleet, and all that the network sees its querier send to another.
fn with_second_querier(seed: u64) -> (World, mpsc::Receiver<Vec<u8>>) {
    let mut world = World::new(120, 3, 3, seed);
    let mut registry = (*world.registry).clone();
    registry.queriers.push(QuerierEntry { name: "q2".into(), address: address(9999) });
    world.registry = Arc::new(registry);
    world.querier.set_registry(world.registry.clone());
    let (seen, overheard) = mpsc::channel();
    world.meddle = Box::new(move |_, out| {
        let notes = out.iter().filter(|sent| sent.to == address(9999));
        notes.for_each(|sent| seen.send(sent.bytes.to_vec()).unwrap());
    });
    (world, overheard)
}
