use serde::{Deserialize, Serialize};
use tallyproof_registry::{PublicKey, Registry, RelayId, SecretKey, Signature};

use crate::{Digest, Witness};

/// Witnesses that a relay passes up, under its own signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    pub relay: RelayId,
    pub witnesses: Vec<Witness>,
    pub signature: Signature,
}

impl Report {
    pub fn sign(key: &SecretKey, query: &Digest, relay: RelayId, witnesses: Vec<Witness>) -> Self {
        Self { signature: key.sign(&signed_bytes(query, relay, &witnesses)), relay, witnesses }
    }

    pub fn is_signed_by(&self, key: &PublicKey, query: &Digest) -> bool {
        key.verify(&signed_bytes(query, self.relay, &self.witnesses), &self.signature)
    }
}

fn signed_bytes(query: &Digest, relay: RelayId, witnesses: &[Witness]) -> Vec<u8> {
    let mut bytes = [b"tallyproof report v1".as_slice(), &query.0, &relay.0.to_be_bytes()].concat();
    for witness in witnesses {
        bytes.extend(witness.agent.0.to_be_bytes());
        bytes.extend(witness.seal.0);
        bytes.extend(witness.signature.0);
    }
    bytes
}

/// A relay's signature on a witness that is not valid for the query that it was reported for.
///
/// An honest relay never makes one. It signs only what it has verified, the digest is part of
/// what it signs, and an agent's key is the same in every version of the registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    pub query_digest: Digest,
    pub report: Report,
}

impl Proof {
    pub fn relay(&self) -> RelayId {
        self.report.relay
    }

    /// An agent that `registry` does not know proves nothing: it may have enrolled since.
    pub fn holds(&self, registry: &Registry) -> bool {
        let Self { query_digest, report } = self;
        let is_forged = |witness: &Witness| {
            let agent = registry.agents.get(witness.agent.index());
            agent.is_some_and(|agent| witness.check(query_digest, &agent.key).is_none())
        };
        let relay = registry.relays.get(report.relay.index());
        relay.is_some_and(|relay| report.is_signed_by(&relay.key, query_digest))
            && report.witnesses.iter().any(is_forged)
    }
}
