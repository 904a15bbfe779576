//! Where each host can be reached without a relay, going by its knocks.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::SocketAddr,
    time::Duration,
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, StoreId};

use super::{
    Querier, Scope, Topology,
    greetings::Greetings,
    receipts::{Presence, Receipts},
};
use crate::{
    Outbox, Time,
    relay::{Budget, Contact},
    tuning::TUNING,
    wire::{
        DIRECT, Kind, Knock, LinkKey, Need, PartId, QueriersHash, Request, Seats, SignedSweep,
        Stamp, ToAgent, knock_every, tunnel_address, tunnel_owner,
    },
};

/// A host that has missed this many sweeps on every path is *down*. No answer waits for it here, and it is
/// only called as each sweep begins, until it replies or knocks.
const MISSES_WHEN_DOWN: u8 = 2;

/// The most hosts that are down which one sweep calls, and the most that it sends to one store for
/// that, which is a sixth of a DSL line's queue. If there are more, they take turns.
const MAX_CALLED: usize = 8192;
const CALL_BYTES_PER_STORE: usize = 16_000;

/// A store's round trip is the median of what this many of its hosts say, so no few can move it.
const HOSTS_PER_TRIP: usize = 15;

/// At 20% loss, this many knocks in a row are lost about once in 400,000.
const LOST_WHEN_CLOSED: u32 = 8;

/// A host that knocks this often in a row without having had a reply is probably not getting them.
const KNOCKS_WHEN_ONE_WAY: u8 = 3;

/// At 20% loss, 99% of the hosts have been heard after this many knocks.
const KNOCKS_TO_LEARN: u32 = 3;

/// By how many matches in 100 a count may be out.
const ACCURACY_PERCENT: usize = 15;

pub struct Paths {
    /// By agent ID.
    hosts: Vec<Option<Path>>,
    /// Where another querier reaches hosts that have yet to knock here, if not at the saved address. Either
    /// may be the right one: the host may have restarted, or its NAT may have a port for each querier.
    second_guesses: FxHashMap<AgentId, Contact>,
    /// The hosts that are down, and some that no longer are, each with the last sweep that called it.
    down: BTreeMap<AgentId, Option<Time>>,
    /// The hosts whose latest knock came by a tunnel.
    tunnelled: BTreeSet<AgentId>,
    /// The hosts whose store has had no relay, and that none has brought since.
    pub relayless: FxHashMap<PartId, Seats>,
    pub greetings: Greetings,
    first_knock_at: Option<Time>,
    /// See [`Querier::lose_paths`].
    were_lost: bool,
    /// How fast each store is asked.
    pub budgets: FxHashMap<StoreId, Budget>,
    /// Makes this run's cookies its own.
    secret: u64,
    /// How often the contacts have changed.
    changes: u64,
}

#[derive(Clone, Copy)]
struct Path {
    contact: Contact,
    /// `None` until the host has said that replies reach it.
    round_trip_ms: Option<u16>,
    /// How many knocks in a row have not said so.
    unanswered: u8,
    /// `None` if the contact is from an earlier run, or from another querier.
    knocked_at: Option<Time>,
    /// When it first knocked from this address.
    known_since: Time,
    /// How many times the address has changed. Each spoils all earlier cookies.
    changes: u16,
    misses: u8,
}

impl Path {
    fn to(contact: Contact) -> Self {
        Self {
            contact,
            round_trip_ms: None,
            unanswered: 0,
            knocked_at: None,
            known_since: Time::NEVER,
            changes: 0,
            misses: 0,
        }
    }
}

/// How a host's direct path to one querier stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PathState {
    Open,
    /// Its knocks arrive, but it has yet to say that the replies reach it.
    Unconfirmed,
    /// No knock has come lately: a firewall blocks them, or the host is down.
    Closed,
    /// It is open, by a tunnel to the querier's HTTPS port, since UDP does not get through.
    OverHttps,
}

impl PathState {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Open | Self::OverHttps)
    }
}

