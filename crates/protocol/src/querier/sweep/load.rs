//! What a sweep shows of the fleet's load.

use std::time::Duration;

use tallyproof_registry::AgentId;

use super::{Flow, OpenQuery, OpenSweep, quantile};
use crate::{
    Time,
    querier::{fleet_state::FleetState, overload::Stage, pace::MODEST_WIDTH},
    tuning::TUNING,
};

/// A store that has been asked for this many witnesses in one sweep may be late for no other reason.
const MANY_WITNESSES: usize = 128;

impl OpenSweep {
    /// Call it after each tick and its answers.
    pub fn weigh_load(&mut self, now: Time, fleet: &mut FleetState) {
        self.look_for_hiding(now, fleet);
        let (survey, age) = (&self.survey, self.awake_for(now));
        let lacks_witnesses = survey.lacks_many_witnesses(fleet.limits.is_narrowed());
        if self.half_after.is_none() && self.heard > 0 && !self.lacks_most() {
            self.half_after = Some(age);
            if !self.is_cut_short && self.takeovers() == 0 && !self.lag.is_hiding {
                let parts = self.receipts.topology.parts.iter();
                let queue = quantile(parts.map(|it| fleet.learned(it.id).trips.queue()), 0.5);
                let distance = self.median_trip.saturating_sub(queue.unwrap_or_default());
                fleet.limits.measure(self.size(), age.saturating_sub(distance));
            }
        }
        let may_come = !self.awaited.is_empty() || self.is_catching_up(now);
        let is_pending =
            may_come && (survey.pending > self.tolerated || survey.lacks_many_receipts());
        // An even queue is worked off in twice the time of its first half.
        let is_over_for_most = self.half_after.is_some_and(|it| age >= it * 2);
        let is_busy = (now < self.started_at + self.spread + self.median_trip
            && !self.has_the_bulk())
            || (is_pending && !is_over_for_most && !self.has_the_bulk())
            || (survey.is_stalled && now - self.started_at < TUNING.long_patience)
            || (lacks_witnesses && !self.is_answered());
        // Hidden hosts are no work to wait for, but each sweep asks for them again and again.
        let (is_busy, is_pending) = match self.lag.is_hiding {
            true => (is_busy && age < self.spread.max(TUNING.lag), false),
            false => (is_busy, is_pending),
        };
        let has_work = is_busy || is_pending;
        if std::mem::replace(&mut self.has_work, has_work) && !has_work {
            fleet.limits.busy_for = age.saturating_sub(self.spread);
            if survey.pending + survey.resting <= self.tolerated && !self.is_lagging() {
                fleet.overload.note_kept_up(self.started_at);
            }
        }
        self.is_busy = is_busy;
    }

    /// Whether some stores still have much to do for it, or the load has left one far behind.
    pub fn has_laggards(&self) -> bool {
        self.has_work || (self.survey.has_a_full_link && self.company > 1 && self.has_the_bulk())
    }

    /// Whether most of the fleet is late. What only some stores are is their own trouble, and never overload.
    pub(super) fn is_fleet_late(&self) -> bool {
        self.half_after.is_none_or(|it| it >= TUNING.lag)
            || self.lag.of_fleet() >= TUNING.wary_patience
            || self.survey.lacks_many_witnesses(false)
    }

    /// The queue that its later flows met. Loss delays many flows too, but never nearly all of them, nor the
    /// later ones more than the first, beyond what chance explains. A queue that has overflowed shows only as silence.
    pub fn queue(&self) -> Option<Duration> {
        let delay = |it: &Flow| {
            let silence = it.lacks_most().then_some(TUNING.long_patience);
            it.sample.map(|sample| sample.saturating_sub(it.outlook.trip)).or(silence)
        };
        let mut flows = Vec::from_iter(
            self.flows.iter().filter_map(|it| Some((it.outlook.asked_at, delay(it)?))),
        );
        flows.sort_unstable_by_key(|it| it.0);
        let (first, later) = (&flows[..flows.len().div_ceil(4)], &flows[flows.len() / 2..]);
        let within =
            |flows: &[(Time, Duration)], share| quantile(flows.iter().map(|it| it.1), share);
        // A little over one standard error of a quartile's rank.
        let chance = |flows: &[_]| (0.55 / (flows.len() as f64).sqrt()).min(0.25);
        // Flows that start almost together reach a queue in any order.
        let at_first = match self.spread < TUNING.queueing {
            true => Duration::ZERO,
            false => within(first, 0.75 + chance(first))?,
        };
        let growth = within(later, 0.75 - chance(later))?.saturating_sub(at_first);
        Some(within(later, 0.25)?.max(growth)).filter(|_| self.heard > 0 && !self.is_cut_short)
    }

