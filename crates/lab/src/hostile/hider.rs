//! A relay cannot read a receipt or a seal, but it sees whose witnesses the querier requests. Those
//! hosts match, or are decoys.
//!
//! It can *withhold* a witness after the host's receipt has gone up, or *hide* the receipt, so that
//! the host looks crashed. A store's own relay does both by striking the host from every order. No
//! relay can split an aggregate, so one that holds a hidden host is spoiled. The querier then asks
//! for single receipts, and the other hosts get through.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use siphasher::sip::SipHasher13;
use tallyproof_protocol::{
    Time,
    wire::{Content, Order, PartId, Reply, Seats, SweepId, Work},
};

use super::{Behaviour, CompromisedRelay, StepContext, compromised::MAX_SWEEPS, spoil};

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

/// Long enough for a witness request to follow a receipt, and well within the querier's wait.
const PROBE_WAIT: Duration = Duration::from_millis(400);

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

/// What the hider has seen of one part.
#[derive(Default)]
struct Knowledge {
    memory: Memory,
    /// Oldest first.
    sweeps: VecDeque<SeenSweep>,
}

/// What witness requests have given away.
#[derive(Clone, Copy, Default)]
struct Memory {
    testified: Seats,
    testified_twice: Seats,
    has_outbreak: bool,
    /// The hosts that `Learned` hides.
    learned: Seats,
}

struct SeenSweep {
    id: SweepId,
    /// What was known when the sweep began. Sweeps overlap, and each must be told one story.
    before: Memory,
    requested: Seats,
    /// When its first receipts went up.
    reported_at: Option<Time>,
}

impl Hider {
    pub fn new(strategy: Strategy) -> Self {
        Self { strategy, parts: BTreeMap::new() }
    }

    fn sweep(&mut self, part: PartId, id: SweepId) -> (&mut SeenSweep, &mut Memory) {
        let Knowledge { memory, sweeps } = self.parts.entry(part).or_default();
        let at = sweeps.iter().rposition(|it| it.id == id).unwrap_or_else(|| {
            sweeps.drain(..sweeps.len().saturating_sub(MAX_SWEEPS - 1));
            let (before, requested) = (*memory, Seats::default());
            sweeps.push_back(SeenSweep { id, before, requested, reported_at: None });
            sweeps.len() - 1
        });
        (&mut sweeps[at], memory)
    }

    fn learn(&mut self, part: PartId, id: SweepId, requested: Seats) {
        let (sweep, memory) = self.sweep(part, id);
        memory.testified_twice |= memory.testified & (requested - sweep.requested);
        memory.testified |= requested;
        sweep.requested |= requested;
        memory.has_outbreak |= sweep.requested.len() >= OUTBREAK;
        if sweep.is_worth_learning() {
            memory.learned |= sweep.requested;
        }
    }

    /// The seats whose receipts the hider drops.
    fn hidden(&mut self, now: Time, part: PartId, id: SweepId) -> Seats {
        let (all, strategy) = ((0..=u8::MAX).collect::<Seats>(), self.strategy);
        let (&mut SeenSweep { before: known, reported_at, .. }, latest) = self.sweep(part, id);
        match strategy {
            Strategy::Skim => {
                let untried =
                    if known.has_outbreak { all - known.testified } else { Seats::default() };
                by_lot(part, known.testified_twice, SKIM_WITHHELD..SKIM_WITHHELD + SKIM_KNOWN)
                    | by_lot(part, untried, 1.0 - SKIM_UNKNOWN..1.0)
            }
            Strategy::Outbreak if known.has_outbreak => {
                all - (all - known.testified).iter().take(2).collect()
            }
            Strategy::Outbreak => Seats::default(),
            Strategy::Learned => known.learned,
            Strategy::Stores if part.number == 0 => all - (0..2).collect(),
            Strategy::Stores => all,
            Strategy::Probe => {
                let probes: Seats = (0..=u8::MAX).step_by(PROBE_EVERY.into()).collect();
                let is_clean = reported_at.is_some_and(|at| now - at >= PROBE_WAIT)
                    && (latest.testified & probes).is_empty();
                if is_clean { Seats::default() } else { all - probes }
            }
            Strategy::Fifth => by_lot(part, all, 0.0..0.2),
        }
    }

    /// The seats whose witnesses the hider drops, out of those that this sweep has requested.
    fn withheld(&mut self, part: PartId, id: SweepId) -> Seats {
        let (strategy, (sweep, _)) = (self.strategy, self.sweep(part, id));
        match strategy {
            Strategy::Skim => by_lot(part, sweep.requested, 0.0..SKIM_WITHHELD),
            Strategy::Outbreak if sweep.requested.len() >= OUTBREAK => sweep.requested,
            Strategy::Learned if sweep.is_worth_learning() => sweep.requested,
            _ => Seats::default(),
        }
    }
}

impl SeenSweep {
    /// Learning from every sweep would hide ever more decoys, until the silence was noticed.
    fn is_worth_learning(&self) -> bool {
        let learned = self.before.learned;
        learned.is_empty() || (self.requested - learned).len() >= OUTBREAK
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
        for Order { task, .. } in orders.iter() {
            if let Work::Witnesses(requests) = &task.work {
                self.learn(task.part, id, requests.iter().map(|&(seat, _)| seat).collect());
            }
        }
        orders.retain_mut(|order| {
            let (part, mut task) = (order.task.part, order.task.clone());
            let is_own = me.ends_here(&order.route);
            match &mut task.work {
                Work::Receipts { expected, absent, .. } => {
                    let hidden = self.hidden(at.now, part, id);
                    if is_own {
                        (*expected, *absent) = (*expected - hidden, *absent - hidden);
                    }
                }
                // Whoever is asked for a text may have a rare value.
                Work::Texts(requests) => requests.clear(),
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
        at: StepContext<'_>,
        replies: &mut Vec<Reply>,
    ) {
        replies.retain_mut(|reply| {
            let Content::Receipts { part, receipts, .. } = &mut reply.content else { return true };
            let (seats, hidden) = (receipts.seats(), self.hidden(at.now, *part, at.sweep.id()));
            if (seats & hidden).is_empty() {
                self.sweep(*part, at.sweep.id()).0.reported_at.get_or_insert(at.now);
            } else {
                spoil(receipts);
            }
            !(seats - hidden).is_empty()
        });
    }
}
