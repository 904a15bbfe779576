//! A collector and real agents, joined by links that lose a fifth of all datagrams, on virtual time.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use serde_json::Value;
use tallyproof_hunts::{
    Answer, Answerer, Ask, Batch, Book, Collector, Compiler, Debtor, HuntId, Limits, Responder,
    Results, Spell, Taken, Terms,
};
use tallyproof_protocol::wire::{Definitions, LinkKey};
use tallyproof_protocol::{Agent, MAX_DATAGRAM_BYTES, Outbox, Time, Topology, addressee};
use tallyproof_question::Host;
use tallyproof_registry::{AgentId, Bytes, QuerierEntry, Registry, SecretKey, direct_address};

const STEP: Duration = Duration::from_millis(5);
const ONE_WAY: Duration = Duration::from_millis(25);
const HOSTS_PER_STORE: usize = 200;
const HEADER_BYTES: usize = 28;

pub struct World {
    pub now: Time,
    pub agents: Vec<(Agent, SecretKey, Responder)>,
    pub hunts: Hunts,
    pub collector: Collector,
    /// By hunt.
    pub batches: Vec<Vec<Vec<u8>>>,
    pub limits: Limits,
    /// Down and up, with headers and copies.
    pub bytes: [usize; 2],
    /// Whether a datagram of this size, to or from this host, gets through.
    pub passes: fn(AgentId, usize) -> bool,
    /// How much longer a datagram to or from this host takes.
    pub delay: fn(AgentId) -> Duration,
    /// Every datagram that the collector has been handed.
    pub replies: Vec<Vec<u8>>,
    querier: SocketAddr,
    in_flight: VecDeque<(Time, Vec<u8>)>,
    compiler: Compiler,
    rng: SmallRng,
}

pub struct Hunts {
    pub topology: Topology,
    pub all: Vec<RefCell<Results>>,
    pub now_s: i64,
    /// For each answer that was taken, when its host was asked.
    pub asked_s: RefCell<Vec<i64>>,
    pub spell: Spell,
}

