//! Ways to watch, drop and change what nodes send. Each lasts until [`World::heal`].

use std::{collections::BTreeMap, ops::Range, sync::mpsc, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use tallyproof_protocol::{
    Datagram, Outbox, Time,
    wire::{
        Aggregate, Content, Down, Frame, FromAgent, Kind, LinkKey, Order, PartId, Reply, Request,
        Route, SignedSweep, Stamp, SweepId, ToAgent, Up, Work,
    },
};
use tallyproof_registry::{AgentId, Registry, RelayId};
use tallyproof_sketch::{Opening, PerWitness, Receipt, ReceiptKey, Report, Verdict, Witness};

use crate::world::{World, key, ms, port};

const UDP_AND_IP_BYTES: u64 = 28;

/// Intercepts a datagram, and puts into the outbox whatever should be sent in its place.
pub type Meddler = Box<dyn FnMut(Sent<'_>, &mut Outbox)>;

#[derive(Clone, Copy)]
pub struct Sent<'a> {
    pub now: Time,
    pub from: usize,
    pub datagram: Datagram<'a>,
    pub sweeps: &'a [SignedSweep],
}

impl<'a> Sent<'a> {
    pub fn to(self) -> usize {
        self.datagram.to.port().into()
    }

    pub fn frame(self) -> Frame<'a> {
        Frame::parse(self.datagram.bytes).unwrap()
    }

    pub fn message<T: DeserializeOwned>(self, kind: Kind) -> Option<T> {
        Frame::parse(self.datagram.bytes).filter(|frame| frame.kind == kind)?.peek()
    }

    /// What a relay asks of an agent.
    pub fn request(self) -> Option<Request> {
        let ToAgent::Ask { request, .. } = self.message(Kind::ToAgent)? else { return None };
        Some(request)
    }

    /// What the querier tells a top relay.
    pub fn orders(self) -> Vec<Order> {
        match self.message(Kind::FromQuerier) {
            Some(Down::Orders { orders, .. }) => orders.into_owned(),
            _ => Vec::new(),
        }
    }

    pub fn pass(self, out: &mut Outbox) {
        out.push(self.datagram.to, self.datagram.bytes, self.datagram.copies);
    }

    /// Sends another message in its place, under the right key.
    pub fn rewrite(self, message: &impl Serialize, out: &mut Outbox) {
        let (frame, link) = (self.frame(), link(self.from, self.to()));
        out.write(self.datagram.to, self.datagram.copies, |buffer| {
            link.write(buffer, frame.kind, frame.id, message, frame.sweep);
        });
    }

    pub fn sweep(self, id: SweepId) -> &'a SignedSweep {
        self.sweeps.iter().rfind(|sweep| sweep.id() == id).unwrap()
    }
}

impl World {
    pub fn heal(&mut self) {
        self.meddlers.clear();
        self.delay = Box::new(|_| Duration::ZERO);
        self.queue = Box::new(|_| Some(Duration::ZERO));
    }

