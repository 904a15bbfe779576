//! A whole fleet in memory, on virtual time, over links that lose, repeat and reorder.

use std::{
    cell::Cell,
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    ops::Range,
    panic::{RefUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::{
    Agent, Dated, Event, Late, MAX_DATAGRAM_BYTES, Node, Outbox, Prompt, Querier, Relay, Subnet,
    SweepCache, Ticket, Time, Topology,
    wire::{self, Down, Frame, SignedSweep, is_on_uplink},
};
use tallyproof_question::Host;
use tallyproof_registry::{
    AgentId, Credentials, Edit, QuerierEntry, QuerierId, Registry, RelayId, RelayViews, SecretKey,
    Settings, direct_address, meter::remember_own_signatures,
};
use tallyproof_sketch::{Answer, AskOptions, Evidence, Proof, Status};

use crate::interception::{Meddler, Sent};

pub const BUDGET: Duration = Duration::from_millis(3900);
pub const STORES: usize = 12;
pub const BROADCAST: usize = u16::MAX as usize;
/// Another IP address tells the port of its direct path from the node that has that number.
const QUERIER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2)), 0);
const TICK: Duration = Duration::from_millis(1);

/// A node is known by its port: the querier is 0, then come the relays, then the agents.
pub struct World {
    pub registry: Arc<Registry>,
    pub querier: Querier,
    pub relays: Vec<Relay>,
    pub agents: Vec<Agent>,
    pub loss: f64,
    pub duplication: f64,
    /// How long each port holds back what it sends.
    pub delay: Box<dyn Fn(usize) -> Duration>,
    /// Decides how long a datagram queues, or with `None` that the queue has no room for it.
    pub queue: Box<dyn FnMut(Sent<'_>) -> Option<Duration>>,
    /// Each meddler in turn sees every datagram that is sent, and may change it.
    pub meddlers: Vec<Meddler>,
    pub now: Time,
    /// The querier's thread is so busy that it reads and wakes only this often.
    pub querier_turn: Duration,
    unread: Vec<(Time, SocketAddr, Vec<u8>)>,
    /// Every sweep so far.
    pub sweeps: Vec<SignedSweep>,
    pub proofs: Vec<Proof>,
    pub back_on: Vec<AgentId>,
    pub late: Vec<Late>,
    /// Until [`Self::open_direct_paths`], a firewall blocks the path with no relay.
    has_direct_path: bool,
    /// The evidence of the last answer.
    pub evidence: Option<Evidence>,
    /// `None` stands for a refusal.
    pub replies: BTreeMap<Ticket, Option<Answer>>,
    /// By port, the segment that each agent is really on.
    pub segments: BTreeMap<usize, u32>,
    in_flight: BTreeMap<Time, Vec<(usize, usize, Vec<u8>)>>,
    term: u64,
    cache: SweepCache,
    /// The hosts whose datagrams reach the querier by tunnels.
    pub tunnelled: std::collections::BTreeSet<usize>,
    pub tunnel_need: wire::Need,
    rng: StdRng,
}

pub fn key(port: usize) -> SecretKey {
    SecretKey::from_seed(blake3::hash(&port.to_be_bytes()).into())
}

pub fn address(port: usize) -> SocketAddr {
    ([127, 0, 0, 1], port as u16).into()
}

pub fn port(relay: RelayId) -> usize {
    1 + relay.index()
}

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// `RESEED=1`, `2` and so on draw every test's losses afresh, which shows whether it passes by luck.
fn reseed() -> u64 {
    std::env::var("RESEED").map_or(0, |it| it.parse().expect("RESEED is a number"))
}

/// Adds the ports of the nodes that want to be woken by now.
fn add_due(nodes: &[impl Node], first_port: usize, now: Time, due: &mut Vec<usize>) {
    for (at, node) in nodes.iter().enumerate() {
        if node.wake_at().is_some_and(|it| it.micros <= now.micros) {
            due.push(first_port + at);
        }
    }
}

/// For an outcome that chance now and then spoils: `scene` must not panic on `first`, nor on
/// at least `needed` of the `of` seeds that count up from it. It stops once enough have passed.
/// If `needed` is less than `of`, a twin that is expected to fail demands every seed.
#[track_caller]
pub fn on_most_seeds((needed, of): (u64, u64), first: u64, scene: impl Fn(u64) + RefUnwindSafe) {
    // `SEEDS=100` plays that many, and fails with the rate.
    if let Ok(seeds) = std::env::var("SEEDS") {
        let seeds = first..first + seeds.parse::<u64>().expect("SEEDS is a number");
        let failed =
            Vec::from_iter(seeds.clone().filter(|&it| catch_unwind(|| scene(it)).is_err()));
        panic!("of the seeds {seeds:?}, {} failed: {failed:?}", failed.len());
    }
    let (mut passed, mut failed) = (0, Vec::new());
    for seed in first..first + of {
        match catch_unwind(|| scene(seed)) {
            Ok(()) => passed += 1,
            Err(_) => failed.push(seed),
        }
        assert!(!BROKE_A_PROMISE.get(), "seed {seed} broke what must hold on every seed");
        assert!(!failed.contains(&first), "the first seed failed");
        assert!(failed.len() as u64 <= of - needed, "seeds {failed:?} failed, of {of}");
        if passed == needed {
            return;
        }
    }
}

thread_local! {
    static BROKE_A_PROMISE: Cell<bool> = const { Cell::new(false) };
}

/// Runs checks of safety. If one panics, [`on_most_seeds`] does not put that down to chance.
pub fn on_every_seed<T>(checks: impl FnOnce() -> T) -> T {
    let before = BROKE_A_PROMISE.replace(true);
    let result = checks();
    BROKE_A_PROMISE.set(before);
    result
}

#[track_caller]
pub fn assert_exactly(answer: &Answer, count: u64) {
    let found = (answer.status, answer.count, answer.exact);
    assert_eq!(found, (Status::Verified, Some(count), true), "{:?}", answer.reason);
}

impl World {
    /// The seed determines the network's losses and delays, but not the first query's ID.
    pub fn new(agents: usize, relays: usize, paths: u8, seed: u64) -> Self {
        Self::with_stores(agents, STORES, relays, paths, seed)
    }

