use std::iter;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, PublicKey, Registry, RelayId, SecretKey, Signature};

use crate::{Digest, Witness};

/// The query of each witness of a report, by its position in the sweep or by its digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerWitness<T> {
    pub first: T,
    /// Those of the next witnesses. The last query that is given stands for all the rest.
    pub later: Vec<T>,
}

impl<T: Copy + PartialEq> PerWitness<T> {
    /// The shortest form of these queries. `None` if there are none.
    pub fn new(queries: impl IntoIterator<Item = T>) -> Option<Self> {
        let mut all = Vec::from_iter(queries);
        while matches!(all[..], [.., before, last] if before == last) {
            all.pop();
        }
        let (&first, later) = all.split_first()?;
        Some(Self { first, later: later.to_vec() })
    }

    /// Never ends.
    pub fn iter(&self) -> impl Iterator<Item = T> {
        let last = *self.later.last().unwrap_or(&self.first);
        iter::once(self.first).chain(self.later.iter().copied()).chain(iter::repeat(last))
    }

    pub fn try_map<U>(&self, map: impl Fn(T) -> Option<U>) -> Option<PerWitness<U>> {
        let later = self.later.iter().map(|&it| map(it)).collect::<Option<_>>()?;
        Some(PerWitness { first: map(self.first)?, later })
    }
}

impl<T> From<T> for PerWitness<T> {
    fn from(only: T) -> Self {
        Self { first: only, later: Vec::new() }
    }
}

/// Witnesses that a relay passes up, under one signature of its own. They may be of several queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    pub relay: RelayId,
    pub witnesses: Vec<Witness>,
    pub signature: Signature,
}

impl Report {
    /// `agent_key` gives the keys that the relay checked the witnesses against, and the signature
    /// covers those keys. Returns `None` if a key is unknown.
    pub fn sign(
        key: &SecretKey,
        query: &PerWitness<Digest>,
        relay: RelayId,
        witnesses: Vec<Witness>,
        agent_key: impl Fn(AgentId) -> Option<PublicKey>,
    ) -> Option<Self> {
        let unsigned = Self { relay, witnesses, signature: Signature::default() };
        Some(Self { signature: key.sign(&unsigned.signed_bytes(query, agent_key)?), ..unsigned })
    }

    /// Also false if the relay used another key for one of the agents, which can happen after the
    /// registry is restored from a backup.
    pub fn is_signed_by(
        &self,
        key: &PublicKey,
        query: &PerWitness<Digest>,
        agent_key: impl Fn(AgentId) -> Option<PublicKey>,
    ) -> bool {
        self.signed_bytes(query, agent_key).is_some_and(|text| key.verify(&text, &self.signature))
    }

    pub fn signed_bytes(
        &self,
        query: &PerWitness<Digest>,
        agent_key: impl Fn(AgentId) -> Option<PublicKey>,
    ) -> Option<Vec<u8>> {
        let mut bytes = self.bytes_without_keys(&heading(query)?);
        for witness in &self.witnesses {
            bytes.extend(agent_key(witness.agent)?.0.0);
        }
        Some(bytes)
    }

    fn bytes_without_keys(&self, heading: &[u8]) -> Vec<u8> {
        let mut bytes = [heading, &self.relay.0.to_be_bytes()].concat();
        for witness in &self.witnesses {
            bytes.extend(witness.agent.0.to_be_bytes());
            bytes.extend(witness.seal.to_bytes());
            bytes.extend(witness.signature.0);
        }
        bytes
    }
}

/// What a relay's signed bytes begin with. `None` if there are too many queries to count in a byte.
fn heading(query: &PerWitness<Digest>) -> Option<Vec<u8>> {
    let mut bytes = match u8::try_from(query.later.len()).ok()? {
        0 => b"tallyproof report v2".to_vec(),
        later => [b"tallyproof report v3".as_slice(), &[later]].concat(),
    };
    bytes.extend(query.iter().take(1 + query.later.len()).flat_map(|it| it.0));
    Some(bytes)
}

/// A relay's signature on a witness that is not valid for the query that it was reported for.
///
/// An honest relay never produces a proof. It signs only witnesses that it has verified, and its
/// signature covers the queries' digests and the agents' keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    pub query_digest: Digest,
    /// See [`PerWitness::later`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_digests: Vec<Digest>,
    pub report: Report,
}

impl Proof {
    pub fn new(query: PerWitness<Digest>, report: Report) -> Self {
        Self { query_digest: query.first, later_digests: query.later, report }
    }

    pub fn relay(&self) -> RelayId {
        self.report.relay
    }

    /// Whether the proof convicts its relay. A witness of an agent that `registry` does not know
    /// proves nothing, because the agent may have enrolled in a later version.
    pub fn holds(&self, registry: &Registry) -> bool {
        let report = &self.report;
        let query = PerWitness { first: self.query_digest, later: self.later_digests.clone() };
        let agent_key = |agent| registry.agent_key(agent);
        let is_forged = |(digest, witness): (Digest, &Witness)| {
            agent_key(witness.agent).is_some_and(|key| witness.check(&digest, &key).is_none())
        };
        // Reports of the first release did not cover the agents' keys. Such proofs remain valid.
        let first_release =
            report.bytes_without_keys(&[b"tallyproof report v1", &query.first.0[..]].concat());
        let is_signed = registry.relays.get(report.relay.index()).is_some_and(|relay| {
            report.is_signed_by(&relay.key, &query, agent_key)
                || (query.later.is_empty() && relay.key.verify(&first_release, &report.signature))
        });
        is_signed && query.iter().zip(&report.witnesses).any(is_forged)
    }
}
