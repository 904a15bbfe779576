use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{AgentId, FleetKeys, PublicKey, Registry, RelayId, Rotation, StoreId};

/// The header of a relay view's file. Files of the first release have no header.
const HEADER: &[u8] = b"tallyproof chart 2\n";

/// The part of the registry that one relay needs. It holds no secret and no host name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayView {
    pub version: u32,
    pub relay: RelayId,
    /// The fleet's first key. See [`Self::keys`].
    pub fleet_key: PublicKey,
    /// How many paths there are from a store or a relay to the layer above.
    pub paths: u8,
    /// Where the queriers are, by ID. A relay with no `parents` reports to them, and any other
    /// does when they ask it to.
    pub queriers: Vec<SocketAddr>,
    pub parents: Vec<Neighbour>,
    pub children: Vec<Neighbour>,
    /// The stores whose agents talk to this relay.
    pub stores: Vec<ServedStore>,
    /// Every relay with a path through this one, in order of ID.
    pub relays_below: Vec<(RelayId, PublicKey)>,
    /// Every agent with a path through this one, in order of ID.
    pub agents_below: Vec<(AgentId, PublicKey)>,
    pub rotations: Vec<Rotation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    pub relay: RelayId,
    pub key: PublicKey,
    pub address: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServedStore {
    pub store: StoreId,
    /// All of the store's relays, this one included.
    pub relays: Vec<RelayId>,
    /// The store's agents and their seats, sorted by both. Agents that have left leave gaps in the
    /// seats.
    pub agents: Vec<(AgentId, u32)>,
    /// Whether its agents may talk to each other. A relay learns of a change within seconds, and an
    /// agent only at its next check-in.
    pub lan: bool,
}

impl RelayView {
    pub fn keys(&self) -> FleetKeys<'_> {
        FleetKeys { first: self.fleet_key, rotations: &self.rotations }
    }

    pub fn agent_key(&self, agent: AgentId) -> Option<PublicKey> {
        look_up(&self.agents_below, agent)
    }

    pub fn relay_key(&self, relay: RelayId) -> Option<PublicKey> {
        look_up(&self.relays_below, relay)
    }

    /// Whether some ID or seat has a different owner in `other`, which happens only after a
    /// restore. The relay must then discard everything that it derived from the old view.
    pub fn contradicts(&self, other: &Self) -> bool {
        fn differ<K: Ord + Copy, V: PartialEq + Copy>(these: &[(K, V)], those: &[(K, V)]) -> bool {
            these.iter().any(|&(id, this)| look_up(those, id).is_some_and(|that| this != that))
        }
        let ((seats, holders), (other_seats, other_holders)) = (self.seating(), other.seating());
        self.relay != other.relay
            || differ(&self.relays_below, &other.relays_below)
            || differ(&self.agents_below, &other.agents_below)
            || differ(&seats, &other_seats)
            || differ(&holders, &other_holders)
    }

    /// Each served agent's seat, and each seat's agent.
    fn seating(&self) -> (Sorted<AgentId, Seat>, Sorted<Seat, AgentId>) {
        let (mut seats, mut holders) = (Vec::new(), Vec::new());
        for ServedStore { store, agents, .. } in &self.stores {
            seats.extend(agents.iter().map(|&(agent, seat)| (agent, (*store, seat))));
            holders.extend(agents.iter().map(|&(agent, seat)| ((*store, seat), agent)));
        }
        seats.sort_unstable();
        holders.sort_unstable();
        (seats, holders)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, HEADER.to_vec()).expect("a relay view always encodes")
    }

    /// A view from the first release has no seats. It is read as an empty view of version 0, which
    /// still identifies the relay, so that the relay can fetch a whole view.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, postcard::Error> {
        if let Some(view) = bytes.strip_prefix(HEADER) {
            return postcard::from_bytes(view);
        }
        let (_, relay, fleet_key, paths, queriers): (u32, _, _, _, _) =
            postcard::from_bytes(bytes)?;
        let (version, parents, children, stores, relays_below, agents_below) = Default::default();
        Ok(Self {
            version,
            relay,
            fleet_key,
            paths,
            queriers,
            parents,
            children,
            stores,
            relays_below,
            agents_below,
            rotations: Vec::new(),
        })
    }
}

type Seat = (StoreId, u32);
type Sorted<K, V> = Vec<(K, V)>;

fn look_up<K: Ord + Copy, V: Copy>(sorted: &[(K, V)], id: K) -> Option<V> {
    sorted.binary_search_by_key(&id, |&(id, _)| id).ok().map(|at| sorted[at].1)
}

