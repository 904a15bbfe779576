//! Rotating the fleet's keys while questions are being asked. These tests hand out keys and relay
//! views directly, in place of check-ins over HTTPS.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tallyproof_protocol::{
    Agent, MissingKeys, Node, Outbox, Prompt, Subnet, Topology,
    wire::{Down, Kind, ToAgent},
};
use tallyproof_registry::{
    AgentId, Credentials, Edit, RelayId, RelayViews, RotationStep, SecretKey,
};
use tallyproof_sketch::{Rejection, Status};

use crate::direct::{hide, open_quickly};
use crate::world::{BROADCAST, World, address, assert_exactly, key, ms};

const AGENTS: usize = 120;

fn new_key() -> SecretKey {
    SecretKey::from_seed([9; 32])
}

/// Gives the next version to the relays and the querier, and to no agent.
fn take(world: &mut World, step: RotationStep) {
    let amendment = world.registry.amendment(&[Edit::Rotate(step)]);
    Arc::make_mut(&mut world.registry).amend(amendment);
    let views = RelayViews::new(&world.registry);
    (0..).zip(&mut world.relays).for_each(|(id, relay)| relay.update(views.of(RelayId(id))));
    let is_new = world.registry.keys().in_force().key == new_key().public();
    let in_force = if is_new { new_key() } else { key(0) };
    world.querier.set_topology(Topology::new(&in_force, world.registry.clone(), None).into());
}

/// A fleet on LANs, in which all but the last `lacking` agents have fetched the staged keys.
fn staged(lacking: usize) -> World {
    let mut world = World::new(AGENTS, 12, 3, 1);
    (0..AGENTS).for_each(|n| world.plug(n, world.registry.agents[n].store.0));
    world.warm_up();
    take(&mut world, RotationStep::stage(&key(0), new_key().public()));
    world.pass(ms(100));
    for (id, agent) in (0..).map(AgentId).zip(&mut world.agents).take(AGENTS - lacking) {
        assert_eq!(agent.lacks_keys(), Some(MissingKeys::Staged));
        let newer_keys = Some(world.registry.agent_keys(&new_key(), id));
        agent.update(Credentials { newer_keys, ..world.registry.credentials(&key(0), id) });
    }
    world
}

#[test]
fn a_question_that_is_open_at_the_switch_finishes_under_the_old_keys_and_the_next_uses_the_new() {
    let mut world = staged(0);
    let open = world.submit("n < 30").unwrap();
    world.pass(ms(40));
    take(&mut world, RotationStep::Switch(new_key().public()));
    assert_exactly(&world.ask("n < 50"), 50);
    world.wait(2);
    assert_exactly(world.replies[&open].as_ref().unwrap(), 30);
    assert!(world.querier.health().flows.values().any(|it| it.lan_hosts > 0));

    let last = world.sweeps.last().unwrap();
    assert!(last.is_by(&new_key().public()));
    assert!(last.sweep.decrypt(&new_key().question_secret()).is_some());
    assert!(last.sweep.decrypt(&key(0).question_secret()).is_none());
}

#[test]
fn the_key_check_fails_on_exactly_the_hosts_that_a_switch_would_silence() {
    let mut world = staged(6);
    assert_eq!(world.put(Prompt::key_check(new_key().public())).error_share, 6.0 / AGENTS as f64);
    take(&mut world, RotationStep::Switch(new_key().public()));
    assert_eq!(world.ask("true").unheard_count, 6);
    world.wait(30);
    assert!(
        world.agents[AGENTS - 6..].iter().all(|it| it.lacks_keys() == Some(MissingKeys::InForce))
    );
}

/// Some host has always just come back. If each took its time, the switch would always be overdue.
#[test]
fn a_host_that_comes_back_while_keys_are_staged_does_not_wait_its_turn_for_them() {
    let mut world = World::new(120, 12, 3, 1);
    world.loss = 0.0;
    let away = world.agent_port(0);
    world.drop_if(move |sent| sent.from == away || sent.to() == away);
    world.wait(150);
    take(&mut world, RotationStep::stage(&key(0), new_key().public()));
    world.wait(1);
    world.heal();
    world.wait(30);
    assert_eq!(world.agents[0].lacks_keys(), Some(MissingKeys::StagedWhileCutOff));
    assert_eq!(world.agents[1].lacks_keys(), Some(MissingKeys::Staged));
}

