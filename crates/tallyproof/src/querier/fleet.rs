//! The registry, as this querier knows it.

use std::sync::Arc;

use bytes::Bytes;
use tallyproof_registry::{Registry, SecretKey};
use tokio::sync::Mutex;

pub struct Fleet {
    key: SecretKey,
    registry: Arc<Registry>,
    /// The signed document and its version. It is large and rarely wanted, so it is made on demand.
    document: Mutex<Option<(u32, Bytes)>>,
}

impl Fleet {
    pub fn new(key: SecretKey, registry: Arc<Registry>) -> Self {
        Self { key, registry, document: Mutex::new(None) }
    }

    pub fn registry(&self) -> Arc<Registry> {
        self.registry.clone()
    }

    pub async fn document(&self) -> Bytes {
        let mut document = self.document.lock().await;
        let (registry, key) = (self.registry(), self.key.clone());
        if let Some((_, json)) = document.as_ref().filter(|(made, _)| *made == registry.version) {
            return json.clone();
        }
        let render = move || (registry.version, Bytes::from(registry.to_signed_json(&key)));
        let rendered = tokio::task::spawn_blocking(render).await.expect("rendering cannot panic");
        document.insert(rendered).1.clone()
    }
}
