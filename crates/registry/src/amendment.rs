//! How one version of the registry becomes the next.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{
    AgentEntry, AgentId, PublicKey, QuerierEntry, QuerierId, Registry, RelayEntry, RelayId,
    StoreEntry, StoreId,
};

/// Something that an operator or a new node asks for. Whoever takes it checks names and keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Edit {
    AddAgent { host: String, store: String, region: String, key: PublicKey },
    RemoveAgent(AgentId),
    AddRelay { name: String, key: PublicKey, address: SocketAddr },
    RemoveRelay(RelayId),
    MoveQuerier(QuerierId, SocketAddr),
}

/// The entries that differ from the version before. It records the outcome of edits and not the
/// edits, so that a release which lays paths in a new way still rebuilds the same history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    pub version: u32,
    queriers: Vec<(usize, QuerierEntry)>,
    relays: Vec<(usize, RelayEntry)>,
    stores: Vec<(usize, StoreEntry)>,
    agents: Vec<(usize, AgentEntry)>,
}

impl Registry {
    /// What `edits` would change, all in one new version.
    pub fn amendment<'a>(&self, edits: impl IntoIterator<Item = &'a Edit>) -> Amendment {
        let mut next = self.clone();
        next.version += 1;
        edits.into_iter().for_each(|edit| next.edit(edit));
        // Hosts come and go all day, and no path should move for that.
        if next.relays != self.relays || next.stores.len() != self.stores.len() {
            next.lay_paths();
        }
        Amendment {
            version: next.version,
            queriers: changed(&self.queriers, next.queriers),
            relays: changed(&self.relays, next.relays),
            stores: changed(&self.stores, next.stores),
            agents: changed(&self.agents, next.agents),
        }
    }

    /// Panics unless the amendment was made from this version.
    pub fn amend(&mut self, amendment: Amendment) {
        assert_eq!(amendment.version, self.version + 1, "amendments apply in order");
        self.version = amendment.version;
        overwrite(&mut self.queriers, amendment.queriers);
        overwrite(&mut self.relays, amendment.relays);
        overwrite(&mut self.stores, amendment.stores);
        overwrite(&mut self.agents, amendment.agents);
    }

    fn edit(&mut self, edit: &Edit) {
        match edit.clone() {
            Edit::AddAgent { host, store, region, key } => {
                let store = match self.stores.iter().position(|entry| entry.name == store) {
                    Some(known) => StoreId(known as u32),
                    None => self.add_store(store),
                };
                self.add_agent(host, region, store, key);
            }
            Edit::RemoveAgent(agent) => {
                self.agents[agent.index()].until.get_or_insert(self.version);
            }
            Edit::AddRelay { name, key, address } => {
                self.add_relay(name, key, address);
            }
            Edit::RemoveRelay(relay) => self.relays[relay.index()].removed = true,
            Edit::MoveQuerier(querier, address) => self.queriers[querier.index()].address = address,
        }
    }
}

fn changed<T: PartialEq>(old: &[T], new: Vec<T>) -> Vec<(usize, T)> {
    new.into_iter().enumerate().filter(|(at, entry)| old.get(*at) != Some(entry)).collect()
}

fn overwrite<T>(list: &mut Vec<T>, changed: Vec<(usize, T)>) {
    for (at, entry) in changed {
        match list.get_mut(at) {
            Some(old) => *old = entry,
            None => list.push(entry),
        }
    }
}
