//! A batch: queries that started together, and make their trips together.
//!
//! `wake` is the loop. `trip` decides when a trip ends, `plan` queues the next trip's orders,
//! `replies` takes what comes back, and `loss` measures what did not. Trips are numbered from 0, so
//! the first trip, for receipts, is trip 0, and the second, for witnesses, is trip 1.

mod delays;
mod loss;
mod orders;
mod outage;
mod part;
mod plan;
mod query;
mod receipts;
mod replies;
mod reports;
mod trip;

use std::{collections::HashSet, ops::Range, sync::Arc, time::Duration};

use rand::{CryptoRng, RngExt};
use tallyproof_registry::{AgentId, Bytes, StoreId};
use tallyproof_sketch::Serial;

use self::{
    delays::Delays,
    outage::Sample,
    reports::{Reports, Requested},
    trip::{Outstanding, Progress, Step, Trip},
};
pub use self::{
    orders::Orders,
    part::PartState,
    query::OpenQuery,
    receipts::{Absences, Presence, Receipts},
};
use super::{Topology, fleet_state::FleetState, pacer::Pacer, queue::Request};
use crate::{
    Outbox, Time,
    rtt::RttEstimator,
    tuning::TUNING,
    wire::{BatchHeader, Mac, SignedSweep},
};

/// How long a finished batch keeps listening. Late replies still show which hosts and relays are
/// up.
pub const LINGER: Duration = Duration::from_millis(1000);

pub struct Batch {
    pub header: BatchHeader,
    /// The sweeps that have carried the batch's questions. A new sweep is signed whenever a batch
    /// joins or leaves the first trip, so different parts may have been sent different sweeps.
    joined_sweeps: Vec<JoinedSweep>,
    pub started_at: Time,
    pub unix_ms: u64,
    pub queries: Vec<OpenQuery>,
    /// Shared with the answers that other threads are still writing.
    pub receipts: Arc<Receipts>,
    pub reports: Reports,
    /// Whether every host has been asked over every route that it is owed, which takes at least two
    /// trips. From then on, running out of time no longer makes an answer `incomplete`.
    pub is_complete: bool,
    /// How many trips the batch has begun.
    pub trips: u16,
    /// The MACs of the datagrams taken so far. Most datagrams that arrive are copies.
    seen: HashSet<Mac>,
    state: State,
    orders: Orders,
    parts: Vec<PartState>,
    /// How many parts have yet to be asked.
    pub unasked: usize,
    /// How many hosts the batch waits for: those that were neither silent nor switched off.
    expected: usize,
    /// How many of the expected hosts have not been heard.
    missing: usize,
    /// How many hosts have been heard, whether expected or not.
    heard: usize,
    /// How many of the missing hosts count against the pacer's in-flight window.
    in_flight: usize,
    /// When the batch last heard a new host.
    pub heard_at: Option<Time>,
    delays: Delays,
    sample: Sample,
    /// How many trips have retried every missing host, and not only the outage sample.
    retries: u8,
    /// When the wait for the missing receipts began: the last time that they were asked for in a
    /// new way, such as through another relay.
    asked_at: Time,
    /// When a witness was last requested for the first time.
    requested_at: Time,
    progress: Progress,
    /// When a receipt last held a match or an error.
    matched_at: Time,
    /// How much longer than usual to keep asking, because links are losing whole trips in bursts.
    extra_time: Duration,
    /// Matches whose witnesses were withheld from earlier queries. If any is unheard, the batch
    /// waits `extra_time` for it, since one such host can make an answer suspect.
    pub watched: Vec<AgentId>,
    wake_at: Time,
}

/// A sweep, and where in it a batch's queries are.
pub struct JoinedSweep {
    sweep: Arc<SignedSweep>,
    queries: Range<usize>,
}

#[derive(Clone, Copy)]
enum State {
    Collecting(Trip),
    Lingering { until: Time },
}

