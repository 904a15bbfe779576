//! Checks the signed witnesses against the verdicts that the querier took from receipts.

use tallyproof_registry::AgentId;

use super::{Checker, Rejection, Statement};
use crate::{Cutoff, Rank, Sketch, Verdict};

/// The members in a statement's version of the registry.
#[derive(Clone, Copy)]
pub struct Members<'a> {
    pub count: usize,
    /// In order of ID, at least the sampled ones, and all that rank under a cutoff other than [`Cutoff::ALL`].
    /// A querier that has ranked the fleet need not do so again.
    pub low: &'a [AgentId],
}

impl<'a, All: AsRef<[AgentId]> + ?Sized> From<&'a All> for Members<'a> {
    fn from(all: &'a All) -> Self {
        Self { count: all.as_ref().len(), low: all.as_ref() }
    }
}

impl Statement {
    /// The cutoff of the sketch that a host with this verdict belongs to.
    pub fn cutoff_for(&self, verdict: Verdict) -> Cutoff {
        if verdict == Verdict::Match { self.cutoff } else { self.complement_cutoff }
    }

    /// The hosts that were heard and rank under the cutoff for their verdict.
    pub fn sampled(&self, members: &[AgentId]) -> impl Iterator<Item = (AgentId, Verdict)> {
        let is_covered = |&it: &AgentId| {
            let cutoff =
                if self.hosts.matched.contains(it) { self.cutoff } else { self.complement_cutoff };
            cutoff.covers(Rank::of(&self.rank_key, it))
        };
        members
            .iter()
            .copied()
            .filter(is_covered)
            .filter_map(|it| Some((it, self.hosts.verdict(it)?)))
    }

    /// The hosts that testified, are withheld or were not awaited must be exactly those that are
    /// [sampled](Self::sampled), with the verdicts that their receipts gave. `checker` has seen
    /// those hosts, and no others.
    pub(super) fn check_sketches(
        &self,
        members: &[AgentId],
        checker: &Checker,
    ) -> Result<(), Rejection> {
        let name = |agent| checker.member(agent).map(|entry| entry.host.clone());
        let signed = self.witnesses.iter().map(|it| (it.agent, Some(it.verdict)));
        let withheld = self.withheld.iter().map(|&agent| (agent, Some(Verdict::Match)));
        let not_awaited = self.not_awaited.iter().map(|agent| (agent, None));
        for (agent, said) in signed.chain(withheld).chain(not_awaited) {
            let listed = self.hosts.verdict(agent).filter(|&it| said.is_none_or(|said| said == it));
            let Some(verdict) = listed else { return Err(Rejection::Contradicted(name(agent)?)) };
            checker.in_sample(agent, &self.rank_key, self.cutoff_for(verdict))?;
        }

        let (mut matches, mut others) = (0, 0);
        for (agent, verdict) in self.sampled(members) {
            if !checker.has_seen(agent) {
                return Err(Rejection::LeftOut(name(agent)?));
            }
            *if verdict == Verdict::Match { &mut matches } else { &mut others } += 1;
        }
        // With cutoffs as low as it liked, a querier could list any verdicts and prove none.
        let (heard, matched) = (self.coverage.fleet.heard as usize, self.coverage.matched as usize);
        let are_full = matches >= matched.min(Sketch::MATCHES)
            && others >= heard.saturating_sub(matched).min(Sketch::NON_MATCHES);
        are_full.then_some(()).ok_or(Rejection::CutoffTooLow)
    }
}
