//! Where each host can be reached without a relay, going by its knocks.

use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, StoreId};

use super::{
    Querier, Topology,
    sweep::{OpenSweep, Presence},
};
use crate::{
    Outbox, Time,
    relay::{Budget, Contact},
    tuning::TUNING,
    wire::{DIRECT, Kind, Knock, LinkKey, Request, Stamp, ToAgent, knock_every},
};

/// A host that has missed this many sweeps on every path is *down*. No answer waits for it here, and it is
/// only called once in each sweep, until it replies or knocks.
const MISSES_WHEN_DOWN: u8 = 2;

/// The most hosts that are down which one sweep calls, and the most that it sends to one store for
/// that, which is a sixth of a DSL line's queue. If there are more, they take turns.
const MAX_CALLED: usize = 8192;
const CALL_BYTES_PER_STORE: usize = 16_000;

/// A store's round trip is the median of what this many of its hosts say, so no few can move it.
const HOSTS_PER_TRIP: usize = 15;

/// At 20% loss, this many knocks in a row are lost about once in 400,000.
const LOST_WHEN_CLOSED: u32 = 8;

pub struct Paths {
    /// By agent ID.
    hosts: Vec<Option<Path>>,
    /// The hosts that are down, and some that no longer are, each with the last sweep that called it.
    down: BTreeMap<AgentId, Option<Time>>,
    /// When the last sweep began that called them.
    called_at: Option<Time>,
    /// How fast each store is asked.
    pub budgets: HashMap<StoreId, Budget>,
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
    /// `None` if the contact was saved by an earlier run.
    knocked_at: Option<Time>,
    /// How many times the address has changed. Each spoils all earlier cookies.
    changes: u16,
    misses: u8,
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
}

impl Paths {
    pub fn new(secret: u64) -> Self {
        let (down, called_at) = Default::default();
        Self { hosts: Vec::new(), down, called_at, budgets: HashMap::new(), secret, changes: 0 }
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
        let known = self.of(agent).map(|it| it.contact);
        let new = Path { contact, round_trip_ms, knocked_at: Some(now), changes: 0, misses: 0 };
        let path = self.slot(agent).get_or_insert(new);
        if path.contact.address != address {
            let needed = Some(key.cookie(&(secret, path.changes, address, nonce)));
            if cookie != needed {
                return reply(needed);
            }
            path.changes = path.changes.wrapping_add(1);
        }
        *path = Path { changes: path.changes, ..new };
        self.changes += u64::from(known != Some(contact));
        if wants_reply {
            reply(None);
        }
    }

    /// Where to ask a host, if that is worth trying.
    pub fn contact(&self, agent: AgentId) -> Option<Contact> {
        self.of(agent).filter(|it| it.misses < MISSES_WHEN_DOWN).map(|it| it.contact)
    }

    /// Whether the host has ever knocked, as far as this querier knows.
    pub fn knows(&self, agent: AgentId) -> bool {
        self.of(agent).is_some()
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

    /// Calls the hosts that are down, if this sweep is new. One that is back from an outage does not
    /// know that it was missed, so relays could hide it until its next knock. Its reply comes before
    /// theirs, and it is then asked like any other host.
    pub fn call_those_down(&mut self, sweep: &OpenSweep, out: &mut Outbox) {
        if self.called_at >= Some(sweep.started_at) {
            return;
        }
        self.called_at = Some(sweep.started_at);
        let (OpenSweep { receipts, signed, .. }, hosts) = (sweep, &self.hosts);
        self.down.retain(|&agent, _| {
            hosts[agent.index()].is_some_and(|it| it.misses >= MISSES_WHEN_DOWN)
                && receipts.presence(agent) == Some(Presence::Unheard)
        });
        let mut in_turn = Vec::from_iter(&mut self.down);
        in_turn.sort_by_key(|it| *it.1);
        let (stamp, copies, request) = (Stamp::default(), TUNING.copies, Request::Receipt);
        let ask = ToAgent::Ask { relay: DIRECT, sweep: signed.id(), stamp, copies, request };
        let (topology, mut sent) = (&receipts.topology, HashMap::new());
        let has_room = |(agent, _): &(&AgentId, _)| {
            let sent = sent.entry(topology.registry.agents[agent.index()].store).or_insert(0);
            *sent += usize::from(copies) * signed.bytes.len();
            *sent <= CALL_BYTES_PER_STORE
        };
        for (&agent, called_at) in in_turn.into_iter().filter(has_room).take(MAX_CALLED) {
            if let Some((path, key)) = hosts[agent.index()].zip(topology.direct_key(agent)) {
                out.write(path.contact.address, copies, |to| {
                    key.write(to, Kind::ToAgent, agent.0, &ask, &signed.bytes)
                });
            }
            *called_at = self.called_at;
        }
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
}

impl Topology {
    /// The key of a member's direct paths. It is cheaper to derive than to keep.
    pub fn direct_key(&self, agent: AgentId) -> Option<LinkKey> {
        self.place(agent)?;
        Some(LinkKey::direct(&self.registry.agent_secret(&self.key, agent)))
    }
}

impl Querier {
    /// A host that is away is not asked here. Its knock shows sooner than its check-in that it is back.
    pub(super) fn expect_if_away(&mut self, now: Time, agent: AgentId) {
        let is_away = self.fleet.absences.away.binary_search(&agent).is_ok();
        if is_away && self.direct_path(now, agent) == PathState::Open {
            self.expect(now, agent);
        }
    }

    /// Each host's contact, by agent ID. Save them for [`Self::restore_paths`].
    pub fn known_paths(&self) -> Vec<Option<Contact>> {
        self.paths.hosts.iter().map(|it| it.map(|it| it.contact)).collect()
    }

    /// Where the host last knocked from.
    pub fn direct_address(&self, agent: AgentId) -> Option<SocketAddr> {
        self.paths.of(agent).map(|it| it.contact.address)
    }

    /// It rises whenever [`Self::known_paths`] may have changed.
    pub fn path_changes(&self) -> u64 {
        self.paths.changes
    }

    /// Takes an earlier run's contacts, or another querier's, for the hosts that have none here.
    pub fn restore_paths(&mut self, known: Vec<Option<Contact>>) {
        self.paths.changes += 1;
        for (agent, contact) in (0..).zip(known).filter_map(|(n, it)| Some((AgentId(n), it?))) {
            let path =
                Path { contact, round_trip_ms: None, knocked_at: None, changes: 0, misses: 0 };
            self.paths.slot(agent).get_or_insert(path);
        }
    }

    pub fn direct_path(&self, now: Time, agent: AgentId) -> PathState {
        let registry = &self.topology.registry;
        let seats = registry
            .agents
            .get(agent.index())
            .map_or(0, |it| registry.stores[it.store.index()].seats);
        let is_recent = |it: &Path| {
            it.knocked_at.is_some_and(|at| now - at < knock_every(seats) * LOST_WHEN_CLOSED)
        };
        match self.paths.of(agent).filter(is_recent) {
            Some(Path { round_trip_ms: Some(_), .. }) => PathState::Open,
            Some(_) => PathState::Unconfirmed,
            None => PathState::Closed,
        }
    }
}
