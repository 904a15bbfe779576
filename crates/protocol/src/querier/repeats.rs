//! How often a wave of one width has been sent again, and what came of it.

use super::progress::Progress;
use crate::Time;

/// How often to ask again in vain before calling an answer suspect.
const VAIN_REPEATS_WHEN_ALARMED: u8 = 2;

#[derive(Default)]
pub struct Repeats {
    count: u8,
    /// Those that brought in nothing.
    vain: u8,
    first_at: Option<Time>,
    /// How many were missing after the first sending, if that took every path.
    missing_at_first: Option<usize>,
    missing_at_last: Option<usize>,
}

impl Repeats {
    pub fn any(&self) -> bool {
        self.count > 0
    }

    pub fn first_at(&self) -> Option<Time> {
        self.first_at
    }

    pub fn sendings(&self) -> u8 {
        self.count.saturating_add(1)
    }

    /// How many calls they brought in that every path had failed to.
    pub fn recovered(&self, progress: &Progress) -> usize {
        self.missing_at_first.unwrap_or(0).saturating_sub(progress.missing)
    }

    pub fn add(&mut self, now: Time, progress: &Progress, was_on_every_path: bool) {
        if !self.any() {
            self.first_at = Some(now);
            self.missing_at_first = was_on_every_path.then_some(progress.missing);
        }
        self.count = self.count.saturating_add(1);
        self.missing_at_last = Some(progress.missing);
    }

    /// Whether there is hope in one more. If so, the last is counted if it was in vain.
    pub fn take_chance(&mut self, progress: &Progress) -> bool {
        let was_vain = self.missing_at_last.is_some_and(|before| progress.missing >= before);
        let vain = self.vain + u8::from(was_vain);
        let has_hope = vain < if progress.is_alarming { VAIN_REPEATS_WHEN_ALARMED } else { 1 };
        if has_hope {
            self.vain = vain;
        }
        has_hope
    }
}
