//! The registry that came with the answers of a kept store.

use std::sync::Arc;

use tallyproof_registry::Registry;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::KEYS;

use super::history;
use super::registry::{Fleet, KeptRegistry};

impl Fleet {
    /// A registry that has every host of this saved answer. The ledger has the answer's version, but
    /// this querier may still be loading it.
    pub async fn registry_for(&self, answer: &str) -> Result<Arc<Registry>, Refusal> {
        Ok(self.kept_with(answer).await?.map_or(self.current().await, |it| it.registry))
    }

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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tallyproof_ledger::Change;
    use tallyproof_registry::SecretKey;
    use tallyproof_serving::testing::lone_ledger;
    use tallyproof_tables::AMENDMENTS;

    use super::*;
    use crate::keys::KeyFiles;
    use crate::registry::LoadedRegistry;

    #[tokio::test]
    async fn the_lists_of_an_answer_wait_for_a_registry_that_is_still_being_loaded() {
        let directory = tempfile::tempdir().unwrap();
        let ledger = lone_ledger(directory.path(), Change::new().put(AMENDMENTS, "2", "")).await;
        let revision = *ledger.watch(AMENDMENTS).wait_for(|&it| it > 0).await.unwrap();
        let key = SecretKey::from_seed([1; 32]);
        let [old, new] = [(); 2].map(|()| Arc::new(Registry::new(key.public(), <_>::default())));
        let files = KeyFiles { querier_keys: vec![key.clone()], first_fleet_key: key };
        let fleet = Fleet::new(ledger, files, old, <_>::default());

        let mut reading = Box::pin(fleet.registry_for("answer"));
        assert!((&mut reading).now_or_never().is_none(), "it took the old registry");
        fleet.set_newest(LoadedRegistry { registry: new.clone(), revision, ..fleet.newest() });
        assert!(reading.await.is_ok_and(|it| Arc::ptr_eq(&it, &new)));
    }
}
