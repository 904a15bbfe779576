//! The relay: passes waves down, and passes up the witnesses that it has verified.

mod carousel;
mod early;
mod neighbours;
mod passing;
mod stores;
mod sweep;

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyproof_registry::{AgentId, Chart, RelayId, SecretKey};
use tallyproof_sketch::{QueryId, Witness};

use self::{
    carousel::Carousel, early::Early, neighbours::Neighbours, passing::Passing, stores::Stores,
};
use crate::{
    Bulletin, Node, Outbox, QUERY_LIFETIME, Signed, Time, Wave, copies,
    freshness::Freshness,
    wire::{Down, Frame, FromAgent, Kind, Up},
};

/// More than its parents' allowances let in during one query's lifetime.
const MAX_QUERIES: usize = 1024;

pub struct Relay {
    key: SecretKey,
    chart: Chart,
    neighbours: Neighbours,
    stores: Stores,
    carousel: Carousel,
    /// What a turn has left undone waits for the next.
    next_turn_at: Time,

    /// Oldest first.
    queries: VecDeque<Passing>,
    early: Early,
    seen: Freshness<1024>,
    /// The newest of each thing that any bulletin or query has said.
    news: Bulletin,
    /// For batch verification, whose coefficients a forger must not be able to predict.
    rng: StdRng,
}

impl Relay {
    pub fn new(key: SecretKey, chart: Chart, now: Time) -> Self {
        let mut stores = Stores::default();
        stores.update(&chart);
        let seed = key.derive("tallyproof relay randomness v1");
        Self {
            rng: StdRng::from_seed(blake3::keyed_hash(&seed.0, &now.micros.to_be_bytes()).into()),
            neighbours: Neighbours::new(&key, &chart),
            key,
            chart,
            stores,
            carousel: Carousel::default(),
            next_turn_at: now,
            queries: VecDeque::new(),
            early: Early::default(),
            seen: Freshness::default(),
            news: Bulletin::default(),
        }
    }

    pub fn chart(&self) -> &Chart {
        &self.chart
    }

    pub fn update(&mut self, chart: Chart) {
        self.neighbours = Neighbours::new(&self.key, &chart);
        self.stores.update(&chart);
        self.queries.iter_mut().for_each(|passing| passing.sweep.keep_only(&self.stores.parts));
        self.chart = chart;
    }

    /// The registry version that queriers have moved on to, if the chart is behind it.
    pub fn wanted_version(&self) -> Option<u32> {
        Some(self.news.registry_version).filter(|&version| version > self.chart.version)
    }

    /// Where its agents were last heard from. Without this, a relay that restarts must wait for
    /// their next hello.
    pub fn addresses(&self) -> Vec<(AgentId, SocketAddr)> {
        self.stores.addresses()
    }

    pub fn restore(&mut self, addresses: Vec<(AgentId, SocketAddr)>) {
        for (agent, address) in addresses {
            self.stores.restore(&self.key, &self.chart, agent, address);
        }
    }

    fn take_down(&mut self, now: Time, frame: Frame<'_>, out: &mut Outbox) -> Option<()> {
        let (message, allowance) = self.neighbours.open_down(now, frame)?;
        let fleet = &self.chart.fleet_key;
        match &message {
            Down::Wave(signed) => {
                let Wave { query, round, .. } = &signed.content;
                let is_news = match find(&mut self.queries, query.id) {
                    Some(passing) => {
                        passing.note_parent(frame.id);
                        passing.wave.round < *round
                    }
                    None => self.seen.is_new(query.serial),
                };
                (is_news && allowance.spend(now) && signed.is_by(fleet)).then_some(())?;
                self.begin_round(now, signed, frame.id);
                let carousel =
                    self.carousel.join(now, Duration::from_millis(signed.content.period_ms.into()));
                find(&mut self.queries, query.id)?.sweep.begin_round(
                    signed,
                    &self.stores.parts,
                    carousel,
                );
            }
            Down::Bulletin(signed) => {
                let Bulletin { registry_version, quarantine_epoch, .. } = signed.content;
                let is_news = registry_version > self.news.registry_version
                    || quarantine_epoch > self.news.quarantine_epoch;
                (is_news && allowance.spend(now) && signed.is_by(fleet)).then_some(())?;
                let registry_version = registry_version.max(self.news.registry_version);
                if quarantine_epoch > self.news.quarantine_epoch {
                    self.news = signed.content.clone();
                }
                self.news.registry_version = registry_version;
            }
        }
        self.neighbours.send_down(&message, out);
        Some(())
    }

