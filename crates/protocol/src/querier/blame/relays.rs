//! Names relays that drop witnesses, even while other routes make up for them.
//!
//! A witness that arrives over one route proves that its agent replies. The querier then asks the
//! host's other routes for it, for as long as any outage lasts. Dropping cannot be proven, and a
//! dead relay looks the same. A store that is silent altogether says nothing of its relays.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyproof_registry::{AgentId, Registry, RelayId};
use tallyproof_sketch::Proof;

use crate::{
    Time,
    querier::{Topology, fleet_state::FleetState, sweep::OpenSweep},
    wire::Route,
};

/// A relay is named only after it has failed in this many sweeps, and for as many hosts. One or two
/// hosts may have gone down, be compromised, or have no link to the relay.
pub const FAILURES_TO_NAME: usize = 3;

const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);

/// The most proofs in one answer's evidence, at up to 3 KB each. That covers a sixth of Larkspur's
/// relays. Without a limit, forgers would decide how long an answer takes to sign and to save.
const MAX_PROOFS: usize = 512;

#[derive(Default)]
pub struct Droppers(BTreeMap<RelayId, Suspicion>);

/// A relay's failures since it last delivered a witness.
struct Suspicion {
    sweeps: usize,
    /// The relays above this relay on every route that lost a witness. Any could be the real
    /// dropper.
    above: Vec<RelayId>,
    /// The first few hosts whose witnesses were lost.
    hosts: BTreeSet<AgentId>,
    updated_at: Time,
}

impl Droppers {
    /// Learns from a sweep that is over. A route that brought nothing counts against its highest
    /// relay that brought nothing over any route.
    pub fn update(&mut self, now: Time, sweep: &OpenSweep, quarantined: &BTreeMap<RelayId, Proof>) {
        let topology = &sweep.receipts.topology;
        let works = |relay: RelayId| sweep.reports.has_crossed(relay);
        self.0.retain(|&relay, it| !works(relay) && now - it.updated_at < FORGOTTEN_AFTER);
        let mut failed = BTreeSet::new();
        for (part, hosts) in sweep.witnessed() {
            let is_open = |route: &&Route| !route.iter().any(|it| quarantined.contains_key(it));
            for route in topology.routes(part).iter().filter(is_open) {
                let Some(at) = route.iter().position(|&relay| !works(relay)) else { continue };
                let suspicion = self.0.entry(route[at]).or_insert_with(|| {
                    let (above, hosts) = (route[..at].to_vec(), BTreeSet::new());
                    Suspicion { sweeps: 0, above, hosts, updated_at: now }
                });
                suspicion.sweeps += usize::from(failed.insert(route[at]));
                suspicion.above.retain(|it| route.contains(it));
                if suspicion.hosts.len() < FAILURES_TO_NAME {
                    suspicion.hosts.extend(&hosts);
                }
                suspicion.updated_at = now;
            }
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
            suspicion.sweeps.min(suspicion.hosts.len()) >= FAILURES_TO_NAME
                && (suspicion.above.is_empty() || working.count() < 2)
        })
    }

    pub fn forget(&mut self, relay: RelayId) {
        self.0.remove(&relay);
    }
}

/// The relays to name, with proof and without.
pub struct Accusations<'a> {
    /// One for each relay. Those of the latest sweep come first.
    pub proofs: Vec<&'a Proof>,
    pub suspected: Vec<String>,
}

impl<'a> Accusations<'a> {
    /// Has a proof for each relay that is quarantined or convicted in `fresh`. Droppers are only
    /// suspected.
    pub fn new(topology: &Topology, fleet: &'a FleetState, fresh: &'a [Proof]) -> Self {
        let registry = &topology.registry;
        let serving = |relay: RelayId| registry.relays.get(relay.index()).filter(|it| !it.removed);
        let mut proven = BTreeSet::new();
        let proofs = (fresh.iter().chain(fleet.quarantined.values()))
            .filter(|proof| serving(proof.relay()).is_some() && proven.insert(proof.relay()))
            .collect();

        let cutting_off = fleet.cut_off_stores.named(&fleet.unheard_stores);
        let suspected: BTreeSet<_> = fleet.droppers.named(registry).chain(cutting_off).collect();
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
