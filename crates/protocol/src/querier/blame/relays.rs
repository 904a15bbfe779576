//! Names relays that drop witnesses, even while other routes make up for them.
//!
//! A witness that arrives over one route proves that its agent replied, so every other route that
//! requested the witness has lost it. Dropping cannot be proven, and a dead relay looks the same.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyproof_registry::{AgentId, Registry, RelayId, StoreId};
use tallyproof_sketch::{Proof, chance_of_at_least};

use crate::{
    Time,
    querier::{Topology, batch::OpenQuery, fleet_state::FleetState},
    wire::Route,
};

/// A relay is named once the probability that its losses are random falls below this.
const FALSE_NAMINGS: f64 = 1e-7;

/// A floor on a route's assumed loss rate, even on good links.
const LEAST_LOSS: f64 = 0.03;

/// Routes share links, so no more than this many that fail in one batch count as independent.
const LOSSES_PER_SWEEP: usize = 4;

/// A relay is named only for losing at least this many hosts. One or two hosts may be down, be
/// compromised, or have no link to the relay.
const HOSTS_TO_NAME_RELAYS: usize = 3;

const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);

/// The most proofs in one answer's evidence, at up to 3 KB each. That covers a sixth of Larkspur's
/// relays. Without a limit, forgers would decide how long an answer takes to sign and to save.
const MAX_PROOFS: usize = 512;

#[derive(Default)]
pub struct Droppers(BTreeMap<RelayId, Suspicion>);

/// A relay's losses since it last delivered a witness.
struct Suspicion {
    chance: f64,
    /// The relays above this relay on every route that lost a witness. Any could be the real
    /// dropper.
    above: Vec<RelayId>,
    /// The first few hosts whose witnesses were lost.
    hosts: BTreeSet<AgentId>,
    updated_at: Time,
}

impl Droppers {
    /// `requests` has the host and route of each request whose witness arrived over some route.
    /// `delivered` has the routes that brought any witness. `late` is an upper bound on the share
    /// of replies that came too late to be seen.
    pub fn update(
        &mut self,
        now: Time,
        requests: &[(AgentId, &Route)],
        delivered: &BTreeSet<Route>,
        late: f64,
    ) {
        // A top relay can write any route on a reply, so only those that were requested count.
        let (used, lost): (Vec<_>, Vec<_>) =
            requests.iter().partition(|(_, route)| delivered.contains(*route));
        let working: BTreeSet<_> = used.into_iter().flat_map(|&(_, route)| route).collect();
        self.0
            .retain(|relay, it| !working.contains(relay) && now - it.updated_at < FORGOTTEN_AFTER);

        let failed_at = |route: &Route| route.iter().position(|it| !working.contains(it));
        // Routes are counted, and not hosts, since one part's missing hosts can be most requests.
        let all_routes: BTreeSet<_> = requests.iter().map(|&(_, route)| route).collect();
        let lost_routes: BTreeSet<_> = lost.iter().map(|&&(_, route)| route).collect();
        let mut own_losses = BTreeMap::<_, usize>::new();
        for relay in lost_routes.iter().filter_map(|route| Some(route[failed_at(route)?])) {
            *own_losses.entry(relay).or_default() += 1;
        }
        let mut routes = BTreeMap::<_, BTreeSet<_>>::new();
        for &&(host, route) in &lost {
            let Some(at) = failed_at(route) else { continue };
            // A loss is weaker evidence on bad links or in overload. The background loss rate
            // leaves out this relay's own losses, so that dropping more does not excuse it.
            let own = own_losses[&route[at]];
            let loss = (lost_routes.len() - own + 1) as f64 / (all_routes.len() - own + 2) as f64;
            let loss = loss.max(late).clamp(LEAST_LOSS, 1.0);
            let suspicion = self.0.entry(route[at]).or_insert_with(|| {
                let (above, hosts) = (route[..at].to_vec(), BTreeSet::new());
                Suspicion { chance: 1.0, above, hosts, updated_at: now }
            });
            let routes = routes.entry(route[at]).or_default();
            if routes.len() < LOSSES_PER_SWEEP && routes.insert(route) {
                suspicion.chance *= loss;
            }
            suspicion.above.retain(|it| route.contains(it));
            suspicion.hosts.extend((suspicion.hosts.len() < HOSTS_TO_NAME_RELAYS).then_some(host));
            suspicion.updated_at = now;
        }
    }

