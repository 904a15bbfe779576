//! What a few relays keep for the queriers in case the ledger is restored, and how far a restored
//! fleet has got.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub const KEEPSAKES: &str = "/v1/keepsakes";
/// On the reply to a change that too few keepers are known to have.
pub const NOT_KEPT_HEADER: &str = "tallyproof-not-kept";
pub const NOT_KEPT: &str = "The change is made, but too few of the 16 oldest relays are known to have it, \
    so restoring an earlier backup may undo it without a trace. Check that those relays run and have room \
    on their disks, or take a backup.";
pub const AWAITS_A_KEEPER: &str = "Most queriers have restarted, and none of the 16 oldest relays has \
    shown since that their disks are the latest. Start one of those, if there is any. If you know that \
    the disks are the latest, run `tallyproof restore confirm` on a querier.";

/// The fleet's tokens, what else people have set, and its latest changes of members, signed and
/// encrypted for the queriers alone.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Keepsake {
    pub label: Label,
    /// Proves to any querier of the fleet which change the keepsake ends with.
    #[serde(default)]
    pub stamp: String,
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub sealed: Vec<u8>,
}

/// Tells a querier whether a relay's keepsake is out of date. Nothing else rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Label {
    /// The registry's version.
    pub version: u32,
    /// The ledger's revision of the last change that it has.
    pub revision: u64,
    /// Differs with the key that sealed it.
    pub sealer: u32,
}

/// A relay's call about its keepsake.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(tag = "call", rename_all = "snake_case")]
pub enum KeeperCall {
    /// Asks whether there is anything newer.
    Watching { label: Option<Label> },
    /// Asks for anything newer.
    Holding { label: Option<Label> },
    /// Follows [`KeeperReply::Wanted`].
    Returning {
        keepsake: Option<Keepsake>,
        /// How long ago it was last known to be current. Not given if the relay has restarted since.
        #[schema(maximum = 4294967295u32)]
        current_ago_s: Option<u32>,
    },
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(tag = "reply", rename_all = "snake_case")]
pub enum KeeperReply {
    /// The relay has the newest.
    Current {
        /// For the relay to show in its next calls. It proves how far the answers had got.
        #[serde(default)]
        milestone: Option<String>,
    },
    /// This querier has none to give.
    Unchanged,
    /// The relay's is out of date, or cannot be opened.
    Newer,
    Keep {
        keepsake: Keepsake,
    },
    /// The ledger was restored, or has forgotten what the stamp shows.
    Wanted,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct RestoreStatus {
    /// Null unless the ledger was restored, and may still lack what was done since the backup.
    pub unfinished: Option<Unfinished>,
    /// Whether most queriers have restarted, and nothing shows yet that their disks are the latest.
    #[serde(default)]
    pub awaits_a_keeper: bool,
    /// Whether the caller's token is refused until somebody vouches for the ledger. If so, `turned_away`
    /// and `lost` are left empty.
    #[serde(default)]
    pub is_locked: bool,
    /// Machines that have called, and that the registry lacks.
    pub turned_away: Vec<TurnedAway>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct TurnedAway {
    pub host: String,
    pub key: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Unfinished {
    #[schema(value_type = String, format = DateTime)]
    pub since: Timestamp,
    pub stage: Stage,
    /// How many relays should have a keepsake, and how many have returned one.
    pub keepers: usize,
    pub returned: usize,
    /// Whether the tokens are known to be as they were. Until then only one that an operator has unlocked works.
    pub tokens_known: bool,
    /// Whether all that returned one may have been out of touch before the ledger was lost.
    pub may_be_stale: bool,
    /// What is known to be lost, and cannot come back by itself.
    #[serde(default)]
    pub lost: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Waiting for the relays' keepsakes.
    Listening,
    /// Revoking again the hosts and relays that the newest keepsake lists as gone.
    Removing,
    /// Enrolling and moving again those that it lists as new.
    Adding,
    /// The keepsakes were too few, may be stale, or show that something is lost. An admin must confirm.
    Unconfirmed,
}
