use serde::{Deserialize, Serialize};
use tallyproof_registry::{Bytes, PublicKey, SecretKey, Signature};

use crate::{QueryId, labelled};

/// A hash of a whole query. Witnesses sign it, which makes them worthless for any other.
pub type Digest = Bytes<32>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    pub id: QueryId,
    #[serde(rename = "where")]
    pub expression: String,
    pub asked_unix_ms: u64,
    /// Signed, so that no relay can shorten the time that the relays below it take.
    pub budget_ms: u32,
    pub registry_version: u32,
    pub tolerated_offline: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedQuery {
    pub query: Query,
    pub signature: Signature,
}

impl Query {
    pub fn digest(&self) -> Digest {
        Bytes(blake3::hash(&self.signed_bytes()).into())
    }

    pub fn sign(self, fleet: &SecretKey) -> SignedQuery {
        SignedQuery { signature: fleet.sign(&self.signed_bytes()), query: self }
    }

    fn signed_bytes(&self) -> Vec<u8> {
        labelled("tallyproof query v1", self)
    }
}

impl SignedQuery {
    pub fn is_from(&self, fleet: &PublicKey) -> bool {
        fleet.verify(&self.query.signed_bytes(), &self.signature)
    }
}
