//! Which top relays this querier can reach, whether or not it is sweeping, and which relays are down.
//!
//! Only an authentic, fresh pong counts. So a relay can misrepresent its own link, but not the link
//! of any other relay.

use std::{collections::BTreeSet, time::Duration};

use rustc_hash::FxHashMap;
use tallyproof_registry::{Bytes, Pulse, RelayId};

use super::{Querier, Topology, receipts::Presence};
use crate::{
    Outbox,
    wire::{Down, Frame, Kind, Pong},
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
/// The first figure is the larger in a fleet with many relays.
const TO_LOWER_RELAYS: (u64, u64) = (50, 100);
const LOWER_RELAYS_PER_PING: u64 = 100;
const WHILE_IN_DOUBT: u64 = 5;
const MISSES_WHEN_DOWN: u64 = 12;
/// While a late record is open, a lower relay is in doubt unless it was heard within this many.
const WHILE_LISTENING: u64 = 15;
/// A busy relay may be behind by this many.
const PONGS_ON_THEIR_WAY: u64 = 15;
/// A relay that is silent for fewer pings than this may only be restarting, and is not gone round.
/// The other queriers then ping it for 15 more. A fleet that has no route left does not wait for that.
const PINGS_TO_STAY_DOWN: u64 = 35;
/// Hosts take up to this many to find a relay that is back.
const PINGS_TO_SETTLE: u64 = 150;
/// A relay that goes down again within this many pings of counting as steady takes four times as long to
/// count so again, up to the second figure. Each change of the extra paths costs a version of the registry.
const PINGS_TO_RELAPSE: u64 = 450;
const MOST_PINGS_TO_STEADY: u64 = 6000;
/// While no top relay answers, each ping also goes to this many others. A querier that none has
/// answered through `PINGS_WHEN_CUT_OFF` may be at fault itself.
const SCOUTS: u64 = 3;
const PINGS_WHEN_CUT_OFF: u64 = 12;
/// Bounds the pings that silent parts add to each round. A relay counts once for each of its routes.
const MAX_ASKED_FOR_PARTS: usize = 256;
/// The share of the counts of recent pongs that outlasts each ping.
const PONGS_KEPT: f32 = 0.8;
const COPIES: u8 = 2;
const YOUNG_SWEEP: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Pings {
    /// The number of the latest ping. Numbers start at random, so that a pong for one querier
    /// cannot be replayed to another.
    sent: u64,
    links: FxHashMap<RelayId, Link>,
    /// How many consecutive pings were sent while sweeps heard nobody.
    while_silent: u32,
    /// The value of `sent` at the latest pong from any relay.
    answered_after: u64,
    /// Fading counts of the pongs that followed no miss, and of those that did.
    recent_pongs: [f32; 2],
}

#[derive(Default)]
struct Link {
    /// The number of the latest ping that the relay has answered.
    answered: u64,
    /// The value of `sent` when the relay was last heard.
    heard_after: u64,
    has_answered: bool,
    /// How many pings the relay has been sent since it was last heard.
    missed: u64,
    /// The value of `sent` at the first of those.
    missed_from: u64,
    /// Its value when the relay last ended a run of misses, and one that had it taken for down.
    resumed_after: u64,
    revived_after: Option<u64>,
    /// Its value when the relay counts as steady again, and how long it was last given for that.
    steady: Option<(u64, u64)>,
    /// The number of the ping that ended its latest spell out of reach. Pongs that are only late make none.
    back_at: u64,
    /// By how many pings its quickest pong was behind, and the value of `sent` when one last was by far more.
    least_lag: Option<u64>,
    lagged_at: Option<u64>,
    /// Whether it is sent every ping.
    is_top: bool,
}

impl Link {
    fn end_misses(&mut self, sent: u64) {
        // A top relay may have several pings on their way.
        if self.missed > if self.is_top { MISSES } else { 1 } {
            self.resumed_after = sent;
        }
        if std::mem::take(&mut self.missed) > MISSES_WHEN_DOWN {
            self.revived_after = Some(sent);
            let has_stayed_down = sent - self.missed_from >= PINGS_TO_STAY_DOWN;
            let pings = match self.steady.filter(|it| self.missed_from < it.0 + PINGS_TO_RELAPSE) {
                Some((_, last)) if has_stayed_down => MOST_PINGS_TO_STEADY.min(4 * last),
                Some((_, last)) => last,
                None => PINGS_TO_SETTLE,
            };
            self.steady = Some((sent + pings, pings));
        }
    }

    fn is_settling(&self, sent: u64) -> bool {
        self.revived_after.is_some_and(|it| sent - it < PINGS_TO_SETTLE)
    }
}

/// What a relay's pongs say of the time since some ping.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Attendance {
    Running,
    /// It has not answered since, or its hosts have yet to find it again after a long silence.
    Absent,
    /// It has answered, but only after a silence.
    Resumed,
}