    /// Agent `n` is host `h{n}` in store `s{n % stores}`, and its one fact is `n`. None is on a LAN.
    pub fn with_stores(agents: usize, stores: usize, relays: usize, paths: u8, seed: u64) -> Self {
        remember_own_signatures();
        // `max_children: 0` gives three layers whenever there are enough relays.
        let settings = Settings { paths, max_children: 0, ..Settings::default() };
        let mut registry = Registry::new(key(0).public(), settings);
        registry.queriers.push(QuerierEntry { name: "q1".into(), address: QUERIER });
        for n in 0..relays {
            registry.add_relay(format!("r{n}"), key(1 + n).public(), address(1 + n));
        }
        let stores: Vec<_> = (0..stores).map(|n| registry.add_store(format!("s{n}"))).collect();
        for n in 0..agents {
            let (store, key) = (stores[n % stores.len()], key(1 + relays + n).public());
            registry.add_agent(format!("h{n}"), "west".into(), store, key);
        }
        registry.lay_paths();

        let (registry, now) = (Arc::new(registry), Time::default());
        let views = RelayViews::new(&registry);
        let relay = |(id, _)| Relay::new(key(port(id)), views.of(id), 0);
        let topology = Topology::new(&key(0), registry.clone(), None);
        let mut world = Self {
            querier: Querier::new(QuerierId(0), topology.into(), [1; 32]),
            relays: registry.serving().map(relay).collect(),
            agents: Vec::new(),
            registry: registry.clone(),
            loss: 0.2,
            duplication: 0.0,
            delay: Box::new(|_| Duration::ZERO),
            queue: Box::new(|_| Some(Duration::ZERO)),
            meddlers: Vec::new(),
            now,
            querier_turn: TICK,
            unread: Vec::new(),
            sweeps: Vec::new(),
            proofs: Vec::new(),
            back_on: Vec::new(),
            late: Vec::new(),
            tunnelled: <_>::default(),
            tunnel_need: wire::Need::OnlyWay,
            has_direct_path: false,
            evidence: None,
            replies: BTreeMap::new(),
            segments: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            term: 0,
            cache: SweepCache::default(),
            rng: StdRng::seed_from_u64(seed + 1000 * reseed()),
        };
        world.start_new_agents();
        world
    }

