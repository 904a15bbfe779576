//! Whether sweeps have lately lacked more hosts than usual. Monitors are then checked early.

use super::Querier;
use crate::Time;

/// Trouble lasts through this many sound sweeps.
const SWEEPS_TO_CLEAR: u8 = 3;

#[derive(Default)]
pub struct Trouble {
    sweeps_to_clear: u8,
    /// Only a sweep that began after this can show that things are better.
    noted_at: Time,
    /// Counts the spells of trouble. One sound sweep parts two of them.
    spell: u32,
}

impl Trouble {
    pub fn note(&mut self, now: Time) {
        self.spell += u32::from(self.sweeps_to_clear < SWEEPS_TO_CLEAR);
        (self.sweeps_to_clear, self.noted_at) = (SWEEPS_TO_CLEAR, now);
    }

    pub fn note_sound(&mut self, now: Time, started_at: Time) {
        if self.noted_at <= started_at {
            (self.sweeps_to_clear, self.noted_at) = (self.sweeps_to_clear.saturating_sub(1), now);
        }
    }
}

impl Querier {
    /// The number of the spell of trouble, while there is one.
    pub fn troubled_spell(&self) -> Option<u32> {
        let trouble = &self.fleet.trouble;
        (trouble.sweeps_to_clear > 0).then_some(trouble.spell)
    }
}
