//! Whose turn it is among the groups of stores, and when a check must make up for a lack of questions.

use std::time::Duration;

use rand::{Rng, RngExt};

use super::note::Occasion;
use crate::{LONGEST_QUIET, Time, brief::STORE_GROUPS};

/// Every store has a turn about this often, and none waits longer than `LONGEST_TURN`. With two
/// second looks, a store that goes dark just after its turn is still listed within a minute.
const ROTATION: Duration = Duration::from_secs(28);
const LONGEST_TURN: Duration = Duration::from_secs(39);

/// A check follows the last turn after any pause up to this, so no moment is safe for a relay to
/// hide in.
const LONGEST_PAUSE: Duration = LONGEST_QUIET.saturating_sub(GIVING_WAY);

/// After a question, another will probably come by and do the job, and a check would be in its way.
const SHORTEST_PAUSE_AFTER_QUESTION: Duration = Duration::from_secs(14);

/// A check that is not pressing waits this long for the questions in flight.
const GIVING_WAY: Duration = Duration::from_secs(3);

/// A third of the stores, which bounds the witnesses that one query carries for them.
const MAX_GROUPS: usize = 22;

pub struct Rota {
    /// When each group had its last turn, and the one before.
    turns: [[Time; 2]; STORE_GROUPS],
    pause_ends: Time,
}

impl Rota {
    pub fn new(now: Time) -> Self {
        Self { turns: [[now; 2]; STORE_GROUPS], pause_ends: now + LONGEST_PAUSE / 2 }
    }

    /// Drawn once for all the queriers, or the shortest of their draws would always win.
    pub fn draw_pause(after: Occasion, rng: &mut impl Rng) -> Duration {
        let shortest = match after {
            Occasion::Question => SHORTEST_PAUSE_AFTER_QUESTION,
            Occasion::Check => Duration::ZERO,
        };
        rng.random_range(shortest..LONGEST_PAUSE)
    }

    /// The groups that must go now for all to keep to the rotation, at its usual pace.
    pub fn next_groups(&self, now: Time) -> u64 {
        let mut oldest_first: Vec<_> = self.turns.iter().map(|[last, _]| *last).zip(0..).collect();
        oldest_first.sort_unstable();
        let behind = |(place, &(last, _)): (usize, &(Time, _))| {
            let spare = (last + ROTATION - now).div_duration_f64(ROTATION) * STORE_GROUPS as f64;
            (place + 1).saturating_sub(spare as usize)
        };
        let owed = oldest_first.iter().enumerate().map(behind).fold(1, usize::max);
        oldest_first[..owed.min(MAX_GROUPS)].iter().fold(0, |mask, (_, group)| mask | 1 << group)
    }

    pub fn end_turn(&mut self, now: Time, groups: u64, pause: Duration) {
        for (turns, _) in self.turns.iter_mut().zip(0..).filter(|(_, at)| groups & 1 << at != 0) {
            *turns = [now, turns[0]];
        }
        self.pause_ends = now + pause.min(LONGEST_PAUSE);
    }

    pub fn check_at(&self, quiet_from: Time) -> Time {
        let at_leisure = quiet_from.clamp(self.pause_ends, self.pause_ends + GIVING_WAY);
        self.turns.iter().map(|&[last, _]| last + LONGEST_TURN).fold(at_leisure, Time::min)
    }

    /// A store of this `group` that has just missed its turn may have been dark since then.
    pub fn turn_before_last(&self, group: u64) -> Time {
        self.turns[group.trailing_zeros() as usize][1]
    }
}