impl Paths {
    pub fn new(secret: u64) -> Self {
        let (second_guesses, down) = Default::default();
        Self {
            hosts: Vec::new(),
            second_guesses,
            down,
            tunnelled: BTreeSet::new(),
            relayless: FxHashMap::default(),
            greetings: Greetings::default(),
            first_knock_at: None,
            were_lost: false,
            budgets: FxHashMap::default(),
            secret,
            changes: 0,
        }
    }

    /// Anyone who can record a knock can send it again. So one from a new address must first come again
    /// with a cookie that was sent there.
    pub fn take_knock(
        &mut self,
        now: Time,
        (agent, key, address): (AgentId, &LinkKey, SocketAddr),
        Knock { nonce, cookie, segment, round_trip_ms, wants_reply }: Knock,
        out: &mut Outbox,
    ) {
        let mut reply = |cookie| {
            let message = ToAgent::Knocked { nonce, cookie };
            out.write(address, 1, |to| key.write(to, Kind::ToAgent, agent.0, &message, &[]));
        };
        let (contact, secret) = (Contact { address, segment }, self.secret);
        self.first_knock_at.get_or_insert(now);
        *self.slot(agent) = self.own(agent);
        let known = self.of(agent).map(|it| it.contact);
        let new = Path { round_trip_ms, knocked_at: Some(now), ..Path::to(contact) };
        let path = self.slot(agent).get_or_insert(new);
        if path.contact.address != address {
            let needed = Some(key.cookie(&(secret, path.changes, address, nonce)));
            if cookie != needed {
                return reply(needed);
            }
            (path.changes, path.known_since) = (path.changes.wrapping_add(1), now);
        }
        let unanswered = round_trip_ms.map_or(path.unanswered.saturating_add(1), |_| 0);
        let known_since = path.known_since.min(now);
        *path = Path { changes: path.changes, unanswered, known_since, ..new };
        self.second_guesses.remove(&agent);
        match tunnel_owner(address) {
            Some(_) => self.tunnelled.insert(agent),
            None => self.tunnelled.remove(&agent),
        };
        known.into_iter().for_each(|it| self.greetings.note(now, agent, Some(address), it.address));
        self.changes += u64::from(known != Some(contact));
        if wants_reply {
            reply(None);
        }
    }

    pub fn second_guess(&self, agent: AgentId) -> Option<Contact> {
        self.second_guesses.get(&agent).copied()
    }

    /// Takes the address of a host's reply, which settles between two guesses. If it passed for down, an
    /// outage may have ended, so its store's other hosts are asked and waited for once more.
    pub fn take_reply(&mut self, agent: AgentId, from: SocketAddr, topology: &Topology) {
        if self.of(agent).is_some_and(|it| it.misses >= MISSES_WHEN_DOWN) {
            let parts = topology.place(agent).map(|it| topology.parts_beside(it.part as usize));
            for part in parts.into_iter().flatten() {
                for other in
                    topology.agents(part, topology.parts[part].seats).filter(|&it| it != agent)
                {
                    if let Some(path) = self.slot(other) {
                        path.misses = path.misses.min(MISSES_WHEN_DOWN - 1);
                    }
                }
            }
        }
        if let Some(contact) = self.second_guess(agent).filter(|it| it.address == from) {
            self.second_guesses.remove(&agent);
            (*self.slot(agent), self.changes) = (Some(Path::to(contact)), self.changes + 1);
        }
    }

    /// Where to ask a host, if that is worth trying.
    pub fn contact(&self, agent: AgentId) -> Option<Contact> {
        self.of(agent).filter(|it| it.misses < MISSES_WHEN_DOWN).map(|it| it.contact)
    }

    /// The same, if its knocks still come and it gets their replies.
    pub fn open(&self, now: Time, agent: AgentId, topology: &Topology) -> Option<Contact> {
        let path = self.in_use(now, agent, topology)?;
        (path.unanswered < KNOCKS_WHEN_ONE_WAY).then_some(path.contact)
    }

