//! The questions that are waiting to start, in two classes. Monitors' checks take the room that analysts'
//! questions leave in each sweep. If that is too little, they go first in every other one.

use std::{
    collections::{HashSet, VecDeque},
    hash::Hash,
    sync::Arc,
    time::Duration,
};

use tallyproof_sketch::Verdicts;

use super::{pace::Limits, scope::Scope};
use crate::{
    Time,
    tuning::TUNING,
    wire::{MAX_PACKED_BYTES, Prompt, Sweep},
};

/// So many checks without witnesses are about as much work as one other query.
const QUIET_CHECKS_PER_QUERY: usize = 16;

/// The time that a check gets, from the start of its sweep.
const CHECK_TIME: Duration = Duration::from_millis(4400);

/// Identifies a question until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

pub struct Request {
    /// Each caller, and when it asked in Unix milliseconds. The sweep of an idle fleet has none.
    pub callers: Vec<(Ticket, u64)>,
    pub prompt: Prompt,
    pub scope: Arc<Scope>,
    /// Whether its scope leaves out most of the fleet.
    pub is_narrow: bool,
    /// Whether no other question was open when it was asked.
    pub came_alone: bool,
    pub asked_at: Time,
    pub unix_ms: u64,
    pub deadline: Time,
}

impl Request {
    /// No news makes the query wait for a store beyond this.
    pub fn last_moment(&self) -> Time {
        self.asked_at + (self.deadline - self.asked_at).mul_f64(TUNING.last_moment)
    }

    /// Requests with the same key share a query. That ends at the earliest of their deadlines, so
    /// they must allow about the same time, or a caller in a hurry could spoil another's answer.
    fn key(&self) -> impl Eq + Hash {
        let seconds = (self.deadline - self.asked_at).as_secs_f64().round() as u64;
        (self.prompt.key(), seconds)
    }

    pub fn unix_ms_at(&self, now: Time) -> u64 {
        self.unix_ms + (now - self.asked_at).as_millis() as u64
    }

    /// Whether it is a check that may need no witnesses.
    pub fn is_quiet(&self) -> bool {
        self.prompt.check.as_ref().is_some_and(|it| it.witnessed_from > 0)
    }

    /// Nobody waits for a check, so its time in the queue is not taken from the fleet's.
    fn begun_at(self, now: Time) -> Self {
        let (unix_ms, deadline) = (self.unix_ms_at(now), self.deadline.min(now + CHECK_TIME));
        let callers = self.callers.iter().map(|&(ticket, _)| (ticket, unix_ms)).collect();
        Self { callers, asked_at: now, unix_ms, deadline, ..self }
    }

    fn join(mut self, later: Self) -> Self {
        self.callers.extend(later.callers);
        Self { deadline: self.deadline.min(later.deadline), ..self }
    }

    fn into_tickets(self) -> impl Iterator<Item = Ticket> {
        self.callers.into_iter().map(|(ticket, _)| ticket)
    }

    /// The latest time at which to start: `needed` before the deadline. The request may always wait
    /// for an eighth of its budget, so that even a very slow fleet is asked something.
    fn last_start(&self, needed: Duration) -> Time {
        let budget = self.deadline - self.asked_at;
        self.asked_at + budget.saturating_sub(needed).max(budget / 8)
    }
}

#[derive(Default)]
pub struct Queue {
    /// Analysts' questions, oldest first, in batches that each make a sweep. Only compressing a batch
    /// shows whether a question fits it, so that is done as the question comes.
    batches: VecDeque<Vec<Request>>,
    /// Oldest first. Whoever asks them limits how many there are.
    checks: VecDeque<Request>,
    goes_first: Class,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Class {
    #[default]
    Analysts,
    Monitors,
}

/// About how many analysts' queries are as much work as these, of which each is quiet or not.
pub fn weight(queries: impl Iterator<Item = bool>) -> usize {
    let each = queries.map(|is_quiet| if is_quiet { 1 } else { QUIET_CHECKS_PER_QUERY });
    each.sum::<usize>().div_ceil(QUIET_CHECKS_PER_QUERY)
}

impl Queue {
    pub fn push(&mut self, request: Request) {
        match self.batches.back_mut() {
            _ if request.prompt.check.is_some() => self.checks.push_back(request),
            Some(last) if fit(last.iter().chain([&request])) => last.push(request),
            _ => self.batches.push_back(vec![request]),
        }
    }