    /// Whether nine hosts in ten have been heard, so that little work is left.
    pub fn has_the_bulk(&self) -> bool {
        self.survey.pending * 9 < self.heard
    }

    /// Whether the fleet is late, and still working through much of it.
    pub fn is_backlogged(&self) -> bool {
        !self.has_the_bulk()
            && !self.lag.is_hiding
            && self.lag.is_streaming(self.tick_at)
            && self.is_catching_up(self.tick_at)
    }

    /// Whether replies that answers need are late, and keep coming.
    pub(super) fn is_catching_up(&self, now: Time) -> bool {
        self.lag.has_late_news(now) && self.lag.of_replies(self.tolerated) >= TUNING.wary_patience
    }

    pub fn is_lagging(&self) -> bool {
        self.lag.of_replies(self.tolerated) >= TUNING.lag
    }

    /// No load explains hosts that have not even replied late to the latest sweeps.
    fn lacks_resting_hosts(&self) -> bool {
        self.survey.resting > self.tolerated
    }

    /// Whether too many queries, its own or earlier ones, explain what it lacks.
    pub fn is_crowded(&self, fleet: &FleetState) -> bool {
        fleet.overload.explains(self.started_at)
            && !self.lacks_resting_hosts()
            && !self.is_cut_short
    }

    /// Learns whether an answer lacks too much to be verified. Returns whether to refuse the question
    /// instead, since the querier asked too much or too late, and the hosts are not to blame.
    pub fn judge(
        &mut self,
        now: Time,
        index: usize,
        is_spoiled: bool,
        fleet: &mut FleetState,
    ) -> bool {
        let is_merely_late =
            is_spoiled && self.lacks_only_late_replies(now, &self.queries[index], fleet);
        self.is_spoiled |= is_spoiled;
        if !self.receipts.may_lack_much() {
            fleet.overload.set_hiding(None);
        } else if !self.is_cut_short && self.awake_for(now) >= TUNING.long_patience {
            fleet.overload.set_hiding(self.find_hiding(now, fleet.overload.hiding()));
        }
        let is_hidden = fleet.overload.hiding().is_some();
        if is_hidden {
            fleet.limits.widen();
        }
        // A query that has spent much of its time in the queue does not show that the fleet is too slow.
        let request = &self.queries[index].request;
        let was_rushed = request.deadline - self.started_at < 3 * TUNING.lag
            || self.started_at - request.asked_at > TUNING.lag / 2;
        self.was_too_late |= is_merely_late && (!was_rushed || self.lacks_most());
        self.report_lag(now, fleet);
        let query = &self.queries[index];
        let is_excused = !is_hidden
            && ((is_merely_late && (self.is_crowded(fleet) || self.has_filled_links(query)))
                || self.started_too_late(now, query)
                || self.asked_witnesses_too_late(now, query));
        if self.is_answered() && !self.is_spoiled {
            let is_calm = !fleet.overload.was_lately(Stage::Overloaded, now);
            fleet.limits.follow_witnesses(now, self.size(), self.lag.of_witnesses(), is_calm);
            fleet.overload.rule_out(false);
            fleet.overload.note_kept_up(self.started_at);
        } else if is_spoiled
            && !is_excused
            && (self.company == 1 || self.lacks_resting_hosts())
            && !self.is_cut_short
        {
            match self.lacks_resting_hosts() {
                true => fleet.overload.forget(now),
                false => fleet.overload.rule_out(now - self.started_at >= TUNING.long_patience),
            }
            fleet.limits.widen();
        }
        tracing::debug!(sweep = self.signed.sweep.serial.number, queries = self.queries.len(), age = ?(now - self.started_at), is_spoiled, is_excused, matched = query.matched, unsigned = query.unsigned().len(), turn = ?query.turn_at.map(|it| it - self.started_at), awaited = ?self.wait_for_receipts(now, query), is_complete = self.is_complete(now, query), witness_lag = ?self.lag.of_witnesses(), lag = ?self.lag.of_replies(self.tolerated), survey = ?self.survey, pace = ?fleet.limits.pace(), "answered");
        is_spoiled && is_excused && !(query.request.came_alone && self.company == 1)
    }

