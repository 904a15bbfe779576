//! The links: each copy of a datagram is lost, repeated and delayed on its own.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    rc::Rc,
};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use siphasher::sip::SipHasher13;
use tallyproof_protocol::Datagram;

use super::{Blueprint, machines::Interfaces};
use crate::Weather;

const LAN_DELAY_MS: u64 = 1;

/// One shard's end of every link.
pub struct Post {
    weather: Weather,
    sending: Interfaces,
    receiving: Interfaces,
    rng: Xoshiro256PlusPlus,
    /// By the shard that they are for.
    outgoing: Vec<Parcel>,
    /// By the millisecond at which they arrive.
    incoming: BTreeMap<u64, Vec<Arrival>>,
    /// The same for those that are already inside their addressee's machine.
    admitted: BTreeMap<u64, Vec<Arrival>>,
}

/// All that one shard has sent another during a step.
#[derive(Default)]
pub struct Parcel {
    bytes: Vec<u8>,
    letters: Vec<(u64, Letter)>,
}

/// A letter, with the bytes of its parcel.
pub type Arrival = (Rc<Vec<u8>>, Letter);

/// A datagram between two positions.
#[derive(Clone, Copy)]
pub struct Letter {
    pub from: u32,
    pub to: u32,
    start: u32,
    end: u32,
}

impl Letter {
    fn new(from: usize, to: usize, start: usize, bytes: &[u8]) -> Self {
        let (start, end) = (start as u32, (start + bytes.len()) as u32);
        Self { from: from as u32, to: to as u32, start, end }
    }

    pub fn bytes<'a>(&self, parcel: &'a [u8]) -> &'a [u8] {
        &parcel[self.start as usize..self.end as usize]
    }
}

impl Post {
    pub fn new(plan: &Blueprint, shard: usize, shards: usize) -> Self {
        Self {
            weather: plan.weather,
            sending: Interfaces::new(plan.machines),
            receiving: Interfaces::new(plan.machines),
            rng: plan.seed.rng("links", shard),
            outgoing: (0..shards).map(|_| Parcel::default()).collect(),
            incoming: BTreeMap::new(),
            admitted: BTreeMap::new(),
        }
    }

    /// Over a wide-area link, to a node in `shard`.
    pub fn send(
        &mut self,
        now_ms: u64,
        (from, machine): (usize, Option<usize>),
        (to, shard): (usize, usize),
        sent: Datagram<'_>,
    ) {
        let Weather { delay_ms, jitter_ms, .. } = self.weather;
        let (copies, wait_ms) = self.sending.pass(now_ms, machine, sent.copies);
        let arrivals = self.arrivals(now_ms, from, to, copies);
        let parcel = &mut self.outgoing[shard];
        let letter = Letter::new(from, to, parcel.bytes.len(), sent.bytes);
        for _ in 0..arrivals {
            let delay_ms = delay_ms + self.rng.random_range(0..=jitter_ms);
            parcel.letters.push((now_ms + wait_ms + u64::from(delay_ms), letter));
        }
        if arrivals > 0 {
            parcel.bytes.extend_from_slice(sent.bytes);
        }
    }

    /// To hosts of this shard, each of which has its own draw of loss.
    pub fn send_on_lan(&mut self, now_ms: u64, from: usize, to: &[usize], sent: Datagram<'_>) {
        let bytes = Rc::new(sent.bytes.to_vec());
        for &to in to {
            let arrivals = self.arrivals(now_ms, from, to, sent.copies);
            let arrival = (Rc::clone(&bytes), Letter::new(from, to, 0, sent.bytes));
            let due = self.admitted.entry(now_ms + LAN_DELAY_MS).or_default();
            due.extend(std::iter::repeat_n(arrival, arrivals));
        }
    }

    /// How many times a datagram arrives, if this many copies are sent.
    fn arrivals(&mut self, now_ms: u64, from: usize, to: usize, copies: u8) -> usize {
        let Weather { mut loss, duplicate, burst_ms, .. } = self.weather;
        if burst_ms > 0 {
            loss = if is_out(self.weather, now_ms, from, to) { 1.0 } else { 0.0 };
        }
        let kept = (0..copies).filter(|_| !self.rng.random_bool(loss)).count();
        kept + (0..kept).filter(|_| self.rng.random_bool(duplicate)).count()
    }

    pub fn collect(&mut self) -> Vec<Parcel> {
        self.outgoing.iter_mut().map(std::mem::take).collect()
    }

    pub fn accept(&mut self, parcel: Parcel) {
        let bytes = Rc::new(parcel.bytes);
        for (due_ms, letter) in parcel.letters {
            self.incoming.entry(due_ms).or_default().push((Rc::clone(&bytes), letter));
        }
    }

    /// In order of addressee, which keeps each node in the cache while it reads its post.
    pub fn arriving(
        &mut self,
        now_ms: u64,
        machine: impl Fn(u32) -> Option<usize>,
    ) -> Vec<Arrival> {
        let mut letters = self.admitted.remove(&now_ms).unwrap_or_default();
        for arrival in self.incoming.remove(&now_ms).unwrap_or_default() {
            match self.receiving.pass(now_ms, machine(arrival.1.to), 1) {
                (0, _) => {}
                (_, 0) => letters.push(arrival),
                (_, wait_ms) => self.admitted.entry(now_ms + wait_ms).or_default().push(arrival),
            }
        }
        letters.sort_by_key(|(_, letter)| letter.to);
        letters
    }
}

fn is_out(weather: Weather, now_ms: u64, from: usize, to: usize) -> bool {
    let hash = |spell: u64| {
        let mut hasher = SipHasher13::new();
        (from, to, spell).hash(&mut hasher);
        hasher.finish()
    };
    let spell = (now_ms + (hash(u64::MAX) >> 32)) / u64::from(weather.burst_ms);
    (hash(spell) as f64) < weather.loss * u64::MAX as f64
}
