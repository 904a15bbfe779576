use std::{collections::BTreeMap, sync::Arc};

use tallyproof_registry::{AgentId, PublicKey, Registry, RelayId, SecretKey, StoreId};
use tallyproof_sketch::CallKey;

use crate::{brief::StoreLots, intake::Keys, wire::LinkKey};

/// One version of the registry, with what a querier works out from it once instead of per query.
pub struct Roster {
    pub registry: Arc<Registry>,
    pub members: Vec<AgentId>,
    /// By agent ID, for all that have ever enrolled.
    pub call_keys: Vec<CallKey>,
    /// By store ID.
    pub stores: Vec<Store>,
    /// The relays that report to the queriers.
    pub top: BTreeMap<RelayId, LinkKey>,
}

pub struct Store {
    /// Its bit in a brief's store groups.
    pub group: u64,
    pub members: Vec<AgentId>,
}

impl Roster {
    /// An `earlier` roster saves deriving its agents' keys again.
    pub fn new(fleet: &SecretKey, registry: Arc<Registry>, earlier: Option<&Self>) -> Self {
        let mut call_keys = earlier.map_or_else(Vec::new, |earlier| earlier.call_keys.clone());
        let enrolled_since = (call_keys.len() as u32..registry.agents.len() as u32).map(AgentId);
        call_keys
            .extend(enrolled_since.map(|agent| CallKey::new(&registry.agent_secret(fleet, agent))));

        let lots = StoreLots::new(&fleet.question_secret());
        let store = |id| Store { group: lots.group(id), members: Vec::new() };
        let mut stores: Vec<_> =
            (0..registry.stores.len() as u32).map(StoreId).map(store).collect();
        let mut members = Vec::with_capacity(registry.agents.len());
        for (id, agent) in registry.members() {
            members.push(id);
            stores[agent.store.index()].members.push(id);
        }

        let top = registry.serving().filter(|(_, relay)| relay.parents.is_empty());
        let top = top.filter_map(|(id, relay)| Some((id, LinkKey::between(fleet, &relay.key)?)));
        Self { top: top.collect(), registry, members, call_keys, stores }
    }

    pub fn registered(&self) -> u32 {
        self.members.len() as u32
    }

    pub fn is_member(&self, agent: AgentId) -> bool {
        self.members.binary_search(&agent).is_ok()
    }
}

impl Keys for Roster {
    /// Members only, or the keys of revoked hosts could still fill the sketch.
    fn agent(&self, agent: AgentId) -> Option<PublicKey> {
        let entry = self.registry.agents.get(agent.index())?;
        entry.counts_in(self.registry.version).then_some(entry.key)
    }

    fn relay(&self, relay: RelayId) -> Option<PublicKey> {
        self.registry.relays.get(relay.index()).map(|entry| entry.key)
    }

    fn may_be_below(&self, relay: RelayId, child: RelayId) -> bool {
        let parents = self.registry.relays.get(relay.index()).map_or(&[][..], |it| &it.parents);
        parents.contains(&child) || parents.iter().any(|&parent| self.may_be_below(parent, child))
    }
}
