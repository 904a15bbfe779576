//! The full lists of hosts in evidence, of which an answer may show only the first few.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry};
use utoipa::ToSchema;

use super::{AnyEvidence, Rejection, Statement};
use crate::Cutoff;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    /// It signed that it matches. In a census, its receipt is enough.
    Matched,
    /// The question failed on it. Only a census lists these.
    Failed,
    /// It was asked, was not heard, and gave no notice.
    Unheard,
    /// It had given notice that it was off. Only a census lists these.
    SwitchedOff,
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
    pub const ALL: [Self; 5] =
        [Self::Matched, Self::Failed, Self::Unheard, Self::SwitchedOff, Self::Withheld];

    pub fn name(self) -> &'static str {
        match self {
            Self::Matched => "matched",
            Self::Failed => "failed",
            Self::Unheard => "unheard",
            Self::SwitchedOff => "switched_off",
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
            AnyEvidence::V2(it) if it.statement.census.is_some() => {
                &[Matched, Failed, Unheard, SwitchedOff]
            }
            _ => &[Matched, Withheld, Unheard],
        }
    }

    /// `None` if only a census has a list for `state`, and this evidence is not from a census.
    pub fn get(
        &self,
        registry: &Registry,
        state: HostState,
    ) -> Result<Option<AgentList>, Rejection> {
        let mut list = match &self.0 {
            AnyEvidence::V1(evidence) => evidence.hosts(registry, state)?,
            AnyEvidence::V2(evidence) => evidence.statement.hosts(registry, state)?,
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
    fn hosts(&self, registry: &Registry, state: HostState) -> Result<Option<AgentList>, Rejection> {
        let (checker, is_sample) = (self.checker(registry)?, self.cutoff != Cutoff::ALL);
        let (agents, sampled): (Box<dyn Iterator<Item = _>>, _) = match (state, &self.census) {
            (HostState::Matched, None) => (Box::new(self.matches().map(|it| it.agent)), is_sample),
            (HostState::Withheld, _) => (Box::new(self.withheld.iter().copied()), is_sample),
            (HostState::Unheard, _) => (Box::new(self.unheard.iter()), false),
            (HostState::Matched, Some(census)) => (Box::new(census.matched.iter()), false),
            (HostState::Failed, Some(census)) => (Box::new(census.failed.iter()), false),
            (HostState::SwitchedOff, Some(census)) => (Box::new(census.switched_off.iter()), false),
            (HostState::Failed | HostState::SwitchedOff, None) => return Ok(None),
        };
        let agents = agents.map(|it| checker.member(it).map(|_| it)).collect::<Result<_, _>>()?;
        let witnessed = self.witnesses.iter().map(|witness| witness.agent).collect();
        Ok(Some(AgentList { state, agents, sampled, witnessed }))
    }
}
