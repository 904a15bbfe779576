//! Every host's verdict, which a census adds to its evidence.

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry};

use super::{Checker, Rejection, Statement};
use crate::{AgentSet, Rank, Tally, Verdict, groups::Breakdown};

/// The verdicts in the receipts, which only the querier could check. A member that is in none of
/// these sets, and is not unheard, did not match. Agent IDs are permanent, so any later registry
/// can supply the host names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Census {
    pub matched: AgentSet,
    pub failed: AgentSet,
    pub switched_off: AgentSet,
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

    /// Exact groups, if `group_by` is a label that the registry has for every match.
    pub(super) fn by_label(
        &self,
        statement: &Statement,
        registry: &Registry,
        tally: &Tally,
    ) -> Option<Breakdown> {
        let label: fn(&Registry, AgentId) -> &str = match statement.group_by.as_deref()? {
            "store" => |it, agent| &it.stores[it.agents[agent.index()].store.index()].name,
            "region" => |it, agent| &it.agents[agent.index()].region,
            _ => return None,
        };
        let label = |agent| label(registry, agent);
        let absent = statement.unheard.iter().chain(self.switched_off.iter());
        let most_missing = tally.interval[1] - tally.count;
        Some(Breakdown::of_labels(self.matched.iter().map(label), absent.map(label), most_missing))
    }
}
