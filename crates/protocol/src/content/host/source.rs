//! Passing an item on to the other hosts of a segment. One broadcast serves all who lack a piece.

use std::{collections::BTreeSet, time::Duration};

use crate::{Time, content::piece::Label};

const TICK: Duration = Duration::from_millis(100);
/// Switches and Wi-Fi treat broadcasts as a nuisance. So they take from 0.5 to 4 Mbit/s, and more
/// than the least only if an item would otherwise take over `TICKS_PER_PASS`.
const PIECES_PER_TICK: (usize, usize) = (5, 40);
const TICKS_PER_PASS: usize = 100;

fn pieces_per_tick(count: usize) -> usize {
    (count / TICKS_PER_PASS).clamp(PIECES_PER_TICK.0, PIECES_PER_TICK.1)
}

/// How long it takes to broadcast each of this many pieces once.
pub fn pass_time(count: usize) -> Duration {
    TICK * count.div_ceil(pieces_per_tick(count)) as u32
}

pub struct Source {
    pub label: Label,
    /// The pieces that neighbours have asked for.
    asked: BTreeSet<usize>,
    /// Pieces go round in order, so that no neighbour can starve another.
    next: usize,
    send_at: Time,
    /// When to say that this host has the whole item, unless another has said so by then.
    pub offer_at: Option<Time>,
}

impl Source {
    pub fn new(now: Time, label: Label) -> Self {
        Self { label, asked: BTreeSet::new(), next: 0, send_at: now, offer_at: None }
    }

    pub fn add(&mut self, indexes: impl Iterator<Item = usize>) {
        self.asked.extend(indexes);
    }

    pub fn due(&self) -> Time {
        match self.offer_at {
            Some(at) if self.asked.is_empty() => at,
            at => at.unwrap_or(Time::NEVER).min(self.send_at),
        }
    }

    pub fn is_spent(&self, now: Time) -> bool {
        self.asked.is_empty() && self.offer_at.is_none() && self.send_at <= now
    }

    /// The pieces to send now. Those that the host lacks itself stay asked for.
    pub fn take(&mut self, now: Time, count: usize, has: impl Fn(usize) -> bool) -> Vec<usize> {
        if now < self.send_at || self.asked.is_empty() {
            return Vec::new();
        }
        let round = self.asked.range(self.next..).chain(self.asked.range(..self.next)).copied();
        let taken = Vec::from_iter(round.filter(|&it| has(it)).take(pieces_per_tick(count)));
        for &index in &taken {
            self.asked.remove(&index);
            self.next = index + 1;
        }
        self.send_at = now + TICK;
        taken
    }
}
