//! The secret halves of the fleet's keys.
//!
//! The first key is in `key_file`. Each later key is derived from the queriers' own key and a
//! random salt in the ledger. So a querier with an empty disk recovers them all, and a backup holds
//! none.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_files as files;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_registry::{PublicKey, Registry, RotationStep, Secret, SecretKey};
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, KEYS};

/// The keys in a querier's files.
pub struct KeyFiles {
    pub first_fleet_key: SecretKey,
    /// Never empty. The first key is used, and the others are also accepted, so that it can be
    /// replaced.
    pub querier_keys: Vec<SecretKey>,
}

/// The secret halves of the keys that one version of the registry accepts.
#[derive(Clone)]
pub struct Secrets {
    /// Signs whatever is made under this version.
    pub in_force: SecretKey,
    /// Oldest first.
    pub accepted: Arc<[SecretKey]>,
}

/// The ledger's row for one key.
#[derive(Serialize, Deserialize)]
pub struct Salted {
    pub salt: Secret,
    /// Whether the rotation to this key goes ahead even if many hosts fail to fetch it.
    pub force: bool,
}

impl KeyFiles {
    pub fn read(config: &QuerierConfig) -> Result<Self> {
        let first_fleet_key = files::read_key(&config.key_file)?;
        let Some(path) = &config.querier_key_file else {
            return Ok(Self { querier_keys: vec![first_fleet_key.clone()], first_fleet_key });
        };
        let text = String::from_utf8_lossy(&files::read(path)?).into_owned();
        let key = |line: &str| line.parse().map(|seed: Secret| SecretKey::from_seed(seed.0));
        let querier_keys = (text.split_whitespace().map(key).collect::<Result<Vec<_>, _>>())
            .map_err(anyhow::Error::msg)
            .with_context(|| format!("{} must have one key on each line", path.display()))?;
        ensure!(!querier_keys.is_empty(), "{} has no key", path.display());
        Ok(Self { first_fleet_key, querier_keys })
    }

    /// The secrets with which queriers authenticate to each other on ledger connections.
    pub fn peer_secrets(&self) -> Vec<[u8; 32]> {
        self.querier_keys.iter().map(|key| key.derive("tallyproof ledger peers v1").0).collect()
    }

    pub fn secrets(&self, ledger: &Ledger, registry: &Registry) -> Result<Secrets, Refusal> {
        self.secrets_from(|key| tables::get(ledger, KEYS, key), registry)
    }

    pub fn secrets_from(
        &self,
        read_row: impl Fn(&str) -> Result<Option<Salted>, Refusal>,
        registry: &Registry,
    ) -> Result<Secrets, Refusal> {
        let find = |public: PublicKey| {
            if public == self.first_fleet_key.public() {
                return Ok(self.first_fleet_key.clone());
            }
            let row = read_row(&row_key(&public))?;
            let row = row.ok_or_else(|| Refusal::unavailable("the keys have just changed"))?;
            let mut candidates = self.querier_keys.iter().map(|key| salted(key, &row.salt));
            candidates.find(|key| key.public() == public).ok_or_else(|| {
                Refusal::unavailable(
                    "the fleet's key was made from a key that `querier_key_file` lacks: \
                     copy that file from another querier",
                )
            })
        };
        let accepted = registry.keys().accepted().map(|it| find(it.key));
        let accepted = accepted.collect::<Result<_, Refusal>>()?;
        Ok(Secrets { in_force: find(registry.keys().in_force().key)?, accepted })
    }
}

impl Secrets {
    pub fn of(key: &SecretKey) -> Self {
        Self { in_force: key.clone(), accepted: [key.clone()].into() }
    }
}

/// Adds to `change` the deletion of the salt of any key that `step` leaves unused, so that the key
/// cannot be derived again.
pub fn discard_unused(change: Change, registry: &Registry, step: RotationStep) -> Change {
    let unused = match step {
        RotationStep::Stage(..) => registry.keys().under_way().map(|replaced| replaced.key),
        RotationStep::Switch(_) => None,
        RotationStep::Retire(_) => registry.keys().outgoing().map(|retired| retired.key),
    };
    unused.into_iter().fold(change, |change, key| change.delete(KEYS, &row_key(&key)))
}

pub fn salted(querier_key: &SecretKey, salt: &Secret) -> SecretKey {
    let root = querier_key.derive("tallyproof fleet keys v1");
    SecretKey::from_seed(blake3::keyed_hash(&root.0, &salt.0).into())
}

pub fn row_key(key: &PublicKey) -> String {
    key.0.to_string()
}
