//! The messages by which hosts get content. A piece follows a datagram's MAC, as a sweep does.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;

use super::Seats;

/// How many hosts may call the queriers in a second. Each call costs a TLS handshake.
const CALLS_PER_S: u32 = 10_000;

/// A catalogue's name. It is short, since every sweep carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    pub version: u64,
    /// Tells apart those of one version, which a restore can cause.
    pub check: Bytes<4>,
}

impl Edition {
    pub fn id(self) -> Bytes<16> {
        Bytes::truncated(&[&self.version.to_be_bytes()[..], &self.check.0, &[0; 4]].concat())
    }
}

/// What every sweep says about content, inside its encryption.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// `None` from a querier that has not yet read its ledger.
    pub edition: Option<Edition>,
    /// Hosts spread their calls to the queriers over this long.
    pub spread_ms: u32,
}

impl Hint {
    /// Sweeps keep room for this: a century of 1,000 changes to the ledger a second, and 20 million hosts.
    pub const LONGEST: Self = Self {
        edition: Some(Edition { version: (1 << 42) - 1, check: Bytes([0; 4]) }),
        spread_ms: (1 << 21) - 1,
    };

    pub fn new(edition: Edition, agents: u32) -> Self {
        Self { edition: Some(edition), spread_ms: agents / (CALLS_PER_S / 1000) }
    }

    pub fn spread(self) -> Duration {
        Duration::from_millis(self.spread_ms.into())
    }
}

/// The pieces that a host lacks, of the 256 from the first that it lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing {
    pub label: Bytes<8>,
    pub first: u16,
    /// Counted from `first`.
    pub pieces: Seats,
}

/// From a host to a relay. It replaces the host's last one for that label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub missing: Missing,
    /// Whether others on its segment are waiting for this host.
    pub is_shared: bool,
    /// Shows that this is no recording, and how long the store's queues are.
    pub echo: Option<Echo>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo {
    /// From the relay's latest datagram.
    pub stamp: u32,
    /// How long ago that came.
    pub held_ms: u32,
}

/// Broadcast on a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub label: Bytes<8>,
    /// `None` asks who has the item. Otherwise the sender offers to be its source.
    pub offer: Option<Stock>,
}

/// How many of an item's pieces a source has. It is fetching any others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stock {
    Empty,
    Partial,
    Whole,
}

impl Missing {
    pub fn new(label: Bytes<8>, has: &[bool]) -> Self {
        let first = has.iter().position(|&has| !has).unwrap_or(has.len());
        let lacking = (0..=u8::MAX).zip(&has[first..]).filter(|(_, has)| !**has);
        Self { label, first: first as u16, pieces: lacking.map(|(at, _)| at).collect() }
    }

    pub fn indexes(self) -> impl Iterator<Item = usize> {
        self.pieces.iter().map(move |at| usize::from(self.first) + usize::from(at))
    }
}