    /// The hosts whose knocks still come, and by a tunnel that is their only way.
    pub fn tunnelled(&self, now: Time, topology: &Topology) -> impl Iterator<Item = AgentId> {
        self.tunnelled.iter().copied().filter(move |&agent| {
            let only_way = tunnel_address(agent, Need::OnlyWay);
            self.in_use(now, agent, topology).is_some_and(|it| it.contact.address == only_way)
        })
    }

    pub fn is_by_tunnel(&self, agent: AgentId) -> bool {
        self.of(agent).is_some_and(|it| tunnel_owner(it.contact.address).is_some())
    }

    pub fn down(&self) -> impl Iterator<Item = AgentId> {
        self.down.keys().copied()
    }

    /// Whether the host's silence here is a sign that it has stopped. It is none if the host is known to have
    /// run while its knocks did not come, or has not had the time to knock.
    pub fn shows_it_stopped(
        &self,
        (asked_at, ran_at): (Time, Option<Time>),
        agent: AgentId,
        topology: &Topology,
    ) -> bool {
        let saved = match self.own(agent) {
            Some(Path { knocked_at: Some(_), known_since, unanswered, .. }) => {
                let was_in_use = self.in_use(ran_at.unwrap_or_default(), agent, topology).is_some();
                return was_in_use && known_since <= asked_at && unanswered < KNOCKS_WHEN_ONE_WAY;
            }
            saved => saved,
        };
        self.first_knock_at.zip(topology.knock_every(agent)).is_some_and(|(first, every)| {
            let excused_until = if saved.is_some() { first + every } else { first };
            first + every <= asked_at && ran_at.is_none_or(|it| it < excused_until)
        })
    }

    /// The host's path, if its knocks were still coming at that time.
    fn in_use(&self, at: Time, agent: AgentId, topology: &Topology) -> Option<Path> {
        let longest = topology.knock_every(agent)? * LOST_WHEN_CLOSED;
        self.of(agent).filter(|it| it.knocked_at.is_some_and(|last| at - last < longest))
    }

    /// Whether it has any address for the host, however old.
    pub fn knows(&self, agent: AgentId) -> bool {
        self.own(agent).is_some()
    }

    /// The median round trip of some of these hosts. No relay has a part in it.
    pub fn round_trip(&self, hosts: impl Iterator<Item = AgentId>) -> Option<Duration> {
        let trips = hosts.filter_map(|it| self.of(it)?.round_trip_ms);
        let mut trips = Vec::from_iter(trips.take(HOSTS_PER_TRIP));
        trips.sort_unstable();
        trips.get(trips.len() / 2).map(|&it| Duration::from_millis(it.into()))
    }

    /// Takes a host that a sweep has asked here, and whether any path brought it.
    pub fn note(&mut self, agent: AgentId, was_heard: bool) {
        if let Some(Some(path)) = self.hosts.get_mut(agent.index()) {
            path.misses = if was_heard { 0 } else { path.misses.saturating_add(1) };
            self.down.extend((path.misses >= MISSES_WHEN_DOWN).then_some((agent, None)));
        }
    }

