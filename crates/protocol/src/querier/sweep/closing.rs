//! The closing rule: for how long an answer waits, and why.
//!
//! A late host has so far sent the same bytes as a dead one. So each part is given a fixed patience, and
//! whoever comes after that goes into the late record.

use std::time::Duration;

use tallyproof_sketch::{Tolerance, WaitedFor};

use super::{
    OpenQuery, OpenSweep, Presence,
    flow::Flow,
    patience::{Terms, UsualWait, longer},
};
use crate::{Time, tuning::TUNING, wire::Seats};

/// A count of up to this many is over 15% out if it lacks one match.
const SMALL_COUNT: u32 = 5;

/// A far store that is silent gets this many round trips, if that is longer than the long patience.
const TRIPS: u32 = 4;

/// Each answer takes a few milliseconds in a large sweep, and too many at once would let the socket overflow.
const ANSWERS_PER_TICK: usize = 16;

impl OpenSweep {
    /// Until when to wait for those hosts of a part that are `missing`, and why.
    pub(super) fn wait(&self, flow: &Flow, missing: Seats, terms: Terms) -> (Time, WaitedFor) {
        let (outlook, expected) = (&flow.outlook, flow.expected & missing);
        let mut longest = self.usual_wait().of(flow, missing, terms);
        let mut allow = |until, reason| longest = longer(longest, (until, reason));
        if !(expected & outlook.very_slow).is_empty() {
            allow(terms.last_moment, WaitedFor::SlowHosts);
        } else if !(expected & outlook.slow).is_empty() {
            allow(flow.late_at(TUNING.long_patience).min(terms.last_moment), WaitedFor::SlowHosts);
        }
        if self.survey.silent > (self.flows.len() / 10).max(2) {
            return longest;
        }
        // So few parts are silent that each may only have had a run of losses, or a stall. If no answer can
        // be verified without them, nothing is lost by waiting.
        let is_sought = outlook.is_fragile || self.survey.pending > self.tolerated;
        let sought = if is_sought { terms.last_moment } else { Time::default() };
        if !expected.is_empty() && flow.lacks_most() {
            let until = sought.max(flow.due_at() + TRIPS * outlook.trip);
            allow(until.min(terms.deadline), WaitedFor::SilentStores);
        }
        // With nobody heard there is no count, so nothing is lost by waiting.
        if self.heard == 0 && !(flow.resting & missing).is_empty() {
            allow(sought, WaitedFor::SilentStores);
        }
        longest
    }

    pub(super) fn usual_wait(&self) -> UsualWait {
        let (tolerated, median_trip, heard) = (self.tolerated, self.median_trip, self.heard);
        let (lag, is_paged) = (self.lag.of_most(), self.signed.pages_needed() > 1);
        UsualWait { tolerated, median_trip, lag, heard, is_paged, has_company: self.company > 1 }
    }

    /// When a part's missing witnesses are given up. Their hosts have only just been heard, so they are
    /// not dead.
    pub(super) fn witnesses_given_up_at(&self, flow: &Flow, last_moment: Time) -> Time {
        let (testimony, trip) = (&flow.testimony, flow.outlook.trip);
        let is_ahead = !(testimony.seats() & testimony.asked_ahead).is_empty();
        let due_at = testimony.requested_at + trip;
        let due_at = if is_ahead { due_at.max(flow.news_at) } else { due_at };
        // A host that alone is missing has more likely crashed since, or will never sign.
        let is_alone = testimony.owed.len() == 1 && (testimony.seats() & flow.overdue).is_empty();
        let has_routes = !flow.outlook.is_fragile || !testimony.testified.is_empty();
        let patience =
            if is_alone && has_routes { TUNING.wary_patience } else { TUNING.long_patience };
        let patience = (patience + TUNING.longest_pause).max((TRIPS - 1) * trip);
        // A witness may well take as long as its part's receipts have.
        let as_receipts =
            testimony.requested_at + flow.sample.unwrap_or_default() + 2 * TUNING.longest_pause;
        let until = if flow.has_tunnels { last_moment } else { testimony.news_at + patience };
        until.min(last_moment).max(due_at + patience).max(as_receipts)
    }

    /// What a query waits for in one part, and until when.
    pub(super) fn wait_in(&self, part: usize, query: &OpenQuery) -> (Time, WaitedFor) {
        let (flow, own) = (&self.flows[part], query.request.prompt.options.patience);
        let missing = (flow.expected | flow.absent) - self.receipts.bypassed[part];
        let terms = query.terms(own.unwrap_or(self.terms.patience));
        self.wait(flow, missing, terms)
    }

