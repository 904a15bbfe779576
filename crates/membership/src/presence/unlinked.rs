//! How often an agent checks in while it has no working relay.

use std::collections::BTreeSet;
use std::time::Instant;

use tallyproof_registry::AgentId;

/// An agent with no working relay checks in this often, to see whether its store has been moved.
const UNLINKED_EVERY_S: u32 = 30;
/// When many agents are unlinked they check in less often, so that one querier gets about this
/// rate.
const UNLINKED_PER_S: u32 = 100;

/// The agents that have recently reported having no working relay. Each counts once, however often
/// it reports.
#[derive(Default)]
pub struct Unlinked {
    agents: BTreeSet<AgentId>,
    since: Option<Instant>,
    /// How many there were in the period before `since`.
    earlier: usize,
}

impl Unlinked {
    pub fn record(&mut self, agent: AgentId, now: Instant) -> u32 {
        let (age, period) = (now - *self.since.get_or_insert(now), self.pause_s() * 2);
        let periods = age.as_secs() / u64::from(period);
        if periods > 0 {
            let earlier = if periods == 1 { self.agents.len() } else { 0 };
            *self = Self { agents: BTreeSet::new(), since: Some(now), earlier };
        }
        self.agents.insert(agent);
        self.pause_s()
    }

    fn pause_s(&self) -> u32 {
        (self.agents.len().max(self.earlier) as u32 / UNLINKED_PER_S).max(UNLINKED_EVERY_S)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn unlinked_agents_are_slowed_by_their_number_and_not_by_one_that_repeats_itself() {
        let (mut unlinked, now) = (Unlinked::default(), Instant::now());
        assert_eq!((0..100_000).map(|_| unlinked.record(AgentId(0), now)).last(), Some(30));
        assert_eq!((0..100_000).map(|n| unlinked.record(AgentId(n), now)).last(), Some(1000));
        assert_eq!(unlinked.record(AgentId(0), now + Duration::from_secs(2000)), 1000);
        assert_eq!(unlinked.record(AgentId(0), now + Duration::from_secs(4000)), 30);
    }
}
