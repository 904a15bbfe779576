//! What must be true of every answer, whatever the faults: it accounts for each host truthfully.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tallyproof_protocol::Time;
use tallyproof_registry::{AgentId, QuerierId, StoreId};
use tallyproof_sketch::{Answer, Rank, Statement, Status, Verdict};

use super::faults::Faults;
use crate::simulator::{Lots, NodeId, World};

/// The largest relative error allowed. It is over six standard errors of the smallest sample, so
/// chance alone cannot fail a seed.
const WORST_ERROR: f64 = 0.35;
const WORST_ERROR_HOSTS: f64 = 3.0;

#[derive(Clone, Debug)]
pub struct Question {
    pub lots: Lots,
    /// If set, the question also requires this store's label, so only that store's hosts can match.
    pub store: Option<StoreId>,
}

pub struct Asked {
    pub querier: QuerierId,
    pub question: Question,
    pub at: Time,
    /// The hosts that had given notice of being off when the question was asked.
    pub noticed: BTreeSet<AgentId>,
    /// Whether the faults stay unchanged until the question is answered.
    pub is_stable: bool,
}

/// One answer, beside what really happened while it was collected.
pub struct Account<'a> {
    pub world: &'a World<'a>,
    pub faults: &'a Faults,
    pub asked: &'a Asked,
    pub answer: &'a Answer,
    pub statement: &'a Statement,
}

impl Question {
    pub fn text(&self, world: &World<'_>, wording: usize) -> String {
        let name = |store: StoreId| &world.plan.registry.stores[store.index()].name;
        match self.store {
            Some(store) => format!("store == '{}' && {}", name(store), self.lots.worded(wording)),
            None => self.lots.worded(wording),
        }
    }

    pub fn has_in_scope(&self, world: &World<'_>, agent: AgentId) -> bool {
        self.store.is_none_or(|store| world.plan.registry.agents[agent.index()].store == store)
    }
}

impl Account<'_> {
    pub fn check(&self) -> Result<()> {
        self.nobody_is_counted_falsely()?;
        self.every_match_is_counted_or_listed()?;
        self.whoever_is_down_is_listed()
    }

    pub fn agents(&self) -> impl Iterator<Item = AgentId> + use<> {
        (0..self.world.lots.len() as u32).map(AgentId)
    }

    /// Whether the agent could have given this verdict, on any facts that it held after the
    /// question was asked.
    pub fn could_say(&self, agent: AgentId, is_match: bool) -> bool {
        let Asked { question, at, .. } = self.asked;
        let is_in_scope = question.has_in_scope(self.world, agent);
        let mut lots = self.faults.lots_since(agent, *at).chain([self.world.lots[agent.index()]]);
        self.faults.ever_lied.contains(&agent)
            || lots.any(|lot| (is_in_scope && question.lots.0.contains(&lot)) == is_match)
    }

    pub fn is_near(&self, truth: f64) -> bool {
        let error = (self.answer.count.unwrap_or(0) as f64 - truth).abs();
        error <= WORST_ERROR * truth + WORST_ERROR_HOSTS
    }

    /// Whether the answer may rightly count this host as switched off.
    pub fn may_be_off(&self, agent: AgentId) -> bool {
        self.asked.noticed.contains(&agent)
            || self.faults.noticed_at.get(&agent).is_some_and(|&at| at >= self.asked.at)
    }

    fn nobody_is_counted_falsely(&self) -> Result<()> {
        let Self { answer, statement, .. } = self;
        let testified =
            statement.witnesses.iter().map(|it| (it.agent, it.verdict == Verdict::Match));
        for (agent, is_match) in testified.chain(statement.withheld.iter().map(|&it| (it, true))) {
            ensure!(
                self.could_say(agent, is_match),
                "{agent:?}'s verdict is not that of any facts that it held after the asking"
            );
        }
        let unheard: BTreeSet<_> = statement.unheard.iter().collect();
        let heard = || self.agents().filter(|it| !unheard.contains(it));
        for (is_match, claimed) in [(true, answer.matching_receipts), (false, answer.complement)] {
            let most = heard().filter(|&it| self.could_say(it, is_match)).count() as u64;
            ensure!(claimed <= Some(most), "{claimed:?} receipts say {is_match}, and {most} could");
        }
        let receipts = answer.matching_receipts.unwrap_or(0);
        ensure!(
            answer.status != Status::Verified || self.is_near(receipts as f64),
            "the count is a verified {:?}, and {receipts} receipts match",
            answer.count
        );
        Ok(())
    }

    fn every_match_is_counted_or_listed(&self) -> Result<()> {
        let Self { answer, statement, .. } = self;
        let counted = statement.matches().map(|it| it.agent).chain(statement.unheard.iter());
        let withheld = statement.withheld.iter().copied().filter(|_| !answer.exact);
        let listed: BTreeSet<_> = counted.chain(withheld).collect();
        let is_sampled = |&agent: &AgentId| {
            answer.exact || statement.cutoff.covers(Rank::of(&statement.rank_key, agent))
        };
        for agent in self.agents().filter(|&it| !self.could_say(it, false)).filter(is_sampled) {
            ensure!(
                listed.contains(&agent) || self.may_be_off(agent),
                "{agent:?} matches, and is neither counted nor listed"
            );
        }
        let may_be_off = self.agents().filter(|&it| self.may_be_off(it)).count() as u64;
        ensure!(answer.switched_off <= may_be_off, "hosts are off that gave no notice");
        Ok(())
    }

    /// A host that is down, or whose relays are all down, must be listed as unheard from the very
    /// next question.
    fn whoever_is_down_is_listed(&self) -> Result<()> {
        let (plan, unheard) = (self.world.plan, BTreeSet::from_iter(self.statement.unheard.iter()));
        let is_down = |node| self.faults.is_stopped_since(node, self.asked.at);
        for (store, entry) in (0..).map(StoreId).zip(&plan.registry.stores) {
            let is_cut_off = entry.relays.iter().all(|&relay| is_down(NodeId::Relay(relay)));
            let (down, up): (Vec<_>, Vec<_>) =
                plan.agents_in(store).partition(|&it| is_cut_off || is_down(NodeId::Agent(it)));
            for &agent in down.iter().filter(|&&it| !self.may_be_off(it)) {
                ensure!(
                    unheard.contains(&agent),
                    "{agent:?} is down, and is not listed as unheard"
                );
                ensure!(
                    !up.is_empty() || self.answer.unheard_stores.contains(&entry.name),
                    "{} is dark, and is not listed",
                    entry.name
                );
            }
        }
        Ok(())
    }
}
