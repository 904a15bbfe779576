//! What must be true of every answer, whatever the faults: it accounts for each host truthfully.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tallyproof_protocol::Time;
use tallyproof_registry::{AgentId, QuerierId, StoreId};
use tallyproof_sketch::{Answer, Evidence, Statement};

use super::faults::Faults;
use crate::{
    judge::{Case, Held, Match, Record, Truth},
    simulator::{Lots, NodeId, World},
};

#[derive(Clone, Debug)]
pub struct Question {
    pub lots: Lots,
    /// If set, the question also requires this store's label, so only that store's hosts can match.
    pub store: Option<StoreId>,
}

pub struct Asked {
    pub querier: QuerierId,
    pub question: Question,
    /// The question, as it was worded.
    pub text: String,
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
    pub fn check(&self, evidence: &Evidence) -> Result<()> {
        let describe = |host| {
            let matched = match [true, false].map(|is_match| self.could_say(host, is_match)) {
                [true, true] => Held::Partly,
                [true, false] => Held::Throughout,
                [false, _] => return None,
            };
            // Hosts that did not run are checked below, whether they match or not.
            Some(Match { host, matched, ran: Held::Partly })
        };
        let case = Case {
            registry: &self.world.plan.registry,
            expression: &self.asked.text,
            truth: &Truth(self.agents().filter_map(describe).collect()),
            may_be_off: &|host| self.may_be_off(host),
            is_stolen: &|host| self.faults.ever_lied.contains(&host),
            may_be_convicted: &|relay| self.faults.ever_forged.contains(&relay),
        };
        case.judge(self.answer, Record::Collected(evidence))?;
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

    /// Whether the answer may rightly count this host as switched off.
    pub fn may_be_off(&self, agent: AgentId) -> bool {
        self.asked.noticed.contains(&agent)
            || self.faults.noticed_at.get(&agent).is_some_and(|&at| at >= self.asked.at)
    }

    /// A host that is down, or whose relays are all down, must be listed as unheard from the very
    /// next question.
    fn whoever_is_down_is_listed(&self) -> Result<()> {
        let (plan, unheard) = (self.world.plan, BTreeSet::from_iter(self.statement.hosts.silent()));
        let is_down = |node| self.faults.is_stopped_since(node, self.asked.at);
        for (store, entry) in (0..).map(StoreId).zip(&plan.registry.stores) {
            let is_cut_off = entry.relays.iter().all(|&relay| is_down(NodeId::Relay(relay)));
            let is_heard_directly =
                |it| plan.has_direct_path && self.statement.hosts.verdict(it).is_some();
            let is_lost = |it| (is_cut_off && !is_heard_directly(it)) || is_down(NodeId::Agent(it));
            let (down, up): (Vec<_>, Vec<_>) = plan.agents_in(store).partition(|&it| is_lost(it));
            // A store that has closed for the night is not listed for hosts that have long been away.
            let hosts = &self.statement.hosts;
            let off = down.iter().filter(|&&it| hosts.switched_off.contains(it)).count();
            let is_closed = off >= down.iter().filter(|it| unheard.contains(it)).count();
            let is_spared = |it| {
                hosts.not_asked.contains(it) && !self.asked.question.has_in_scope(self.world, it)
            };
            for &agent in down.iter().filter(|&&it| !self.may_be_off(it) && !is_spared(it)) {
                ensure!(
                    unheard.contains(&agent),
                    "{agent:?} is down, and is not listed as unheard"
                );
                ensure!(
                    !up.is_empty()
                        || (is_closed && hosts.away.contains(agent))
                        || self.answer.unheard_stores.contains(&entry.name),
                    "{} is dark, and is not listed",
                    entry.name
                );
            }
        }
        Ok(())
    }
}
