//! Which top relays this querier can reach, whether or not it is sweeping, and which relays are down.
//!
//! Only an authentic, fresh pong counts. So a relay can misrepresent its own link, but not the link
//! of any other relay.

use std::{collections::HashMap, time::Duration};

use tallyproof_registry::{Bytes, RelayId, StoreId};

use super::{Querier, Topology};
use crate::{
    Outbox,
    wire::{Down, Frame, Kind, PartId},
};

/// A relay is out of reach once it has been silent through this many pings. Counting pings, and not
/// time, keeps a querier that was paused from blaming its links.
const MISSES: u64 = 4;
/// Pings are small, and may get through where sweeps do not. So once sweeps have heard nobody for
/// this many pings, every store counts as out of reach. That is longer than a slow link or a full
/// queue explains. It lasts until somebody is heard, or a dark fleet would keep the lead moving.
const PINGS_WHILE_SILENT: u32 = 10;
/// The querier that watches the fleet sends one ping in this many to each lower relay, or one in
/// `WHILE_IN_DOUBT` after a miss, until it has missed `MISSES_WHEN_DOWN` in a row.
const TO_LOWER_RELAYS: u64 = 100;
const WHILE_IN_DOUBT: u64 = 5;
const MISSES_WHEN_DOWN: u64 = 12;
const COPIES: u8 = 2;
const YOUNG_SWEEP: Duration = Duration::from_millis(400);

/// Why a querier's own links may be what keeps hosts from being heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReachDoubt {
    /// A store was not heard, and some of its routes start at relays that answer no pings.
    Routes,
    /// Answers keep lacking many receipts or witnesses, or one did while a top relay is out of reach.
    Shortfall,
}

/// What a querier asks to compare its links with another's. It brings as many witnesses as any
/// question does, and its matches are not remembered.
pub const TRIAL_QUESTION: &str = "true // on trial";

/// Fewer withheld witnesses than this say nothing of the querier's link.
const MANY_WITHHELD: usize = 5;

/// How the latest answers have fared.
#[derive(Default)]
pub struct Shortfalls {
    /// Rises by two with a poor answer, and falls by one with any other.
    score: u32,
    latest: u32,
}

impl Shortfalls {
    /// Returns whether the answer lacks more than is usual.
    pub fn note(&mut self, topology: &Topology, unheard: u32, withheld: usize) -> bool {
        let tolerated = topology.registry.settings.tolerance() * topology.hosts.len() as f64;
        if f64::from(unheard) <= tolerated && withheld < MANY_WITHHELD {
            self.score = self.score.saturating_sub(1);
            return false;
        }
        (self.score, self.latest) = ((self.score + 2).min(6), unheard + withheld as u32);
        true
    }
}

#[derive(Default)]
pub struct Pings {
    /// The number of the latest ping. Numbers start at random, so that a pong for one querier
    /// cannot be replayed to another.
    sent: u64,
    links: HashMap<RelayId, Link>,
    /// How many consecutive pings were sent while sweeps heard nobody.
    while_silent: u32,
}

struct Link {
    /// The number of the latest ping that the relay has answered.
    answered: u64,
    /// The value of `sent` when the relay was last heard.
    heard_after: u64,
    has_answered: bool,
    /// How many pings the relay has been sent since it was last heard.
    missed: u64,
}

impl Pings {
    pub fn new(seed: &[u8; 32]) -> Self {
        let random = Bytes::truncated(&blake3::derive_key("tallyproof first ping v1", seed));
        Self { sent: u64::from_be_bytes(random.0) / 2, ..Self::default() }
    }

    pub fn is_in_reach(&self, top: RelayId) -> bool {
        self.links.get(&top).is_none_or(|link| self.sent - link.heard_after <= MISSES)
    }

    /// Whether sweeps have for long heard nobody, and nobody has been heard since.
    pub fn is_deaf(&self) -> bool {
        self.while_silent > PINGS_WHILE_SILENT
    }

    pub fn end_silence(&mut self) {
        self.while_silent = 0;
    }

    pub fn is_down(&self, relay: RelayId) -> bool {
        self.links.get(&relay).is_some_and(|link| link.missed > MISSES_WHEN_DOWN)
    }

    /// Whether the latest ping goes to this lower relay too.
    fn is_due(&self, relay: RelayId) -> bool {
        let is_in_doubt =
            !self.is_down(relay) && self.links.get(&relay).is_some_and(|link| link.missed > 0);
        let every = if is_in_doubt { WHILE_IN_DOUBT } else { TO_LOWER_RELAYS };
        (self.sent + u64::from(relay.0)).is_multiple_of(every)
    }

    /// A reply to a young sweep is as good as a pong, which a busy link may drop. A later one may
    /// be for an order that was sent before the link to the relay failed.
    pub fn heard(&mut self, top: RelayId, sweep_age: Duration) {
        if let Some(link) = self.links.get_mut(&top) {
            link.missed = 0;
            if sweep_age < YOUNG_SWEEP {
                link.heard_after = self.sent;
            }
        }
    }

