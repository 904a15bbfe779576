//! What became of every host in one query.

use serde::{Deserialize, Serialize};
use tallyproof_registry::AgentId;

use super::{Checker, Rejection};
use crate::{AgentSet, Coverage, Verdict};

/// The verdicts in the receipts, which only the querier could check, and the hosts that sent none.
/// A member that is in no set was heard, and did not match. Agent IDs are permanent, so any later
/// registry can supply the names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostSets {
    pub matched: AgentSet,
    pub failed: AgentSet,
    /// Those of `failed` that lack a list.
    #[serde(default, skip_serializing_if = "AgentSet::is_empty")]
    pub lacking: AgentSet,
    /// Not heard, though they should be running.
    pub unheard: AgentSet,
    /// Those of `unheard` that have checked in since they fell silent. No other sets overlap.
    pub cut_off: AgentSet,
    /// Not heard, and for long neither heard nor checked in.
    pub away: AgentSet,
    pub switched_off: AgentSet,
    /// Not heard and not waited for, because their labels rule out a match.
    pub not_asked: AgentSet,
    /// Not heard, and expired.
    #[serde(default, skip_serializing_if = "AgentSet::is_empty")]
    pub dormant: AgentSet,
}

impl HostSets {
    /// What a member's receipt said. `None` if it was not heard.
    pub fn verdict(&self, agent: AgentId) -> Option<Verdict> {
        let absent =
            [&self.unheard, &self.away, &self.switched_off, &self.not_asked, &self.dormant];
        if self.matched.contains(agent) {
            Some(Verdict::Match)
        } else if self.lacking.contains(agent) {
            Some(Verdict::Lacking)
        } else if self.failed.contains(agent) {
            Some(Verdict::Error)
        } else {
            absent.iter().all(|set| !set.contains(agent)).then_some(Verdict::NoMatch)
        }
    }

    /// The hosts that were not heard and gave no notice: the unheard, and then the away.
    pub fn silent(&self) -> impl Iterator<Item = AgentId> {
        self.unheard.iter().chain(self.away.iter())
    }

    /// The hosts that were asked, or would have been, and said neither yes nor no.
    pub fn unknown(&self) -> impl Iterator<Item = AgentId> {
        let others = [&self.switched_off, &self.failed, &self.dormant];
        self.silent().chain(others.into_iter().flat_map(AgentSet::iter))
    }

    /// Checks that no host has two states, and that the sets have the sizes in `coverage`.
    pub(super) fn check(&self, coverage: &Coverage, checker: &Checker) -> Result<(), Rejection> {
        let sets = [
            (&self.matched, coverage.matched),
            (&self.failed, coverage.failed),
            (&self.unheard, coverage.fleet.unheard),
            (&self.away, coverage.fleet.away),
            (&self.switched_off, coverage.fleet.switched_off),
            (&self.not_asked, coverage.not_asked),
            (&self.dormant, coverage.dormant),
        ];
        for (at, (set, size)) in sets.into_iter().enumerate() {
            for agent in set.iter() {
                let host = &checker.member(agent)?.host;
                if sets[..at].iter().any(|(earlier, _)| earlier.contains(agent)) {
                    return Err(Rejection::Repeated(host.clone()));
                }
            }
            (set.len() == u64::from(size)).then_some(()).ok_or(Rejection::WrongCoverage)?;
        }
        let is_unheard = |agent| self.unheard.contains(agent);
        let is_sound = self.cut_off.iter().all(is_unheard)
            && self.lacking.iter().all(|agent| self.failed.contains(agent))
            && self.lacking.len() >= coverage.lacking_in_scope.into();
        is_sound.then_some(()).ok_or(Rejection::WrongCoverage)
    }
}
