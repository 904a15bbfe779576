//! The querier's service. Start at `service.rs`, which makes each part and hands it what it needs.
//!
//! This crate is the top layer, and the only one that serves HTTP. Each of the others is a crate that
//! imports only those below it in this list:
//!
//! - `hunting`: questions that stay open until each host has answered
//! - `monitors`: questions on a schedule, and their webhooks
//! - `asking`: from a question to its saved answer
//! - `published`: lists and indicators, which every host is handed
//! - `access`: who may do what
//! - `membership`: who is enrolled, and who is on
//! - `overlay`: the protocol's thread
//! - `tables`: the ledger's rows, and changes that apply once
//! - `serving`: the config, refusals, deadlines, and each caller's share

mod http;
mod later_changes;
mod one_host;
mod service;
pub mod setup;
mod streams;
mod tunnels;

pub use tallyproof_membership::history::first_snapshot;
pub use tallyproof_membership::presence::review::write as write_silences;
pub use tallyproof_membership::restore::keepsake::tables_in_it as tables_in_keepsakes;
pub use tallyproof_membership::restore::vouched::unlocking;
pub use tallyproof_serving::config;
pub use tallyproof_tables::{OPERATOR, audited, backups::backed_up};

pub use self::http::routes::openapi;
pub use self::service::{ledger_config, run};
