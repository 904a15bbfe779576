//! `--churn`: hosts that vanish without notice for ten minutes.
//!
//! Which hosts are away is a function of the seed and the wall clock alone. So a fleet starts in
//! the steady state, and a benchmark on any of its machines knows who was away when, without
//! asking.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    hash::Hasher,
    ops::{Range, RangeInclusive},
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use tallyproof_registry::AgentId;

use crate::{Seed, Uneven};

/// Each host's time is cut into slots of this length, with a different offset for each host. A host
/// is away for whole slots.
const SLOT_MS: u64 = 600_000;
pub(crate) const SLOTS_PER_DAY: f64 = 144.0;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Absences {
    pub seed: Seed,
    /// How many times a day each host vanishes, on average.
    pub per_day: f64,
    /// Decides which hosts are down for good, on top of that.
    pub uneven: Uneven,
}

impl Absences {
    /// For each slot that this span of Unix time touches, whether the agent is down.
    pub fn during(self, agent: usize, unix_ms: RangeInclusive<u64>) -> impl Iterator<Item = bool> {
        let is_absent = self.uneven.is_absent(AgentId(agent as u32));
        self.churned(agent, unix_ms).map(move |is_churned| is_churned || is_absent)
    }

    fn churned(self, agent: usize, unix_ms: RangeInclusive<u64>) -> impl Iterator<Item = bool> {
        let slot = |unix_ms: &u64| (unix_ms + self.offset_ms(agent)) / SLOT_MS;
        (slot(unix_ms.start())..=slot(unix_ms.end())).map(move |slot| {
            (self.hash(agent, slot) as f64) < self.per_day / SLOTS_PER_DAY * u64::MAX as f64
        })
    }

    fn next_slot_ms(self, agent: usize, unix_ms: u64) -> u64 {
        unix_ms + SLOT_MS - (unix_ms + self.offset_ms(agent)) % SLOT_MS
    }

    fn offset_ms(self, agent: usize) -> u64 {
        self.hash(agent, u64::MAX) % SLOT_MS
    }

    fn hash(self, agent: usize, slot: u64) -> u64 {
        let mut hasher = SipHasher13::new_with_keys(self.seed.0, agent as u64);
        hasher.write_u64(slot);
        hasher.finish()
    }
}

/// Follows the churn of some agents as time passes.
pub(crate) struct Tracker {
    absences: Absences,
    /// When each agent's next slot begins.
    next: BinaryHeap<Reverse<(u64, usize)>>,
}

impl Tracker {
    pub fn new(absences: Absences, agents: Range<usize>) -> Self {
        let agents = agents.filter(|_| absences.per_day > 0.0);
        Self { absences, next: agents.map(|agent| Reverse((0, agent))).collect() }
    }

    /// Tells `set_away` about every agent that has begun a slot since the last call.
    pub fn advance(&mut self, unix_ms: u64, mut set_away: impl FnMut(usize, bool)) {
        while let Some(mut first) = self.next.peek_mut().filter(|first| first.0.0 <= unix_ms) {
            let agent = first.0.1;
            set_away(agent, self.absences.churned(agent, unix_ms..=unix_ms).any(|away| away));
            first.0.0 = self.absences.next_slot_ms(agent, unix_ms);
        }
    }
}

pub(crate) fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_a_day_for_ten_minutes_keeps_one_host_in_144_away_from_the_start() {
        const AGENTS: usize = 144_000;
        let (absences, start_ms) =
            (Absences { seed: Seed(1), per_day: 1.0, uneven: Uneven::NONE }, 1_800_000_000_000);
        let (mut tracker, mut away) = (Tracker::new(absences, 0..AGENTS), vec![false; AGENTS]);
        tracker.advance(start_ms, |agent, is| away[agent] = is);
        for now_ms in (1..=10).map(|minute| start_ms + minute * 60_000) {
            assert!((880..1120).contains(&away.iter().filter(|is| **is).count()));
            let mut left = 0;
            tracker.advance(now_ms, |agent, is| {
                left += usize::from(is && !away[agent]);
                away[agent] = is;
            });
            assert!((60..140).contains(&left), "{left} left in a minute");
            let reckoned = (0..AGENTS).flat_map(|agent| absences.during(agent, now_ms..=now_ms));
            assert!(reckoned.eq(away.iter().copied()));
        }
    }
}
