//! The registry, as this querier knows it.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use tallyproof_ledger::Revision;
use tallyproof_registry::{AgentId, Atlas, Registry, SecretKey};
use tokio::sync::watch;

use super::aside;

/// A relay that is more versions behind than this is sent its whole chart.
const ATLASES_KEPT: usize = 16;

pub struct Fleet {
    pub key: SecretKey,
    newest: watch::Sender<Edition>,
    /// The version that queries name, which lags while relays fetch the newest. It is `None`
    /// until this querier has caught up.
    in_force: watch::Sender<Option<u32>>,
    hosts: Mutex<HostIndex>,
    /// The signed document and its version. It is large and rarely wanted, so it is made on demand.
    document: tokio::sync::Mutex<Option<(u32, Bytes)>>,
}

/// A version of the registry, and what is worked out from it once.
#[derive(Clone)]
pub struct Edition {
    pub registry: Arc<Registry>,
    pub registered: u32,
    /// Newest first.
    pub atlases: VecDeque<Arc<Atlas>>,
    pub arrived: Instant,
    /// How much of the ledger's table of amendments it reflects.
    pub revision: Revision,
}

/// Filled only when first needed. Agents are only ever appended, so it never goes stale.
#[derive(Default)]
struct HostIndex {
    indexed: usize,
    agents: HashMap<String, Vec<AgentId>>,
}

impl Fleet {
    pub fn new(key: SecretKey, registry: Arc<Registry>) -> Self {
        let newest = watch::Sender::new(Edition::new(registry, VecDeque::new()));
        let (in_force, hosts, document) = Default::default();
        Self { key, newest, in_force, hosts, document }
    }

    pub fn registry(&self) -> Arc<Registry> {
        self.newest.borrow().registry.clone()
    }

    pub fn newest(&self) -> Edition {
        self.newest.borrow().clone()
    }

    pub fn set_newest(&self, edition: Edition) {
        self.newest.send_replace(edition);
    }

    /// Waits for the registry to reflect the ledger up to `revision`.
    pub async fn reflecting(&self, revision: Revision) -> Arc<Registry> {
        self.newest.subscribe().wait_for(|edition| edition.revision >= revision).await.ok();
        self.registry()
    }

    pub fn in_force(&self) -> Option<u32> {
        *self.in_force.borrow()
    }

    pub fn set_in_force(&self, version: u32) {
        self.in_force.send_replace(Some(version));
    }

    /// Resolves once this querier has caught up since it started.
    pub async fn settled(&self) {
        self.in_force.subscribe().wait_for(Option::is_some).await.ok();
    }

    /// Every agent that has enrolled as `host`, oldest first. Only the last can still count.
    pub fn agents_named(&self, registry: &Registry, host: &str) -> Vec<AgentId> {
        let mut index = self.hosts.lock().expect("nothing panics while holding the index");
        for (at, agent) in registry.agents.iter().enumerate().skip(index.indexed) {
            let named = index.agents.entry(agent.host.clone());
            named.or_insert_with(|| Vec::with_capacity(1)).push(AgentId(at as u32));
            index.indexed = at + 1;
        }
        let named = index.agents.get(host).into_iter().flatten().copied();
        named.filter(|agent| agent.index() < registry.agents.len()).collect()
    }

    pub async fn document(&self) -> Bytes {
        let mut document = self.document.lock().await;
        let (registry, key) = (self.registry(), self.key.clone());
        if let Some((_, json)) = document.as_ref().filter(|(made, _)| *made == registry.version) {
            return json.clone();
        }
        let rendered = aside(move || (registry.version, registry.to_signed_json(&key).into()));
        document.insert(rendered.await).1.clone()
    }
}

impl Edition {
    pub fn new(registry: Arc<Registry>, mut atlases: VecDeque<Arc<Atlas>>) -> Self {
        atlases.push_front(Arc::new(Atlas::new(&registry)));
        atlases.truncate(ATLASES_KEPT);
        let registered = registry.registered_in(registry.version);
        Self { registry, registered, atlases, arrived: Instant::now(), revision: 0 }
    }
}
