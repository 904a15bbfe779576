use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyproof_registry::AgentId;

/// A set of agents that stays small in evidence, whether it is scattered hosts or whole stores.
///
/// In JSON it is run-length encoded: alternately, how many agent IDs to skip and how many to
/// include.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct AgentSet(Vec<u32>);

impl AgentSet {
    pub fn len(&self) -> u64 {
        self.runs().map(|run| run.len() as u64).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The agents in order of ID. An untrusted set may name billions, so callers must stop at the
    /// first unknown agent.
    pub fn iter(&self) -> impl Iterator<Item = AgentId> {
        self.runs().flatten().map(AgentId)
    }

    fn runs(&self) -> impl Iterator<Item = Range<u32>> {
        self.0.as_chunks().0.iter().scan(0_u32, |end, &[skipped, included]| {
            let start = end.saturating_add(skipped);
            *end = start.saturating_add(included);
            Some(start..*end)
        })
    }
}

impl FromIterator<AgentId> for AgentSet {
    fn from_iter<I: IntoIterator<Item = AgentId>>(agents: I) -> Self {
        let mut ids: Vec<_> = agents.into_iter().map(|agent| agent.0).collect();
        ids.sort_unstable();
        ids.dedup();
        let (mut numbers, mut end) = (Vec::new(), 0);
        for run in ids.chunk_by(|a, b| a + 1 == *b) {
            numbers.extend([run[0] - end, run.len() as u32]);
            end = run[0] + run.len() as u32;
        }
        Self(numbers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_are_written_as_one_run() {
        let set: AgentSet = [9, 0, 4, 5, 6, 5].map(AgentId).into_iter().collect();
        assert_eq!(serde_json::to_string(&set).unwrap(), "[0,1,3,3,2,1]");
        assert!(set.iter().eq([0, 4, 5, 6, 9].map(AgentId)));
        assert_eq!(set.len(), 5);
    }
}
