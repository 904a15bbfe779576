//! Whom each trip after the first asks, for what, and over which routes.

use std::collections::BTreeMap;

use rand::{Rng, seq::IteratorRandom};
use tallyproof_registry::AgentId;

use super::{Batch, Carrier, Presence, Requested};
use crate::{
    Time,
    querier::{
        fleet_state::{FleetState, one_to_each_relay},
        topology::Place,
    },
    tuning::TUNING,
    wire::{Route, Seats, Task, WitnessRequest, Work},
};

/// This many leave a datagram room for the longest sweep.
const WITNESS_REQUESTS_PER_ORDER: usize = 16;

/// A route has failed a part if others rescued this many of its hosts, or half of them.
const RESCUES_TO_SWITCH: usize = 4;

/// In a large outage, this many of a part's silent hosts are asked over every route.
const PROBES: usize = 4;

/// What a batch knows of one part, besides its receipts.
#[derive(Clone, Default)]
pub struct PartState {
    /// The hosts that the last sweep heard, and that have not switched off since.
    pub expected: Seats,
    /// Hosts that were silent last time, and are left for the second trip to ask over every route.
    pub unexpected: Seats,
    /// Those that were asked in place of them all. If one answers, so may the rest.
    pub probes: Seats,
    /// Which of the batch's sweeps went to the part. Every later trip there uses the same.
    pub carrier: Option<usize>,
    /// The route of the first trip, which alone may bring folded receipts.
    pub route: Option<Route>,
    /// Whether that route has brought an aggregate that is not authentic.
    pub is_spoiled: bool,
    /// How many expected hosts were first heard in a later trip, and the first route to bring one.
    pub rescued: usize,
    pub rescuer: Option<Route>,
    /// How many came over the first route, but far later than other parts' did.
    pub slow: usize,
    pub asked_at: Time,
    /// How many of its hosts were heard over a LAN, going by the relay.
    pub over_lan: u32,
}

impl PartState {
    pub fn has_route_failed(&self) -> bool {
        self.is_many(self.rescued)
    }

    pub fn is_many(&self, hosts: usize) -> bool {
        hosts >= RESCUES_TO_SWITCH.min(self.expected.len().div_ceil(2)).max(1)
    }
}

impl Batch {
    /// Requests the witnesses that are lacking, and asks again for the receipts that are.
    pub(super) fn plan_later_trip(
        &mut self,
        now: Time,
        trip: u8,
        fleet: &FleetState,
        rng: &mut impl Rng,
    ) {
        self.expect_those_coming_back();
        let topology = self.receipts.topology.clone();
        if trip == 1 {
            self.second_trip_at = now;
        }
        let missing: Vec<_> = (0..self.parts.len()).map(|part| self.missing_in(part)).collect();

        // A missing host that turns out to match would cost another trip. So if they are few, they
        // all testify now, whatever their verdicts and ranks, which tells relays nothing.
        let speculative: Vec<_> = match self.can_speculate() {
            true => {
                missing.iter().enumerate().flat_map(|(at, &it)| topology.agents(at, it)).collect()
            }
            false => Vec::new(),
        };
        let mut requests = BTreeMap::<Place, (AgentId, u16)>::new();
        for query in self.queries.iter_mut().filter(|query| !query.is_answered) {
            query.draw_decoys(&self.receipts, rng);
            let likely = speculative.iter().copied().filter(|&it| !query.has_answered(it));
            for agent in query.lacking().chain(likely).collect::<Vec<_>>() {
                if query.request(agent) {
                    self.requested_at = now;
                }
                let place = topology.place(agent).expect("only members are heard or expected");
                requests.entry(place).or_insert((agent, 0)).1 |= 1 << query.index;
            }
        }
        let requests: Vec<_> = requests.into_iter().collect();
        for of_part in requests.chunk_by(|a, b| a.0.part == b.0.part) {
            let mut routes = fleet.routes(&topology, of_part[0].0.part as usize);
            if trip == 1 && routes.iter().all(|route| fleet.droppers.trusts(route)) {
                routes = one_to_each_relay(&routes, rng);
            }
            for some in of_part.chunks(WITNESS_REQUESTS_PER_ORDER) {
                self.request_witnesses(trip, some, &routes);
            }
        }
        let unheard = self.receipts.counts().unheard as usize;
        let is_outage = unheard > topology.tolerated().max(TUNING.max_repeated);
        for (part, missing) in missing.into_iter().enumerate() {
            let is_due = trip > 1 || !self.parts[part].unexpected.is_empty();
            let silent = self.receipts.seats(part, Presence::Unheard) - missing;
            let mut absent = if is_due { silent } else { Seats::default() };
            // Asking them all, in every sweep, would keep an overloaded fleet from recovering.
            if is_outage && absent.len() > PROBES {
                absent = absent.iter().sample(rng, PROBES).into_iter().collect();
                self.parts[part].probes |= absent;
            }
            self.ask_over_every_route(trip, part, (missing, absent), fleet);
        }
    }

