//! The questions that are waiting to start.

use std::time::Duration;

use tallyproof_sketch::{AskOptions, Verdicts, Wording};

use crate::{Time, wire::Sweep};

/// Identifies a question until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

pub struct Request {
    /// `None` for the sweep of an idle fleet.
    pub ticket: Option<Ticket>,
    pub expression: String,
    pub options: AskOptions,
    pub asked_at: Time,
    pub unix_ms: u64,
    pub deadline: Time,
}

impl Request {
    pub fn wording(&self) -> Wording<'_> {
        self.options.wording(&self.expression)
    }

    pub fn unix_ms_at(&self, now: Time) -> u64 {
        self.unix_ms + (now - self.asked_at).as_millis() as u64
    }

    /// The latest time at which to start: `needed` before the deadline. The request may always wait
    /// for an eighth of its budget, so that even a very slow fleet is asked something.
    fn last_start(&self, needed: Duration) -> Time {
        let budget = self.deadline - self.asked_at;
        self.asked_at + budget.saturating_sub(needed).max(budget / 8)
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Queue(Vec<Request>);

impl Queue {
    pub fn push(&mut self, request: Request) {
        self.0.push(request);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn fills_a_sweep(&self) -> bool {
        fitting(&self.0) < self.0.len()
    }

    /// Takes as many of the oldest questions as fit into one sweep.
    pub fn take(&mut self) -> Vec<Request> {
        self.0.drain(..fitting(&self.0)).collect()
    }

    /// About how many more questions this many sweeps could carry. Long ones fill a sweep sooner.
    pub fn room(&self, mut sweeps: usize) -> usize {
        let mut rest = &self.0[..];
        while let size = fitting(rest)
            && size < rest.len()
            && sweeps > 0
        {
            (rest, sweeps) = (&rest[size..], sweeps - 1);
        }
        (sweeps * Verdicts::MAX_QUERIES).saturating_sub(rest.len())
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Ticket> {
        self.0.drain(..).filter_map(|it| it.ticket)
    }

    /// The next time at which a queued question must be refused for lack of time.
    pub fn next_late(&self, needed: Duration) -> Option<Time> {
        self.0.iter().map(|request| request.last_start(needed)).min()
    }

    pub fn take_late(&mut self, now: Time, needed: Duration) -> impl Iterator<Item = Ticket> {
        self.0.extract_if(.., move |it| it.last_start(needed) <= now).filter_map(|it| it.ticket)
    }
}

fn fitting<'a>(requests: &'a [Request]) -> usize {
    let mut asked = Vec::new();
    let fits = |request: &&'a Request| {
        asked.push(request.wording());
        Sweep::can_carry(&asked)
    };
    requests.iter().take_while(fits).count()
}