/// What a batch has just done.
pub enum Outcome {
    /// Every query can be answered. `lateness` goes to [`Pacer::update`].
    Finished { lateness: Option<Duration> },
    /// The batch has stopped listening, and can be dropped.
    Closed,
}

impl Batch {
    /// `serial` is the serial number of the first sweep that will carry the batch.
    pub fn new(
        now: Time,
        (serial, requests): (Serial, Vec<Request>),
        topology: Arc<Topology>,
        fleet: &FleetState,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let (nonce, queries) = (Bytes(rng.random()), requests.len() as u8);
        let header = BatchHeader { nonce, number: serial.number, queries };
        let unix_ms = requests.first().map_or(0, |first| first.unix_ms_at(now));
        let query = |at: usize| header.query(at as u8, serial, topology.registry.version);
        let open = |(at, request)| OpenQuery::new(request, at, query(at), rng);
        Self {
            header,
            joined_sweeps: Vec::new(),
            started_at: now,
            unix_ms,
            queries: requests.into_iter().enumerate().map(open).collect(),
            reports: Reports::default(),
            is_complete: false,
            trips: 1,
            seen: HashSet::new(),
            state: State::Collecting(Trip::first(now)),
            orders: Orders::default(),
            parts: vec![PartState::default(); topology.parts.len()],
            unasked: topology.parts.len(),
            receipts: Arc::new(Receipts::new(topology, &fleet.absences)),
            expected: 0,
            missing: 0,
            heard: 0,
            in_flight: 0,
            heard_at: None,
            delays: Delays::default(),
            sample: Sample::default(),
            retries: 0,
            asked_at: now,
            requested_at: now,
            progress: Progress::default(),
            matched_at: now,
            extra_time: fleet.trip_loss.extra_time(),
            watched: Vec::new(),
            wake_at: now,
        }
    }

    /// How many hosts the first trip has asked and is still waiting for.
    pub fn in_flight(&self) -> usize {
        if matches!(self.state, State::Collecting(Trip { number: 0, .. })) {
            self.in_flight
        } else {
            0
        }
    }

    /// How many unanswered queries are on their first or second trip, where most of the work is.
    pub fn busy_queries(&self) -> usize {
        let is_busy = matches!(self.state, State::Collecting(trip) if trip.number < 2);
        if is_busy { self.unanswered().count() } else { 0 }
    }

    pub fn is_collecting(&self) -> bool {
        matches!(self.state, State::Collecting(_))
    }

    /// Records that `sweep` carries the batch from now on. `first` is the position of the batch's
    /// first query in the sweep.
    pub fn join_sweep(&mut self, sweep: Arc<SignedSweep>, first: usize) {
        self.joined_sweeps.push(JoinedSweep { sweep, queries: first..first + self.queries.len() });
    }

    /// Records that the batch's latest sweep has been sent to a part.
    pub fn asked(&mut self, now: Time, part: usize, state: PartState) {
        self.expected += state.expected.len();
        self.missing += state.expected.len();
        if state.counts_in_flight {
            self.in_flight += state.expected.len();
        }
        self.parts[part] =
            PartState { joined_sweep: Some(self.joined_sweeps.len() - 1), asked_at: now, ..state };
        self.unasked -= 1;
        if self.unasked == 0 {
            self.wake_at = now;
            self.orders.begin_trip(now);
        }
    }

    /// When the latest retry began, if the batch has heard no host at all. `None` on the first
    /// trip, when replies may still be on their way, and after the batch has finished.
    pub fn unanswered_retry_at(&self) -> Option<Time> {
        let State::Collecting(trip) = self.state else { return None };
        (trip.number > 0 && self.heard == 0).then_some(trip.started_at)
    }

    pub fn wake_at(&self) -> Time {
        self.wake_at
    }