    /// Puts it ahead of all that wait, unless it is a check.
    pub fn push_first(&mut self, request: Request) {
        match self.batches.front_mut() {
            _ if request.prompt.check.is_some() => self.push(request),
            Some(first) if fit([&request].into_iter().chain(&*first)) => first.insert(0, request),
            _ => self.batches.push_front(vec![request]),
        }
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.batches.iter().flatten().flat_map(|it| &it.callers).map(|&(ticket, _)| ticket)
    }

    pub fn has_narrow(&self) -> bool {
        self.batches.iter().flatten().any(|it| it.is_narrow)
    }

    /// When the oldest of the waiting checks was asked.
    pub fn checks_since(&self) -> Option<Time> {
        self.checks.front().map(|it| it.asked_at)
    }

    /// Of analysts' questions.
    pub fn len(&self) -> usize {
        self.batches.iter().map(Vec::len).sum()
    }

    /// How many queries they make, since those that are alike share one.
    fn queries(&self) -> usize {
        self.batches.iter().flatten().map(Request::key).collect::<HashSet<_>>().len()
    }

    /// Takes what goes into one sweep, with the checks at the end.
    pub fn take(&mut self, now: Time, limits: &Limits) -> Vec<Request> {
        let (mut taken, width) = (Vec::new(), limits.width());
        if self.goes_first == Class::Monitors {
            self.add_checks(
                now,
                &mut taken,
                (width.div_ceil(2), limits.checks().min(Verdicts::MAX_QUERIES / 2)),
            );
        }
        let left = width.saturating_sub(weight(taken.iter().map(Request::is_quiet)));
        taken.splice(..0, self.take_questions(left, &taken));
        self.fill(now, &mut taken, limits);
        let has_checks = taken.last().is_some_and(|it| it.prompt.check.is_some());
        let are_crowded_out = !self.checks.is_empty() && (!has_checks || self.len() > 0);
        self.goes_first = match self.goes_first {
            Class::Analysts if are_crowded_out => Class::Monitors,
            _ => Class::Analysts,
        };
        taken
    }

    /// Fills the rest of a sweep with checks.
    pub fn fill(&mut self, now: Time, taken: &mut Vec<Request>, limits: &Limits) {
        self.add_checks(now, taken, (limits.width(), limits.checks()));
    }

    /// Adds as many of the oldest checks as fit, within a weight and a number of checks.
    fn add_checks(&mut self, now: Time, taken: &mut Vec<Request>, (width, most): (usize, usize)) {
        let fits = |&count: &usize| {
            let all = taken.iter().chain(self.checks.range(..count));
            weight(all.clone().map(Request::is_quiet)) <= width && fit(all)
        };
        let room = most.saturating_sub(taken.iter().filter(|it| it.prompt.check.is_some()).count());
        let room = room.min(Verdicts::MAX_QUERIES - taken.len());
        let counts = Vec::from_iter(1..=self.checks.len().min(room));
        let count =
            counts.last().copied().filter(fits).unwrap_or_else(|| counts.partition_point(fits));
        taken.extend(self.checks.drain(..count).map(|it| it.begun_at(now)));
    }

    /// Takes as many of the oldest questions as fit this `width`, beside these checks. Those that
    /// are alike become one, which is fresh for all their callers since it has yet to leave.
    fn take_questions(&mut self, width: usize, checks: &[Request]) -> Vec<Request> {
        let mut taken = self.batches.pop_front().unwrap_or_default();
        // Questions may have left the batch. That makes room, but less text can also compress worse.
        while !taken.is_empty() && !fit(taken.iter().chain(checks)) {
            self.batches.push_front(taken.split_off(taken.len() - 1));
        }
        while let Some(next) = self.batches.front_mut()
            && fit(taken.iter().chain(next.first()).chain(checks))
        {
            taken.push(next.remove(0));
            self.batches.retain(|batch| !batch.is_empty());
        }
        let (mut shared, mut taken) = (Vec::<Vec<Request>>::new(), taken.into_iter().peekable());
        let is_alike = |all: &[Request], next: &Request| all[0].key() == next.key();
        while let Some(request) =
            taken.next_if(|next| shared.len() < width || shared.iter().any(|it| is_alike(it, next)))
        {
            match shared.iter_mut().find(|it| is_alike(it, &request)) {
                Some(all) => all.push(request),
                None => shared.push(vec![request]),
            }
        }
        if taken.peek().is_some() {
            self.batches.push_front(taken.collect());
        }
        shared.into_iter().filter_map(|all| all.into_iter().reduce(Request::join)).collect()
    }