    pub fn take_pong(&mut self, topology: &Topology, frame: Frame<'_>) -> Option<()> {
        let (top, number) = (RelayId(frame.id), frame.peek()?);
        let link = self.links.get_mut(&top)?;
        let is_new = link.answered < number && number <= self.sent;
        (is_new && topology.relay_key(top)?.verifies(frame)).then_some(())?;
        *link = Link { answered: number, heard_after: self.sent, has_answered: true, missed: 0 };
        Some(())
    }
}

impl Querier {
    /// The relays that have answered a ping, and are still in reach.
    pub fn relays_answering_pings(&self) -> Vec<RelayId> {
        let pings = &self.fleet.pings;
        let answered = pings.links.iter().filter(|(_, link)| link.has_answered);
        answered.map(|(&id, _)| id).filter(|&id| pings.is_in_reach(id)).collect()
    }

    /// Whether the relay has been heard since it was last pinged.
    pub fn has_answered_probe(&self, relay: RelayId) -> bool {
        self.fleet.pings.links.get(&relay).is_some_and(|link| link.missed == 0)
    }

    /// Pings every relay without parents: the top ones, and those that are waiting for a place. While
    /// it watches the fleet, it pings a few of the others too. Call it at a steady rate, which decides
    /// how soon a loss is noticed.
    pub fn ping(&mut self, out: &mut Outbox) {
        let hears_nobody = self.hears_nobody();
        let pings = &mut self.fleet.pings;
        pings.sent += 1;
        if !pings.is_deaf() {
            pings.while_silent = if hears_nobody { pings.while_silent + 1 } else { 0 };
        }
        let is_due = |relay| self.idle_sweep.is_some() && pings.is_due(relay);
        let relays = self.topology.registry.serving();
        let due = relays.filter(|&(id, it)| it.parents.is_empty() || is_due(id));
        let due = Vec::from_iter(due.map(|(id, _)| id));
        self.probe(&due, out);
    }

    /// Sends the latest ping to these relays, of any layer.
    pub fn probe(&mut self, relays: &[RelayId], out: &mut Outbox) {
        let (pings, own) = (&mut self.fleet.pings, self.next_serial.querier);
        let before = pings.sent.saturating_sub(1);
        for &id in relays {
            let Some(relay) = self.topology.registry.relays.get(id.index()) else { continue };
            let Some(key) = self.topology.relay_key(id) else { continue };
            let link = pings.links.entry(id).or_insert(Link {
                answered: before,
                heard_after: before,
                has_answered: false,
                missed: 0,
            });
            link.missed += 1;
            out.write(relay.address, COPIES, |buffer| {
                key.write(buffer, Kind::FromQuerier, own.0.into(), &Down::Ping(pings.sent), &[]);
            });
        }
    }

    /// Whether a relay at which some route starts answers no pings.
    pub fn lacks_a_top_relay(&self) -> bool {
        let mut tops = self.topology.registry.serving().flat_map(|(_, it)| &it.parents);
        let mut serving_stores = self.topology.registry.stores.iter().flat_map(|it| &it.relays);
        let is_lost = |&relay: &RelayId| {
            self.topology.registry.relays[relay.index()].parents.is_empty()
                && !self.fleet.pings.is_in_reach(relay)
        };
        tops.any(is_lost) || serving_stores.any(is_lost)
    }

    /// How many receipts and witnesses this querier has been missing, if another querier might get them.
    pub fn doubt_about_reach(&self) -> Option<(ReachDoubt, u32)> {
        let (topology, fleet) = (&self.topology, &self.fleet);
        let lacks_a_route = |&(store, _): &(StoreId, u32)| {
            let routes =
                topology.part_index(PartId { store, number: 0 }).map(|it| topology.routes(it));
            routes
                .into_iter()
                .flatten()
                .any(|it| fleet.is_open(it) && !fleet.pings.is_in_reach(it[0]))
        };
        let least_score = if self.lacks_a_top_relay() { 2 } else { 4 };
        match fleet.unheard_stores.iter().any(lacks_a_route) {
            true => Some((ReachDoubt::Routes, fleet.unheard_hosts)),
            false => (fleet.shortfalls.score >= least_score)
                .then_some((ReachDoubt::Shortfall, fleet.shortfalls.latest)),
        }
    }

    /// How many stores have a working route from this querier. Each store has several routes, so a
    /// relay that withholds pongs changes the count only if it could have cut a store off anyway.
    pub fn stores_in_reach(&self) -> usize {
        if self.fleet.pings.is_deaf() {
            return 0;
        }
        let (topology, fleet) = (&self.topology, &self.fleet);
        let has_route = |part| {
            let mut routes = topology.routes(part).iter();
            routes.any(|route| fleet.pings.is_in_reach(route[0]) && fleet.is_open(route))
        };
        topology.stores().filter(|(_, parts)| has_route(parts.start)).count()
    }
}
