//! The querier: batches the questions that are waiting into sweeps, paces them, and remembers what
//! each one showed of the fleet.

mod blame;
mod coverage;
mod fleet_state;
mod pacer;
mod sweep;
mod topology;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Bytes, QuerierId, RelayId, SecretKey};
use tallyproof_sketch::{NamedRelay, Proof, Serial, Statement, Verdict, Verdicts};

use self::{
    blame::{Droppers, EarlierMatches},
    fleet_state::FleetState,
    pacer::Pacer,
    sweep::{OpenSweep, Outcome, Presence},
};
pub use self::{coverage::Collected, fleet_state::LastHeard, topology::Topology};
use crate::{
    Node, Outbox, Time,
    rtt::RttEstimator,
    tuning::TUNING,
    wire::{Announcement, Down, Frame, Kind, Sweep, Up},
};

/// What the sweep of an idle fleet asks. To a relay it is one more question that nobody matches.
const IDLE_QUESTION: &str = "false";

/// A question is taken only if its sweep should start within this time.
const MAX_QUEUE_WAIT: Duration = Duration::from_millis(2000);

/// The relays of an unheard store are named if it has this many hosts. Fewer may just be down.
const HOSTS_TO_NAME_RELAYS: u32 = 3;

pub struct Querier {
    key: SecretKey,
    next_serial: Serial,
    next_ticket: Ticket,
    topology: Arc<Topology>,
    /// Questions that are waiting for a sweep, oldest first.
    waiting: VecDeque<Request>,
    sweeps: Vec<OpenSweep>,
    fleet: FleetState,
    earlier: EarlierMatches,
    droppers: Droppers,
    rtt: RttEstimator,
    pacer: Pacer,
    /// When to sweep if nobody has asked by then, and a reading of both clocks to date that by.
    idle_sweep: Option<(Time, (Time, u64))>,
    events: VecDeque<Event>,
    rng: StdRng,
}

/// Stands for a question until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

#[derive(Clone)]
struct Request {
    /// `None` for the sweep of an idle fleet.
    ticket: Option<Ticket>,
    expression: String,
    asked_at: Time,
    unix_ms: u64,
    deadline: Time,
}

pub enum Event {
    Collected(Ticket, Box<Collected>),
    /// The question waited so long for a sweep that too little time was left to run it.
    Refused(Ticket),
    /// A relay that is not yet in quarantine should be.
    Proven(Proof),
    /// A sweep that began at this time heard these hosts, which had given notice of being off.
    BackOn(Time, Vec<AgentId>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    pub unheard_stores: Vec<String>,
    pub named_relays: Vec<NamedRelay>,
}

/// The state of the round-trip estimator and the pacer.
#[derive(Clone, Copy, Debug)]
pub struct Controllers {
    pub smoothed_rtt: Duration,
    pub min_rtt: Duration,
    pub queueing: Duration,
    pub spread: Duration,
    pub sweeps_started: u32,
    pub open_sweeps: usize,
    pub waiting_questions: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fleet has too many questions in flight; try again shortly")]
pub struct Overloaded;

impl Querier {
    /// `seed` must be secret and never used before: nonces and the keys of ranks are drawn from it.
    pub fn new(key: SecretKey, id: QuerierId, topology: Arc<Topology>, seed: [u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(seed);
        Self {
            key,
            next_serial: Serial { querier: id, boot: Bytes(rng.random()), number: 0 },
            next_ticket: Ticket(rng.random::<u32>().into()),
            topology,
            waiting: VecDeque::new(),
            sweeps: Vec::new(),
            fleet: FleetState::default(),
            earlier: EarlierMatches::default(),
            droppers: Droppers::default(),
            rtt: RttEstimator::default(),
            pacer: Pacer::new(),
            idle_sweep: None,
            events: VecDeque::new(),
            rng,
        }
    }

    /// An event with this ticket follows within `budget`. The caller has compiled `expression`.
    pub fn ask(
        &mut self,
        now: Time,
        unix_ms: u64,
        expression: &str,
        budget: Duration,
    ) -> Result<Ticket, Overloaded> {
        if self.room(now) == 0 || !Sweep::can_carry(&[expression]) {
            return Err(Overloaded);
        }
        let (ticket, deadline) = (self.next_ticket, now + budget.min(TUNING.sweep_lifetime));
        self.next_ticket.0 += 1;
        let expression = expression.into();
        self.waiting.push_back(Request {
            ticket: Some(ticket),
            expression,
            asked_at: now,
            unix_ms,
            deadline,
        });
        Ok(ticket)
    }

    /// About how many more questions could be started in time.
    pub fn room(&self, now: Time) -> usize {
        let left = MAX_QUEUE_WAIT.saturating_sub(self.pacer.next_start() - now);
        let by_window = 3 * self.rtt.timeout() / TUNING.max_open_sweeps as u32;
        let gap = self.pacer.sustained_gap(self.topology.hosts.len()).max(by_window);
        let sweeps = 1 + left.div_duration_f64(gap) as usize;
        // Long questions fill a sweep sooner.
        let (mut rest, mut needed) = (self.expressions(), 0);
        while !rest.is_empty() && !Sweep::can_carry(&rest) {
            rest.drain(..batch_size(&rest));
            needed += Verdicts::MAX_QUERIES;
        }
        (sweeps * Verdicts::MAX_QUERIES).saturating_sub(needed + rest.len())
    }

    pub fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Has this querier sweep the fleet whenever nobody has asked for a while, or stop doing so.
    /// One querier should, so that dark stores are noticed and agents know that they are in reach.
    pub fn set_watching(&mut self, now: Time, unix_ms: u64, is_watching: bool) {
        let due = self.idle_sweep.map_or(now + TUNING.max_trip_wait * 2, |(due, _)| due);
        self.idle_sweep = is_watching.then_some((due, (now, unix_ms)));
    }

    /// Tells relays to fetch this version of the registry, ahead of [`Self::set_topology`].
    pub fn announce(&self, registry_version: u32, out: &mut Outbox) {
        let message = Down::Announcement(Announcement::new(&self.key, registry_version));
        for (id, relay) in self.topology.registry.serving().filter(|(_, it)| it.parents.is_empty())
        {
            let Some(key) = self.topology.relay_key(id) else { continue };
            out.write(relay.address, TUNING.copies.single_route, |buffer| {
                key.write(
                    buffer,
                    Kind::FromQuerier,
                    self.next_serial.querier.0.into(),
                    &message,
                    &[],
                );
            });
        }
    }

    /// Sweeps in progress finish under the version that they began with.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        self.topology = topology;
    }

