//! Saved answers and small shared tables, replicated between queriers with Raft.
//!
//! [`Ledger`] is the handle that a querier uses, and [`Operator`] the one for an operator's commands.
//! Consensus is `openraft` and the disk is `fjall`. What this crate adds is the assumption that a disk
//! may come back empty, old or damaged: `recovery.rs` has the rule, and `supervisor.rs` applies it.

mod backup;
mod calls;
mod config;
mod consensus;
#[cfg(feature = "seams")]
mod gate;
mod leader;
mod ledger;
mod node;
mod operator;
mod peers;
mod record;
mod recovery;
mod retention;
#[cfg(feature = "seams")]
pub mod seams;
mod standing;
mod status;
mod store;
mod succession;
mod supervisor;
mod tables;
mod upkeep;

pub use backup::{BackupError, restore};
pub use calls::CallError;
pub use config::{Config, NodeId};
pub use ledger::Ledger;
pub use operator::Operator;
pub use peers::PeerTls;
pub use record::{HistoryFilter, HistoryPage, Keyed, Record, Saved, Summary};
pub use status::{OpenError, Status, Unavailable};
pub use tables::{Change, Changed, Revision, Row, Scan};
