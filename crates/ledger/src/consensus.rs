//! What goes into the Raft log, and how `openraft` is set up.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use openraft::alias::{EntryOf, LeaderIdOf, LogIdOf, StoredMembershipOf, VoteOf};
use openraft::{EmptyNode, SnapshotPolicy};
use serde::{Deserialize, Serialize};

use crate::record::{Packed, Serial};
use crate::{Change, Changed, NodeId, Unavailable};

/// How long a leader may go unheard before the others replace it. This is twice the longest that a
/// question keeps every core of a test machine busy.
pub const LEASE: Duration = Duration::from_millis(600);
pub const HEARTBEAT: Duration = Duration::from_millis(150);

openraft::declare_raft_types!(pub Types: D = Command, R = Outcome, Node = EmptyNode);

pub type Entry = EntryOf<Types>;
pub type LeaderId = LeaderIdOf<Types>;
pub type LogId = LogIdOf<Types>;
pub type Vote = VoteOf<Types>;
pub type Membership = StoredMembershipOf<Types>;

/// Every command may be proposed twice, since a proposer cannot always tell whether it got through.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Save(Arc<Packed>),
    /// `receipt` is a random ID that tells a retry from a new change. It is unrelated to a host's
    /// receipt.
    Change {
        receipt: u128,
        change: Arc<Change>,
    },
    /// Forgets the answers that are older than the retention period.
    Expire {
        before: Serial,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    /// Another answer to the same expression was saved under this idempotency key.
    Repeat,
    /// An answer to another expression was saved under this idempotency key.
    KeyConflict,
    Changed(Changed),
    /// Another answer was saved under this ID, and none under this idempotency key.
    IdTaken,
}

impl Command {
    pub fn change(change: Change) -> Result<Command, Unavailable> {
        change.check_bounds()?;
        Ok(Command::Change { receipt: rand::random(), change: Arc::new(change) })
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            Command::Save(packed) => packed.size_bytes(),
            Command::Change { change, .. } => change.size_bytes(),
            Command::Expire { .. } => 0,
        }
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Command::Save(packed) => write!(f, "save {}", packed.label.summary.id),
            Command::Change { receipt, .. } => write!(f, "change {receipt:x}"),
            Command::Expire { before } => write!(f, "expire before {before}"),
        }
    }
}

pub fn size_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        openraft::EntryPayload::Normal(command) => command.size_bytes(),
        _ => 0,
    }
}

pub fn membership(voters: impl Iterator<Item = NodeId>) -> openraft::Membership<NodeId, EmptyNode> {
    voters.map(|id| (id, EmptyNode {})).collect::<std::collections::BTreeMap<_, _>>().into()
}

pub fn raft_config(kept_log_entries: u64) -> Arc<openraft::Config> {
    let lease_ms = LEASE.as_millis() as u64;
    let config = openraft::Config {
        cluster_name: "tallyproof".into(),
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        election_timeout_min: lease_ms / 2,
        election_timeout_max: lease_ms,
        enable_pre_vote: Some(true),
        // A leader that can send but not receive must stop its heartbeats, or nobody would replace
        // it.
        quorum_loss_probe_interval: Some(2 * lease_ms),
        // Recovery decides when this querier may stand for election, and makes it safe for a
        // follower's log to be shorter than it once was.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // The leader writes to its own disk while the followers write to theirs.
        broadcast_submitted_on_append: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast((kept_log_entries / 2).max(1)),
        // `trimming.rs` purges the log.
        max_in_snapshot_log_to_keep: u64::MAX,
        install_snapshot_timeout: 24 * 3_600_000,
        api_channel_size: Some(1024),
        backoff: Some("50ms 50ms 100ms ...200ms".into()),
        ..Default::default()
    };
    Arc::new(config.validate().expect("these settings are constants"))
}
