//! Which run of each host's agent a sweep takes to have leave to say no.

use std::sync::Arc;

use tallyproof_registry::AgentId;

/// Cloning is cheap.
#[derive(Clone, Default)]
pub struct Leave {
    /// By agent ID, the run that had leave when the sweep began.
    pub at_start: Arc<Vec<u32>>,
    /// The same as it is now. A run that has been given leave since still names itself.
    pub now: Arc<Vec<u32>>,
    /// See [`crate::Querier::set_runs_of_backup`].
    pub of_backup: Option<Arc<Vec<Option<u32>>>>,
}

impl Leave {
    /// The run that a receipt is from, unless it names another.
    pub fn run(&self, agent: AgentId) -> u32 {
        self.at_start.get(agent.index()).copied().unwrap_or(0)
    }

    pub fn is_with(&self, agent: AgentId, run: u32) -> bool {
        run == self.run(agent) || self.now.get(agent.index()) == Some(&run)
    }

    /// Whether the ledger was restored, and has had no notice from this host since.
    pub fn may_be_lost(&self, agent: AgentId) -> bool {
        let of_backup = |runs: &Arc<Vec<_>>| runs.get(agent.index()).copied().unwrap_or(Some(0));
        self.of_backup.as_ref().and_then(of_backup) == Some(self.run(agent))
    }
}
