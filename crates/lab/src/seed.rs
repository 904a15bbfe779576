//! Everything about a fleet follows from one number, so that machines agree without talking.

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};
use tallyproof_registry::SecretKey;

/// Whoever knows a lab's seed knows its keys. That is fine for a lab, and for nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed(pub u64);

impl Seed {
    /// A random 32-bit seed, which is short enough to retype, and exact in any JSON parser.
    pub fn fresh() -> Self {
        Self(rand::random::<u32>().into())
    }

    pub fn rng(self, purpose: &str, index: usize) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::from_seed(self.bytes(purpose, index))
    }

    pub fn key(self, purpose: &str, index: usize) -> SecretKey {
        SecretKey::from_seed(self.bytes(purpose, index))
    }

    pub fn bytes(self, purpose: &str, index: usize) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.0.to_le_bytes()).update(&(index as u64).to_le_bytes());
        hasher.update(purpose.as_bytes()).finalize().into()
    }
}
