//! Runs of one host's agent: restarts, and copies of its disk.

use std::{collections::BTreeSet, sync::Arc};

use tallyproof_protocol::{
    Agent, Leave, Node, Outbox, Silent,
    wire::{Frame, FromAgent, Kind, Request, ToAgent},
};
use tallyproof_registry::{AgentId, Edit, RelayViews};
use tallyproof_sketch::Answer;

use crate::world::{STORES, World, address, assert_exactly, key, ms, port};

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
fn sweeps_tell_the_hosts_that_lack_leave_how_many_they_are() {
    let mut world = warm_world(1);
    world.loss = 0.0;
    let told = |world: &mut World| {
        (0..2).for_each(|_| _ = nobody(world));
        world.agents[1].callers(world.now)
    };
    assert_eq!(told(&mut world), None);
    restart(&mut world, &[0, 1, 2], 7);
    assert_eq!(told(&mut world), Some(3));
    assert_eq!(world.agents[1].callers(world.now + ms(10_000)), None, "the queriers may be down");
    give_leave(&mut world);
    assert_eq!(told(&mut world), None);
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
        ciphertexts[receipt.ciphertext.verdicts as usize % 4] += 1;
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
            if to == own {
                recorded.push(bytes);
            } else if to == COPY {
                copy.receive(world.now, address(relay), &bytes, &mut out);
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
fn a_copy_that_knows_itself_for_one_is_found_within_a_second() {
    let mut world = World::new(24, 3, 3, 4);
    let mut copy = new_run(&world, 0, 7);
    world.loss = 0.0;
    copy.greet_at_once(world.now);
    run_beside(&mut world, &mut copy, 1);
    assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
}

#[test]
fn a_copy_whose_first_greeting_got_no_reply_is_found_by_its_second() {
    let mut world = World::new(24, 3, 3, 4);
    let (mut copy, own) = (new_run(&world, 0, 7), world.agent_port(0));
    world.loss = 0.0;
    world.drop_if(move |sent| sent.from == own);
    run_beside(&mut world, &mut copy, 1);
    assert_eq!(world.agents[0].twin(world.now), None);
    run_beside(&mut world, &mut copy, 2);
    assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
}

#[test]
fn a_copy_that_starts_during_a_short_cut_of_its_original_is_found_soon_after_it() {
    let mut world = World::new(24, 3, 3, 4);
    let mut copy = new_run(&world, 0, 7);
    world.loss = 0.0;
    copy.set_unreported_copy(true);
    world.unplug(|n| n == 0);
    run_beside(&mut world, &mut copy, 16);
    run_beside(&mut world, &mut copy, 3);
    assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
}

/// Host 0 has met its copy, whose next greeting is over 10 s away.
fn met_copy() -> (World, Agent) {
    let mut world = World::new(24, 3, 3, 4);
    let mut copy = new_run(&world, 0, 7);
    run_beside(&mut world, &mut copy, 52);
    assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
    (world, copy)
}

fn restart_with_leave(world: &mut World, run: u32, disk: &[u8]) {
    world.agents[0] = new_run(world, 0, run);
    world.agents[0].restore_replay_window(world.now, disk);
    give_leave(world);
}

#[test]
fn a_host_doubts_itself_through_restarts_until_its_copy_has_missed_its_greetings() {
    let (mut world, _) = met_copy();
    for run in 1..=3 {
        let disk = world.agents[0].replay_window();
        restart_with_leave(&mut world, run, &disk);
        world.wait(5);
        assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
    }
    world.wait(125);
    assert_eq!(nobody(&mut world), (Some([0, 0]), 0));
}

#[test]
fn a_copy_that_gets_a_key_of_its_own_inherits_no_doubt() {
    let (mut world, _) = met_copy();
    let disk = world.agents[0].replay_window();
    world.agents[1].restore_replay_window(world.now, &disk);
    assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
}

#[test]
fn a_host_that_was_cut_off_does_not_take_its_copy_to_be_gone() {
    let (mut world, _) = met_copy();
    world.unplug(|n| n == 0);
    world.wait(300);
    world.heal();
    world.wait(15);
    assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
}

#[test]
fn a_host_that_starts_beside_a_copy_that_it_has_never_met_does_not_wait_to_be_greeted() {
    let (mut world, mut copy) = met_copy();
    world.loss = 0.0;
    restart_with_leave(&mut world, 1, &[]);
    run_beside(&mut world, &mut copy, 2);
    assert_eq!(nobody(&mut world), (Some([0, 1]), 1));
}

#[test]
fn a_run_without_leave_is_reported_once_a_sweep_however_late_it_is_heard() {
    for late_ms in [100, 2000, 5000, 10_000] {
        let mut world = World::new(24, 3, 3, 6);
        world.warm_up();
        restart(&mut world, &[1, 2], 7);
        world.querier.set_runs(vec![0, 0, 7].into());
        world.wait(20);
        world.querier.take_strays();
        let late = world.agent_port(1);
        world.hold_back(move |port| port == late, late_ms);
        world.ask("true");
        world.wait(20);
        let strays = Vec::from_iter(world.querier.take_strays().into_keys());
        assert_eq!(strays, [(AgentId(1), 7)], "{late_ms}");
        assert_eq!(world.querier.take_strays(), [].into());
    }
}

#[test]
fn a_run_that_got_leave_during_a_sweep_is_not_reported_once_it_has_been_succeeded() {
    let mut world = World::new(24, 3, 3, 6);
    world.warm_up();
    restart(&mut world, &[1], 7);
    world.wait(20);
    // The sweep goes on listening for the first host, and hears the second after its answer.
    world.unplug(|n| n == 0);
    let late = world.agent_port(1);
    world.hold_back(move |port| port == late, 5000);
    world.ask("true");
    world.querier.set_runs(vec![0, 7].into());
    world.querier.take_strays();
    world.wait(6);
    assert_eq!(world.querier.take_strays(), [].into());
    world.querier.set_runs(vec![0, 8].into());
    assert_eq!(world.querier.take_strays(), [].into());
}

/// A copy of its disk has been renamed, and runs at the port of host 1.
#[test]
fn a_run_that_never_heard_of_its_hosts_move_is_greeted_under_its_old_id() {
    let mut world = World::new(24, 3, 3, 8);
    let (mut registry, own) = ((*world.registry).clone(), key(world.agent_port(0)));
    let [host, store, region] = ["till", "s0", "west"].map(String::from);
    let added = Edit::AddAgent { host, store, region, key: own.public() };
    registry.amend(registry.amendment(&[Edit::RemoveAgent(AgentId(0)), added]));
    let views = RelayViews::new(&registry);
    world.relays.iter_mut().for_each(|it| it.update(views.of(it.view().relay)));

    let (old, credentials) = (&world.agents[0], registry.credentials(&key(0), AgentId(24)));
    let mut moved = Agent::new(own, credentials, old.host().clone(), <_>::default(), 1, world.now);
    moved.begin_run(world.now, 7);
    moved.set_former_links(
        old.credentials().store_config.relays.iter().map(|&it| (AgentId(0), it)).collect(),
    );
    world.agents[1] = moved;
    world.wait(4);
    assert_eq!(world.agents[1].twin(world.now), Some(0));

    let departed = world.relays[0].departed();
    world.restart_relays();
    world.relays.iter_mut().for_each(|it| it.restore_departed(departed.clone()));
    world.wait(200);
    assert_eq!(world.agents[1].twin(world.now), Some(0));
}
