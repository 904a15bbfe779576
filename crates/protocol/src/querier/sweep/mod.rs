//! A sweep that a querier has in progress.

mod orders;
mod plan;
mod query;
mod receipts;
mod repeats;
mod reports;
mod trip;

use std::{collections::HashSet, sync::Arc, time::Duration};

use rand::CryptoRng;
use tallyproof_registry::{AgentId, RelayId, SecretKey};

use self::{orders::Orders, plan::PartState, reports::Reports, trip::Trip};
pub use self::{
    query::OpenQuery,
    receipts::{Presence, Receipts},
    repeats::TripLoss,
};
use super::{Request, Topology, fleet_state::FleetState};
use crate::{
    Outbox, Time,
    rtt::RttEstimator,
    wire::{Aggregate, Content, Mac, PartId, Reply, Route, SignedSweep},
};

/// Replies that come after the answer still show which hosts and relays are up.
const LINGER: Duration = Duration::from_millis(1000);

/// A part moves to another route if its own failed this many of its hosts, or half of them.
const RESCUES_TO_SWITCH: usize = 4;

/// Bounds what a top relay that floods can make the querier keep.
const MAX_SEEN: usize = 1 << 18;

pub struct OpenSweep {
    pub signed: SignedSweep,
    pub started_at: Time,
    pub unix_ms: u64,
    pub queries: Vec<OpenQuery>,
    /// Shared with the answers that are being worked out.
    pub receipts: Arc<Receipts>,
    pub reports: Reports,
    /// The datagrams that it has taken, since most that arrive are copies.
    seen: HashSet<Mac>,
    state: State,
    orders: Orders,
    parts: Vec<PartState>,
    /// The time over which the first trip's orders leave.
    spread: Duration,
    /// How many hosts it expects to hear, how many of those it has not, and how many it has in all.
    expected: usize,
    missing: usize,
    heard: usize,
    /// How many hosts the first trip had heard by each time.
    arrivals: Vec<(Time, usize)>,
    /// How many witnesses the second trip requested, and how many of them it ended without.
    first_requests: Option<(usize, usize)>,
    /// Until when trips may be repeats, and how many have been.
    repeat_until: Time,
    repeats: u8,
    wake_at: Time,
}

#[derive(Clone, Copy)]
enum State {
    /// `is_timed` says whether it has given its sample of the round trip.
    Collecting {
        trip: Trip,
        is_timed: bool,
    },
    Lingering {
        until: Time,
    },
}

/// What a sweep has just done.
pub enum Outcome {
    /// Every query can be answered. The rest is what it has measured.
    Finished { complete: bool, lateness: Option<Duration>, trip_loss: Option<f64> },
    /// It is of no more use.
    Closed,
}

impl OpenSweep {
    pub fn new(
        now: Time,
        (signed, requests): (SignedSweep, Vec<Request>),
        topology: Arc<Topology>,
        fleet: &FleetState,
        spread: Duration,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let unix_ms = requests.first().map_or(0, |first| first.unix_ms_at(now));
        let open = |(at, request)| OpenQuery::new(request, at, signed.query(at as u8), rng);
        let mut sweep = Self {
            started_at: now,
            unix_ms,
            queries: requests.into_iter().enumerate().map(open).collect(),
            signed,
            orders: Orders::new(now, spread.as_secs_f64() / topology.hosts.len().max(1) as f64),
            receipts: Arc::new(Receipts::new(topology, &fleet.switched_off)),
            reports: Reports::default(),
            seen: HashSet::new(),
            state: State::Lingering { until: now },
            parts: Vec::new(),
            spread,
            expected: 0,
            missing: 0,
            heard: 0,
            arrivals: Vec::new(),
            first_requests: None,
            repeat_until: now,
            repeats: 0,
            wake_at: now,
        };
        sweep.plan_first_trip(fleet, rng);
        sweep.state =
            State::Collecting { trip: Trip::new(now, 0, sweep.outstanding(), 0), is_timed: true };
        sweep
    }

    pub fn is_collecting(&self) -> bool {
        matches!(self.state, State::Collecting { .. })
    }

    pub fn has_seen(&self, datagram: &Mac) -> bool {
        self.seen.contains(datagram)
    }

    /// Takes the replies in a datagram that `top` is known to have sent.
    pub fn take(&mut self, now: Time, top: RelayId, datagram: Mac, replies: Vec<Reply>) {
        self.seen.extend((self.seen.len() < MAX_SEEN).then_some(datagram));
        self.orders.informed.insert(top);
        for Reply { route, content, .. } in
            replies.into_iter().filter(|it| it.route.first() == Some(&top))
        {
            match content {
                Content::Receipts { part, receipts } => {
                    _ = self.take_receipts(now, route, part, &receipts)
                }
                Content::Witnesses { query, report } => {
                    self.reports.push(query.into(), route, report)
                }
            }
        }
        if self.is_collecting() || self.reports.has_unchecked() {
            self.wake_at = self.wake_at.min(now);
        }
    }

