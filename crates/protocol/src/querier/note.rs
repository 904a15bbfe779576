//! What queriers tell each other, so that five of them watch the fleet as one. A lost note can
//! cost a sweep but never change a count, so notes are sent in copies, and not confirmed or saved.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Bytes, QuerierId, RelayId, StoreId};
use tallyproof_sketch::Cutoff;

use super::overrun::SweepLoss;

/// The most IDs in one note, so that it fits a datagram.
pub const IDS_PER_NOTE: usize = 200;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    Recall(RecallNote),
    Stores(StoreNote),
    Relays(RelayNote),
    /// How long a sweep of the fleet has just queued.
    SweepLag(Duration),
    /// The share of a sweep's calls that came in only when they were asked again.
    PassingSilence(f32),
    Admission(AdmissionNote),
    /// What a sweep lost at first, which sets how slowly the network must be swept.
    SweepLoss(SweepLoss),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecallNote {
    pub question: Bytes<16>,
    pub cutoff: Cutoff,
    /// Whether `agents` matched, or have stopped matching.
    pub matched: bool,
    pub agents: Vec<AgentId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StoreNote {
    /// A check is on its way, so no other querier need start one.
    Checking,
    /// These groups of stores have had their turn, and the next check can wait this long.
    Asked(u64, Duration),
    Heard(StoreId, Occasion),
    /// This many more of the store's agents were asked, and none of its agents was heard.
    Silent(StoreId, u8, Occasion),
    /// Stores are coming back, so those that are listed deserve another look.
    Recovering,
    /// A query heard nobody at all, which may have been its querier's trouble and no store's.
    Blackout,
    /// A query has heard somebody since.
    Contact,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Occasion {
    Question,
    Check,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RelayNote {
    Heard(RelayId),
    /// It had this many chances to report, and took none, by the word of the parents in this mask.
    Silent(RelayId, u8, u8),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdmissionNote {
    InFlight(QuerierId, u8),
    /// A wave has come back, after queueing for this long.
    Lag(Duration),
    /// A query has ended in an alarm that looks like congestion.
    Crushed,
}
