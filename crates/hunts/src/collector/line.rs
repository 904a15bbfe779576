//! One store's uplink: who is asked next, and how fast.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use tallyproof_protocol::timing::{Estimate, Limit};
use tallyproof_protocol::{MAX_DATAGRAM_BYTES, Time};
use tallyproof_registry::AgentId;

use super::talk::Talk;
use crate::messages::{FIRST_PIECES, Piece, Request, Want};

/// Bytes a second, up from the store. The first is a third of a DSL line.
const FIRST_RATE: f64 = 45_000.0;
const RATES: std::ops::RangeInclusive<f64> = 6_000.0..=400_000.0;
/// The rate falls once replies wait this long in a queue, as questions' receipts then do too.
const QUEUE: Duration = Duration::from_millis(20);
/// Only this takes it below the first rate. Questions fill a narrow line's queue for moments at a time,
/// and a hunt that gave way to each would never end.
const FULL_QUEUE: Duration = Duration::from_millis(200);
/// A store that was left alone may be sent this much time's bytes at once.
const BURST: Duration = Duration::from_millis(40);
/// Until a round trip has been measured, it may be a satellite's.
const FIRST_TIMEOUT: Duration = Duration::from_millis(700);
/// Of IP and UDP.
const HEADER_BYTES: usize = 28;
/// Lines are at least this many times as fast down as up.
const DOWN_FACTOR: usize = 3;

pub struct Line {
    /// The hosts that have not been asked yet.
    fresh: VecDeque<AgentId>,
    /// The others. An entry is stale unless its time is still its talk's.
    due: BinaryHeap<Reverse<(Time, AgentId)>>,
    estimate: Estimate,
    rate: Limit,
    /// When the line will have carried all that has been asked for.
    free_at: Time,
    /// What a request for answers has lately brought.
    usual_bytes: usize,
}

impl Default for Line {
    fn default() -> Self {
        let (fresh, due, estimate, free_at) = Default::default();
        let rate = Limit::new(FIRST_RATE, RATES);
        Self { fresh, due, estimate, rate, free_at, usual_bytes: MAX_DATAGRAM_BYTES / 2 }
    }
}

impl Line {
    pub fn add(&mut self, agent: AgentId) {
        self.fresh.push_back(agent);
    }

    pub fn schedule(&mut self, agent: AgentId, talk: &mut Talk, at: Time) {
        talk.due = Some(at);
        self.due.push(Reverse((at, agent)));
    }

    /// About how many are still to answer.
    pub fn hosts(&self) -> usize {
        self.fresh.len() + self.due.len()
    }

    pub fn is_empty(&self) -> bool {
        self.hosts() == 0
    }

    pub fn is_ready(&self, now: Time) -> bool {
        self.free_at <= now && (!self.fresh.is_empty() || self.has_due(now))
    }

    /// Whom to ask, with the time that its talk must have. Talks that have begun go first, so that
    /// few replies are half in at any time.
    pub fn next(&mut self, now: Time) -> Option<(AgentId, Option<Time>)> {
        (self.free_at <= now).then_some(())?;
        match self.has_due(now) {
            true => self.due.pop().map(|Reverse((at, agent))| (agent, Some(at))),
            false => self.fresh.pop_front().map(|agent| (agent, None)),
        }
    }

    /// Counts a request of so many bytes, and its reply. Returns when that is overdue.
    pub fn charge(&mut self, now: Time, request: &Request, bytes: usize) -> Time {
        let reply_bytes = match &request.want {
            Want::Answers(asks) if asks.is_empty() => 0,
            Want::Answers(_) => self.usual_bytes * usize::from(request.copies),
            Want::Pieces { indexes, .. } => indexes.len() * (MAX_DATAGRAM_BYTES + HEADER_BYTES),
        };
        let seconds = reply_bytes.max(bytes / DOWN_FACTOR) as f64 / self.rate.get();
        let unused = (now - self.free_at).saturating_sub(BURST);
        self.free_at = self.free_at + unused + Duration::from_secs_f64(seconds);
        let timeout = self.estimate.trip().map(|it| it + 2 * (self.estimate.slack() + QUEUE));
        self.free_at.max(now) + timeout.unwrap_or(FIRST_TIMEOUT)
    }

    /// Learns from a piece, whose request left at `sent_at`.
    pub fn hear(&mut self, now: Time, agent: AgentId, sent_at: Time, first_bytes: Option<usize>) {
        self.estimate.add(now, agent.0, (now - sent_at).min(4 * FIRST_TIMEOUT));
        // A line that is not kept busy shows nothing of a higher rate.
        let queue = self.estimate.queue();
        let target = if self.rate.get() > FIRST_RATE { QUEUE } else { FULL_QUEUE };
        if queue > target || now - self.free_at < BURST {
            self.rate.follow(now, sent_at, self.rate.get(), queue, target);
        }
        self.usual_bytes =
            first_bytes.map_or(self.usual_bytes, |it| (7 * self.usual_bytes + it) / 8);
    }

    fn has_due(&self, now: Time) -> bool {
        self.due.peek().is_some_and(|it| it.0.0 <= now)
    }
}

/// For the first piece of a reply, all the bytes that came unasked.
pub fn first_bytes(piece: &Piece, datagram_bytes: usize) -> Option<usize> {
    let pieces = usize::from(piece.count.min(FIRST_PIECES));
    (piece.index == 0).then_some(pieces * (datagram_bytes + HEADER_BYTES))
}
