//! Runs of one host's agent: restarts, and copies of its disk.

use std::{collections::BTreeSet, sync::Arc};

use tallyproof_protocol::{
    Agent, Leave, Node, Outbox, Silent,
    wire::{Frame, FromAgent, Kind, Request, ToAgent},
};
use tallyproof_registry::AgentId;
use tallyproof_sketch::Answer;

use crate::world::{STORES, World, address, assert_exactly, ms, port};

/// No node of the world has this port.
const COPY: usize = 60_000;
const HOSTS: usize = 480;

fn new_run(world: &World, n: usize, run: u32) -> Agent {
    let mut agent = world.new_agent(n);
    agent.begin_run(world.now, run);
    agent
}

/// Restarts these hosts as runs that lack leave, and waits until they can be asked.
fn restart(world: &mut World, hosts: &[usize], run: u32) {
    for &n in hosts {
        world.agents[n] = new_run(world, n, run);
        if let Some(&segment) = world.segments.get(&world.agent_port(n)) {
            world.plug(n, segment);
        }
    }
    while !world.agents.iter().all(Agent::is_linked) {
        world.pass(ms(50));
    }
}

fn give_leave(world: &mut World) {
    let now = world.now;
    world.querier.set_runs(Arc::new(world.agents.iter().map(Agent::run).collect()));
    world.agents.iter_mut().for_each(|it| it.set_leave(now, Leave::Held));
}

/// Half of its stores have a LAN.
fn warm_world(seed: u64) -> World {
    let mut world = World::new(HOSTS, 6, 3, seed);
    (0..HOSTS).filter(|n| n % 2 == 0).for_each(|n| world.plug(n, (n % STORES) as u32));
    world.wait(3);
    world.warm_up();
    world
}

fn nobody(world: &mut World) -> (Option<[u64; 2]>, u64) {
    let Answer { interval, failed_count, .. } = world.ask("n < 0");
    (interval.map(|it| it.map(u64::from)), failed_count)
}

#[test]
fn runs_that_the_sweeper_does_not_know_spoil_no_tag_and_say_no_only_with_leave() {
    for hosts in [vec![0, 1], Vec::from_iter(0..HOSTS)] {
        let (mut world, restarted) = (warm_world(1), hosts.len() as u64);
        let asked_again = world.tap(|it| it.request().filter(|&it| it == Request::NamedReceipt));
        restart(&mut world, &hosts, 7);
        world.time("true", HOSTS as u64);
        assert_eq!(nobody(&mut world).1, restarted);

        give_leave(&mut world);
        assert_eq!(nobody(&mut world), (Some([0, 0]), 0));
        world.wait(3);
        let named = world.tap(|it| match it.message(Kind::FromAgent)? {
            FromAgent::Receipt { receipt, .. } => receipt.run,
            FromAgent::Collected { receipts, .. } => (0..=255).find_map(|it| receipts.run_of(it)),
            _ => None,
        });
        world.time("n % 2 == 0", HOSTS as u64 / 2);
        assert_eq!([named.try_iter().count(), asked_again.try_iter().count()], [0, 0]);
    }
}

#[test]
fn a_run_that_is_given_leave_while_a_sweep_is_open_says_no_in_it() {
    let mut world = warm_world(6);
    restart(&mut world, &[0, 1], 7);
    let (sweeps, mut is_given) = (world.sweeps.len(), false);
    let answer = world.ask_while("n < 0", |world| {
        if world.sweeps.len() > sweeps && !std::mem::replace(&mut is_given, true) {
            give_leave(world);
        }
    });
    assert_eq!((answer.interval, answer.failed_count), (Some([0, 0]), 0));
}

/// The ledger has been restored, or has given a copy leave while the host was out of reach.
#[test]
fn a_run_that_has_lost_its_leave_unawares_is_heard_but_cannot_say_no_and_calls_the_queriers() {
    for n in [0, 1] {
        let mut world = warm_world(2);
        let mut runs = vec![0; HOSTS];
        runs[n] = 9;
        world.querier.set_runs(runs.into());
        assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
        assert!(world.agents[n].take_moved());
        assert_exactly(&world.ask(&format!("n == {n}")), 1);
        assert_eq!(world.querier.has_heard_with_leave(AgentId(n as u32)), Some(false));
        assert!(!world.agents[n].take_moved());
    }
}

#[test]
fn a_relay_that_changes_the_run_of_a_receipt_puts_no_host_in_doubt() {
    let mut world = warm_world(3);
    restart(&mut world, &[1], 7);
    give_leave(&mut world);
    let hostile = port(world.store_relays(1)[0]);
    world.meddle(move |sent, out| match sent.message(Kind::FromAgent) {
        Some(FromAgent::Receipt { sweep, mut receipt, echo }) if sent.to() == hostile => {
            receipt.run = receipt.run.xor(Some(8));
            sent.rewrite(&FromAgent::Receipt { sweep, receipt, echo }, out);
        }
        _ => sent.pass(out),
    });
    (0..6).for_each(|_| assert_eq!(nobody(&mut world), (Some([0, 0]), 0)));
}