    /// An aggregate that is not authentic counts as absent. It proves nothing, since an agent can
    /// spoil one as well as a relay can.
    fn take_receipts(
        &mut self,
        now: Time,
        route: Route,
        id: PartId,
        aggregate: &Aggregate,
    ) -> Option<()> {
        let part = self.receipts.topology.part_index(id)?;
        let (state, new) =
            (&mut self.parts[part], aggregate.seats() - self.receipts.seats(part, Presence::Heard));
        let is_first_route = state.route.as_ref() == Some(&route);
        let is_allowed = aggregate.seats().len() == 1 || (is_first_route && !state.is_spoiled);
        (is_allowed && !new.is_empty()).then_some(())?;
        if !self.receipts.is_authentic(&self.signed, part, aggregate) {
            state.is_spoiled |= is_first_route;
            return None;
        }
        Arc::make_mut(&mut self.receipts).insert(
            &self.signed,
            part,
            aggregate,
            |agent, verdicts| {
                if !verdicts.is_all_no_match() {
                    self.queries
                        .iter_mut()
                        .for_each(|it| it.take_verdict(agent, verdicts.get(it.index)));
                }
            },
        );

        let expected = (new & state.expected).len();
        (self.heard, self.missing) = (self.heard + new.len(), self.missing - expected);
        if is_first_route {
            self.arrivals.push((now, self.arrivals.last().map_or(0, |&(_, all)| all) + new.len()));
        } else if expected > 0 {
            state.rescued += expected;
            state.rescuer.get_or_insert(route);
        }
        Some(())
    }

    pub fn wake_at(&self) -> Time {
        self.wake_at
    }

    pub fn wake(
        &mut self,
        now: Time,
        (key, fleet): (&SecretKey, &FleetState),
        rtt: &mut RttEstimator,
        rng: &mut impl CryptoRng,
        out: &mut Outbox,
    ) -> Option<Outcome> {
        self.reports.check(&mut self.queries, key, &self.receipts, rng);
        loop {
            let (mut trip, mut is_timed) = match self.state {
                State::Collecting { trip, is_timed } => (trip, is_timed),
                State::Lingering { until } => {
                    self.wake_at = until;
                    return (until <= now).then_some(Outcome::Closed);
                }
            };
            let unanswered = self.queries.iter().filter(|query| !query.is_answered);
            let Some(deadline) =
                unanswered.map(|it| it.request.deadline).max().filter(|&it| it > now)
            else {
                return Some(self.finish(now, false, rtt));
            };

            self.orders.send(now, &self.signed, &self.receipts.topology, out);
            let left = self.outstanding();
            trip.note_progress(now, left, self.expected);
            if !is_timed && left.witnesses * 2 < trip.at_start.witnesses {
                rtt.update(now - trip.started_at);
                is_timed = true;
            }
            self.state = State::Collecting { trip, is_timed };
            self.wake_at = self
                .orders
                .due()
                .unwrap_or_else(|| self.trip_ends_at(now, &trip, left, rtt))
                .min(deadline);
            if self.wake_at > now {
                return None;
            }

            tracing::debug!(
                sweep = self.signed.sweep.serial.number,
                queries = self.queries.len(),
                trip = trip.number,
                sent_ms = (self.orders.sent_at - self.started_at).as_millis() as u64,
                ended_ms = (now - self.started_at).as_millis() as u64,
                missing_receipts = self.missing,
                requested_witnesses = trip.at_start.witnesses,
                missing_witnesses = left.witnesses,
                "a trip has ended"
            );
            if trip.number == 1 {
                self.first_requests = Some((trip.at_start.witnesses, left.witnesses));
                let time_left = (deadline - now).saturating_sub(2 * rtt.timeout());
                self.repeat_until = now + fleet.trip_loss.patience().min(time_left);
            }
            let next = self.next_trip(&trip, left);
            if self.wants_repeat(now) {
                self.repeats += 1;
                self.expect_everyone();
            } else if next.is_none() {
                return Some(self.finish(now, true, rtt));
            }
            let fruitless = next.unwrap_or(trip.fruitless);
            self.orders.begin_trip(now);
            self.plan_later_trip(trip.number + 1, fleet, rng);
            // Later trips repeat requests, so a reply may be to an earlier one (Karn's rule).
            let is_timed = trip.number > 0;
            self.state = State::Collecting {
                trip: Trip::new(now, trip.number + 1, self.outstanding(), fruitless),
                is_timed,
            };
        }
    }

    /// Each part that its first route has failed, with the route that did better.
    pub fn better_routes(&self) -> impl Iterator<Item = (PartId, Route)> {
        self.parts.iter().zip(&self.receipts.topology.parts).filter_map(|(state, part)| {
            let has_failed =
                state.rescued >= RESCUES_TO_SWITCH.min(state.expected.len().div_ceil(2));
            Some((part.id, state.rescuer.clone().filter(|_| has_failed)?))
        })
    }

    /// The hosts that had given notice that they were off, and were heard all the same.
    pub fn back_on(&self) -> Vec<AgentId> {
        let Receipts { topology, noticed, .. } = &*self.receipts;
        let heard = |(part, &noticed)| {
            topology.agents(part, noticed & self.receipts.seats(part, Presence::Heard))
        };
        noticed.iter().enumerate().flat_map(heard).collect()
    }

    /// The route of each request for a witness that arrived by some route.
    pub fn answered_requests(&self) -> Vec<&Route> {
        let requests = self.reports.requests.iter();
        requests
            .filter(|(query, agent, _)| self.queries[*query].has_answered(*agent))
            .map(|(.., it)| it)
            .collect()
    }

    fn finish(&mut self, now: Time, complete: bool, rtt: &RttEstimator) -> Outcome {
        self.orders.clear();
        self.wake_at = now + LINGER;
        self.state = State::Lingering { until: self.wake_at };
        Outcome::Finished { complete, lateness: self.lateness(rtt), trip_loss: self.trip_loss() }
    }
}
