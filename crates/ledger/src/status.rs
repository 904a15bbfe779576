//! The ledger's health report and errors.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::{Newer, NodeId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Caught up, on a healthy disk, and in touch with a leader that has its quorum.
    pub ready: bool,
    /// Has caught up with the cluster since it opened its disk. Stays true when it is cut off.
    pub caught_up: bool,
    /// Why it is not ready.
    pub reason: Option<String>,
    pub leader: Option<NodeId>,
    pub term: u64,
    /// The index of the last entry of the Raft log that was applied here.
    pub applied: u64,
    pub answers: u64,
    pub disk_bytes: u64,
    /// How long answers are kept. `None` is forever.
    pub retention_ms: Option<u64>,
}

/// The ledger cannot give a certain result. A write that fails with this may still take effect
/// later.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{reason}")]
pub struct Unavailable {
    pub reason: String,
}

impl Unavailable {
    pub(crate) fn new(reason: impl ToString) -> Unavailable {
        Unavailable { reason: reason.to_string() }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("querier {0} is not in its own list of peers; list every querier, this one included")]
    NotAPeer(NodeId),
    #[error("cannot listen for other queriers on {address}")]
    Listen { address: SocketAddr, source: std::io::Error },
    #[error("{0} is in use by another process; stop it, or choose another data_dir")]
    InUse(PathBuf),
    #[error("cannot open the ledger in {path}")]
    Newer { path: PathBuf, source: Newer },
    #[error(
        "{path} belongs to queriers {found:?}, but the config lists {configured:?}; \
         their number cannot change, so fix the list of peers"
    )]
    OtherPeers { path: PathBuf, found: Vec<NodeId>, configured: Vec<NodeId> },
}
