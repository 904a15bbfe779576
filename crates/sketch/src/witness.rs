use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, PublicKey, SecretKey, Signature, verify_all};

use crate::{Digest, Seal};

/// An agent's signature on its sealed verdict. All witnesses look alike to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Witness {
    pub agent: AgentId,
    pub seal: Seal,
    pub signature: Signature,
}

impl Witness {
    pub fn sign(key: &SecretKey, query: &Digest, agent: AgentId, seal: Seal) -> Self {
        Self { agent, seal, signature: key.sign(&Self::signed_bytes(query, agent, &seal)) }
    }

    pub fn check(self, query: &Digest, key: &PublicKey) -> Option<Checked> {
        let text = Self::signed_bytes(query, self.agent, &self.seal);
        key.verify(&text, &self.signature).then_some(Checked(self))
    }

    /// All of them, or `None` if any is invalid.
    pub fn check_all(
        witnesses: &[(Self, Digest, PublicKey)],
        rng: &mut impl CryptoRng,
    ) -> Option<Vec<Checked>> {
        let item = |(witness, query, key): &(Self, Digest, PublicKey)| {
            (*key, Self::signed_bytes(query, witness.agent, &witness.seal), witness.signature)
        };
        verify_all(&witnesses.iter().map(item).collect::<Vec<_>>(), rng)
            .then(|| witnesses.iter().map(|(witness, ..)| Checked(*witness)).collect())
    }

    pub fn signed_bytes(query: &Digest, agent: AgentId, seal: &Seal) -> Vec<u8> {
        let (agent, seal) = (agent.0.to_be_bytes(), seal.to_bytes());
        [b"tallyproof witness v1".as_slice(), &query.0, &agent, &seal].concat()
    }
}

/// A witness whose signature has been verified. Only these are reported or put into evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Checked(Witness);

impl std::ops::Deref for Checked {
    type Target = Witness;

    fn deref(&self) -> &Witness {
        &self.0
    }
}
