//! The sweeper's side: what has been copied to the successor, and what has yet to be.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use tallyproof_registry::RelayId;

use super::{
    Claim,
    copies::{Copies, OpenedQuery, Opening, Record},
};
use crate::querier::sweep::Tried;
use crate::{
    Dated, Outbox, Time,
    querier::{
        EarlierMatches, Querier, Ticket,
        sweep::{OpenQuery, OpenSweep},
    },
    wire::{Frame, FromAgent, SweepId},
};

/// Replies that come within this time share a batch.
const BATCH_EVERY: Duration = Duration::from_millis(15);
/// With no replies, the successor is still told this often that the silence goes on.
const AGE_EVERY: Duration = Duration::from_millis(100);
const LESSONS_EVERY: Duration = Duration::from_secs(5);
/// A successor that is slow gets larger batches, and not more.
const MAX_UNCONFIRMED: usize = 24;
/// Nor is it buried if relays flood the sweeper.
const MAX_REPLIES_IN_BATCH: usize = 2048;
/// Each top relay's share of a sweep.
const MAX_REPLIES_PER_PART: usize = 64;
const MAX_REPLIES_PER_QUERY: usize = 4096;

#[derive(Default)]
pub struct Testator {
    pub claims: BTreeMap<Ticket, Claim>,
    originals: BTreeMap<SweepId, Original>,
    /// By number, the batches on their way, each with when its oldest reply came.
    unconfirmed: BTreeMap<u64, Option<Time>>,
    batches: u64,
    sent_at: Time,
    taught_at: Option<Time>,
    /// When a top relay was last heard. Later tries may not have left this querier.
    pub heard_at: Time,
}

struct Original {
    started_at: Time,
    record: Record,
    /// How many replies the present successor has been sent. `None` until it has been sent the opening.
    sent: Option<usize>,
    /// How many replies each has brought here.
    by_top_relay: BTreeMap<u32, usize>,
    /// When the successor is next told which hosts have had their tries.
    tries_due_at: Time,
}

impl Original {
    fn has_room_for(&self, top_relay: u32) -> bool {
        let most = |it: &Opening| {
            it.starts_ms.len() * MAX_REPLIES_PER_PART + it.queries.len() * MAX_REPLIES_PER_QUERY
        };
        self.by_top_relay.get(&top_relay).copied() < self.record.opening.as_deref().map(most)
    }

    fn unsent_since(&self) -> Option<Time> {
        Some(self.started_at + self.record.replies.get(self.sent.unwrap_or(0))?.0)
    }

    fn add(&mut self, now: Time, datagram: &[u8]) {
        self.record.replies.push((now - self.started_at, Bytes::copy_from_slice(datagram)));
    }

    fn take_news(
        &mut self,
        now: Time,
        earlier: &EarlierMatches,
        tried: impl FnOnce() -> Vec<Tried>,
    ) -> Record {
        let (all, sent) = (&self.record, self.sent.unwrap_or(0));
        let replies =
            Vec::from_iter(all.replies[sent..].iter().take(MAX_REPLIES_IN_BATCH).cloned());
        let opening = all.opening.clone().filter(|_| self.sent.is_none());
        self.sent = Some(sent + replies.len());
        let age = self.unsent_since().unwrap_or(now) - self.started_at;
        let mut news =
            Record { opening, replies, age, is_answered: all.is_answered, ..Record::default() };
        let answered = all.opening.iter().flat_map(|it| &it.queries).filter(|_| all.is_answered);
        let prompts = answered.map(|it| &it.prompt);
        news.matches
            .extend(prompts.filter_map(|it| earlier.of((&it.expression, (&it.options).into()))));
        if self.tries_due_at <= now || news.is_answered {
            (self.tries_due_at, news.tried) = (now + AGE_EVERY, tried());
        }
        news
    }
}

impl Testator {
    /// Begins to copy a sweep, unless nobody could claim its answers. It has had these replies so far.
    pub fn follow(&mut self, sweep: &OpenSweep, replies: Vec<(Duration, Bytes)>) {
        let queries = Vec::from_iter(sweep.queries.iter().map(|it| self.describe(it, sweep)));
        if queries.iter().any(|it| !it.callers.is_empty()) {
            let (signed, takeovers) = (sweep.signed.to_copy().into(), sweep.takeovers());
            let opening = Opening { signed, takeovers, queries, starts_ms: sweep.starts_ms() };
            let record = Record { opening: Some(Arc::new(opening)), replies, ..Record::default() };
            let original = Original {
                started_at: sweep.started_at,
                record,
                sent: None,
                by_top_relay: BTreeMap::new(),
                tries_due_at: Time::default(),
            };
            self.originals.insert(sweep.signed.id(), original);
        }
    }

    fn describe(&self, query: &OpenQuery, sweep: &OpenSweep) -> OpenedQuery {
        let (request, scope) = (&query.request, &query.request.scope);
        let parts = sweep.receipts.topology.parts.iter().enumerate();
        let narrowed = parts.filter(|&(at, part)| scope.could_match[at] != part.seats);
        let claimed = |(ticket, asked_ms): &_| Some((*self.claims.get(ticket)?, *asked_ms));
        OpenedQuery {
            prompt: request.prompt.clone(),
            rank_key: query.sketch.key,
            callers: request.callers.iter().filter_map(claimed).collect(),
            unix_ms: request.unix_ms,
            narrowed: narrowed
                .map(|(at, _)| (at, scope.seats[at], scope.could_match[at]))
                .collect(),
            queued_for: sweep.started_at - request.asked_at,
            deadline: request.deadline - sweep.started_at,
            came_alone: request.came_alone,
        }
    }
}