    /// For a test's own draws, which `RESEED` then changes too.
    pub fn fork_rng(&mut self) -> StdRng {
        StdRng::from_rng(&mut self.rng)
    }

    pub fn agent_port(&self, n: usize) -> usize {
        1 + self.relays.len() + n
    }

    pub fn relay_ports(&self) -> Range<usize> {
        1..self.agent_port(0)
    }

    pub fn store_relays(&self, store: usize) -> Vec<RelayId> {
        self.registry.stores[store].relays.clone()
    }

    /// Makes a new version of the registry, gives it to every node, and starts the new agents.
    pub fn amend(&mut self, edits: &[Edit]) {
        let amendment = self.registry.amendment(edits);
        Arc::make_mut(&mut self.registry).amend(amendment);
        self.querier.set_topology(Topology::new(&key(0), self.registry.clone(), None).into());
        let views = RelayViews::new(&self.registry);
        (0..).zip(&mut self.relays).for_each(|(id, relay)| relay.update(views.of(RelayId(id))));
        for (agent, entry) in self.agents.iter_mut().zip(&self.registry.agents) {
            let store_config = self.registry.store_config(entry.store);
            agent.update(Credentials { store_config, ..agent.credentials().clone() });
        }
        self.start_new_agents();
    }

    /// It leads in a new term.
    pub fn restart_querier(&mut self, seed: u8) {
        let topology = Topology::new(&key(0), self.registry.clone(), None);
        self.querier = Querier::new(QuerierId(0), topology.into(), [seed; 32]);
        self.term += 1;
        self.querier.set_term(self.term);
    }

    /// Another querier takes the lead, with what followers copy from their leader.
    pub fn hand_over(&mut self, seed: u8) {
        let pace = self.querier.pace();
        self.restart_querier(seed);
        self.querier.set_pace(pace);
    }

    /// They keep only what they save: their agents' addresses.
    pub fn restart_relays(&mut self) {
        for relay in &mut self.relays {
            let (view, contacts) = (relay.view().clone(), relay.contacts());
            *relay = Relay::new(key(port(view.relay)), view, self.now.micros);
            relay.restore(contacts);
        }
    }

    /// Agent `n` as it is when it starts with an empty disk.
    pub fn new_agent(&self, n: usize) -> Agent {
        let credentials = self.registry.credentials(&key(0), AgentId(n as u32));
        let (key, cache) = (key(self.agent_port(n)), self.cache.clone());
        Agent::new(key, credentials, self.host(n, n), cache, n as u64, self.now)
    }

    pub fn set_fact(&mut self, agents: Range<usize>, fact: usize) {
        for n in agents {
            let host = self.host(n, fact);
            self.agents[n].set_host(host);
        }
    }

    /// Moves an agent to a segment, which must not be one that another store uses.
    pub fn plug(&mut self, n: usize, id: u32) {
        let network = "127.0.0.0/8".parse().unwrap();
        self.agents[n]
            .set_subnet(self.now, Some(Subnet { id, network, broadcast: address(BROADCAST) }));
        self.segments.insert(self.agent_port(n), id);
    }

    pub fn switch_off(&mut self, agents: impl Iterator<Item = u32>) {
        self.querier.set_switched_off(Arc::new(agents.map(AgentId).collect()));
    }

    /// Ends the firewall's block, and waits until every host has knocked.
    pub fn open_direct_paths(&mut self) {
        self.has_direct_path = true;
        let is_open = |world: &Self, n| world.querier.direct_path(world.now, AgentId(n)).is_open();
        while !(0..self.agents.len() as u32).all(|n| is_open(self, n)) {
            self.wait(5);
        }
    }

    /// Has the querier sweep the fleet when nobody asks.
    pub fn watch(&mut self) {
        self.querier.set_watching(self.now, self.now.micros / 1000, true);
    }

    /// Asks, and checks that the answer came in time and that its evidence verifies.
    pub fn ask(&mut self, expression: &str) -> Answer {
        self.ask_while(expression, |_| {})
    }

    pub fn ask_while(&mut self, expression: &str, each_tick: impl FnMut(&mut Self)) -> Answer {
        let ticket = self.submit(expression).unwrap();
        self.answer(ticket, each_tick)
    }

    pub fn ask_by(&mut self, expression: &str, group_by: &str) -> Answer {
        self.put(Prompt::new(expression, AskOptions::grouped_by(Some(group_by.into()))))
    }

