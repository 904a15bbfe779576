//! A relay's links to the agents of the stores that it serves.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, RelayId, RelayView, SecretKey, StoreId};

use super::budget::Budget;
use super::elsewhere::Elsewhere;
use crate::{
    Outbox, Time,
    tuning::TUNING,
    wire::{Freshness, Greeting, KeyVersions, Kind, LinkKey, PartId, Seats, StandIn, ToAgent},
};

/// The copies of a hello that come within this time share one welcome.
const WELCOME_GAP: Duration = Duration::from_millis(100);

/// A cookie is good for between one and two of these.
const COOKIE_PERIOD: Duration = Duration::from_secs(10);

/// A host is asked directly once its segment's collectors have missed it this many times in a row.
const MISSES_WHEN_ISOLATED: u8 = 2;

/// Beyond a store's first part, hosts say hello this many at a time, and this far apart. All at once
/// they would fill a narrow link for seconds.
const HELLOS_AT_ONCE: u32 = 16;
const HELLOS_APART: Duration = Duration::from_millis(500);

/// What a relay has learned from an agent's hello, and should keep across a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub address: SocketAddr,
    pub segment: Option<u32>,
}

#[derive(Default)]
pub struct Stores {
    parts: BTreeMap<PartId, Part>,
    budgets: BTreeMap<StoreId, Budget>,
    /// Sorted by ID for binary search. A hash table would be slower, because it would rarely be in
    /// the CPU cache.
    agents: Vec<AgentId>,
    places: Vec<(PartId, u8)>,
}

#[derive(Default)]
pub struct Part {
    seats: Seats,
    /// In order of seat.
    links: Vec<AgentLink>,
    /// The hosts that have been probed since the store last replied, and when that began.
    pub probed: (Seats, Time),
    /// Whether its store is so large that each poll disturbs many hosts of other parts.
    is_crowded: bool,
}

#[derive(Clone)]
pub struct AgentLink {
    pub agent: AgentId,
    /// Worked out when first needed, so that a relay starts at once.
    pub key: Option<LinkKey>,
    pub contact: Option<Contact>,
    /// Its address before that, until the next welcome has told both.
    moved_from: Option<SocketAddr>,
    elsewhere: Elsewhere,
    /// How many collectors in a row have not heard it.
    pub lan_misses: u8,
    /// Whether its last hello said that it knows of teams.
    pub joins_teams: bool,
    /// How much earlier than most of the relay's agents it is to say hello.
    hello_lead: Duration,
    /// A running agent will have said hello again by this time.
    pub hello_due_at: Time,
    next_welcome_at: Time,
    /// The keepalive interval from the agent's last hello.
    keepalive_s: u16,
    /// The nonce that the last welcome answered.
    nonce: u64,
    /// How many cookies have been used. Each spoils all earlier ones.
    changes: u32,
}

pub struct Hello {
    pub contact: Contact,
    pub keepalive_s: u16,
    pub freshness: Freshness,
    pub joins_teams: bool,
}

impl Stores {
    /// Keeps what is known of the agents that are still served.
    pub fn update(&mut self, view: &RelayView) {
        let (mut old, mut places) = (std::mem::take(self), BTreeMap::new());
        for served in &view.stores {
            self.budgets
                .insert(served.store, old.budgets.remove(&served.store).unwrap_or_default());
            let last_seat = served.agents.iter().map(|it| it.1).max().unwrap_or(0);
            let last_part = PartId::of(served.store, last_seat).0;
            for &(agent, seat) in &served.agents {
                let hello_lead =
                    HELLOS_APART * seat.saturating_sub(u8::MAX.into()).div_ceil(HELLOS_AT_ONCE);
                let (id, seat) = PartId::of(served.store, seat);
                let link =
                    old.link(agent).map_or(AgentLink::new(agent), |(_, known)| known.clone());
                let link = AgentLink { hello_lead, ..link };
                let part = self.parts.entry(id).or_insert_with(|| Part::beside(last_part));
                part.links.insert(part.seats.position(seat), link);
                part.seats.insert(seat);
                places.insert(agent, (id, seat));
            }
        }
        (self.agents, self.places) = places.into_iter().unzip();
    }

    /// A part, and the budget that it shares with the rest of its store.
    pub fn part(&mut self, id: PartId) -> Option<(&mut Part, &mut Budget)> {
        self.parts.get_mut(&id).zip(self.budgets.get_mut(&id.store))
    }

