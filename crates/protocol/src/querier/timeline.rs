//! The times that an answer reports of its sweep.

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, StoreId};

/// Where one question's time went, in milliseconds from the start of its sweep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub started_unix_ms: u64,
    /// When the last store was due to be asked.
    pub ordered_ms: u64,
    /// When each of [`Self::PERCENTS`] of the hosts that should be running had been heard.
    pub heard_ms: [Option<u64>; 3],
    pub last_receipt: Option<LastReceipt>,
    pub last_witness_ms: Option<u64>,
    pub closed_ms: u64,
    /// The store that the answer waited for longest, even if in vain.
    pub slowest_store: Option<StoreId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastReceipt {
    pub ms: u64,
    pub host: AgentId,
    pub store: StoreId,
    /// How many times its part had been ordered by then.
    pub orders: u8,
    /// Whether it came over the path with no relay.
    pub is_direct: bool,
}

impl Timeline {
    pub const PERCENTS: [u64; 3] = [50, 90, 99];
}
