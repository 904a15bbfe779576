//! The registry, as this querier knows it.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{BuildHasher, Hash, RandomState};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::Deserialize;
use tallyproof_api::identity::{CheckIn, Identity};
use tallyproof_ledger::{Ledger, Revision, Scan};
use tallyproof_registry::{AgentId, PublicKey, Registry, SecretKey, StoreId, TopologyIndex};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, AMENDMENTS, PENDING, REPEATED};
use tokio::sync::watch;

use super::keys::{KeyFiles, Secrets};

/// A relay that is more versions behind than this is sent its whole relay view.
const TOPOLOGY_INDEXES_KEPT: usize = 16;

/// The rate at which all relays together poll for a new relay view.
const VIEW_CHECKS_PER_S: u32 = 3;
const LOOK_AT_MOST_EVERY_S: u32 = 30;

const JUST_STARTING: Duration = Duration::from_millis(500);

pub struct Fleet {
    pub(super) ledger: Ledger,
    /// To sign anything, use [`LoadedRegistry::secrets`], which follow rotations.
    pub files: KeyFiles,
    newest: watch::Sender<LoadedRegistry>,
    /// The version that queries name, which lags while relays fetch the newest. It is `None`
    /// until this querier has caught up.
    in_force: watch::Sender<Option<Arc<Registry>>>,
    /// See [`super::restore::roll_call`].
    has_called_roll: watch::Sender<bool>,
    hosts: Mutex<HostIndex>,
    /// The last change that was repeated from a damaged store, and a version that has all it asked for.
    repeated: Mutex<(Revision, u32)>,
    /// The signed document and its version. It is large and rarely wanted, so it is made on demand.
    document: tokio::sync::Mutex<Option<(u32, Bytes)>>,
    pub(super) registry_file: PathBuf,
    /// The last that was wanted, with the name of its rows.
    pub(super) kept: tokio::sync::Mutex<Option<(String, Option<KeptRegistry>)>>,
}

/// The registry of a kept store, in which hosts may have other numbers than they have now.
#[derive(Clone)]
pub struct KeptRegistry {
    pub registry: Arc<Registry>,
    /// The key that was in force, if it can still be derived.
    pub key: Option<SecretKey>,
}

/// A version of the registry, and what is worked out from it once.
#[derive(Clone)]
pub struct LoadedRegistry {
    pub registry: Arc<Registry>,
    pub secrets: Secrets,
    pub registered: u32,
    /// Newest first.
    pub topology_indexes: VecDeque<Arc<TopologyIndex>>,
    pub arrived: Instant,
    /// The revision of the ledger's amendments table that this registry includes.
    pub revision: Revision,
}

/// What an amendment and the head of a snapshot both say. The last row of their table is the newest.
#[derive(Deserialize)]
pub struct Numbered {
    pub version: u32,
}

/// Finds agents by host name or key. It never goes stale, because agents are only appended.
#[derive(Default)]
struct HostIndex {
    indexed: usize,
    names: ByHash,
    keys: ByHash,
}

/// Holds no copy of a name or key, so that millions of agents take it a fraction of a second.
#[derive(Default)]
struct ByHash {
    hasher: RandomState,
    agents: BTreeSet<(u32, AgentId)>,
}

impl ByHash {
    /// `values` are those of the agents from `first` on.
    fn add(&mut self, first: usize, values: impl ExactSizeIterator<Item: Hash>) {
        let is_most = values.len() > self.agents.len();
        let entries = values.map(|it| self.hasher.hash_one(it) as u32);
        let entries = entries.zip((first as u32..).map(AgentId));
        match is_most {
            true => self.agents.append(&mut entries.collect()),
            false => self.agents.extend(entries),
        }
    }

    /// The agents of `registry` that may have this value, oldest first.
    fn candidates(
        &self,
        registry: &Registry,
        value: impl Hash,
    ) -> impl DoubleEndedIterator<Item = AgentId> {
        let (hash, end) = (self.hasher.hash_one(value) as u32, registry.agents.len() as u32);
        self.agents.range((hash, AgentId(0))..(hash, AgentId(end))).map(|&(_, id)| id)
    }
}

impl Fleet {
    pub fn new(
        ledger: Ledger,
        files: KeyFiles,
        registry: Arc<Registry>,
        registry_file: PathBuf,
    ) -> Self {
        let secrets = Secrets::of(&files.first_fleet_key);
        let newest = watch::Sender::new(LoadedRegistry::new(registry, secrets, VecDeque::new()));
        let (in_force, has_called_roll, hosts, repeated, document, kept) = Default::default();
        Self {
            ledger,
            files,
            newest,
            in_force,
            has_called_roll,
            hosts,
            repeated,
            document,
            registry_file,
            kept,
        }
    }

