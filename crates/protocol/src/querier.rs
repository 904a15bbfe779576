use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_registry::{Bytes, QuerierId, Registry, RelayId, SecretKey};
use tallyproof_sketch::{Answer, Evidence, NamedRelay, Offence, Proof, Query, QueryId};

use crate::{
    Node, Outbox, Time,
    gather::Gather,
    retry::Retry,
    wire::{Links, Message, Peer},
};

/// Queries that are running, plus events that have not been polled.
const MAX_OUTSTANDING: usize = 96;

/// Signs queries, collects from the top layer of relays, and works out the answers.
pub struct Querier {
    fleet: SecretKey,
    registry: Arc<Registry>,
    links: Links,
    rng: StdRng,
    quarantine: (u64, Vec<RelayId>),
    running: BTreeMap<QueryId, Run>,
    events: VecDeque<Event>,
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is the large one")]
pub enum Event {
    Answered {
        id: QueryId,
        answer: Answer,
        evidence: Evidence,
    },
    /// A relay that is not in quarantine has signed a forged witness.
    Proven(Proof),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Health {
    /// The open sketch cannot tell which stores are silent, so this is empty.
    pub unheard_stores: Vec<String>,
    pub named_relays: Vec<NamedRelay>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this querier has too many questions running; ask again in a few seconds")]
pub struct Overloaded;

struct Run {
    /// The version that the query names, which a newer one must not replace halfway.
    registry: Arc<Registry>,
    gather: Gather,
    retry: Retry,
    asked_at: Time,
    deadline: Time,
}

impl Querier {
    /// `seed` makes the query IDs, so it must be secret and new at every start.
    pub fn new(
        fleet: SecretKey,
        id: QuerierId,
        registry: Arc<Registry>,
        seed: [u8; 32],
        _now: Time,
    ) -> Self {
        let (links, rng) = (Links::new(Peer::Querier(id)), StdRng::from_seed(seed));
        let (quarantine, running, events) = Default::default();
        let mut querier =
            Self { fleet, registry: registry.clone(), links, rng, quarantine, running, events };
        querier.set_registry(registry);
        querier
    }

    /// Starts a query, whose [`Event::Answered`] comes within `budget`. The caller has compiled
    /// `expression`, and so knows that it fits a datagram.
    pub fn ask(
        &mut self,
        now: Time,
        unix_ms: u64,
        expression: &str,
        budget: Duration,
        out: &mut Outbox,
    ) -> Result<QueryId, Overloaded> {
        if self.running.len() + self.events.len() >= MAX_OUTSTANDING {
            return Err(Overloaded);
        }
        let (id, registry) = (Bytes(self.rng.random()), self.registry.clone());
        let query = Query {
            id,
            expression: expression.into(),
            asked_unix_ms: unix_ms,
            budget_ms: budget.as_millis() as u32,
            registry_version: registry.version,
            tolerated_offline: registry.settings.tolerated_offline,
        };
        let gather = Gather::new(query.sign(&self.fleet), top_layer(&registry));
        let (retry, deadline) = (Retry::starting(now), now + budget);
        self.running.insert(id, Run { registry, gather, retry, asked_at: now, deadline });
        self.wake(now, out);
        Ok(id)
    }

    pub fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn set_registry(&mut self, registry: Arc<Registry>) {
        for id in top_layer(&registry) {
            let relay = &registry.relays[id.index()];
            self.links.add(&self.fleet, Peer::Relay(id), &relay.key);
            self.links.locate(Peer::Relay(id), relay.address);
        }
        self.registry = registry;
    }

    /// These relays are listed by [`Self::health`] and not announced again. Their reports are
    /// still read: every witness is checked anyway.
    pub fn set_quarantine(&mut self, epoch: u64, relays: Vec<RelayId>) {
        if epoch >= self.quarantine.0 {
            self.quarantine = (epoch, relays);
        }
    }

    pub fn health(&self) -> Health {
        let named = |id: &RelayId| {
            let relay = self.registry.relays.get(id.index())?.name.clone();
            Some(NamedRelay { relay, offence: Offence::ForgedWitness, proven: true })
        };
        let named_relays = self.quarantine.1.iter().filter_map(named).collect();
        Health { unheard_stores: Vec::new(), named_relays }
    }
}

fn top_layer(registry: &Registry) -> impl Iterator<Item = RelayId> {
    registry.serving().filter(|(_, relay)| relay.layer == 0).map(|(id, _)| id)
}

impl Run {
    /// Whether every store has a path that ends at a top relay which has finished.
    fn is_covered(&self) -> bool {
        self.registry.stores.iter().all(|store| store.relays.iter().any(|&id| self.leads_out(id)))
    }

    fn leads_out(&self, id: RelayId) -> bool {
        match self.registry.relays[id.index()].parents.as_slice() {
            [] => !self.gather.awaits(id),
            parents => parents.iter().any(|&parent| self.leads_out(parent)),
        }
    }
}

impl Node for Querier {
    fn receive(&mut self, _: Time, _: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        let Some((peer @ Peer::Relay(relay), message)) = self.links.open(datagram) else { return };
        match message {
            Message::Asked(id) => {
                _ = self.running.entry(id).and_modify(|it| it.gather.asked(relay))
            }
            Message::Deliver(part) => {
                self.links.send(peer, &Message::Delivered(part.query, part.index), 1, out);
                if let Some(Run { registry, gather, .. }) = self.running.get_mut(&part.query) {
                    gather.take(relay, part, &(&**registry, registry.version), &mut self.rng);
                }
            }
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        let is_over = |_: &QueryId, run: &mut Run| run.gather.is_done() || run.deadline <= now;
        for (id, run) in self.running.extract_if(.., is_over) {
            let (finished, elapsed) = (run.is_covered(), now - run.asked_at);
            let Gather { signed, sketch, proofs, .. } = run.gather;
            let proofs: Vec<_> = proofs.into_values().collect();
            let news = proofs.iter().filter(|proof| !self.quarantine.1.contains(&proof.relay()));
            self.events.extend(news.cloned().map(Event::Proven));
            let (fleet, registry) = (&self.fleet, &run.registry);
            let (answer, evidence) = Evidence::conclude(
                fleet,
                registry,
                signed.query,
                &sketch,
                proofs,
                finished,
                elapsed,
            );
            self.events.push_back(Event::Answered { id, answer, evidence });
        }
        for run in self.running.values_mut() {
            if let Some(copies) = run.retry.due(now) {
                run.gather.ask(&self.links, copies, out);
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        let next = |run: &Run| match run.gather.is_done() {
            true => Time::default(),
            false => run.retry.at.min(run.deadline),
        };
        self.running.values().map(next).min()
    }
}
