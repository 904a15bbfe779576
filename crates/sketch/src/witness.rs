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

    /// Each one that is valid. They are checked together, and singly only if that fails.
    pub fn check_each(
        witnesses: &[(Self, Digest, PublicKey)],
        rng: &mut impl CryptoRng,
    ) -> Vec<Option<Checked>> {
        match Self::check_all(witnesses, rng) {
            Some(all) => all.into_iter().map(Some).collect(),
            None => witnesses.iter().map(|(it, query, key)| it.check(query, key)).collect(),
        }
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

#[cfg(test)]
mod tests {
    use tallyproof_registry::{Bytes, SecretKey};

    use super::*;
    use crate::{Opening, Verdict};

    #[test]
    fn a_false_witness_costs_no_other_that_is_checked_with_it() {
        let (key, query) = (SecretKey::from_seed([1; 32]), Bytes([2; 32]));
        let seal = Opening::new(&Bytes([3; 32]), &query, Verdict::Match).seal("true");
        let mut all = [0, 1, 2].map(AgentId).map(|agent| {
            let signature = key.sign(&Witness::signed_bytes(&query, agent, &seal));
            (Witness { agent, seal, signature }, query, key.public())
        });
        let valid = |all: &[_]| {
            let checked = Witness::check_each(all, &mut rand::rng());
            Vec::from_iter(checked.iter().map(|it| it.map(|it| it.agent.0)))
        };
        assert_eq!(valid(&all), [Some(0), Some(1), Some(2)]);
        all[1].0.signature = all[0].0.signature;
        assert_eq!(valid(&all), [Some(0), None, Some(2)]);
    }
}
