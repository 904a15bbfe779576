//! The one judge of whether an answer was right. The simulator, its seeds, the scoreboard, `bench`
//! and `attack` each work out the [`Truth`] in their own way, and bring it here.
//!
//! An answer may rightly leave hosts unheard if it says so. [`Roll`] counts those.

mod claim;
pub(crate) mod estimates;
mod groups;
mod hearing;
#[cfg(test)]
mod tests;
mod truth;

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use tallyproof_registry::{AgentId, Registry, RelayId};
use tallyproof_sketch::{Answer, Evidence, HostCounts, Status};

pub(crate) use self::{
    claim::Claim,
    groups::GroupTally,
    hearing::{Damaged, Hearing, Roll, RollCall},
    truth::{Held, Match, Truth},
};
use self::{claim::Flaw, estimates::overlaps};

const MAX_WITNESSES: usize = 600;

/// One question, and what really happened while it was out.
pub(crate) struct Case<'a> {
    pub registry: &'a Registry,
    pub expression: &'a str,
    pub truth: &'a Truth,
    /// Whether a host had given notice of being off at some time during the question.
    pub may_be_off: &'a dyn Fn(AgentId) -> bool,
    /// Whether an agent may lie about itself.
    pub is_stolen: &'a dyn Fn(AgentId) -> bool,
    /// Whether a relay has ever been in a position to forge.
    pub may_be_convicted: &'a dyn Fn(RelayId) -> bool,
}