    pub fn meddle(&mut self, meddler: impl FnMut(Sent<'_>, &mut Outbox) + 'static) {
        self.meddlers.push(Box::new(meddler));
    }

    pub fn drop_if(&mut self, mut is_lost: impl FnMut(Sent<'_>) -> bool + 'static) {
        self.meddle(move |sent, out| {
            if !is_lost(sent) {
                sent.pass(out);
            }
        });
    }

    /// Returns what `pick` makes of each datagram that is sent from now on.
    pub fn tap<T: 'static, I: IntoIterator<Item = T>>(
        &mut self,
        mut pick: impl FnMut(Sent<'_>) -> I + 'static,
    ) -> mpsc::Receiver<T> {
        let (seen, receiver) = mpsc::channel();
        self.drop_if(move |sent| {
            pick(sent).into_iter().for_each(|it| _ = seen.send(it));
            false
        });
        receiver
    }

    /// These relays send nothing.
    pub fn kill(&mut self, relays: &[RelayId]) {
        let ports: Vec<_> = relays.iter().copied().map(port).collect();
        self.drop_if(move |sent| ports.contains(&sent.from));
    }

    /// Drops everything sent by the agents for whose `n` the predicate is true.
    pub fn unplug(&mut self, agents: impl Fn(usize) -> bool + 'static) {
        let first = self.agent_port(0);
        self.drop_if(move |sent| sent.from.checked_sub(first).is_some_and(&agents));
    }

    pub fn hold_back(&mut self, ports: impl Fn(usize) -> bool + 'static, delay_ms: u64) {
        self.delay = Box::new(move |port| ms(if ports(port) { delay_ms } else { 0 }));
    }

    /// The hosts of these stores send everything this much later.
    pub fn slow_down(&mut self, stores: Range<usize>, delay_ms: u64) {
        let (first, all) = (self.agent_port(0), self.registry.stores.len());
        self.hold_back(
            move |port| port >= first && stores.contains(&((port - first) % all)),
            delay_ms,
        );
    }

    /// Puts a store behind an uplink of this rate upwards, and of three times that downwards. Each
    /// way, a datagram is dropped if it would queue for over 400 ms.
    pub fn narrow(&mut self, store: usize, kbit_s: u64) {
        let (first, stores) = (self.agent_port(0), self.registry.stores.len());
        let mut free_at = [Time::default(); 2];
        self.queue = Box::new(move |sent| {
            let (relay, agent) = (sent.from.min(sent.to()), sent.from.max(sent.to()));
            if relay >= first || agent < first || (agent - first) % stores != store {
                return Some(Duration::ZERO);
            }
            let (way, kbit_s) = if sent.from == agent { (0, kbit_s) } else { (1, 3 * kbit_s) };
            let queued = Some(free_at[way] - sent.now).filter(|&it| it <= ms(400))?;
            let bits = 8 * (UDP_AND_IP_BYTES + sent.datagram.bytes.len() as u64);
            free_at[way] = sent.now + queued + Duration::from_micros(1000 * bits / kbit_s);
            Some(ms(queued.as_millis() as u64))
        });
    }

    /// These relays send up what `edit` makes of each reply.
    pub fn corrupt<I: IntoIterator<Item = Reply>>(
        &mut self,
        relays: &[RelayId],
        mut edit: impl FnMut(&SignedSweep, Reply) -> I + 'static,
    ) {
        let ports: Vec<_> = relays.iter().copied().map(port).collect();
        self.meddle(move |sent, out| match sent.message::<Up<'_>>(Kind::FromChild) {
            Some(Up { sweep, replies }) if ports.contains(&sent.from) => {
                for reply in replies.iter().flat_map(|it| edit(sent.sweep(sweep), it.clone())) {
                    sent.rewrite(&Up { sweep, replies: vec![reply].into() }, out);
                }
            }
            _ => sent.pass(out),
        });
    }

    /// Delivers `reply` about the latest sweep from a top relay to the querier, with no loss.
    pub fn reply_from(&mut self, top: RelayId, reply: Reply) {
        let up = Up { sweep: self.sweeps.last().unwrap().id(), replies: vec![reply].into() };
        self.inject(port(top), 0, datagram((port(top), 0), (Kind::FromChild, top.0), &up, &[]));
    }

    /// Delivers a request that no querier ordered from `relay` to agent `n`, with no loss.
    pub fn ask_agent(&mut self, relay: RelayId, n: usize, sweep: &SignedSweep, request: Request) {
        let stamp = Stamp { sent_ms: (self.now.micros / 1000) as u16, is_counted: false };
        let ask = ToAgent::Ask { relay, sweep: sweep.id(), stamp, copies: u8::MAX, request };
        let link = (port(relay), self.agent_port(n));
        self.inject(link.0, link.1, datagram(link, (Kind::ToAgent, n as u32), &ask, &sweep.bytes));
    }

    /// Asks a question, and returns by store a route to the relay that was its primary.
    pub fn primary_routes(&mut self) -> BTreeMap<usize, Route> {
        let (known, mut first_at) = (self.sweeps.len(), BTreeMap::new());
        let routes = self.tap(move |sent| {
            let is_new = matches!(sent.message(Kind::FromQuerier), Some(Down::Orders { sweep, .. })
                if sent.sweeps[known..].iter().any(|it| it.id() == sweep));
            let is_first = |it: &Order| {
                is_new && matches!(it.task.work, Work::Receipts { expected, .. } if !expected.is_empty())
                    && *first_at.entry(it.task.part).or_insert(sent.now) == sent.now
            };
            let orders = sent.orders().into_iter().filter(is_first);
            Vec::from_iter(orders.map(|it| (it.task.part.store.index(), it.route)))
        });
        self.ask("n < 0");
        routes.try_iter().collect()
    }

    /// These relays pass up receipts and no witness.
    pub fn withhold(&mut self, relays: &[RelayId]) {
        self.corrupt(relays, |_, it| matches!(it.content, Content::Receipts { .. }).then_some(it));
    }

    /// Agent `n` sends its relays what `edit` makes of each answer to a sweep.
    pub fn steal(
        &mut self,
        n: usize,
        mut edit: impl FnMut(&SignedSweep, FromAgent) -> Option<FromAgent> + 'static,
    ) {
        let own = self.agent_port(n);
        self.meddle(move |sent, out| {
            match sent.message(Kind::FromAgent).filter(|_| sent.from == own) {
                None
                | Some(
                    FromAgent::Knock(_)
                    | FromAgent::Want(_)
                    | FromAgent::Short { .. }
                    | FromAgent::Hello { .. }
                    | FromAgent::Greeting(_),
                ) => sent.pass(out),
                Some(
                    message @ (FromAgent::Receipt { sweep, .. }
                    | FromAgent::Collected { sweep, .. }
                    | FromAgent::Witness { sweep, .. }
                    | FromAgent::Witnesses { sweep, .. }
                    | FromAgent::Text { sweep, .. }),
                ) => edit(sent.sweep(sweep), message)
                    .into_iter()
                    .for_each(|it| sent.rewrite(&it, out)),
            }
        });
    }

    /// Agent `n` claims to match every question, and signs nothing.
    pub fn claim_and_never_sign(&mut self, n: usize) {
        let registry = self.registry.clone();
        self.steal(n, move |sweep, message| {
            let receipt = matching_receipt(&registry, sweep, n);
            matches!(message, FromAgent::Receipt { .. }).then_some(FromAgent::Receipt {
                sweep: sweep.id(),
                receipt,
                echo: Stamp::default(),
            })
        });
    }
}

pub fn link(from: usize, to: usize) -> LinkKey {
    LinkKey::between(&key(from), &key(to).public()).unwrap()
}

pub fn datagram(
    (from, to): (usize, usize),
    (kind, id): (Kind, u32),
    message: &impl Serialize,
    sweep: &[u8],
) -> Vec<u8> {
    let mut bytes = Vec::new();
    link(from, to).write(&mut bytes, kind, id, message, sweep);
    bytes
}

pub fn reply(route: &[RelayId], content: Content) -> Reply {
    Reply {
        more: Default::default(),
        route: Route::try_from(route).unwrap(),
        round: 0,
        copies: 1,
        last_copies: 1,
        content,
    }
}

pub fn receipts_of(part: PartId, receipts: Aggregate) -> Content {
    Content::Receipts { part, receipts, readings: Default::default() }
}

/// A receipt that claims a match, as anyone with agent `n`'s secrets could seal it.
pub fn matching_receipt(registry: &Registry, sweep: &SignedSweep, n: usize) -> Receipt {
    let (agent, verdicts) = (AgentId(n as u32), [Verdict::Match; 16].into_iter().collect());
    let key = ReceiptKey::new(&registry.agent_secret(&key(0), agent));
    let zeros = vec![Default::default(); sweep.sweep.grouped.into()];
    key.seal_with(&sweep.digest, agent, sweep.sweep.queries(), verdicts, &zeros)
}

/// A witness that claims a match in the sweep's first query, signed with agent `n`'s key.
pub fn matching_witness(world: &World, sweep: &SignedSweep, n: usize, expression: &str) -> Witness {
    let (agent, digest) = (AgentId(n as u32), sweep.query(0).unwrap().digest());
    let opening =
        Opening::new(&world.registry.agent_secret(&key(0), agent), &digest, Verdict::Match);
    Witness::sign(&key(world.agent_port(n)), &digest, agent, opening.seal(expression))
}

/// A report signed by `relay`, whether or not the witnesses are valid.
pub fn report(
    registry: &Registry,
    (sweep, query): (&SignedSweep, impl Into<PerWitness<u8>>),
    relay: RelayId,
    witnesses: &[Witness],
) -> Report {
    let key = key(port(relay));
    let digest = query.into().try_map(|it| Some(sweep.query(it)?.digest())).unwrap();
    Report::sign(&key, &digest, relay, witnesses.to_vec(), |agent| registry.agent_key(agent))
        .unwrap()
}

/// The same seats and tag, with each ciphertext changed by `edit`.
pub fn with_ciphertexts(receipts: &Aggregate, edit: impl Fn(u128) -> u128) -> Aggregate {
    let mut changed = Aggregate::default();
    for (seat, mut ciphertext) in receipts.iter() {
        ciphertext.verdicts = edit(ciphertext.verdicts);
        changed.insert(seat, Receipt { ciphertext, tag: 0, run: None });
    }
    changed.tag = receipts.tag;
    changed
}
