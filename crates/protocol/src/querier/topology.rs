use std::{
    collections::HashMap,
    hash::BuildHasher,
    sync::{Arc, OnceLock},
};

use rustc_hash::FxBuildHasher;
use tallyproof_registry::{AgentId, Registry, RelayId, SecretKey, StoreId};
use tallyproof_sketch::ReceiptKey;

use crate::wire::{LinkKey, Method, PartId, QueriersHash, Route, Seats};

/// One version of the registry, with the indexes and keys that a querier derives from it once.
pub struct Topology {
    pub registry: Arc<Registry>,
    pub(super) queriers_hash: QueriersHash,
    /// The fleet key that is in force in this version.
    pub(super) key: SecretKey,
    /// In order of ID.
    pub(super) members: Vec<AgentId>,
    /// In order of ID, so a store's parts are together.
    pub(super) parts: Vec<Part>,
    /// By store ID, where its parts begin. A last entry says where they all end.
    first_parts: Vec<u32>,
    /// The members in order of part and seat.
    pub(super) hosts: Vec<(AgentId, ReceiptKey)>,
    /// By part and by seat, how many of the part's seats come before it.
    positions: Vec<[u8; 256]>,
    /// The members in order of a hash of their names, once a question has named one.
    by_name: OnceLock<Vec<(u64, AgentId)>>,
    /// By agent ID.
    places: Vec<Option<Place>>,
    direct_keys: Vec<Option<LinkKey>>,
    /// From each earlier ID of a member that has been moved or renamed to the ID that it has now.
    pub(super) moved: HashMap<AgentId, AgentId>,
    /// By store ID. The routes that end at one relay are together.
    routes: Vec<Vec<Route>>,
    /// By relay ID.
    relay_keys: Vec<Option<LinkKey>>,
}

pub struct Part {
    pub id: PartId,
    pub seats: Seats,
    /// Where its hosts begin in [`Topology::hosts`].
    pub first: usize,
    /// Whether all its hosts are in one region, as they are unless an old release enrolled them.
    pub has_one_region: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// The position in [`Topology::parts`].
    pub part: u32,
    pub seat: u8,
}

impl Topology {
    /// Takes a fraction of a second for a large fleet. Reusing the keys of `earlier` saves most of
    /// that.
    pub fn new(fleet: &SecretKey, registry: Arc<Registry>, earlier: Option<&Self>) -> Self {
        let earlier = earlier.filter(|earlier| earlier.key.public() == fleet.public());
        let place = |(agent, entry): (_, &tallyproof_registry::AgentEntry)| {
            (PartId::of(entry.store, entry.seat), agent)
        };
        let mut seated: Vec<_> = registry.members().map(place).collect();
        let members = seated.iter().map(|&(_, agent)| agent).collect();
        seated.sort_unstable();
        seated.dedup_by_key(|&mut (place, _)| place);

        let entry = |agent: AgentId| &registry.agents[agent.index()];
        let keys = |agent| {
            earlier.and_then(|earlier| earlier.keys_for(agent, &registry)).unwrap_or_else(|| {
                let secret = registry.agent_secret(fleet, agent);
                (ReceiptKey::new(&secret), LinkKey::direct(&secret))
            })
        };
        let mut direct_keys = vec![None; registry.agents.len()];
        let (mut parts, mut hosts) = (Vec::new(), Vec::with_capacity(seated.len()));
        let (mut places, mut positions) = (vec![None; registry.agents.len()], Vec::new());
        for of_part in seated.chunk_by(|a, b| a.0.0 == b.0.0) {
            let (((id, _), first_agent), part) = (of_part[0], parts.len() as u32);
            let is_alike = |&(_, agent): &_| entry(agent).region == entry(first_agent).region;
            let seats = of_part.iter().map(|&((_, seat), _)| seat).collect();
            let has_one_region = of_part.iter().all(is_alike);
            parts.push(Part { id, seats, first: hosts.len(), has_one_region });
            let positions = positions.push_mut([0; 256]);
            for (position, &((_, seat), agent)) in (0..=u8::MAX).zip(of_part) {
                positions[usize::from(seat)] = position;
                places[agent.index()] = Some(Place { part, seat });
                let (receipt_key, direct_key) = keys(agent);
                hosts.push((agent, receipt_key));
                direct_keys[agent.index()] = Some(direct_key);
            }
        }

        let first_part = |store| parts.partition_point(|it: &Part| it.id.store.0 < store) as u32;
        let first_parts = (0..=registry.stores.len() as u32).map(first_part).collect();
        let routes_of =
            |relays: &[RelayId]| relays.iter().flat_map(|&it| routes_to(&registry, it)).collect();
        let stores = (0..registry.stores.len() as u32).map(StoreId);
        let routes = stores.map(|store| routes_of(&registry.paths_of(store))).collect();
        let relay_key = |(at, relay): (usize, &tallyproof_registry::RelayEntry)| {
            let is_known =
                |it: &&Self| it.registry.relays.get(at).is_some_and(|old| old.key == relay.key);
            let known = earlier.filter(is_known).map(|earlier| earlier.relay_keys[at]);
            known.unwrap_or_else(|| LinkKey::between(fleet, &relay.key))
        };
        let relay_keys = registry.relays.iter().enumerate().map(relay_key).collect();
        let (moved, key) = (moves(&registry), fleet.clone());
        let queriers_hash = QueriersHash::of(&registry.direct_addresses());
        Self {
            queriers_hash,
            members,
            parts,
            first_parts,
            hosts,
            positions,
            by_name: OnceLock::new(),
            places,
            direct_keys,
            moved,
            routes,
            relay_keys,
            registry,
            key,
        }
    }

