//! What a querier says of itself when another surveys it.

use serde::{Deserialize, Serialize};

use crate::consensus::{LogId, Vote};
use crate::store::{Line, Lineage, Remains};
use crate::{NodeId, Revision};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerStatus {
    pub id: NodeId,
    pub members: Vec<NodeId>,
    pub origin: Option<u128>,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    /// Whether its log has reached its watermark, and so holds everything that it ever
    /// acknowledged.
    pub recovered: bool,
    pub leading: bool,
    /// Whether it has set a damaged store aside, in which case an empty disk does not mean a first
    /// boot.
    pub damaged: bool,
    /// Its wall clock. Expiry uses a majority of the clocks, so that one wrong clock deletes
    /// nothing.
    pub unix_ms: u64,
    pub lineage: Lineage,
    /// Whether it leads, and is in touch with too few to save an answer.
    pub lacks_copies: bool,
    /// If it is `damaged`, what the store that it set aside still shows.
    pub remains: Option<Remains>,
    /// If it is `damaged`, whether it has yet to take back what it can.
    pub is_searching: bool,
    /// The queriers that, as far as it knows, have yet to repeat the changes in a damaged store.
    pub repeaters: Vec<NodeId>,
    /// False while its disk is out of service. This is then its last status, and it has no `line`.
    pub has_store: bool,
    /// See [`crate::Ledger::doubted_below`].
    #[serde(default)]
    pub doubted_below: Revision,
    /// Asked for apart, since it is too long to be sent every second.
    #[serde(skip)]
    pub line: Box<Line>,
}

impl PeerStatus {
    pub fn repeats(&self) -> bool {
        self.repeaters.contains(&self.id)
    }
}
