use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Chart, PublicKey, Registry, RelayId, SecretKey, Signature};

use crate::{Digest, QueryId, labelled};

/// An agent's signed verdict on one query. It is only a claim until a sketch has admitted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Witness {
    pub agent: AgentId,
    pub verdict: Verdict,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Match,
    NoMatch,
    /// The expression failed on this host, which counts as no match.
    Error,
}

impl Witness {
    pub fn sign(key: &SecretKey, digest: &Digest, agent: AgentId, verdict: Verdict) -> Self {
        Self { agent, verdict, signature: key.sign(&signed_bytes(digest, agent, verdict)) }
    }

    pub fn is_valid(&self, digest: &Digest, key: &PublicKey) -> bool {
        key.verify(&self.signed_bytes(digest), &self.signature)
    }

    pub(crate) fn signed_bytes(&self, digest: &Digest) -> Vec<u8> {
        signed_bytes(digest, self.agent, self.verdict)
    }
}

fn signed_bytes(digest: &Digest, agent: AgentId, verdict: Verdict) -> Vec<u8> {
    labelled("tallyproof witness v1", &(digest, agent, verdict))
}

/// An agent's place in one query's order. It does not depend on the signature, which the agent
/// could vary until it liked the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(u64);

impl Rank {
    pub fn of(query: &QueryId, agent: AgentId) -> Self {
        let hash = blake3::Hasher::new().update(&query.0).update(&agent.0.to_be_bytes()).finalize();
        Self(u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }

    /// The share of all agents that are expected to rank lower.
    pub fn share(self) -> f64 {
        self.0 as f64 / 2f64.powi(64)
    }
}

/// Where signers' keys are looked up. A signer that is not found is ignored and never blamed on
/// anyone, since the sender may simply have another version of the registry.
pub trait Keys {
    fn agent_key(&self, agent: AgentId) -> Option<PublicKey>;
    fn relay_key(&self, relay: RelayId) -> Option<PublicKey>;
}

impl Keys for Chart {
    fn agent_key(&self, agent: AgentId) -> Option<PublicKey> {
        Chart::agent_key(self, agent)
    }

    fn relay_key(&self, relay: RelayId) -> Option<PublicKey> {
        Chart::relay_key(self, relay)
    }
}

/// The registry as it stood at one version.
impl Keys for (&Registry, u32) {
    fn agent_key(&self, agent: AgentId) -> Option<PublicKey> {
        let &(registry, version) = self;
        registry.agents.get(agent.index()).filter(|it| it.counts_in(version)).map(|it| it.key)
    }

    fn relay_key(&self, relay: RelayId) -> Option<PublicKey> {
        self.0.relays.get(relay.index()).map(|relay| relay.key)
    }
}
