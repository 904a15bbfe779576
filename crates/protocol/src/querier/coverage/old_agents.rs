//! Agents that were too old to read the sweep, or to read its question rightly.

use tallyproof_registry::AgentId;
use tallyproof_sketch::{AgentSet, Doubt, Fingerprint, Verdict, Warning};

use super::Collected;

const MAX_NAMED: usize = 10;

impl Collected {
    /// A warning that names those that could have matched, if there were any.
    pub fn warn_of_old_agents(&self) -> Option<Warning> {
        let all = Vec::from_iter(self.receipts.too_old(&self.asked.scope.could_match));
        Some(Doubt::AgentsTooOld.saying(format!(
            "These hosts run an agent that is too old to read so many questions at once: {}. \
             They are listed as failed. Ask again, or upgrade them.",
            self.some_names(&all)?
        )))
    }

    /// Has these hosts fail if they said no, and warns of those that did.
    pub fn take_no_denial_from_old_agents(&mut self, too_old: &AgentSet) -> Option<Warning> {
        let denied = self.take_no_denial_from(&Vec::from_iter(too_old.iter()));
        Some(Doubt::AgentsTooOld.saying(format!(
            "These hosts said no, but run an agent that may miss what this question asks about: {}. \
             They are listed as failed. Upgrade them: `tallyproof host rollout` shows the versions.",
            self.some_names(&denied)?
        )))
    }

    /// Their matches go into the group of agents that are too old, of which the answer warns. Their
    /// witnesses stay, since they prove those matches.
    pub fn take_no_value_from_old_agents(&mut self, too_old: &AgentSet) {
        let Some(named) = &self.asked.named else { return };
        // Zeros are the fingerprint of that group.
        let has_a_value = |&it: &AgentId| {
            self.receipts.verdict(it, self.asked.index) == Some(Verdict::Match)
                && self.receipts.fingerprint(it, named.slot).unwrap_or_default()
                    != Fingerprint::default()
        };
        self.overruled = too_old.iter().filter(has_a_value).collect();
    }

    fn some_names(&self, all: &[AgentId]) -> Option<String> {
        let agents = &self.receipts.topology.registry.agents;
        let names = Vec::from_iter(all.iter().take(MAX_NAMED).map(|it| &*agents[it.index()].host));
        let rest = all.len() - names.len();
        let rest = if rest > 0 { format!(" and {rest} more") } else { String::new() };
        (!all.is_empty()).then(|| names.join(", ") + &rest)
    }
}