    /// Checks new reports and sends the orders that are due. Then waits, begins another trip, or
    /// finishes, as `step` decides.
    pub fn wake(
        &mut self,
        now: Time,
        fleet: &FleetState,
        (rtt, pacer): (&mut RttEstimator, &mut Pacer),
        rng: &mut impl CryptoRng,
        out: &mut Outbox,
    ) -> Option<Outcome> {
        self.reports.check(&mut self.queries, &self.receipts.topology.key, &self.receipts, rng);
        // If even the first receipt is overdue, the round trip has grown, and the witnesses may
        // come too late to measure it. Cap the sample at two timeouts, since the relay may have
        // retried.
        if let Some(delay) = self.delays.first.take().filter(|&it| it > rtt.timeout()) {
            rtt.update(delay.min(2 * rtt.timeout()));
        }
        loop {
            let mut trip = match self.state {
                State::Collecting(trip) => trip,
                State::Lingering { until } => {
                    self.wake_at = until;
                    return (until <= now).then_some(Outcome::Closed);
                }
            };
            // Relays can end an outage that they have feigned. The skipped turns are then owed.
            self.is_complete = self.is_complete && !self.owes_turns(&trip);
            let Some(deadline) =
                self.unanswered().map(|it| it.request.deadline).max().filter(|&it| it > now)
            else {
                return Some(self.finish(now, rtt, pacer));
            };
            self.orders.send(now, &self.receipts.topology, out);
            let left = self.outstanding();
            trip.time(now, left, rtt);
            self.progress.update(now, left);
            self.state = State::Collecting(trip);
            let step = match self.orders.due() {
                _ if !fleet.has_open_route(&self.receipts.topology) => {
                    self.is_complete = true;
                    Step::Finish
                }
                Some(due) => Step::WaitUntil(due),
                None if self.unasked > 0 => Step::WaitUntil(deadline),
                None => self.step(now, &trip, left, deadline, rtt),
            };
            if let Step::WaitUntil(until) = step {
                self.wake_at = until.min(deadline);
                if self.queries.len() > 1 && self.orders.due().is_none() {
                    self.release_complete_queries(now, &trip, rtt);
                }
                return None;
            }

            tracing::debug!(
                batch = self.header.number,
                queries = self.queries.len(),
                trip = trip.number,
                sent_ms = (self.orders.sent_at - self.started_at).as_millis() as u64,
                ended_ms = (now - self.started_at).as_millis() as u64,
                missing_receipts = self.missing,
                requested_witnesses = trip.witnesses,
                missing_witnesses = left.witnesses,
                queueing_ms = pacer.queueing.as_millis() as u64,
                rate_limit = pacer.rate_limit as u64,
                "a trip has ended"
            );
            self.is_complete |= !self.owes_turns(&trip);
            if let Step::Finish = step {
                return Some(self.finish(now, rtt, pacer));
            }
            self.begin_next_trip(now, (trip, left, deadline), fleet, pacer, rng);
        }
    }

    /// Once the batch has stopped waiting for receipts, a query that has all its witnesses is
    /// answered at once. Otherwise one host that has just died would delay up to sixteen answers.
    ///
    /// This only moves the query's deadline to `now`. `Querier::answer` does the rest.
    fn release_complete_queries(&mut self, now: Time, trip: &Trip, rtt: &RttEstimator) {
        if self.owes_turns(trip) {
            return;
        }
        let due = self.receipts_due_at(rtt);
        if now < due {
            self.wake_at = self.wake_at.min(due);
            return;
        }
        self.is_complete = true;
        for query in self.queries.iter_mut().filter(|it| it.lacking().next().is_none()) {
            query.request.deadline = query.request.deadline.min(now);
        }
    }

