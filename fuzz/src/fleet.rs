//! A tiny fleet of the shipped state machines, on virtual time and perfect links.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    ops::Range,
    sync::{Arc, LazyLock},
    time::Duration,
};

use tallyproof_protocol::{
    Agent, Event, MAX_DATAGRAM_BYTES, Node, Outbox, Querier, Relay, Subnet, SweepCache, Time,
    Topology,
    wire::{Down, Frame, Kind, LinkKey, SignedSweep, is_on_uplink},
};
use tallyproof_question::Host;
use tallyproof_registry::{
    AgentId, QuerierEntry, QuerierId, Registry, RelayId, RelayViews, SecretKey, Settings,
    direct_address,
};
use tallyproof_sketch::AskOptions;

/// A node is identified by its port. Six relays are enough for two layers.
pub const QUERIERS: Range<usize> = 0..2;
pub const RELAYS: Range<usize> = 2..8;
pub const AGENTS: Range<usize> = 8..16;
/// These agents are the first store, and share a LAN. The other store has none.
const SEGMENT: Range<usize> = 8..13;
/// The relays pass on nothing of these agents, so a querier asks them by the path with no relay.
const BYPASSED: Range<usize> = 15..16;
const BROADCAST: usize = 300;
pub const BUDGET: Duration = Duration::from_secs(4);

pub static REGISTRY: LazyLock<Arc<Registry>> = LazyLock::new(|| {
    let mut registry = Registry::new(key(0).public(), Settings { paths: 2, ..Settings::default() });
    let querier = |port| QuerierEntry { name: format!("q{port}"), address: address(port) };
    registry.queriers = QUERIERS.map(querier).collect();
    for (n, port) in RELAYS.enumerate() {
        registry.add_relay(format!("r{n}"), key(port).public(), address(port));
    }
    let stores = ["s0", "s1"].map(|name| registry.add_store(name.into()));
    for (n, port) in AGENTS.enumerate() {
        let store = stores[usize::from(!SEGMENT.contains(&port))];
        registry.add_agent(format!("h{n}"), "west".into(), store, key(port).public());
    }
    registry.lay_paths();
    assert!(registry.relays.iter().any(|relay| !relay.parents.is_empty()));
    Arc::new(registry)
});

pub struct Fleet {
    pub queriers: Vec<Querier>,
    pub relays: Vec<Relay>,
    pub agents: Vec<Agent>,
    pub now: Time,
    pub in_flight: VecDeque<Packet>,
    pub delivered: Vec<Packet>,
    pub sweeps: Vec<SignedSweep>,
    /// How many questions the queriers have taken.
    pub asked: usize,
    pub events: Vec<Event>,
}

#[derive(Clone)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
}

/// Every querier has the fleet's key.
pub fn key(port: usize) -> &'static SecretKey {
    static KEYS: LazyLock<Vec<SecretKey>> =
        LazyLock::new(|| (0..AGENTS.end).map(|n| SecretKey::from_seed([n as u8; 32])).collect());
    &KEYS[if QUERIERS.contains(&port) { 0 } else { port }]
}

pub fn link_key(one: usize, other: usize) -> LinkKey {
    match one.max(other).checked_sub(AGENTS.start).filter(|_| QUERIERS.contains(&one.min(other))) {
        Some(n) => LinkKey::direct(&REGISTRY.agent_secret(key(0), AgentId(n as u32))),
        None => LinkKey::between(key(one), &key(other).public()).expect("these keys are sound"),
    }
}

/// Matches the first `limit` agents.
pub fn question(limit: u8) -> String {
    format!("n < {limit}")
}

pub fn address(port: usize) -> SocketAddr {
    ([127, 0, 0, 1], port as u16).into()
}

/// Where a node's datagram comes from. A querier has a second port, for the path with no relay.
fn source(port: usize, datagram: &[u8]) -> SocketAddr {
    let is_direct = QUERIERS.contains(&port) && is_on_uplink(datagram);
    direct_address(address(port)).filter(|_| is_direct).unwrap_or(address(port))
}

