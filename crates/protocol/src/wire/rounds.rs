//! The rounds of a sweep that has been resumed.
//!
//! A successor does not know how many rounds its forerunner has ordered. So the first sweeper has half of
//! all round numbers, and each successor half of the rest. An order's round thus shows relays whose it is.

use super::Task;

/// How many times a sweep can be resumed.
pub const MAX_TAKEOVERS: u8 = 3;

impl Task {
    /// Moves its round among those of the sweeper after this many takeovers.
    pub fn after_takeovers(self, takeovers: u8) -> Self {
        let (first, more) = (!(u8::MAX >> takeovers), u8::MAX >> (takeovers + 1));
        Self { round: first + self.round.min(more), ..self }
    }

    pub fn takeovers(&self) -> u8 {
        self.round.leading_ones() as u8
    }
}
