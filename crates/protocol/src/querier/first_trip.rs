//! The first trip, which asks every host for its receipt over one route. One route is enough,
//! because the querier sees which receipts are missing and asks for them again.
//!
//! The querier cycles through the fleet's parts in a fixed order. A new batch joins the cycle at
//! the next part, and leaves after one full turn. So overlapping batches share their datagrams, and
//! a new batch need not wait for the cycle to end.

use std::sync::Arc;

use rand::{
    Rng,
    seq::{IteratorRandom, SliceRandom},
};
use tallyproof_sketch::Serial;

use super::{
    Topology,
    batch::{Batch, Orders, PartState},
    fleet_state::FleetState,
    pacer::Pacer,
};
use crate::{
    Outbox, Time,
    rtt::RttEstimator,
    tuning::TUNING,
    wire::{Method, Seats, SignedSweep, Sweep, Task, Work},
};

/// In a large outage, this many of a part's silent hosts are asked by every relay.
const PROBES: usize = 2;

pub struct FirstTrip {
    pub next_serial: Serial,
    /// The parts in a random order, so that no store's uplink gets all of its parts at once.
    part_order: Vec<usize>,
    position: usize,
    orders: Orders,
    current: Option<Current>,
}

/// The sweep that is being sent, and the state of the fleet when the sweep was signed.
struct Current {
    sweep: Arc<SignedSweep>,
    /// The hosts that have given notice, indexed by part.
    switched_off: Vec<Seats>,
    /// The other hosts that the last sweep did not hear, indexed by part.
    silent: Vec<Seats>,
    /// Whether the silent hosts are few enough for all of them to be probed.
    are_few_silent: bool,
}

impl FirstTrip {
    pub fn new(next_serial: Serial) -> Self {
        Self {
            next_serial,
            part_order: Vec::new(),
            position: 0,
            orders: Orders::default(),
            current: None,
        }
    }

    /// Begins a new cycle. Call this when a batch starts and no cycle is under way.
    pub fn restart(&mut self, now: Time, topology: &Topology, rng: &mut impl Rng) {
        self.part_order = (0..topology.parts.len()).collect();
        self.part_order.shuffle(rng);
        (self.position, self.orders) = (0, Orders::default());
        self.orders.begin_trip(now);
    }

    pub fn due(&self) -> Time {
        self.orders.next_at()
    }

    /// Sends the orders that are due, unless the in-flight window is full. Each order serves every
    /// batch that has yet to ask its part.
    pub fn send(
        &mut self,
        now: Time,
        batches: &mut [Batch],
        (fleet, pacer, rtt): (&FleetState, &Pacer, &RttEstimator),
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) {
        let in_flight: usize = batches.iter().map(Batch::in_flight).sum();
        // The window applies only behind a batch that has asked every part. That batch will time
        // out and free the window, whereas a batch with parts left to ask would block itself.
        let follows_another = batches.iter().any(|it| it.unasked == 0 && it.in_flight() > 0);
        let mut active: Vec<_> = batches.iter_mut().filter(|batch| batch.unasked > 0).collect();
        let Some(first) = active.first().filter(|_| self.due() <= now) else { return };
        let topology = Arc::clone(&first.receipts.topology);
        if follows_another && in_flight > pacer.window(topology.hosts.len(), rtt.min()) {
            return self.orders.begin_trip(now + TUNING.jitter / 4);
        }
        self.orders.set_pace(pacer.spread(topology.hosts.len()), &topology);
        while !active.is_empty() && self.orders.has_room(now) {
            let headers = active.iter().map(|batch| &batch.header);
            let current = match self.current.take() {
                Some(current) if headers.eq(&current.sweep.sweep.batches) => current,
                _ => self.sign(&mut active, fleet),
            };
            let part = self.part_order[self.position];
            self.position = (self.position + 1) % self.part_order.len();
            let state = self.ask(part, &current, &topology, fleet, rng);
            for (at, batch) in active.iter_mut().enumerate() {
                batch.asked(now, part, PartState { counts_in_flight: at == 0, ..state.clone() });
            }
            active.retain(|batch| batch.unasked > 0);
            self.current = Some(current);
        }
        self.orders.send_all(&topology, out);
    }

    /// Signs a new sweep with the questions of all the `active` batches. This happens whenever a
    /// batch joins or leaves the cycle.
    fn sign(&mut self, active: &mut [&mut Batch], fleet: &FleetState) -> Current {
        let topology = Arc::clone(&active[0].receipts.topology);
        let headers = active.iter().map(|batch| batch.header).collect();
        let queries = active.iter().flat_map(|batch| &batch.queries);
        let expressions: Vec<_> = queries.map(|query| query.request.wording()).collect();
        let (serial, version, key) = (self.next_serial, topology.registry.version, &topology.key);
        let contents = (&expressions[..], fleet.indicators);
        let sweep = Sweep::new(serial, version, headers, contents, &key.question_secret());
        self.next_serial.number += 1;

        let (sweep, mut first) = (Arc::new(sweep.sign(key)), 0);
        for batch in active {
            batch.join_sweep(Arc::clone(&sweep), first);
            first += batch.queries.len();
        }
        let mut switched_off = topology.seats_of(fleet.absences.switched_off.iter().copied());
        let mut silent = topology.seats_of(fleet.last_heard.silent.keys().copied());
        for (at, back_on) in topology.seats_of(fleet.back_on.iter().copied()).iter().enumerate() {
            switched_off[at] -= *back_on;
            silent[at] -= switched_off[at];
        }
        let are_few_silent = silent.iter().map(|it| it.len()).sum::<usize>()
            <= topology.tolerated().max(TUNING.max_probes);
        Current { sweep, switched_off, silent, are_few_silent }
    }

    /// Queues the orders for part `at`.
    ///
    /// Hosts that the last sweep did not hear are probably still down, so the trip does not wait
    /// for them. The store's other relays *probe* them at once, in case only their route was at
    /// fault. In a large outage, only `PROBES` hosts of each part are probed.
    fn ask(
        &mut self,
        at: usize,
        current: &Current,
        topology: &Topology,
        fleet: &FleetState,
        rng: &mut impl Rng,
    ) -> PartState {
        let (part, route) = (&topology.parts[at], fleet.first_route(topology, at));
        let (silent, absent) = (current.silent[at], current.silent[at] | current.switched_off[at]);
        let expected = part.seats - absent;
        let work = Work::Receipts { expected, absent, method: topology.method(at) };
        let task = Task { trip: 0, part: part.id, work };
        self.orders.push(&current.sweep, route.as_slice(), &task, part.seats.len() as f64);

        let probes = match current.are_few_silent {
            true => silent,
            false => silent.iter().sample(rng, PROBES).into_iter().collect(),
        };
        if !probes.is_empty() {
            // If the last sweep heard no host of this part, no route is known to work, so probe
            // over all of them.
            let mut others = fleet.routes(topology, at);
            if !expected.is_empty() {
                others = fleet.routes_to_each_relay(topology, at, None, rng);
                others.retain(|other| route.is_none_or(|route| route.last() != other.last()));
            }
            let work = Work::Receipts {
                expected: Seats::default(),
                absent: probes,
                method: Method::Singly,
            };
            // A probe is numbered as a retry, so it is sent in fewer copies and its reply is not
            // timed.
            let task = Task { trip: 1, part: part.id, work };
            self.orders.push(&current.sweep, &others, &task, probes.len() as f64);
        }
        let (first_route, folding) = (route.cloned(), route.into_iter().cloned().collect());
        PartState { expected, silent, probes, first_route, folding, ..PartState::default() }
    }
}
