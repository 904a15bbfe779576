//! Correcting for a querier that knew less than the ledger when it began a sweep.

use std::sync::Arc;

use tallyproof_registry::AgentId;

use super::{Collected, EarlierMatches};

impl Collected {
    /// The run of this host that was heard, or else the one that the sweep took to have leave.
    pub fn run_of(&self, agent: AgentId) -> u32 {
        self.receipts.run(agent)
    }

    /// By agent ID, the runs that the sweep took to have leave.
    pub fn runs_with_leave(&self) -> Arc<Vec<u32>> {
        Arc::clone(&self.receipts.leave.at_start)
    }

    pub fn registry_version(&self) -> u32 {
        self.receipts.topology.registry.version
    }

    /// Holds the silent hosts against this memory, in place of the one that the sweep had.
    pub fn set_earlier_matches(&mut self, earlier: EarlierMatches) {
        self.earlier = earlier;
    }

    /// Keeps the answer from being `verified`.
    pub fn cut_short(&mut self) {
        self.complete = false;
    }

    /// Lets only these hosts pass for switched off, or for away. Returns whether any other had.
    pub fn keep_absent(&mut self, switched_off: &[AgentId], away: &[AgentId]) -> bool {
        let before = self.receipts.counts();
        Arc::make_mut(&mut self.receipts).keep_absent(switched_off, away);
        self.receipts.counts() != before
    }
}
