//! Two machines with one key that share no relay: one is on a tunnel, or the fleet has none.

use std::net::SocketAddr;

use tallyproof_protocol::{
    Agent, Node, Outbox, PathState, Silent,
    wire::{DIRECT, FromAgent, Kind, ToAgent},
};
use tallyproof_registry::AgentId;

use crate::{
    direct::open_quickly,
    world::{STORES, World, address, ms},
};

/// No node of the world has this port.
const COPY: usize = 60_000;

fn with_no_relay() -> World {
    let mut world = World::new(24, 0, 3, 4);
    open_quickly(&mut world);
    world
}

/// Host 0 has started in a store whose UDP goes nowhere.
fn with_a_tunnel() -> World {
    let mut world = World::new(4 * STORES, 3, 3, 4);
    open_quickly(&mut world);
    let (own, relays) = (world.agent_port(0), world.relay_ports());
    world.drop_if(move |sent| {
        sent.from.max(sent.to()) == own && relays.contains(&sent.from.min(sent.to()))
    });
    world.agents[0] = world.new_agent(0);
    world.tunnelled.insert(0);
    world.agents[0].set_tunnel(world.now, 0, Some(tallyproof_protocol::wire::Need::OnlyWay));
    while world.querier.direct_path(world.now, AgentId(0)) != PathState::OverHttps {
        world.wait(1);
    }
    world.wait(10);
    world
}

/// A copy of host 0, which gets no leave, as if its HTTPS went nowhere.
struct Twin {
    agent: Agent,
    /// Whether it only greets, as on other hardware.
    is_silent: bool,
    reaches: Reach,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Querier,
    /// What it sends comes from the address of host 0's tunnel, and it gets all that goes there.
    Tunnel,
    Relays,
}

impl Twin {
    fn new(world: &World, is_silent: bool, reaches: Reach) -> Self {
        let mut agent = world.new_agent(0);
        agent.begin_run(world.now, 7);
        Self { agent, is_silent, reaches }
    }

    fn run(&mut self, world: &mut World, seconds: u64) {
        let own = if self.reaches == Reach::Tunnel { world.agent_port(0) } else { COPY };
        let querier = world.registry.direct_addresses()[0];
        let sender = move |port| if port == 0 { querier } else { address(port) };
        let reached = |to: SocketAddr| match self.reaches {
            Reach::Relays => (to != querier).then_some(to.port().into()),
            _ => (to == querier).then_some(0),
        };
        let seen = world
            .tap(move |it| (it.to() == own).then(|| (sender(it.from), it.datagram.bytes.to_vec())));
        let mut silent;
        let node: &mut dyn Node = if self.is_silent {
            silent = Silent(&mut self.agent);
            &mut silent
        } else {
            &mut self.agent
        };
        for _ in 0..seconds * 1000 {
            world.tick();
            let mut out = Outbox::default();
            seen.try_iter().for_each(|(from, it)| node.receive(world.now, from, &it, &mut out));
            node.wake(world.now, &mut out);
            for (to, sent) in out.iter().filter_map(|it| Some((reached(it.to)?, it))) {
                (0..sent.copies).for_each(|_| world.inject(own, to, sent.bytes.to_vec()));
            }
        }
    }
}

fn interval_of_nobody(world: &mut World) -> [u64; 2] {
    world.ask("n < 0").interval.unwrap().map(u64::from)
}

/// Also checks that the host says no again once the copy is gone.
fn assert_found_within_a_second(mut world: World, reaches: Reach) {
    world.loss = 0.0;
    assert_eq!(interval_of_nobody(&mut world), [0, 0]);
    let mut copy = Twin::new(&world, true, reaches);
    copy.run(&mut world, 1);
    assert_eq!([world.agents[0].twin(world.now), copy.agent.twin(world.now)], [Some(7), Some(0)]);
    assert_eq!(interval_of_nobody(&mut world), [0, 1]);
    copy.run(&mut world, 300);
    assert_eq!(interval_of_nobody(&mut world), [0, 1]);
    world.wait(125);
    assert_eq!(interval_of_nobody(&mut world), [0, 0]);
}

#[test]
fn in_a_fleet_with_no_relay_a_host_does_not_say_no_while_its_copy_reaches_a_querier() {
    assert_found_within_a_second(with_no_relay(), Reach::Querier);
}

#[test]
fn a_host_on_a_tunnel_does_not_say_no_while_its_copy_reaches_a_querier_by_udp() {
    assert_found_within_a_second(with_a_tunnel(), Reach::Querier);
}

#[test]
fn a_host_on_a_tunnel_does_not_say_no_while_its_copy_has_a_tunnel_too() {
    assert_found_within_a_second(with_a_tunnel(), Reach::Tunnel);
}

#[test]
fn with_no_relay_a_host_whose_copy_has_taken_its_path_meets_that_and_checks_in() {
    let mut world = with_no_relay();
    let mut copy = Twin::new(&world, false, Reach::Querier);
    let is_greeting = |it| matches!(it, Some(ToAgent::Greeting { relay: DIRECT, .. }));
    world.loss = 0.0;
    world.drop_if(move |sent| is_greeting(sent.message(Kind::ToAgent)));
    copy.run(&mut world, 2);
    assert_eq!(world.querier.direct_address(AgentId(0)), Some(address(COPY)));
    world.heal();
    copy.run(&mut world, 2);
    assert_eq!(world.agents[0].twin(world.now), Some(7));
    copy.run(&mut world, 25);
    assert!(world.agents[0].take_moved());
}

#[test]
fn a_copy_that_reaches_only_relays_is_a_stray_though_its_host_answers_first_by_a_tunnel() {
    let mut world = with_a_tunnel();
    let mut copy = Twin::new(&world, false, Reach::Relays);
    world.loss = 0.0;
    copy.run(&mut world, 3);
    world.submit("n < 0").unwrap();
    copy.run(&mut world, 2);
    assert_eq!(Vec::from_iter(world.querier.take_strays().into_keys()), [(AgentId(0), 7)]);
}

#[test]
fn recordings_of_greetings_that_crossed_a_querier_put_no_host_in_doubt() {
    let mut world = with_no_relay();
    world.loss = 0.0;
    let own = world.agent_port(0);
    let recorded = world.tap(move |sent| {
        let is_to_host = matches!(sent.message(Kind::ToAgent), Some(ToAgent::Greeting { .. }));
        let is_from_host = matches!(sent.message(Kind::FromAgent), Some(FromAgent::Greeting(_)));
        let ports = if is_to_host { (0, own) } else { (COPY, 0) };
        (is_to_host || is_from_host).then(|| (ports, sent.datagram.bytes.to_vec()))
    });
    Twin::new(&world, true, Reach::Querier).run(&mut world, 4);
    assert_eq!(interval_of_nobody(&mut world), [0, 1]);
    world.wait(125);
    for ((from, to), bytes) in Vec::from_iter(recorded.try_iter()) {
        world.inject(from, to, bytes);
        world.pass(ms(250));
    }
    assert_eq!(interval_of_nobody(&mut world), [0, 0]);
}
