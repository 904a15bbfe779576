use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use tallyproof_registry::{AgentId, Chart, QuerierId, SecretKey};
use tallyproof_sketch::{QueryId, SignedQuery};

use crate::{
    Node, Outbox, Time,
    canvass::Canvass,
    gather::Gather,
    retry::Retry,
    upload::Upload,
    wire::{self, Links, Message, Peer},
};

const MAX_RUNNING: usize = 512;
const MAX_ENDED: usize = 1024;

/// Passes a query down, merges what comes back, and then reports to whoever asked.
pub struct Relay {
    key: SecretKey,
    chart: Chart,
    links: Links,
    rng: StdRng,
    running: BTreeMap<QueryId, Run>,
    /// So that a late or replayed query is not put to the fleet a second time.
    ended: VecDeque<QueryId>,
}

struct Run {
    ends_at: Time,
    stage: Stage,
}

enum Stage {
    Collecting(Box<Collection>),
    Reporting(Upload),
}

struct Collection {
    parents: BTreeSet<Peer>,
    gather: Gather,
    canvass: Canvass,
    retry: Retry,
    deadline: Time,
}

impl Relay {
    pub fn new(key: SecretKey, chart: Chart, _now: Time) -> Self {
        let links = Links::new(Peer::Relay(chart.relay));
        let rng = StdRng::from_seed(key.derive("tallyproof batch verification v1").0);
        let (running, ended) = Default::default();
        let mut relay = Self { key, chart, links, rng, running, ended };
        relay.link_neighbours();
        relay
    }

    pub fn chart(&self) -> &Chart {
        &self.chart
    }

    pub fn update(&mut self, chart: Chart) {
        self.chart = chart;
        self.link_neighbours();
    }

    /// Where its agents last were. A restarted relay that gets them back through
    /// [`Self::restore`] need not wait for their next hello.
    pub fn addresses(&self) -> Vec<(AgentId, SocketAddr)> {
        let agents = self.chart.stores.iter().flat_map(|store| &store.agents);
        agents.filter_map(|&agent| Some((agent, self.links.address(Peer::Agent(agent))?))).collect()
    }

    pub fn restore(&mut self, addresses: Vec<(AgentId, SocketAddr)>) {
        for (agent, address) in addresses {
            self.link_agent(agent);
            self.links.locate(Peer::Agent(agent), address);
        }
    }

    fn link_neighbours(&mut self) {
        let chart = &self.chart;
        self.links.retain(|peer| matches!(peer, Peer::Agent(agent) if serves(chart, agent)));
        for neighbour in chart.parents.iter().chain(&chart.children) {
            self.links.add(&self.key, Peer::Relay(neighbour.relay), &neighbour.key);
            self.links.locate(Peer::Relay(neighbour.relay), neighbour.address);
        }
        if chart.parents.is_empty() {
            for (querier, &address) in (0..=u8::MAX).map(QuerierId).zip(&chart.queriers) {
                self.links.add(&self.key, Peer::Querier(querier), &chart.fleet_key);
                self.links.locate(Peer::Querier(querier), address);
            }
        }
    }

    fn link_agent(&mut self, agent: AgentId) {
        if !self.links.has(Peer::Agent(agent))
            && serves(&self.chart, agent)
            && let Some(key) = self.chart.agent_key(agent)
        {
            self.links.add(&self.key, Peer::Agent(agent), &key);
        }
    }