    /// In order, each with its number.
    pub fn parts_of(&self, store: StoreId) -> impl Iterator<Item = (u32, &Part)> {
        let parts = self.parts.range(PartId::of(store, 0).0..=PartId::of(store, u32::MAX).0);
        parts.map(|(id, part)| (id.number, part))
    }

    /// The agent's part and seat, and the link to it.
    pub fn link(&mut self, agent: AgentId) -> Option<((PartId, u8), &mut AgentLink)> {
        let (part, seat) = self.places[self.agents.binary_search(&agent).ok()?];
        Some(((part, seat), self.parts.get_mut(&part)?.link_mut(seat)?))
    }

    /// Sends every agent a welcome, so that agents learn of new keys without waiting for their next
    /// hello.
    pub fn welcome_all(&mut self, now: Time, view: &RelayView, out: &mut Outbox) {
        for link in self.parts.values_mut().flat_map(|part| &mut part.links) {
            link.welcome(now, view, (link.nonce, TUNING.copies), out);
        }
    }

    pub fn contacts(&self) -> Vec<(AgentId, Contact)> {
        let links = self.parts.values().flat_map(|part| &part.links);
        links.filter_map(|link| Some((link.agent, link.contact?))).collect()
    }
}

impl Part {
    /// One with no hosts yet, of the store that ends with `last`.
    pub fn beside(last: PartId) -> Self {
        let is_crowded = last >= PartId::of(last.store, StandIn::SEATS_WITHOUT).0;
        Self { is_crowded, ..Self::default() }
    }

    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    /// For a querier's own jobs, which link only the hosts that they ask.
    pub fn add(&mut self, seat: u8, agent: AgentId, contact: Contact, key: LinkKey) {
        if let Some(link) = self.link_mut(seat) {
            link.contact = Some(contact);
        } else {
            let link =
                AgentLink { key: Some(key), contact: Some(contact), ..AgentLink::new(agent) };
            self.links.insert(self.seats.position(seat), link);
            self.seats.insert(seat);
        }
    }

    pub fn links(&self) -> &[AgentLink] {
        &self.links
    }

    pub fn link(&self, seat: u8) -> Option<&AgentLink> {
        self.seats.contains(seat).then(|| &self.links[self.seats.position(seat)])
    }

    pub fn link_mut(&mut self, seat: u8) -> Option<&mut AgentLink> {
        self.seats.contains(seat).then(|| &mut self.links[self.seats.position(seat)])
    }

    /// The seats on each segment, going by their hellos.
    pub fn segments(&self) -> BTreeMap<u32, Seats> {
        let mut segments = BTreeMap::<_, Seats>::new();
        for (seat, link) in self.seats.iter().zip(&self.links) {
            if let Some(segment) = link.contact.and_then(|contact| contact.segment) {
                segments.entry(segment).or_default().insert(seat);
            }
        }
        segments
    }

    /// The seats that their segment's collectors have lately not heard.
    pub fn isolated(&self) -> Seats {
        self.seats_where(|link| link.lan_misses >= MISSES_WHEN_ISOLATED)
    }

    pub fn seats_where(&self, holds: impl Fn(&AgentLink) -> bool) -> Seats {
        let seats = self.seats.iter().zip(&self.links);
        seats.filter(|(_, link)| holds(link)).map(|(seat, _)| seat).collect()
    }
}

impl AgentLink {
    pub fn new(agent: AgentId) -> Self {
        let (key, contact, moved_from, lan_misses, next_welcome_at) = Default::default();
        let (hello_due_at, keepalive_s) = (Time::NEVER, u16::MAX);
        Self {
            agent,
            key,
            contact,
            moved_from,
            elsewhere: Elsewhere::default(),
            lan_misses,
            joins_teams: false,
            hello_lead: Duration::ZERO,
            hello_due_at,
            next_welcome_at,
            keepalive_s,
            nonce: 0,
            changes: 0,
        }
    }

