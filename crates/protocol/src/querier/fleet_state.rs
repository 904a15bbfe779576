//! What the querier has learned about the fleet from earlier sweeps. None of it can change a count,
//! and after a restart it is learned again within a sweep or two.

use std::collections::{BTreeMap, HashMap};

use rand::{Rng, seq::IteratorRandom};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, RelayId, StoreId};
use tallyproof_sketch::Proof;

use super::{
    Topology,
    batch::{Absences, Batch, Presence},
    blame::{CutOffStores, Droppers},
    pings::Pings,
    trip_loss::TripLoss,
};
use crate::wire::{IndicatorHint, PartId, Route};

#[derive(Default)]
pub struct FleetState {
    pub indicators: IndicatorHint,
    pub last_heard: LastHeard,
    pub absences: Absences,
    /// The hosts that the latest sweep heard in spite of a notice. The next sweep waits for
    /// them, since their notices end only once the ledger has saved that.
    pub back_on: Vec<AgentId>,
    /// The stores that the latest sweep did not hear, and how many hosts each should have running.
    pub unheard_stores: Vec<(StoreId, u32)>,
    /// How many hosts the latest sweep did not hear.
    pub unheard_hosts: u32,
    /// The stores whose LAN the latest sweep used, and how many hosts it heard over each.
    pub lan_stores: Vec<(StoreId, u32)>,
    pub quarantined: BTreeMap<RelayId, Proof>,
    /// The route that each part moved to after its last route failed, and whether the new route was
    /// chosen because it delivered the missing receipts. A hostile relay can arrange to be that
    /// rescuer, so every second move picks a route at random.
    pub preferred_routes: HashMap<PartId, (Route, bool)>,
    /// The last two store relays whose routes failed each part. A random move avoids both if it
    /// can, or two hostile relays could pass a part back and forth.
    pub failed_relays: HashMap<PartId, [Option<RelayId>; 2]>,
    pub trip_loss: TripLoss,
    pub droppers: Droppers,
    pub cut_off_stores: CutOffStores,
    pub pings: Pings,
}

/// When hosts' receipts last arrived, in Unix milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastHeard {
    /// When the latest sweep began. That sweep heard every member that is not in `silent`.
    pub swept_at: Option<u64>,
    pub registry_version: u32,
    /// When each silent host was last heard, or `None` if this querier has never heard it.
    pub silent: BTreeMap<AgentId, Option<u64>>,
}

impl LastHeard {
    pub(super) fn update(
        &mut self,
        swept_at: u64,
        registry_version: u32,
        silent: impl Iterator<Item = AgentId>,
    ) {
        let since = |agent| (agent, self.silent.get(&agent).copied().unwrap_or(self.swept_at));
        *self = Self {
            silent: silent.map(since).collect(),
            swept_at: Some(swept_at),
            registry_version,
        };
    }
}

impl FleetState {
    /// Learns from a batch that has just finished.
    pub fn update(&mut self, batch: &Batch, rng: &mut impl Rng) {
        let (receipts, registry) = (&batch.receipts, &batch.receipts.topology.registry);
        self.unheard_stores = receipts.unheard_stores();
        self.unheard_hosts = receipts.counts().unheard;
        self.lan_stores = batch.lan_stores();
        self.back_on = batch.back_on();
        for (part, failed, rescuer) in batch.failed_routes() {
            // Batches that were in flight together saw the same failure, which moves a part once.
            let id = receipts.topology.parts[part].id;
            let moved_to = self.preferred_routes.get(&id).map(|(route, _)| route);
            if moved_to.is_some_and(|it| it != failed)
                && moved_to == self.first_route(&receipts.topology, part)
            {
                continue;
            }
            let routes = self.routes(&receipts.topology, part);
            let is_other = |route: &&&Route| {
                route.iter().zip(failed).all(|(a, b)| a != b) && self.droppers.trusts(route)
            };
            let was_rescued = self.preferred_routes.get(&id).is_some_and(|&(_, it)| it);
            let relays = self.failed_relays.entry(id).or_default();
            if relays[0] != failed.last().copied() {
                *relays = [failed.last().copied(), relays[0]];
            }
            let others = routes.iter().filter(is_other);
            let untried = others.clone().filter(|route| route.last().copied() != relays[1]);
            let drawn = untried.choose(rng).or_else(|| others.choose(rng)).copied();
            let better = if was_rescued { drawn.or(rescuer) } else { rescuer.or(drawn) };
            let better = better.map(|route| (id, (route.clone(), better != drawn)));
            self.preferred_routes.extend(better);
        }
        let silent = [Presence::Unheard, Presence::Away, Presence::SwitchedOff]
            .map(|it| receipts.agents(it));
        self.last_heard.update(batch.unix_ms, registry.version, silent.into_iter().flatten());
    }

    /// Takes hosts whose receipts came late off the silent list, unless a later batch has replaced
    /// the list.
    pub fn note_late_receipts(&mut self, batch: &Batch) {
        if self.last_heard.swept_at == Some(batch.unix_ms) {
            self.last_heard.silent.retain(|&agent, _| batch.receipts.verdicts(agent).is_none());
        }
    }

    /// The routes to a part that avoid every relay in quarantine.
    pub fn routes<'a>(&self, topology: &'a Topology, part: usize) -> Vec<&'a Route> {
        topology.routes(part).iter().filter(|route| self.is_open(route)).collect()
    }

    /// Whether any host can be asked at all.
    pub fn has_open_route(&self, topology: &Topology) -> bool {
        (0..topology.parts.len()).flat_map(|it| topology.routes(it)).any(|it| self.is_open(it))
    }

    pub fn is_open(&self, route: &Route) -> bool {
        route.iter().all(|it| !self.quarantined.contains_key(it))
    }

    /// The single route that the first trip takes to a part. A route is kept for as long as it
    /// works, so a relay that fails or flaps delays only one sweep.
    pub fn first_route<'a>(&self, topology: &'a Topology, part: usize) -> Option<&'a Route> {
        let (id, routes) = (topology.parts[part].id, self.routes(topology, part));
        let preferred = self.preferred_routes.get(&id).map(|(route, _)| route);
        // With three paths, a step of four changes both the last relay and its parent, which
        // spreads a store's parts over the relays.
        let spread_out = (id.store.index() + 4 * id.number as usize) % routes.len().max(1);
        let usual = routes.iter().position(|&route| Some(route) == preferred).unwrap_or(spread_out);
        let mut in_turn = routes[usual..].iter().chain(&routes[..usual]);
        in_turn.find(|route| self.pings.is_in_reach(route[0])).or(routes.get(usual)).copied()
    }

    /// One route to each of a part's relays, or every route if a suspected dropper is on any of
    /// them. The `working` route is taken to its relay, and the others are drawn at random.
    pub fn routes_to_each_relay<'a>(
        &self,
        topology: &'a Topology,
        part: usize,
        working: Option<&Route>,
        rng: &mut impl Rng,
    ) -> Vec<&'a Route> {
        let routes = self.routes(topology, part);
        if !routes.iter().all(|route| self.droppers.trusts(route)) {
            return routes;
        }
        let choose = |to_one_relay: &[&'a Route]| {
            let in_reach = to_one_relay.iter().filter(|route| self.pings.is_in_reach(route[0]));
            let known = to_one_relay.iter().find(|&&route| Some(route) == working);
            known.or_else(|| in_reach.choose(rng)).or(to_one_relay.first()).copied()
        };
        routes.chunk_by(|a, b| a.last() == b.last()).filter_map(choose).collect()
    }
}
