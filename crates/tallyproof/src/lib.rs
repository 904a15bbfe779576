//! The shipped program: the agent, relay and querier services, a client for the API, and the command line.
//!
//! The services take their links as arguments, so that a test rig can run them over bad ones.

pub mod agent;
mod background_fetch;
pub mod cli;
pub mod client;
pub mod clones;
pub mod config;
pub mod enrolment;
mod files;
pub mod logging;
pub mod monitor;
pub mod notice;
pub mod querier;
pub mod relay;
pub mod setup;
pub mod signed_request;
mod stop;
mod tls;
pub mod token;
