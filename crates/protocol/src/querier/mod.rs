//! The querier's state machine. It queues questions, starts them in batches, drives each batch
//! through its trips, and remembers what the batches showed about the fleet.
//!
//! `wake` is the main loop. `schedule` starts a batch, `first_trip` sends its first orders, `batch`
//! runs its later trips, and `answer` emits each result as an [`Event::Collected`].

mod batch;
mod blame;
mod coverage;
mod first_trip;
mod fleet_state;
mod health;
mod pacer;
mod pings;
mod queue;
mod schedule;
mod scope;
mod topology;
mod trip_loss;

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_registry::{AgentId, Bytes, QuerierId, RelayId};
use tallyproof_sketch::{AskOptions, Proof, Serial, Statement};

use self::{
    batch::{Batch, LINGER, Outcome},
    blame::{Accusations, withheld_stores},
    first_trip::FirstTrip,
    fleet_state::FleetState,
    pacer::Pacer,
    pings::Pings,
    queue::{Queue, Request},
};
pub use self::{
    blame::EarlierMatches,
    coverage::Collected,
    fleet_state::LastHeard,
    health::{Controllers, Health},
    queue::Ticket,
    topology::Topology,
};
use crate::{
    Node, Outbox, Time,
    rtt::RttEstimator,
    tuning::TUNING,
    wire::{Announcement, Down, Frame, IndicatorHint, Kind, Sweep},
};

pub struct Querier {
    next_ticket: Ticket,
    topology: Arc<Topology>,
    queue: Queue,
    /// Oldest first.
    batches: Vec<Batch>,
    first_trip: FirstTrip,
    fleet: FleetState,
    earlier: EarlierMatches,
    rtt: RttEstimator,
    pacer: Pacer,
    /// When the next idle sweep is due, and then one instant on both the monotonic and the Unix
    /// clock, for dating that sweep. `None` if idle sweeps are off.
    idle_sweep: Option<(Time, (Time, u64))>,
    events: VecDeque<Event>,
    rng: StdRng,
}

