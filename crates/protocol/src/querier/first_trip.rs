//! The first trip, which asks every host for its receipt over one route. A relay cannot skip a host
//! unseen, so one is enough.
//!
//! It goes round the fleet's parts in a fixed order. A batch joins it wherever it is, and leaves it
//! after one full turn. So batches that overlap share their datagrams, and none waits for another.

use std::{sync::Arc, time::Duration};

use rand::{Rng, seq::SliceRandom};
use tallyproof_sketch::Serial;

use super::{
    Topology,
    batch::{Batch, Orders, PartState},
    fleet_state::{FleetState, one_to_each_relay},
};
use crate::{
    Outbox, Time,
    wire::{Seats, SignedSweep, Sweep, Task, Work},
};

pub struct FirstTrip {
    pub next_serial: Serial,
    /// The parts in a random order, so that no store's uplink gets all of its parts at once.
    turn: Vec<usize>,
    position: usize,
    orders: Orders,
    current: Option<Current>,
}

/// The sweep for the batches that are being asked now, and the state of the fleet when it was signed.
struct Current {
    sweep: Arc<SignedSweep>,
    /// These two are by part.
    switched_off: Vec<Seats>,
    silent: Vec<Seats>,
    are_few_silent: bool,
}

impl FirstTrip {
    pub fn new(next_serial: Serial) -> Self {
        Self {
            next_serial,
            turn: Vec::new(),
            position: 0,
            orders: Orders::default(),
            current: None,
        }
    }

    /// Call it when a batch starts that has none to join.
    pub fn restart(
        &mut self,
        now: Time,
        spread: Duration,
        topology: &Topology,
        rng: &mut impl Rng,
    ) {
        self.turn = (0..topology.parts.len()).collect();
        self.turn.shuffle(rng);
        (self.position, self.orders) = (0, Orders::new(now, spread, topology));
    }

    pub fn due(&self) -> Time {
        self.orders.next_at()
    }

    /// Asks the parts that are due, for all the batches that have yet to ask them.
    pub fn send(
        &mut self,
        now: Time,
        batches: &mut [Batch],
        fleet: &FleetState,
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) {
        let mut asking: Vec<_> = batches.iter_mut().filter(|batch| batch.unasked > 0).collect();
        let Some(first) = asking.first().filter(|_| self.due() <= now) else { return };
        let topology = Arc::clone(&first.receipts.topology);
        while !asking.is_empty() && self.orders.has_room(now) {
            let headers = asking.iter().map(|batch| &batch.header);
            let current = match self.current.take() {
                Some(current) if headers.eq(&current.sweep.sweep.batches) => current,
                _ => self.sign(&mut asking, fleet),
            };
            let part = self.turn[self.position];
            self.position = (self.position + 1) % self.turn.len();
            let state = self.ask(part, &current, &topology, fleet, rng);
            asking.iter_mut().for_each(|batch| batch.asked(now, part, state.clone()));
            asking.retain(|batch| batch.unasked > 0);
            self.current = Some(current);
        }
        self.orders.send_all(&topology, out);
    }

    fn sign(&mut self, asking: &mut [&mut Batch], fleet: &FleetState) -> Current {
        let topology = Arc::clone(&asking[0].receipts.topology);
        let headers = asking.iter().map(|batch| batch.header).collect();
        let queries = asking.iter().flat_map(|batch| &batch.queries);
        let expressions: Vec<_> = queries.map(|query| query.request.wording()).collect();
        let (serial, version, key) = (self.next_serial, topology.registry.version, &topology.key);
        let contents = (&expressions[..], fleet.indicators);
        let sweep = Sweep::new(serial, version, headers, contents, &key.question_secret());
        self.next_serial.number += 1;

        let (sweep, mut first) = (Arc::new(sweep.sign(key)), 0);
        for batch in asking {
            batch.board(Arc::clone(&sweep), first);
            first += batch.queries.len();
        }
        let switched_off = topology.seats_of(fleet.switched_off.iter().copied());
        let mut silent = topology.seats_of(fleet.last_heard.silent.keys().copied());
        silent.iter_mut().zip(&switched_off).for_each(|(silent, &off)| *silent -= off);
        let are_few_silent =
            silent.iter().map(|it| it.len()).sum::<usize>() <= topology.tolerated();
        Current { sweep, switched_off, silent, are_few_silent }
    }

    /// Hosts that were silent last time probably still are, so the store's other relays ask them
    /// at once. If they are many, or the whole part, a network may be coming back. Then the second
    /// trip asks over every route for those that are still missing.
    fn ask(
        &mut self,
        at: usize,
        current: &Current,
        topology: &Topology,
        fleet: &FleetState,
        rng: &mut impl Rng,
    ) -> PartState {
        let (part, route) = (&topology.parts[at], fleet.first_route(topology, at));
        let (mut silent, absent) =
            (current.silent[at], current.silent[at] | current.switched_off[at]);
        let (expected, use_lan) = (part.seats - absent, topology.registry.uses_lan(part.id.store));
        let task =
            Task { trip: 0, part: part.id, work: Work::Receipts { expected, absent, use_lan } };
        self.orders.push(&current.sweep, route.as_slice(), &task, part.seats.len() as f64);

        if current.are_few_silent && !silent.is_empty() && !expected.is_empty() {
            let mut others = one_to_each_relay(&fleet.routes(topology, at), rng);
            others.retain(|other| route.is_none_or(|route| route.last() != other.last()));
            let (expected, absent) = (Seats::default(), std::mem::take(&mut silent));
            let task = Task {
                trip: 1,
                part: part.id,
                work: Work::Receipts { expected, absent, use_lan: false },
            };
            self.orders.push(&current.sweep, &others, &task, absent.len() as f64);
        }
        PartState { expected, unexpected: silent, route: route.cloned(), ..PartState::default() }
    }
}
