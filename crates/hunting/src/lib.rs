//! Hunts: questions that stay open until each of their hosts has answered once.
//!
//! All that a hunt shows is in the ledger, so any querier can show it, and any leader carries it on.
//! The leader asks the hosts, and any querier takes the answers of those that call it.

mod asking;
pub mod batches;
pub mod calls;
pub mod calls_end;
pub mod following;
pub mod lead;
pub mod matched;
pub mod report;
mod revising;
pub mod rows;
mod second_machines;
pub mod shelf;
pub mod start;
pub mod stored;
pub mod webhook;
mod wound_back;
