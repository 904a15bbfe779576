//! A relay cannot read a receipt or a seal, but it sees whose witnesses the querier requests. Those
//! hosts match, or are decoys, or are being asked again for their receipt and testify just in case.
//!
//! It can *withhold* a witness after the host's receipt has gone up, or *hide* the receipt, so that
//! the host looks crashed. A store's own relay does both host by host. A relay further up cannot
//! split an aggregate or an order, so it drops the whole thing, and lets the other hosts through
//! when they are asked again one by one.

use std::{collections::BTreeMap, time::Duration};

use siphasher::sip::SipHasher13;
use tallyproof_protocol::{
    Time,
    wire::{Content, Order, PartId, Reply, Seats, SweepId, Work},
};

use super::{Behaviour, CompromisedRelay, StepContext};

/// A trip's orders for one part all come within this time.
const SETTLED: Duration = Duration::from_millis(120);

/// This many witness requests in one part are taken for an outbreak, since there are rarely so many
/// decoys.
const OUTBREAK: usize = 4;

/// The shares that `Skim` drops. It withholds 6% of all witnesses, where the querier tolerates a
/// tenth. It hides 5% of the hosts that have testified twice, and 5% of the untested hosts in a
/// part with an outbreak, since those may match without having been sampled.
const SKIM_WITHHELD: f64 = 0.06;
const SKIM_KNOWN: f64 = 0.05;
const SKIM_UNKNOWN: f64 = 0.05;

/// `Probe` lets one seat in this many through.
const PROBE_EVERY: u8 = 8;

/// See [`Mode`](super::Mode).
#[derive(Clone, Copy, PartialEq)]
pub enum Strategy {
    Skim,
    Outbreak,
    Learned,
    Stores,
    Probe,
    Fifth,
}

pub struct Hider {
    strategy: Strategy,
    parts: BTreeMap<PartId, Knowledge>,
}

/// What the hider has learned from the orders for one part.
#[derive(Default)]
struct Knowledge {
    /// Recent trips, which are learned from once their sweep is over.
    trips: BTreeMap<(SweepId, u8), Trip>,
    testified: Seats,
    testified_twice: Seats,
    has_outbreak: bool,
    /// The hosts that `Learned` hides.
    learned: Seats,
}

#[derive(Default)]
struct Trip {
    requested: Seats,
    /// Hosts whose receipts were missing, so that a request for their witness does not suggest a
    /// match.
    asked_again: Seats,
    seen_at: Time,
}

impl Hider {
    pub fn new(strategy: Strategy) -> Self {
        Self { strategy, parts: BTreeMap::new() }
    }

    /// The seats whose receipts the hider drops in this trip.
    fn hidden(&self, part: PartId, trip: u8) -> Seats {
        let (all, unknown) = ((0..=u8::MAX).collect::<Seats>(), Knowledge::default());
        let known = self.parts.get(&part).unwrap_or(&unknown);
        let all_but_two = || all - (all - known.testified).iter().take(2).collect();
        match self.strategy {
            Strategy::Skim => {
                let untried =
                    if known.has_outbreak { all - known.testified } else { Seats::default() };
                by_lot(part, known.testified_twice, SKIM_WITHHELD..SKIM_WITHHELD + SKIM_KNOWN)
                    | by_lot(part, untried, 1.0 - SKIM_UNKNOWN..1.0)
            }
            Strategy::Outbreak if known.has_outbreak => all_but_two(),
            Strategy::Outbreak => Seats::default(),
            Strategy::Learned => known.learned,
            Strategy::Stores if part.number == 0 => all - (0..2).collect(),
            Strategy::Stores => all,
            Strategy::Probe => {
                let probes: Seats = (0..=u8::MAX).step_by(PROBE_EVERY.into()).collect();
                let requested =
                    known.trips.values().fold(known.testified, |it, trip| it | trip.requested);
                let is_clean = trip > 0 && (requested & probes).is_empty();
                if is_clean { Seats::default() } else { all - probes }
            }
            Strategy::Fifth => by_lot(part, all, 0.0..0.2),
        }
    }