impl Pings {
    pub fn new(seed: &[u8; 32]) -> Self {
        let random = Bytes::truncated(&blake3::derive_key("tallyproof first ping v1", seed));
        let sent = u64::from_be_bytes(random.0) / 2;
        Self { sent, answered_after: sent, ..Self::default() }
    }

    /// Whether routes can start at this relay. An extra path can make that one of any layer.
    pub fn is_in_reach(&self, relay: RelayId) -> bool {
        self.links.get(&relay).is_none_or(|link| match link.is_top {
            true => self.sent - link.heard_after <= MISSES,
            false => link.missed <= MISSES,
        })
    }

    /// Whether it has missed more pings in a row than loss explains.
    pub fn is_silent(&self, relay: RelayId) -> bool {
        self.links.get(&relay).is_some_and(|link| link.missed > MISSES)
    }

    /// Whether no relay of any layer answers.
    pub fn is_cut_off(&self) -> bool {
        !self.links.is_empty() && self.sent - self.answered_after > PINGS_WHEN_CUT_OFF
    }

    /// Whether the relays that answer at all have lately missed most of their pings. Dead ones do not
    /// show here, and links that lose a fifth each way miss an eighth.
    pub fn are_mostly_lost(&self) -> bool {
        self.recent_pongs[1] > self.recent_pongs[0]
    }

    pub fn latest(&self) -> u64 {
        self.sent
    }

    /// Whether the relay has been in reach from this ping on, as far as pongs have had time to show.
    pub fn has_stayed_in_reach(&self, relay: RelayId, since: u64) -> bool {
        self.links.get(&relay).is_none_or(|link| {
            link.back_at <= since
                && match link.is_top {
                    true => self.sent - link.heard_after <= PONGS_ON_THEIR_WAY,
                    false => link.missed <= MISSES,
                }
        })
    }

    /// The same for a relay of any layer while a record is open, when a lower one must keep answering too.
    pub fn has_lasted(&self, relay: RelayId, since: u64) -> bool {
        let is_answering = |link: &Link| {
            link.has_answered
                && self.sent - link.heard_after <= WHILE_LISTENING + PONGS_ON_THEIR_WAY
        };
        self.has_stayed_in_reach(relay, since)
            && self.links.get(&relay).is_none_or(|link| link.is_top || is_answering(link))
    }

    /// Whether a pong since this ping has shown that the relay, or the link to it, is behind with its work.
    pub fn has_lagged(&self, relay: RelayId, since: u64) -> bool {
        self.links.get(&relay).is_some_and(|link| link.lagged_at >= Some(since))
    }

    /// Whether the relay is running, but may not have had the orders since this ping in time, or at all.
    pub fn has_faltered(&self, relay: RelayId, since: u64) -> bool {
        !self.is_down(relay) && (!self.has_held(relay, since) || self.has_lagged(relay, since))
    }

    /// Whether routes can start at this relay, and always could from this ping on.
    fn has_held(&self, relay: RelayId, since: u64) -> bool {
        self.is_in_reach(relay) && self.has_stayed_in_reach(relay, since)
    }

    /// `ping` is an earlier value of [`Self::latest`].
    pub fn attendance_since(&self, relay: RelayId, ping: u64) -> Attendance {
        match self.links.get(&relay) {
            Some(link) if link.heard_after <= ping || self.is_silent(relay) => Attendance::Absent,
            Some(link) if link.resumed_after > ping => Attendance::Resumed,
            Some(link) if link.is_settling(self.sent) => Attendance::Absent,
            _ => Attendance::Running,
        }
    }