/// The first `keyed` agents get the new keys.
fn rotate_during_outage(world: World, seconds: u64, keyed: usize) -> World {
    change_during_outage(world, seconds, |world| rotate_for(world, 0..keyed))
}

/// Cuts the last 12 agents off, one in each store.
fn change_during_outage(mut world: World, seconds: u64, change: impl Fn(&mut World)) -> World {
    world.loss = 0.0;
    world.warm_up();
    let away = world.agent_port(AGENTS - 12)..world.agent_port(AGENTS);
    world.queue = Box::new(move |sent| {
        (!away.contains(&sent.from) && !away.contains(&sent.to())).then_some(ms(0))
    });
    world.wait(seconds);
    change(&mut world);
    (0..3).for_each(|_| assert_eq!(world.ask("true").unheard_count, 12));
    // They have just said hello, so after a long outage the next is many seconds away.
    world.agents[AGENTS - 12..].iter_mut().for_each(|it| it.hello_soon(world.now));
    world.wait(1);
    world
}

fn rotate_for(world: &mut World, keyed: Range<usize>) {
    stage_for(world, keyed);
    take(world, RotationStep::Switch(new_key().public()));
}

fn stage_for(world: &mut World, keyed: Range<usize>) {
    take(world, RotationStep::stage(&key(0), new_key().public()));
    world.pass(ms(100));
    for n in keyed {
        let id = AgentId(n as u32);
        let newer_keys = Some(world.registry.agent_keys(&new_key(), id));
        rekey(world, n, Credentials { newer_keys, ..world.registry.credentials(&key(0), id) });
    }
    world.wait(2);
}

/// As on a real host, new keys give the segment a new ID.
fn rekey(world: &mut World, n: usize, credentials: Credentials) {
    world.agents[n].update(credentials);
    let segment = world.segments.get(&world.agent_port(n));
    world.agents[n].set_subnet(world.now, segment.map(|id| subnet(id + 1000)));
}

fn subnet(id: u32) -> Subnet {
    Subnet { id, network: "127.0.0.0/8".parse().unwrap(), broadcast: address(BROADCAST) }
}

fn on_lans() -> World {
    let mut world = World::new(AGENTS, 12, 3, 1);
    (0..AGENTS).for_each(|n| world.plug(n, world.registry.agents[n].store.0));
    world
}

#[test]
fn the_first_sweep_after_an_outage_tells_a_host_that_it_has_missed_a_rotation() {
    // After a short outage a relay asks the host. After a long one only its neighbours do, and it
    // has a relay confirm that.
    for (world, seconds, lacks) in [
        (World::new(AGENTS, 12, 3, 1), 1, MissingKeys::Swept),
        (on_lans(), 1, MissingKeys::Swept),
        (on_lans(), 220, MissingKeys::InForce),
    ] {
        let mut world = rotate_during_outage(world, seconds, AGENTS - 12);
        world.heal();
        if lacks == MissingKeys::Swept {
            world.drop_if(|it| matches!(it.message(Kind::ToAgent), Some(ToAgent::Welcome { .. })));
        }
        world.ask("true");
        world.pass(ms(if lacks == MissingKeys::Swept { 500 } else { 1200 }));
        world.heal();
        for n in AGENTS - 12..AGENTS {
            assert_eq!(world.agents[n].lacks_keys(), Some(lacks), "{seconds} s");
            let credentials = world.registry.credentials(&new_key(), AgentId(n as u32));
            rekey(&mut world, n, credentials);
        }
        world.pass(ms(1200));
        assert_eq!(world.ask("true").unheard_count, 0, "{seconds} s");
    }
}