    fn named(&self, registry: &Registry) -> impl Iterator<Item = RelayId> {
        self.0.keys().copied().filter(|&relay| self.is_named(relay, registry))
    }

    /// Losses that one relay above explains name nobody, unless no second parent could tell the
    /// two apart. A parent that is named itself cannot.
    fn is_named(&self, relay: RelayId, registry: &Registry) -> bool {
        let parents = registry.relays.get(relay.index()).into_iter().flat_map(|it| &it.parents);
        let working = parents.filter(|&&parent| !self.is_named(parent, registry));
        self.0.get(&relay).is_some_and(|suspicion| {
            suspicion.chance < FALSE_NAMINGS
                && suspicion.hosts.len() >= HOSTS_TO_NAME_RELAYS
                && (suspicion.above.is_empty() || working.count() < 2)
        })
    }

    /// Whether no relay on the route has lost a witness since it last delivered one.
    pub fn trusts(&self, route: &Route) -> bool {
        route.iter().all(|relay| !self.0.contains_key(relay))
    }

    pub fn forget(&mut self, relay: RelayId) {
        self.0.remove(&relay);
    }
}

/// The stores that sent receipts but lack more witnesses than chance explains, each with the number
/// that it lacks. Decoys come from the whole fleet, so they give the background loss rate.
pub fn withheld_stores(topology: &Topology, query: &OpenQuery) -> Vec<(StoreId, u32)> {
    let lacking = query.decoys.iter().filter(|&&it| !query.has_answered(it)).count();
    let loss = (lacking + 1) as f64 / (query.decoys.len() + 2) as f64;
    let mut stores = BTreeMap::<_, (u32, u32)>::new();
    let needed = query.sketch.iter().chain(query.decoys.iter().copied());
    for host in needed.filter(|&it| query.was_requested(it)) {
        let store = stores.entry(topology.registry.agents[host.index()].store).or_default();
        *store = (store.0 + u32::from(!query.has_answered(host)), store.1 + 1);
    }
    stores.retain(|_, &mut (lost, all)| {
        chance_of_at_least(lost.into(), all.into(), loss) < FALSE_NAMINGS
    });
    stores.into_iter().map(|(store, (lost, _))| (store, lost)).collect()
}

/// The relays to name, with proof and without.
pub struct Accusations<'a> {
    /// One for each relay. Those of the latest sweep come first.
    pub proofs: Vec<&'a Proof>,
    pub suspected: Vec<String>,
}

impl<'a> Accusations<'a> {
    /// Has a proof for each relay that is quarantined or convicted in `fresh`. Droppers, and relays
    /// above any of the lists of `stores`, are only suspected.
    pub fn new(
        topology: &Topology,
        fleet: &'a FleetState,
        fresh: &'a [Proof],
        stores: &[&[(StoreId, u32)]],
    ) -> Self {
        let registry = &topology.registry;
        let serving = |relay: RelayId| registry.relays.get(relay.index()).filter(|it| !it.removed);
        let mut proven = BTreeSet::new();
        let proofs = (fresh.iter().chain(fleet.quarantined.values()))
            .filter(|proof| serving(proof.relay()).is_some() && proven.insert(proof.relay()))
            .collect();

        let above = stores.iter().flat_map(|it| above_unheard_stores(topology, it));
        let above = above.chain(fleet.cut_off_stores.named(&fleet.unheard_stores));
        let suspected: BTreeSet<_> = fleet.droppers.named(registry).chain(above).collect();
        let unproven = suspected.difference(&proven).filter_map(|&relay| serving(relay));
        Self { proofs, suspected: unproven.map(|relay| relay.name.clone()).collect() }
    }

