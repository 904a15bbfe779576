use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{AgentId, Bytes, Neighbour, PublicKey, Registry, Secret, SecretKey, Settings, StoreId};

/// What an agent is given when it enrols. Relays must never see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Credentials {
    pub agent: AgentId,
    pub seat: u32,
    /// The oldest keys that the agent accepts.
    #[serde(flatten)]
    pub keys: AgentKeys,
    /// The new keys, while a rotation is under way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newer_keys: Option<AgentKeys>,
    /// The fleet's first key, if `keys` holds a later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_key: Option<PublicKey>,
    #[serde(rename = "card")]
    pub store_config: StoreConfig,
}

/// A fleet key, and an agent's secrets under it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AgentKeys {
    pub fleet_key: PublicKey,
    /// Shared with the queriers alone. It seals verdicts and keys receipts.
    pub agent_secret: Secret,
    /// Shared by all agents and queriers. It encrypts questions.
    pub question_secret: Secret,
}

impl Credentials {
    /// The fleet's first key, which identifies the fleet across rotations.
    pub fn fleet(&self) -> PublicKey {
        self.first_key.unwrap_or(self.keys.fleet_key)
    }

    /// Oldest first.
    pub fn all_keys(&self) -> impl DoubleEndedIterator<Item = &AgentKeys> {
        [&self.keys].into_iter().chain(&self.newer_keys)
    }
}

/// The public facts about a store that its agents need, and that change as the fleet does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreConfig {
    pub version: u32,
    pub store: StoreId,
    pub seats: u32,
    pub keepalive_s: u16,
    pub relays: Vec<Neighbour>,
    /// Whether the store's agents may talk to each other.
    #[serde(default = "lan_by_default")]
    pub lan: bool,
    /// Where each querier takes the path with no relay.
    #[serde(default)]
    pub direct: Vec<SocketAddr>,
}

/// The address of the path with no relay, for a querier that the relays reach at this one. Its port has
/// the number of the ledger's.
pub fn direct_address(querier: SocketAddr) -> Option<SocketAddr> {
    Some(SocketAddr::new(querier.ip(), querier.port().checked_add(100)?))
}

fn lan_by_default() -> bool {
    Settings::default().lan
}

impl Registry {
    /// An agent's credentials under the key `fleet` alone. During a rotation, the caller adds
    /// [`Credentials::newer_keys`].
    pub fn credentials(&self, fleet: &SecretKey, agent: AgentId) -> Credentials {
        let (entry, keys) = (&self.agents[agent.index()], self.agent_keys(fleet, agent));
        Credentials {
            agent,
            seat: entry.seat,
            keys,
            newer_keys: None,
            first_key: Some(self.fleet_key).filter(|first| *first != keys.fleet_key),
            store_config: self.store_config(entry.store),
        }
    }

    pub fn agent_keys(&self, fleet: &SecretKey, agent: AgentId) -> AgentKeys {
        AgentKeys {
            fleet_key: fleet.public(),
            agent_secret: self.agent_secret(fleet, agent),
            question_secret: fleet.question_secret(),
        }
    }

    /// A restore from a backup may forget an agent and give its ID to another, so the secret also
    /// depends on the agent's public key. Agents of registry version 1 are exempt, because that
    /// version is kept in a file that no restore changes.
    pub fn agent_secret(&self, fleet: &SecretKey, agent: AgentId) -> Secret {
        let (entry, secret) = (&self.agents[agent.index()], fleet.number_secret(agent));
        match entry.since {
            1 => secret,
            _ => Bytes(blake3::keyed_hash(&secret.0, &entry.key.0.0).into()),
        }
    }

    pub fn store_config(&self, store: StoreId) -> StoreConfig {
        let entry = &self.stores[store.index()];
        StoreConfig {
            version: self.version,
            store,
            seats: entry.seats,
            keepalive_s: self.settings.keepalive_s,
            relays: self.neighbours(&self.paths_of(store)),
            lan: self.uses_lan(store),
            direct: self.direct_addresses(),
        }
    }

    pub fn direct_addresses(&self) -> Vec<SocketAddr> {
        self.queriers.iter().filter_map(|it| direct_address(it.address)).collect()
    }
}

/// The secrets are derived from the fleet key, so a querier has none of them to store or lose.
impl SecretKey {
    /// The secret for an agent ID, from which [`Registry::agent_secret`] is derived.
    pub fn number_secret(&self, agent: AgentId) -> Secret {
        let root = self.derive("tallyproof agent secrets v1");
        Bytes(blake3::keyed_hash(&root.0, &agent.0.to_be_bytes()).into())
    }

    pub fn question_secret(&self) -> Secret {
        self.derive("tallyproof question secret v1")
    }
}