    /// No order is routed through these relays.
    pub fn set_quarantine(&mut self, proofs: Vec<Proof>) {
        self.fleet.quarantined.keys().for_each(|&relay| self.droppers.forget(relay));
        self.fleet.quarantined = proofs.into_iter().map(|proof| (proof.relay(), proof)).collect();
    }

    pub fn set_switched_off(&mut self, agents: Arc<Vec<AgentId>>) {
        self.fleet.switched_off = agents;
    }

    /// Learns from a saved answer that this querier did not collect, or collected before it
    /// restarted. So it is ready to take over, and relays gain nothing by waiting for that.
    pub fn learn_from(&mut self, unix_ms: u64, saved: &Statement) {
        let (matches, decoys): (Vec<_>, Vec<_>) =
            saved.witnesses.iter().partition(|it| it.verdict == Verdict::Match);
        let matches =
            matches.iter().map(|it| it.agent).chain(saved.withheld.iter().copied()).collect();
        let decoys = decoys.iter().map(|it| it.agent).collect();
        self.earlier.remember(&saved.expression, unix_ms, (matches, decoys), |_| true);
        if self.fleet.last_heard.swept_at < Some(unix_ms) {
            self.fleet.last_heard.update(unix_ms, saved.registry_version, saved.unheard.iter());
        }
    }

    pub fn last_heard(&self) -> &LastHeard {
        &self.fleet.last_heard
    }

    pub fn health(&self) -> Health {
        let (registry, (proofs, suspected)) = (&self.topology.registry, self.accusations(&[]));
        let stores =
            self.fleet.unheard_stores.iter().filter_map(|(it, _)| registry.stores.get(it.index()));
        Health {
            unheard_stores: stores.map(|store| store.name.clone()).collect(),
            named_relays: NamedRelay::list(registry, &proofs, &suspected),
        }
    }

    pub fn controllers(&self) -> Controllers {
        Controllers {
            smoothed_rtt: self.rtt.smoothed(),
            min_rtt: self.rtt.min(),
            queueing: self.pacer.queueing,
            spread: self.pacer.spread(self.topology.hosts.len()),
            sweeps_started: self.next_serial.number,
            open_sweeps: self.open_sweeps(),
            waiting_questions: self.waiting.len(),
        }
    }

    fn open_sweeps(&self) -> usize {
        self.sweeps.iter().filter(|sweep| sweep.is_collecting()).count()
    }

    fn expressions(&self) -> Vec<&str> {
        self.waiting.iter().map(|request| request.expression.as_str()).collect()
    }

    fn next_start(&self) -> Option<Time> {
        let wanted = self
            .waiting
            .front()
            .map(|first| first.asked_at)
            .or(self.idle_sweep.map(|(due, _)| due));
        wanted
            .filter(|_| self.open_sweeps() < TUNING.max_open_sweeps)
            .map(|at| at.max(self.pacer.next_start()))
    }

