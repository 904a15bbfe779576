//! Agents that were too old to read the sweep.

use tallyproof_sketch::{Doubt, Warning};

use super::Collected;

const MAX_NAMED: usize = 10;

impl Collected {
    /// A warning that names those that could have matched, if there were any.
    pub fn warn_of_old_agents(&self) -> Option<Warning> {
        let agents = &self.receipts.topology.registry.agents;
        let all = Vec::from_iter(self.receipts.too_old(&self.asked.scope.could_match));
        let names = Vec::from_iter(all.iter().take(MAX_NAMED).map(|it| &*agents[it.index()].host));
        (!all.is_empty()).then(|| {
            let rest = all.len() - names.len();
            let rest = if rest > 0 { format!(" and {rest} more") } else { String::new() };
            Doubt::AgentsTooOld.saying(format!(
                "These hosts run an agent that is too old to read so many questions at once: {}{rest}. \
                 They are listed as failed. Ask again, or upgrade them.",
                names.join(", ")
            ))
        })
    }
}