    pub fn put(&mut self, prompt: Prompt) -> Answer {
        let ticket = self.submit_prompt(prompt, BUDGET).unwrap();
        self.answer(ticket, |_| {})
    }

    pub fn answer(&mut self, ticket: Ticket, mut each_tick: impl FnMut(&mut Self)) -> Answer {
        let deadline = self.now + BUDGET;
        while !self.replies.contains_key(&ticket) {
            on_every_seed(|| assert!(self.now < deadline, "no answer within the budget"));
            self.tick();
            each_tick(self);
        }
        self.replies.remove(&ticket).flatten().expect("the question was refused")
    }

    /// Asks, checks that the count is exactly `count`, and returns how long the answer took.
    #[track_caller]
    pub fn time(&mut self, expression: &str, count: u64) -> Duration {
        let asked_at = self.now;
        assert_exactly(&self.ask(expression), count);
        self.now - asked_at
    }

    /// Asks enough for the querier to have measured the links, and lets the last replies arrive.
    pub fn warm_up(&mut self) {
        (0..16).for_each(|_| assert_exactly(&self.ask("n < 0"), 0));
        self.wait(2);
    }

    /// Asks without waiting. The answer will be among `replies`.
    pub fn submit(&mut self, expression: &str) -> Option<Ticket> {
        self.submit_within(expression, BUDGET)
    }

    pub fn submit_within(&mut self, expression: &str, budget: Duration) -> Option<Ticket> {
        self.submit_prompt(expression.into(), budget)
    }

    pub fn submit_prompt(&mut self, prompt: Prompt, budget: Duration) -> Option<Ticket> {
        self.querier.put(self.now, self.now.micros / 1000, prompt, budget).ok()
    }

    pub fn wait(&mut self, seconds: u64) {
        self.pass(Duration::from_secs(seconds));
    }

    pub fn pass(&mut self, time: Duration) {
        (0..time.as_millis()).for_each(|_| self.tick());
    }

    /// Delivers `bytes` to the node at port `to` on the next tick, with no loss.
    pub fn inject(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        self.in_flight.entry(self.now + TICK).or_default().push((from, to, bytes));
    }

    pub fn tick(&mut self) {
        on_every_seed(|| self.run_nodes());
    }

    fn run_nodes(&mut self) {
        self.now = self.now + TICK;
        let (now, mut out, ports) =
            (self.now, Outbox::default(), self.agent_port(self.agents.len()));
        for (from, to, bytes) in self.in_flight.remove(&now).unwrap_or_default() {
            if to < ports {
                let direct = direct_address(QUERIER).filter(|_| from == 0 && is_on_uplink(&bytes));
                let host = from.checked_sub(self.agent_port(0)).filter(|_| to == 0);
                let host = host.filter(|it| self.tunnelled.contains(it));
                let direct = direct
                    .or(host.map(|n| wire::tunnel_address(AgentId(n as u32), self.tunnel_need)));
                if to == 0 && self.querier_turn > TICK {
                    self.unread.push((now, direct.unwrap_or(address(from)), bytes));
                    continue;
                }
                self.node(to).receive(now, direct.unwrap_or(address(from)), &bytes, &mut out);
                self.send(to, &mut out);
            }
        }
        let mut due = Vec::new();
        if self.querier_turn == TICK {
            add_due(std::slice::from_ref(&self.querier), 0, now, &mut due);
        } else if now.micros.is_multiple_of(self.querier_turn.as_micros() as u64) {
            for (came_at, from, bytes) in std::mem::take(&mut self.unread) {
                self.querier.receive_dated(Dated { came_at, now }, from, &bytes, &mut out);
            }
            self.querier.wake(now, &mut out);
            self.querier.note_sent(now);
            self.send(0, &mut out);
        }
        add_due(&self.relays, 1, now, &mut due);
        add_due(&self.agents, self.agent_port(0), now, &mut due);
        for port in due {
            let node = self.node(port);
            node.wake(now, &mut out);
            assert!(node.wake_at().is_none_or(|at| at > now), "a driver would spin");
            self.send(port, &mut out);
        }
        while let Some(event) = self.querier.poll() {
            match event {
                Event::Proven(proof) => self.proofs.push(proof),
                Event::BackOn(_, agents) => self.back_on.extend(agents),
                Event::Late(late) => self.late.push(*late),
                Event::Refused(ticket) => assert!(self.replies.insert(ticket, None).is_none()),
                Event::Collected(ticket, collected) => {
                    let warnings = [collected.warn_of_impostors(), collected.warn_of_old_agents()];
                    let (mut answer, evidence) = collected.conclude();
                    assert_eq!(evidence.verify(&self.registry).as_ref(), Ok(&answer));
                    answer.warn(warnings.into_iter().flatten());
                    assert!(self.replies.insert(ticket, Some(answer)).is_none());
                    self.evidence = Some(evidence);
                }
            }
        }
    }

