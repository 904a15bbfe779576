//! Four ways to give each store three paths, over the same relays.

use rand::{RngExt, rngs::StdRng};
use tallyproof_registry::{Registry, RelayId, SecretKey, Settings, StoreId};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    /// Three trees that share no relay. A store has one relay in each.
    Trees,
    /// One tree whose nodes are cells of three relays. Each reports to all of the cell above.
    Cells,
    /// Any three relays of the layer above, in the same three layers as the first two.
    Mesh,
    /// The shipped layout: the same mesh, in as few layers as will do.
    FlatMesh,
}

impl Layout {
    pub const ALL: [Self; 4] = [Self::Trees, Self::Cells, Self::Mesh, Self::FlatMesh];

    pub fn name(self) -> &'static str {
        match self {
            Self::Trees => "trees",
            Self::Cells => "cells",
            Self::Mesh => "mesh",
            Self::FlatMesh => "flat mesh",
        }
    }

    /// A fleet in the proportions of 400,000 agents, 2,100 uneven stores and 3,000 relays. Only
    /// the stores' sizes matter here, so no agent is enrolled.
    pub fn lay(self, agents: u32, rng: &mut StdRng) -> Registry {
        self.lay_with(Settings::default().paths, agents, rng)
    }

    /// Only a mesh can have other than three `paths`.
    pub fn lay_with(self, paths: u8, agents: u32, rng: &mut StdRng) -> Registry {
        let key = SecretKey::from_seed([0; 32]).public();
        let usual = Settings::default();
        let max_children = if self == Self::FlatMesh { usual.max_children } else { 100 };
        let mut registry = Registry::new(key, Settings { paths, max_children, ..usual });
        for _ in 0..agents * 3 / 400 {
            registry.add_relay(String::new(), key, ([127, 0, 0, 1], 0).into());
        }
        let stores = (0..agents * 21 / 4000).map(|_| rng.random_range(0.0..3f64).exp());
        let sizes: Vec<_> = stores.collect();
        let scale = f64::from(agents) / sizes.iter().sum::<f64>();
        for size in sizes {
            let store = registry.add_store(String::new());
            registry.stores[store.index()].seats = (size * scale).round() as u32;
        }
        registry.lay_paths();
        if matches!(self, Self::Trees | Self::Cells) {
            self.regroup(&mut registry);
        }
        registry
    }

    fn regroup(self, registry: &mut Registry) {
        let layers = layers(registry);
        let cell = |layer: &[RelayId], n: usize| layer[n % (layer.len() / 3) * 3..][..3].to_vec();
        for (above, below) in layers.iter().zip(&layers[1..]) {
            for (n, relay) in below.iter().enumerate() {
                let cell = cell(above, n / 3);
                let parents = if self == Self::Trees { vec![cell[n % 3]] } else { cell };
                registry.relays[relay.index()].parents = parents;
            }
        }
        for (n, store) in registry.stores.iter_mut().enumerate() {
            store.relays = cell(&layers[layers.len() - 1], n);
        }
    }
}

/// From the top.
pub fn layers(registry: &Registry) -> Vec<Vec<RelayId>> {
    let layer = |n| registry.serving().filter(move |(_, relay)| relay.layer == n).map(|(id, _)| id);
    (0..).map(|n| layer(n).collect::<Vec<_>>()).take_while(|layer| !layer.is_empty()).collect()
}

/// How many agents have a path through each relay, by ID.
pub fn agents_below(registry: &Registry) -> Vec<u32> {
    let mut below = vec![0; registry.relays.len()];
    for (id, store) in (0..).map(StoreId).zip(&registry.stores) {
        registry.relays_above(id).iter().for_each(|relay| below[relay.index()] += store.seats);
    }
    below
}

/// What reaches the queriers when some relays are lost, as multiples of the fleet.
pub struct Arrivals {
    /// The agents that are heard at all, which is what a sketch counts.
    pub union: f64,
    /// What relays that add up their children's exact counts would report.
    pub sum: f64,
}

pub fn arrivals(registry: &Registry, lost: &[bool]) -> Arrivals {
    let mut routes = vec![0; registry.relays.len()];
    let through = |routes: &[u32], relays: &[RelayId]| -> u32 {
        relays.iter().map(|relay| routes[relay.index()]).sum()
    };
    for relay in layers(registry).concat().into_iter().filter(|relay| !lost[relay.index()]) {
        let parents = &registry.relays[relay.index()].parents;
        routes[relay.index()] = if parents.is_empty() { 1 } else { through(&routes, parents) };
    }
    let total = |weight: fn(u32) -> u32| -> f64 {
        let stores = registry.stores.iter();
        stores.map(|store| f64::from(store.seats * weight(through(&routes, &store.relays)))).sum()
    };
    let agents = total(|_| 1);
    Arrivals { union: total(|routes| routes.min(1)) / agents, sum: total(|routes| routes) / agents }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn lay(layout: Layout) -> Registry {
        layout.lay(400_000, &mut StdRng::seed_from_u64(1))
    }

    #[test]
    fn a_sum_counts_a_host_once_for_each_route_and_a_union_counts_it_once() {
        for (layout, routes) in Layout::ALL.into_iter().zip([3.0, 27.0, 27.0, 9.0]) {
            let Arrivals { union, sum } = arrivals(&lay(layout), &[false; 3000]);
            assert_eq!((union, sum), (1.0, routes));
        }
    }

    #[test]
    fn a_store_is_cut_off_by_losing_its_three_relays_and_not_by_two() {
        for registry in Layout::ALL.map(lay) {
            let mut lost = [false; 3000];
            for (n, relay) in registry.stores[0].relays.iter().enumerate() {
                lost[relay.index()] = true;
                assert_eq!(arrivals(&registry, &lost).union < 1.0, n == 2);
            }
        }
    }
}
