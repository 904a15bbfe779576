//! How often a wave of one width has been sent again, and what came of it.

use std::time::Duration;

use super::progress::Progress;
use crate::Time;

/// How often to ask again in vain before calling an answer suspect.
const VAIN_REPEATS_WHEN_ALARMED: u8 = 2;

/// What is still coming in after more repeats than this is no crush, but some relay's trickle.
const FEW_REPEATS: u8 = 4;

pub struct Repeats {
    pub first_at: Time,
    /// The period of the sending that they follow.
    pub first_period: Duration,
    /// The calls that were missing after that sending, if it took every path.
    missing_at_first: Option<[usize; 2]>,
    missing_at_last: usize,
    /// Whether that sending lost enough for the answer to be suspect.
    began_alarmed: bool,
    count: u8,
    /// Those that brought in nothing.
    vain: u8,
}

impl Repeats {
    pub fn new(now: Time, progress: &Progress, period: Duration, was_on_every_path: bool) -> Self {
        Self {
            first_at: now,
            first_period: period,
            missing_at_first: was_on_every_path.then_some(progress.missing_calls),
            missing_at_last: progress.missing,
            began_alarmed: progress.is_alarming,
            count: 1,
            vain: 0,
        }
    }

    pub fn add(&mut self, progress: &Progress) {
        self.count = self.count.saturating_add(1);
        self.missing_at_last = progress.missing;
    }

    pub fn sendings(&self) -> u8 {
        self.count.saturating_add(1)
    }

    /// How many calls of earlier waves, and of this one, they brought in that every path had failed to.
    pub fn recovered(&self, progress: &Progress) -> Option<[usize; 2]> {
        let before = self.missing_at_first?;
        Some([0, 1].map(|wave| before[wave].saturating_sub(progress.missing_calls[wave])))
    }

    /// Whether the last one has brought in nothing, so that what is missing will stay so.
    pub fn is_vain(&self, progress: &Progress) -> bool {
        progress.missing >= self.missing_at_last
    }

    /// Whether a heavy loss was still being made good.
    pub fn is_mending(&self, progress: &Progress) -> bool {
        self.began_alarmed && self.count <= FEW_REPEATS && !self.is_vain(progress)
    }

    /// Whether there is hope in one more. If so, the last is counted if it was in vain.
    pub fn take_chance(&mut self, progress: &Progress) -> bool {
        let vain = self.vain + u8::from(self.is_vain(progress));
        let has_hope = vain < if progress.is_alarming { VAIN_REPEATS_WHEN_ALARMED } else { 1 };
        if has_hope {
            self.vain = vain;
        }
        has_hope
    }
}
