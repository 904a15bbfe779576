use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use tallyproof_registry::{AgentId, Bytes, PublicKey, Secret, SecretKey, Signature, verify_all};

use crate::Digest;

/// An agent's signature on its sealed verdict. All witnesses look alike to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Witness {
    pub agent: AgentId,
    pub seal: Bytes<16>,
    pub signature: Signature,
}

impl Witness {
    pub fn sign(key: &SecretKey, query: &Digest, agent: AgentId, seal: Bytes<16>) -> Self {
        Self { agent, seal, signature: key.sign(&Self::signed_bytes(query, agent, &seal)) }
    }

    pub fn check(self, query: &Digest, key: &PublicKey) -> Option<Checked> {
        let text = Self::signed_bytes(query, self.agent, &self.seal);
        key.verify(&text, &self.signature).then_some(Checked(self))
    }

    /// All of them, or `None` if any is invalid.
    pub fn check_all(
        witnesses: &[(Self, PublicKey)],
        query: &Digest,
        rng: &mut impl CryptoRng,
    ) -> Option<Vec<Checked>> {
        let item = |(witness, key): &(Self, PublicKey)| {
            (*key, Self::signed_bytes(query, witness.agent, &witness.seal), witness.signature)
        };
        verify_all(&witnesses.iter().map(item).collect::<Vec<_>>(), rng)
            .then(|| witnesses.iter().map(|(witness, _)| Checked(*witness)).collect())
    }

    pub fn signed_bytes(query: &Digest, agent: AgentId, seal: &Bytes<16>) -> Vec<u8> {
        [b"tallyproof witness v1".as_slice(), &query.0, &agent.0.to_be_bytes(), &seal.0].concat()
    }
}

/// A witness whose signature has been verified. Only these can enter a sketch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Checked(Witness);

impl std::ops::Deref for Checked {
    type Target = Witness;

    fn deref(&self) -> &Witness {
        &self.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    NoMatch = 0,
    Match = 1,
    /// The expression failed on this host, which therefore does not match.
    Error = 2,
}

/// What is inside a seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    pub salt: Bytes<16>,
    pub verdict: Verdict,
}

impl Opening {
    pub fn new(agent_secret: &Secret, query: &Digest, verdict: Verdict) -> Self {
        let salt = Bytes::truncated(blake3::keyed_hash(&agent_secret.0, &query.0).as_bytes());
        Self { salt, verdict }
    }

    /// Tries each verdict. `None` means that the agent sealed nonsense.
    pub fn of(
        witness: &Witness,
        agent_secret: &Secret,
        query: &Digest,
        expression: &str,
    ) -> Option<Self> {
        [Verdict::NoMatch, Verdict::Match, Verdict::Error]
            .map(|verdict| Self::new(agent_secret, query, verdict))
            .into_iter()
            .find(|opening| opening.seal(expression) == witness.seal)
    }

    /// The seal covers the expression in the clear, so that evidence shows what was asked without
    /// giving away the key that it travelled under.
    pub fn seal(&self, expression: &str) -> Bytes<16> {
        let hash = Sha256::new()
            .chain_update("tallyproof seal v1")
            .chain_update(self.salt.0)
            .chain_update([self.verdict as u8])
            .chain_update(expression);
        Bytes::truncated(&hash.finalize())
    }
}
