use std::{
    collections::{BTreeSet, VecDeque},
    net::SocketAddr,
    sync::Arc,
};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tallyproof_protocol::{
    Datagram, Outbox,
    wire::{
        Content, Down, Frame, Kind, LinkKey, MAX_COPIES, Mac, Order, PartId, Reply, Route,
        SignedSweep, SweepId, Up, WITNESSES_PER_REPORT, Work, split_to_fit,
    },
};
use tallyproof_registry::{AgentId, Bytes, Neighbour, RelayId, RelayView, SecretKey};
use tallyproof_sketch::{Report, Witness};

use super::COPIES;

pub const MAX_SWEEPS: usize = 32;
const MAX_TAKEN: usize = 1 << 14;

/// What any hostile relay has: its key, its links, and the sweeps that it has seen.
pub struct CompromisedRelay {
    pub key: SecretKey,
    pub view: RelayView,
    /// Its parents, or at the top, the queriers.
    pub above: Vec<Link>,
    pub children: Vec<Link>,
    /// The key that authenticates orders for this relay. With it the relay can rewrite orders whose
    /// route ends here, and no others.
    pub order_key: Option<LinkKey>,
    /// Oldest first.
    pub sweeps: VecDeque<Arc<SignedSweep>>,
    /// The MACs of recent order datagrams, to recognise copies.
    taken: BTreeSet<Mac>,
    pub rng: StdRng,
}

#[derive(Clone, Copy)]
pub struct Link {
    pub id: u32,
    pub address: SocketAddr,
    pub key: LinkKey,
}

impl CompromisedRelay {
    pub fn new(key: SecretKey, view: RelayView, seed: u64) -> Self {
        let order_key = LinkKey::between(&key, &view.keys().in_force().key);
        let relay = |it: &Neighbour| {
            Some(Link {
                id: it.relay.0,
                address: it.address,
                key: LinkKey::between(&key, &it.key)?,
            })
        };
        let above = if view.parents.is_empty() {
            let queriers = (0..).zip(&view.queriers);
            queriers
                .filter_map(|(id, &address)| Some(Link { id, address, key: order_key? }))
                .collect()
        } else {
            view.parents.iter().filter_map(relay).collect()
        };
        let children = view.children.iter().filter_map(relay).collect();
        let ((sweeps, taken), rng) = (Default::default(), StdRng::seed_from_u64(seed));
        Self { key, view, above, children, order_key, sweeps, taken, rng }
    }

    pub fn is_copy(&self, frame: Frame<'_>) -> bool {
        self.taken.contains(&frame.mac)
    }

    /// The orders in `frame`, if it is from above and its sweep is genuine.
    pub fn open_orders(
        &mut self,
        frame: Frame<'_>,
    ) -> Option<(Link, Arc<SignedSweep>, Vec<Order>)> {
        matches!(frame.kind, Kind::FromParent | Kind::FromQuerier).then_some(())?;
        let link = *self.above.iter().find(|link| link.id == frame.id)?;
        let Down::Orders { sweep: id, orders } = link.key.open(frame)? else { return None };
        if self.sweep(id).is_none() {
            // Other hostile relays send forgeries too.
            let new = SignedSweep::parse(id, frame.sweep)?;
            new.is_by(&self.view.keys().in_force().key).then_some(())?;
            self.sweeps.drain(..self.sweeps.len().saturating_sub(MAX_SWEEPS - 1));
            self.sweeps.push_back(new.into());
        }
        if self.taken.len() == MAX_TAKEN {
            self.taken.clear();
        }
        self.taken.insert(frame.mac);
        Some((link, self.sweep(id)?, orders.into_owned()))
    }

    pub fn open_own_replies(
        &self,
        datagram: Datagram<'_>,
    ) -> Option<(Arc<SignedSweep>, Vec<Reply>)> {
        let frame = Frame::parse(datagram.bytes).filter(|it| it.kind == Kind::FromChild)?;
        let Up { sweep, replies } = frame.peek()?;
        Some((self.sweep(sweep)?, replies.into_owned()))
    }

    pub fn sweep(&self, id: SweepId) -> Option<Arc<SignedSweep>> {
        self.sweeps.iter().rfind(|sweep| sweep.id() == id).cloned()
    }

