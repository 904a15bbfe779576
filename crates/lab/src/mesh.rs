//! Choosing which relays to corrupt, and which stores to attack.

use std::collections::BTreeSet;

use rand::{Rng, seq::SliceRandom};
use tallyproof_registry::{AgentId, Registry, RelayId, StoreId};

pub type Coalition = BTreeSet<RelayId>;

#[derive(Clone, Copy)]
pub struct Mesh<'a>(pub &'a Registry);

impl Mesh<'_> {
    pub fn lowest_layer(self) -> u8 {
        self.0.serving().map(|(_, relay)| relay.layer).max().unwrap_or(0)
    }

    /// In random order.
    pub fn relays(self, layer: Option<u8>, rng: &mut impl Rng) -> Vec<RelayId> {
        let chosen = self.0.serving().filter(|(_, it)| layer.is_none_or(|layer| it.layer == layer));
        let mut relays: Vec<_> = chosen.map(|(id, _)| id).collect();
        relays.shuffle(rng);
        relays
    }

    /// Whether news from `relay` can reach the queriers without passing through the coalition.
    pub fn has_way_up(self, relay: RelayId, coalition: &Coalition) -> bool {
        let parents = &self.0.relays[relay.index()].parents;
        parents.is_empty() || self.has_way_through(parents, coalition)
    }

    /// The stores that have no path but through the coalition.
    pub fn stores_behind(self, coalition: &Coalition) -> Vec<StoreId> {
        let stores = (0..).map(StoreId).zip(&self.0.stores);
        stores
            .filter(|(_, it)| !self.has_way_through(&it.relays, coalition))
            .map(|(id, _)| id)
            .collect()
    }

    /// How many agents those stores have.
    pub fn owned_by(self, coalition: &Coalition) -> usize {
        self.stores_behind(coalition).into_iter().map(|store| self.size(store)).sum()
    }

    pub fn size(self, store: StoreId) -> usize {
        self.0.stores[store.index()].seats as usize
    }

    /// The relays that these stores' agents talk to.
    pub fn relays_of(self, stores: impl IntoIterator<Item = StoreId>) -> Coalition {
        stores.into_iter().flat_map(|it| self.0.stores[it.index()].relays.clone()).collect()
    }

    pub fn agents_in(self, stores: &[StoreId]) -> Vec<AgentId> {
        let stores = BTreeSet::from_iter(stores);
        self.0.members().filter(|(_, it)| stores.contains(&it.store)).map(|(id, _)| id).collect()
    }

    /// How many agents have a path through each relay, by ID.
    pub fn agents_below(self) -> Vec<usize> {
        let mut below = vec![0; self.0.relays.len()];
        for (id, store) in (0..).map(StoreId).zip(&self.0.stores) {
            for relay in self.0.relays_above(id) {
                below[relay.index()] += store.seats as usize;
            }
        }
        below
    }

    /// Relays of one layer that own every path to this share of the fleet, or a store more.
    pub fn coalition_owning(self, share: f64, layer: u8, rng: &mut impl Rng) -> Coalition {
        let relays = self.relays(Some(layer), rng);
        let first = |count: usize| relays.iter().take(count).copied().collect();
        let is_too_few = |&count: &usize| {
            (self.owned_by(&first(count)) as f64) < share * self.0.agents.len() as f64
        };
        first(Vec::from_iter(0..relays.len()).partition_point(is_too_few))
    }

    /// In random order.
    pub fn stores(self, rng: &mut impl Rng) -> Vec<StoreId> {
        let mut stores: Vec<_> = (0..self.0.stores.len() as u32).map(StoreId).collect();
        stores.shuffle(rng);
        stores
    }

    /// Random stores with as many of the hosts as they can have without passing this share.
    pub fn stores_with(self, share: f64, rng: &mut impl Rng) -> Vec<StoreId> {
        self.stores_within(self.stores(rng), share)
    }

    /// The same, taking these stores in order.
    pub fn stores_within(self, mut stores: Vec<StoreId>, share: f64) -> Vec<StoreId> {
        let mut room = (share * self.0.agents.len() as f64) as usize;
        stores
            .retain(|&store| room.checked_sub(self.size(store)).map(|left| room = left).is_some());
        stores
    }

    fn has_way_through(self, relays: &[RelayId], coalition: &Coalition) -> bool {
        relays.iter().any(|relay| !coalition.contains(relay) && self.has_way_up(*relay, coalition))
    }
}