    fn begin_next_trip(
        &mut self,
        now: Time,
        (ended, left, deadline): (Trip, Outstanding, Time),
        fleet: &FleetState,
        pacer: &mut Pacer,
        rng: &mut impl CryptoRng,
    ) {
        let (topology, is_first) = (Arc::clone(&self.receipts.topology), ended.number == 0);
        let (hosts, asks_anew) = (topology.hosts.len(), self.owes_turns(&ended));
        if ended.number == 1 {
            // Shorten `extra_time` if the second trip shows better links than the estimate did,
            // even when every missing witness is counted as lost.
            let (mut loss, all) = (fleet.trip_loss, Vec::from_iter(&self.reports.requests));
            let (lost, relays) = self.reports.trip_loss(&all);
            loss.update(lost, relays);
            self.extra_time = self.extra_time.min(loss.extra_time());
        }
        if is_first {
            self.draw_sample(now, rng);
            self.mark_overdue();
        }
        // Report the first trip's loss to the pacer. Report a retry's loss only if a quarter of the
        // expected hosts are still missing, which means that the retry was too fast as well.
        let was_too_fast = self.missing * 4 > self.expected && !self.is_in_outage();
        if let Some(loss) = (is_first || was_too_fast).then(|| self.loss()).flatten() {
            pacer.take_loss(now, ended.started_at, hosts, loss);
        }

        self.orders.begin_trip(now);
        let longest = (deadline - now).mul_f64(TUNING.max_trip_share);
        self.orders.set_pace(pacer.spread(hosts).min(longest), &topology);
        self.plan_later_trip(ended.number + 1, fleet, rng);
        let sent_by = self.orders.next_at();
        if self.missing > TUNING.few_hosts {
            pacer.hold_until(sent_by);
        }
        // Restart the wait for receipts when hosts are asked in a new way. Restart it also when
        // repeats begin, so that they get all of `extra_time`, and during a stall, so that the
        // batch does not give up as soon as half of the hosts are back.
        let is_stalled = self.missing * 2 > self.expected;
        if asks_anew || is_stalled || (ended.number == 1 && self.repeats()) {
            self.asked_at = sent_by;
        }
        if is_first || left.needs_more_witnesses {
            self.requested_at = sent_by;
        }
        self.trips += 1;
        self.state = State::Collecting(ended.next(now, self.outstanding()));
    }

    pub fn unanswered(&self) -> impl Iterator<Item = &OpenQuery> {
        self.queries.iter().filter(|query| !query.is_answered)
    }

    /// The stores in which some hosts were heard over a LAN, and how many.
    pub fn lan_stores(&self) -> Vec<(StoreId, u32)> {
        let count = |(store, parts)| {
            let parts: &[PartState] = &self.parts[parts];
            (store, parts.iter().map(|part| part.over_lan).sum())
        };
        self.receipts.topology.stores().map(count).filter(|&(_, hosts)| hosts > 0).collect()
    }

    /// The hosts that were heard although they had given notice of being off.
    pub fn back_on(&self) -> Vec<AgentId> {
        let Receipts { topology, noticed, .. } = &*self.receipts;
        let heard = |(part, &noticed)| {
            topology.agents(part, noticed & self.receipts.seats(part, Presence::Heard))
        };
        noticed.iter().enumerate().flat_map(heard).collect()
    }

    /// The witness requests, over every route, for hosts whose witness arrived over some route.
    /// Those hosts were up, so a route that did not bring the witness lost it.
    pub fn answered_requests(&self) -> Vec<&Requested> {
        let is_answered = |it: &&Requested| self.queries[it.query].has_answered(it.agent);
        self.reports.requests.iter().filter(is_answered).collect()
    }

    fn finish(&mut self, now: Time, rtt: &RttEstimator, pacer: &mut Pacer) -> Outcome {
        if self.is_in_outage() {
            pacer.undo_cuts(now);
        }
        self.orders.clear();
        self.unasked = 0;
        self.wake_at = now + LINGER;
        self.state = State::Lingering { until: self.wake_at };
        let (delay, outliers) = self.delays.summary().unzip();
        outliers.into_iter().flatten().for_each(|(part, hosts)| self.parts[part].slow = hosts);
        Outcome::Finished { lateness: delay.flatten().map(|delay| delay.saturating_sub(rtt.min())) }
    }
}
