use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    AgentId, ExtraPath, PublicKey, RelayId, Rotation, SecretKey, Settings, Signature, StoreId,
    encoding,
};

/// The most relays that a store, or a relay, reports to.
pub const MAX_PATHS: usize = 6;

/// The public record of a fleet. Its lists only grow: whoever leaves is marked, not removed, so
/// the newest registry can check the evidence of any earlier version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registry {
    /// Increases with every change, sometimes by more than one.
    pub version: u32,
    /// The first key, which identifies the fleet permanently. [`Self::keys`] says which key signs
    /// queries, evidence and this registry.
    pub fleet_key: PublicKey,
    pub settings: Settings,
    pub queriers: Vec<QuerierEntry>,
    pub relays: Vec<RelayEntry>,
    pub stores: Vec<StoreEntry>,
    pub agents: Vec<AgentEntry>,
    /// The stores whose LAN an operator has turned off.
    #[serde(default)]
    pub without_lan: BTreeSet<StoreId>,
    /// The relays that an operator has moved each store away from. Later layouts avoid these pairs
    /// unless there are too few other relays.
    #[serde(default)]
    pub shunned: BTreeSet<(StoreId, RelayId)>,
    /// Every later key, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rotations: Vec<Rotation>,
    /// The zone of each relay that has one, such as its data centre.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub zones: BTreeMap<RelayId, String>,
    /// The paths that the queriers have added round relays that are down.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub extra_paths: BTreeSet<ExtraPath>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QuerierEntry {
    pub name: String,
    /// Where it takes datagrams from relays and from other queriers.
    pub address: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayEntry {
    pub name: String,
    pub key: PublicKey,
    pub address: SocketAddr,
    /// Layer 0 reports to the queriers. The highest-numbered layer serves stores. See also
    /// [`Self::is_waiting`].
    pub layer: u8,
    pub parents: Vec<RelayId>,
    pub removed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreEntry {
    pub name: String,
    /// How many agents have ever enrolled here.
    pub seats: u32,
    pub relays: Vec<RelayId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AgentEntry {
    pub host: String,
    pub region: String,
    pub store: StoreId,
    /// Its position among the agents that have enrolled in its store.
    pub seat: u32,
    pub key: PublicKey,
    /// The first registry version that counts it.
    pub since: u32,
    /// The first version that no longer does.
    pub until: Option<u32>,
}

impl RelayEntry {
    /// Whether it has enrolled and has not yet been seen to work. It then has no layer and no paths.
    pub fn is_waiting(&self) -> bool {
        self.layer == crate::layout::WAITING
    }
}

impl AgentEntry {
    pub fn counts_in(&self, version: u32) -> bool {
        self.since <= version && self.until.is_none_or(|until| version < until)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum RegistryError {
    #[error("not a fleet registry ({0}); fetch it again from /v1/fleet")]
    Malformed(String),
    #[error("the registry's signature is wrong, so it was altered; fetch it again from /v1/fleet")]
    BadSignature,
}

impl Registry {
    pub fn new(fleet_key: PublicKey, settings: Settings) -> Self {
        let (queriers, relays, stores, agents, without_lan, shunned) = Default::default();
        Self {
            version: 1,
            fleet_key,
            settings,
            queriers,
            relays,
            stores,
            agents,
            without_lan,
            shunned,
            rotations: Vec::new(),
            zones: BTreeMap::new(),
            extra_paths: BTreeSet::new(),
        }
    }

    /// The store has no paths until [`Self::lay_paths`].
    pub fn add_store(&mut self, name: String) -> StoreId {
        self.stores.push(StoreEntry { name, seats: 0, relays: Vec::new() });
        StoreId(self.stores.len() as u32 - 1)
    }

    /// The agent counts from the current version on. Check [`PublicKey::is_sound`] first.
    pub fn add_agent(
        &mut self,
        host: String,
        region: String,
        store: StoreId,
        key: PublicKey,
    ) -> AgentId {
        let seats = &mut self.stores[store.index()].seats;
        let seat = std::mem::replace(seats, *seats + 1);
        let since = self.version;
        self.agents.push(AgentEntry { host, region, store, seat, key, since, until: None });
        AgentId(self.agents.len() as u32 - 1)
    }

    /// The relay has no place until [`Self::lay_paths`].
    pub fn add_relay(&mut self, name: String, key: PublicKey, address: SocketAddr) -> RelayId {
        let (layer, parents) = (crate::layout::UNPLACED, Vec::new());
        self.relays.push(RelayEntry { name, key, address, layer, parents, removed: false });
        RelayId(self.relays.len() as u32 - 1)
    }

    /// The agents that count in this version.
    pub fn members(&self) -> impl Iterator<Item = (AgentId, &AgentEntry)> {
        let agents = (0..).map(AgentId).zip(&self.agents);
        agents.filter(|(_, agent)| agent.counts_in(self.version))
    }

    /// The key of any agent that has ever enrolled.
    pub fn agent_key(&self, agent: AgentId) -> Option<PublicKey> {
        self.agents.get(agent.index()).map(|entry| entry.key)
    }

    /// The agents that counted in `version`.
    pub fn members_in(&self, version: u32) -> Vec<AgentId> {
        let agents = (0..).map(AgentId).zip(&self.agents);
        agents.filter(|(_, agent)| agent.counts_in(version)).map(|(id, _)| id).collect()
    }

    /// How many agents counted in `version`.
    pub fn registered_in(&self, version: u32) -> u32 {
        self.agents.iter().filter(|agent| agent.counts_in(version)).count() as u32
    }

    /// The relays that are enrolled, including those that are waiting.
    pub fn serving(&self) -> impl Iterator<Item = (RelayId, &RelayEntry)> {
        (0..).map(RelayId).zip(&self.relays).filter(|(_, relay)| !relay.removed)
    }

    /// The relays that make up the mesh.
    pub fn placed(&self) -> impl Iterator<Item = (RelayId, &RelayEntry)> {
        self.serving().filter(|(_, relay)| !relay.is_waiting())
    }

    pub fn relay_named(&self, name: &str) -> Option<RelayId> {
        self.serving().find(|(_, relay)| relay.name == name).map(|(id, _)| id)
    }

    pub fn store_named(&self, name: &str) -> Option<StoreId> {
        self.stores.iter().position(|store| store.name == name).map(|at| StoreId(at as u32))
    }

    /// The relays that can serve stores, which are those of the layer furthest from the queriers.
    pub fn lowest_relays(&self) -> Vec<RelayId> {
        let lowest = self.placed().map(|(_, relay)| relay.layer).max();
        self.serving().filter(|(_, relay)| Some(relay.layer) == lowest).map(|(id, _)| id).collect()
    }

    /// Whether the store's agents may talk to each other. Both the fleet's setting and the store's
    /// must allow it.
    pub fn uses_lan(&self, store: StoreId) -> bool {
        self.settings.lan && !self.without_lan.contains(&store)
    }

    /// Every relay on some path from `store` to the queriers, in order of ID.
    pub fn relays_above(&self, store: StoreId) -> Vec<RelayId> {
        let mut found = self.stores[store.index()].relays.clone();
        let mut next = 0;
        while let Some(relay) = found.get(next) {
            for parent in &self.relays[relay.index()].parents {
                if !found.contains(parent) {
                    found.push(*parent);
                }
            }
            next += 1;
        }
        found.sort_unstable();
        found
    }

    /// The compact form, for a querier's disk.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode(self).expect("a registry always encodes")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, RegistryError> {
        let malformed = |error: postcard::Error| RegistryError::Malformed(error.to_string());
        encoding::decode(bytes).map_err(malformed)?.checked()
    }

    /// The document that `/v1/fleet` serves. `fleet` is the key in force.
    pub fn to_signed_json(&self, fleet: &SecretKey) -> Vec<u8> {
        let signed = Signed { signature: fleet.sign(&self.signed_bytes()), registry: self };
        serde_json::to_vec(&signed).expect("a registry always encodes")
    }

    /// Checks the document against the fleet key inside it. The caller must have it from a source
    /// that it trusts, or compare `fleet_key` with one that it knows.
    pub fn from_signed_json(json: &[u8]) -> Result<Self, RegistryError> {
        let Signed::<Self> { signature, registry } = serde_json::from_slice(json)
            .map_err(|error| RegistryError::Malformed(error.to_string()))?;
        let keys = registry.keys();
        if !keys.are_endorsed() || !keys.in_force().key.verify(&registry.signed_bytes(), &signature)
        {
            return Err(RegistryError::BadSignature);
        }
        registry.checked()
    }

    fn signed_bytes(&self) -> Vec<u8> {
        [b"tallyproof registry v1".as_slice(), &Sha256::digest(self.to_bytes())].concat()
    }

    /// Validates every ID and path, so that other code can index by ID without checking.
    fn checked(self) -> Result<Self, RegistryError> {
        let paths = (self.stores.iter().map(|store| &store.relays))
            .chain(self.relays.iter().map(|relay| &relay.parents));
        let known = |relay: &RelayId| relay.index() < self.relays.len();
        if !paths.into_iter().all(|path| path.len() <= MAX_PATHS && path.iter().all(known)) {
            return Err(RegistryError::Malformed("a path names an unknown relay".into()));
        }
        let climbs = |relay: &RelayEntry| {
            relay.parents.iter().all(|parent| self.relays[parent.index()].layer < relay.layer)
        };
        if !self.relays.iter().all(climbs) {
            return Err(RegistryError::Malformed("a relay's parent is not above it".into()));
        }
        if self.agents.iter().any(|agent| agent.store.index() >= self.stores.len()) {
            return Err(RegistryError::Malformed("an agent names an unknown store".into()));
        }
        if !self.extra_paths.iter().all(|&path| self.is_shortcut(path)) {
            return Err(RegistryError::Malformed("an extra path follows no route".into()));
        }
        Ok(self)
    }
}

#[derive(Serialize, Deserialize)]
struct Signed<R> {
    signature: Signature,
    registry: R,
}
