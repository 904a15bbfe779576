//! A sweep that another querier began. See [`crate::querier::takeover`].

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_registry::QuerierId;
use tallyproof_sketch::RankKey;

use super::{
    OpenSweep,
    flow::{Flow, Phase},
    survey::Survey,
};
use crate::{
    Time,
    forwarding::OVERTIME,
    querier::{fleet_state::FleetState, paths::Paths},
    succession::TAKEN_OVER_AFTER,
    tuning::TUNING,
    wire::Seats,
};

/// Witnesses wait no longer for a successor that is slow or lost. By then, one that is only cut off from
/// this querier has taken over.
const LONGEST_HOLD: Duration = TAKEN_OVER_AFTER.saturating_add(Duration::from_millis(100));

/// A caller in a hurry has kept less time for saving, and so gets less overtime.
const TIME_PER_OVERTIME: u32 = 15;

/// Time for two orders to bring what the relays have gathered while nobody was listening.
const FETCH: Duration = TUNING.longest_pause.saturating_mul(2);

/// The first tries that a part's missing hosts have had. No answer is complete without those.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tried {
    pub part: usize,
    pub by_every_relay: bool,
    pub directly: Seats,
}

impl OpenSweep {
    /// How many times it has been resumed.
    pub fn takeovers(&self) -> u8 {
        self.orders.takeovers
    }

    pub fn starts_ms(&self) -> Vec<u16> {
        self.flows
            .iter()
            .map(|it| (it.outlook.asked_at - self.started_at).as_millis() as u16)
            .collect()
    }

    /// The first tries that were over by `then`.
    pub fn tried_by(&self, then: Time) -> Vec<Tried> {
        let tried = |(part, flow): (usize, &Flow)| {
            let trip = flow.outlook.trip.max(self.median_trip) + 2 * TUNING.shortest_pause;
            let by_every_relay = !flow.expected.is_empty()
                && matches!(flow.phase, Phase::Stragglers { shared_since, .. } if shared_since + trip <= then);
            let directly = self.tried_directly(part, then);
            (by_every_relay || !directly.is_empty()).then_some(Tried {
                part,
                by_every_relay,
                directly,
            })
        };
        self.flows.iter().enumerate().filter_map(tried).collect()
    }

    /// Whether the part's new witnesses must wait, since the successor may lack their hosts' receipts.
    pub(super) fn awaits_copy(&self, now: Time, flow: &Flow) -> bool {
        flow.testimony.has_new && self.may_be_uncopied(now, flow, flow.testimony.requested_at)
    }

    /// Whether the successor may lack a receipt that the part had brought by `then`, and is still waited for.
    pub(super) fn may_be_uncopied(&self, now: Time, flow: &Flow, then: Time) -> bool {
        let heard_by = then.min(flow.news_at.max(flow.return_at));
        self.uncopied_since.is_some_and(|since| since <= heard_by && now < since + LONGEST_HOLD)
    }

    /// Readies a new sweep for the replies that its last sweeper had, as if all had happened `gap` later.
    pub fn rewind(
        &mut self,
        now: Time,
        (own, takeovers): (QuerierId, u8),
        rank_keys: impl Iterator<Item = RankKey>,
        starts_ms: &[u16],
        gap: Duration,
    ) {
        (self.orders.takeovers, self.tick_at) = (takeovers + 1, now);
        (self.orders.successor, self.company) = (Some(own), self.queries.len());
        self.direct.skip(gap);
        for (query, key) in self.queries.iter_mut().zip(rank_keys) {
            (query.sketch.key, query.complement.key) = (key, key);
            query.takeovers = self.orders.takeovers;
            if takeovers == 0 {
                let (asked_at, deadline) = (query.request.asked_at, query.request.deadline);
                query.request.deadline =
                    deadline + OVERTIME.min((deadline - asked_at) / TIME_PER_OVERTIME);
            }
            query.last_moment = query.last_moment.max(query.request.deadline.min(now + FETCH));
            self.terms.last_moment = self.terms.last_moment.max(query.last_moment);
        }
        for (flow, &ms) in self.flows.iter_mut().zip(starts_ms) {
            let asked_at = self.started_at + gap + Duration::from_millis(ms.into());
            flow.start_at(asked_at);
            if asked_at <= now {
                flow.phase = Phase::Primary;
                flow.orders.begin(asked_at);
            }
        }
    }

    /// Overtime comes out of the time for saving, so a query has only as much as it needs to be verified.
    pub fn end_overtime(&mut self, now: Time) {
        for index in 0..self.queries.len() {
            let query = &self.queries[index];
            let (asked_at, deadline) = (query.request.asked_at, query.request.deadline);
            let overtime = OVERTIME.min((deadline - asked_at) / (TIME_PER_OVERTIME + 1));
            if query.takeovers > 0
                && !query.is_answered
                && deadline <= now + overtime
                && !query.lacks_many_witnesses()
                && query.has_a_witness()
                && !query.groups.as_ref().is_some_and(|it| it.holds_up(now))
                && !self.lacks_many()
                && self.is_complete(now, query)
            {
                self.queries[index].request.deadline = deadline.min(now);
            }
        }
    }

    /// Call it once it has those replies. Relays still have what they have sent to nobody since, so each part
    /// that lacks anything is ordered at once, or else starts again if nothing of it was due yet.
    pub fn carry_on(
        &mut self,
        now: Time,
        tried: impl Iterator<Item = Tried>,
        paths: &Paths,
        fleet: &FleetState,
    ) {
        self.orders.informed.clear();
        for flow in self.flows.iter_mut() {
            if flow.phase == Phase::Primary && flow.heard == 0 && !flow.is_overdue(now) {
                flow.start_at(now);
            } else if flow.lacks_bulk() {
                // The last sweeper's own link may have been the trouble.
                flow.news_at = flow.news_at.max((now - (TUNING.long_patience / 2).into()).into());
            }
        }
        self.survey = Survey::new(now, &mut self.flows, self.signed.sweep.serial.number);
        for part in 0..self.flows.len() {
            let flow = &self.flows[part];
            if flow.phase == Phase::Primary && !(flow.expected | flow.absent).is_empty() {
                self.order_receipts(now, part, fleet);
            }
        }
        for Tried { part, by_every_relay, directly } in tried {
            if let (true, Phase::Stragglers { shared_since, .. }) =
                (by_every_relay, &mut self.flows[part].phase)
            {
                *shared_since = self.started_at;
            }
            if !directly.is_empty() {
                self.inherit_tries(now, (part, directly), paths);
            }
        }
    }
}

impl Flow {
    fn start_at(&mut self, at: Time) {
        (self.phase, self.orders, self.outlook.asked_at) = (Phase::Unasked, Default::default(), at);
        [self.bulk_at, self.news_at, self.return_at] = [self.due_at(); 3];
    }
}
