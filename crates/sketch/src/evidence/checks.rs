//! The checks that every version of evidence must pass.

use std::collections::HashSet;

use serde::{Serialize, de::DeserializeOwned};
use sha2::{Digest as _, Sha256};
use tallyproof_registry::{AgentEntry, AgentId, Registry, Signature};

use crate::{
    Answer, Cutoff, Digest, OpenedWitness, Opening, Proof, Query, QueryId, Rank, RankKey, Status,
    Witness, Wording, query::digest_of,
};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Rejection {
    #[error("not an evidence file ({0}); fetch it again from /v1/queries/ID/evidence")]
    Malformed(String),
    #[error("the evidence needs registry version {needed}, not {given}; fetch /v1/fleet again")]
    OldRegistry { needed: u32, given: u32 },
    #[error("the query in the evidence does not have its ID and registry version")]
    WrongQuery,
    #[error("{0} was not registered under that agent number when the question was asked")]
    UnknownHost(String),
    #[error("{0} is listed twice")]
    Repeated(String),
    #[error("{0} ranks above the cutoff, so it is not part of the sample")]
    AboveCutoff(String),
    #[error("{0} did not sign this verdict on this question and query")]
    InvalidWitness(String),
    #[error("proof {0} does not show that its relay signed an invalid witness")]
    InvalidProof(usize),
    #[error("the numbers of hosts in each state do not agree with their lists, or with the fleet")]
    WrongCoverage,
    #[error("the lists of hosts do not give {0} the verdict that it has in the sample")]
    Contradicted(String),
    #[error("{0} was heard and ranks under the cutoff, but is left out of the sample")]
    LeftOut(String),
    #[error("the saved groups are damaged, or do not fit the question and its matches")]
    WrongGroups,
    #[error("the saved groups do not give {0} the value that it signed")]
    WrongGroup(String),
    #[error("a cutoff is so low that the sample has too few hosts")]
    CutoffTooLow,
    #[error("the lists of the census do not agree with its witnesses")]
    WrongCensus,
    #[error("the evidence gives a count of {0:?} and the status {1:?}, not what it says")]
    WrongResult(Option<u64>, Status),
    #[error("the querier's signature is wrong: the evidence was altered, or is another fleet's")]
    BadSignature,
}

impl From<serde_json::Error> for Rejection {
    fn from(error: serde_json::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}

/// Checks what evidence lists against the registry, for one query.
pub struct Checker<'a> {
    registry: &'a Registry,
    version: u32,
    digest: Digest,
    wording: Wording<'a>,
    seen: HashSet<AgentId>,
}

impl<'a> Checker<'a> {
    pub fn new(
        registry: &'a Registry,
        id: QueryId,
        version: u32,
        query: &[u8],
        wording: Wording<'a>,
    ) -> Result<Self, Rejection> {
        if version > registry.version {
            return Err(Rejection::OldRegistry { needed: version, given: registry.version });
        }
        let parsed = postcard::from_bytes::<Query>(query);
        if !parsed.is_ok_and(|query| query.id == id && query.registry_version == version) {
            return Err(Rejection::WrongQuery);
        }
        Ok(Self { registry, version, digest: digest_of(query), wording, seen: HashSet::new() })
    }

