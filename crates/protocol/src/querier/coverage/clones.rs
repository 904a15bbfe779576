//! Hosts whose key is on several machines, of which at most one has answered.

use std::{collections::BTreeSet, sync::Arc};

use tallyproof_registry::AgentId;
use tallyproof_sketch::{Sketch, Verdict};

use super::{Collected, Presence, Receipts};

impl Collected {
    pub fn has_heard(&self, agent: AgentId) -> bool {
        self.receipts.presence(agent) == Some(Presence::Heard)
    }

    pub fn has_heard_with_leave(&self, agent: AgentId) -> bool {
        self.has_heard(agent) && self.receipts.has_leave(agent)
    }

    /// Takes only a match from these hosts. Any other that is in scope counts as unheard, and as
    /// probably matching. Returns those that are in scope.
    pub fn distrust(&mut self, cloned: BTreeSet<AgentId>) -> Vec<AgentId> {
        self.distrusted += self.set_aside(&cloned).len() as u32;
        cloned.into_iter().filter(|&it| self.asked.scope.contains(it)).collect()
    }

    /// Has these hosts fail if they said no. Returns those that did, and are in scope.
    pub fn take_no_denial_from(&mut self, doubted: &[AgentId]) -> Vec<AgentId> {
        let index = self.asked.index;
        let has_denied = |&it: &AgentId| {
            self.asked.scope.contains(it)
                && self.receipts.verdict(it, index) == Some(Verdict::NoMatch)
        };
        let denied = BTreeSet::from_iter(doubted.iter().copied().filter(has_denied));
        denied.iter().for_each(|&agent| Arc::make_mut(&mut self.receipts).fail(agent, index));
        // What they signed is no longer their verdict.
        self.sampled.witnesses.retain(|(witness, _)| !denied.contains(&witness.agent));
        denied.into_iter().collect()
    }

    /// A host's value is its no to every other. So for each of these that matches a grouped question, and
    /// any that did so without leave, every group allows for another machine. Returns those hosts.
    pub fn allow_for_other_values(
        &mut self,
        doubted: impl Iterator<Item = AgentId>,
    ) -> Vec<AgentId> {
        let all = BTreeSet::from_iter(doubted.chain(self.receipts.without_leave()));
        let has_a_value = |&it: &AgentId| {
            self.asked.named.is_some()
                && self.receipts.verdict(it, self.asked.index) == Some(Verdict::Match)
        };
        let hosts = Vec::from_iter(all.into_iter().filter(has_a_value));
        self.twins = hosts.len() as u32;
        hosts
    }

    /// Takes only a match from these hosts. Returns the others that are in scope, which count as
    /// unheard.
    fn set_aside(&mut self, doubted: &BTreeSet<AgentId>) -> Vec<AgentId> {
        if doubted.is_empty() {
            return Vec::new();
        }
        let index = self.asked.index;
        let matches =
            |receipts: &Receipts, agent| receipts.verdict(agent, index) == Some(Verdict::Match);
        let is_set_aside =
            |&it: &AgentId| self.asked.scope.contains(it) && !matches(&self.receipts, it);
        let set_aside = Vec::from_iter(doubted.iter().copied().filter(is_set_aside));
        let receipts = Arc::make_mut(&mut self.receipts);
        set_aside.iter().for_each(|&agent| receipts.disregard(agent));
        // The complement must be full, so the next hosts in rank take their places.
        let complement = &mut self.sampled.complement;
        if complement.iter().any(|agent| doubted.contains(&agent)) {
            *complement = Sketch::new(complement.key, Sketch::NON_MATCHES);
            let others = receipts.agents(Presence::Heard).filter(|&it| !matches(receipts, it));
            others.for_each(|agent| complement.insert(agent));
        }
        set_aside
    }
}
