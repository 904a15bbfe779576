//! What a querier says of itself when another surveys it.

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::consensus::{LogId, Vote};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerStatus {
    pub id: NodeId,
    pub members: Vec<NodeId>,
    pub origin: Option<u128>,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    /// It has reached its own watermarks, so it holds all that it ever promised to hold.
    pub recovered: bool,
    pub leading: bool,
    /// It has set a damaged store aside, so its empty disk does not mean that there was nothing.
    pub damaged: bool,
    /// For retention, which no single clock may decide.
    pub unix_ms: u64,
}
