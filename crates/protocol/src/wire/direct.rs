//! The path with no relay. A querier asks over it with the messages that a relay would use.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use tallyproof_registry::RelayId;

use super::Mac;

/// Stands for the queriers, where a message names a relay.
pub const DIRECT: RelayId = RelayId(u32::MAX);

/// Within the 30 s for which the most forgetful NATs keep a mapping.
const KNOCK_EVERY: Duration = Duration::from_secs(25);

/// A larger store's hosts knock less often, or their knocks alone would take much of a narrow uplink.
const SEATS_AT_FULL_RATE: u32 = 512;

/// How often each host of a store with this many seats knocks.
pub fn knock_every(seats: u32) -> Duration {
    KNOCK_EVERY * seats.max(SEATS_AT_FULL_RATE) / SEATS_AT_FULL_RATE
}

/// Keeps a way open through the agent's NAT, and tells a querier where the agent is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Knock {
    #[serde(with = "postcard::fixint::be")]
    pub nonce: u32,
    /// From the querier's reply to this nonce.
    pub cookie: Option<Mac>,
    pub segment: Option<u32>,
    /// As the agent last measured it, if the querier's replies reach it.
    pub round_trip_ms: Option<u16>,
    pub wants_reply: bool,
}

/// Follows a knock, and shows whether the agent knows where every querier now is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueriersHash([u8; 2]);

impl QueriersHash {
    pub fn of(addresses: &[SocketAddr]) -> Self {
        let hash = blake3::hash(&postcard::to_stdvec(addresses).expect("addresses always encode"));
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
