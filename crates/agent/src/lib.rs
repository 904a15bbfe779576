//! The service on each host, and its commands. Start at `service.rs`.
//!
//! Every till runs this, so it must not come to depend on the ledger, the HTTP server or the console.

mod backlog;
pub mod cli;
mod config;
mod content;
mod enrol;
mod findings;
mod first_boot;
mod guard;
mod hunts;
mod identity;
mod key_fetch;
mod lan;
mod lineage;
mod machine;
mod missed;
mod notices;
mod pause;
mod platform;
mod service;
mod standing_by;
mod store_config;
mod tunnels;
mod why;
mod window;

pub use self::config::AgentConfig;
pub use self::service::run;