    pub(super) fn place(&self, agent: AgentId) -> Option<Place> {
        *self.places.get(agent.index())?
    }

    /// The position in `hosts`. The seat must be one of the part's.
    pub(super) fn host_index(&self, place: Place) -> usize {
        let (part, seat) = (place.part as usize, usize::from(place.seat));
        self.parts[part].first + usize::from(self.positions[part][seat])
    }

    /// The seat must be one of the part's.
    pub(super) fn host(&self, part: usize, seat: u8) -> &(AgentId, ReceiptKey) {
        &self.hosts[self.host_index(Place { part: part as u32, seat })]
    }

    pub(super) fn agents(&self, part: usize, seats: Seats) -> impl Iterator<Item = AgentId> {
        seats.iter().map(move |seat| self.host(part, seat).0)
    }

    /// The members with this name.
    pub(super) fn named(&self, name: &str) -> impl Iterator<Item = AgentId> {
        let name_of = |agent: AgentId| &*self.registry.agents[agent.index()].host;
        let all = self.by_name.get_or_init(|| {
            let hashed = self.members.iter().map(|&it| (FxBuildHasher.hash_one(name_of(it)), it));
            let mut all = Vec::from_iter(hashed);
            all.sort_unstable_by_key(|it| it.0);
            all
        });
        let hash = FxBuildHasher.hash_one(name);
        let alike = all[all.partition_point(|it| it.0 < hash)..].iter();
        alike
            .take_while(move |it| it.0 == hash)
            .map(|it| it.1)
            .filter(move |&it| name_of(it) == name)
    }

    /// The seats of these agents, by part. Agents that are not members are left out.
    pub(super) fn seats_of(&self, agents: impl IntoIterator<Item = AgentId>) -> Vec<Seats> {
        let mut seats = vec![Seats::default(); self.parts.len()];
        for Place { part, seat } in agents.into_iter().filter_map(|agent| self.place(agent)) {
            seats[part as usize].insert(seat);
        }
        seats
    }

    pub(super) fn part_index(&self, id: PartId) -> Option<usize> {
        let parts = self.parts_of(id.store)?;
        let at = self.parts[parts.clone()].binary_search_by_key(&id, |part| part.id).ok()?;
        Some(parts.start + at)
    }

    fn parts_of(&self, store: StoreId) -> Option<std::ops::Range<usize>> {
        let &[first, end] = self.first_parts.get(store.index()..)?.first_chunk()?;
        Some(first as usize..end as usize)
    }

    /// Each store that has members, with the positions of its parts.
    pub(super) fn stores(&self) -> impl Iterator<Item = (StoreId, std::ops::Range<usize>)> {
        self.parts.chunk_by(|a, b| a.id.store == b.id.store).scan(0, |next, parts| {
            let start = std::mem::replace(next, *next + parts.len());
            Some((parts[0].id.store, start..*next))
        })
    }

    /// The positions of all the parts of this part's store.
    pub(super) fn parts_beside(&self, part: usize) -> std::ops::Range<usize> {
        self.parts_of(self.parts[part].id.store).expect("a part's store is in the registry")
    }

    /// The cheapest way to gather a part's receipts.
    pub(super) fn method(&self, part: usize) -> Method {
        if self.registry.uses_lan(self.parts[part].id.store) {
            Method::OverLan
        } else {
            Method::Folded
        }
    }

    pub(super) fn routes(&self, part: usize) -> &[Route] {
        &self.routes[self.parts[part].id.store.index()]
    }

    pub(super) fn relay_key(&self, relay: RelayId) -> Option<&LinkKey> {
        self.relay_keys.get(relay.index())?.as_ref()
    }

    /// The key of a member's direct paths.
    pub fn direct_key(&self, agent: AgentId) -> Option<LinkKey> {
        *self.direct_keys.get(agent.index())?
    }

    fn keys_for(&self, agent: AgentId, newer: &Registry) -> Option<(ReceiptKey, LinkKey)> {
        let (_, key) = self.hosts[self.host_index(self.place(agent)?)];
        let is_same = self.registry.agents[agent.index()].key == newer.agents[agent.index()].key;
        is_same.then_some(key).zip(self.direct_key(agent))
    }
}

fn moves(registry: &Registry) -> HashMap<AgentId, AgentId> {
    let mut ended = HashMap::<_, Vec<_>>::new();
    for (agent, entry) in (0..).map(AgentId).zip(&registry.agents) {
        if entry.until.is_some() {
            ended.entry(entry.key).or_default().push(agent);
        }
    }
    let moved = registry.members().filter_map(|(new, entry)| Some((ended.get(&entry.key)?, new)));
    moved.flat_map(|(earlier, new)| earlier.iter().map(move |&old| (old, new))).collect()
}

/// Every chain of relays from the top down to `relay`.
fn routes_to(registry: &Registry, relay: RelayId) -> Vec<Route> {
    let parents = &registry.relays[relay.index()].parents;
    let mut routes: Vec<_> =
        parents.iter().flat_map(|&parent| routes_to(registry, parent)).collect();
    routes.extend(registry.reports_to_queriers(relay).then(Route::new));
    routes.retain_mut(|route| route.try_push(relay).is_ok());
    routes
}
