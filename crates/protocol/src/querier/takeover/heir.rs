//! The successor's side: it keeps the copies, resumes their sweeps, and holds the answers for their claims.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyproof_registry::AgentId;

use super::{
    Claim,
    copies::{Copies, OpenedQuery, Record},
};
use crate::querier::sweep::Tried;
use crate::{
    Time,
    querier::{Event, Querier, Scope, Ticket, Topology, queue::Request, sweep::OpenSweep},
    tuning::TUNING,
    wire::{Fill, Frame, Kind, MAX_TAKEOVERS, SignedSweep, SweepId},
};

#[derive(Default)]
pub struct Heir {
    /// By the epoch of their sweeper.
    kept: BTreeMap<(u32, SweepId), Kept>,
    unclaimed: Vec<Unclaimed>,
    /// Sweeps of earlier epochs stay with their sweeper.
    first_epoch: u32,
}

struct Kept {
    record: Record,
    /// By part.
    tried: BTreeMap<usize, Tried>,
    /// By this querier's clock, and so late by the quickest batch's trip.
    started_at: Time,
    /// The one that was in force when the first copy came.
    topology: Arc<Topology>,
}

/// A resumed question whose caller has yet to ask here.
struct Unclaimed {
    claim: Claim,
    ticket: Ticket,
    until: Time,
    events: Vec<Event>,
}

impl Heir {
    /// Keeps the event instead, if it is for such a question.
    pub fn unless_unclaimed(&mut self, event: Event) -> Option<Event> {
        let is_for = |question: &&mut Unclaimed| match (&event, question.events.first()) {
            (Event::Collected(ticket, _) | Event::Refused(ticket), _) => question.ticket == *ticket,
            (Event::Late(late), Some(Event::Collected(_, it))) => it.answer_id() == late.answer,
            _ => false,
        };
        let Some(question) = self.unclaimed.iter_mut().find(is_for) else { return Some(event) };
        question.events.push(event);
        None
    }

    /// Resuming a sweep would take its replies away from a sweeper that is still waiting for them.
    pub fn leave_sweeps_before(&mut self, epoch: u32) {
        self.first_epoch = epoch;
    }

    pub fn forget_old(&mut self, now: Time) {
        self.kept.retain(|key, it| {
            key.0 >= self.first_epoch && now - it.started_at < TUNING.sweep_lifetime
        });
        self.unclaimed.retain(|it| now < it.until);
    }
}

impl Querier {
    pub fn keep_copies(&mut self, now: Time, Copies { epoch, lessons, sweeps, .. }: Copies) {
        if let Some(lessons) = lessons.filter(|_| self.takeover.reign.is_none()) {
            self.fleet.take_lessons(now, lessons);
        }
        for (id, news) in sweeps {
            let (started_at, topology) = (before(now, news.age), self.topology());
            let new =
                Kept { record: Record::default(), tried: BTreeMap::new(), started_at, topology };
            let kept = self.takeover.heir.kept.entry((epoch, id)).or_insert(new);
            kept.started_at = kept.started_at.min(started_at);
            let record = &mut kept.record;
            record.opening = record.opening.take().or(news.opening);
            record.replies.extend(news.replies);
            kept.tried.extend(news.tried.into_iter().map(|it| (it.part, it)));
            record.matches.extend(news.matches);
            record.age = record.age.max(news.age);
            record.is_answered |= news.is_answered;
        }
    }

    /// The ticket of a question that the last sweeper had begun on. Its sweep goes on here, even if that
    /// sweeper had an answer, which may have been lost with it.
    pub fn claim(&mut self, now: Time, claim: Claim) -> Option<Ticket> {
        self.resume_if(now, |record| {
            let mut queries = record.opening.iter().flat_map(|it| &it.queries);
            queries.any(|query| query.callers.iter().any(|it| it.0 == claim))
        });
        let unclaimed = &mut self.takeover.heir.unclaimed;
        let question = unclaimed.swap_remove(unclaimed.iter().position(|it| it.claim == claim)?);
        self.events.extend(question.events);
        Some(question.ticket)
    }

    pub(super) fn resume_open_sweeps(&mut self, now: Time) {
        for kept in self.takeover.heir.kept.values_mut() {
            self.earlier.take_in(&std::mem::take(&mut kept.record.matches)[..].into());
        }
        self.resume_if(now, |record| !record.is_answered);
    }