    /// Whether the expected hosts that are still missing are few enough to all testify.
    pub(super) fn can_speculate(&self) -> bool {
        self.missing * self.queries.len() <= TUNING.speculative_witnesses
    }

    pub(super) fn missing_in(&self, part: usize) -> Seats {
        self.parts[part].expected - self.receipts.seats(part, Presence::Heard)
    }

    /// Whether a probe has been answered, and the hosts that it stood for have yet to be asked.
    pub(super) fn has_answered_probe(&self) -> bool {
        let mut parts = self.parts.iter().enumerate();
        parts.any(|(at, it)| !(it.probes & self.receipts.seats(at, Presence::Heard)).is_empty())
    }

    /// Where most of a part's silent hosts have been heard again, an outage has ended. The rest are
    /// then waited for like any others, or the answer could leave just before their receipts arrive.
    fn expect_those_coming_back(&mut self) {
        for (at, part) in self.parts.iter_mut().enumerate() {
            let heard = self.receipts.seats(at, Presence::Heard);
            let rest = part.unexpected - heard;
            if rest.len() * 2 < part.unexpected.len() || !(part.probes & heard).is_empty() {
                part.probes = Seats::default();
                let more = (rest - part.expected).len();
                (self.expected, self.missing) = (self.expected + more, self.missing + more);
                (part.expected, part.unexpected) = (part.expected | rest, Seats::default());
            }
        }
    }

    fn request_witnesses(
        &mut self,
        trip: u8,
        hosts: &[(Place, (AgentId, u16))],
        routes: &[&Route],
    ) {
        let (topology, part) = (&self.receipts.topology, hosts[0].0.part as usize);
        let Some(Carrier { sweep, queries: own }) =
            self.parts[part].carrier.map(|at| &self.carriers[at])
        else {
            return;
        };
        let request = |&(place, (agent, queries)): &(Place, (_, u16))| {
            let (_, key) = &topology.hosts[topology.host_index(place)];
            let queries = queries << own.start;
            let token = key.token(&sweep.digest, agent, queries);
            (place.seat, WitnessRequest { queries, token })
        };
        let work = Work::Witnesses(hosts.iter().map(request).collect());
        let task = Task { trip, part: topology.parts[part].id, work };
        let witnesses: u32 = hosts.iter().map(|(_, (_, queries))| queries.count_ones()).sum();
        let cost = f64::from(witnesses) / TUNING.witnesses_per_spread * topology.hosts.len() as f64;
        self.orders.push(sweep, routes, &task, cost);
        for &(_, (agent, queries)) in hosts {
            let query = queries.trailing_zeros() as usize;
            self.reports.requests.extend(routes.iter().map(|&route| Requested {
                trip,
                query,
                agent,
                route: route.clone(),
            }));
        }
    }

    /// Asks for the receipts of `expected`, and of the part's other unheard hosts unless they have
    /// just been asked.
    fn ask_over_every_route(
        &mut self,
        trip: u8,
        part: usize,
        (expected, absent): (Seats, Seats),
        fleet: &FleetState,
    ) {
        let (topology, hosts) = (&self.receipts.topology, (expected | absent).len());
        if let Some(carrier) = self.parts[part].carrier.filter(|_| hosts > 0) {
            let work = Work::Receipts { expected, absent, use_lan: false };
            let task = Task { trip, part: topology.parts[part].id, work };
            self.orders.push(
                &self.carriers[carrier].sweep,
                &fleet.routes(topology, part),
                &task,
                hosts as f64,
            );
        }
    }
}
