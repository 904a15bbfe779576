//! The queriers' HTTPS API as its callers see it: what is sent and received, and a blocking client.
//!
//! A type is here if a caller written in Rust needs it. The routes are in `tallyproof-querier`.

pub mod changes;
pub mod client;
pub mod clones;
pub mod content;
pub mod enrolment;
pub mod explain;
pub mod figures;
pub mod findings;
pub mod handover;
pub mod holidays;
pub mod host_matches;
pub mod hosts;
pub mod hunt_statement;
pub mod hunts;
pub mod identity;
pub mod indicators;
pub mod keys;
pub mod lists;
pub mod monitor;
pub mod notice;
pub mod outages;
pub mod period;
pub mod refusal;
pub mod relay_paths;
pub mod restore;
pub mod rollout;
pub mod sensitive;
pub mod signed_request;
pub mod stream;
pub mod tls;
pub mod token;
mod tone;
pub mod tunnel;
pub mod why;

/// The header on the reply to a GET that may be out of date, most often because the querier could
/// not reach the others. Another querier may do better.
pub const OUT_OF_DATE_HEADER: &str = "tallyproof-out-of-date";
