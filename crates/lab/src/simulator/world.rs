//! A whole fleet on virtual time.
//!
//! No datagram arrives sooner than the links' delay, so each thread can run its nodes for that
//! long without hearing from the others. The same seed and number of threads give the same run.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
    time::Duration,
};

use tallyproof_protocol::{Event, Health, Outbox, Querier, Time};
use tallyproof_registry::{Charts, QuerierId, RelayId};
use tallyproof_sketch::{Answer, Evidence, Proof, QueryId};

use super::{
    blueprint::{Blueprint, NodeId},
    body::Body,
    change::Change,
    post::Parcel,
    shard::{Cost, Shard, State, time},
};

/// What the querier's service allows a query, of the 5 s that an answer may take.
pub const BUDGET: Duration = Duration::from_millis(4300);

/// Agents that have not linked by now are on links too bad to wait for.
const LONGEST_START: Duration = Duration::from_secs(60);

thread_local! {
    /// Agents cannot move between threads, so each shard stays with the thread that made it.
    static SHARD: RefCell<Option<Shard>> = const { RefCell::new(None) };
}

pub struct World<'a> {
    pub plan: &'a Blueprint,
    /// Each agent's fact at present.
    pub lots: Vec<u32>,
    /// Answers that nobody has taken yet, and when each was given.
    pub replies: Vec<(Time, Answer, Evidence)>,
    pub tickets: BTreeMap<QueryId, tallyproof_protocol::Ticket>,
    /// Stands in for the ledger: what one querier proves, the others learn a step later.
    pub quarantine: BTreeMap<RelayId, Proof>,
    quarantine_epoch: u64,
    now_ms: u64,
    in_flight: Vec<Mutex<Vec<Parcel>>>,
}

impl<'a> World<'a> {
    /// Starts the fleet, waits for its agents to link, and hands it to `script`.
    pub fn run<R: Send>(
        plan: &'a Blueprint,
        threads: usize,
        script: impl FnOnce(&mut Self) -> R + Send,
    ) -> R {
        // A panic prints the name of its thread, and so the seed to replay.
        let name = format!("seed {}", plan.seed.0);
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(threads)
            .thread_name(move |_| name.clone())
            .build();
        pool.expect("threads can be started").install(|| {
            let mut world = Self::start(plan, threads);
            while world.now() < LONGEST_START.into() && !world.is_linked() {
                world.wait(Duration::from_millis(500));
            }
            let result = script(&mut world);
            rayon::broadcast(|_| drop(SHARD.take()));
            result
        })
    }

    pub fn now(&self) -> Time {
        time(self.now_ms)
    }

    /// `None` if the querier is not running, or refuses.
    pub fn ask(
        &mut self,
        querier: QuerierId,
        expression: &str,
    ) -> Option<tallyproof_protocol::Ticket> {
        let (now, unix_ms) = (self.now(), self.now_ms);
        self.at_querier(querier, |it, _| it.ask(now, unix_ms, expression, BUDGET).ok())?
    }

    pub fn health(&self, querier: QuerierId) -> Option<Health> {
        self.at_querier(querier, |it, _| it.health())
    }

    pub fn wait(&mut self, span: Duration) {
        let until = self.now() + span;
        while self.now() < until {
            self.step((until - self.now()).as_micros().div_ceil(1000) as u64);
        }
    }

    pub fn change(&mut self, nodes: &[NodeId], change: Change) {
        let (plan, now_ms, lots) = (self.plan, self.now_ms, &self.lots);
        let lot = |node| if let NodeId::Agent(agent) = node { lots[agent.index()] } else { 0 };
        each(|shard| nodes.iter().for_each(|&it| shard.change(plan, now_ms, it, change, lot(it))));
        for &node in nodes {
            match (node, change) {
                (NodeId::Agent(agent), Change::Lot(lot)) => self.lots[agent.index()] = lot,
                (NodeId::Querier(_), _) => self.publish_quarantine(),
                _ => {}
            }
        }
    }

    /// These queriers and relays reach each other and no other node. An empty list mends that.
    pub fn isolate(&mut self, island: &[NodeId]) {
        each(|shard| {
            shard.sides.fill(0);
            island.iter().for_each(|&node| shard.sides[self.plan.position(node)] = 1);
        });
    }

    pub fn lift_quarantine(&mut self) {
        self.quarantine.clear();
        self.quarantine_epoch += 1;
        self.publish_quarantine();
    }

