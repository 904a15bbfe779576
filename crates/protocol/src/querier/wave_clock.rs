//! How long a lull shows that one sending of a wave has brought all that it will.

use std::time::Duration;

use super::progress::Progress;
use crate::Time;

/// With the roll call in, the last matches are given this long, and a tenth of the wave's time.
pub const SHORT_LULL: Duration = Duration::from_millis(20);

/// With calls missing, they are given this long, or half the wave's time if that is more.
pub const LONG_LULL: Duration = Duration::from_millis(100);

/// A call that takes this many of the fastest round trips is a straggler.
const STRAGGLING: u32 = 4;

pub struct WaveClock {
    pub sent_at: Time,
    /// The time over which the relays spread it.
    pub period: Duration,
    pub has_bulk: bool,
    /// The fewest that have been missing, and since when.
    fewest_missing: Option<(usize, Time)>,
    /// Since when no more have been missing than usual.
    all_in_at: Option<Time>,
}

impl WaveClock {
    pub fn new(sent_at: Time, period: Duration) -> Self {
        Self { sent_at, period, has_bulk: false, fewest_missing: None, all_in_at: None }
    }

    /// When the last store was asked. Waits are measured from then.
    pub fn swept_at(&self) -> Time {
        self.sent_at + self.period
    }

    /// If a straggler has just come in, returns how late it is.
    pub fn note(&mut self, now: Time, missing: usize, fastest: Duration) -> Option<Duration> {
        let fewest = self.fewest_missing.get_or_insert((missing, now));
        (missing < fewest.0).then_some(())?;
        *fewest = (missing, now);
        (now > self.swept_at() + fastest * STRAGGLING).then(|| now - (self.swept_at() + fastest))
    }

    /// With the roll call in, when the last matches should be too.
    pub fn tail_ends(&mut self, now: Time, progress: &Progress, fastest: Duration) -> Time {
        let (swept_at, all_in_at) = (self.swept_at(), *self.all_in_at.get_or_insert(now));
        if progress.is_full && progress.is_congested {
            // A sample can do without the end of a long tail.
            return all_in_at + SHORT_LULL;
        }
        // Whoever can trickle in witnesses must not be able to hold the answer up.
        let last = progress.last_news_at.min(all_in_at + (all_in_at - swept_at) / 2);
        let last = if self.period.is_zero() { last } else { last.max(swept_at + fastest) };
        // The later a wave is, the longer its tail.
        let lateness = last - (swept_at + 2 * fastest);
        last + SHORT_LULL + (last - swept_at) / 10 + lateness / 2
    }

    /// When calls that should have taken `expected` can be given up for lost.
    pub fn hope_ends(&self, expected: Duration) -> Time {
        let due = self.swept_at() + expected;
        let last = self.fewest_missing.map_or(due, |(_, since)| since.max(due));
        last + LONG_LULL.max((last - self.swept_at()) / 2)
    }
}
