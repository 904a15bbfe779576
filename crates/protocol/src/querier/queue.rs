//! The questions that are waiting to start.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    hash::Hash,
    sync::Arc,
    time::Duration,
};

use super::scope::Scope;
use crate::{
    Time,
    tuning::TUNING,
    wire::{Fill, Form, MAX_TAKEOVERS, Prompt},
};

/// One byte of an answer's ID tells apart a query's callers, under each of its sweepers.
pub const MAX_CALLERS: u8 = u8::MAX / (MAX_TAKEOVERS + 1) + 1;

const PAUSES_TO_GATHER: u32 = 25;

/// A large volley reaches the queue less evenly, and has more to lose by being split.
const QUESTIONS_PER_PAUSE: u32 = 32;

/// Identifies a question until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

#[derive(Clone)]
pub struct Request {
    /// Each caller, and when it asked in Unix milliseconds. The sweep of an idle fleet has none.
    pub callers: Vec<(Ticket, u64)>,
    pub prompt: Prompt,
    /// Its [`Fill::weight`].
    pub weight: usize,
    pub scope: Arc<Scope>,
    /// Whether its scope leaves out most of the fleet.
    pub is_narrow: bool,
    /// Whether no other question was open when it was asked.
    pub came_alone: bool,
    /// Whether it goes ahead of the others, for its sweep and for its witnesses.
    pub goes_first: bool,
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

/// What one sweep may carry.
#[derive(Clone, Copy)]
pub struct Capacity {
    pub form: Form,
    pub queries: usize,
}

/// In the order in which they are to start.
#[derive(Default)]
pub struct Queue(VecDeque<Request>);

impl Queue {
    pub fn push(&mut self, request: Request) {
        if request.goes_first { self.0.push_front(request) } else { self.0.push_back(request) }
    }

    pub fn has_urgent(&self) -> bool {
        self.0.front().is_some_and(|it| it.goes_first)
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.0.iter().flat_map(|it| &it.callers).map(|&(ticket, _)| ticket)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// When the questions that come together are all here: once none has come for `pause`, or the first
    /// has waited for many such.
    pub fn gathered_at(&self, pause: Duration) -> Option<Time> {
        let pauses = 1 + self.len() as u32 / QUESTIONS_PER_PAUSE;
        let times = self.0.iter().map(|it| it.asked_at);
        Some((times.clone().max()? + pauses * pause).min(times.min()? + PAUSES_TO_GATHER * pause))
    }

    /// Whether the questions' text is likely to take several pages.
    pub fn has_pages(&self) -> bool {
        self.0.iter().map(|it| it.weight).sum::<usize>() > 3 * Form::Plain.max_bytes()
    }

    pub fn first_asked_at(&self) -> Option<Time> {
        self.0.iter().map(|it| it.asked_at).min()
    }

    pub fn has_narrow(&self) -> bool {
        self.0.iter().any(|it| it.is_narrow)
    }

    /// Takes the first question, and each later one that still fits its sweep. Those that are alike
    /// become one, which is fresh for all their callers since it has yet to leave.
    pub fn take(&mut self, capacity: Capacity) -> Vec<Request> {
        let (mut places, mut shared) = (self.places(capacity).into_iter(), Vec::<Vec<_>>::new());
        for request in std::mem::take(&mut self.0) {
            match places.next().flatten() {
                Some(at) if at < shared.len() => shared[at].push(request),
                Some(_) => shared.push(vec![request]),
                None => self.0.push_back(request),
            }
        }
        shared.into_iter().filter_map(|all| all.into_iter().reduce(Request::join)).collect()
    }

    /// Which query of the next sweep each question would be. Callers who share one still get an answer
    /// each, to be worked out and saved. So a sweep serves no more callers than it could carry queries.
    fn places(&self, Capacity { form, queries }: Capacity) -> Vec<Option<usize>> {
        let (mut fill, mut known, mut callers) = (Fill::new(form), HashMap::new(), 0);
        let (mut places, mut alike) = (Vec::new(), HashMap::new());
        // Finding that a question does not fit can take a compression, so none as long is tried again.
        let mut too_heavy = [usize::MAX; 2];
        for request @ &Request { ref prompt, weight, .. } in &self.0 {
            let nth = *alike.entry(request.key()).and_modify(|it| *it += 1).or_insert(0usize);
            let query = (request.key(), nth / usize::from(MAX_CALLERS));
            let place = *known.entry(query).or_insert_with(|| {
                let limit = &mut too_heavy[usize::from(prompt.options.needs_fingerprints())];
                let fits = fill.len() < queries && weight < *limit && fill.add(prompt);
                *limit = if fits { *limit } else { weight.min(*limit) };
                fits.then(|| fill.len() - 1)
            });
            places.push(place);
            callers += usize::from(place.is_some());
            if callers == form.max_queries() {
                break;
            }
        }
        places
    }

    /// Takes the newest question, which has the most time left.
    pub fn take_newest(&mut self) -> Option<Request> {
        self.0.pop_back()
    }

    /// About how many more questions like this one so many sweeps could carry, with so many queries in all.
    pub fn room_for(&self, prompt: &Prompt, (sweeps, width): (usize, usize), form: Form) -> usize {
        let mut seen = HashSet::new();
        let queries = self.0.iter().filter(|it| seen.insert(it.key()));
        let bytes: usize = queries.map(|it| it.weight).sum();
        let by_size =
            (sweeps * form.max_bytes()).saturating_sub(bytes) / Fill::weight(prompt).max(1);
        by_size
            .min(width.saturating_sub(seen.len()))
            .min((sweeps * form.max_queries()).saturating_sub(self.len()))
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Ticket> {
        self.0.drain(..).flat_map(Request::into_tickets)
    }

    /// The next time at which a queued question must be refused for lack of time.
    pub fn next_late(&self, needed: Duration) -> Option<Time> {
        self.0.iter().map(|request| request.last_start(needed)).min()
    }

    /// Takes those that should have started by now.
    pub fn take_late(&mut self, now: Time, needed: Duration) -> impl Iterator<Item = Ticket> {
        let late: VecDeque<_>;
        (late, self.0) = self.0.drain(..).partition(|it| it.last_start(needed) <= now);
        late.into_iter().flat_map(Request::into_tickets)
    }
}
