//! The links: each copy of a datagram is lost, repeated and delayed on its own.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    rc::Rc,
};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use siphasher::sip::SipHasher13;

use crate::Weather;

/// One shard's end of every link.
pub struct Post {
    weather: Weather,
    rng: Xoshiro256PlusPlus,
    /// By the shard that they are for.
    outgoing: Vec<Parcel>,
    /// By the millisecond at which they arrive.
    incoming: BTreeMap<u64, Vec<Arrival>>,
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
    pub fn bytes<'a>(&self, parcel: &'a [u8]) -> &'a [u8] {
        &parcel[self.start as usize..self.end as usize]
    }
}

impl Post {
    pub fn new(weather: Weather, shards: usize, rng: Xoshiro256PlusPlus) -> Self {
        let outgoing = (0..shards).map(|_| Parcel::default()).collect();
        Self { weather, rng, outgoing, incoming: BTreeMap::new() }
    }

    pub fn send(&mut self, now_ms: u64, from: usize, to: usize, bytes: &[u8], copies: u8) {
        let Weather { mut loss, duplicate, delay_ms, jitter_ms, burst_ms, .. } = self.weather;
        if burst_ms > 0 {
            loss = if is_out(self.weather, now_ms, from, to) { 1.0 } else { 0.0 };
        }
        let shard = to % self.outgoing.len();
        let parcel = &mut self.outgoing[shard];
        let (start, before) = (parcel.bytes.len() as u32, parcel.letters.len());
        let letter =
            Letter { from: from as u32, to: to as u32, start, end: start + bytes.len() as u32 };
        for _ in 0..copies {
            if self.rng.random_bool(loss) {
                continue;
            }
            for _ in 0..1 + u8::from(self.rng.random_bool(duplicate)) {
                let delay_ms = delay_ms + self.rng.random_range(0..=jitter_ms);
                parcel.letters.push((now_ms + u64::from(delay_ms), letter));
            }
        }
        if parcel.letters.len() > before {
            parcel.bytes.extend_from_slice(bytes);
        }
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
    pub fn arriving(&mut self, now_ms: u64) -> Vec<Arrival> {
        let mut letters = self.incoming.remove(&now_ms).unwrap_or_default();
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