#[test]
fn a_host_that_got_new_keys_while_it_had_no_udp_greets_its_relays_when_it_overhears_a_poll() {
    let mut world = rotate_during_outage(on_lans(), 220, AGENTS);
    world.heal();
    world.ask("true");
    world.pass(ms(1200));
    assert_eq!(world.ask("true").unheard_count, 0);
}

#[test]
fn a_host_that_returns_before_the_switch_greets_its_relays_when_it_overhears_a_poll() {
    let mut world = change_during_outage(on_lans(), 220, |it| stage_for(it, 0..AGENTS - 12));
    world.heal();
    world.ask("true");
    world.pass(ms(1200));
    for agent in &world.agents[AGENTS - 12..] {
        assert_eq!(agent.lacks_keys(), Some(MissingKeys::StagedWhileCutOff));
    }
}

#[test]
fn replayed_polls_hurry_hellos_only_after_a_rotation_and_only_every_few_seconds() {
    let hellos_in_a_minute = |is_rotated: bool, has_keys: bool, is_replayed: bool| {
        let mut world = on_lans();
        world.loss = 0.0;
        world.warm_up();
        let (own, stores) = (world.agent_port(0), world.registry.stores.len());
        world.drop_if(move |sent| sent.from == own);
        world.agents[0].hello_soon(world.now);
        if is_rotated {
            rotate_for(&mut world, usize::from(!has_keys)..AGENTS);
        }
        let polls = world.tap(move |sent| {
            let is_poll = sent.frame().kind == Kind::Poll && (sent.from - own) % stores == 0;
            is_poll.then(|| (sent.from, sent.datagram.bytes.to_vec()))
        });
        (0..3).for_each(|_| _ = world.ask("true"));
        let (from, poll) = polls.try_iter().last().unwrap();
        world.wait(20);
        let (agent, mut out) = (&mut world.agents[0], Outbox::default());
        for now in (0..6000).map(|it| world.now + ms(10 * it)) {
            if is_replayed {
                agent.receive(now, address(from), &poll, &mut out);
            }
            agent.wake(now, &mut out);
        }
        out.iter().filter(|it| usize::from(it.to.port()) < own).count()
    };
    assert_eq!(hellos_in_a_minute(false, true, true), hellos_in_a_minute(false, true, false));
    for has_keys in [true, false] {
        let [usual, hurried] = [false, true].map(|it| hellos_in_a_minute(true, has_keys, it));
        assert!(usual < hurried && hurried <= usual + 3 * 20, "{usual} and {hurried}");
    }
}

#[test]
fn recorded_sweeps_and_a_strangers_polls_send_no_host_for_keys() {
    let mut world = on_lans();
    world.loss = 0.0;
    world.warm_up();
    let own = world.agent_port(0);
    let overheard = world.tap(move |sent| {
        let is_poll = sent.frame().kind == Kind::Poll;
        (is_poll || sent.request().is_some() && sent.to() == own)
            .then(|| (sent.from, sent.datagram.bytes.to_vec()))
    });
    let mut missed = world.new_agent(0);
    (0..5).for_each(|_| _ = world.ask("n == 0"));
    let old = Vec::from_iter(overheard.try_iter());
    rotate_for(&mut world, 0..AGENTS);
    (0..5).for_each(|_| _ = world.ask("n == 0"));
    let mut new = Vec::from_iter(overheard.try_iter());
    let lacks_after = |agent: &mut Agent, datagrams: &[(usize, Vec<u8>)]| {
        agent.set_subnet(world.now, Some(subnet(0)));
        let mut out = Outbox::default();
        datagrams.iter().for_each(|it| agent.receive(world.now, address(it.0), &it.1, &mut out));
        assert!(out.is_empty());
        agent.lacks_keys()
    };

    // This one has no link, and only the new keys.
    let mut current = world.new_agent(0);
    current.update(world.registry.credentials(&new_key(), AgentId(0)));
    assert_eq!(lacks_after(&mut current, &old), None);

    // Anyone could have made up a poll that a host cannot check. A check-in in vain would have the
    // host ignore its relays' true news for minutes.
    new.retain(|it| it.0 >= own);
    assert!(!new.is_empty());
    assert_eq!(lacks_after(&mut missed, &new), None);
    let mut linked = on_lans().agents.swap_remove(0);
    assert_eq!(lacks_after(&mut linked, &new), None);
}