    /// The proofs that fit into evidence, in order of relay, and the names of all the other relays.
    pub fn for_evidence(mut self, registry: &Registry) -> (Vec<Proof>, Vec<String>) {
        let left_out = self.proofs.drain(self.proofs.len().min(MAX_PROOFS)..);
        self.suspected.extend(left_out.map(|it| registry.relays[it.relay().index()].name.clone()));
        self.proofs.sort_unstable_by_key(|proof| proof.relay());
        (self.proofs.into_iter().cloned().collect(), self.suspected)
    }
}

/// For each route to an unheard store, the highest relay below which no store was heard, or else
/// the route's last relay. `unheard` is sorted by store, and gives each store's number of hosts.
fn above_unheard_stores(topology: &Topology, unheard: &[(StoreId, u32)]) -> Vec<RelayId> {
    // If no store was heard, the fault is more likely in this querier's own link.
    if unheard.is_empty() || unheard.len() >= topology.stores().count() {
        return Vec::new();
    }
    let (mut has_heard_store, mut dark) = (vec![false; topology.registry.relays.len()], Vec::new());
    for (store, parts) in topology.stores() {
        let routes = topology.routes(parts.start);
        match unheard.binary_search_by_key(&store, |&(id, _)| id) {
            Ok(at) => dark
                .extend(routes.iter().filter(|_| unheard[at].1 as usize >= HOSTS_TO_NAME_RELAYS)),
            Err(_) => routes.iter().flatten().for_each(|it| has_heard_store[it.index()] = true),
        }
    }
    let suspect = |route: &Route| {
        route.iter().find(|it| !has_heard_store[it.index()]).or(route.last()).copied()
    };
    dark.into_iter().filter_map(suspect).collect()
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{SecretKey, Settings};

    use super::*;

    #[test]
    fn a_relay_is_not_named_for_losses_that_one_top_relay_explains() {
        let key = SecretKey::from_seed([0; 32]).public();
        let mut registry = Registry::new(key, Settings::default());
        for n in 0..6 {
            registry.add_relay(format!("r{n}"), key, ([127, 0, 0, 1], n).into());
        }
        registry.relays[4].parents = vec![RelayId(2), RelayId(3)];
        let route = |relays: [u32; 3]| Route::from(relays.map(RelayId));
        let working = [[0, 2, 5], [0, 3, 5], [1, 2, 5]].map(route);

        let mut droppers = Droppers::default();
        let mut named_after = |host, lost: &Route| {
            let routes = working.iter().cycle().take(99).chain([lost]);
            let requests: Vec<_> = routes.map(|route| (AgentId(host), route)).collect();
            droppers.update(Time::default(), &requests, &working.clone().into(), 0.0);
            Vec::from_iter(droppers.named(&registry))
        };
        for host in 0..10 {
            assert_eq!(named_after(host, &route([0, 2 + host % 2, 4])), []);
        }
        assert_eq!(named_after(0, &route([1, 2, 4])), [RelayId(4)]);
    }

    #[test]
    fn many_hosts_that_are_lost_on_one_route_do_not_excuse_another_relay() {
        let key = SecretKey::from_seed([0; 32]).public();
        let registry = Registry::new(key, Settings::default());
        let routes = |top| (10..110).map(move |last| Route::from_iter([top, last].map(RelayId)));
        let (working, dropped) = (BTreeSet::from_iter(routes(0)), Vec::from_iter(routes(1)));
        let crowded = Route::from_iter([0, 200].map(RelayId));
        let requests = working.iter().chain(&dropped[..10]).chain([&crowded; 250]);
        let requests = Vec::from_iter((0..).map(AgentId).zip(requests));

        let mut droppers = Droppers::default();
        (0..2).for_each(|_| droppers.update(Time::default(), &requests, &working, 0.0));
        assert_eq!(Vec::from_iter(droppers.named(&registry)), [RelayId(1)]);
    }
}
