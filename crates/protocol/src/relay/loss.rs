//! How much a store's uplink loses. Only operators read this, and no rule does.

use std::time::Duration;

use crate::Time;

/// The measure covers about this many copies.
const WINDOW: f32 = 256.0;

#[derive(Default)]
pub struct Loss {
    asked: f32,
    answered: f32,
    asked_at: Time,
    share: f32,
}

impl Loss {
    /// Expects this many copies of a reply, each `within` this time.
    pub fn ask(&mut self, now: Time, copies: u8, within: Duration) {
        // Requests in flight would read as lost, so the measure is taken in a lull if one comes.
        if self.asked >= 16.0 * WINDOW || now - self.asked_at > within {
            self.share = (1.0 - (self.answered + 1.0) / (self.asked + 1.0)).max(0.0);
            if self.asked >= WINDOW {
                (self.asked, self.answered) = (self.asked / 2.0, self.answered / 2.0);
            }
        }
        (self.asked, self.asked_at) = (self.asked + f32::from(copies), now);
    }

    pub fn take_copy(&mut self) {
        self.answered += 1.0;
    }

    pub fn percent(&self) -> u8 {
        (100.0 * self.share).round() as u8
    }
}
