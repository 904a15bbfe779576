//! The full lists of hosts in evidence, of which an answer may show only the first few.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry};
use utoipa::ToSchema;

use super::{AnyEvidence, Rejection, Statement};
use crate::{Cutoff, GroupedHosts, values::Shown};

pub type ValueOf = Arc<dyn Fn(AgentId) -> Option<Shown> + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    /// Its receipt says that it matches.
    Matched,
    /// The question failed on it.
    Failed,
    /// It is `failed`, since it did not yet have a list that the question reads.
    Lacking,
    /// It was asked, was not heard, and gave no notice.
    Unheard,
    /// It is `unheard`, and has for long been neither heard nor checked in.
    Away,
    /// It is `unheard`, and has checked in since it fell silent.
    CutOff,
    /// It had given notice that it was off.
    SwitchedOff,
    /// It had expired, and was not heard.
    Dormant,
    /// Its receipt says that it matches, and its witness never arrived.
    Withheld,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostList {
    /// In order of name.
    pub hosts: Vec<String>,
    /// Whether these are only the hosts in a uniform sample of the fleet.
    pub sampled: bool,
}

/// Evidence of any version, read for its lists. No signature is checked: see
/// [`verify`](super::verify).
pub struct HostLists(AnyEvidence);

/// The hosts in one state, by agent ID.
pub struct AgentList {
    pub state: HostState,
    /// In order of name.
    pub agents: Vec<AgentId>,
    pub sampled: bool,
    /// The hosts that signed their verdict. The others are listed only on the querier's authority.
    pub witnessed: HashSet<AgentId>,
}

impl HostState {
    pub const ALL: [Self; 9] = [
        Self::Matched,
        Self::Failed,
        Self::Lacking,
        Self::Unheard,
        Self::Away,
        Self::CutOff,
        Self::SwitchedOff,
        Self::Dormant,
        Self::Withheld,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Matched => "matched",
            Self::Failed => "failed",
            Self::Lacking => "lacking",
            Self::Unheard => "unheard",
            Self::Away => "away",
            Self::CutOff => "cut_off",
            Self::SwitchedOff => "switched_off",
            Self::Dormant => "dormant",
            Self::Withheld => "withheld",
        }
    }
}

impl HostLists {
    pub fn from_evidence(json: &[u8]) -> Result<Self, Rejection> {
        AnyEvidence::from_json(json).map(Self)
    }

    /// The states whose lists, taken together, hold each host in this evidence exactly once.
    pub fn states(&self) -> &'static [HostState] {
        use HostState::*;
        match &self.0 {
            AnyEvidence::Old(it) if !it.is_census() => &[Matched, Withheld, Unheard],
            AnyEvidence::Old(_) => &[Matched, Failed, Unheard, SwitchedOff],
            AnyEvidence::Present(_) => &[Matched, Failed, Unheard, SwitchedOff, Dormant],
        }
    }

    /// Whether any of these agents is among the matches. It is much cheaper than listing those.
    pub fn has_match(&self, registry: &Registry, agents: &[AgentId]) -> Result<bool, Rejection> {
        Ok(match &self.0 {
            AnyEvidence::Present(it) => {
                // A number that a lost version gave out may since have gone to another host.
                let version = it.statement.registry_version;
                let was_asked = |id: AgentId| registry.agents[id.index()].counts_in(version);
                agents.iter().any(|&id| it.statement.hosts.matched.contains(id) && was_asked(id))
            }
            AnyEvidence::Old(it) => (it.hosts(registry, HostState::Matched)?)
                .is_some_and(|list| list.agents.iter().any(|id| agents.contains(id))),
        })
    }

    /// See [`Statement::grouped`].
    pub fn grouped(&self, registry: &Registry) -> Result<Option<GroupedHosts>, Rejection> {
        let AnyEvidence::Present(evidence) = &self.0 else { return Ok(None) };
        evidence.statement.grouped(registry)
    }

    /// Finds a match's value, if the question has groups. Before version 5, only a witness has one.
    pub fn values(&self, registry: &Registry) -> Result<Option<ValueOf>, Rejection> {
        if let Some(grouped) = self.grouped(registry)? {
            return Ok(Some(Arc::new(move |agent| grouped.value_of(agent))));
        }
        let AnyEvidence::Present(evidence) = &self.0 else { return Ok(None) };
        let signed: HashMap<_, _> =
            evidence.statement.matches().filter_map(|it| Some((it.agent, it.value?))).collect();
        let value_of: ValueOf = Arc::new(move |agent| Some(signed.get(&agent)?.shown()));
        Ok(evidence.statement.group_by.is_some().then_some(value_of))
    }

    /// `None` if the evidence is of an earlier version, which kept no list for `state`.
    pub fn get(
        &self,
        registry: &Registry,
        state: HostState,
    ) -> Result<Option<AgentList>, Rejection> {
        let mut list = match &self.0 {
            AnyEvidence::Old(evidence) => evidence.hosts(registry, state)?,
            AnyEvidence::Present(evidence) => Some(evidence.statement.list(registry, state)?),
        };
        if let Some(list) = &mut list {
            list.agents.sort_by_key(|agent| &registry.agents[agent.index()].host);
        }
        Ok(list)
    }
}

impl AgentList {
    /// `registry` must be the one that was passed to [`HostLists::get`].
    pub fn named(&self, registry: &Registry) -> HostList {
        let name = |agent: &AgentId| registry.agents[agent.index()].host.clone();
        HostList { hosts: self.agents.iter().map(name).collect(), sampled: self.sampled }
    }
}

impl Statement {
    fn list(&self, registry: &Registry, state: HostState) -> Result<AgentList, Rejection> {
        let (checker, hosts) = (self.checker(registry)?, &self.hosts);
        let agents = match state {
            HostState::Matched => checker.members(hosts.matched.iter()),
            HostState::Failed => checker.members(hosts.failed.iter()),
            HostState::Lacking => checker.members(hosts.lacking.iter()),
            HostState::Unheard => checker.members(hosts.silent()),
            HostState::Away => checker.members(hosts.away.iter()),
            HostState::CutOff => checker.members(hosts.cut_off.iter()),
            HostState::SwitchedOff => checker.members(hosts.switched_off.iter()),
            HostState::Dormant => checker.members(hosts.dormant.iter()),
            HostState::Withheld => checker.members(self.withheld.iter().copied()),
        }?;
        let sampled = state == HostState::Withheld && self.cutoff != Cutoff::ALL;
        let witnessed = self.witnesses.iter().map(|witness| witness.agent).collect();
        Ok(AgentList { state, agents, sampled, witnessed })
    }
}