    pub fn registry(&self) -> Arc<Registry> {
        self.newest.borrow().registry.clone()
    }

    pub fn newest(&self) -> LoadedRegistry {
        self.newest.borrow().clone()
    }

    pub fn set_newest(&self, loaded: LoadedRegistry) {
        self.newest.send_replace(loaded);
    }

    /// The registry with every amendment that this querier's ledger has.
    pub async fn current(&self) -> Arc<Registry> {
        let revision = *self.ledger.watch(AMENDMENTS).borrow();
        self.newest.subscribe().wait_for(|loaded| loaded.revision >= revision).await.ok();
        self.registry()
    }

    pub fn in_force(&self) -> Option<u32> {
        self.in_force.borrow().as_ref().map(|registry| registry.version)
    }

    pub fn registry_in_force(&self) -> Option<Arc<Registry>> {
        self.in_force.borrow().clone()
    }

    pub fn set_in_force(&self, registry: Arc<Registry>) {
        self.in_force.send_replace(Some(registry));
    }

    pub async fn await_in_force(&self, version: u32) {
        let has_it =
            |it: &Option<Arc<Registry>>| it.as_ref().is_some_and(|it| it.version >= version);
        self.in_force.subscribe().wait_for(has_it).await.ok();
    }

    /// Resolves once this querier has caught up since it started.
    pub async fn settled(&self) {
        self.in_force.subscribe().wait_for(Option::is_some).await.ok();
    }

    /// Waits a moment for this querier to catch up after starting, and refuses while it
    /// catches up after a disk fault. Until then it may still accept a revoked token or host.
    pub async fn caught_up(&self) -> Result<(), Refusal> {
        self.has_the_ledger().await?;
        let mut has_called_roll = self.has_called_roll.subscribe();
        tokio::time::timeout(JUST_STARTING, has_called_roll.wait_for(|it| *it)).await.ok();
        self.check_roll_call()
    }

    pub fn check_roll_call(&self) -> Result<(), Refusal> {
        let reason = || Some("it is asking the relays whether its disk is the latest".into());
        self.has_called_roll.borrow().then_some(()).ok_or_else(|| Refusal::not_ready(reason()))
    }

    pub fn end_roll_call(&self) {
        self.has_called_roll.send_replace(true);
    }

    /// Like [`Self::caught_up`], but every querier's disk may yet prove to be old.
    pub async fn has_the_ledger(&self) -> Result<(), Refusal> {
        match tokio::time::timeout(JUST_STARTING, self.settled()).await {
            Ok(()) if self.ledger.is_caught_up() => self.check_repeated(),
            _ => Err(Refusal::not_ready(self.ledger.status().reason)),
        }
    }

    /// Refuses until the removals from a damaged store are in the registry that queries use.
    pub fn check_repeated(&self) -> Result<(), Refusal> {
        let known = || self.repeated.lock().expect("nothing panics under this lock");
        let (revision, (mut seen, mut version)) = (self.ledger.last_repeated(), *known());
        if seen != revision {
            let waiting = Scan { prefix: REPEATED.into(), limit: 1, ..Scan::default() };
            if self.ledger.scan(PENDING, waiting)?.is_empty() {
                let last = Scan { reverse: true, limit: 1, ..Scan::default() };
                let row = self.ledger.scan(AMENDMENTS, last)?.pop();
                let newest: Option<Numbered> = row.as_ref().map(tables::decode).transpose()?;
                (seen, version) = (revision, newest.map_or(0, |it| it.version));
                *known() = (seen, version);
            }
        }
        let reason = || Some("revocations from a damaged store are not in force yet".into());
        let is_in_force = seen == revision && self.in_force() >= Some(version);
        is_in_force.then_some(()).ok_or_else(|| Refusal::not_ready(reason()))
    }

    /// Every agent that has enrolled as `host`, oldest first. Only the last can still be enrolled.
    pub fn agents_named(&self, registry: &Registry, host: &str) -> Vec<AgentId> {
        let index = self.index(registry);
        let alike = index.names.candidates(registry, host);
        alike.filter(|id| registry.agents[id.index()].host == host).collect()
    }

    /// Those of [`Self::agents_named`] that an excuse of `host` is for. While a machine that has lost the name
    /// `is_counted`, the excuse is not for the one that has it now.
    pub fn agents_to_excuse(
        &self,
        registry: &Registry,
        host: &str,
        is_counted: impl Fn(AgentId) -> bool,
    ) -> Vec<AgentId> {
        let named = self.agents_named(registry, host);
        let holder = named.last().copied().filter(|it| registry.agents[it.index()].until.is_none());
        let former = named.iter().copied().filter(|&it| self.successor(registry, it) != holder);
        let former = Vec::from_iter(former);
        if former.iter().copied().any(is_counted) { former } else { named }
    }

