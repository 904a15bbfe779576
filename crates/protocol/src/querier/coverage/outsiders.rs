//! Machines that an answer allows for, although no sweep expects them.

use std::sync::Arc;

use tallyproof_registry::AgentId;
use tallyproof_sketch::Verdict;

use super::Collected;
use crate::Querier;

impl Querier {
    /// The hosts that an admin has expired, in order of ID. Sweeps treat them as away, and answers
    /// count them apart. Call it after [`Self::set_away`].
    pub fn set_dormant(&mut self, agents: Arc<Vec<AgentId>>) {
        let absences = &mut self.fleet.absences;
        if !agents.is_empty() {
            let mut away = [&absences.away[..], &agents].concat();
            away.sort();
            away.dedup();
            absences.away = away.into();
        }
        absences.dormant = agents;
    }
}

impl Collected {
    /// Allows that this many machines match which the registry lacks.
    pub fn allow_for(&mut self, unregistered: u32) {
        self.unregistered = unregistered;
    }

    /// Allows that the registry lacks more machines than the querier knows of.
    pub fn allow_for_any_number(&mut self) {
        self.is_registry_incomplete = true;
    }

    /// Whether a member is counted, or inside the interval.
    pub fn allows_for(&self, agent: AgentId) -> bool {
        self.asked.scope.contains(agent)
            && self.receipts.verdict(agent, self.asked.index) != Some(Verdict::NoMatch)
    }

    /// See [`EarlierMatches::pushed_out_ms`](super::EarlierMatches::pushed_out_ms).
    pub fn pushed_out_ms(&self) -> Option<u64> {
        self.earlier.pushed_out_ms()
    }

    /// Whether any host that could match, by its labels, was not heard.
    pub fn has_absent_in_scope(&self) -> bool {
        let mut scope = self.asked.scope.seats.iter().copied().enumerate();
        scope.any(|(part, seats)| self.receipts.counts_of(part, seats).absent() > 0)
    }
}
