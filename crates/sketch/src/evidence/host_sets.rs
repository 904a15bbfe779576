//! What became of every host in one query.

use serde::{Deserialize, Serialize};
use tallyproof_registry::AgentId;

use self::Absence::{Away, Dormant, NotAsked, SwitchedOff, Unheard};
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

/// What became of one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostOutcome {
    Heard(Verdict),
    Absent(Absence),
}

/// Why a member has no verdict. Match it with no wildcard, so that each reader must decide about a new kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    Unheard,
    Away,
    SwitchedOff,
    NotAsked,
    Dormant,
}

impl HostSets {
    fn absences(&self) -> [(Absence, &AgentSet); 5] {
        let Self {
            matched: _,
            failed: _,
            lacking: _,
            cut_off: _,
            unheard,
            away,
            switched_off,
            not_asked,
            dormant,
        } = self;
        [
            (Unheard, unheard),
            (Away, away),
            (SwitchedOff, switched_off),
            (NotAsked, not_asked),
            (Dormant, dormant),
        ]
    }

    pub fn outcome(&self, member: AgentId) -> HostOutcome {
        let said = [
            (Verdict::Match, &self.matched),
            (Verdict::Lacking, &self.lacking),
            (Verdict::Error, &self.failed),
        ];
        let said = said.map(|(verdict, set)| (HostOutcome::Heard(verdict), set));
        let absent = self.absences().map(|(absence, set)| (HostOutcome::Absent(absence), set));
        let listed = said.into_iter().chain(absent).find(|(_, set)| set.contains(member));
        listed.map_or(HostOutcome::Heard(Verdict::NoMatch), |(outcome, _)| outcome)
    }

    /// What a member's receipt said. `None` if it was not heard.
    pub fn verdict(&self, agent: AgentId) -> Option<Verdict> {
        match self.outcome(agent) {
            HostOutcome::Heard(verdict) => Some(verdict),
            HostOutcome::Absent(_) => None,
        }
    }

    /// The hosts whose absence is `wanted`, kind by kind.
    pub fn absent(&self, wanted: fn(Absence) -> bool) -> impl Iterator<Item = AgentId> {
        self.absences().into_iter().filter(move |it| wanted(it.0)).flat_map(|it| it.1.iter())
    }

    /// The hosts that were not heard and gave no notice: the unheard, and then the away.
    pub fn silent(&self) -> impl Iterator<Item = AgentId> {
        self.absent(|absence| match absence {
            Unheard | Away => true,
            SwitchedOff | NotAsked | Dormant => false,
        })
    }

    /// The hosts that the answer's late record is about.
    pub fn listened_for(&self) -> impl Iterator<Item = AgentId> {
        self.absent(|absence| match absence {
            Unheard | Away | Dormant => true,
            SwitchedOff | NotAsked => false,
        })
    }

    /// The hosts that were asked, or would have been, and said neither yes nor no.
    pub fn unknown(&self) -> impl Iterator<Item = AgentId> {
        self.failed.iter().chain(self.absent(|absence| match absence {
            Unheard | Away | SwitchedOff | Dormant => true,
            NotAsked => false,
        }))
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
