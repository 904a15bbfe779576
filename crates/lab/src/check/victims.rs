//! Chooses relays for a fault, and works out how many agents that cuts off.

use std::collections::{BTreeSet, HashSet};

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::Manifest;

pub fn site_of(manifest: &Manifest, querier: &str) -> Vec<String> {
    let queriers = manifest.queriers.iter();
    let site = queriers.clone().find(|it| it.name == querier).map(|it| &it.site);
    queriers.filter(|it| Some(&it.site) == site).map(|it| it.name.clone()).collect()
}

pub fn all(manifest: &Manifest) -> Vec<String> {
    manifest.relays.iter().map(|relay| relay.name.clone()).collect()
}

pub fn a_tenth(manifest: &Manifest, rng: &mut impl Rng) -> Vec<String> {
    all(manifest).sample(rng, manifest.relays.len().div_ceil(10)).cloned().collect()
}

/// All the relays of one store after another, until just over a fifth of the agents are hidden.
pub fn hiding_a_fifth(manifest: &Manifest, rng: &mut impl Rng) -> Vec<String> {
    let mut stores: Vec<_> = manifest.stores.iter().collect();
    stores.shuffle(rng);
    let relays_of = |count: usize| {
        let relays: BTreeSet<_> = stores[..count].iter().flat_map(|store| &store.relays).collect();
        relays.into_iter().cloned().collect::<Vec<_>>()
    };
    let counts: Vec<_> = (0..stores.len()).collect();
    relays_of(counts.partition_point(|&count| hidden_share(manifest, &relays_of(count)) <= 0.2))
}

/// The share of agents whose every path runs through one of `lost`.
pub fn hidden_share(manifest: &Manifest, lost: &[String]) -> f64 {
    let lost: HashSet<_> = lost.iter().collect();
    let (mut reached, mut before) = (HashSet::new(), None);
    while before.replace(reached.len()) != Some(reached.len()) {
        for relay in manifest.relays.iter().filter(|relay| !lost.contains(&relay.name)) {
            if relay.parents.is_empty() || relay.parents.iter().any(|up| reached.contains(up)) {
                reached.insert(&relay.name);
            }
        }
    }
    let (mut hidden, mut all) = (0, 0);
    for store in &manifest.stores {
        all += store.agents;
        hidden += store.agents * usize::from(!store.relays.iter().any(|r| reached.contains(r)));
    }
    hidden as f64 / all as f64
}
