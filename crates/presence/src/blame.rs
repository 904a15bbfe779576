//! Which relays are to blame for stores that check in and are not heard.

use std::collections::{BTreeMap, BTreeSet};

use tallyproof_registry::{Registry, RelayId, StoreId};

/// The relays that have two or more `cut_off` stores which their parents do not explain, each with
/// those stores, and then the relays that their parents do explain. One store accuses nobody, since
/// its own firewall looks the same.
pub(crate) fn suspects(
    registry: &Registry,
    cut_off: &[StoreId],
    heard: &[StoreId],
) -> [Vec<(RelayId, Vec<StoreId>)>; 2] {
    if cut_off.len() < 2 {
        return Default::default();
    }
    let mesh = Mesh(registry);
    let in_use = mesh.all_above(heard);
    let mut behind = BTreeMap::<_, Vec<_>>::new();
    for &store in cut_off {
        // A relay with no heard store below it explains the silence of all that is below it.
        let is_dark = |relay: &RelayId| !in_use.contains(relay);
        let mut suspects = BTreeSet::from_iter(mesh.relays_of(store));
        suspects.extend(mesh.all_above(&[store]).into_iter().filter(is_dark));
        suspects.into_iter().for_each(|relay| behind.entry(relay).or_default().push(store));
    }
    behind.retain(|_, stores| stores.len() >= 2);
    let explained = behind.iter().filter(|&(&relay, stores)| mesh.explains(relay, stores, heard));
    let explained = BTreeSet::from_iter(explained.map(|it| *it.0));
    // If the layer above were the cause, it would explain every relay of a layer. Where it fails for
    // half of them, it fits the rest by chance.
    let mut votes = BTreeMap::<_, i32>::new();
    for relay in behind.keys() {
        *votes.entry(mesh.layer_of(*relay)).or_default() +=
            if explained.contains(relay) { 1 } else { -1 };
    }
    let (accused, excused) = behind.into_iter().partition(|(relay, _)| {
        let has_way_up =
            registry.relays[relay.index()].parents.iter().any(|it| in_use.contains(it));
        !explained.contains(relay) || (has_way_up && votes[&mesh.layer_of(*relay)] <= 0)
    });
    [accused, excused]
}

#[derive(Clone, Copy)]
struct Mesh<'a>(&'a Registry);

impl Mesh<'_> {
    /// Whether the silence of `stores` could be the work of some layer above `relay` alone. It
    /// cannot if a store is heard whose every path crosses the same relays of that layer. Above the
    /// top layer is the querier's own link, which any heard store clears.
    fn explains(self, relay: RelayId, stores: &[StoreId], heard: &[StoreId]) -> bool {
        let above = self.all_above(stores);
        let could_be_layer = |layer| {
            let is_blocked = |relay| self.layer_of(relay) == layer && above.contains(&relay);
            let leads_up = |&relay: &RelayId| self.leads_up(relay, &is_blocked);
            heard.iter().all(|&store| self.0.paths_of(store).iter().any(leads_up))
        };
        heard.is_empty() || (0..self.layer_of(relay)).any(could_be_layer)
    }

    /// Whether some path from `relay` to the queriers avoids the blocked relays.
    fn leads_up(self, relay: RelayId, is_blocked: &impl Fn(RelayId) -> bool) -> bool {
        let parents = &self.0.relays[relay.index()].parents;
        !is_blocked(relay)
            && (self.0.reports_to_queriers(relay)
                || parents.iter().any(|&it| self.leads_up(it, is_blocked)))
    }

    fn layer_of(self, relay: RelayId) -> u8 {
        self.0.relays[relay.index()].layer
    }

    fn relays_of(self, store: StoreId) -> impl Iterator<Item = RelayId> {
        self.0.stores[store.index()].relays.iter().copied()
    }

    fn all_above(self, stores: &[StoreId]) -> BTreeSet<RelayId> {
        stores.iter().flat_map(|&store| self.0.relays_above(store)).collect()
    }
}
