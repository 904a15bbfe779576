//! The registry that came with the answers of a kept store.

use std::sync::Arc;

use tallyproof_registry::Registry;

use super::history;
use super::registry::{Fleet, KeptRegistry};
use crate::blocking::run_blocking;
use crate::refusal::Refusal;
use crate::tables::KEYS;

impl Fleet {
    /// If this answer came from a kept store, that store's registry, as far as it could be read.
    pub async fn kept_with(&self, answer: &str) -> Result<Option<KeptRegistry>, Refusal> {
        let Some(name) = self.ledger.kept_with(answer)? else { return Ok(None) };
        let mut cached = self.kept.lock().await;
        if let Some((_, kept)) = cached.as_ref().filter(|it| it.0 == name) {
            return Ok(kept.clone());
        }
        let (rows, file) = (self.ledger.kept_rows(name.clone()).await?, self.registry_file.clone());
        let (registry, rows) = run_blocking(move || {
            let first = std::fs::read(file).ok().and_then(|it| Registry::from_bytes(&it).ok());
            let first = first.ok_or_else(|| Refusal::unavailable("cannot read `registry_file`"))?;
            Ok::<_, Refusal>((history::of_kept(&rows, first).filter(|_| !rows.is_empty()), rows))
        })
        .await?;
        let salt =
            |key: &str| serde_json::from_slice(rows.get(&(KEYS.name().into(), key.into()))?).ok();
        let kept = registry.map(|registry| KeptRegistry {
            key: self.files.secrets_from(|key| Ok(salt(key)), &registry).ok().map(|it| it.in_force),
            registry: Arc::new(registry),
        });
        Ok(cached.insert((name, kept)).1.clone())
    }
}
