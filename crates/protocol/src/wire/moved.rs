//! News for the agents of a store that has moved. It is part of the signed sweep, so the old relays
//! cannot pass on the questions without it.

use serde::{Deserialize, Serialize};
use tallyproof_registry::{RelayId, StoreId};

/// A store, and a short hash of the relays that it has now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedStore {
    pub store: StoreId,
    relays: [u8; 4],
}

impl MovedStore {
    /// The most that one sweep names, and the most bytes that they take.
    pub const AT_ONCE: usize = 8;
    pub const MAX_BYTES: usize = 1 + Self::AT_ONCE * 9;

    pub fn new(store: StoreId, relays: impl Iterator<Item = RelayId>) -> Self {
        let hash = blake3::hash(&Vec::from_iter(relays.flat_map(|it| it.0.to_be_bytes())));
        Self { store, relays: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }
}