    /// Anyone can replay a hello, so one that would change a known link must first come again with
    /// a cookie that was sent to its address. `seed` is new for each run of the relay.
    pub fn take_hello(
        &mut self,
        now: Time,
        Hello { contact, keepalive_s, freshness, joins_teams }: Hello,
        (view, seed): (&RelayView, u64),
        out: &mut Outbox,
    ) -> Option<()> {
        let Freshness { nonce, cookie: echoed } = freshness;
        if self.contact.is_some_and(|known| (known, self.keepalive_s) != (contact, keepalive_s)) {
            let (key, period) = (self.key?, now.micros / COOKIE_PERIOD.as_micros() as u64);
            let [cookie, earlier] = [period, period.wrapping_sub(1)]
                .map(|it| key.cookie(&(seed, self.changes, it, contact, keepalive_s, nonce)));
            if echoed != Some(cookie) && echoed != Some(earlier) {
                let challenge = ToAgent::Challenge { relay: view.relay, nonce, cookie };
                out.write(contact.address, 1, |buffer| {
                    key.write(buffer, Kind::ToAgent, self.agent.0, &challenge, &[]);
                });
                return None;
            }
            (self.next_welcome_at, self.changes) = (now, self.changes.wrapping_add(1));
        }
        let before = self.contact.replace(contact).map(|it| it.address);
        self.moved_from = before.filter(|&it| it != contact.address).or(self.moved_from);
        self.elsewhere.forget(contact.address);
        self.moved_from.into_iter().for_each(|it| self.elsewhere.note(it));
        (self.keepalive_s, self.joins_teams) = (keepalive_s, joins_teams);
        self.hello_due_at = now + 2 * Duration::from_secs(keepalive_s.max(1).into());
        if self.next_welcome_at <= now {
            (self.next_welcome_at, self.nonce) = (now + WELCOME_GAP, nonce);
            return self.welcome(now, view, (nonce, TUNING.copies), out);
        }
        // The last welcome may have been for a replay. A single copy amplifies no flood.
        (nonce != self.nonce).then(|| self.welcome(now, view, (nonce, 1), out))?
    }

    /// Greetings also go to this address from now on.
    pub fn note_elsewhere(&mut self, address: SocketAddr) {
        self.elsewhere.note(address);
    }

    /// Sends a greeting to one other address of the key, once, so that it amplifies no flood.
    pub fn pass_on(
        &mut self,
        from: SocketAddr,
        relay: RelayId,
        greeting: Greeting,
        out: &mut Outbox,
    ) -> Option<()> {
        let linked = self.contact.map(|it| it.address);
        if linked != Some(from) {
            self.elsewhere.note(from);
        }
        let to = linked.filter(|&it| it != from).or_else(|| self.elsewhere.next_but(from));
        let (key, to) = (self.key?, to?);
        out.write(to, 1, |buffer| {
            key.write(
                buffer,
                Kind::ToAgent,
                self.agent.0,
                &ToAgent::Greeting { relay, greeting },
                &[],
            );
        });
        Some(())
    }

    pub fn derive_key(&mut self, own: &SecretKey, view: &RelayView) -> Option<LinkKey> {
        if self.key.is_none() {
            self.key = LinkKey::between(own, &view.agent_key(self.agent)?);
        }
        self.key
    }

    /// Replies to a hello. Most of a relay's agents are asked to send their next hello at the same
    /// instant, so that the relay wakes once. That instant is offset by the relay's ID, so that
    /// relays do not all wake together.
    fn welcome(
        &mut self,
        now: Time,
        view: &RelayView,
        (nonce, copies): (u64, u8),
        out: &mut Outbox,
    ) -> Option<()> {
        let (relay, key, address) = (view.relay, self.key?, self.contact?.address);
        let period_ms = u64::from(self.keepalive_s.max(1)) * 1000;
        let now_ms = (now + self.hello_lead + Duration::from_millis(u64::from(relay.0) * 7919))
            .micros
            / 1000;
        let soonest_ms = period_ms / 10;
        let next_hello_ms = (soonest_ms + period_ms - (now_ms + soonest_ms) % period_ms) as u32;
        let (keys, before) = (KeyVersions::of(view.keys()), self.moved_from.take());
        let moved = before.is_some();
        let welcome = ToAgent::Welcome { relay, next_hello_ms, keys, moved, nonce };
        for address in before.into_iter().chain([address]) {
            out.write(address, copies, |buffer| {
                key.write(buffer, Kind::ToAgent, self.agent.0, &welcome, &[]);
            });
        }
        Some(())
    }
}
