//! A monitor's check is *quiet* until it has enough new matches to report. It ranks no host and requests
//! no witness, so it costs little, and shows relays nothing.

use tallyproof_sketch::Verdict;

use super::{OpenQuery, OpenSweep, Presence, Receipts, receipts::Opened};
use crate::querier::queue::weight;

impl OpenQuery {
    pub fn is_quiet(&self) -> bool {
        self.quiet_for.is_some()
    }

    pub(super) fn take_quietly(&mut self, new: &Opened) {
        let (Some(left), Some(check)) = (&mut self.quiet_for, &self.request.prompt.check) else {
            return;
        };
        for agent in new.matches(self.index) {
            self.matched += 1;
            *left = left.saturating_sub((!check.known.contains(agent)).into());
        }
    }

    /// If it now has something to report, draws its samples from the receipts so far. From then on it
    /// is a query like any other.
    pub(super) fn end_quiet(&mut self, receipts: &Receipts) {
        if self.quiet_for.take_if(|left| *left == 0).is_none() {
            return;
        }
        for part in 0..receipts.topology.parts.len() {
            let matched = receipts.said(part, self.index, Verdict::Match);
            let others = receipts.seats(part, Presence::Heard) - matched;
            receipts.topology.agents(part, matched).for_each(|it| self.sketch.insert(it));
            receipts.topology.agents(part, others).for_each(|it| self.complement.insert(it));
        }
    }
}

impl OpenSweep {
    /// About how many analysts' queries would be as much work as all of its own.
    pub fn weight(&self) -> usize {
        weight(self.queries.iter().map(OpenQuery::is_quiet))
    }
}
