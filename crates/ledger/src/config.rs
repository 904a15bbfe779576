//! What a ledger needs to know before it opens.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::SystemTime;

use crate::{Describe, Judge, PeerTls, Replay};

/// The directories inside `data_dir`.
pub const STORE: &str = "ledger";
pub const DAMAGED: &str = "damaged";
/// Followed by a dash and a number, like a damaged store that is kept.
pub const KEPT: &str = "kept";

/// A querier's number. A machine that replaces another takes over its number.
pub type NodeId = u64;

#[derive(Clone)]
pub struct Config {
    pub id: NodeId,
    /// May be missing, empty or old.
    pub data_dir: PathBuf,
    /// The TCP port for traffic between queriers.
    pub listen: SocketAddr,
    /// `host:port` of every querier, this one included.
    pub peers: BTreeMap<NodeId, String>,
    pub tls: PeerTls,
    #[cfg(feature = "test-hooks")]
    pub link_filter: Option<Arc<dyn crate::link_filter::LinkFilter>>,
    #[cfg(feature = "test-hooks")]
    pub clock_error_ms: i64,
    /// Each write of the log takes at least this long, with its sync.
    #[cfg(feature = "test-hooks")]
    pub least_write_time: Arc<std::sync::Mutex<std::time::Duration>>,
    /// It leaves no marks as a leader, and doubts no disks, like an earlier release.
    #[cfg(feature = "test-hooks")]
    pub omits_marks: bool,
    /// It begins with no survey, like a process that is resumed from a snapshot of its memory.
    #[cfg(feature = "test-hooks")]
    pub is_resumed: bool,
    /// What [`crate::Ledger::memory`] gave, for one whose peers take it for that same process.
    #[cfg(feature = "test-hooks")]
    pub memory: Option<crate::peers::ages::Memory>,
    /// How much of the Raft log is kept. A querier that is further behind is sent a copy instead.
    pub kept_log_entries: u64,
    /// Says which writes may be made again after a change before them was destroyed.
    pub judge: Judge,
    pub describe: Describe,
    /// The table that says who may make changes.
    pub tokens: &'static str,
    /// The tables that give answers their meaning. They are copied with those of a kept store.
    pub tables_of_answers: &'static [&'static str],
    /// See [`crate::Ledger::hold_answers`].
    pub holds_answers: Arc<AtomicBool>,
}

impl Config {
    pub fn new(
        id: NodeId,
        data_dir: PathBuf,
        listen: SocketAddr,
        peers: BTreeMap<NodeId, String>,
        tls: PeerTls,
    ) -> Config {
        Config {
            id,
            data_dir,
            listen,
            peers,
            tls,
            #[cfg(feature = "test-hooks")]
            link_filter: None,
            #[cfg(feature = "test-hooks")]
            clock_error_ms: 0,
            #[cfg(feature = "test-hooks")]
            least_write_time: Arc::default(),
            #[cfg(feature = "test-hooks")]
            omits_marks: false,
            #[cfg(feature = "test-hooks")]
            is_resumed: false,
            #[cfg(feature = "test-hooks")]
            memory: None,
            kept_log_entries: 512,
            judge: |_| Replay::IfUnchanged,
            describe: |_| None,
            tokens: "",
            tables_of_answers: &[],
            holds_answers: Arc::default(),
        }
    }

    /// This machine's wall clock.
    pub(crate) fn unix_ms(&self) -> u64 {
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
        #[cfg(feature = "test-hooks")]
        let now = now.saturating_add_signed(self.clock_error_ms);
        now
    }

    pub(crate) fn majority(&self) -> usize {
        self.peers.len() / 2 + 1
    }

    pub(crate) fn others(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.peers.keys().copied().filter(|id| *id != self.id)
    }
}