    /// What each querier and relay has used since the last call, by position.
    pub fn take_costs(&mut self) -> Vec<Cost> {
        let by_shard = each(|shard| shard.costs.iter_mut().map(std::mem::take).collect::<Vec<_>>());
        let shards = by_shard.len();
        (0..self.plan.servers()).map(|at| by_shard[at % shards][at / shards]).collect()
    }

    /// Whose reports have reached whom since the last call, by position.
    pub fn take_reports(&self) -> BTreeSet<(usize, usize)> {
        each(|shard| std::mem::take(&mut shard.reports)).into_iter().flatten().collect()
    }

    /// How often a node would have made its driver spin.
    pub fn spins(&self) -> u64 {
        each(|shard| shard.spins).into_iter().sum()
    }

    fn start(plan: &'a Blueprint, threads: usize) -> Self {
        let charts = Charts::new(&plan.registry);
        rayon::broadcast(|thread| {
            let mut shard = Shard::new(plan, thread.index(), threads);
            for node in plan.nodes().skip(thread.index()).step_by(threads) {
                let (lot, relay) = match node {
                    NodeId::Agent(agent) => (plan.lots[agent.index()], None),
                    NodeId::Relay(relay) => (0, Some(relay)),
                    NodeId::Querier(_) => (0, None),
                };
                let chart = || charts.of(relay.expect("only a relay needs a chart"));
                shard.seat(shard.start(plan, 0, node, lot, chart));
            }
            SHARD.set(Some(shard));
        });
        Self {
            plan,
            lots: plan.lots.clone(),
            replies: Vec::new(),
            tickets: BTreeMap::new(),
            quarantine: BTreeMap::new(),
            quarantine_epoch: 0,
            now_ms: 0,
            in_flight: (0..threads).map(|_| Mutex::default()).collect(),
        }
    }

    fn is_linked(&self) -> bool {
        let is_linked =
            |body: &Body| !matches!(body, Body::Agent(agent) if !agent.shipped.is_linked());
        each(|shard| shard.slots.iter().all(|slot| is_linked(&slot.body)))
            .into_iter()
            .all(|all| all)
    }

    fn step(&mut self, most_ms: u64) {
        let span_ms = self.now_ms..self.now_ms + most_ms.min(self.plan.weather.delay_ms.into());
        let results = each(|shard| {
            let mut parcels = self.in_flight[shard.index].lock().expect("no thread has panicked");
            parcels.drain(..).for_each(|parcel| shard.post.accept(parcel));
            span_ms.clone().for_each(|now_ms| shard.tick(now_ms));
            (shard.post.collect(), std::mem::take(&mut shard.events))
        });
        self.now_ms = span_ms.end;

        let quarantined = self.quarantine.len();
        for (parcels, events) in results {
            for (to, parcel) in self.in_flight.iter_mut().zip(parcels) {
                to.get_mut().expect("no thread has panicked").push(parcel);
            }
            for (at, event) in events {
                match event {
                    Event::Refused(_) | Event::BackOn(..) => {}
                    Event::Collected(ticket, collected) => {
                        let (answer, evidence) = collected.conclude();
                        self.tickets.insert(answer.id, ticket);
                        self.replies.push((at, answer, evidence));
                    }
                    Event::Proven(proof) => {
                        self.quarantine.entry(proof.relay()).or_insert(proof);
                    }
                }
            }
        }
        if self.quarantine.len() > quarantined {
            self.quarantine_epoch += 1;
            self.publish_quarantine();
        }
    }

    fn publish_quarantine(&self) {
        let proofs = || self.quarantine.values().cloned().collect();
        for querier in (0..self.plan.registry.queriers.len() as u8).map(QuerierId) {
            self.at_querier(querier, |it, _| it.set_quarantine(proofs()));
        }
    }

    fn at_querier<R: Send>(
        &self,
        querier: QuerierId,
        action: impl Fn(&mut Querier, &mut Outbox) -> R + Sync,
    ) -> Option<R> {
        let results = each(|shard| {
            let at = shard.find(querier.index())?;
            matches!(shard.slots[at].state, State::Running).then_some(())?;
            shard.act(self.now_ms, at, |body, out| match body {
                Body::Querier(querier) => Some(action(querier, out)),
                _ => None,
            })
        });
        results.into_iter().flatten().next()
    }
}

/// Runs `action` on every shard at once, and returns the results in order.
fn each<R: Send>(action: impl Fn(&mut Shard) -> R + Sync) -> Vec<R> {
    rayon::broadcast(|_| {
        SHARD.with_borrow_mut(|shard| action(shard.as_mut().expect("it is running")))
    })
}