/// So a relay that replays a sweep to a host that has lost its disk, or to a copy, learns nothing.
#[test]
fn runs_with_one_verdict_on_one_sweep_share_no_keystream_and_no_request_for_a_witness() {
    let mut world = World::new(12, 3, 3, 30);
    let own = world.agent_port(0);
    let asks = world.tap(move |sent| {
        let request = sent.request().filter(|_| sent.to() == own)?;
        Some((request, sent.datagram.bytes.to_vec()))
    });
    world.ask("true");
    let asks = Vec::from_iter(asks.try_iter());
    let [receipt, witness] = [true, false]
        .map(|is_first| &asks.iter().find(|it| (it.0 == Request::Receipt) == is_first).unwrap().1);
    let replies = |run, asks: &[&Vec<u8>]| {
        let (mut agent, mut out) = (new_run(&world, 0, run), Outbox::default());
        asks.iter().for_each(|ask| agent.receive(world.now, address(1), ask, &mut out));
        Vec::from_iter(out.iter().filter_map(|it| Frame::parse(it.bytes)?.peek::<FromAgent>()))
    };
    let mut ciphertexts = [0; 4];
    let mut tags = BTreeSet::new();
    for run in 1..=256 {
        let [FromAgent::Receipt { receipt, .. }] = replies(run, &[receipt])[..] else {
            panic!("run {run} gave no receipt");
        };
        ciphertexts[receipt.ciphertext.verdicts as usize] += 1;
        assert!(tags.insert(receipt.tag));
    }
    assert!(ciphertexts.iter().all(|times| (30..100).contains(times)), "{ciphertexts:?}");
    assert_eq!([0, 1].map(|run| replies(run, &[receipt, witness]).len()), [2, 1]);
}

/// Runs a silent copy of host 0, which reaches only one of its relays and is never asked.
fn run_beside(world: &mut World, copy: &mut Agent, seconds: u64) -> Vec<Vec<u8>> {
    let (relay, own) = (port(world.store_relays(0)[2]), world.agent_port(0));
    let seen = world.tap(move |sent| {
        let is_greeting = matches!(sent.message(Kind::ToAgent), Some(ToAgent::Greeting { .. }));
        is_greeting.then(|| (sent.to(), sent.datagram.bytes.to_vec()))
    });
    let (mut copy, mut recorded) = (Silent(copy), Vec::new());
    for _ in 0..seconds * 1000 {
        world.tick();
        let mut out = Outbox::default();
        for (to, bytes) in seen.try_iter() {
            match to == own {
                true => recorded.push(bytes),
                false => copy.receive(world.now, address(relay), &bytes, &mut out),
            }
        }
        copy.wake(world.now, &mut out);
        for sent in out.iter().filter(|it| it.to == address(relay)) {
            (0..sent.copies).for_each(|_| world.inject(COPY, relay, sent.bytes.to_vec()));
        }
    }
    world.heal();
    recorded
}

#[test]
fn a_copy_that_reaches_one_relay_keeps_its_host_from_saying_no_and_recordings_of_it_do_not() {
    let mut world = World::new(24, 3, 3, 4);
    let mut copy = new_run(&world, 0, 7);
    let recorded = run_beside(&mut world, &mut copy, 4);
    assert_eq!([world.agents[0].twin(world.now), copy.twin(world.now)], [Some(7), Some(0)]);
    assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
    world.time("n == 0", 1);

    world.wait(100);
    for bytes in recorded {
        world.inject(1, world.agent_port(0), bytes);
        world.pass(ms(250));
    }
    assert_eq!(nobody(&mut world), (Some([0, 0]), 0));
}

#[test]
fn a_disk_has_the_date_of_the_last_sweep_that_heard_it_with_leave() {
    let mut world = World::new(24, 3, 3, 5);
    let dates = |world: &mut World| {
        world.wait(5);
        world.time("true", 24);
        (world.agents[0].swept_s().unwrap(), world.querier.heard_with_leave_s(AgentId(0)))
    };
    let ((first_s, _), old_disk) = (dates(&mut world), world.agents[0].replay_window());
    let (last_s, heard_s) = dates(&mut world);
    assert!(last_s == heard_s && first_s + 5 <= last_s);

    restart(&mut world, &[0], 7);
    world.agents[0].restore_replay_window(&old_disk);
    assert_eq!(dates(&mut world), (first_s, last_s));
}

#[test]
fn a_saved_answer_gives_a_dormant_host_no_date() {
    let mut world = World::new(24, 3, 3, 6);
    world.unplug(|n| n == 0);
    world.querier.set_dormant(Arc::new(vec![AgentId(0)]));
    assert_eq!(world.ask("true").dormant, 1);
    let saved = world.evidence.take().unwrap().statement;
    world.restart_querier(2);
    world.querier.learn_from(500_000, &saved);
    assert_eq!([0, 1].map(|n| world.querier.heard_with_leave_s(AgentId(n))), [0, 500]);
}