    /// Takes the newest question, which has the most time left, or else one check.
    pub fn take_newest(&mut self, now: Time) -> Option<Request> {
        let newest = self.batches.back_mut().and_then(Vec::pop);
        self.batches.retain(|batch| !batch.is_empty());
        newest.or_else(|| Some(self.checks.pop_front()?.begun_at(now)))
    }

    /// About how many more questions this many sweeps could carry, if they are like those that wait.
    pub fn room(&self, sweeps: usize, width: usize) -> usize {
        let (full, open) =
            (self.batches.len().saturating_sub(1), self.batches.back().map_or(0, Vec::len));
        let each = (self.len() - open).checked_div(full).unwrap_or(Verdicts::MAX_QUERIES);
        let in_open = each.saturating_sub(open).max(1);
        let by_size = sweeps.checked_sub(full + 1).map_or(0, |empty| empty * each + in_open);
        by_size.min((sweeps * width).saturating_sub(self.queries()))
    }

    /// Like [`Self::room`], for questions like this one. A sweep has room for many short ones, however
    /// long those that wait are, and a long one has none in a batch that it would not fit.
    pub fn room_for(&self, prompt: &Prompt, sweeps: usize, width: usize) -> usize {
        let (full, open) =
            (self.batches.len().saturating_sub(1), self.batches.back().map_or(0, Vec::len));
        let wording = prompt.wording();
        let bytes = wording.expression.len() + wording.group_by.map_or(0, str::len) + 1;
        let at_least = (MAX_PACKED_BYTES / bytes).min(Verdicts::MAX_QUERIES);
        let each =
            (self.len() - open).checked_div(full).unwrap_or(Verdicts::MAX_QUERIES).max(at_least);
        let (last, mut seen) = (self.batches.back().into_iter().flatten(), HashSet::new());
        let last = last.map(|it| &it.prompt).chain([prompt]);
        let last = Vec::from_iter(last.filter(|it| seen.insert(it.key())));
        let in_open = if Sweep::can_carry(&last) { each.saturating_sub(open).max(1) } else { 0 };
        let by_size = sweeps.checked_sub(full + 1).map_or(0, |empty| empty * each + in_open);
        by_size.min((sweeps * width).saturating_sub(self.queries()))
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Ticket> {
        self.batches
            .drain(..)
            .flatten()
            .chain(self.checks.drain(..))
            .flat_map(Request::into_tickets)
    }

    /// The next time at which a queued question must be refused for lack of time.
    pub fn next_late(&self, needed: Duration) -> Option<Time> {
        self.batches.iter().flatten().map(|request| request.last_start(needed)).min()
    }

    /// Takes those that should have started by now.
    pub fn take_late(&mut self, now: Time, needed: Duration) -> impl Iterator<Item = Ticket> {
        let is_late = |it: &mut Request| it.last_start(needed) <= now;
        let mut late =
            Vec::from_iter(self.batches.iter_mut().flat_map(|it| it.extract_if(.., is_late)));
        self.batches.retain(|batch| !batch.is_empty());
        // Checks have no timer. A sweep is tried sooner than the second `CHECK_TIME` runs out.
        let count =
            self.checks.iter().take_while(|it| it.last_start(2 * CHECK_TIME) <= now).count();
        late.extend(self.checks.drain(..count));
        late.into_iter().flat_map(Request::into_tickets)
    }
}

/// Callers who share a query still get an answer each, to be worked out and saved. So a sweep serves
/// no more callers than it could carry queries.
fn fit<'a>(requests: impl IntoIterator<Item = &'a Request>) -> bool {
    let (all, mut seen) = (Vec::from_iter(requests), HashSet::new());
    let firsts = all.iter().filter(|it| seen.insert(it.key())).map(|it| &it.prompt);
    all.len() <= Verdicts::MAX_QUERIES && Sweep::can_carry(&Vec::from_iter(firsts))
}
