use std::time::Duration;

use crate::Time;

/// Longer than a round trip on any link that we expect.
const FIRST_GAP: Duration = Duration::from_millis(100);

/// When to send again what has not been acknowledged. The gaps grow slowly, since silence is far
/// more often loss than congestion, and an answer has only a few seconds.
#[derive(Clone, Copy)]
pub(crate) struct Retry {
    pub at: Time,
    rounds: u32,
}

impl Retry {
    pub fn starting(now: Time) -> Self {
        Self { at: now, rounds: 0 }
    }

    /// If a round is due, how many copies it should send: two, once one has been lost.
    pub fn due(&mut self, now: Time) -> Option<u8> {
        if now < self.at {
            return None;
        }
        self.at = now + (FIRST_GAP + FIRST_GAP / 2 * self.rounds);
        self.rounds += 1;
        Some(if self.rounds == 1 { 1 } else { 2 })
    }
}