    pub fn ends_here(&self, route: &Route) -> bool {
        route.last() == Some(&self.view.relay)
    }

    /// The part of a route that leads to this relay. A report that this relay signs must carry that
    /// route.
    pub fn route_to_here(&self, route: &Route) -> Route {
        let above = route.iter().copied().take_while(|&relay| relay != self.view.relay);
        above.take(2).chain([self.view.relay]).collect()
    }

    /// The link that a reply over this route leaves by.
    pub fn link_up(&self, sweep: &SignedSweep, route: &Route) -> Option<Link> {
        let id = match self.route_to_here(route)[..] {
            [.., parent, _] => parent.0,
            _ => sweep.sweep.serial.querier.0.into(),
        };
        self.above.iter().find(|link| link.id == id).copied()
    }

    pub fn send_up(&self, sweep: &SignedSweep, replies: &[Reply], out: &mut Outbox) {
        let link = |reply: &Reply| self.link_up(sweep, &reply.route);
        for replies in replies.chunk_by(|a, b| link(a).map(|it| it.id) == link(b).map(|it| it.id)) {
            let Some(link) = link(&replies[0]) else { continue };
            for replies in split_to_fit(replies, 0) {
                let message = Up { sweep: sweep.id(), replies: replies.into() };
                out.write(link.address, COPIES, |buffer| {
                    link.key.write(buffer, Kind::FromChild, self.view.relay.0, &message, &[]);
                });
            }
        }
    }

    /// A reply to `order` with these witnesses, signed by this relay.
    pub fn report(&self, sweep: &SignedSweep, order: &Order, witnesses: Vec<Witness>) -> Reply {
        let query = match &order.task.work {
            Work::Witnesses(all) => {
                all.first().and_then(|it| it.1.queries.iter().next()).unwrap_or(0)
            }
            Work::Receipts { .. } | Work::Texts(_) => 0,
        };
        let report = self.sign(sweep, query, self.view.relay, witnesses);
        let content = Content::Witnesses { query: query.into(), report };
        Reply {
            more: Default::default(),
            route: self.route_to_here(&order.route),
            round: order.task.round,
            copies: MAX_COPIES,
            last_copies: MAX_COPIES,
            content,
        }
    }

    /// A report in the name of `relay`, but signed with this relay's key.
    pub fn sign(
        &self,
        sweep: &SignedSweep,
        query: u8,
        relay: RelayId,
        witnesses: Vec<Witness>,
    ) -> Report {
        let digest = sweep.query(query).map(|query| query.digest()).unwrap_or_default();
        let agent_key = |agent| self.view.agent_key(agent).or(Some(self.key.public()));
        Report::sign(&self.key, &digest.into(), relay, witnesses, agent_key)
            .expect("every agent has a key")
    }

    /// Forges witnesses for the hosts that `order` asks for, if this relay knows who they are, and
    /// otherwise for any hosts below it.
    pub fn invent(&mut self, order: &Order) -> Vec<Witness> {
        let mut agents = Vec::new();
        if let Work::Witnesses(requests) = &order.task.work {
            agents
                .extend(requests.iter().filter_map(|&(seat, _)| self.agent(order.task.part, seat)));
        }
        if agents.is_empty() {
            let below = self.view.agents_below.sample(&mut self.rng, WITNESSES_PER_REPORT);
            agents.extend(below.map(|&(agent, _)| agent));
        }
        // The signature is well formed, so that only a full verification can reject it.
        let signature = self.key.sign(&self.rng.random::<[u8; 16]>());
        let witness = |agent| Witness { agent, seal: Bytes(self.rng.random()).into(), signature };
        agents.into_iter().take(WITNESSES_PER_REPORT).map(witness).collect()
    }

    pub fn agent(&self, part: PartId, seat: u8) -> Option<AgentId> {
        let store = self.view.stores.iter().find(|it| it.store == part.store)?;
        let is_there = |&&(_, at): &&(AgentId, u32)| PartId::of(part.store, at) == (part, seat);
        store.agents.iter().find(is_there).map(|&(agent, _)| agent)
    }
}
