//! The questions that are waiting to start.

use std::{
    collections::{HashSet, VecDeque},
    hash::Hash,
    sync::Arc,
    time::Duration,
};

use tallyproof_sketch::Verdicts;

use super::scope::Scope;
use crate::{
    Time,
    tuning::TUNING,
    wire::{MAX_PACKED_BYTES, Prompt, Sweep},
};

/// Identifies a question until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

#[derive(Clone)]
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

/// Oldest first, in batches that each make a sweep. Only compressing a batch shows whether a question
/// fits it, so that is done as the question comes.
#[derive(Default)]
pub struct Queue(VecDeque<Vec<Request>>);

impl Queue {
    pub fn push(&mut self, request: Request) {
        match self.0.back_mut() {
            Some(last) if fit(last.iter().chain([&request])) => last.push(request),
            _ => self.0.push_back(vec![request]),
        }
    }

    /// Puts it ahead of all that wait.
    pub fn push_first(&mut self, request: Request) {
        match self.0.front_mut() {
            Some(first) if fit([&request].into_iter().chain(&*first)) => first.insert(0, request),
            _ => self.0.push_front(vec![request]),
        }
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.0.iter().flatten().flat_map(|it| &it.callers).map(|&(ticket, _)| ticket)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn has_narrow(&self) -> bool {
        self.0.iter().flatten().any(|it| it.is_narrow)
    }

    /// How many queries they make, since those that are alike share one.
    fn queries(&self) -> usize {
        self.0.iter().flatten().map(Request::key).collect::<HashSet<_>>().len()
    }

    /// Takes as many of the oldest questions as fit into one sweep of this `width`. Those that are
    /// alike become one, which is fresh for all their callers since it has yet to leave.
    pub fn take(&mut self, width: usize) -> Vec<Request> {
        let mut taken = self.0.pop_front().unwrap_or_default();
        // Questions may have left the batch. That makes room, but less text can also compress worse.
        while taken.len() > 1 && !fit(&taken) {
            self.0.push_front(taken.split_off(taken.len() - 1));
        }
        while let Some(next) = self.0.front_mut()
            && fit(taken.iter().chain(next.first()))
        {
            taken.push(next.remove(0));
            self.0.retain(|batch| !batch.is_empty());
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
            self.0.push_front(taken.collect());
        }
        shared.into_iter().filter_map(|all| all.into_iter().reduce(Request::join)).collect()
    }

    /// Takes the newest question, which has the most time left.
    pub fn take_newest(&mut self) -> Option<Request> {
        let newest = self.0.back_mut().and_then(Vec::pop);
        self.0.retain(|batch| !batch.is_empty());
        newest
    }

    /// About how many more questions this many sweeps could carry, if they are like those that wait.
    pub fn room(&self, sweeps: usize, width: usize) -> usize {
        let (full, open) = (self.0.len().saturating_sub(1), self.0.back().map_or(0, Vec::len));
        let each = (self.len() - open).checked_div(full).unwrap_or(Verdicts::MAX_QUERIES);
        let in_open = each.saturating_sub(open).max(1);
        let by_size = sweeps.checked_sub(full + 1).map_or(0, |empty| empty * each + in_open);
        by_size.min((sweeps * width).saturating_sub(self.queries()))
    }

    /// Like [`Self::room`], for questions like this one. A sweep has room for many short ones, however
    /// long those that wait are, and a long one has none in a batch that it would not fit.
    pub fn room_for(&self, prompt: &Prompt, sweeps: usize, width: usize) -> usize {
        let (full, open) = (self.0.len().saturating_sub(1), self.0.back().map_or(0, Vec::len));
        let wording = prompt.wording();
        let bytes = wording.expression.len() + wording.group_by.map_or(0, str::len) + 1;
        let at_least = (MAX_PACKED_BYTES / bytes).min(Verdicts::MAX_QUERIES);
        let each =
            (self.len() - open).checked_div(full).unwrap_or(Verdicts::MAX_QUERIES).max(at_least);
        let (last, mut seen) = (self.0.back().into_iter().flatten(), HashSet::new());
        let last = last.map(|it| &it.prompt).chain([prompt]);
        let last = Vec::from_iter(last.filter(|it| seen.insert(it.key())));
        let in_open = if Sweep::can_carry(&last) { each.saturating_sub(open).max(1) } else { 0 };
        let by_size = sweeps.checked_sub(full + 1).map_or(0, |empty| empty * each + in_open);
        by_size.min((sweeps * width).saturating_sub(self.queries()))
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Ticket> {
        self.0.drain(..).flatten().flat_map(Request::into_tickets)
    }

    /// The next time at which a queued question must be refused for lack of time.
    pub fn next_late(&self, needed: Duration) -> Option<Time> {
        self.0.iter().flatten().map(|request| request.last_start(needed)).min()
    }

    /// Takes those that should have started by now.
    pub fn take_late(&mut self, now: Time, needed: Duration) -> impl Iterator<Item = Ticket> {
        let is_late = |it: &mut Request| it.last_start(needed) <= now;
        let late = Vec::from_iter(self.0.iter_mut().flat_map(|it| it.extract_if(.., is_late)));
        self.0.retain(|batch| !batch.is_empty());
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
