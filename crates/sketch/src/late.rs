//! The late record: the verdicts that came for an answer after it. The doc comments on its fields
//! are published in the OpenAPI document.

use serde::{Deserialize, Serialize};
use tallyproof_registry::{Registry, SecretKey, Signature};
use utoipa::ToSchema;

use crate::evidence::{parse_strictly, signed_as};
use crate::{QueryId, Rejection};

/// The hosts that an answer lists as unheard, and whose verdict on that very query came after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LateRecord {
    /// The answer's ID.
    #[schema(value_type = String)]
    pub id: QueryId,
    /// An open record names no host yet. A closed one never changes.
    pub closed: bool,
    /// Whether a querier listened for every unheard host, until it came or the time was up.
    pub complete: bool,
    /// Why a closed record is not complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// How many hosts the three lists name together.
    pub heard: u64,
    /// Each list is in order of name.
    pub matched: Vec<String>,
    pub failed: Vec<String>,
    pub not_matched: Vec<String>,
    /// The version of the registry whose fleet key signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registry_version: Option<u32>,
    /// Every closed record has one, unless its answer is from a release that kept no late records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub signature: Option<Signature>,
}

impl LateRecord {
    /// Rejects whatever the signature would not cover.
    pub fn from_json(json: &[u8]) -> Result<Self, Rejection> {
        parse_strictly(json)
    }

    pub fn open(id: QueryId) -> Self {
        Self { id, ..Self::default() }
    }

    /// Names no host. It is complete unless there is a `reason`.
    pub fn closed(id: QueryId, reason: Option<&str>) -> Self {
        let (complete, reason) = (reason.is_none(), reason.map(Into::into));
        Self { closed: true, complete, reason, ..Self::open(id) }
    }

    /// `key` must be the fleet key that is in force in that version.
    pub fn signed(mut self, registry_version: u32, key: &SecretKey) -> Self {
        self.registry_version = Some(registry_version);
        Self { signature: Some(key.sign(&self.message())), ..self }
    }

    pub fn is_signed_by(&self, registry: &Registry) -> bool {
        self.registry_version.zip(self.signature).is_some_and(|(version, signature)| {
            registry.keys().in_version(version).key.verify(&self.message(), &signature)
        })
    }

    pub fn hosts(&self) -> impl Iterator<Item = &String> {
        self.matched.iter().chain(&self.failed).chain(&self.not_matched)
    }

    fn message(&self) -> Vec<u8> {
        signed_as("tallyproof late v1", self)
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest as _, Sha256};
    use tallyproof_registry::{Bytes, Settings};

    use super::*;

    #[test]
    fn the_signature_covers_the_documented_bytes_and_every_field() {
        let key = SecretKey::from_seed([1; 32]);
        let registry = Registry::new(key.public(), Settings::default());
        let closed = LateRecord::closed(Bytes([0xab; 16]), None);
        let record = LateRecord { heard: 1, matched: vec!["é\"".into()], ..closed }.signed(7, &key);
        let canonical = format!(
            r#"{{"closed":true,"complete":true,"failed":[],"heard":1,"id":"{}","matched":["é\""],"not_matched":[],"registry_version":7}}"#,
            "ab".repeat(16)
        );
        let message = [b"tallyproof late v1", &Sha256::digest(canonical)[..]].concat();
        assert!(key.public().verify(&message, &record.signature.unwrap()));
        assert!(record.is_signed_by(&registry));

        let changes: [fn(&mut LateRecord); 7] = [
            |it| it.id.0[0] ^= 1,
            |it| it.complete = false,
            |it| it.heard = 0,
            |it| it.not_matched = std::mem::take(&mut it.matched),
            |it| it.registry_version = Some(8),
            |it| it.signature = None,
            |it| *it = it.clone().signed(7, &SecretKey::from_seed([2; 32])),
        ];
        for change in changes {
            let mut changed = record.clone();
            change(&mut changed);
            assert!(!changed.is_signed_by(&registry), "{changed:?}");
        }
    }
}