    /// The same for the further wait of a count so small that it would be wrong without one host.
    fn hope_in(&self, part: usize, query: &OpenQuery) -> Time {
        let flow = &self.flows[part];
        let missing =
            (flow.expected & query.request.scope.seats[part]) - self.receipts.bypassed[part];
        if !(missing & flow.outlook.very_slow).is_empty() {
            return query.request.deadline;
        }
        let own = query.request.prompt.options.patience;
        let until = self.wait(flow, missing, query.terms(own.unwrap_or(TUNING.long_patience))).0;
        // So many neighbours seldom crash together. A count that is suspect anyway need not find out.
        let may_be_slow = own.is_none() && missing.len() > TUNING.few_hosts && !flow.is_silent();
        if may_be_slow && self.has_heard_enough() { until.max(query.last_moment) } else { until }
    }

    pub(super) fn wait_for_receipts(&self, now: Time, query: &OpenQuery) -> Option<WaitedFor> {
        let waits =
            self.short.iter().filter(|&&it| query.waits_for(it)).map(|&it| self.wait_in(it, query));
        waits.into_iter().find(|it| now < it.0).map(|it| it.1)
    }

    fn waits_for_witnesses(&self, now: Time, query: &OpenQuery) -> bool {
        let part = |agent| self.receipts.topology.place(agent).map(|it| it.part as usize);
        let is_given_up =
            |it: usize| self.witnesses_given_up_at(&self.flows[it], query.last_moment) <= now;
        let can_spare_others = self.usually_done_at <= now && query.has_a_witness();
        let is_excused = |it: usize| !query.waits_for(it) && can_spare_others;
        self.needs_a_witness(now, query)
            || !query.has_enough_matches(|it| part(it).is_none_or(is_given_up))
            || !query
                .has_enough_others(|it| part(it).is_none_or(|it| is_given_up(it) || is_excused(it)))
    }

    /// No answer is verified without any witness, so one that could be waits for the first.
    fn needs_a_witness(&self, now: Time, query: &OpenQuery) -> bool {
        let is_wanted = !query.request.callers.is_empty() && now < query.last_moment;
        is_wanted && self.heard > 0 && !query.has_a_witness() && self.has_heard_enough()
    }

    /// Whether no more hosts are unheard than a verified answer may lack.
    fn has_heard_enough(&self) -> bool {
        !self.counts().exceeds(self.receipts.topology.registry.settings.into())
    }

    /// An answer that cannot be verified loses nothing by waiting. It does while late replies keep coming,
    /// and for witnesses at least until the last moment.
    fn wait_while_spoiled(&self, now: Time, query: &OpenQuery) -> Option<WaitedFor> {
        let is_catching_up = self.is_catching_up(now);
        let parts = self.short.iter().filter(|&&it| query.waits_for(it));
        if is_catching_up
            && parts.map(|&it| self.flows[it].expected.len()).sum::<usize>() > self.tolerated
        {
            Some(WaitedFor::MissingHosts)
        } else {
            let has_time = is_catching_up || now < query.last_moment;
            let is_queued = query.is_short_of_witnesses() && self.may_delay_witnesses();
            (has_time && query.lacks_many_witnesses() || is_queued).then_some(WaitedFor::Witnesses)
        }
    }

    /// Like [`Self::wait_for_receipts`], among the parts that the usual patience waits for.
    pub(super) fn awaits(&self, now: Time, query: &OpenQuery) -> bool {
        self.awaited.iter().any(|&it| query.waits_for(it) && now < self.wait_in(it, query).0)
    }

    fn is_hoping(&self, now: Time, query: &OpenQuery) -> bool {
        query.matched <= SMALL_COUNT && self.short.iter().any(|&it| now < self.hope_in(it, query))
    }

    /// A quick look that finds most waits. Only to show that none is left must every part be gone through.
    fn surely_waits(&self, now: Time, query: &OpenQuery) -> bool {
        self.awaits(now, query)
            || self.direct.holds_up(now, query)
            || self.waits_for_witnesses(now, query)
            || self.is_hoping(now, query)
    }

    /// That includes hosts which its bound has left out. They may yet get their turn, or come through relays.
    fn awaits_direct_path(&self, now: Time, query: &OpenQuery) -> bool {
        !self.direct.is_complete(now, query, &self.receipts)
    }

