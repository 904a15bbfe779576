//! The indicators that are in force, and how an agent's copy is brought up to date.
//!
//! The queriers sign the whole list and send only what changed. An agent applies the change to its
//! copy and checks the signature on the result, so a copy that has gone wrong cannot go unnoticed.

use serde::{Deserialize, Serialize};

use crate::Indicator;

/// Each indicator costs every host one walk over its files in every scan interval.
pub const MAX_INDICATORS: usize = 64;
/// Every agent holds the list in memory.
pub const MAX_LIST_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    /// Grows with every change. It is 0 until the first.
    pub version: u32,
    /// Oldest first.
    pub indicators: Vec<Indicator>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub version: u32,
    /// If true, the delta replaces the agent's list instead of changing it.
    pub is_whole: bool,
    /// Names from the older list that are no longer in force.
    pub withdrawn: Vec<String>,
    pub added: Vec<Indicator>,
}

impl List {
    /// What the fleet key signs.
    pub fn signed_bytes(&self) -> Vec<u8> {
        let digest = blake3::hash(&postcard::to_stdvec(self).expect("a list always encodes"));
        [b"tallyproof indicators v1".as_slice(), digest.as_bytes()].concat()
    }

    pub fn after(&self, delta: Delta) -> Self {
        let kept = self
            .indicators
            .iter()
            .filter(|it| !delta.is_whole && !delta.withdrawn.contains(&it.name));
        Self { version: delta.version, indicators: kept.cloned().chain(delta.added).collect() }
    }
}