    /// When a question that is still waiting must be refused, since a sweep would be cut short and
    /// look like an attack. One that was given very little time gets half of it to wait.
    fn last_start(&self, request: &Request) -> Time {
        let needed = self.pacer.spread(self.topology.hosts.len())
            + self.pacer.queueing
            + 3 * self.rtt.timeout();
        let budget = request.deadline - request.asked_at;
        request.asked_at + budget.saturating_sub(needed).max(budget / 2)
    }

    fn start_sweep(&mut self, now: Time) {
        let mut requests: Vec<_> = self.waiting.drain(..batch_size(&self.expressions())).collect();
        if let Some((due, (read_at, unix_ms))) = &mut self.idle_sweep {
            // At a random time, so that relays cannot tell an idle sweep by the clock.
            *due = now + TUNING.idle_sweep_every.mul_f64(self.rng.random_range(0.7..1.3));
            let (expression, deadline) = (IDLE_QUESTION.into(), now + TUNING.sweep_lifetime / 2);
            let idle = Request {
                ticket: None,
                expression,
                asked_at: *read_at,
                unix_ms: *unix_ms,
                deadline,
            };
            requests.extend(requests.is_empty().then_some(idle));
        }
        let expressions: Vec<_> =
            requests.iter().map(|request| request.expression.as_str()).collect();
        let (nonce, version) = (Bytes(self.rng.random()), self.topology.registry.version);
        let sweep =
            Sweep::new(nonce, self.next_serial, version, &expressions, &self.key.question_secret());
        self.next_serial.number += 1;

        let (topology, hosts) = (Arc::clone(&self.topology), self.topology.hosts.len());
        let (sweep, spread) = ((sweep.sign(&self.key), requests), self.pacer.spread(hosts));
        self.sweeps.push(OpenSweep::new(now, sweep, topology, &self.fleet, spread, &mut self.rng));
        self.pacer.start(now, hosts);
    }

    /// Returns false once the sweep is of no more use.
    fn advance(&mut self, now: Time, sweep: &mut OpenSweep, out: &mut Outbox) -> bool {
        let known = sweep.reports.proofs.len();
        let outcome = sweep.wake(now, (&self.key, &self.fleet), &mut self.rtt, &mut self.rng, out);
        self.events.extend(sweep.reports.proofs[known..].iter().cloned().map(Event::Proven));
        match outcome {
            None => {}
            Some(Outcome::Finished { complete, lateness, trip_loss }) => {
                self.fleet.unheard_stores = sweep.receipts.unheard_stores();
                self.answer(now, sweep, complete, Time { micros: u64::MAX });
                lateness.into_iter().for_each(|lateness| self.pacer.update(lateness));
                let tops = self.topology.registry.serving().filter(|(_, it)| it.parents.is_empty());
                if let Some(share) = trip_loss {
                    self.fleet.trip_loss.update(share, tops.count());
                }
                self.fleet.preferred_routes.extend(sweep.better_routes());
                let silent =
                    [Presence::Unheard, Presence::SwitchedOff].map(|it| sweep.receipts.agents(it));
                self.fleet.last_heard.update(
                    sweep.unix_ms,
                    sweep.signed.sweep.registry_version,
                    silent.into_iter().flatten(),
                );
                let back_on = sweep.back_on();
                self.events.extend(
                    (!back_on.is_empty()).then_some(Event::BackOn(sweep.started_at, back_on)),
                );
            }
            Some(Outcome::Closed) => {
                self.droppers.update(now, &sweep.answered_requests(), &sweep.reports.delivered);
                // A host that was only slow is expected again, unless a later sweep says otherwise.
                if self.fleet.last_heard.swept_at == Some(sweep.unix_ms) {
                    self.fleet
                        .last_heard
                        .silent
                        .retain(|&it, _| sweep.receipts.verdicts(it).is_none());
                }
                return false;
            }
        }
        true
    }

    /// Answers the sweep's queries whose deadline is no later than `until`.
    fn answer(&mut self, now: Time, sweep: &mut OpenSweep, complete: bool, until: Time) {
        for query in
            sweep.queries.iter_mut().filter(|it| !it.is_answered && it.request.deadline <= until)
        {
            query.is_answered = true;
            let Some(ticket) = query.request.ticket else { continue };
            let mut collected =
                Collected::new(now, query, &sweep.receipts, self.earlier.clone(), self.key.clone());
            (collected.proofs, collected.suspected_relays) =
                self.accusations(&sweep.reports.proofs);
            collected.complete = complete;
            self.events.push_back(Event::Collected(ticket, Box::new(collected)));

            let asked = (query.sketch.iter().collect(), query.decoys.iter().copied().collect());
            let may_match = |agent| {
                sweep
                    .receipts
                    .verdicts(agent)
                    .is_none_or(|it| it.get(query.index) == Verdict::Match)
            };
            self.earlier.remember(
                &query.request.expression,
                query.request.unix_ms,
                asked,
                may_match,
            );
        }
    }

