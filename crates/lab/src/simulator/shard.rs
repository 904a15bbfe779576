//! The nodes that one thread runs, a millisecond at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use tallyproof_protocol::{
    Event, MAX_DATAGRAM_BYTES, Node, Outbox, SweepCache, Time,
    wire::{Frame, Kind},
};
use tallyproof_registry::meter::signatures_checked;

use super::{
    blueprint::{self, Blueprint},
    body::Body,
    post::Post,
};

/// What a socket's buffer holds for a paused process.
const MAX_WAITING: usize = 256;

const NEVER_MS: u64 = u64::MAX;

pub struct Shard {
    pub index: usize,
    pub shards: usize,
    /// The node at position `p` is in shard `p % shards`, at `p / shards`.
    pub slots: Vec<Slot>,
    /// For the slots of queriers and relays.
    pub costs: Vec<Cost>,
    /// By position, for queriers and relays. Only nodes on the same side reach each other, and
    /// agents are on side 0.
    pub sides: Vec<u8>,
    pub post: Post,
    pub reader: SweepCache,
    pub events: Vec<(Time, Event)>,
    /// An entry that is not its slot's `alarm_ms` is stale.
    alarms: BTreeMap<u64, Vec<u32>>,
    /// Nodes that were due again as soon as they had been woken.
    pub spins: u64,
    /// Senders and receivers, by position, of the reports that have arrived.
    pub reports: BTreeSet<(usize, usize)>,
    out: Outbox,
}

pub struct Slot {
    pub body: Body,
    pub state: State,
    alarm_ms: u64,
}

pub enum State {
    Running,
    /// Running, with its cable pulled.
    Offline,
    Paused(Vec<(u32, Vec<u8>)>),
    Down,
}

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub received: u64,
    pub sent: u64,
    pub signature_checks: u64,
    /// Real time, and so the one figure that does not follow from the seed.
    pub busy: Duration,
}

impl Shard {
    pub fn new(blueprint: &Blueprint, index: usize, shards: usize) -> Self {
        Self {
            index,
            shards,
            slots: Vec::new(),
            costs: vec![Cost::default(); (index..blueprint.servers()).step_by(shards).len()],
            sides: vec![0; blueprint.servers()],
            post: Post::new(blueprint.weather, shards, blueprint.seed.rng("links", index)),
            reader: SweepCache::default(),
            events: Vec::new(),
            alarms: BTreeMap::new(),
            spins: 0,
            reports: BTreeSet::new(),
            out: Outbox::default(),
        }
    }

    pub fn seat(&mut self, body: Body) {
        self.slots.push(Slot { body, state: State::Running, alarm_ms: NEVER_MS });
        self.act(0, self.slots.len() - 1, |_, _| ());
    }

    /// The slot of the node at `position`, if it is here.
    pub fn find(&self, position: usize) -> Option<usize> {
        (position % self.shards == self.index).then_some(position / self.shards)
    }

    pub fn tick(&mut self, now_ms: u64) {
        for (parcel, letter) in self.post.arriving(now_ms) {
            self.deliver(
                now_ms,
                letter.from,
                letter.to as usize / self.shards,
                letter.bytes(&parcel),
            );
        }
        for at in self.alarms.remove(&now_ms).unwrap_or_default() {
            let slot = &mut self.slots[at as usize];
            if slot.alarm_ms == now_ms {
                slot.alarm_ms = NEVER_MS;
                if matches!(slot.state, State::Running | State::Offline) {
                    self.wake(now_ms, at as usize);
                }
            }
        }
    }

    pub fn deliver(&mut self, now_ms: u64, from: u32, at: usize, bytes: &[u8]) {
        match &mut self.slots[at].state {
            State::Running => {
                let address = blueprint::address(from as usize);
                self.act(now_ms, at, |body, out| body.receive(time(now_ms), address, bytes, out));
                if let Some(cost) = self.costs.get_mut(at) {
                    cost.received += 1;
                    if Frame::parse(bytes).is_some_and(|frame| frame.kind == Kind::FromChild) {
                        self.reports.insert((from as usize, at * self.shards + self.index));
                    }
                }
            }
            State::Paused(waiting) if waiting.len() < MAX_WAITING => {
                waiting.push((from, bytes.to_vec()));
            }
            State::Paused(_) | State::Offline | State::Down => {}
        }
    }

    /// Lets one node run, and deals with what it wants sent and when it wants to be woken.
    pub fn act<R>(
        &mut self,
        now_ms: u64,
        at: usize,
        action: impl FnOnce(&mut Body, &mut Outbox) -> R,
    ) -> R {
        let result = self.run(now_ms, at, action);
        self.set_alarm(now_ms, at);
        result
    }

    fn wake(&mut self, now_ms: u64, at: usize) {
        let now = time(now_ms);
        // A querier may rightly want one more turn, to review what its last has begun.
        for _ in 0..2 {
            if self.slots[at].body.wake_at().is_some_and(|due| due <= now) {
                self.run(now_ms, at, |body, out| body.wake(now, out));
            }
        }
        self.spins += u64::from(self.slots[at].body.wake_at().is_some_and(|due| due <= now));
        self.set_alarm(now_ms + 1, at);
    }

    fn run<R>(
        &mut self,
        now_ms: u64,
        at: usize,
        action: impl FnOnce(&mut Body, &mut Outbox) -> R,
    ) -> R {
        let (slot, from) = (&mut self.slots[at], at * self.shards + self.index);
        let meter = self.costs.get_mut(at).map(|cost| (cost, Instant::now(), signatures_checked()));
        let result = action(&mut slot.body, &mut self.out);
        if let Some((cost, since, checked)) = meter {
            cost.busy += since.elapsed();
            cost.signature_checks += signatures_checked() - checked;
            for datagram in self.out.iter() {
                cost.sent += u64::from(datagram.copies);
            }
        }
        if let Body::Querier(querier) = &mut slot.body {
            let events = std::iter::from_fn(|| querier.poll());
            self.events.extend(events.map(|event| (time(now_ms), event)));
        }
        let side = |position| self.sides.get(position).copied().unwrap_or(0);
        for datagram in self.out.iter() {
            assert!(datagram.bytes.len() <= MAX_DATAGRAM_BYTES, "a datagram is too long");
            let to = blueprint::position_at(datagram.to);
            if matches!(slot.state, State::Running) && side(from) == side(to) {
                self.post.send(now_ms, from, to, datagram.bytes, datagram.copies);
            }
        }
        self.out.clear();
        result
    }

    /// Waking early is harmless, so an alarm that has moved later is left as it is.
    fn set_alarm(&mut self, soonest_ms: u64, at: usize) {
        let slot = &mut self.slots[at];
        let due_ms = slot.body.wake_at().map(|due| due.micros.div_ceil(1000).max(soonest_ms));
        if let Some(due_ms) = due_ms.filter(|&due_ms| due_ms < slot.alarm_ms) {
            slot.alarm_ms = due_ms;
            self.alarms.entry(due_ms).or_default().push(at as u32);
        }
    }
}

pub fn time(ms: u64) -> Time {
    Time { micros: ms * 1000 }
}