    fn begin_round(&mut self, now: Time, signed: &Signed<Wave>, parent: u32) {
        let query = &signed.content.query;
        if let Some(passing) = find(&mut self.queries, query.id) {
            return passing.begin_round(signed);
        }
        self.seen.mark(query.serial);
        self.news.registry_version = self.news.registry_version.max(query.registry_version);
        self.queries.retain(|passing| now - passing.arrived_at < QUERY_LIFETIME);
        if self.queries.len() == MAX_QUERIES {
            self.queries.pop_front();
        }
        let passing = self.queries.push_back_mut(Passing::new(now, signed, parent));
        for witness in self.early.take(now, query.id) {
            if let Some(key) = self.chart.agent_key(witness.agent) {
                passing.take_witness(witness, &key);
            }
        }
    }

    fn take_up(&mut self, now: Time, frame: Frame<'_>) -> Option<()> {
        let (child, Up { query, news }) = (RelayId(frame.id), self.neighbours.open_up(now, frame)?);
        let passing = find(&mut self.queries, query)?;
        if passing.wave.quarantine_epoch == self.news.quarantine_epoch
            && self.news.quarantined.contains(&child)
        {
            return None;
        }
        let taken = passing.intake.take(child, news, &self.chart, &mut self.rng);
        passing.queue(now, taken);
        Some(())
    }

    fn take_from_agent(
        &mut self,
        now: Time,
        from: SocketAddr,
        frame: Frame<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let agent = AgentId(frame.id);
        match self.stores.open(&self.key, &self.chart, from, frame)? {
            (FromAgent::Hello { keepalive_s }, link) => {
                if self.stores.should_welcome(now, agent) {
                    let welcome = stores::welcome(now, self.chart.relay, keepalive_s);
                    out.write(from, copies::ON_ONE_PATH, |buffer| {
                        link.write(buffer, Kind::Welcome, agent.0, &welcome);
                    });
                }
            }
            (FromAgent::Witness { query, seal, signature }, _) => {
                let witness = Witness { agent, seal, signature };
                match find(&mut self.queries, query) {
                    Some(passing) => passing.take_witness(witness, &self.chart.agent_key(agent)?),
                    None => self.early.hold(now, query, witness),
                }
            }
            (FromAgent::Missing { query, relays }, _) => {
                let sweep = &mut find(&mut self.queries, query)?.sweep;
                sweep.take_missing(now, self.stores.of(agent)?, agent, &relays);
            }
        }
        Some(())
    }
}

fn find(queries: &mut VecDeque<Passing>, id: QueryId) -> Option<&mut Passing> {
    queries.iter_mut().rfind(|passing| passing.wave.query.id == id)
}

impl Node for Relay {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        Frame::parse(datagram).and_then(|frame| match frame.kind {
            Kind::FromParent | Kind::FromQuerier => self.take_down(now, frame, out),
            Kind::FromChild => self.take_up(now, frame),
            Kind::FromAgent => self.take_from_agent(now, from, frame, out),
            Kind::Ask | Kind::Welcome | Kind::FromPeer => None,
        });
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        for passing in &mut self.queries {
            let query = passing.wave.query.id;
            while let Some(news) = passing.next_accusation(now) {
                self.neighbours.send_up(passing, true, &Up { query, news }, out);
            }
            if passing.report_at().is_some_and(|due| due <= now) {
                for news in passing.reports(now, &self.key, self.chart.relay) {
                    self.neighbours.send_up(
                        passing,
                        passing.wave.every_path,
                        &Up { query, news },
                        out,
                    );
                }
            }
        }
        // Left until now so that waves which arrived together share their datagrams.
        let sweeps = self.queries.iter_mut().map(|passing| &mut passing.sweep);
        let mut unfinished: Vec<_> = sweeps.filter(|sweep| sweep.due_at().is_some()).collect();
        sweep::ask(now, &self.stores.parts, &mut unfinished, out);
        self.next_turn_at = now + Duration::from_micros(1);
    }

    fn wake_at(&self) -> Option<Time> {
        let ask_at = |p: &Passing| p.sweep.due_at().map(|due| due.max(self.next_turn_at));
        let timers = |p: &Passing| [ask_at(p), p.report_at(), p.accuse_at()];
        self.queries.iter().flat_map(timers).flatten().min()
    }
}