    /// One proof for each relay that is in quarantine or in `fresh`, and the names of the others
    /// that are suspected: those that drop witnesses, and those that serve an unheard store.
    fn accusations(&self, fresh: &[Proof]) -> (Vec<Proof>, Vec<String>) {
        let registry = &self.topology.registry;
        let serving = |relay: &RelayId| registry.relays.get(relay.index()).filter(|it| !it.removed);
        let proofs = self
            .fleet
            .quarantined
            .values()
            .chain(fresh)
            .filter(|it| serving(&it.relay()).is_some());
        let proofs: BTreeMap<_, _> = proofs.map(|proof| (proof.relay(), proof)).collect();

        // If no store was heard, the trouble is more likely this querier's own.
        let is_cut_off = self.fleet.unheard_stores.len() >= self.topology.stores().count();
        let dark = self
            .fleet
            .unheard_stores
            .iter()
            .filter(|(_, hosts)| *hosts >= HOSTS_TO_NAME_RELAYS && !is_cut_off);
        let serving_dark = dark
            .filter_map(|(store, _)| registry.stores.get(store.index()))
            .flat_map(|it| &it.relays);
        let suspected: BTreeSet<_> =
            self.droppers.named(registry).chain(serving_dark.copied()).collect();
        let unproven = suspected.iter().filter(|relay| !proofs.contains_key(relay));
        let names = unproven.filter_map(serving).map(|relay| relay.name.clone()).collect();
        (proofs.into_values().cloned().collect(), names)
    }

    fn take_up(&mut self, now: Time, frame: Frame<'_>) -> Option<()> {
        let (top, id) = (RelayId(frame.id), frame.peek()?);
        let sweep = self.sweeps.iter_mut().rfind(|sweep| sweep.signed.id() == id)?;
        let is_top = self.topology.registry.relays.get(top.index())?.parents.is_empty();
        (is_top && !sweep.has_seen(&frame.mac) && !self.fleet.quarantined.contains_key(&top))
            .then_some(())?;
        let Up { replies, .. } = self.topology.relay_key(top)?.open(frame)?;
        sweep.take(now, top, frame.mac, replies.into_owned());
        Some(())
    }
}

impl Request {
    fn unix_ms_at(&self, now: Time) -> u64 {
        self.unix_ms + (now - self.asked_at).as_millis() as u64
    }
}

/// How many of these questions, from the first, one sweep can carry.
fn batch_size(expressions: &[&str]) -> usize {
    (1..=expressions.len()).take_while(|&size| Sweep::can_carry(&expressions[..size])).count()
}

impl Node for Querier {
    fn receive(&mut self, now: Time, _from: SocketAddr, datagram: &[u8], _out: &mut Outbox) {
        Frame::parse(datagram)
            .filter(|it| it.kind == Kind::FromChild)
            .and_then(|it| self.take_up(now, it));
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        loop {
            let mut sweeps = std::mem::take(&mut self.sweeps);
            sweeps.retain_mut(|sweep| {
                let is_kept = sweep.wake_at() > now || self.advance(now, sweep, out);
                self.answer(now, sweep, false, now);
                is_kept
            });
            self.sweeps = sweeps;
            if self.next_start().is_none_or(|start| start > now) {
                break;
            }
            self.refuse_late(now);
            if self.next_start().is_some_and(|start| start <= now) {
                self.start_sweep(now);
            }
        }
        self.refuse_late(now);
    }

    fn wake_at(&self) -> Option<Time> {
        let unanswered = self.sweeps.iter().flat_map(|it| &it.queries).filter(|it| !it.is_answered);
        (self.sweeps.iter().map(OpenSweep::wake_at))
            .chain(unanswered.map(|query| query.request.deadline))
            .chain(self.waiting.iter().map(|request| self.last_start(request)))
            .chain(self.next_start())
            .min()
    }
}

impl Querier {
    fn refuse_late(&mut self, now: Time) {
        let (late, rest): (VecDeque<_>, _) = std::mem::take(&mut self.waiting)
            .into_iter()
            .partition(|it| self.last_start(it) <= now);
        self.waiting = rest;
        self.events
            .extend(late.into_iter().filter_map(|request| request.ticket).map(Event::Refused));
    }
}
