//! Saved answers and small shared tables, replicated between queriers with Raft.
//!
//! [`Ledger`] is the handle that a querier uses, and [`Operator`] the one for an operator's commands.
//! Consensus is `openraft` and the disk is `fjall`. What this crate adds is the assumption that a disk
//! may come back empty, old or damaged: `recovery.rs` has the rule, and `supervisor.rs` applies it.

mod absence;
mod appended;
mod appliers;
mod backup;
mod barriers;
mod calls;
mod clocks;
mod conditions;
mod config;
mod consensus;
mod continuity;
mod damaged;
mod election_pace;
mod fast_election;
mod format;
mod history;
mod keepers;
mod kept_rows;
mod kinship;
mod later_changes;
mod leader;
mod ledger;
#[cfg(feature = "test-hooks")]
mod link_filter;
mod links;
mod locked;
mod maintenance;
mod node;
mod operator;
mod peer_status;
mod peers;
mod record;
mod recovery;
mod retention;
mod salvage;
mod snapshot;
mod status;
mod store;
mod succession;
mod supervisor;
mod tables;
#[cfg(feature = "test-hooks")]
pub mod test_hooks;
mod trimming;
mod whole_file;
pub mod wire;

pub use backup::{BackupError, restore};
pub use calls::CallError;
pub use conditions::{require, with_conditions};
pub use config::{Config, NodeId};
pub use format::{FORMAT, Newer};
pub use kept_rows::KeptRows;
pub use later_changes::{Describe, Judge, LaterWrite, Replay};
pub use ledger::Ledger;
pub use operator::Operator;
pub use peers::PeerTls;
pub use record::{
    AnswerPage, HistoryFilter, HistoryPage, Keyed, PAGE_BYTES, Record, Saved, Summary,
};
pub use recovery::CALL_FOR_OPERATOR;
pub use retention::SETTINGS;
pub use snapshot::{Snapshot, Term};
pub use status::{OpenError, Status, Unavailable};
pub use store::TERMS;
pub use tables::{AUDIT, Change, Changed, Revision, Row, Scan, Table};
