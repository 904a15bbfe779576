//! The fleet's check-in period, and the times that follow from it.

use std::{ops::Add, time::Duration};

use rand::{Rng, RngExt};

/// An agent that has just started checks in before it has linked, and may take 10 s to link.
pub(crate) const LINKED_WITHIN_S: u32 = 15;

/// In seconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Period(pub u32);

impl Period {
    /// The wait between two routine check-ins. Two waits make less than two periods, so a running
    /// host does not pass for away if a querier crashes with one of its check-ins unsaved.
    fn wait(self, rng: &mut impl Rng) -> Duration {
        self.duration().mul_f64(rng.random_range(0.85..0.95))
    }

    /// The wait after a routine check-in that failed.
    fn retry(self, rng: &mut impl Rng) -> Duration {
        self.duration().mul_f64(rng.random_range(0.05..0.15))
    }

    /// How often the queriers save their check-ins, and the leader reviews the silent hosts.
    pub fn review_every(self) -> Duration {
        (self.duration() / 60).min(Duration::from_secs(15))
    }

    /// How long a check-in can make a difference.
    pub fn remembered_s(self) -> u32 {
        self.away_after_s()
    }

    pub(crate) fn away_after_s(self) -> u32 {
        2 * self.0
    }

    /// How long a host must be cut off before that counts against a relay.
    pub(crate) fn blame_after_s(self) -> u32 {
        (self.0 / 2).max(LINKED_WITHIN_S)
    }

    pub fn duration(self) -> Duration {
        Duration::from_secs(self.0.into())
    }
}

/// An agent's timer for its routine check-ins. Check-ins for other reasons leave it alone, so
/// relays can neither put a routine one off nor choose when it comes.
#[derive(Clone, Copy, Debug)]
pub struct Routine<T> {
    period: Period,
    pub due: T,
}

impl<T: Copy + Ord + Add<Duration, Output = T>> Routine<T> {
    /// The first is due at a random point of the period, so that hosts that start together do not
    /// go on to check in together.
    pub fn new(now: T, period: Period, rng: &mut impl Rng) -> Self {
        Self { period, due: now + period.wait(rng).mul_f64(rng.random()) }
    }

    /// Takes the period from a querier's reply.
    pub fn set_period(&mut self, now: T, period: Period, rng: &mut impl Rng) {
        if period != self.period {
            *self = Self { period, due: self.due.min(Self::new(now, period, rng).due) };
        }
    }

    /// Schedules the next, after one that a querier recorded or did not.
    pub fn advance(&mut self, now: T, was_recorded: bool, rng: &mut impl Rng) {
        self.due = now + if was_recorded { self.period.wait(rng) } else { self.period.retry(rng) };
    }
}