    /// What a query still waits for.
    fn waits_for(&self, now: Time, query: &OpenQuery) -> Option<WaitedFor> {
        (self.wait_for_receipts(now, query))
            .or_else(|| self.awaits_direct_path(now, query).then_some(WaitedFor::DirectPath))
            .or_else(|| self.waits_for_witnesses(now, query).then_some(WaitedFor::Witnesses))
            .or_else(|| query.groups.as_ref()?.holds_up(now).then_some(WaitedFor::Values))
            .or_else(|| self.is_hoping(now, query).then_some(WaitedFor::SmallCount))
            .or_else(|| self.wait_while_spoiled(now, query))
            .or_else(|| self.wait_before_blaming(now, query))
    }

    /// Like [`Self::ended_wait`], if this tick has already `given` so many answers.
    pub fn answer_due(&mut self, now: Time, index: usize, given: usize) -> Option<WaitedFor> {
        let has_time = given < ANSWERS_PER_TICK || self.tick == super::TICK;
        let (query, is_last) = (&self.queries[index], self.queries[index].request.deadline <= now);
        if !is_last && !has_time && query.waited_for.is_some() {
            return None;
        }
        let may_end = is_last || !self.surely_waits(now, query);
        let ended = may_end.then(|| self.ended_wait(now, index)).flatten();
        let query = &mut self.queries[index];
        query.waited_for =
            ended.map(|it| query.waited_for.filter(|_| it != WaitedFor::Deadline).unwrap_or(it));
        query.waited_for.filter(|_| has_time || is_last)
    }

    /// `Some` once the query is to be answered, with the wait that was the last to end. Call it after each tick.
    fn ended_wait(&mut self, now: Time, index: usize) -> Option<WaitedFor> {
        let query = &self.queries[index];
        match self.waits_for(now, query) {
            Some(_) => (query.request.deadline <= now).then_some(WaitedFor::Deadline),
            None => {
                let last_tick = Time::from(now - (self.tick + self.freezes.lateness).into());
                let ran_out = self.waits_for(last_tick, query);
                Some(ran_out.or(self.wait_just_given_up(now, query)).unwrap_or_default())
            }
        }
    }

    /// The last witnesses are requested only once missing hosts are given up, and so come after them.
    fn wait_just_given_up(&self, now: Time, query: &OpenQuery) -> Option<WaitedFor> {
        let parts = self.short.iter().filter(|&&it| query.waits_for(it));
        let (ended_at, reason) = parts.map(|&it| self.wait_in(it, query)).max_by_key(|it| it.0)?;
        (ended_at - self.usually_done_at > now - ended_at).then_some(reason)
    }

    /// The parts outside a query's scope whose silence is not held against it: those that may yet reply,
    /// and the others too if they alone would make it `suspect`, unless too much of the fleet is silent.
    pub fn parts_spared_by(&self, query: &OpenQuery) -> Vec<usize> {
        let is_short = |&part: &usize| !self.receipts.seats(part, Presence::Unheard).is_empty();
        let (fleet, settings) = (self.counts(), self.receipts.topology.registry.settings);
        let most_silent = u64::from(Tolerance::from(settings).silent_ppm) * fleet.total();
        let is_widespread = fleet.silent() * 1_000_000 > most_silent;
        let mut parts = match self.has_heard_enough() || is_widespread {
            true => self.awaited.clone(),
            false => (0..self.flows.len()).filter(is_short).collect(),
        };
        parts.retain(|&part| !query.waits_for(part));
        parts
    }

    /// Whether a query that must be answered now has had its time. No late witness makes it
    /// incomplete after the last moment, or relays could arrange that.
    pub fn is_complete(&self, now: Time, query: &OpenQuery) -> bool {
        let has_waited = self.wait_for_receipts(now, query).is_none()
            && (now >= query.last_moment || !self.waits_for_witnesses(now, query))
            && self.wait_before_blaming(now, query).is_none();
        has_waited && !self.awaits_direct_path(now, query)
    }
}

impl OpenQuery {
    pub(super) fn terms(&self, patience: Duration) -> Terms {
        Terms { patience, last_moment: self.last_moment, deadline: self.request.deadline }
    }
}

impl OpenSweep {
    /// Whether one host in a thousand was overdue, in several stores, and no queue explains that.
    /// No one stolen agent can arrange that.
    pub fn had_many_slow_hosts(&self) -> bool {
        let flows = self.flows.iter().filter(|it| !it.overdue.is_empty());
        let mut stores = flows.clone().map(|it| it.outlook.store);
        flows.map(|it| it.overdue.len().min(TUNING.few_hosts)).sum::<usize>() * 1000 > self.heard
            && self.queue() < Some(TUNING.queueing)
            && stores.next().is_some_and(|first| stores.any(|it| it != first))
    }
}
