//! The fleet's keys, and how far a rotation has got.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_registry::PublicKey;
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct KeyStatus {
    pub state: KeyState,
    /// The key in force. The question secret and every agent's secret change with it.
    #[schema(value_type = String)]
    pub fleet_key: PublicKey,
    /// When it came into force. Null for the fleet's first key.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
    /// How many keys came before it.
    pub rotations: usize,
    /// The key that a rotation is handing out.
    #[schema(value_type = Option<String>)]
    pub staged_key: Option<PublicKey>,
    pub progress: Option<Progress>,
    /// Hosts that were revoked, and may hold the question secret that is in force.
    pub revoked_with_secret: usize,
    /// The queriers will begin a rotation by themselves within about a minute of this time, once any
    /// that is under way has finished. Null if none is needed, or a restore is unfinished.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub rotation_due: Option<Timestamp>,
    /// Up to 1,000 hosts that a restore forgot, and that ask to come back under a retired key.
    #[serde(default)]
    pub turned_away: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeyState {
    Settled,
    /// Hosts are fetching the staged keys, and questions still use the old ones.
    Distributing,
    /// Questions are moving to the new keys, and the old ones are about to be refused.
    Switching,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct RotationBegun {
    /// The rotation is over once `/v1/keys` is `settled` on this key.
    #[schema(value_type = String)]
    pub staged_key: PublicKey,
}

/// What the fleet said when it was last asked about the staged keys.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Progress {
    #[schema(value_type = String)]
    pub fleet_key: PublicKey,
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    /// Hosts that were heard, and hold the keys.
    pub ready: u32,
    /// Hosts that should be running, and lacked the keys when they were last heard.
    pub lacking: u32,
    /// The names of up to 20 hosts that lack the keys.
    pub lacking_hosts: Vec<String>,
    /// Unheard and switched-off hosts fetch the keys when they come back.
    pub unheard: u32,
    pub switched_off: u32,
    /// Whether every running host has had time to fetch the keys.
    pub overdue: bool,
}