pub enum Event {
    Collected(Ticket, Box<Collected>),
    /// The question was queued for so long that too little time was left to run it.
    Refused(Ticket),
    /// Proof against a relay that is not yet in quarantine.
    Proven(Proof),
    /// A batch that began at this time heard these hosts, which had given notice of being off.
    BackOn(Time, Vec<AgentId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fleet has too many questions in flight; try again shortly")]
pub struct Overloaded;

impl Querier {
    /// `seed` must be secret and never used before: nonces and the keys of ranks are drawn from it.
    pub fn new(id: QuerierId, topology: Arc<Topology>, seed: [u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let pings = Pings::new(&seed);
        Self {
            first_trip: FirstTrip::new(Serial {
                querier: id,
                boot: Bytes(rng.random()),
                number: 0,
            }),
            next_ticket: Ticket(rng.random::<u32>().into()),
            topology,
            queue: Queue::default(),
            batches: Vec::new(),
            fleet: FleetState { pings, ..FleetState::default() },
            earlier: EarlierMatches::default(),
            rtt: RttEstimator::default(),
            pacer: Pacer::new(),
            idle_sweep: None,
            events: VecDeque::new(),
            rng,
        }
    }

    /// Queues a question. [`Self::poll`] returns an event with the same ticket within `budget`. The
    /// caller must have checked that `expression` compiles.
    pub fn ask_with(
        &mut self,
        now: Time,
        unix_ms: u64,
        expression: &str,
        options: AskOptions,
        budget: Duration,
    ) -> Result<Ticket, Overloaded> {
        if self.room(now) == 0 || !Sweep::can_carry(&[options.wording(expression)], 1) {
            return Err(Overloaded);
        }
        let (ticket, deadline) = (self.next_ticket, now + budget.min(TUNING.sweep_lifetime));
        self.next_ticket.0 += 1;
        let expression = expression.into();
        self.queue.push(Request {
            ticket: Some(ticket),
            expression,
            options,
            asked_at: now,
            unix_ms,
            deadline,
        });
        Ok(ticket)
    }

    /// Answers the open questions with what has arrived so far, and refuses the queued questions.
    pub fn cut_short(&mut self, now: Time) {
        self.events.extend(self.queue.take_all().map(Event::Refused));
        for query in self.batches.iter_mut().flat_map(|batch| &mut batch.queries) {
            query.request.deadline = query.request.deadline.min(now);
        }
    }

    pub fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Turns idle sweeps on or off. One querier should run them, so that unheard stores are noticed
    /// while nobody is asking, and so that agents know that their links work.
    pub fn set_watching(&mut self, now: Time, unix_ms: u64, is_watching: bool) {
        let due = self.idle_sweep.map_or(now + TUNING.max_trip_wait * 2, |(due, _)| due);
        self.idle_sweep = is_watching.then_some((due, (now, unix_ms)));
    }

    /// Tells relays to fetch this version of the registry, ahead of [`Self::set_topology`].
    pub fn announce(&self, registry_version: u32, out: &mut Outbox) {
        let message = Down::Announcement(Announcement::new(&self.topology.key, registry_version));
        for (id, relay) in self.topology.registry.serving().filter(|(_, it)| it.parents.is_empty())
        {
            let Some(key) = self.topology.relay_key(id) else { continue };
            out.write(relay.address, TUNING.copies.single_route, |buffer| {
                key.write(
                    buffer,
                    Kind::FromQuerier,
                    self.first_trip.next_serial.querier.0.into(),
                    &message,
                    &[],
                );
            });
        }
    }

    /// Batches in progress finish under the version that they began with.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        self.topology = topology;
    }

    /// No order is routed through these relays.
    pub fn set_quarantine(&mut self, proofs: Vec<Proof>) {
        self.fleet.quarantined.keys().for_each(|&relay| self.fleet.droppers.forget(relay));
        self.fleet.quarantined = proofs.into_iter().map(|proof| (proof.relay(), proof)).collect();
    }

    /// Announces this indicator list in every later sweep. If the list is new, the next idle sweep
    /// starts at once.
    pub fn set_indicators(&mut self, now: Time, hint: IndicatorHint) {
        if std::mem::replace(&mut self.fleet.indicators, hint).version < hint.version {
            self.idle_sweep.iter_mut().for_each(|(due, _)| *due = now);
        }
    }

    pub fn set_switched_off(&mut self, agents: Arc<Vec<AgentId>>) {
        self.fleet.absences.switched_off = agents;
    }

    /// The hosts that have for long been neither heard nor checked in. Later batches count those
    /// that they do not hear as away, and not as unheard.
    pub fn set_away(&mut self, agents: Arc<Vec<AgentId>>) {
        self.fleet.absences.away = agents;
    }

    /// The hosts that have checked in since they fell silent. Later batches list those that are
    /// still unheard as cut off.
    pub fn set_cut_off(&mut self, agents: Arc<Vec<AgentId>>) {
        self.fleet.absences.cut_off = agents;
    }

    /// Learns from a saved answer that was collected by another querier, or before a restart. This
    /// keeps the querier ready to take over, so relays gain nothing by waiting for a failover.
    pub fn learn_from(&mut self, unix_ms: u64, saved: &Statement) {
        self.learn_matches(unix_ms, saved);
        if self.fleet.last_heard.swept_at < Some(unix_ms) {
            self.fleet.last_heard.update(unix_ms, saved.registry_version, saved.hosts.silent());
        }
    }

    /// Learns only which hosts testified or were judged hidden, and not which hosts were heard.
    /// This suits a query that was cut short.
    pub fn learn_matches(&mut self, unix_ms: u64, saved: &Statement) {
        self.earlier.remember_saved(unix_ms, saved);
    }

    /// Wakes the batch, and learns from it when it finishes or closes. Returns false once the batch
    /// can be dropped.
    fn advance(&mut self, now: Time, batch: &mut Batch, out: &mut Outbox) -> bool {
        let known = batch.reports.proofs.len();
        let outcome =
            batch.wake(now, &self.fleet, (&mut self.rtt, &mut self.pacer), &mut self.rng, out);
        self.events.extend(batch.reports.proofs[known..].iter().cloned().map(Event::Proven));
        match outcome {
            None => {}
            Some(Outcome::Finished { lateness }) => {
                self.fleet.update(batch, &mut self.rng);
                self.answer(now, batch, Time::NEVER);
                lateness
                    .into_iter()
                    .for_each(|lateness| self.pacer.update(now, batch.started_at, lateness));
            }
            Some(Outcome::Closed) => {
                let answered = batch.answered_requests();
                let requests: Vec<_> = answered.iter().map(|it| (it.agent, &it.route)).collect();
                // By Markov's inequality, at most this share of replies is delayed by more than
                // `LINGER`.
                let late = self.pacer.queueing.div_duration_f64(LINGER);
                self.fleet.droppers.update(now, &requests, &batch.reports.delivered, late);
                let (lost, relays) = batch.reports.trip_loss(&answered);
                self.fleet.trip_loss.update(lost, relays);
                self.fleet.note_late_receipts(batch);
                let back_on = batch.back_on();
                self.events.extend(
                    (!back_on.is_empty()).then_some(Event::BackOn(batch.started_at, back_on)),
                );
                return false;
            }
        }
        true
    }

    /// Answers the batch's queries whose deadline is no later than `until`. To answer a query
    /// early, other code moves its deadline forward to the present.
    fn answer(&mut self, now: Time, batch: &mut Batch, until: Time) {
        let Batch { queries, receipts, reports, is_complete, trips, .. } = batch;
        for query in queries.iter_mut().filter(|it| !it.is_answered && it.request.deadline <= until)
        {
            query.is_answered = true;
            let Some(ticket) = query.request.ticket else { continue };
            // Relays could stall another query, and hide from this query the matches that the
            // stalled one has revealed. So remember the matches of all open queries first.
            for Batch { queries, receipts, .. } in &mut self.batches {
                for open in queries.iter_mut().filter(|it| it.has_shown_more) {
                    self.earlier.remember_open(open, Vec::new(), receipts);
                }
            }
            let (asked, sampled) = query.result(now, receipts);
            let withheld_matches = sampled.withheld();
            let mut collected =
                Collected::new(asked, sampled, Arc::clone(receipts), self.earlier.clone());
            if *is_complete {
                // A batch that other queries keep open has yet to update the fleet's state.
                self.fleet.unheard_stores = receipts.unheard_stores();
            }
            // If time ran out before every relay had been asked, a store says nothing of its relays.
            let withheld = withheld_stores(&receipts.topology, query);
            let stores = [&self.fleet.unheard_stores[..], &withheld];
            let stores = if *is_complete { &stores[..] } else { &[] };
            (collected.proofs, collected.suspected_relays) =
                Accusations::new(&receipts.topology, &self.fleet, &reports.proofs, stores)
                    .for_evidence(&receipts.topology.registry);
            (collected.complete, collected.trips) = (*is_complete, *trips);
            self.earlier.remember_open(query, withheld_matches, receipts);
            self.events.push_back(Event::Collected(ticket, Box::new(collected)));
        }
    }

    /// Authenticates a datagram from a top relay, and hands its replies to the batches in that
    /// sweep.
    fn take_up(&mut self, now: Time, frame: Frame<'_>) -> Option<()> {
        let (top, sweep) = (RelayId(frame.id), frame.peek()?);
        let mut batches =
            self.batches.iter_mut().filter(|it| it.wants(sweep, &frame.mac)).peekable();
        let is_top = self.topology.registry.relays.get(top.index())?.parents.is_empty();
        (is_top && batches.peek().is_some() && !self.fleet.quarantined.contains_key(&top))
            .then_some(())?;
        // A batch keeps the keys that it began with.
        let up = batches.peek()?.receipts.topology.relay_key(top)?.open(frame)?;
        batches.for_each(|batch| batch.take(now, top, frame.mac, &up));
        self.fleet.pings.heard(top);
        Some(())
    }
}

impl Node for Querier {
    fn receive(&mut self, now: Time, _from: SocketAddr, datagram: &[u8], _out: &mut Outbox) {
        Frame::parse(datagram).and_then(|frame| match frame.kind {
            Kind::FromChild => self.take_up(now, frame),
            Kind::Pong => self.fleet.pings.take_pong(&self.topology, frame),
            _ => None,
        });
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        while self.wake_at().is_some_and(|due| due <= now) {
            let late = self.queue.take_late(now, self.time_needed());
            self.events.extend(late.map(Event::Refused));
            if self.next_start().is_some_and(|start| start <= now) {
                self.start_batch(now);
            }
            self.first_trip.send(
                now,
                &mut self.batches,
                (&self.fleet, &self.pacer, &self.rtt),
                &mut self.rng,
                out,
            );
            for _ in 0..self.batches.len() {
                let mut batch = self.batches.remove(0);
                let is_kept = batch.wake_at() > now || self.advance(now, &mut batch, out);
                self.answer(now, &mut batch, now);
                self.batches.extend(is_kept.then_some(batch));
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        let unanswered = self.batches.iter().flat_map(Batch::unanswered);
        (self.batches.iter().map(Batch::wake_at))
            .chain(unanswered.map(|query| query.request.deadline))
            .chain(self.on_first_trip().next().map(|_| self.first_trip.due()))
            .chain(self.queue.next_late(self.time_needed()))
            .chain(self.next_start())
            .min()
    }
}
