//! Evidence that earlier releases saved. It is only read, and nothing else may build on it.
//! `docs/old-evidence.md` describes the formats.

mod v1;
mod v2;

use tallyproof_registry::Registry;

use super::checks::{Rejection, parse_strictly};
use super::{AgentList, HostState};
use crate::Answer;

pub struct OldEvidence(Version);

enum Version {
    V1(Box<v1::Evidence>),
    V2(Box<v2::Evidence>),
}

impl OldEvidence {
    /// `None` unless `version` is an old one. The first had no such field.
    pub fn from_json(version: Option<u64>, json: &[u8]) -> Option<Result<Self, Rejection>> {
        let parsed = match version {
            None => parse_strictly(json).map(Version::V1),
            Some(2) => parse_strictly(json).map(Version::V2),
            Some(_) => return None,
        };
        Some(parsed.map(Self))
    }

    pub fn verify(&self, registry: &Registry) -> Result<Answer, Rejection> {
        match &self.0 {
            Version::V1(evidence) => evidence.verify(registry),
            Version::V2(evidence) => evidence.verify(registry),
        }
    }

    /// Whether it lists every host, as evidence now always does.
    pub fn is_census(&self) -> bool {
        matches!(&self.0, Version::V2(evidence) if evidence.is_census())
    }

    /// `None` if it kept no list for `state`.
    pub fn hosts(
        &self,
        registry: &Registry,
        state: HostState,
    ) -> Result<Option<AgentList>, Rejection> {
        match &self.0 {
            Version::V1(evidence) => evidence.hosts(registry, state),
            Version::V2(evidence) => evidence.hosts(registry, state),
        }
    }
}