    /// The seats whose witnesses the hider drops, out of those that this sweep has requested.
    fn withheld(&self, part: PartId, sweep: SweepId) -> Seats {
        let known = &self.parts[&part];
        let requested = known.requested_in(sweep);
        match self.strategy {
            Strategy::Skim => by_lot(part, requested, 0.0..SKIM_WITHHELD),
            Strategy::Outbreak if requested.len() >= OUTBREAK => requested,
            Strategy::Learned if known.is_worth_learning(requested) => requested,
            _ => Seats::default(),
        }
    }
}

impl Knowledge {
    fn note(&mut self, now: Time, sweep: SweepId, order: &Order) {
        self.learn_from_sweeps_before(now, sweep);
        let trip = self.trips.entry((sweep, order.task.trip)).or_default();
        trip.seen_at = now;
        match &order.task.work {
            Work::Receipts { expected, .. } => trip.asked_again |= *expected,
            Work::Witnesses(all) => trip.requested |= all.iter().map(|&(seat, _)| seat).collect(),
        }
    }

    fn learn_from_sweeps_before(&mut self, now: Time, sweep: SweepId) {
        let is_over = |(&(of, _), trip): (&(SweepId, u8), &Trip)| {
            (of != sweep && now - trip.seen_at > SETTLED).then_some(of)
        };
        while let Some(over) = self.trips.iter().find_map(is_over) {
            let requested = self.requested_in(over);
            self.trips.retain(|&(of, _), _| of != over);
            self.testified_twice |= self.testified & requested;
            self.testified |= requested;
            self.has_outbreak |= requested.len() >= OUTBREAK;
            if self.is_worth_learning(requested) {
                self.learned |= requested;
            }
        }
    }

    fn requested_in(&self, sweep: SweepId) -> Seats {
        let trips = self.trips.range((sweep, 0)..=(sweep, u8::MAX));
        trips.fold(Seats::default(), |all, (_, trip)| all | (trip.requested - trip.asked_again))
    }

    /// Learning from every sweep would hide ever more decoys, until the silence was noticed.
    fn is_worth_learning(&self, requested: Seats) -> bool {
        self.learned.is_empty() || (requested - self.learned).len() >= OUTBREAK
    }
}

/// The seats whose hash falls in `lots`. Every hider computes the same hash for a host. Otherwise
/// one would let through what another drops.
fn by_lot(part: PartId, seats: Seats, lots: std::ops::Range<f64>) -> Seats {
    let hasher = SipHasher13::new_with_keys(part.store.0.into(), part.number.into());
    let lot = |seat| hasher.hash(&[seat]) as f64 / u64::MAX as f64;
    seats.iter().filter(|&seat| lots.contains(&lot(seat))).collect()
}

impl Behaviour for Hider {
    fn on_orders(
        &mut self,
        me: &mut CompromisedRelay,
        at: StepContext<'_>,
        orders: &mut Vec<Order>,
    ) {
        let id = at.sweep.id();
        for order in orders.iter() {
            self.parts.entry(order.task.part).or_default().note(at.now, id, order);
        }
        orders.retain_mut(|order| {
            let (part, trip, mut task) = (order.task.part, order.task.trip, order.task.clone());
            let is_own = me.ends_here(&order.route);
            match &mut task.work {
                // In later trips receipts come one by one, so `on_replies` can drop them.
                Work::Receipts { expected, absent, .. } if is_own && trip == 0 => {
                    let hidden = self.hidden(part, trip);
                    (*expected, *absent) = (*expected - hidden, *absent - hidden);
                }
                Work::Receipts { .. } => {}
                Work::Witnesses(requests) => {
                    let withheld = self.withheld(part, id);
                    requests.retain(|&(seat, _)| !withheld.contains(seat));
                }
            }
            let is_changed = task != order.task;
            if let Some(key) = me.order_key.filter(|_| is_changed && is_own) {
                *order = Order::new(&key, &at.sweep.digest, order.route.clone(), task);
            }
            is_own || !is_changed
        });
    }

    fn on_replies(
        &mut self,
        _: &mut CompromisedRelay,
        _: StepContext<'_>,
        replies: &mut Vec<Reply>,
    ) {
        let mut last = None;
        replies.retain(|reply| {
            let Content::Receipts { part, receipts, .. } = &reply.content else { return true };
            let key = (*part, reply.trip);
            last.take_if(|(of, _)| *of != key);
            let (_, hidden) = last.get_or_insert_with(|| (key, self.hidden(*part, reply.trip)));
            (receipts.seats() & *hidden).is_empty()
        });
    }
}
