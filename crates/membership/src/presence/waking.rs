//! Which hosts are dormant, and which of those have shown a sign of life.

use std::sync::Arc;

use tallyproof_protocol::LastHeard;
use tallyproof_registry::{AgentId, Registry, StoreId};

use super::dormant::{Dormancy, Dormant};
use super::log::now_s;
use super::{Presence, lock};
use crate::registry::LoadedRegistry;

impl Presence {
    pub fn dormant(&self) -> Arc<Dormant> {
        lock(&self.dormant).clone()
    }

    /// How many hosts of each store are not dormant.
    pub fn awake_in_each_store(&self, loaded: &LoadedRegistry) -> Vec<u32> {
        let (registry, dormant) = (&loaded.registry, self.dormant());
        let stores = (0..registry.stores.len() as u32).map(StoreId);
        let mut sizes = Vec::from_iter(stores.map(|store| loaded.size_of(store) as u32));
        let entries = dormant.agents.iter().filter_map(|it| registry.agents.get(it.index()));
        for entry in entries.filter(|it| it.counts_in(registry.version)) {
            sizes[entry.store.index()] -= 1;
        }
        sizes
    }

    /// The rows of the dormant hosts that have been heard, checked in or given notice. A check-in or
    /// a notice that was on its way as the host expired counts too.
    pub(super) fn woken(&self, registry: &Registry, sweep: &LastHeard) -> Vec<String> {
        let (dormant, log) = (self.dormant(), lock(&self.log));
        let has_woken = |&(&agent, row): &(&AgentId, &Dormancy)| {
            let since_s = row.expired_s.min(now_s()).saturating_sub(self.period().0);
            let was_asked = registry.agents[agent.index()].counts_in(sweep.registry_version);
            (was_asked && sweep.swept_at.is_some() && !sweep.silent.contains_key(&agent))
                || log.check_ins.last_s(agent) > Some(since_s)
                || self.leases.latest(agent).is_some_and(|it| it.at_s > since_s.into())
        };
        let known = dormant.agents.iter().zip(&dormant.rows);
        let known = known.filter(|(agent, _)| agent.index() < registry.agents.len());
        let key = |(agent, _): (&AgentId, _)| registry.agents[agent.index()].key.0.to_string();
        known.filter(has_woken).map(key).collect()
    }
}
