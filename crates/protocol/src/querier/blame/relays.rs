//! Names relays that drop witnesses, even while other routes make up for them.
//!
//! A witness that arrives over one route shows that its agent sent it, so each other route that
//! requested it has lost it. Dropping cannot be proven, and a dead relay looks the same.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyproof_registry::{Registry, RelayId, StoreId};
use tallyproof_sketch::Proof;

use crate::{
    Time,
    querier::{Topology, fleet_state::FleetState},
    wire::Route,
};

/// A relay is named once chance would explain its losses less often than this.
const FALSE_NAMINGS: f64 = 1e-7;

/// Even on good links, a route is taken to lose this share.
const LEAST_LOSS: f64 = 0.03;

/// Routes share links, so no more than this many that fail in one batch count as independent.
const LOSSES_PER_SWEEP: i32 = 4;

/// The relays above an unheard store are named if it has this many hosts. Fewer may just be down.
const HOSTS_TO_NAME_RELAYS: u32 = 3;

const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Droppers(BTreeMap<RelayId, Suspicion>);

/// A relay's losses since it last delivered a witness.
struct Suspicion {
    chance: f64,
    /// The relays just above it on those routes. One of them alone could be the real dropper.
    parents: BTreeSet<RelayId>,
    updated_at: Time,
}

impl Droppers {
    /// `requests` has the route of each request for a witness that arrived by some route, and
    /// `delivered` has the routes that brought any.
    pub fn update(&mut self, now: Time, requests: &[&Route], delivered: &BTreeSet<Route>) {
        // A top relay can write any route on a reply, so only those that were requested count.
        let used = requests.iter().copied().filter(|&route| delivered.contains(route));
        let working: BTreeSet<_> = used.flatten().collect();
        self.0
            .retain(|relay, it| !working.contains(relay) && now - it.updated_at < FORGOTTEN_AFTER);

        // On bad links, or in overload, a loss says less.
        let lost: Vec<_> = requests.iter().filter(|&&route| !delivered.contains(route)).collect();
        let loss = (lost.len() as f64 / requests.len().max(1) as f64).max(LEAST_LOSS);
        let mut losses = BTreeMap::<_, (i32, BTreeSet<RelayId>)>::new();
        for route in lost.into_iter().collect::<BTreeSet<_>>() {
            if let Some(at) = route.iter().position(|relay| !working.contains(relay)) {
                let (count, parents) = losses.entry(route[at]).or_default();
                *count += 1;
                parents.extend(route[..at].last());
            }
        }
        for (relay, (count, parents)) in losses {
            let none_yet = || Suspicion { chance: 1.0, parents: BTreeSet::new(), updated_at: now };
            let suspicion = self.0.entry(relay).or_insert_with(none_yet);
            suspicion.chance *= loss.powi(count.min(LOSSES_PER_SWEEP));
            suspicion.parents.extend(parents);
            suspicion.updated_at = now;
        }
    }

    fn named(&self, registry: &Registry) -> impl Iterator<Item = RelayId> {
        let is_named = |&(relay, suspicion): &(&RelayId, &Suspicion)| {
            let parents = registry.relays.get(relay.index()).map_or(0, |it| it.parents.len());
            suspicion.chance < FALSE_NAMINGS && suspicion.parents.len() >= parents.min(2)
        };
        self.0.iter().filter(is_named).map(|(&relay, _)| relay)
    }

    /// Whether no relay on the route has lost a witness since it last delivered one.
    pub fn trusts(&self, route: &Route) -> bool {
        route.iter().all(|relay| !self.0.contains_key(relay))
    }

    pub fn forget(&mut self, relay: RelayId) {
        self.0.remove(&relay);
    }
}

/// One proof for each relay that is in quarantine or in `fresh`, and the names of the others that
/// are suspected: those that drop witnesses, and those above an unheard store.
pub fn accusations(
    topology: &Topology,
    fleet: &FleetState,
    fresh: &[Proof],
) -> (Vec<Proof>, Vec<String>) {
    let registry = &topology.registry;
    let serving = |relay: &RelayId| registry.relays.get(relay.index()).filter(|it| !it.removed);
    let proofs = fleet.quarantined.values().chain(fresh).map(|proof| (proof.relay(), proof));
    let proofs: BTreeMap<_, _> = proofs.filter(|(relay, _)| serving(relay).is_some()).collect();

    let above_unheard = above_unheard_stores(topology, &fleet.unheard_stores);
    let suspected: BTreeSet<_> = fleet.droppers.named(registry).chain(above_unheard).collect();
    let unproven = suspected.iter().filter(|relay| !proofs.contains_key(relay));
    let names = unproven.filter_map(serving).map(|relay| relay.name.clone()).collect();
    (proofs.into_values().cloned().collect(), names)
}

/// For each route to an unheard store, the highest relay below which no store was heard, or else the
/// last. `unheard` is in order, and has each store's number of hosts.
fn above_unheard_stores(topology: &Topology, unheard: &[(StoreId, u32)]) -> Vec<RelayId> {
    // If no store was heard, the trouble is more likely this querier's own.
    if unheard.is_empty() || unheard.len() >= topology.stores().count() {
        return Vec::new();
    }
    let (mut has_heard_store, mut dark) = (vec![false; topology.registry.relays.len()], Vec::new());
    for (store, parts) in topology.stores() {
        let routes = topology.routes(parts.start);
        match unheard.binary_search_by_key(&store, |&(id, _)| id) {
            Ok(at) => dark.extend(routes.iter().filter(|_| unheard[at].1 >= HOSTS_TO_NAME_RELAYS)),
            Err(_) => routes.iter().flatten().for_each(|it| has_heard_store[it.index()] = true),
        }
    }
    let suspect = |route: &Route| {
        route.iter().find(|it| !has_heard_store[it.index()]).or(route.last()).copied()
    };
    dark.into_iter().filter_map(suspect).collect()
}