/// Nothing reaches these hosts before the first question, so only their own hellos can tell them to
/// fetch the keys.
#[test]
fn hosts_that_were_cut_off_during_a_rotation_are_heard_within_seconds_of_their_return() {
    let mut world = staged(12);
    world.loss = 0.0;
    world.unplug(|n| n >= AGENTS - 12);
    world.wait(100);
    take(&mut world, RotationStep::Switch(new_key().public()));
    world.heal();
    let mut unheard_after = |seconds| {
        world.wait(seconds);
        for (id, agent) in (0..).map(AgentId).zip(&mut world.agents) {
            if agent.lacks_keys() == Some(MissingKeys::InForce) {
                agent.update(world.registry.credentials(&new_key(), id));
            }
        }
        world.ask("true").unheard_count
    };
    let (soon, later) = (unheard_after(3), unheard_after(10));
    assert_eq!(later, 0);
    assert_eq!(soon, 0, "they are back, and still unheard");
}

#[test]
fn agents_stop_obeying_the_old_key_by_themselves_even_if_their_relays_still_do() {
    let mut world = staged(0);
    let old = Arc::new(Topology::new(&key(0), world.registry.clone(), None));
    take(&mut world, RotationStep::Switch(new_key().public()));
    assert_exactly(&world.ask("n < 5"), 5);
    world.querier.set_topology(old);
    assert_exactly(&world.ask("n < 6"), 6);
    world.wait(11);
    let answer = world.ask("n < 7");
    assert_eq!((answer.status, answer.count), (Status::Suspect, None));
}

#[test]
fn agents_take_a_retired_key_back_from_queriers_that_were_restored_to_the_middle_of_its_rotation() {
    let mut world = staged(0);
    let mut backup = Arc::clone(&world.registry);
    take(&mut world, RotationStep::Switch(new_key().public()));
    for _ in 0..2 {
        assert_exactly(&world.ask("n < 50"), 50);
        world.wait(11);
    }
    Arc::make_mut(&mut backup).version = world.registry.version + 1;
    world.registry = backup;
    world.amend(&[]);
    world.ask("true");
    for (id, agent) in (0..).map(AgentId).zip(&mut world.agents) {
        let newer_keys = Some(world.registry.agent_keys(&new_key(), id));
        agent.update(Credentials { newer_keys, ..world.registry.credentials(&key(0), id) });
        assert!(!agent.retire_keys(world.now));
    }
    world.warm_up();
    assert_exactly(&world.ask("n < 50"), 50);
}

#[test]
fn relays_pass_on_nothing_under_a_retired_key() {
    let mut world = staged(AGENTS);
    let old = Arc::new(Topology::new(&key(0), world.registry.clone(), None));
    take(&mut world, RotationStep::Switch(new_key().public()));
    take(&mut world, RotationStep::Retire(new_key().public()));
    world.querier.set_topology(old);
    assert_eq!(world.ask("true").count, None);
    assert!(world.relays.iter_mut().any(|relay| relay.take_saw_unknown_key()));
}

#[test]
fn evidence_verifies_under_the_key_of_its_own_version_and_no_other() {
    let mut world = staged(0);
    world.ask("n < 3");
    let before = world.evidence.take().unwrap();
    take(&mut world, RotationStep::Switch(new_key().public()));
    world.ask("n < 3");
    let (after, registry) = (world.evidence.take().unwrap(), &world.registry);
    for (evidence, other_key) in [(before, new_key()), (after, key(0))] {
        assert!(evidence.verify(registry).is_ok());
        let members = registry.members_in(registry.version);
        let (_, forged) = evidence.statement.conclude(registry, &members, &other_key);
        assert_eq!(forged.verify(registry), Err(Rejection::BadSignature));
    }
}