    fn is_parent(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Querier(_))
            || self.chart.parents.iter().any(|parent| peer == Peer::Relay(parent.relay))
    }

    fn ask(&mut self, now: Time, parent: Peer, signed: SignedQuery, out: &mut Outbox) {
        let id = signed.query.id;
        if !self.running.contains_key(&id)
            && self.running.len() < MAX_RUNNING
            && !self.ended.contains(&id)
            && signed.is_from(&self.chart.fleet_key)
        {
            self.running.insert(id, self.start(now, signed));
        }
        match self.running.get_mut(&id).map(|run| &mut run.stage) {
            Some(Stage::Collecting(collection)) => _ = collection.parents.insert(parent),
            Some(Stage::Reporting(upload)) => upload.add_parent(now, parent),
            None => return,
        }
        self.links.send(parent, &Message::Asked(id), 1, out);
    }

    fn start(&self, now: Time, signed: SignedQuery) -> Run {
        let budget = Duration::from_millis(signed.query.budget_ms.into());
        // Each layer stops waiting in time for its report to reach the one above.
        let share = match (self.chart.children.is_empty(), self.chart.parents.is_empty()) {
            (true, _) => 0.6,
            (false, false) => 0.75,
            (false, true) => 0.88,
        };
        let collection = Collection {
            parents: BTreeSet::new(),
            gather: Gather::new(signed, self.chart.children.iter().map(|child| child.relay)),
            canvass: Canvass::new(&self.chart, &self.links),
            retry: Retry::starting(now),
            deadline: now + budget.mul_f64(share),
        };
        Run { ends_at: now + budget, stage: Stage::Collecting(Box::new(collection)) }
    }
}

fn serves(chart: &Chart, agent: AgentId) -> bool {
    chart.stores.iter().any(|store| store.agents.contains(&agent))
}

fn collecting(running: &mut BTreeMap<QueryId, Run>, id: QueryId) -> Option<&mut Collection> {
    match &mut running.get_mut(&id)?.stage {
        Stage::Collecting(collection) => Some(collection),
        Stage::Reporting(_) => None,
    }
}

impl Collection {
    fn is_done(&self) -> bool {
        self.gather.is_done() && self.canvass.is_done()
    }
}

impl Node for Relay {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        if let Some((Peer::Agent(agent), _)) = wire::ends(datagram) {
            self.link_agent(agent);
        }
        let Some((peer, message)) = self.links.open(datagram) else { return };
        match (peer, message) {
            (Peer::Agent(_), Message::Hello) => {
                self.links.locate(peer, from);
                self.links.send(peer, &Message::Welcome, 1, out);
            }
            (Peer::Agent(agent), Message::Testify(id, witness)) if witness.agent == agent => {
                if let Some(collection) = collecting(&mut self.running, id) {
                    collection.canvass.take(witness);
                }
            }
            (Peer::Relay(child), Message::Asked(id)) => {
                if let Some(collection) = collecting(&mut self.running, id) {
                    collection.gather.asked(child);
                }
            }
            (Peer::Relay(child), Message::Deliver(part)) => {
                self.links.send(peer, &Message::Delivered(part.query, part.index), 1, out);
                if let Some(collection) = collecting(&mut self.running, part.query) {
                    collection.gather.take(child, part, &self.chart, &mut self.rng);
                }
            }
            (_, Message::Ask(signed)) if self.is_parent(peer) => self.ask(now, peer, signed, out),
            (_, Message::Delivered(id, index)) => {
                if let Some(Run { stage: Stage::Reporting(upload), .. }) = self.running.get_mut(&id)
                {
                    upload.delivered(peer, index);
                }
            }
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        for (id, _) in self.running.extract_if(.., |_, run| run.ends_at <= now) {
            self.ended.truncate(MAX_ENDED - 1);
            self.ended.push_front(id);
        }
        for Run { stage, .. } in self.running.values_mut() {
            if let Stage::Collecting(it) = stage {
                if let Some(copies) = it.retry.due(now) {
                    it.gather.ask(&self.links, copies, out);
                    it.canvass.ask(&it.gather, &self.links, copies, out);
                    it.canvass.merge(&mut it.gather, &self.chart, &mut self.rng);
                }
                if it.is_done() || it.deadline <= now {
                    it.canvass.merge(&mut it.gather, &self.chart, &mut self.rng);
                    let mut upload = Upload::new(&self.key, self.chart.relay, &it.gather);
                    it.parents.iter().for_each(|&parent| upload.add_parent(now, parent));
                    *stage = Stage::Reporting(upload);
                }
            }
            if let Stage::Reporting(upload) = stage {
                upload.wake(now, &self.links, out);
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        let next = |run: &Run| match &run.stage {
            Stage::Collecting(it) if it.is_done() => Time::default(),
            Stage::Collecting(it) => it.retry.at.min(it.deadline),
            Stage::Reporting(upload) => upload.wake_at().unwrap_or(run.ends_at).min(run.ends_at),
        };
        self.running.values().map(next).min()
    }
}
