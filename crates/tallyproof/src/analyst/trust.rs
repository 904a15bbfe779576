//! Checking an answer's evidence and late record against the fleet key that the reader trusts.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{Bytes, FleetKeys, PublicKey, Registry};
use tallyproof_sketch::{Answer, HostLists, HostState, LateRecord};

pub const RETIRED: &str =
    "The key that signed is now retired. If it was stolen, the thief could have made this.";

#[derive(Serialize)]
pub struct Verified {
    #[serde(flatten)]
    pub answer: Answer,
    #[serde(flatten)]
    pub signer: Signer,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub late: Option<LateRecord>,
    #[serde(skip)]
    registry_version: u32,
}

#[derive(Clone, Copy, Serialize)]
pub struct Signer {
    /// The key that was trusted.
    pub fleet_key: Bytes<32>,
    #[serde(skip)]
    pub first_key: Bytes<32>,
    pub signed_by: Bytes<32>,
    pub signer_retired: bool,
}

/// Evidence of every version has this.
#[derive(Deserialize)]
struct Dated {
    registry_version: u32,
}

/// The key that the reader has `given`, if this fleet has used it. Without one, its first key.
pub fn trusted_key(keys: FleetKeys, given: Option<Bytes<32>>) -> Result<Bytes<32>> {
    let (first, fleet_key) = (keys.first.0, given.unwrap_or(keys.first.0));
    ensure!(
        keys.have_used(PublicKey(fleet_key)),
        "this is the registry of another fleet, or is older than that key. Its first key is {first}"
    );
    Ok(fleet_key)
}

impl Signer {
    /// Refuses a `signer` from before the trusted key.
    pub fn check(keys: FleetKeys, signer: PublicKey, given: Option<Bytes<32>>) -> Result<Self> {
        let fleet_key = trusted_key(keys, given)?;
        // Dates prove nothing here, since whoever has a key can sign any.
        let number =
            |key| keys.rotations.iter().rposition(|it| it.key == key && it.since.is_some());
        ensure!(
            number(signer) >= number(PublicKey(fleet_key)),
            "this was signed by the retired key {}, which is older than --fleet-key. Give that key \
             if you are sure that it was never stolen",
            signer.0
        );
        let signer_retired = signer != keys.in_force().key;
        Ok(Self { fleet_key, first_key: keys.first.0, signed_by: signer.0, signer_retired })
    }
}

impl Verified {
    pub fn check(evidence: &[u8], registry: &Registry, given: Option<Bytes<32>>) -> Result<Self> {
        let answer = tallyproof_sketch::verify(evidence, registry)?;
        let Dated { registry_version } = serde_json::from_slice(evidence)?;
        let keys = registry.keys();
        let signer = Signer::check(keys, keys.in_version(registry_version).key, given)?;
        Ok(Self { answer, signer, late: None, registry_version })
    }

    /// `evidence` and `registry` are those that were checked.
    pub fn with_late(self, late: &[u8], evidence: &[u8], registry: &Registry) -> Result<Self> {
        let Self { answer: Answer { id, .. }, registry_version, .. } = self;
        let record = LateRecord::from_json(late).context("this is not a late record")?;
        ensure!(record.id == id, "this is the late record of another answer, {}", record.id);
        ensure!(record.closed, "this record was still open: download it again");
        ensure!(record.signature.is_some(), "this record has no signature");
        // Or a key that was stolen and retired could add to any later answer.
        let signer = |version| registry.keys().in_version(version).key;
        let is_by_an_earlier_key =
            |version| version < registry_version && signer(version) != signer(registry_version);
        ensure!(
            record.is_signed_by(registry)
                && !record.registry_version.is_some_and(is_by_an_earlier_key),
            "the fleet key did not sign this record, or the registry is older than the key that did"
        );
        let (lists, mut unheard) = (HostLists::from_evidence(evidence)?, HashSet::new());
        for state in [HostState::Unheard, HostState::Dormant] {
            unheard
                .extend(lists.get(registry, state)?.iter().flat_map(|it| it.named(registry).hosts));
        }
        for host in record.hosts() {
            ensure!(
                unheard.remove(host),
                "{host:?} is named twice, or was not unheard in the answer"
            );
        }
        ensure!(record.hosts().count() as u64 == record.heard, "`heard` does not fit the lists");
        Ok(Self { late: Some(record), ..self })
    }
}