    /// Calls the hosts that are down. One that is back from an outage does not know that it was missed,
    /// so relays could hide it until its next knock. Returns those that there is room to call once more.
    pub fn call_those_down(
        &mut self,
        now: Time,
        (sweep, receipts): (&SignedSweep, &Receipts),
        out: &mut Outbox,
    ) -> Vec<AgentId> {
        let hosts = &self.hosts;
        self.down.retain(|it, _| hosts[it.index()].is_some_and(|it| it.misses >= MISSES_WHEN_DOWN));
        let is_unheard = |it: &(&AgentId, _)| receipts.presence(*it.0) == Some(Presence::Unheard);
        let mut in_turn = Vec::from_iter(self.down.iter_mut().filter(is_unheard));
        in_turn.sort_by_key(|it| *it.1);
        let store_of = |agent: &AgentId| receipts.topology.registry.agents[agent.index()].store;
        let (mut sent, mut called) = (HashMap::new(), Vec::new());
        let has_room = |(agent, _): &(&AgentId, _)| {
            let sent = sent.entry(store_of(agent)).or_insert(0);
            *sent += usize::from(TUNING.copies) * sweep.bytes.len();
            *sent <= CALL_BYTES_PER_STORE
        };
        for (&agent, called_at) in in_turn.into_iter().filter(has_room).take(MAX_CALLED) {
            *called_at = Some(now);
            called.push(agent);
        }
        self.call(now, &called, (sweep, receipts), out);
        let room = MAX_CALLED - called.len();
        called.retain(|it| 2 * sent[&store_of(it)] <= CALL_BYTES_PER_STORE);
        called.truncate(room);
        called
    }

    /// Calls those of these hosts that have yet to be heard, however long they have been silent.
    pub fn call(
        &self,
        now: Time,
        hosts: &[AgentId],
        (sweep, receipts): (&SignedSweep, &Receipts),
        out: &mut Outbox,
    ) {
        for &agent in hosts.iter().filter(|&&it| receipts.presence(it) != Some(Presence::Heard)) {
            if let Some(path) = self.of(agent) {
                receipts.topology.call(now, (agent, path.contact), (sweep, &sweep.bytes), out);
            }
        }
    }

    /// By when the hosts of a store with this many seats have had the time to knock.
    fn learned_at(&self, seats: u32) -> Time {
        self.first_knock_at.unwrap_or_default() + knock_every(seats) * KNOCKS_TO_LEARN
    }

    fn slot(&mut self, agent: AgentId) -> &mut Option<Path> {
        if self.hosts.len() <= agent.index() {
            self.hosts.resize(agent.index() + 1, None);
        }
        &mut self.hosts[agent.index()]
    }

    fn of(&self, agent: AgentId) -> Option<Path> {
        *self.hosts.get(agent.index())?
    }

    /// Leaves out a path that is only [borrowed](Querier::borrow_paths).
    fn own(&self, agent: AgentId) -> Option<Path> {
        self.of(agent).filter(|it| it.knocked_at.is_some() || !self.were_lost)
    }
}

impl Topology {
    fn knock_every(&self, agent: AgentId) -> Option<Duration> {
        let store = self.registry.agents.get(agent.index())?.store;
        Some(knock_every(self.registry.stores[store.index()].seats))
    }

    /// Asks a host for its receipt, once. One that has been heard needs none of the sweep's `bytes`.
    pub(super) fn call(
        &self,
        now: Time,
        (agent, at): (AgentId, Contact),
        (sweep, bytes): (&SignedSweep, &[u8]),
        out: &mut Outbox,
    ) {
        let Some(key) = self.direct_key(agent) else { return };
        let (stamp, copies, request) = (Stamp::at(now), TUNING.copies, Request::Receipt);
        let ask = ToAgent::Ask { relay: DIRECT, sweep: sweep.id(), stamp, copies, request };
        out.write(at.address, copies, |to| key.write(to, Kind::ToAgent, agent.0, &ask, bytes));
    }
}

impl Querier {
    /// Tells a host that has knocked where the queriers are, unless it `knows`. Its next check-in may be
    /// minutes away, and until then it would ignore a querier that has moved.
    pub(super) fn tell_of_moves(
        &self,
        (agent, key, from): (AgentId, &LinkKey, SocketAddr),
        knows: QueriersHash,
        out: &mut Outbox,
    ) {
        let Topology { registry, queriers_hash, .. } = &*self.topology;
        if knows != *queriers_hash
            && self.paths.of(agent).is_some_and(|it| it.contact.address == from)
        {
            let (registry_version, addresses) = (registry.version, registry.direct_addresses());
            let news = ToAgent::Queriers { registry_version, addresses };
            out.write(from, 1, |to| key.write(to, Kind::ToAgent, agent.0, &news, &[]));
        }
    }