    /// Whether the query would be verified but for stores that have lately sent late replies. Otherwise relays
    /// could delay some stores, and so have the answers refused that would show them hiding others.
    pub fn lacks_only_late_replies(
        &self,
        now: Time,
        query: &OpenQuery,
        fleet: &FleetState,
    ) -> bool {
        let topology = &self.receipts.topology;
        let is_late = |part: usize| now < fleet.learned(topology.parts[part].id).late_until;
        let is_prompt = |&part: &usize| !topology.parts_beside(part).any(is_late);
        let hosts: usize = self
            .short
            .iter()
            .copied()
            .filter(is_prompt)
            .map(|it| self.flows[it].expected.len())
            .sum();
        let witnesses =
            query.unsigned().into_iter().filter_map(|it| Some(topology.place(it)?.part as usize));
        (hosts <= self.tolerated
            && witnesses.filter(is_prompt).count() * 10 <= query.sketch.iter().count())
            || self.lacks_most()
            || (self.company > 1 && self.late_stores(now, fleet) * 2 > topology.stores().count())
    }

    fn late_stores(&self, now: Time, fleet: &FleetState) -> usize {
        let topology = &self.receipts.topology;
        topology
            .stores()
            .filter(|(_, parts)| {
                topology.parts[parts.clone()].iter().any(|it| now < fleet.learned(it.id).late_until)
            })
            .count()
    }

    /// Whether the hosts have been heard, and most of the witnesses that a query lacks are behind other queries'.
    fn has_filled_links(&self, query: &OpenQuery) -> bool {
        let (topology, unsigned) = (&self.receipts.topology, query.unsigned());
        let is_full = |part: usize| {
            let store = self.flows[topology.parts_beside(part)].iter();
            store.map(|it| it.testimony.requested).sum::<usize>() >= MANY_WITNESSES
        };
        let parts = unsigned.iter().filter_map(|&it| Some(topology.place(it)?.part as usize));
        self.may_delay_witnesses()
            && (self.survey.lacks_many_witnesses(false)
                || parts.filter(|&it| is_full(it)).count() * 2 > unsigned.len())
    }

    /// Whether a query spent the time in the queue that its late replies would have needed.
    fn started_too_late(&self, now: Time, query: &OpenQuery) -> bool {
        self.started_at - query.request.asked_at > TUNING.short_patience
            && !self.is_complete(now, query)
            && self.is_fleet_late()
            && !self.lacks_resting_hosts()
            && !self.is_cut_short
    }

    /// Whether a query would have enough witnesses but for those that were requested too late to come, behind
    /// many other queries.
    fn asked_witnesses_too_late(&self, now: Time, query: &OpenQuery) -> bool {
        let has_had_its_time = |&agent: &AgentId| {
            let place = self.receipts.topology.place(agent);
            place.zip(query.requested_at(agent)).is_some_and(|(place, at)| {
                let flow = &self.flows[place.part as usize];
                let as_receipts = flow.sample.unwrap_or_default() + TUNING.wary_patience;
                at + as_receipts.max(flow.outlook.trip + TUNING.long_patience) <= now
            })
        };
        let withheld = query.unsigned().into_iter().filter(has_had_its_time);
        self.may_delay_witnesses()
            && query.is_short_of_witnesses()
            && withheld.count() * 10 <= query.sketch.iter().len()
    }

    /// Whether the hosts have been heard, and so many queries are open that they may hold up each other's witnesses.
    pub(super) fn may_delay_witnesses(&self) -> bool {
        self.company > MODEST_WIDTH && !self.lacks_many()
    }

    /// Call it for each late reply and each answer.
    pub(super) fn report_lag(&self, now: Time, fleet: &mut FleetState) {
        // A fleet that has lately been overloaded may be too far behind to show anything.
        let was_overloaded = fleet.overload.was_lately(Stage::Overloaded, now)
            || self.is_crowded(fleet)
            || fleet.limits.is_narrowed();
        let is_stuck = self.is_spoiled && self.lacks_most() && was_overloaded;
        let lag = match is_stuck {
            true => (now - self.started_at).min(TUNING.sweep_lifetime),
            false => self.lag.of_replies(self.tolerated),
        };
        // Only replies that came show a lag. Those that an answer lacked, behind late ones, are later still.
        let is_lagging = lag >= TUNING.lag || (self.was_too_late && self.is_catching_up(now));
        // A query that has the fleet to itself is no load that could be shed.
        let stage =
            match (is_lagging && self.company > 1 && self.is_fleet_late(), self.was_too_late) {
                _ if lag < TUNING.wary_patience
                    || self.lacks_resting_hosts()
                    || self.is_cut_short =>
                {
                    return;
                }
                (false, _) => Stage::Late,
                (true, false) => Stage::Crowded,
                (true, true) => Stage::Overloaded,
            };
        fleet.overload.note(now, self.started_at, stage, lag);
        let is_too_wide = is_stuck || self.lag.of_witnesses() >= TUNING.lag;
        if stage == Stage::Overloaded && is_too_wide && self.is_crowded(fleet) {
            fleet.limits.narrow(now, self.size(), lag);
        }
    }
}