/// Builds the view of any relay in one registry.
pub struct RelayViews<'a> {
    registry: &'a Registry,
    topology_index: TopologyIndex,
}

impl<'a> RelayViews<'a> {
    pub fn new(registry: &'a Registry) -> Self {
        Self { registry, topology_index: TopologyIndex::new(registry) }
    }

    pub fn of(&self, relay: RelayId) -> RelayView {
        self.topology_index.view(self.registry, relay)
    }
}

/// One version's paths indexed from parent to child, so that any relay's view is quick to build. It
/// takes four bytes per agent, so a querier can keep an index for each recent version.
pub struct TopologyIndex {
    pub version: u32,
    children: Vec<Vec<RelayId>>,
    stores: Vec<Vec<StoreId>>,
    agents: Vec<Vec<AgentId>>,
}

impl TopologyIndex {
    pub fn new(registry: &Registry) -> Self {
        let mut children = vec![Vec::new(); registry.relays.len()];
        for (id, relay) in registry.serving() {
            relay.parents.iter().for_each(|parent| children[parent.index()].push(id));
        }
        let mut stores = vec![Vec::new(); registry.relays.len()];
        for id in (0..registry.stores.len() as u32).map(StoreId) {
            registry.paths_of(id).iter().for_each(|relay| stores[relay.index()].push(id));
        }
        let mut agents = vec![Vec::new(); registry.stores.len()];
        registry.members().for_each(|(id, agent)| agents[agent.store.index()].push(id));
        Self { version: registry.version, children, stores, agents }
    }

    /// `registry` must be the one that this topology index was made from.
    pub fn view(&self, registry: &Registry, relay: RelayId) -> RelayView {
        let agents = union(&self.stores_below(relay), |store| &self.agents[store.index()]);
        self.view_with(registry, relay, &agents)
    }

    /// The relay's view, with only `agents` in `agents_below`.
    pub(crate) fn view_with(
        &self,
        registry: &Registry,
        relay: RelayId,
        agents: &[AgentId],
    ) -> RelayView {
        let seated = |&agent: &AgentId| (agent, registry.agents[agent.index()].seat);
        let served = |&store: &StoreId| ServedStore {
            store,
            relays: registry.paths_of(store),
            agents: self.agents[store.index()].iter().map(seated).collect(),
            lan: registry.uses_lan(store),
        };
        let below = self.relays_below(relay);
        RelayView {
            version: registry.version,
            relay,
            fleet_key: registry.fleet_key,
            paths: registry.stores.first().map_or(1, |store| store.relays.len() as u8),
            queriers: registry.queriers.iter().map(|querier| querier.address).collect(),
            parents: registry.neighbours(&registry.relays[relay.index()].parents),
            children: registry.neighbours(&self.children[relay.index()]),
            stores: self.stores[relay.index()].iter().map(served).collect(),
            relays_below: below.iter().map(|&id| (id, registry.relays[id.index()].key)).collect(),
            agents_below: agents.iter().map(|&id| (id, registry.agents[id.index()].key)).collect(),
            rotations: registry.rotations.clone(),
        }
    }

    pub(crate) fn knows(&self, relay: RelayId) -> bool {
        relay.index() < self.children.len()
    }

    /// In order of ID.
    pub fn agents_in(&self, store: StoreId) -> &[AgentId] {
        &self.agents[store.index()]
    }

    /// In order of ID.
    pub(crate) fn stores_below(&self, relay: RelayId) -> Vec<StoreId> {
        let relays = [&self.relays_below(relay)[..], &[relay]].concat();
        union(&relays, |relay| &self.stores[relay.index()])
    }

    fn relays_below(&self, relay: RelayId) -> Vec<RelayId> {
        let mut below = Vec::new();
        let mut layer = vec![relay];
        while !layer.is_empty() {
            layer = union(&layer, |relay| &self.children[relay.index()]);
            below.extend(&layer);
        }
        below.sort_unstable();
        below
    }
}

impl Registry {
    pub fn neighbours(&self, relays: &[RelayId]) -> Vec<Neighbour> {
        let neighbour = |&relay: &RelayId| {
            let entry = &self.relays[relay.index()];
            Neighbour { relay, key: entry.key, address: entry.address }
        };
        relays.iter().map(neighbour).collect()
    }
}

fn union<'a, A, B: Ord + Copy + 'a>(owners: &[A], list: impl Fn(&A) -> &'a Vec<B>) -> Vec<B> {
    let mut all: Vec<B> = owners.iter().flat_map(list).copied().collect();
    all.sort_unstable();
    all.dedup();
    all
}
