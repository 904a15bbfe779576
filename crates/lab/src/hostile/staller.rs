use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tallyproof_protocol::{
    Outbox, Relay, Time,
    wire::{Order, Reply, SweepId, Work},
};

use super::{Behaviour, CompromisedRelay, StepContext};

/// The gap between releases, just short of the idle timeout after which a querier ends a trip.
const DRIP: Duration = Duration::from_millis(70);

/// Held replies are released in this many steps, so that they last as long as a trip can.
const DRIPS: usize = 14;

/// Lets replies up a few at a time, so that the querier sees progress and waits.
///
/// When the querier gives up and asks over other routes, the staller releases the first trip's
/// receipts before those routes deliver. So the querier credits no other route, and uses the
/// staller for the next sweep too.
#[derive(Default)]
pub struct Staller {
    held: BTreeMap<SweepId, Held>,
    drip_at: Option<Time>,
}

#[derive(Default)]
struct Held {
    replies: VecDeque<Reply>,
    ever: usize,
}

impl Held {
    /// Releases up to `most` replies, but never the last one.
    fn release(&mut self, most: usize) -> Vec<Reply> {
        self.replies.drain(..most.min(self.replies.len().saturating_sub(1))).collect()
    }
}

impl Behaviour for Staller {
    fn on_orders(
        &mut self,
        me: &mut CompromisedRelay,
        at: StepContext<'_>,
        orders: &mut Vec<Order>,
    ) {
        let is_retry = |order: &Order| match order.task.work {
            Work::Receipts { expected, .. } => order.task.trip > 0 && !expected.is_empty(),
            Work::Witnesses(_) => true,
        };
        if let Some(held) =
            self.held.get_mut(&at.sweep.id()).filter(|_| orders.iter().any(is_retry))
        {
            let (first_trip, later): (Vec<_>, Vec<_>) =
                held.replies.drain(..).partition(|reply| reply.trip == 0);
            held.replies = later.into();
            me.send_up(at.sweep, &first_trip, at.out);
        }
    }

    fn on_replies(
        &mut self,
        _: &mut CompromisedRelay,
        at: StepContext<'_>,
        replies: &mut Vec<Reply>,
    ) {
        let held = self.held.entry(at.sweep.id()).or_default();
        held.ever += replies.iter().filter(|reply| reply.trip == 0).count();
        for reply in replies.drain(..) {
            match reply.trip {
                0 => held.replies.push_front(reply),
                _ => held.replies.push_back(reply),
            }
        }
        self.drip_at.get_or_insert(at.now + DRIP);
    }

    fn wake(&mut self, me: &mut CompromisedRelay, _: &Relay, now: Time, out: &mut Outbox) {
        self.drip_at = None;
        self.held.retain(|&id, held| {
            let Some(sweep) = me.sweep(id) else { return false };
            let is_first_trip = held.replies.front().is_some_and(|reply| reply.trip == 0);
            let some = held.release(if is_first_trip { held.ever.div_ceil(DRIPS) } else { 1 });
            me.send_up(&sweep, &some, out);
            if !some.is_empty() {
                self.drip_at = Some(now + DRIP);
            }
            true
        });
    }

    fn wake_at(&self) -> Option<Time> {
        self.drip_at
    }
}
