use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyproof_protocol::{
    Outbox, Relay, Time,
    wire::{Content, Order, PartId, Reply, Route, Seats, SweepId, Work},
};

use super::{Behaviour, CompromisedRelay, StepContext, spoil};

/// The gap between receipts. A flow that lacks more than a few hosts waits longer than this.
const DRIP: Duration = Duration::from_millis(250);

/// Lets receipts up one at a time, so that each flow sees progress until its last moment.
///
/// It spoils aggregates, to be sent single receipts. Hosts that miss two sweeps are no longer waited
/// for, so beside each expected host it lets an absent one through, which the next sweep expects. It
/// passes one report over each route, so that it is not named, and withholds the other witnesses.
#[derive(Default)]
pub struct Staller {
    sweeps: BTreeMap<SweepId, Stalled>,
    drip_at: Option<Time>,
}

#[derive(Default)]
struct Stalled {
    parts: BTreeMap<PartId, Held>,
    /// The routes that have had their report.
    proven: BTreeSet<Route>,
}

#[derive(Default)]
struct Held {
    /// What the querier lacked in its latest order.
    expected: Seats,
    absent: Seats,
    /// By seat.
    receipts: BTreeMap<u8, Reply>,
}

impl Held {
    /// One expected host, but never the last, and one absent host.
    fn release(&mut self) -> Vec<Reply> {
        let expected = Some(self.expected).filter(|it| it.len() > 1).unwrap_or_default();
        let first = |seats: Seats| seats.iter().find(|it| self.receipts.contains_key(it));
        let seats: Seats = [expected, self.absent].into_iter().filter_map(first).collect();
        (self.expected, self.absent) = (self.expected - seats, self.absent - seats);
        seats.iter().filter_map(|seat| self.receipts.remove(&seat)).collect()
    }
}

/// Stallers drip on the same beat, so that a store's three are no faster than one.
fn next_drip(now: Time) -> Time {
    Time { micros: (now.micros + 1).next_multiple_of(DRIP.as_micros() as u64) }
}

impl Behaviour for Staller {
    fn on_orders(
        &mut self,
        _: &mut CompromisedRelay,
        at: StepContext<'_>,
        orders: &mut Vec<Order>,
    ) {
        let parts = &mut self.sweeps.entry(at.sweep.id()).or_default().parts;
        for Order { task, .. } in orders {
            if let Work::Receipts { expected, absent, .. } = task.work {
                let held = parts.entry(task.part).or_default();
                (held.expected, held.absent) = (expected, absent);
            }
        }
        self.drip_at.get_or_insert(next_drip(at.now));
    }

    fn on_replies(
        &mut self,
        _: &mut CompromisedRelay,
        at: StepContext<'_>,
        replies: &mut Vec<Reply>,
    ) {
        let Stalled { parts, proven } = self.sweeps.entry(at.sweep.id()).or_default();
        replies.retain_mut(|reply| match &mut reply.content {
            Content::Rejected { .. } | Content::Text { .. } => false,
            Content::Witnesses { .. } => proven.insert(reply.route.clone()),
            Content::Receipts { receipts, .. } if receipts.seats().len() > 1 => {
                spoil(receipts);
                true
            }
            Content::Receipts { part, receipts, .. } => {
                let (held, seat) =
                    (parts.entry(*part).or_default(), receipts.seats().iter().next());
                held.receipts.extend(seat.map(|seat| (seat, reply.clone())));
                false
            }
        });
        self.drip_at.get_or_insert(next_drip(at.now));
    }

    fn wake(&mut self, me: &mut CompromisedRelay, _: &Relay, now: Time, out: &mut Outbox) {
        self.drip_at = None;
        self.sweeps.retain(|&id, stalled| {
            let Some(sweep) = me.sweep(id) else { return false };
            let some = Vec::from_iter(stalled.parts.values_mut().flat_map(Held::release));
            me.send_up(&sweep, &some, out);
            if !some.is_empty() {
                self.drip_at = Some(next_drip(now));
            }
            true
        });
    }

    fn wake_at(&self) -> Option<Time> {
        self.drip_at
    }
}
