use std::hash::{DefaultHasher, Hash, Hasher};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyproof_registry::RelayId;

pub const LOSS: f64 = 0.2;
const BURST_MS: f64 = 100.0;
/// The IP and UDP headers, and our own.
const HEADER_BYTES: usize = 42;

#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    Independent,
    /// Each direction of each link is out for the same share of the time, 100 ms at a stretch.
    Bursty,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum End {
    Querier,
    Relay(RelayId),
    Agent(usize),
}

/// From one end to the other.
pub type Link = (End, End);

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub datagrams: f64,
    /// Datagrams that leave on one link at one moment take a single send, with UDP offload.
    pub sends: f64,
    pub bytes: f64,
}

pub struct Links {
    pub cost: Cost,
    loss: Loss,
    seed: u64,
    rng: SmallRng,
}

impl Cost {
    pub fn times(self, factor: f64) -> Self {
        let Self { datagrams, sends, bytes } = self;
        Self { datagrams: datagrams * factor, sends: sends * factor, bytes: bytes * factor }
    }
}

impl Links {
    pub fn new(loss: Loss, seed: u64) -> Self {
        Self { cost: Cost::default(), loss, seed, rng: SmallRng::seed_from_u64(seed) }
    }

    /// Sends `count` datagrams together, and returns when each arrives, or `None` if it is lost.
    pub fn send(&mut self, link: Link, at: f64, count: usize, bytes: usize) -> Vec<Option<f64>> {
        self.cost.sends += count.min(1) as f64;
        self.cost.datagrams += count as f64;
        self.cost.bytes += (count * (HEADER_BYTES + bytes)) as f64;
        let arrival = |_| {
            let luck = match self.loss {
                Loss::Independent => self.rng.random(),
                Loss::Bursty => self.lot((link, (at / BURST_MS + self.lot(link)) as u64)),
            };
            (luck >= LOSS).then(|| at + self.rng.random_range(20.0..30.0))
        };
        (0..count).map(arrival).collect()
    }

    /// A pseudorandom number from 0 to 1 that is always the same for the same `of`.
    fn lot(&self, of: impl Hash) -> f64 {
        let mut hasher = DefaultHasher::new();
        (self.seed, of).hash(&mut hasher);
        hasher.finish() as f64 / u64::MAX as f64
    }
}