impl Querier {
    /// Lets a successor answer a question that has just been queued.
    pub fn allow_claim(&mut self, ticket: Ticket, claim: Claim) {
        self.takeover.testator.claims.insert(ticket, claim);
    }

    /// The next batch, if one is due, and the successor that it is for. Call it after each wake.
    pub fn poll_copies(&mut self, now: Time) -> Option<(u64, Copies)> {
        let Self { takeover, sweeps, fleet, earlier, .. } = self;
        let testator = &mut takeover.testator;
        for (id, original) in &mut testator.originals {
            let is_open = |it: &OpenSweep| it.signed.id() == *id && !it.is_answered();
            original.record.is_answered = !sweeps.iter().any(is_open);
        }
        let (Some((epoch, Some(successor))), ..MAX_UNCONFIRMED) =
            (takeover.reign, testator.unconfirmed.len())
        else {
            testator.originals.retain(|_, it| !it.record.is_answered);
            return None;
        };
        let is_due = |it: &Original| match it.unsent_since() {
            _ if it.sent.is_none() || it.record.is_answered => true,
            Some(_) => now - testator.sent_at >= BATCH_EVERY,
            None => now - testator.sent_at >= AGE_EVERY,
        };
        let has_lessons = fleet.learned_at().is_some_and(|learned_at| {
            testator.taught_at.is_none_or(|at| at + LESSONS_EVERY <= learned_at)
        });
        (has_lessons || testator.originals.values().any(is_due)).then_some(())?;

        let oldest = testator.originals.values().filter_map(Original::unsent_since).min();
        let tried = |id: SweepId| {
            let sweep = sweeps.iter().find(|it| it.signed.id() == id);
            sweep.map(|it| it.tried_by(testator.heard_at)).unwrap_or_default()
        };
        let originals = testator.originals.iter_mut();
        let sweeps =
            originals.map(|(&id, it)| (id, it.take_news(now, earlier, || tried(id)))).collect();
        testator.originals.retain(|_, it| !it.record.is_answered);
        (testator.batches, testator.sent_at) = (testator.batches + 1, now);
        testator.unconfirmed.insert(testator.batches, oldest);
        testator.taught_at = if has_lessons { Some(now) } else { testator.taught_at };
        let lessons = has_lessons.then(|| fleet.lessons(now));
        Some((successor, Copies { number: testator.batches, epoch, lessons, sweeps }))
    }

    /// The successor has this batch.
    pub fn confirm_copies(&mut self, number: u64) {
        self.takeover.testator.unconfirmed.remove(&number);
    }

    /// This batch could not be delivered.
    pub fn lose_copies(&mut self, number: u64) {
        if self.takeover.testator.unconfirmed.contains_key(&number) {
            self.copy_afresh();
        }
    }

    pub(super) fn copy_afresh(&mut self) {
        let testator = &mut self.takeover.testator;
        testator.originals.values_mut().for_each(|it| it.sent = None);
        (testator.unconfirmed, testator.taught_at) = Default::default();
    }

    /// When the oldest reply came that the successor may lack.
    pub(in crate::querier) fn uncopied_since(&self) -> Option<Time> {
        let (testator, _successor) = (&self.takeover.testator, self.takeover.reign?.1?);
        let unsent = testator.originals.values().map(Original::unsent_since);
        unsent.chain(testator.unconfirmed.values().copied()).flatten().min()
    }

    /// Call it when a sweep has just started.
    pub(in crate::querier) fn copy_newest_sweep(&mut self) {
        if let Some(sweep) = self.sweeps.last().filter(|_| self.takeover.reign.is_some()) {
            self.takeover.testator.follow(sweep, Vec::new());
        }
    }

    /// Takes a top relay's datagram. What could not be copied is not taken either, or a relay could use
    /// up its share, and then have hosts testify whose receipts the successor lacks.
    pub(in crate::querier) fn take_and_copy(
        &mut self,
        at @ Dated { came_at, now }: Dated,
        frame: Frame<'_>,
        datagram: &[u8],
    ) -> Option<()> {
        let id = frame.peek()?;
        self.takeover
            .testator
            .originals
            .get(&id)
            .is_none_or(|it| it.has_room_for(frame.id))
            .then_some(())?;
        self.take_up(at, frame)?;
        // Not in `take_up`, since a copy says nothing of the successor's own links.
        let sweep = self.sweeps.iter().find(|it| it.signed.id() == id)?;
        self.fleet.pings.heard(RelayId(frame.id), came_at - sweep.started_at);
        self.takeover.testator.heard_at = now;
        let original = self.takeover.testator.originals.get_mut(&id)?;
        *original.by_top_relay.entry(frame.id).or_default() += 1;
        original.add(now, datagram);
        Some(())
    }

    /// Takes a host's datagram, and copies it if it has a new receipt or witness.
    pub(in crate::querier) fn take_direct_and_copy(
        &mut self,
        at @ Dated { now, .. }: Dated,
        from: SocketAddr,
        frame: Frame<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        self.take_direct(at, from, frame, out)?;
        let message = frame.peek().filter(|it| !matches!(it, FromAgent::Text { .. }))?;
        self.takeover.testator.originals.get_mut(&message.answers()?.0)?.add(now, frame.datagram);
        Some(())
    }
}
