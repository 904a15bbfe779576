//! Agents that claimed a match which the registry rules out.

use tallyproof_sketch::{Doubt, Warning};

use super::Collected;

const MAX_NAMED: usize = 10;

impl Collected {
    /// A warning that names them, if there were any.
    pub fn warn_of_impostors(&self) -> Option<Warning> {
        let (all, agents) = (&self.asked.impostors, &self.receipts.topology.registry.agents);
        let names = Vec::from_iter(all.iter().take(MAX_NAMED).map(|it| &*agents[it.index()].host));
        (!all.is_empty()).then(|| {
            let rest = all.len() - names.len();
            let rest = if rest > 0 { format!(" and {rest} more") } else { String::new() };
            Doubt::Impostors.saying(format!(
                "These hosts claimed a match that their registered name, store or region rules \
                 out: {}{rest}. They are listed as failed, and are not counted. Their keys may \
                 have been stolen.",
                names.join(", ")
            ))
        })
    }
}
