//! Larkspur, the imaginary retailer whose fleet is our reference setting, at any size.

mod condition;
mod grouping;
mod questions;

use rand::{RngExt, seq::IndexedRandom};
use rayon::prelude::*;
use serde_json::json;

pub use self::{
    condition::Condition,
    grouping::{Grouping, Spread},
    questions::{Catalogue, Mix, Probe, findings},
};
use crate::{Seed, inventory::Entry};

pub const AGENTS: usize = 400_000;
const STORES: usize = 2_100;
const RELAYS: usize = 3_000;
/// Enough for two layers, so that even the smallest lab has relays that talk to relays.
const MIN_RELAYS: usize = 12;
const MIN_STORES: usize = 8;

const REGIONS: [&str; 5] = ["west", "central", "south", "east", "north"];
const ROLES: [(&str, u32); 6] =
    [("pos", 45), ("handheld", 25), ("kiosk", 12), ("camera", 10), ("scale", 7), ("server", 1)];
/// Patch levels, newest first, with the percentage of stores that are on each.
const PATCHES: [(&str, u32); 6] =
    [("7.4", 8), ("7.3", 55), ("7.2", 28), ("7.1", 7), ("7.0", 2), ("6.9", 0)];
pub(crate) const SIGNATURES: u8 = 24;

/// A generated fleet. A store's hosts are next to each other.
pub struct Fleet {
    pub hosts: Vec<Profile>,
}

/// One host, in a form that lets us count matches without the code under test.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Profile {
    pub store: u32,
    number: u32,
    region: u8,
    role: u8,
    patch: u8,
    /// Bit `n` says that the scanner found signature `n`.
    signatures: u32,
    disk_free_pct: u8,
    uptime_s: u32,
    encrypted: bool,
}

/// Larkspur's ratio of relays to agents.
pub fn relays_for(agents: usize) -> usize {
    (agents * RELAYS / AGENTS).max(MIN_RELAYS)
}

pub fn store_name(store: u32) -> String {
    format!("s{store:04}")
}

impl Fleet {
    pub fn generate(agents: usize, seed: Seed) -> Self {
        Self::with_stores(agents, None, seed)
    }

    /// With `None`, the stores are as large as Larkspur's.
    pub fn with_stores(agents: usize, stores: Option<usize>, seed: Seed) -> Self {
        let stores = store_sizes(agents, stores, seed).into_par_iter().enumerate();
        Self { hosts: stores.flat_map_iter(|(store, size)| fill(store, size, seed)).collect() }
    }

    pub fn inventory(&self) -> Vec<Entry> {
        self.hosts.par_iter().map(Profile::entry).collect()
    }

    pub fn count(&self, condition: &Condition) -> usize {
        self.hosts.iter().filter(|host| condition.holds(host)).count()
    }
}

impl Profile {
    pub fn name(&self) -> String {
        let role = ROLES[usize::from(self.role)].0;
        format!("{}-{role}-{:02}", store_name(self.store), self.number)
    }

    /// The same host under the same name, with every other fact taken from `other`.
    pub fn with_facts_of(&self, other: &Profile) -> Profile {
        let Profile { store, number, region, role, .. } = *self;
        Profile { store, number, region, role, ..*other }
    }

    pub fn entry(&self) -> Entry {
        let found = (0..SIGNATURES).filter(|bit| self.signatures >> bit & 1 == 1);
        let facts = json!({
            "role": ROLES[usize::from(self.role)].0,
            "patch": PATCHES[usize::from(self.patch)].0,
            "signatures": found.map(signature_name).collect::<Vec<_>>(),
            "disk_free_pct": self.disk_free_pct,
            "uptime_s": self.uptime_s,
            "encrypted": self.encrypted,
        });
        Entry {
            host: self.name(),
            store: store_name(self.store),
            region: REGIONS[usize::from(self.region)].into(),
            facts: serde_json::value::to_raw_value(&facts).expect("JSON always encodes"),
        }
    }
}

