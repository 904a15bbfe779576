//! Choosing which relays to corrupt.

use std::collections::BTreeSet;

use rand::{Rng, seq::SliceRandom};
use tallyproof_registry::{Registry, RelayId, StoreEntry};

pub type Gang = BTreeSet<RelayId>;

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

    /// Whether news from `relay` can reach the queriers without passing through the gang.
    pub fn has_way_up(self, relay: RelayId, gang: &Gang) -> bool {
        let parents = &self.0.relays[relay.index()].parents;
        parents.is_empty() || self.has_way_through(parents, gang)
    }

    /// How many agents have no path but through the gang.
    pub fn owned_by(self, gang: &Gang) -> usize {
        let owned = self.0.stores.iter().filter(|store| !self.has_way_through(&store.relays, gang));
        owned.map(|store| store.seats as usize).sum()
    }

    /// How many agents have a path through each relay, by ID.
    pub fn agents_below(self) -> Vec<usize> {
        let mut below = vec![0; self.0.relays.len()];
        for (id, store) in (0..).map(tallyproof_registry::StoreId).zip(&self.0.stores) {
            for relay in self.0.relays_above(id) {
                below[relay.index()] += store.seats as usize;
            }
        }
        below
    }

    /// Relays of one layer that own every path to this share of the fleet, or a store more.
    pub fn gang_owning(self, share: f64, layer: u8, rng: &mut impl Rng) -> Gang {
        let mut gang = Gang::new();
        for relay in self.relays(Some(layer), rng) {
            if self.owned_by(&gang) as f64 >= share * self.0.agents.len() as f64 {
                break;
            }
            gang.insert(relay);
        }
        gang
    }

    pub fn stores(&self, rng: &mut impl Rng) -> Vec<&StoreEntry> {
        let mut stores: Vec<_> = self.0.stores.iter().collect();
        stores.shuffle(rng);
        stores
    }

    fn has_way_through(self, relays: &[RelayId], gang: &Gang) -> bool {
        relays.iter().any(|relay| !gang.contains(relay) && self.has_way_up(*relay, gang))
    }
}
