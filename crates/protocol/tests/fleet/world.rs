//! A whole fleet in memory, on virtual time, over links that lose, repeat and reorder.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::{
    Agent, Event, MAX_DATAGRAM_BYTES, Node, Outbox, Querier, Reader, Relay, Time,
};
use tallyproof_question::Host;
use tallyproof_registry::{Charts, QuerierEntry, QuerierId, Registry, SecretKey, Settings};
use tallyproof_sketch::Answer;

pub const BUDGET: Duration = Duration::from_millis(4300);
const TICK: Duration = Duration::from_millis(5);
const STORES: usize = 12;

type Meddler = Box<dyn FnMut(usize, &mut Outbox)>;

/// A node is known by its port: the querier is 0, then come the relays, then the agents.
pub struct World {
    pub registry: Arc<Registry>,
    pub relays: Vec<Relay>,
    pub agents: Vec<Agent>,
    pub loss: f64,
    pub duplication: f64,
    /// Sees what each port sends, and may change it.
    pub meddle: Meddler,
    pub now: Time,
    querier: Querier,
    in_flight: BTreeMap<usize, Vec<(Time, usize, Vec<u8>)>>,
    rng: StdRng,
}

pub fn key(port: usize) -> SecretKey {
    SecretKey::from_seed(blake3::hash(&port.to_be_bytes()).into())
}

pub fn address(port: usize) -> SocketAddr {
    ([127, 0, 0, 1], port as u16).into()
}

/// A host whose one fact is `n`.
pub fn host(n: usize) -> Arc<Host> {
    Arc::new(Host::new("h", "s", "west", [("n".into(), n.into())].into_iter().collect()))
}

impl World {
    /// The seed decides the network's luck, and not the query IDs.
    pub fn new(agents: usize, relays: usize, paths: u8, seed: u64) -> Self {
        let mut registry =
            Registry::new(key(0).public(), Settings { paths, ..Settings::default() });
        registry.queriers.push(QuerierEntry { name: "q1".into(), address: address(0) });
        for n in 0..relays {
            registry.add_relay(format!("r{n}"), key(1 + n).public(), address(1 + n));
        }
        let stores: Vec<_> = (0..STORES).map(|n| registry.add_store(format!("s{n}"))).collect();
        let agent_key = |n| key(1 + relays + n);
        for n in 0..agents {
            let store = stores[n % STORES];
            registry.add_agent(format!("h{n}"), "west".into(), store, agent_key(n).public());
        }
        registry.lay_paths();

        let (registry, now, reader) = (Arc::new(registry), Time::default(), Reader::new());
        let charts = Charts::new(&registry);
        let relays = registry.serving().map(|(id, _)| id);
        let agents = registry.members().map(|(id, _)| {
            let (n, credentials) = (id.index(), registry.credentials(&key(0), id));
            Agent::new(agent_key(n), credentials, host(n), reader.clone(), n as u64, now)
        });
        let mut world = Self {
            relays: relays.map(|id| Relay::new(key(1 + id.index()), charts.of(id), now)).collect(),
            agents: agents.collect(),
            querier: Querier::new(key(0), QuerierId(0), registry.clone(), [1; 32], now),
            registry: registry.clone(),
            loss: 0.2,
            duplication: 0.0,
            meddle: Box::new(|_, _| {}),
            now,
            in_flight: BTreeMap::new(),
            rng: StdRng::seed_from_u64(seed),
        };
        while !world.agents.iter().all(Agent::is_linked) {
            world.tick();
        }
        world
    }

    /// Asks, and returns an answer that came in time and that its evidence bears out.
    pub fn ask(&mut self, expression: &str) -> Answer {
        self.ask_while(expression, |_| {})
    }

    pub fn ask_while(&mut self, expression: &str, mut each_tick: impl FnMut(&mut Self)) -> Answer {
        let (mut out, deadline) = (Outbox::default(), self.now + BUDGET);
        self.querier.ask(self.now, 0, expression, BUDGET, &mut out).unwrap();
        self.send(0, &mut out);
        loop {
            assert!(self.now < deadline, "no answer within the budget");
            self.tick();
            each_tick(self);
            while let Some(event) = self.querier.poll() {
                if let Event::Answered { answer, evidence, .. } = event {
                    assert_eq!(evidence.verify(&self.registry).as_ref(), Ok(&answer));
                    return answer;
                }
            }
        }
    }

    fn tick(&mut self) {
        self.now = self.now + TICK;
        let (now, relays, mut out) = (self.now, self.relays.len(), Outbox::default());
        for port in 0..=relays + self.agents.len() {
            let node: &mut dyn Node = match port {
                0 => &mut self.querier,
                _ if port <= relays => &mut self.relays[port - 1],
                _ => &mut self.agents[port - 1 - relays],
            };
            let inbox = self.in_flight.entry(port).or_default();
            for (_, from, bytes) in inbox.extract_if(.., |(due, ..)| *due <= now) {
                node.receive(now, address(from), &bytes, &mut out);
            }
            if node.wake_at().is_some_and(|at| at <= now) {
                node.wake(now, &mut out);
                assert!(node.wake_at().is_none_or(|at| at > now), "a driver would spin");
            }
            self.send(port, &mut out);
        }
    }

    fn send(&mut self, from: usize, out: &mut Outbox) {
        (self.meddle)(from, out);
        for datagram in out.iter() {
            assert!(datagram.bytes.len() <= MAX_DATAGRAM_BYTES);
            let inbox = self.in_flight.entry(datagram.to.port().into()).or_default();
            let mut arrive = |after_ms| {
                let due = self.now + Duration::from_millis(after_ms);
                inbox.push((due, from, datagram.bytes.to_vec()));
            };
            for _ in 0..datagram.copies {
                if !self.rng.random_bool(self.loss) {
                    arrive(self.rng.random_range(20..30));
                }
                if self.rng.random_bool(self.duplication) {
                    // Late enough, sometimes, to land in the next query.
                    arrive(self.rng.random_range(0..3000));
                }
            }
        }
        out.clear();
    }
}