    pub fn member(&self, agent: AgentId) -> Result<&'a AgentEntry, Rejection> {
        (self.registry.agents.get(agent.index()).filter(|entry| entry.counts_in(self.version)))
            .ok_or_else(|| Rejection::UnknownHost(format!("the host of agent {}", agent.0)))
    }

    pub fn members(
        &self,
        agents: impl IntoIterator<Item = AgentId>,
    ) -> Result<Vec<AgentId>, Rejection> {
        agents.into_iter().map(|agent| self.member(agent).map(|_| agent)).collect()
    }

    /// Whether the agent has been [listed](Self::listed_once).
    pub fn has_seen(&self, agent: AgentId) -> bool {
        self.seen.contains(&agent)
    }

    pub fn listed_once(&mut self, agent: AgentId) -> Result<&'a AgentEntry, Rejection> {
        let entry = self.member(agent)?;
        self.seen
            .insert(agent)
            .then_some(entry)
            .ok_or_else(|| Rejection::Repeated(entry.host.clone()))
    }

    pub fn named_once(&mut self, agent: AgentId, host: &str) -> Result<&'a AgentEntry, Rejection> {
        match self.member(agent) {
            Ok(entry) if entry.host == host => self.listed_once(agent),
            _ => Err(Rejection::UnknownHost(host.into())),
        }
    }

    pub fn in_sample(
        &self,
        agent: AgentId,
        key: &RankKey,
        cutoff: Cutoff,
    ) -> Result<(), Rejection> {
        match cutoff.covers(Rank::of(key, agent)) {
            true => Ok(()),
            false => Err(Rejection::AboveCutoff(self.member(agent)?.host.clone())),
        }
    }

    pub fn witness(&mut self, testimony: &OpenedWitness) -> Result<(), Rejection> {
        let &OpenedWitness { ref host, agent, verdict, salt, value, fingerprint, signature } =
            testimony;
        let key = self.named_once(agent, host)?.key;
        let is_sealed =
            value.iter().len() + fingerprint.iter().len() == self.wording.group_by.iter().len();
        let opening = Opening { salt, verdict, fingerprint: fingerprint.unwrap_or_default() };
        let seal = match value {
            Some(value) => opening.seal_with_value(self.wording, value),
            None => opening.seal(self.wording),
        };
        let checked = Witness { agent, seal, signature }.check(&self.digest, &key);
        checked
            .filter(|_| is_sealed)
            .map(drop)
            .ok_or_else(|| Rejection::InvalidWitness(host.clone()))
    }

    pub fn proofs(&self, proofs: &[Proof]) -> Result<(), Rejection> {
        let invalid = proofs.iter().position(|proof| !proof.holds(self.registry));
        invalid.map_or(Ok(()), |position| Err(Rejection::InvalidProof(position)))
    }
}

/// Refuses any field that the signature would not cover, so that no reader mistakes it for
/// verified.
pub fn parse_strictly<T: Serialize + DeserializeOwned>(json: &[u8]) -> Result<T, Rejection> {
    let evidence: T = serde_json::from_slice(json)?;
    if serde_json::to_value(&evidence)? != serde_json::from_slice::<serde_json::Value>(json)? {
        return Err(Rejection::Malformed("a field was added, removed or respelled".into()));
    }
    Ok(evidence)
}

pub fn signed_bytes(evidence: &impl Serialize) -> Vec<u8> {
    signed_as("tallyproof evidence v1", evidence)
}

/// What is signed has no fractions and only ASCII keys, so this hashes its canonical JSON (RFC 8785).
pub fn signed_as(domain: &str, evidence: &impl Serialize) -> Vec<u8> {
    let mut value = serde_json::to_value(evidence).expect("evidence always encodes");
    value.as_object_mut().expect("evidence is an object").remove("signature");
    value.sort_all_objects();
    [domain.as_bytes(), &Sha256::digest(value.to_string())].concat()
}

/// Accepts only the key in force at the evidence's registry `version`, so that a retired key cannot
/// sign evidence for later versions.
pub fn querier_signed(
    registry: &Registry,
    version: u32,
    evidence: &impl Serialize,
    signature: &Signature,
) -> Result<(), Rejection> {
    let is_valid =
        registry.keys().in_version(version).key.verify(&signed_bytes(evidence), signature);
    is_valid.then_some(()).ok_or(Rejection::BadSignature)
}

/// The recomputed answer, if it has the count and status that the evidence claims.
pub fn same_result(
    answer: Answer,
    count: Option<u64>,
    status: Status,
) -> Result<Answer, Rejection> {
    match (answer.count, answer.status) == (count, status) {
        true => Ok(answer),
        false => Err(Rejection::WrongResult(answer.count, answer.status)),
    }
}