    /// Another sweeper may have resumed the sweeps of any earlier epoch than the last.
    fn resume_if(&mut self, now: Time, is_wanted: impl Fn(&Record) -> bool) {
        let (heir, Some((epoch, _))) = (&mut self.takeover.heir, self.takeover.reign) else {
            return;
        };
        heir.forget_old(now);
        let wanted =
            heir.kept.extract_if(.., |key, it| key.0 + 1 == epoch && is_wanted(&it.record));
        for ((_, id), kept) in Vec::from_iter(wanted) {
            self.resume(now, id, kept);
        }
    }

    fn resume(&mut self, now: Time, id: SweepId, kept: Kept) -> Option<()> {
        let Kept { record: Record { opening, mut replies, age, .. }, tried, started_at, topology } =
            kept;
        let opening = opening.filter(|it| it.takeovers < MAX_TAKEOVERS)?;
        let signed = SignedSweep::from_copy(id, &opening.signed)?;
        let is_its_own = |it: &Arc<Topology>| it.registry.version == signed.sweep.registry_version;
        let topology = [self.topology(), topology].into_iter().find(is_its_own)?;
        self.sweeps.iter().all(|it| it.signed.id() != id).then_some(())?;
        self.closed.retain(|it| it.signed.id() != id);

        let requests = opening.queries.iter().map(|it| self.inherit(it, started_at, &topology));
        let plan = (signed, requests.collect());
        let mut sweep = OpenSweep::of(started_at, plan, topology, &self.fleet, &mut self.rng);
        // Nobody was listening meanwhile, so that time counts as no host's silence.
        let gap = now - (started_at + age);
        let (resumer, keys) = (
            (self.next_serial.querier, opening.takeovers),
            opening.queries.iter().map(|it| it.rank_key),
        );
        sweep.rewind(now, resumer, keys, &opening.starts_ms, gap);
        let at = self.sweeps.partition_point(|it| it.started_at <= started_at);
        self.sweeps.insert(at, sweep);
        replies.sort_by_key(|it| it.0);
        replies.retain_mut(|(came, datagram)| {
            *came += gap;
            Frame::parse(datagram).is_some_and(|it| {
                it.kind == Kind::FromAgent
                    || self.take_up((started_at + *came).into(), it).is_some()
            })
        });
        let sweep = &mut self.sweeps[at];
        sweep.reports.verify_all(&mut sweep.queries, &sweep.receipts.topology, &self.cores);
        sweep.check_replies(now, &mut self.fleet, &self.cores.waiting());
        let frames = replies.iter().filter_map(|it| Frame::parse(&it.1));
        for frame in frames.filter(|it| it.kind == Kind::FromAgent) {
            let agent = AgentId(frame.id);
            let key = sweep.receipts.topology.direct_key(agent).filter(|it| it.verifies(frame));
            if let Some(reply) = key.and_then(|_| frame.peek()) {
                sweep.inherit_direct_reply(now, (agent, &reply), &self.paths, &mut self.fleet);
            }
        }
        sweep.carry_on(now, tried.into_values(), &self.paths, &self.fleet);
        self.takeover.testator.follow(&self.sweeps[at], replies);
        tracing::debug!(?age, ?gap, queries = opening.queries.len(), "resuming a sweep");
        Some(())
    }

    fn inherit(
        &mut self,
        query: &OpenedQuery,
        started_at: Time,
        topology: &Arc<Topology>,
    ) -> Request {
        let mut scope = Scope::new(Arc::clone(topology), "true").expect("it reads no label");
        for &(part, seats, could_match) in &query.narrowed {
            (scope.seats[part], scope.could_match[part]) = (seats, could_match);
        }
        let deadline = started_at + query.deadline;
        let caller = |&(claim, asked_ms): &(Claim, u64)| {
            let (ticket, until) = (self.next_ticket, deadline + TUNING.long_patience);
            self.next_ticket.0 += 1;
            self.takeover.heir.unclaimed.push(Unclaimed {
                claim,
                ticket,
                until,
                events: Vec::new(),
            });
            self.allow_claim(ticket, claim);
            (ticket, asked_ms)
        };
        Request {
            callers: query.callers.iter().map(caller).collect(),
            prompt: query.prompt.clone(),
            weight: Fill::weight(&query.prompt),
            scope: scope.into(),
            is_narrow: false,
            came_alone: query.came_alone,
            goes_first: false,
            asked_at: before(started_at, query.queued_for),
            unix_ms: query.unix_ms,
            deadline,
        }
    }
}

fn before(time: Time, span: Duration) -> Time {
    (time - span.into()).into()
}
