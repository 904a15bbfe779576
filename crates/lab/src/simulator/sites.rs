//! The queriers' data centres, and all that queriers say to each other to keep one of them sweeping.
//!
//! Each runs the shipped [`Succession`], and the sweeper copies its sweeps to its successor. The ledger is
//! not here: it takes no time.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use rand::rngs::Xoshiro256PlusPlus;
use tallyproof_protocol::{
    Copies, Time,
    succession::{Beat, Readiness, Roles, Succession, TICK},
};
use tallyproof_registry::QuerierId;

use super::{
    World,
    world::{Liveness, PING_EVERY_MS},
};
use crate::querier_links::{QuerierLinks, Stream};

/// A message that fits one packet.
pub const SMALL_BYTES: usize = 300;

pub struct Sites {
    /// These reach each other, and no other querier.
    pub cut_off: Vec<QuerierId>,
    /// These lose this share of their packets to and from other sites.
    pub lossy: (Vec<QuerierId>, f64),
    /// This one has been told to stop.
    pub stopping: Option<QuerierId>,
    /// This one only takes questions.
    front: QuerierId,
    links: QuerierLinks,
    /// By querier, with the roles that its protocol was last told.
    successions: Vec<(Succession<u64>, Roles<u64>)>,
    /// By when they arrive, each with its sender and its receiver.
    in_flight: BTreeMap<Time, Vec<(QuerierId, QuerierId, Message)>>,
    advanced_at: Time,
    rng: Xoshiro256PlusPlus,
}

enum Message {
    Beat(Beat<u64>),
    Copies(Copies),
    Confirmed(u64),
}

impl Sites {
    /// All are in one site at first, and the first of them sweeps.
    pub(super) fn new(world: &mut World<'_>, front: QuerierId) -> Self {
        let all = 0..world.plan.queriers().count() as u64;
        let start = |own| (Succession::new(own, all.clone(), 0), Roles::default());
        let (cut_off, lossy, stopping, links, in_flight, advanced_at) = Default::default();
        let (successions, rng) =
            (all.clone().map(start).collect(), world.plan.seed.rng("sites", 0));
        let mut sites = Self {
            cut_off,
            lossy,
            stopping,
            front,
            links,
            successions,
            in_flight,
            advanced_at,
            rng,
        };
        world.appoint(Some(QuerierId(0)));
        while sites.sweeper_for(front).is_none() {
            world.wait(TICK);
            sites.successions[0].0.found(world.now(), 1);
            sites.advance(world);
        }
        sites
    }

    /// Moves the queriers to so many sites, with this delay each way between them.
    pub fn spread(&mut self, sites: usize, delay_ms: u32) {
        self.links = QuerierLinks { sites: Some(sites), delay_ms, ..self.links };
    }

    pub fn site_with(&self, querier: QuerierId) -> Vec<QuerierId> {
        let site = |it: QuerierId| self.links.site_of(it.index(), self.successions.len());
        (0..self.successions.len() as u64).map(id).filter(|&it| site(it) == site(querier)).collect()
    }

    pub(super) fn sweeper_for(&self, querier: QuerierId) -> Option<QuerierId> {
        self.successions[querier.index()].1.sweeper.map(id)
    }

    pub(super) fn is_linked(&self, world: &World<'_>, from: QuerierId, to: QuerierId) -> bool {
        matches!(world.liveness(to), Liveness::InReach) && !self.is_cut(from, to)
    }

    /// Draws how long a message of this size takes.
    pub(super) fn trip(&mut self, from: QuerierId, to: QuerierId, bytes: usize) -> Duration {
        let (lossy, share) = &self.lossy;
        let loss = if lossy.contains(&from) || lossy.contains(&to) { *share } else { 0.0 };
        let path = QuerierLinks { loss, ..self.links }
            .path([from.index(), to.index()], self.successions.len());
        let any_time = Instant::now();
        Stream::new(any_time).send(bytes, path, any_time, &mut self.rng) - any_time
    }

    pub(super) fn advance(&mut self, world: &mut World<'_>) {
        let now = world.now();
        let before = std::mem::replace(&mut self.advanced_at, now);
        let is_due = |every_ms: u64| before.micros / 1000 / every_ms < now.micros / 1000 / every_ms;
        self.deliver(world);
        for own in world.plan.queriers() {
            if is_due(PING_EVERY_MS) {
                self.gauge(world, own);
            }
            if is_due(TICK.as_millis() as u64) && world.at_querier(own, |_, _| ()).is_some() {
                for (to, beat) in self.successions[own.index()].0.tick(now) {
                    self.send(now, (own, id(to)), Message::Beat(beat));
                }
            }
        }
        self.deliver(world);
        for own in world.plan.queriers() {
            let (succession, told) = &mut self.successions[own.index()];
            let roles = succession.roles();
            if std::mem::replace(told, roles) != roles {
                world.at_querier(own, |it, _| it.follow_roles(now, own.0.into(), roles));
            }
            if roles.reign.is_some_and(|it| id(it.sweeper) == own)
                && let Some(Some((to, copies))) = world.at_querier(own, |it, _| it.poll_copies(now))
            {
                self.send(now, (own, id(to)), Message::Copies(copies));
            }
        }
        self.deliver(world);
        if let Some(new) =
            self.sweeper_for(self.front).filter(|&it| Some(it) != world.ledger.leader)
        {
            world.appoint(Some(new));
        }
    }

    fn gauge(&mut self, world: &World<'_>, own: QuerierId) {
        let (now, is_unable) = (world.now(), own == self.front || Some(own) == self.stopping);
        if let Some(reach) = world.at_querier(own, |it, out| it.gauge_reach(now, out)) {
            let readiness = if is_unable { Readiness::Unable } else { Readiness::Ready };
            self.successions[own.index()].0.set_fitness(readiness, reach);
        }
    }

    fn deliver(&mut self, world: &World<'_>) {
        let now = world.now();
        while let Some(due) = self.in_flight.first_entry().filter(|it| *it.key() <= now) {
            let (at, messages) = due.remove_entry();
            for (from, to, message) in messages {
                match message {
                    _ if self.is_cut(from, to) || world.at_querier(to, |_, _| ()).is_none() => {}
                    Message::Beat(beat) => {
                        self.successions[to.index()].0.hear(at, from.0.into(), beat)
                    }
                    Message::Copies(copies) => {
                        world.at_querier(to, |it, _| it.keep_copies(at, copies.clone()));
                        self.send(at, (to, from), Message::Confirmed(copies.number));
                    }
                    Message::Confirmed(number) => {
                        _ = world.at_querier(to, |it, _| it.confirm_copies(number))
                    }
                }
            }
        }
    }

    fn send(&mut self, now: Time, (from, to): (QuerierId, QuerierId), message: Message) {
        let bytes = match &message {
            Message::Copies(it) => tallyproof_ledger::wire::encode(it, Vec::new()).len(),
            _ => SMALL_BYTES,
        };
        let arrives_at = now + self.trip(from, to, bytes);
        self.in_flight.entry(arrives_at).or_default().push((from, to, message));
    }

    fn is_cut(&self, from: QuerierId, to: QuerierId) -> bool {
        self.cut_off.contains(&from) != self.cut_off.contains(&to)
    }
}

fn id(number: u64) -> QuerierId {
    QuerierId(number as u8)
}
