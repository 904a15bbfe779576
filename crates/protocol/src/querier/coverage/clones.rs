//! Hosts whose key is on several machines, of which at most one has answered.

use std::{collections::BTreeSet, sync::Arc};

use tallyproof_registry::AgentId;
use tallyproof_sketch::{Sketch, Verdict};

use super::{Collected, Presence, Receipts};

impl Collected {
    pub fn has_heard(&self, agent: AgentId) -> bool {
        self.receipts.presence(agent) == Some(Presence::Heard)
    }

    /// Takes only a match from these hosts. Any other that is in scope counts as unheard, and as
    /// probably matching. Returns those that are in scope.
    pub fn distrust(&mut self, cloned: BTreeSet<AgentId>) -> Vec<AgentId> {
        if cloned.is_empty() {
            return Vec::new();
        }
        let index = self.asked.index;
        let is_in_scope = |&agent: &AgentId| self.asked.scope.contains(agent);
        let matches =
            |receipts: &Receipts, agent| receipts.verdict(agent, index) == Some(Verdict::Match);
        let in_scope: Vec<_> = cloned.iter().copied().filter(is_in_scope).collect();
        let receipts = Arc::make_mut(&mut self.receipts);
        for &agent in &in_scope {
            if !matches(receipts, agent) {
                receipts.disregard(agent);
                self.distrusted += 1;
            }
        }
        // The complement must be full, so the next hosts in rank take their places.
        let complement = &mut self.sampled.complement;
        if complement.iter().any(|agent| cloned.contains(&agent)) {
            *complement = Sketch::new(complement.key, Sketch::NON_MATCHES);
            let others = receipts.agents(Presence::Heard).filter(|&it| !matches(receipts, it));
            others.for_each(|agent| complement.insert(agent));
        }
        in_scope
    }
}