    /// A host that is away is not asked here. Its knock shows sooner than its check-in that it is back.
    pub(super) fn expect_if_away(&mut self, now: Time, agent: AgentId) {
        let is_away = self.fleet.absences.away.binary_search(&agent).is_ok();
        if is_away && self.direct_path(now, agent).is_open() {
            self.expect(now, agent);
        }
    }

    /// Whether a query's count depends on unheard hosts that have not had the time to knock since their
    /// addresses were lost. Relays could be hiding any of them.
    pub(super) fn awaits_knocks(
        &self,
        (receipts, started_at): (&Receipts, Time),
        (scope, matched): (&Scope, u32),
    ) -> bool {
        let topology = &receipts.topology;
        let unknown = |(part, &scope): (usize, &Seats)| {
            let seats = topology.registry.stores[topology.parts[part].id.store.index()].seats;
            let is_early = started_at < self.paths.learned_at(seats);
            let unheard = topology.agents(part, receipts.seats(part, Presence::Unheard) & scope);
            let is_new = |it: Path| it.knocked_at.is_some() && started_at < it.known_since;
            unheard.filter(|&it| is_early && self.paths.own(it).is_none_or(is_new)).count()
        };
        (self.paths.were_lost || self.fleet.runs.of_backup.is_some()) && {
            let unknown: usize = scope.seats.iter().enumerate().map(unknown).sum();
            unknown * 100 > (matched as usize + unknown) * ACCURACY_PERCENT
        }
    }

    /// Says that this querier has started without the hosts' addresses, until [`Self::restore_paths`].
    pub fn lose_paths(&mut self) {
        self.paths.were_lost = true;
    }

    /// Whether [`Self::known_paths`] still lacks many of those, and so is fit only for [`Self::borrow_paths`].
    pub fn lacks_paths(&self, now: Time) -> bool {
        let Paths { were_lost, first_knock_at, .. } = self.paths;
        were_lost && (first_knock_at.is_none() || now < self.paths.learned_at(0))
    }

    /// Each host's contact, by agent ID. Save them for [`Self::restore_paths`].
    pub fn known_paths(&self) -> Vec<Option<Contact>> {
        self.paths.hosts.iter().map(|it| it.map(|it| it.contact)).collect()
    }

    /// Where the host last knocked from.
    pub fn direct_address(&self, agent: AgentId) -> Option<SocketAddr> {
        self.paths.own(agent).map(|it| it.contact.address)
    }

    /// It rises whenever [`Self::known_paths`] may have changed.
    pub fn path_changes(&self) -> u64 {
        self.paths.changes
    }

    /// Takes an earlier run's contacts, or another querier's, for the hosts that have yet to knock here.
    pub fn restore_paths(&mut self, known: Vec<Option<Contact>>) {
        self.paths.were_lost = false;
        self.borrow_paths(known);
    }

    /// The same for the contacts of a run that had lost them too. They are only worth trying: a host's
    /// silence at one is no reason to verify an answer without it.
    pub fn borrow_paths(&mut self, known: Vec<Option<Contact>>) {
        self.paths.changes += 1;
        for (agent, contact) in (0..).zip(known).filter_map(|(n, it)| Some((AgentId(n), it?))) {
            let own = *self.paths.slot(agent).get_or_insert(Path::to(contact));
            if own.knocked_at.is_none() && own.contact.address != contact.address {
                self.paths.second_guesses.insert(agent, contact);
            }
        }
    }

    pub fn direct_path(&self, now: Time, agent: AgentId) -> PathState {
        match self.paths.in_use(now, agent, &self.topology) {
            Some(_) if self.paths.tunnelled.contains(&agent) => PathState::OverHttps,
            Some(Path { round_trip_ms: Some(_), .. }) => PathState::Open,
            Some(_) => PathState::Unconfirmed,
            None => PathState::Closed,
        }
    }
}