/// What there is to judge besides the answer.
#[derive(Clone, Copy)]
pub(crate) enum Record<'a> {
    /// The answer came straight from the protocol, so it is just what its evidence gives.
    Collected(&'a Evidence),
    /// The answer came through the API, which adds who asked, warnings and the like.
    Saved(&'a Evidence),
    /// It was not saved, so its lists may be cut short. This has each host's ID by its name.
    Unsaved(&'a HashMap<String, AgentId>),
}

impl Case<'_> {
    /// Fails with the first thing that is wrong. No lab's question fails on an honest host.
    pub fn judge(&self, answer: &Answer, record: Record<'_>) -> Result<()> {
        self.check_claim(&self.read_claim(answer, record)?)
    }

    /// The first half of [`Self::judge`], for callers that keep figures on wrong counts too.
    pub fn read_claim(&self, answer: &Answer, record: Record<'_>) -> Result<Claim> {
        ensure!(answer.expression == self.expression, "it answers another question");
        ensure!(answer.witnesses <= MAX_WITNESSES, "it has {} witnesses", answer.witnesses);
        for named in answer.named_relays.iter().filter(|named| named.proven) {
            let relay = self.registry.relay_named(&named.relay);
            ensure!(relay.is_some_and(self.may_be_convicted), "it convicts honest {}", named.relay);
        }
        let signers = HashSet::<&String>::from_iter(&answer.hosts);
        ensure!(signers.len() == answer.hosts.len(), "it lists a host twice");
        // Dormant hosts excuse matches and count against no tolerance.
        ensure!(answer.dormant == 0, "it has dormant hosts, and the lab expires none");

        match record {
            Record::Collected(evidence) => {
                let proven = evidence.verify(self.registry)?;
                ensure!(proven == *answer, "its evidence gives another answer");
                self.read_evidence(answer, evidence)
            }
            Record::Saved(evidence) => {
                check_agreement(answer, &evidence.verify(self.registry)?)?;
                self.read_evidence(answer, evidence)
            }
            Record::Unsaved(ids) => self.read_answer(answer, ids),
        }
    }

    /// The second half, which compares the count and the interval with the truth.
    pub fn check_claim(&self, claim: &Claim) -> Result<()> {
        self.check_count(claim)?;
        if let Some(interval) = claim.interval {
            let truth = self.truth.bounds_of_all();
            ensure!(overlaps(interval, truth), "its interval is {interval:?}, and {truth:?} match");
        }
        Ok(())
    }

    fn read_evidence(&self, answer: &Answer, evidence: &Evidence) -> Result<Claim> {
        let (statement, hosts) = (&evidence.statement, &evidence.statement.hosts);
        if let Some(host) = hosts.switched_off.iter().find(|&it| !(self.may_be_off)(it)) {
            bail!("it takes {} for switched off, which gave no notice", self.name(host));
        }
        if let Some(host) = hosts.failed.iter().find(|&it| !(self.is_stolen)(it)) {
            bail!("it says that the question failed on {}", self.name(host));
        }
        if answer.exact {
            let signed: HashSet<_> = statement.matches().map(|it| it.agent).collect();
            let is_shown = |it: &AgentId| signed.contains(it) || (self.is_stolen)(*it);
            if let Some(host) = hosts.matched.iter().find(|it| !is_shown(it)) {
                bail!("it is exact, and does not list {}", self.name(host));
            }
        }
        Ok(Claim::with_evidence(answer, hosts, self.truth))
    }

    fn read_answer(&self, answer: &Answer, ids: &HashMap<String, AgentId>) -> Result<Claim> {
        ensure!(answer.error_share == 0.0, "it says that the question failed on some hosts");
        let id = |host: &String| {
            ids.get(host).copied().with_context(|| format!("it lists unknown host {host}"))
        };
        // A fleet that was already running may have enrolled hosts that we do not know.
        let unheard = answer.unheard_hosts.iter().chain(&answer.silent_hosts).flat_map(id);
        let matches = self.truth.0.iter().map(|it| it.host);
        let off = matches.filter(|&it| answer.switched_off > 0 && (self.may_be_off)(it));
        Ok(Claim {
            listed: answer.hosts.iter().map(id).collect::<Result<_>>()?,
            excused: unheard.chain(off).collect(),
            unnamed: answer.unheard_count.saturating_sub(answer.unheard_hosts.len() as u64),
            ..Claim::figures(answer)
        })
    }

    fn check_count(&self, claim: &Claim) -> Result<()> {
        let (count, listed) = (claim.count, claim.listed.len() as u64);
        ensure!(!claim.lists_all || count == listed, "it counts {count}, but lists {listed}");
        match claim.flaw(self.truth) {
            None => Ok(()),
            Some(Flaw::Lists(host)) => {
                bail!("it lists {}, which did not match or was not running", self.name(host))
            }
            Some(Flaw::Lacks(hosts)) => bail!(
                "it counts {count}, but lacks {} matches that it does not mention, such as {}",
                hosts.len(),
                self.name(hosts[0])
            ),
            Some(Flaw::Outside([least, most])) => {
                bail!("it counts {count}, where {least} to {most} hosts matched")
            }
        }
    }

    fn name(&self, host: AgentId) -> &str {
        &self.registry.agents[host.index()].host
    }
}

/// Whether the answer is `incomplete` only because every host in its scope is switched off, which
/// is no miss. The judge has checked that those hosts gave notice.
pub(crate) fn is_scope_switched_off(answer: &Answer) -> bool {
    let is_off = |it: HostCounts| it.switched_off > 0 && it.heard + it.unheard + it.away == 0;
    answer.status == Status::Incomplete && answer.in_scope.is_some_and(is_off)
}

/// Compares the figures and lists that the API must pass on unchanged.
fn check_agreement(shown: &Answer, proven: &Answer) -> Result<()> {
    macro_rules! agree_on {
        ($($field:ident),*) => {$(
            ensure!(
                shown.$field == proven.$field,
                "its evidence shows another `{}`: {:?}", stringify!($field), proven.$field
            );
        )*};
    }
    agree_on!(id, status, count, estimate, interval, exact, complement, hosts, groups);
    agree_on!(certain, in_scope, dormant, groups_exact, unnamed_groups, groups_summary);
    agree_on!(unheard_count, unheard_stores, switched_off, failed_count, named_relays);
    Ok(())
}
