//! The querier's service. Start at `service.rs`, which makes each part and hands it what it needs.
//!
//! A folder imports only from those below it in this list, and from the files at the top level:
//!
//! - `http`: the server, the routes and the console
//! - `monitors`: questions on a schedule, and their webhooks
//! - `asking`: from a question to its saved answer
//! - `content`: what every host is handed
//! - `lists`: what questions look values up in
//! - `indicators`: what hosts scan for
//! - `fleet`: who is enrolled, and who is on
//! - `access`: who may do what

mod access;
mod asking;
mod blocking;
mod callers;
pub mod config;
mod content;
mod deadlines;
mod fleet;
mod freshness;
mod http;
mod hunts;
mod indicators;
mod known_paths;
mod later_changes;
mod lists;
mod metrics;
mod monitors;
mod names;
mod one_host;
mod outbound;
mod overlay;
mod refusal;
mod scopes;
mod service;
pub mod setup;
mod sockets;
mod streams;
mod tables;
mod tunnels;
mod write_behind;

pub use self::fleet::history::first_snapshot;
pub use self::fleet::presence::review::write as write_silences;
pub use self::fleet::restore::keepsake::tables_in_it as tables_in_keepsakes;
pub use self::fleet::restore::vouched::unlocking;
pub use self::http::routes::openapi;
pub use self::service::{ledger_config, run};
pub use self::tables::{OPERATOR, audited};