impl Fleet {
    /// A fleet whose agents are linked, and in which one question has just been asked.
    pub fn with_open_query() -> Self {
        static TOPOLOGY: LazyLock<Arc<Topology>> =
            LazyLock::new(|| Topology::new(key(0), REGISTRY.clone(), None).into());
        let (now, views, cache) =
            (Time::default(), RelayViews::new(&REGISTRY), SweepCache::default());
        let network = "127.0.0.0/8".parse().expect("it is a network");
        let subnet = Subnet { id: 1, network, broadcast: address(BROADCAST) };
        let querier = |port| {
            let (id, seed) = (QuerierId(port as _), [port as u8; 32]);
            Querier::new(id, TOPOLOGY.clone(), seed)
        };
        let relay = |(n, port)| Relay::new(key(port).clone(), views.of(RelayId(n)), 0);
        let agent = |(n, port): (u32, usize)| {
            let credentials = REGISTRY.credentials(key(0), AgentId(n));
            let host = Host::new("h", "s", "west", [("n".into(), n.into())].into_iter().collect());
            let (key, cache) = (key(port).clone(), cache.clone());
            let mut agent = Agent::new(key, credentials, host.into(), cache, n.into(), now);
            agent.set_subnet(now, SEGMENT.contains(&port).then_some(subnet));
            agent
        };
        let mut fleet = Self {
            queriers: QUERIERS.map(querier).collect(),
            relays: (0..).zip(RELAYS).map(relay).collect(),
            agents: (0..).zip(AGENTS).map(agent).collect(),
            in_flight: VecDeque::new(),
            delivered: Vec::new(),
            sweeps: Vec::new(),
            asked: 0,
            events: Vec::new(),
            now,
        };
        while !fleet.agents.iter().all(|it| it.is_linked() && it.has_knocked()) {
            fleet.step();
        }
        fleet.ask(0, 3);
        fleet
    }

    /// Asks `question(limit)`. With a limit of 7 or more, the question has groups.
    pub fn ask(&mut self, port: usize, limit: u8) {
        let options = AskOptions::grouped_by((limit >= 7).then(|| "[6 / n, host]".into()));
        let asked = self.queriers[port].ask_with(self.now, 0, &question(limit), options, BUDGET);
        self.asked += usize::from(asked.is_ok());
    }

    pub fn announce(&mut self) {
        let mut out = Outbox::default();
        self.queriers[0].announce(REGISTRY.version, &mut out);
        self.post(0, &out);
    }

    pub fn ping(&mut self) {
        let mut out = Outbox::default();
        self.queriers[0].ping(&mut out);
        self.post(0, &out);
    }

    /// How many questions have been answered or refused.
    pub fn answers(&self) -> usize {
        self.events
            .iter()
            .filter(|it| matches!(it, Event::Collected(..) | Event::Refused(_)))
            .count()
    }

    /// Delivers one datagram, or if there is none, moves on to the next timer.
    pub fn step(&mut self) {
        if let Some(packet) = self.in_flight.pop_front() {
            self.deliver(&packet);
            return self.delivered.push(packet);
        }
        let timers = (0..AGENTS.end).filter_map(|port| Some((self.node(port).wake_at()?, port)));
        let (at, port) = timers.min().expect("agents always have a timer");
        self.now = self.now.max(at);
        self.wake(port);
    }

    pub fn deliver(&mut self, Packet { from, to, bytes }: &Packet) {
        let (now, mut out) = (self.now, Outbox::default());
        self.node(*to).receive(now, source(*from, bytes), bytes, &mut out);
        self.post(*to, &out);
    }

    pub fn wake(&mut self, port: usize) {
        let (now, mut out) = (self.now, Outbox::default());
        self.node(port).wake(now, &mut out);
        assert!(self.node(port).wake_at().is_none_or(|at| at > now), "a driver would spin");
        self.post(port, &out);
    }

    fn post(&mut self, from: usize, out: &Outbox) {
        for datagram in out.iter() {
            assert!(datagram.bytes.len() <= MAX_DATAGRAM_BYTES, "a datagram is too large");
            let mut queriers = QUERIERS;
            let querier = queriers.find(|&it| direct_address(address(it)) == Some(datagram.to));
            let receivers = match querier.unwrap_or(datagram.to.port().into()) {
                BROADCAST => SEGMENT,
                port if RELAYS.contains(&port) && BYPASSED.contains(&from) && self.asked > 0 => {
                    0..0
                }
                port => port..(port + 1).min(AGENTS.end),
            };
            let packet = |to| Packet { from, to, bytes: datagram.bytes.to_vec() };
            self.in_flight.extend(receivers.map(packet));
            self.note_sweep(datagram.bytes);
        }
        if let Some(querier) = self.queriers.get_mut(from) {
            self.events.extend(std::iter::from_fn(|| querier.poll()));
        }
    }

    fn note_sweep(&mut self, datagram: &[u8]) -> Option<()> {
        let frame = Frame::parse(datagram).filter(|frame| frame.kind == Kind::FromQuerier)?;
        let Down::Orders { sweep, .. } = frame.peek()? else { return None };
        if self.sweeps.iter().all(|known| known.id() != sweep) {
            self.sweeps.push(SignedSweep::parse(sweep, frame.sweep)?);
        }
        Some(())
    }

    fn node(&mut self, port: usize) -> &mut dyn Node {
        match port {
            _ if QUERIERS.contains(&port) => &mut self.queriers[port],
            _ if RELAYS.contains(&port) => &mut self.relays[port - RELAYS.start],
            _ => &mut self.agents[port - AGENTS.start],
        }
    }
}
