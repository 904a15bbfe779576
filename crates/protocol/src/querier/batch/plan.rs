//! Plans each trip after the first: which hosts to ask, for what, and over which routes.

use std::collections::BTreeMap;

use rand::Rng;
use tallyproof_registry::AgentId;

use super::{Batch, JoinedSweep, Presence, Requested};
use crate::{
    querier::{fleet_state::FleetState, topology::Place},
    tuning::TUNING,
    wire::{Method, Route, Seats, Task, WitnessRequest, Work},
};

/// An order with this many requests still fits into a datagram beside the longest sweep.
const WITNESS_REQUESTS_PER_ORDER: usize = 16;

impl Batch {
    /// Queues the orders that request the missing witnesses and the missing receipts.
    pub(super) fn plan_later_trip(&mut self, trip: u8, fleet: &FleetState, rng: &mut impl Rng) {
        let topology = self.receipts.topology.clone();
        let missing: Vec<_> = (0..self.parts.len()).map(|part| self.missing_in(part)).collect();

        let is_in_outage = self.is_in_outage();
        if is_in_outage {
            self.ask_sample(trip, fleet);
        }

        // A missing host that turns out to match would cost another trip for its witness. So if few
        // hosts are missing, they all testify now. Relays learn nothing from this, since it does
        // not depend on verdicts or ranks.
        let speculative: Vec<_> = match self.can_speculate() {
            true => {
                missing.iter().enumerate().flat_map(|(at, &it)| topology.agents(at, it)).collect()
            }
            false => Vec::new(),
        };
        let mut requests = BTreeMap::<Place, (AgentId, u16)>::new();
        for query in self.queries.iter_mut().filter(|query| !query.is_answered) {
            query.draw_decoys(&self.receipts);
            let likely = speculative.iter().copied().filter(|&it| !query.has_answered(it));
            for agent in query.lacking().chain(likely).collect::<Vec<_>>() {
                query.request(agent);
                let place = topology.place(agent).expect("only members are heard or expected");
                requests.entry(place).or_insert((agent, 0)).1 |= 1 << query.index;
            }
        }
        let requests: Vec<_> = requests.into_iter().collect();
        for of_part in requests.chunk_by(|a, b| a.0.part == b.0.part) {
            let part = of_part[0].0.part as usize;
            let routes = match trip {
                1 => fleet.routes_to_each_relay(
                    &topology,
                    part,
                    self.parts[part].working_route(),
                    rng,
                ),
                _ => fleet.routes(&topology, part),
            };
            for some in of_part.chunks(WITNESS_REQUESTS_PER_ORDER) {
                self.request_witnesses(trip, some, &routes);
            }
        }
        if is_in_outage && trip > 1 {
            return;
        }
        self.retries += 1;
        // The first trip asks a silent host only once, which may fail though the host is back. So
        // ask the silent hosts again, if they are few.
        let asks_silent = self.receipts.counts().unheard as usize <= TUNING.few_hosts;
        // Repeating the probes of a whole fleet would cost more than a sweep, many times a second.
        let probed_parts = self.parts.iter().filter(|part| !part.probes.is_empty()).count();
        let probes_again = trip > 1
            && self.repeats()
            && self.is_status_at_stake()
            && probed_parts <= TUNING.few_hosts;
        let has_dead_routes = trip == 1 && self.lacks_only_whole_parts();
        for (part, missing) in missing.into_iter().enumerate() {
            let silent = self.receipts.seats(part, Presence::Unheard) - missing;
            let probes = if probes_again { self.parts[part].probes } else { Seats::default() };
            let absent = if asks_silent { silent } else { silent & probes };
            if !(missing | absent).is_empty() {
                self.ask_again((trip, has_dead_routes), part, (missing, absent), fleet);
            }
        }
    }

    /// Whether the expected hosts that are still missing are few enough to all testify.
    pub(super) fn can_speculate(&self) -> bool {
        self.missing * self.queries.len() <= TUNING.speculative_witnesses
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
        let (topology, part) = (&self.receipts.topology, hosts[0].0.part as usize);
        let Some(JoinedSweep { sweep, queries: own }) =
            self.parts[part].joined_sweep.map(|at| &self.joined_sweeps[at])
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

    /// Asks again for the missing receipts of part `at`.
    ///
    /// If the batch lacks few hosts, all the part's relays ask at once, which is quickest. Many
    /// missing hosts are more likely behind a full queue, so the relays take turns, and a retry
    /// costs no more than the first trip did. A dead collector or a compromised agent can make a
    /// turn fail, so in the end all the relays ask the part's last few hosts directly.
    fn ask_again(
        &mut self,
        (trip, has_dead_routes): (u8, bool),
        at: usize,
        (expected, absent): (Seats, Seats),
        fleet: &FleetState,
    ) {
        let (topology, state) = (self.receipts.topology.clone(), &mut self.parts[at]);
        let all = fleet.routes(&topology, at);
        let relays: Vec<_> = all.chunk_by(|a, b| a.last() == b.last()).collect();
        let slowdown = topology.hosts.len() as f64 / self.missing as f64;
        let are_few = self.missing <= TUNING.few_hosts;
        let (mut routes, mut method) = (all.clone(), Method::Singly);
        let mut cost =
            if are_few || has_dead_routes { 1.0 } else { slowdown.min(TUNING.retry_slowdown) };
        if are_few || relays.is_empty() {
            state.was_asked_singly = true;
        } else if self.retries > 1 && !state.was_asked_singly && !state.is_mostly(expected) {
            (state.was_asked_singly, cost) = (true, cost / relays.len() as f64);
        } else {
            let first = state.first_route.as_ref().and_then(|route| route.last());
            let first = relays.iter().position(|to| to[0].last() == first).unwrap_or(0);
            // Trip 1 uses the relay after the first route's, trip 2 uses all the relays but that
            // one, and later trips use one relay each. If routes are dead, there is no queue to
            // spare, so trip 1 uses every relay but the first route's.
            let ask_together = self.retries == 2 || has_dead_routes;
            let askers = if ask_together { relays.len().max(2) - 1 } else { 1 };
            let turn = relays.iter().cycle().skip(first + usize::from(self.retries)).take(askers);
            (routes, cost) = (turn.copied().flatten().copied().collect(), cost / askers as f64);
            if !state.is_spoiled {
                method = topology.method(at);
                state.folding.extend(routes.iter().copied().cloned());
            }
        }
        let cost = cost * expected.len() as f64 + absent.len() as f64;
        self.order(trip, at, Work::Receipts { expected, absent, method }, &routes, cost);
    }

    /// Queues an order for part `at`, in the sweep that the first trip sent there.
    pub(super) fn order(&mut self, trip: u8, at: usize, work: Work, routes: &[&Route], cost: f64) {
        if let Some(joined_sweep) = self.parts[at].joined_sweep {
            let task = Task { trip, part: self.receipts.topology.parts[at].id, work };
            self.orders.push(&self.joined_sweeps[joined_sweep].sweep, routes, &task, cost);
        }
    }
}
