//! The relays that an answer names.

use std::collections::BTreeSet;

use tallyproof_registry::{Registry, RelayId};
use tallyproof_sketch::Proof;

use super::{Topology, fleet_state::FleetState};

/// The most proofs in one answer's evidence, at up to 3 KB each. That covers a sixth of Larkspur's
/// relays. Without a limit, forgers would decide how long an answer takes to sign and to save.
const MAX_PROOFS: usize = 512;

/// The relays to name, with proof and without.
pub struct Accusations<'a> {
    /// One for each relay. Those of the latest sweep come first.
    pub proofs: Vec<&'a Proof>,
    pub forgers: Vec<String>,
    pub suspected: Vec<String>,
}

impl<'a> Accusations<'a> {
    /// Has a proof for each relay that is quarantined or convicted in `fresh`. Droppers are only
    /// suspected.
    pub fn new(topology: &Topology, fleet: &'a FleetState, fresh: &'a [Proof]) -> Self {
        let registry = &topology.registry;
        let serving = |relay: RelayId| registry.relays.get(relay.index()).filter(|it| !it.removed);
        let mut proven = BTreeSet::new();
        let holds = |id| fleet.proven_since.get(id).is_some_and(|&it| it <= registry.version);
        let standing = fleet.quarantined.iter().filter(|it| holds(it.0));
        let proofs = (fresh.iter().chain(standing.map(|it| it.1)))
            .filter(|proof| serving(proof.relay()).is_some() && proven.insert(proof.relay()))
            .collect();

        let cutting_off = fleet.cut_off_stores.named(&fleet.unheard_stores);
        let cutting_off = cutting_off.filter(|&relay| !fleet.pings.is_silent(relay));
        let suspected: BTreeSet<_> = fleet.droppers.named(registry).chain(cutting_off).collect();
        let mut named = proven;
        let mut name =
            |relay| serving(relay).filter(|_| named.insert(relay)).map(|it| it.name.clone());
        let forgers = fleet.forgers.named().chain(fleet.quarantined.keys().copied());
        let forgers = forgers.filter_map(&mut name).collect();
        Self { proofs, forgers, suspected: suspected.into_iter().filter_map(name).collect() }
    }

    /// The proofs that fit into evidence, in order of relay, and the names of the other forgers
    /// and of the droppers.
    pub fn for_evidence(mut self, registry: &Registry) -> (Vec<Proof>, Vec<String>, Vec<String>) {
        let left_out = self.proofs.drain(self.proofs.len().min(MAX_PROOFS)..);
        self.forgers.extend(left_out.map(|it| registry.relays[it.relay().index()].name.clone()));
        self.proofs.sort_unstable_by_key(|proof| proof.relay());
        (self.proofs.into_iter().cloned().collect(), self.forgers, self.suspected)
    }
}
