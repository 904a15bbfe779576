//! Orders that have yet to leave, and their pacing.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tallyproof_registry::RelayId;

use crate::{
    Outbox, Time,
    querier::Topology,
    relay::copies,
    wire::{Down, Kind, Order, Route, SignedSweep, SweepId, Task, split_to_fit},
};

/// Orders that are due within this time leave together, and share datagrams.
const TICK: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct Orders {
    queue: VecDeque<Queued>,
    seconds_per_host: f64,
    /// When the next order to be pushed will be due.
    next_at: Time,
    /// When the latest order was sent.
    pub sent_at: Time,
    /// The top relays that have replied about a sweep, and so need not be sent it again.
    pub informed: BTreeSet<(SweepId, RelayId)>,
}

struct Queued {
    due: Time,
    sweep: Arc<SignedSweep>,
    route: Route,
    task: Task,
}

impl Orders {
    /// Paces later orders at the rate that would ask every host within `spread`.
    pub fn set_pace(&mut self, spread: Duration, topology: &Topology) {
        self.seconds_per_host = spread.as_secs_f64() / topology.hosts.len().max(1) as f64;
    }

    /// Queues `task` over each of `routes`. For pacing, each distinct last relay counts as `cost`
    /// hosts. Routes to the same last relay must be adjacent.
    pub fn push(&mut self, sweep: &Arc<SignedSweep>, routes: &[&Route], task: &Task, cost: f64) {
        for to_one_relay in routes.chunk_by(|a, b| a.last() == b.last()) {
            self.queue.extend(to_one_relay.iter().map(|&route| Queued {
                due: self.next_at,
                sweep: Arc::clone(sweep),
                route: route.clone(),
                task: task.clone(),
            }));
            self.next_at = self.next_at + Duration::from_secs_f64(cost * self.seconds_per_host);
        }
    }

    pub fn next_at(&self) -> Time {
        self.next_at
    }

    /// Whether an order that is pushed now could leave at once.
    pub fn has_room(&self, now: Time) -> bool {
        self.next_at < now + TICK
    }

    /// Restarts the pacing from `now`. Call this before pushing a trip's orders.
    pub fn begin_trip(&mut self, now: Time) {
        (self.next_at, self.sent_at) = (now, now);
    }

    pub fn due(&self) -> Option<Time> {
        self.queue.front().map(|first| first.due)
    }

    pub fn clear(&mut self) {
        self.queue = VecDeque::new();
    }

    /// Sends the orders that are due.
    pub fn send(&mut self, now: Time, topology: &Topology, out: &mut Outbox) {
        if self.due().is_some_and(|due| due <= now) {
            self.sent_at = now;
            self.send_first(self.queue.partition_point(|it| it.due < now + TICK), topology, out);
        }
    }

    pub fn send_all(&mut self, topology: &Topology, out: &mut Outbox) {
        self.send_first(self.queue.len(), topology, out);
    }

    fn send_first(&mut self, count: usize, topology: &Topology, out: &mut Outbox) {
        let mut grouped = BTreeMap::new();
        for Queued { sweep, route, task, .. } in self.queue.drain(..count) {
            if let Some(key) = route.last().and_then(|&last| topology.relay_key(last)) {
                let (to, order) =
                    ((sweep.id(), route[0]), Order::new(key, &sweep.digest, route, task));
                grouped.entry(to).or_insert((sweep, Vec::new())).1.push(order);
            }
        }
        for ((id, top), (sweep, orders)) in grouped {
            let Some(key) = topology.relay_key(top) else { continue };
            let (address, querier) =
                (topology.registry.relays[top.index()].address, sweep.sweep.serial.querier);
            let bytes = if self.informed.contains(&(id, top)) { &[][..] } else { &sweep.bytes };
            for orders in split_to_fit(&orders, bytes.len()) {
                let message = Down::Orders { sweep: id, orders: orders.into() };
                out.write(address, copies(orders.iter().map(|it| it.task.trip)), |buffer| {
                    key.write(buffer, Kind::FromQuerier, querier.0.into(), &message, bytes);
                });
            }
        }
    }
}