/// Log-normal, from corner shops with a dozen hosts to depots with over a thousand.
fn store_sizes(agents: usize, stores: Option<usize>, seed: Seed) -> Vec<usize> {
    let stores = stores.unwrap_or((agents * STORES / AGENTS).max(MIN_STORES)).min(agents);
    let mut rng = seed.rng("store sizes", 0);
    let mut normal = || (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
    let weights: Vec<f64> = (0..stores).map(|_| (0.75 * normal()).exp()).collect();
    let (total, spare) = (weights.iter().sum::<f64>(), (agents - stores) as f64);
    let (mut running, mut given) = (0.0, 0);
    let size = |weight: &f64| {
        running += weight;
        let so_far = (spare * running / total).round() as usize;
        1 + so_far - std::mem::replace(&mut given, so_far)
    };
    weights.iter().map(size).collect()
}

/// Generates one store's hosts. Their patch levels, uptimes and infections are correlated, as in a
/// real store.
fn fill(store: usize, size: usize, seed: Seed) -> Vec<Profile> {
    let mut rng = seed.rng("store", store);
    let region = rng.random_range(0..REGIONS.len() as u8);
    let rollout = weighted(&PATCHES, &mut rng);
    let usual_disk_free_pct = rng.random_range(25..75);
    let since_power_cut_s = 3600.0 - 40.0 * 86_400.0 * (1.0 - rng.random::<f64>()).ln();
    let encrypted_share = if rng.random_bool(0.96) { 0.995 } else { 0.3 };
    let infection: Vec<f64> = (0..SIGNATURES)
        .map(|signature| {
            // From half of the fleet down to a few hosts in a million.
            let share = 0.5 * 0.6_f64.powi(signature.into());
            let stores_hit = share.powf(0.55);
            if rng.random_bool(stores_hit) { share / stores_hit } else { 0.0 }
        })
        .collect();

    let mut numbers = [0; ROLES.len()];
    let host = |_| {
        let role = weighted(&ROLES, &mut rng);
        numbers[usize::from(role)] += 1;
        let behind = (0..5).take_while(|_| rng.random_bool(0.06)).count() as u8;
        let found = |bits, &share| bits << 1 | u32::from(rng.random_bool(share));
        let signatures = infection.iter().rev().fold(0, found);
        Profile {
            store: store as u32,
            number: numbers[usize::from(role)],
            region,
            role,
            patch: (rollout + behind).min(PATCHES.len() as u8 - 1),
            signatures,
            disk_free_pct: usual_disk_free_pct + rng.random_range(0..=25)
                - rng.random_range(0..=25),
            uptime_s: (since_power_cut_s * rng.random::<f64>().sqrt()) as u32,
            encrypted: rng.random_bool(encrypted_share),
        }
    };
    (0..size).map(host).collect()
}

fn weighted(options: &[(&str, u32); 6], rng: &mut impl rand::Rng) -> u8 {
    let chosen = [0, 1, 2, 3, 4, 5].choose_weighted(rng, |&index| options[usize::from(index)].1);
    *chosen.expect("some weight is positive")
}

/// Signatures from `SIGNATURES` up are on no host.
fn signature_name(signature: u8) -> String {
    format!("CVE-2026-{}", 16_952 + 959 * u32::from(signature))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_fleet_has_as_many_distinct_hosts_as_asked_for() {
        for agents in [1, 7, 8, 9, 1000, 12_345] {
            let fleet = Fleet::generate(agents, Seed(1));
            assert_eq!(fleet.hosts.iter().map(Profile::name).collect::<HashSet<_>>().len(), agents);
        }
    }

    #[test]
    fn the_reference_fleet_has_2100_stores_of_uneven_size() {
        let sizes = store_sizes(AGENTS, None, Seed(1));
        assert_eq!((sizes.len(), sizes.iter().sum()), (2100, AGENTS));
        assert!(sizes.iter().any(|&size| size < 30) && sizes.iter().any(|&size| size > 900));
    }

    #[test]
    fn a_fleet_may_have_many_small_stores_of_uneven_size() {
        let sizes = store_sizes(AGENTS, Some(20_000), Seed(1));
        assert_eq!((sizes.len(), sizes.iter().sum()), (20_000, AGENTS));
        assert!(sizes.iter().any(|&size| size < 4) && sizes.iter().any(|&size| size > 100));
    }

    #[test]
    fn the_seed_alone_decides_the_fleet() {
        let [first, again, other] = [1, 1, 2].map(|seed| Fleet::generate(500, Seed(seed)).hosts);
        assert!(first == again && first != other);
    }
}
