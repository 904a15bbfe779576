//! A whole fleet in memory, on virtual time, over links that lose, repeat and reorder.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::{
    Agent, Datagram, Event, MAX_DATAGRAM_BYTES, Node, Outbox, Querier, Reader, Relay, Time,
    wire::{Down, Frame, Kind, LinkKey, News, Up},
};
use tallyproof_question::Host;
use tallyproof_registry::{
    Charts, QuerierEntry, QuerierId, Registry, RelayId, SecretKey, Settings,
};
use tallyproof_sketch::{Answer, Evidence, Proof, Query};

pub const BUDGET: Duration = Duration::from_millis(4300);
const TICK: Duration = Duration::from_millis(5);
pub const STORES: usize = 12;

type Meddler = Box<dyn FnMut(usize, &mut Outbox)>;

/// A node is known by its port: the querier is 0, then come the relays, then the agents.
pub struct World {
    pub registry: Arc<Registry>,
    pub relays: Vec<Relay>,
    pub agents: Vec<Agent>,
    pub loss: f64,
    pub duplication: f64,
    /// How long each port holds back what it sends.
    pub delay: Box<dyn Fn(usize) -> Duration>,
    /// Sees what each port sends, and may change it.
    pub meddle: Meddler,
    /// Sees each query as it is asked.
    pub on_query: Box<dyn FnMut(&Query)>,
    pub now: Time,
    pub querier: Querier,
    pub proofs: Vec<Proof>,
    /// That of the last answer.
    pub evidence: Option<Evidence>,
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
        Self::with_stores(agents, STORES, relays, paths, seed)
    }

    /// Agent `n` is in store `n % stores`.
    pub fn with_stores(agents: usize, stores: usize, relays: usize, paths: u8, seed: u64) -> Self {
        // As many layers as there are relays for.
        let settings = Settings { paths, max_children: 0, ..Settings::default() };
        let mut registry = Registry::new(key(0).public(), settings);
        registry.queriers.push(QuerierEntry { name: "q1".into(), address: address(0) });
        for n in 0..relays {
            registry.add_relay(format!("r{n}"), key(1 + n).public(), address(1 + n));
        }
        let stores: Vec<_> = (0..stores).map(|n| registry.add_store(format!("s{n}"))).collect();
        let agent_key = |n| key(1 + relays + n);
        for n in 0..agents {
            let store = stores[n % stores.len()];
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
            proofs: Vec::new(),
            evidence: None,
            loss: 0.2,
            duplication: 0.0,
            delay: Box::new(|_| Duration::ZERO),
            meddle: Box::new(|_, _| {}),
            on_query: Box::new(|_| {}),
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
        let first = out.iter().last().unwrap();
        let link = LinkKey::between(&key(0), &key(first.to.port().into()).public()).unwrap();
        if let Some(Down::Wave(wave)) = link.open(Frame::parse(first.bytes).unwrap()) {
            (self.on_query)(&wave.content.query);
        }
        self.send(0, &mut out);
        loop {
            assert!(self.now <= deadline, "no answer within the budget");
            self.tick();
            each_tick(self);
            while let Some(event) = self.querier.poll() {
                match event {
                    Event::Proven(proof) => self.proofs.push(proof),
                    Event::Answered { answer, evidence, .. } => {
                        assert_eq!(evidence.verify(&self.registry).as_ref(), Ok(&answer));
                        self.evidence = Some(evidence);
                        return answer;
                    }
                }
            }
        }
    }

    pub fn wait(&mut self, seconds: u64) {
        let until = self.now + Duration::from_secs(seconds);
        while self.now < until {
            self.tick();
        }
    }

    /// From now on, these relays send nothing.
    pub fn kill(&mut self, relays: Vec<RelayId>) {
        self.silence(move |port| relays.iter().any(|relay| port == 1 + relay.index()));
    }

    /// From now on, the agents whose `n` this picks send nothing.
    pub fn unplug(&mut self, agents: impl Fn(usize) -> bool + 'static) {
        let first = 1 + self.relays.len();
        self.silence(move |port| port.checked_sub(first).is_some_and(&agents));
    }

    fn silence(&mut self, ports: impl Fn(usize) -> bool + 'static) {
        self.meddle = Box::new(move |port, out| {
            if ports(port) {
                out.clear();
            }
        });
    }

    /// From now on, `relay` sends its parents what `edit` makes of its news.
    pub fn corrupt(
        &mut self,
        relay: RelayId,
        mut edit: impl FnMut(News) -> Option<News> + 'static,
    ) {
        let own = 1 + relay.index();
        self.meddle = Box::new(move |port, out| {
            if port != own {
                return;
            }
            for Datagram { to, bytes, copies } in std::mem::take(out).iter() {
                let frame = Frame::parse(bytes).unwrap();
                if frame.kind != Kind::FromChild {
                    out.push(to, bytes, copies);
                    continue;
                }
                let link = LinkKey::between(&key(own), &key(to.port().into()).public()).unwrap();
                let Up { query, news } = link.open(frame).unwrap();
                if let Some(news) = edit(news) {
                    let up = Up { query, news };
                    out.write(to, copies, |buffer| link.write(buffer, frame.kind, frame.id, &up));
                }
            }
        });
    }

    /// Hands `bytes` to the node at port `to` on the next tick, whatever the network's luck.
    pub fn inject(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        self.in_flight.entry(to).or_default().push((self.now, from, bytes));
    }

    pub fn tick(&mut self) {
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
                let due = self.now + (self.delay)(from) + Duration::from_millis(after_ms);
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