    fn pulse(&self, relay: RelayId, can_wait: bool) -> Pulse {
        let Some(link) = self.links.get(&relay) else { return Pulse::Unknown };
        let is_recent = self.sent - link.heard_after <= 2 * TO_LOWER_RELAYS.1;
        let has_stayed_down = self.sent - link.missed_from >= PINGS_TO_STAY_DOWN;
        if self.is_down(relay) && (has_stayed_down || !can_wait) {
            Pulse::Down
        } else if self.is_silent(relay) || !link.has_answered || !is_recent {
            Pulse::Unknown
        } else if link.steady.is_some_and(|it| self.sent < it.0) {
            Pulse::Back
        } else {
            Pulse::Steady
        }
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

    /// Whether the latest ping goes to this lower relay too. `every` is for one that is not in doubt.
    fn is_due(&self, relay: RelayId, every: u64) -> bool {
        let is_in_doubt =
            !self.is_down(relay) && self.links.get(&relay).is_some_and(|link| link.missed > 0);
        let every = if is_in_doubt { WHILE_IN_DOUBT } else { every };
        (self.sent + u64::from(relay.0)).is_multiple_of(every)
    }

    /// Whether the latest ping goes to this lower relay, while a late record is open.
    fn is_due_for_a_record(&self, relay: RelayId) -> bool {
        let is_known = |it: &Link| it.has_answered && self.sent - it.heard_after <= WHILE_LISTENING;
        !self.links.get(&relay).is_some_and(is_known) && self.is_due(relay, WHILE_IN_DOUBT)
    }

    /// A reply to a young sweep is as good as a pong, which a busy link may drop. A later one may
    /// be for an order that was sent before the link to the relay failed.
    pub fn heard(&mut self, top: RelayId, sweep_age: Duration) {
        if let Some(link) = self.links.get_mut(&top) {
            link.end_misses(self.sent);
            if sweep_age < YOUNG_SWEEP {
                link.heard_after = self.sent;
            }
        }
    }

    pub fn take_pong(&mut self, topology: &Topology, frame: Frame<'_>) -> Option<()> {
        let (top, Pong { number }) = (RelayId(frame.id), frame.peek()?);
        let link = self.links.get_mut(&top)?;
        let is_new = link.answered < number && number <= self.sent;
        (is_new && topology.relay_key(top)?.verifies(frame)).then_some(())?;
        let had_missed = if link.is_top {
            number > link.answered + 1
        } else {
            number > link.missed_from && link.missed > 1
        };
        self.recent_pongs[usize::from(had_missed)] += 1.0;
        if MISSES < if link.is_top { number - link.answered - 1 } else { link.missed } {
            link.back_at = number;
        }
        let lag = self.sent - number;
        let least_lag = *link.least_lag.insert(link.least_lag.map_or(lag, |it| it.min(lag)));
        link.lagged_at = (lag > least_lag + MISSES).then_some(self.sent).or(link.lagged_at);
        link.end_misses(self.sent);
        (link.answered, link.heard_after, link.has_answered) = (number, self.sent, true);
        self.answered_after = self.sent;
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

    /// By relay. `None` unless this querier is watching the fleet, and some relay answers it.
    pub fn pulses(&self) -> Option<Vec<Pulse>> {
        let (pings, relays) = (&self.fleet.pings, 0..self.topology.registry.relays.len() as u32);
        let mut tops = self.topology.registry.placed().filter(|it| it.1.parents.is_empty());
        let can_wait = !tops.all(|it| pings.is_down(it.0)) || self.stores_with_a_route() > 0;
        (self.idle_sweep.is_some() && !pings.is_cut_off())
            .then(|| relays.map(|it| pings.pulse(RelayId(it), can_wait)).collect())
    }

    /// Whether the relay has been heard since it was last pinged.
    pub fn has_answered_probe(&self, relay: RelayId) -> bool {
        self.fleet.pings.links.get(&relay).is_some_and(|link| link.missed == 0)
    }

    /// Pings every relay without parents: the top ones, and those that are waiting for a place. While
    /// it watches the fleet, it pings a few of the others too. Call it at a steady rate, which decides
    /// how soon a loss is noticed.
    pub fn ping(&mut self, out: &mut Outbox) {
        let (hears_nobody, is_listening) = (self.hears_nobody(), self.has_an_open_record());
        let pings = &mut self.fleet.pings;
        pings.sent += 1;
        pings.recent_pongs = pings.recent_pongs.map(|it| it * PONGS_KEPT);
        if !pings.is_deaf() {
            pings.while_silent = if hears_nobody { pings.while_silent + 1 } else { 0 };
        }
        let (registry, pings) = (&self.topology.registry, &self.fleet.pings);
        let relays = registry.relays.len() as u64;
        let usual = (relays / LOWER_RELAYS_PER_PING).clamp(TO_LOWER_RELAYS.0, TO_LOWER_RELAYS.1);
        let tops = registry.placed().filter(|it| it.1.parents.is_empty());
        let is_scouting = tops.filter(|it| !pings.is_silent(it.0)).count() == 0;
        let is_due = |relay| {
            if is_listening && pings.is_due_for_a_record(relay) {
                true
            } else if self.fleet.droppers.awaits_pong(relay, pings) {
                pings.is_due(relay, WHILE_IN_DOUBT)
            } else if is_scouting {
                pings.is_due(relay, relays.div_ceil(SCOUTS).min(usual))
            } else {
                (self.idle_sweep.is_some() || registry.reports_to_queriers(relay))
                    && pings.is_due(relay, usual)
            }
        };
        let due = registry.serving().filter(|&(id, it)| it.parents.is_empty() || is_due(id));
        let due = BTreeSet::from_iter(due.map(|(id, _)| id).chain(self.relays_of_silent_parts()));
        self.probe(&Vec::from_iter(due), out);
    }

    /// Those of which it is not known whether they run. The answer can then say why it lacks their hosts.
    fn relays_of_silent_parts(&self) -> impl Iterator<Item = RelayId> {
        let pings = &self.fleet.pings;
        let sweep =
            self.sweeps.iter().rfind(|it| it.wake_at() - it.started_at > it.spread + YOUNG_SWEEP);
        let relays = sweep.into_iter().flat_map(|sweep| {
            let receipts = &sweep.receipts;
            let is_silent =
                |&&part: &&usize| receipts.seats(part, Presence::Heard) == receipts.bypassed[part];
            sweep.awaited().iter().filter(is_silent).flat_map(|&it| receipts.topology.routes(it))
        });
        let is_unknown = |it: &RelayId| {
            let link = pings.links.get(it);
            link.is_none_or(|it| {
                it.missed <= MISSES && pings.sent - it.heard_after > WHILE_IN_DOUBT
            })
        };
        relays.flatten().copied().filter(is_unknown).take(MAX_ASKED_FOR_PARTS)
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
                ..Link::default()
            });
            if link.missed == 0 {
                link.missed_from = pings.sent;
            }
            (link.missed, link.is_top) = (link.missed + 1, relay.parents.is_empty());
            out.write(relay.address, COPIES, |buffer| {
                key.write(buffer, Kind::FromQuerier, own.0.into(), &Down::Ping(pings.sent), &[]);
            });
        }
    }

    /// The number of the latest ping, for [`Self::has_kept_its_routes_since`].
    pub fn latest_ping(&self) -> u64 {
        self.fleet.pings.latest()
    }

    /// Whether every store has had a route to this querier from this ping on.
    pub fn has_kept_its_routes_since(&self, ping: u64) -> bool {
        let (topology, pings) = (&self.topology, &self.fleet.pings);
        let has_route = |part| topology.routes(part).iter().any(|it| pings.has_held(it[0], ping));
        (0..topology.parts.len()).all(has_route)
    }

    /// The same as [`Self::stores_with_a_route`], but none while sweeps hear nobody.
    pub fn stores_in_reach(&self) -> usize {
        if self.fleet.pings.is_deaf() { 0 } else { self.stores_with_a_route() }
    }

    /// How many stores have a working route from this querier. Each store has several routes, so a
    /// relay that withholds pongs changes the count only if it could have cut a store off anyway.
    pub fn stores_with_a_route(&self) -> usize {
        let (topology, fleet) = (&self.topology, &self.fleet);
        let has_route = |part| {
            let mut routes = topology.routes(part).iter();
            routes.any(|route| fleet.pings.is_in_reach(route[0]) && fleet.is_open(route))
        };
        topology.stores().filter(|(_, parts)| has_route(parts.start)).count()
    }
}