/// A relay that has restarted has not seen those sweeps, and can never accept them.
#[test]
fn orders_under_a_retired_key_that_are_replayed_at_a_relay_do_not_keep_out_new_sweeps() {
    let mut world = staged(0);
    let overheard = world.tap(|sent| {
        let is_order = sent.frame().kind == Kind::FromParent;
        is_order.then(|| ((sent.from, sent.to()), sent.datagram.bytes.to_vec()))
    });
    world.warm_up();
    let old = BTreeMap::from_iter(overheard.try_iter());
    take(&mut world, RotationStep::Switch(new_key().public()));
    take(&mut world, RotationStep::Retire(new_key().public()));
    world.restart_relays();
    let replay = |world: &mut World| {
        for (&(_, to), bytes) in &old {
            let now = world.now + ms(1);
            world.relays[to - 1].receive(now, address(9999), bytes, &mut Outbox::default());
        }
    };
    for _ in 0..300 {
        replay(&mut world);
        world.tick();
    }
    assert_exactly(&world.ask_while("n < 5", replay), 5);
}

/// A check-in brings a version of the registry some seconds before sweeps use it.
#[test]
fn requests_under_a_retired_key_do_not_silence_a_host_that_has_just_checked_in() {
    let mut world = staged(0);
    let own = world.agent_port(0);
    world.agents[0].set_subnet(world.now, None);
    world.wait(3);
    // The host misses these.
    let overheard = world.tap(move |sent| {
        (sent.request().is_some() && sent.to() == own)
            .then(|| (sent.from, sent.datagram.bytes.to_vec()))
    });
    world.drop_if(move |sent| sent.to() == own);
    world.ask("n == 0");
    world.wait(7);
    let old = BTreeMap::from_iter(overheard.try_iter());
    assert_eq!(old.len(), 3);
    world.heal();
    world.restart_querier(2);
    take(&mut world, RotationStep::Switch(new_key().public()));
    world.time("n == 0", 1);
    world.wait(11);
    world.time("n == 0", 1);

    let mut credentials = world.agents[0].credentials().clone();
    credentials.store_config.version = world.registry.version + 1;
    world.agents[0].update(credentials);
    let replay = |world: &mut World| {
        for bytes in old.values() {
            world.agents[0].receive(
                world.now + ms(1),
                address(9999),
                bytes,
                &mut Outbox::default(),
            );
        }
    };
    for _ in 0..300 {
        replay(&mut world);
        world.tick();
    }
    assert_exactly(&world.ask_while("n == 0", replay), 1);
}

#[test]
fn orders_get_past_middle_relays_before_and_during_and_after_the_switch() {
    let mut world = World::new(AGENTS, 150, 3, 1);
    take(&mut world, RotationStep::stage(&key(0), new_key().public()));
    for (id, agent) in (0..).map(AgentId).zip(&mut world.agents) {
        let newer_keys = Some(world.registry.agent_keys(&new_key(), id));
        agent.update(Credentials { newer_keys, ..world.registry.credentials(&key(0), id) });
    }
    let has_passes = world.tap(|sent| {
        let Down::Orders { orders, .. } = sent.message(Kind::FromQuerier)? else { return None };
        Some(orders.iter().all(|it| it.pass.is_some()))
    });
    let open = world.submit("n < 30").unwrap();
    world.pass(ms(10));
    take(&mut world, RotationStep::Switch(new_key().public()));
    world.time("n < 50", 50);
    world.wait(30);
    assert_exactly(world.replies[&open].as_ref().unwrap(), 30);
    world.time("n < 70", 70);
    assert_eq!(has_passes.try_iter().min(), Some(true));
}

#[test]
fn hidden_matches_are_counted_by_the_direct_path_at_every_step_of_a_rotation() {
    let mut world = staged(0);
    open_quickly(&mut world);
    hide(&mut world, |n| n == 0);
    world.time("n < 10", 10);
    let open = world.submit("n < 20").unwrap();
    world.pass(ms(10));
    take(&mut world, RotationStep::Switch(new_key().public()));
    for _ in 0..4 {
        world.time("n < 10", 10);
        world.wait(40);
    }
    assert_exactly(world.replies[&open].as_ref().unwrap(), 20);
}
