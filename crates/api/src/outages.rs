//! Stores that are silent or cut off.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Outages {
    /// The gravest first.
    pub stores: Vec<Outage>,
    /// How many hosts of the whole fleet are in each state, as of the leader's last review.
    pub unheard: usize,
    pub cut_off: usize,
    pub away: usize,
    pub switched_off: usize,
    /// The fleet's check-in period.
    pub check_in_s: u32,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Confirmed {
    /// How many hosts this made away.
    pub hosts: usize,
}

/// A store that is not heard, or that has hosts cut off.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Outage {
    pub store: String,
    pub region: Option<String>,
    pub state: OutageState,
    /// What the state means, and what to do about it.
    pub advice: String,
    /// How many hosts are registered in it.
    pub hosts: usize,
    /// How many are silent, and neither cut off nor away.
    pub unheard: u32,
    pub cut_off: u32,
    pub away: u32,
    /// When half of the hosts that the state is about had fallen silent.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
    pub relays: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutageState {
    /// The store is not heard, and most of its silent hosts check in.
    CutOff,
    /// The store is not heard, and does not check in. An operator can confirm that it is down.
    Silent,
    /// The store is heard, but some hosts that check in are not.
    PartlyCutOff,
    /// The store is not heard, and its hosts are away.
    Down,
}

impl OutageState {
    pub fn advice(self) -> &'static str {
        match self {
            Self::CutOff => {
                "Its hosts are running, and no relay delivers their replies. Check that its \
                 firewall lets UDP through. If it does, move the store to other relays."
            }
            Self::Silent => {
                "Nothing gets through. Find out whether it has power and an uplink. If it is \
                 down, confirm the outage. If it has stayed closed, set a holiday. Otherwise a \
                 relay may be flooding the uplink."
            }
            Self::PartlyCutOff => {
                "Some hosts are running and not heard. Check their firewalls, and whether they \
                 have left the store. If neither explains it, move the store to other relays."
            }
            Self::Down => "Its hosts count as away until they are heard or check in.",
        }
    }
}