    fn host(&self, n: usize, fact: usize) -> Arc<Host> {
        let entry = &self.registry.agents[n];
        let (store, facts) =
            (&self.registry.stores[entry.store.index()].name, [("n".into(), fact.into())]);
        Arc::new(Host::new(&entry.host, store, &entry.region, facts.into_iter().collect()))
    }

    fn start_new_agents(&mut self) {
        let first = self.agents.len();
        (first..self.registry.agents.len()).for_each(|n| self.agents.push(self.new_agent(n)));
        while !self.agents[first..].iter().all(|it| it.is_linked() || self.relays.is_empty()) {
            self.pass(ms(50));
        }
    }

    fn node(&mut self, port: usize) -> &mut dyn Node {
        match port.checked_sub(self.agent_port(0)) {
            Some(n) => &mut self.agents[n],
            None if port == 0 => &mut self.querier,
            None => &mut self.relays[port - 1],
        }
    }

    pub fn send(&mut self, from: usize, out: &mut Outbox) {
        if from == 0 && !self.tunnelled.is_empty() {
            for it in std::mem::take(out).iter() {
                let host = wire::tunnel_owner(it.to).map(|it| address(self.agent_port(it.index())));
                out.push(host.unwrap_or(it.to), it.bytes, it.copies);
            }
        }
        let is_direct = |to| Some(to) == direct_address(QUERIER);
        if out.iter().any(|it| is_direct(it.to)) {
            for it in
                std::mem::take(out).iter().filter(|it| self.has_direct_path || !is_direct(it.to))
            {
                out.push(if is_direct(it.to) { address(0) } else { it.to }, it.bytes, it.copies);
            }
        }
        for frame in out.iter().filter(|_| from == 0).filter_map(|it| Frame::parse(it.bytes)) {
            if let Some(Down::Orders { sweep, .. }) = frame.peek()
                && self.sweeps.iter().rev().all(|known| known.id() != sweep)
            {
                self.sweeps.extend(SignedSweep::parse(sweep, frame.sweep));
            }
        }
        for meddler in &mut self.meddlers {
            for datagram in std::mem::take(out).iter() {
                meddler(Sent { now: self.now, from, datagram, sweeps: &self.sweeps }, out);
            }
        }
        for datagram in std::mem::take(out).iter() {
            assert!(datagram.bytes.len() <= MAX_DATAGRAM_BYTES);
            let (to, segment) = (datagram.to.port().into(), self.segments.get(&from));
            let (receivers, delay_ms) = if from.min(to) < self.agent_port(0) {
                (vec![to], 20..30)
            } else {
                let beside =
                    self.segments.iter().filter(|&(&it, on)| it != from && Some(on) == segment);
                (
                    beside.map(|(&it, _)| it).filter(|&it| to == BROADCAST || to == it).collect(),
                    1..2,
                )
            };
            for to in receivers.repeat(datagram.copies.into()) {
                let sent = Sent { now: self.now, from, datagram, sweeps: &self.sweeps };
                let Some(queued) = (self.queue)(sent) else { continue };
                let copy = (!self.rng.random_bool(self.loss)).then(|| delay_ms.clone());
                // A duplicate can be up to 3 s late, so that some arrive during the next query.
                let duplicate = self.rng.random_bool(self.duplication).then_some(1..3000);
                for delay_ms in copy.into_iter().chain(duplicate) {
                    let due = self.now
                        + queued
                        + (self.delay)(from)
                        + ms(self.rng.random_range(delay_ms));
                    self.in_flight.entry(due).or_default().push((
                        from,
                        to,
                        datagram.bytes.to_vec(),
                    ));
                }
            }
        }
    }
}
