//! Whom each trip of a sweep asks, for what, and over which routes.

use std::collections::BTreeMap;

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use tallyproof_registry::AgentId;

use super::{OpenSweep, Presence};
use crate::{
    querier::{fleet_state::FleetState, topology::Place},
    tuning::TUNING,
    wire::{Route, Seats, Task, WitnessRequest, Work},
};

/// This many leave a datagram room for the longest sweep.
const WITNESS_REQUESTS_PER_ORDER: usize = 16;

/// What a sweep knows of one part, besides its receipts.
#[derive(Clone, Default)]
pub struct PartState {
    /// The hosts that the last sweep heard, and that have not switched off since.
    pub expected: Seats,
    /// Hosts that were silent in the last sweep, and have yet to be asked over every route.
    unexpected: Seats,
    /// The route of the first trip, which alone may bring folded receipts.
    pub route: Option<Route>,
    /// Whether that route has brought an aggregate that is not authentic.
    pub is_spoiled: bool,
    /// How many expected hosts were first heard in a later trip, and the first route to bring one.
    pub rescued: usize,
    pub rescuer: Option<Route>,
}

impl OpenSweep {
    /// Asks every host for its receipt, over one route. A relay cannot skip a host unseen, so
    /// one is enough.
    ///
    /// Hosts that were silent last time probably still are, so they are asked over every route at
    /// once. If they are many, a network may be coming back, and that waits for the second trip.
    pub(super) fn plan_first_trip(&mut self, fleet: &FleetState, rng: &mut impl Rng) {
        let topology = self.receipts.topology.clone();
        let silent = topology.seats_of(fleet.last_heard.silent.keys().copied());
        self.parts.extend(silent.iter().enumerate().map(|(part, &silent)| {
            let running = self.receipts.seats(part, Presence::Unheard);
            let route = fleet.first_route(&topology, part).cloned();
            PartState {
                expected: running - silent,
                unexpected: running & silent,
                route,
                ..Default::default()
            }
        }));
        self.expected = self.parts.iter().map(|part| part.expected.len()).sum();
        self.missing = self.expected;
        let unexpected: usize = self.parts.iter().map(|part| part.unexpected.len()).sum();
        let are_few = unexpected <= self.tolerated();

        // In a random order, so that no store's uplink gets all its parts at once.
        let mut in_turn: Vec<_> = (0..self.parts.len()).collect();
        in_turn.shuffle(rng);
        for at in in_turn {
            let (part, PartState { expected, unexpected, route, .. }) =
                (&topology.parts[at], &self.parts[at]);
            let asked = if are_few { part.seats - *unexpected } else { part.seats };
            let use_lan = topology.registry.uses_lan(part.id.store);
            let work = Work::Receipts { expected: *expected, absent: asked - *expected, use_lan };
            let task = Task { trip: 0, part: part.id, work };
            self.orders.push(route.as_ref().as_slice(), &task, asked.len() as f64);
            if are_few {
                self.ask_over_every_route(1, at, Seats::default(), fleet);
            }
        }
    }

    /// Requests the witnesses that are lacking, and asks again for the receipts that are.
    pub(super) fn plan_later_trip(&mut self, trip: u8, fleet: &FleetState, rng: &mut impl Rng) {
        let topology = self.receipts.topology.clone();
        let missing: Vec<_> = (0..self.parts.len()).map(|part| self.missing_in(part)).collect();

        // A missing host that turns out to match would cost another trip. So if they are few, they
        // all testify now, whatever their verdicts, which tells relays nothing.
        let speculative: Vec<_> = match self.can_speculate() {
            true => {
                missing.iter().enumerate().flat_map(|(at, &it)| topology.agents(at, it)).collect()
            }
            false => Vec::new(),
        };
        let mut requests = BTreeMap::<Place, (AgentId, u16)>::new();
        for query in self.queries.iter_mut().filter(|query| !query.is_answered) {
            query.draw_decoys(&self.receipts, rng);
            let likely = speculative
                .iter()
                .copied()
                .filter(|&it| query.covers(it) && !query.has_answered(it));
            for agent in query.lacking().chain(likely).collect::<Vec<_>>() {
                query.request(agent);
                let place = topology.place(agent).expect("only members are heard or expected");
                requests.entry(place).or_insert((agent, 0)).1 |= 1 << query.index;
            }
        }
        let requests: Vec<_> = requests.into_iter().collect();
        for of_part in requests.chunk_by(|a, b| a.0.part == b.0.part) {
            let mut routes = fleet.routes(&topology, of_part[0].0.part as usize);
            if trip == 1 {
                let by_relay = routes.chunk_by(|a, b| a.last() == b.last());
                routes = by_relay.filter_map(|routes| routes.choose(rng).copied()).collect();
            }
            for some in of_part.chunks(WITNESS_REQUESTS_PER_ORDER) {
                self.request_witnesses(trip, some, &routes);
            }
        }
        for (part, missing) in missing.into_iter().enumerate() {
            self.ask_over_every_route(trip, part, missing, fleet);
        }
    }

    /// Whether the expected hosts that are still missing are few enough to all testify.
    pub(super) fn can_speculate(&self) -> bool {
        let shares: f64 = self.queries.iter().map(|query| query.sketch.cutoff().share()).sum();
        self.missing as f64 * shares.max(1.0) <= TUNING.speculative_witnesses as f64
    }

    pub(super) fn missing_in(&self, part: usize) -> Seats {
        self.parts[part].expected - self.receipts.seats(part, Presence::Heard)
    }

    fn request_witnesses(
        &mut self,
        trip: u8,
        hosts: &[(Place, (AgentId, u16))],
        routes: &[&Route],
    ) {
        let topology = &self.receipts.topology;
        let request = |&(place, (agent, queries)): &(Place, _)| {
            let (_, key) = &topology.hosts[topology.host_index(place)];
            let token = key.token(&self.signed.digest, agent, queries);
            (place.seat, WitnessRequest { queries, token })
        };
        let work = Work::Witnesses(hosts.iter().map(request).collect());
        let task = Task { trip, part: topology.parts[hosts[0].0.part as usize].id, work };
        let witnesses: u32 = hosts.iter().map(|(_, (_, queries))| queries.count_ones()).sum();
        let cost = f64::from(witnesses) / TUNING.witnesses_per_spread * topology.hosts.len() as f64;
        self.orders.push(routes, &task, cost);
        for &(_, (agent, queries)) in hosts {
            let query = queries.trailing_zeros() as usize;
            self.reports.requests.extend(routes.iter().map(|&route| (query, agent, route.clone())));
        }
    }

    /// Asks for the receipts of `expected`, and of the part's unexpected hosts if that is still due.
    fn ask_over_every_route(&mut self, trip: u8, part: usize, expected: Seats, fleet: &FleetState) {
        let absent = std::mem::take(&mut self.parts[part].unexpected)
            - self.receipts.seats(part, Presence::Heard);
        let (topology, hosts) = (&self.receipts.topology, (expected | absent).len());
        if hosts > 0 {
            let work = Work::Receipts { expected, absent, use_lan: false };
            let task = Task { trip, part: topology.parts[part].id, work };
            self.orders.push(&fleet.routes(topology, part), &task, hosts as f64);
        }
    }
}
