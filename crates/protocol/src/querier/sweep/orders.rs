//! The orders of one sweep that have yet to leave, and their pacing.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use tallyproof_registry::RelayId;

use crate::{
    Outbox, Time,
    querier::Topology,
    relay::copies,
    wire::{Down, Kind, Order, Route, SignedSweep, Task, split_to_fit},
};

/// Orders that are due within this time leave together, and share datagrams.
const TICK: Duration = Duration::from_millis(8);

pub struct Orders {
    /// Each with the number of hosts' worth of work that it causes.
    queue: VecDeque<(Route, Task, f64)>,
    seconds_per_host: f64,
    next_at: Time,
    /// When the last one so far left.
    pub sent_at: Time,
    /// The top relays that have replied, and so need not be sent the sweep itself again.
    pub informed: BTreeSet<RelayId>,
}

impl Orders {
    pub fn new(now: Time, seconds_per_host: f64) -> Self {
        let (queue, informed) = Default::default();
        Self { queue, seconds_per_host, next_at: now, sent_at: now, informed }
    }

    /// Routes that end at the same relay share its work, which is `cost` hosts' worth.
    pub fn push(&mut self, routes: &[&Route], task: &Task, cost: f64) {
        for to_one_relay in routes.chunk_by(|a, b| a.last() == b.last()) {
            let share = cost / to_one_relay.len() as f64;
            self.queue.extend(to_one_relay.iter().map(|&it| (it.clone(), task.clone(), share)));
        }
    }

    /// Call it before a trip's orders are pushed.
    pub fn begin_trip(&mut self, now: Time) {
        (self.next_at, self.sent_at) = (now, now);
    }

    pub fn due(&self) -> Option<Time> {
        (!self.queue.is_empty()).then_some(self.next_at)
    }

    pub fn clear(&mut self) {
        self.queue = VecDeque::new();
    }

    pub fn send(&mut self, now: Time, sweep: &SignedSweep, topology: &Topology, out: &mut Outbox) {
        if self.due().is_none_or(|due| due > now) {
            return;
        }
        self.sent_at = now;
        let mut by_top = BTreeMap::<_, Vec<_>>::new();
        while self.next_at < now + TICK
            && let Some((route, task, cost)) = self.queue.pop_front()
        {
            self.next_at = self.next_at + Duration::from_secs_f64(cost * self.seconds_per_host);
            if let Some(key) = route.last().and_then(|&last| topology.relay_key(last)) {
                by_top.entry(route[0]).or_default().push(Order::new(
                    key,
                    &sweep.digest,
                    route,
                    task,
                ));
            }
        }
        for (top, orders) in by_top {
            let Some(key) = topology.relay_key(top) else { continue };
            let address = topology.registry.relays[top.index()].address;
            let bytes = if self.informed.contains(&top) { &[][..] } else { &sweep.bytes };
            for orders in split_to_fit(&orders, bytes.len()) {
                let message = Down::Orders { sweep: sweep.id(), orders: orders.into() };
                out.write(address, copies(orders.iter().map(|it| it.task.trip)), |buffer| {
                    let querier = sweep.sweep.serial.querier.0.into();
                    key.write(buffer, Kind::FromQuerier, querier, &message, bytes);
                });
            }
        }
    }
}
