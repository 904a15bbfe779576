//! Every host's verdict, which a census adds to its evidence.

use serde::{Deserialize, Serialize};
use tallyproof_registry::Registry;

use super::{Statement, runs::Runs};
use crate::{
    Rank, Verdict,
    evidence::{Checker, Rejection},
};

/// The verdicts in the receipts, which only the querier could check. A member that is in none of
/// these sets, and is not unheard, did not match. Agent IDs are permanent, so any later registry
/// can supply the host names.
#[derive(Serialize, Deserialize)]
pub struct Census {
    pub matched: Runs,
    pub failed: Runs,
    pub switched_off: Runs,
}

#[derive(Clone, Copy, PartialEq)]
enum Entry {
    Heard(Verdict),
    Absent,
}

impl Census {
    /// Checks that the lists agree with the totals and with the witnesses.
    pub(super) fn check(
        &self,
        statement: &Statement,
        checker: &Checker,
        registry: &Registry,
    ) -> Result<(), Rejection> {
        let Statement { coverage, rank_key, cutoff, .. } = statement;
        let unlisted = Entry::Heard(Verdict::NoMatch);
        let mut entries = vec![unlisted; registry.agents.len()];
        for (set, size, entry) in [
            (&self.matched, coverage.matched, Entry::Heard(Verdict::Match)),
            (&self.failed, coverage.failed, Entry::Heard(Verdict::Error)),
            (&self.switched_off, coverage.fleet.switched_off, Entry::Absent),
            (&statement.unheard, coverage.fleet.unheard, Entry::Absent),
        ] {
            for agent in set.iter() {
                let host = &checker.member(agent)?.host;
                if std::mem::replace(&mut entries[agent.index()], entry) != unlisted {
                    return Err(Rejection::Repeated(host.clone()));
                }
            }
            (set.len() == u64::from(size)).then_some(()).ok_or(Rejection::WrongCoverage)?;
        }

        let withheld = statement.withheld.iter().map(|&agent| (agent, Verdict::Match));
        let mut said = statement.witnesses.iter().map(|it| (it.agent, it.verdict)).chain(withheld);
        let sampled = self.matched.iter().filter(|&it| cutoff.covers(Rank::of(rank_key, it)));
        let agrees = said.all(|(agent, verdict)| entries[agent.index()] == Entry::Heard(verdict))
            && sampled.count() == statement.matches().count() + statement.withheld.len();
        agrees.then_some(()).ok_or(Rejection::WrongCensus)
    }
}
