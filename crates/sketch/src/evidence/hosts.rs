//! The full lists of hosts in evidence, of which an answer may show only the first few.

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry};
use utoipa::ToSchema;

use super::{AnyEvidence, Rejection, Statement, sorted};
use crate::Cutoff;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    /// It signed that it matches.
    Matched,
    /// It was asked, was not heard, and gave no notice.
    Unheard,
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

impl HostList {
    /// Reads evidence of any version. It checks no signature: see [`verify`](super::verify).
    pub fn from_evidence(
        json: &[u8],
        registry: &Registry,
        state: HostState,
    ) -> Result<Self, Rejection> {
        match AnyEvidence::from_json(json)? {
            AnyEvidence::V1(evidence) => Ok(evidence.hosts(state)),
            AnyEvidence::V2(evidence) => evidence.statement.hosts(registry, state),
        }
    }
}

impl Statement {
    fn hosts(&self, registry: &Registry, state: HostState) -> Result<HostList, Rejection> {
        let checker = self.checker(registry)?;
        let name = |agent: AgentId| checker.member(agent).map(|entry| entry.host.clone());
        let hosts: Result<Vec<_>, _> = match state {
            HostState::Matched => self.matches().map(|witness| name(witness.agent)).collect(),
            HostState::Unheard => self.unheard.iter().map(name).collect(),
            HostState::Withheld => self.withheld.iter().copied().map(name).collect(),
        };
        let sampled = state != HostState::Unheard && self.cutoff != Cutoff::ALL;
        Ok(HostList { hosts: sorted(hosts?.into_iter()), sampled })
    }
}