impl World {
    pub fn new(facts: impl IntoIterator<Item = Value>, seed: u64) -> Self {
        let (fleet, address) = (SecretKey::from_seed([1; 32]), ([192, 0, 2, 1], 7441).into());
        let mut registry = Registry::new(fleet.public(), <_>::default());
        registry.queriers.push(QuerierEntry { name: "q1".into(), address });
        let (mut hosts, mut store) = (Vec::new(), registry.add_store("s".into()));
        for (n, facts) in facts.into_iter().enumerate() {
            if n % HOSTS_PER_STORE == HOSTS_PER_STORE - 1 {
                store = registry.add_store(format!("s{n}"));
            }
            let (name, key) = (format!("h{n}"), SecretKey::generate());
            let host = Host::new(&name, "s", "west", serde_json::from_value(facts).unwrap());
            hosts.push((registry.add_agent(name, "west".into(), store, key.public()), key, host));
        }
        let agent = |(id, key, host): (_, SecretKey, Host)| {
            let (credentials, cache) = (registry.credentials(&fleet, id), <_>::default());
            let agent =
                Agent::new(key.clone(), credentials, host.into(), cache, 0, Time::default());
            (agent, key, Responder::default())
        };
        let agents = hosts.into_iter().map(agent).collect();
        let topology = Topology::new(&fleet, Arc::new(registry), None);
        Self {
            now: Time::default(),
            agents,
            hunts: Hunts {
                topology,
                all: Vec::new(),
                now_s: 6,
                asked_s: <_>::default(),
                spell: Spell::Only(Vec::new()),
            },
            collector: Collector::new(u32::MAX),
            batches: Vec::new(),
            limits: Limits::ONE_HUNT,
            bytes: [0; 2],
            passes: |_, _| true,
            delay: |_| Duration::ZERO,
            replies: Vec::new(),
            querier: direct_address(address).unwrap(),
            in_flight: VecDeque::new(),
            compiler: Compiler::sharing(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn start(&mut self, expression: &str, select: Option<&str>) {
        let (nonce, expression, select) =
            (Bytes(self.rng.random()), expression.into(), select.map(Into::into));
        let terms =
            Terms { nonce, started_s: 0, expression, select, since_s: Some(60), lists: Vec::new() };
        let (tags, hosts) =
            (terms.tags(&Definitions::default()), (0..self.agents.len() as u32).collect());
        self.hunts.all.push(Results::new(terms, tags, <_>::default(), hosts).into());
        self.batches.push(Vec::new());
        self.collector.hurry(self.now);
        self.collector.start_slowly(self.now);
    }

    /// Runs for this long, or until no host is pending.
    pub fn run(&mut self, longest: Duration) {
        for step in 0..longest.div_duration_f64(STEP) as u32 {
            if step % 400 == 0 {
                let owes = |it: &(_, _)| self.hunts.asks(it.0).next().is_some();
                let debtors = self.hunts.topology.registry.members().filter(owes);
                let debtors = debtors.map(|(agent, it)| Debtor {
                    agent,
                    store: it.store,
                    address: self.querier,
                });
                self.collector.set_debtors(&Vec::from_iter(debtors), self.agents.len() as u32);
            }
            self.step();
            if step % 40 == 0 {
                self.save();
            }
            if self.hunts.all.iter().all(|it| it.borrow().pending.is_empty()) {
                return;
            }
        }
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        let mut out = Outbox::default();
        while let Some((_, datagram)) = self.in_flight.pop_front_if(|it| it.0 <= self.now) {
            match addressee(&datagram).map(|it| &mut self.agents[it.index()]) {
                Some((agent, key, responder)) => {
                    let (datagram, sign) =
                        ((self.querier, &datagram[..]), |it: &[u8]| key.sign(it));
                    responder.receive(
                        datagram,
                        Answerer { agent, sign: &sign, is_awaiting: &|fact| fact == "slow" },
                        &mut self.compiler,
                        &mut out,
                    )
                }
                None => {
                    self.collector.receive(self.now, self.replies.push_mut(datagram), &self.hunts)
                }
            };
        }
        self.collector.send(self.now, &self.hunts, &mut out);
        for datagram in out.iter().flat_map(|it| std::iter::repeat_n(it.bytes, it.copies.into())) {
            assert!(datagram.len() <= MAX_DATAGRAM_BYTES, "{} bytes", datagram.len());
            self.bytes[usize::from(addressee(datagram).is_none())] += datagram.len() + HEADER_BYTES;
            let agent = AgentId(tallyproof_protocol::wire::Frame::parse(datagram).unwrap().id);
            if self.rng.random_bool(0.8) && (self.passes)(agent, datagram.len()) {
                let due = self.now + ONE_WAY + (self.delay)(agent);
                let place = self.in_flight.partition_point(|it| it.0 <= due);
                self.in_flight.insert(place, (due, datagram.into()));
            }
        }
    }

    pub fn save(&mut self) {
        for (results, batches) in self.hunts.all.iter_mut().zip(&mut self.batches) {
            while results.get_mut().has_unsaved() {
                let key_of = |agent| self.hunts.topology.registry.agent_key(agent);
                let row =
                    postcard::to_stdvec(&results.get_mut().draft(0, self.limits, key_of)).unwrap();
                results
                    .get_mut()
                    .add(postcard::from_bytes::<Batch>(batches.push_mut(row)).unwrap());
            }
        }
    }
}

impl Book for Hunts {
    fn key(&self, agent: AgentId) -> Option<LinkKey> {
        self.topology.direct_key(agent)
    }

    fn asks(&self, agent: AgentId) -> impl Iterator<Item = (HuntId, Ask)> {
        self.all.iter().map(RefCell::borrow).filter_map(move |it| {
            Some((it.asked_id(), it.ask(agent, self.now_s, self.spell.clone())?))
        })
    }

    fn now_s(&self) -> i64 {
        self.now_s
    }

    fn take(
        &self,
        agent: AgentId,
        _: u32,
        asked_s: i64,
        Answer { hunt, outcome }: Answer,
    ) -> Taken {
        self.asked_s.borrow_mut().push(asked_s);
        let results = self.all.iter().find(|it| it.borrow().asked_id() == hunt).unwrap();
        results.borrow_mut().take(agent, outcome, <_>::default())
    }
}
