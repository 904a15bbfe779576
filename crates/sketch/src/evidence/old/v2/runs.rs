use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyproof_registry::AgentId;

/// A set of agents: alternately, how many agent IDs to skip and how many to include.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Runs(Vec<u32>);

impl Runs {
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