    /// The last agent to have enrolled with `key`. If that entry has ended, the key was revoked.
    pub fn latest_with_key(&self, registry: &Registry, key: &PublicKey) -> Option<AgentId> {
        self.agents_with_key(registry, key).pop()
    }

    /// Every agent that has enrolled with `key`, oldest first. Each move or renaming makes another.
    pub fn agents_with_key(&self, registry: &Registry, key: &PublicKey) -> Vec<AgentId> {
        let index = self.index(registry);
        let alike = index.keys.candidates(registry, key.0.0);
        alike.filter(|id| registry.agents[id.index()].key == *key).collect()
    }

    /// The enrolled agent that stands for this one's host: itself, or what it has become by being
    /// moved, renamed or reimaged. `None` if the host was revoked.
    pub fn successor(&self, registry: &Registry, mut agent: AgentId) -> Option<AgentId> {
        loop {
            agent = self.latest_with_key(registry, &registry.agents.get(agent.index())?.key)?;
            let entry = &registry.agents[agent.index()];
            let Some(until) = entry.until else { return Some(agent) };
            // Only taking a name over ends one entry and begins the next in the same version.
            let took_over =
                |id: &AgentId| *id > agent && registry.agents[id.index()].since == until;
            agent = self.agents_named(registry, &entry.host).into_iter().find(took_over)?;
        }
    }

    /// Spares the first look-up of a host the wait for this.
    pub fn index_hosts(&self, registry: &Registry) {
        drop(self.index(registry));
    }

    fn index(&self, registry: &Registry) -> MutexGuard<'_, HostIndex> {
        let mut index = self.hosts.lock().expect("nothing panics while holding the index");
        let first = index.indexed;
        let new = registry.agents.get(first..).unwrap_or_default();
        index.names.add(first, new.iter().map(|it| it.host.as_str()));
        index.keys.add(first, new.iter().map(|it| it.key.0.0));
        index.indexed += new.len();
        index
    }

    pub async fn document(&self) -> Bytes {
        let mut document = self.document.lock().await;
        let LoadedRegistry { registry, secrets: Secrets { in_force: key, .. }, .. } = self.newest();
        if let Some((_, json)) = document.as_ref().filter(|(made, _)| *made == registry.version) {
            return json.clone();
        }
        let rendered =
            run_blocking(move || (registry.version, registry.to_signed_json(&key).into()));
        document.insert(rendered.await).1.clone()
    }
}

/// About how often each relay asks whether there is a newer view.
pub fn view_checked_every_s(registry: &Registry) -> u32 {
    (registry.relays.len() as u32 / VIEW_CHECKS_PER_S).max(LOOK_AT_MOST_EVERY_S)
}

impl LoadedRegistry {
    /// The region of the store's longest-enrolled host, ignoring `except`.
    pub fn region_of(&self, store: StoreId, except: Option<AgentId>) -> Option<&str> {
        let first =
            self.topology_indexes[0].agents_in(store).iter().find(|&&id| Some(id) != except)?;
        Some(&self.registry.agents[first.index()].region)
    }

    /// How many hosts are registered in the store.
    pub fn size_of(&self, store: StoreId) -> usize {
        self.topology_indexes[0].agents_in(store).len()
    }

    /// The agent's identity and secrets. Membership is checked against the same version that the
    /// secrets come from. Otherwise a host could get the keys that were staged together with its
    /// revocation.
    pub fn identity(&self, agent: AgentId) -> Result<Identity, Refusal> {
        if self.registry.agents[agent.index()].until.is_some() {
            return Err(Refusal::unauthorized("this host has just been taken out of the fleet"));
        }
        Ok(Identity::of(agent, &self.registry, &self.secrets.accepted))
    }

    /// The reply to a check-in that is not recorded, and needs no sequel.
    pub fn check_in(&self, agent: AgentId) -> Result<CheckIn, Refusal> {
        Ok(CheckIn {
            identity: self.identity(agent)?,
            period_s: self.registry.settings.check_in_s,
            recorded: false,
            again_in_s: None,
            registered: self.registered,
            latest_notice: None,
            latest_turn: <_>::default(),
            wants_notice: false,
            querier_urls: Vec::new(),
        })
    }

    pub fn new(
        registry: Arc<Registry>,
        secrets: Secrets,
        mut topology_indexes: VecDeque<Arc<TopologyIndex>>,
    ) -> Self {
        topology_indexes.push_front(Arc::new(TopologyIndex::new(&registry)));
        topology_indexes.truncate(TOPOLOGY_INDEXES_KEPT);
        let registered = registry.registered_in(registry.version);
        Self {
            registry,
            secrets,
            registered,
            topology_indexes,
            arrived: Instant::now(),
            revision: 0,
        }
    }
}
