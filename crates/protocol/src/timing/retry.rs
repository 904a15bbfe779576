//! When to ask again.

use std::time::Duration;

use crate::{Time, tuning::TUNING};

/// The tries at one thing: a querier's orders for a part, or a relay's passes over its hosts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retry {
    /// It stops at its greatest value.
    pub tries: u8,
    /// When the latest try left that asked for something new, and when the latest of all.
    pub began_at: Time,
    pub sent_at: Time,
}

impl Retry {
    pub fn begin(&mut self, now: Time) {
        self.began_at = now;
        self.repeat(now);
    }

    /// Makes the next try due at once.
    pub fn hurry(&mut self) {
        self.sent_at = Time::default();
    }

    pub fn repeat(&mut self, now: Time) {
        (self.tries, self.sent_at) = (self.tries.saturating_add(1), now);
    }

    /// A try is repeated once its reply is overdue. One whose reply needs longer than the longest pause is
    /// repeated without waiting for it, since a question has time for only a few such trips. The pauses
    /// grow with the time that has passed, and by any `queue`, so that what is merely slow is not buried.
    pub fn due_at(&self, timeout: Duration, queue: Duration) -> Time {
        let pause = timeout.max((self.sent_at - self.began_at) / 4);
        self.sent_at + pause.clamp(TUNING.shortest_pause, TUNING.longest_pause) + queue
    }
}
