use serde::{Deserialize, Serialize};
use tallyproof_registry::{RelayId, SecretKey, Signature};

use crate::{Digest, Keys, Witness, labelled};

/// A relay's signed word that it checked these witnesses against this query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub relay: RelayId,
    pub digest: Digest,
    pub witnesses: Vec<Witness>,
    pub signature: Signature,
}

/// A report with an invalid witness. It names its own query, so an old honest report that
/// someone else replays proves nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    pub report: Report,
}

impl Report {
    /// As many as fit one datagram.
    pub const MAX_WITNESSES: usize = 14;

    pub fn sign(key: &SecretKey, relay: RelayId, digest: Digest, witnesses: Vec<Witness>) -> Self {
        let signature = key.sign(&signed_bytes(relay, &digest, &witnesses));
        Self { relay, digest, witnesses, signature }
    }

    pub fn is_signed(&self, keys: &impl Keys) -> bool {
        let signed = signed_bytes(self.relay, &self.digest, &self.witnesses);
        self.witnesses.len() <= Self::MAX_WITNESSES
            && keys.relay_key(self.relay).is_some_and(|key| key.verify(&signed, &self.signature))
    }
}

fn signed_bytes(relay: RelayId, digest: &Digest, witnesses: &[Witness]) -> Vec<u8> {
    labelled("tallyproof report v1", &(relay, digest, witnesses))
}

impl Proof {
    pub fn relay(&self) -> RelayId {
        self.report.relay
    }

    pub fn holds(&self, keys: &impl Keys) -> bool {
        let Report { digest, witnesses, .. } = &self.report;
        let forged = |witness: &Witness| {
            keys.agent_key(witness.agent).is_some_and(|key| !witness.is_valid(digest, &key))
        };
        self.report.is_signed(keys) && witnesses.iter().any(forged)
    }
}
