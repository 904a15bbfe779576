//! A tiny fleet of the shipped state machines, on virtual time and perfect links.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    ops::Range,
    sync::{Arc, LazyLock},
    time::Duration,
};

use tallyproof_protocol::{
    Agent, Event, MAX_DATAGRAM_BYTES, Node, Outbox, Querier, Reader, Relay, Time, wire::LinkKey,
};
use tallyproof_question::Host;
use tallyproof_registry::{
    AgentId, Charts, QuerierEntry, QuerierId, Registry, RelayId, SecretKey, Settings,
};

/// A node is known by its port. So many relays make two layers.
pub const QUERIERS: Range<usize> = 0..2;
pub const RELAYS: Range<usize> = 2..8;
pub const AGENTS: Range<usize> = 8..14;
pub const BUDGET: Duration = Duration::from_secs(4);
/// Matches the first three agents.
pub const QUESTION: &str = "n < 3";

pub static REGISTRY: LazyLock<Arc<Registry>> = LazyLock::new(|| {
    let mut registry = Registry::new(key(0).public(), Settings { paths: 2, ..Settings::default() });
    let querier = |port| QuerierEntry { name: format!("q{port}"), address: address(port) };
    registry.queriers = QUERIERS.map(querier).collect();
    for (n, port) in RELAYS.enumerate() {
        registry.add_relay(format!("r{n}"), key(port).public(), address(port));
    }
    let stores = ["s0", "s1"].map(|name| registry.add_store(name.into()));
    for (n, port) in AGENTS.enumerate() {
        registry.add_agent(format!("h{n}"), "west".into(), stores[n % 2], key(port).public());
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
    pub in_flight: VecDeque<Letter>,
    pub delivered: Vec<Letter>,
    pub events: Vec<Event>,
}

#[derive(Clone)]
pub struct Letter {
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
    if QUERIERS.contains(&one) && QUERIERS.contains(&other) {
        return LinkKey(key(0).derive("tallyproof querier notes v1"));
    }
    LinkKey::between(key(one), &key(other).public()).expect("these keys are sound")
}

pub fn address(port: usize) -> SocketAddr {
    ([127, 0, 0, 1], port as u16).into()
}

impl Fleet {
    /// Linked, with one question just asked.
    pub fn asking() -> Self {
        let (now, charts, reader) = (Time::default(), Charts::new(&REGISTRY), Reader::new());
        let querier = |port| {
            let (id, seed) = (QuerierId(port as _), [port as u8; 32]);
            Querier::new(key(0).clone(), id, REGISTRY.clone(), seed, now)
        };
        let relay = |(n, port)| Relay::new(key(port).clone(), charts.of(RelayId(n)), now);
        let agent = |(n, port): (u32, usize)| {
            let credentials = REGISTRY.credentials(key(0), AgentId(n));
            let host = Host::new("h", "s", "west", [("n".into(), n.into())].into_iter().collect());
            Agent::new(key(port).clone(), credentials, host.into(), reader.clone(), n.into(), now)
        };
        let mut fleet = Self {
            queriers: QUERIERS.map(querier).collect(),
            relays: (0..).zip(RELAYS).map(relay).collect(),
            agents: (0..).zip(AGENTS).map(agent).collect(),
            in_flight: VecDeque::new(),
            delivered: Vec::new(),
            events: Vec::new(),
            now,
        };
        while !fleet.agents.iter().all(Agent::is_linked) {
            fleet.step();
        }
        fleet.ask(0);
        fleet
    }

    /// Says whether the querier took the question.
    pub fn ask(&mut self, port: usize) -> bool {
        let mut out = Outbox::default();
        let asked = self.queriers[port].ask(self.now, 0, QUESTION, BUDGET, &mut out);
        self.post(port, &out);
        asked.is_ok()
    }

    pub fn announce(&mut self) {
        let mut out = Outbox::default();
        self.queriers[0].announce(REGISTRY.version, &mut out);
        self.post(0, &out);
    }

    pub fn answers(&self) -> usize {
        self.events.iter().filter(|event| matches!(event, Event::Answered { .. })).count()
    }

    /// Delivers one datagram, or if there is none, moves on to the next timer.
    pub fn step(&mut self) {
        if let Some(letter) = self.in_flight.pop_front() {
            self.deliver(&letter);
            return self.delivered.push(letter);
        }
        let timers = (0..AGENTS.end).filter_map(|port| Some((self.node(port).wake_at()?, port)));
        let (at, port) = timers.min().expect("agents always have a timer");
        self.now = self.now.max(at);
        self.wake(port);
    }

    pub fn deliver(&mut self, Letter { from, to, bytes }: &Letter) {
        let (now, mut out) = (self.now, Outbox::default());
        self.node(*to).receive(now, address(*from), bytes, &mut out);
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
            let (to, bytes) = (datagram.to.port().into(), datagram.bytes.to_vec());
            self.in_flight.extend((to < AGENTS.end).then_some(Letter { from, to, bytes }));
        }
        if let Some(querier) = self.queriers.get_mut(from) {
            self.events.extend(std::iter::from_fn(|| querier.poll()));
        }
    }

    fn node(&mut self, port: usize) -> &mut dyn Node {
        match port {
            _ if QUERIERS.contains(&port) => &mut self.queriers[port],
            _ if RELAYS.contains(&port) => &mut self.relays[port - RELAYS.start],
            _ => &mut self.agents[port - AGENTS.start],
        }
    }
}
