//! A fuzz target for every parser of outside bytes. A target fails by panicking.
//!
//! They are plain functions, so that `cargo test` can run them briefly without libFuzzer.

mod datagrams;
mod documents;
mod edit;
mod files;
mod fleet;
mod forgery;

pub use datagrams::{AGENT, FRAME, QUERIER, RELAY};
pub use documents::{ENROLMENT, EVIDENCE, EXPRESSION, LEDGER, REGISTRY, RELAY_VIEW};
pub use edit::Edit;
pub use files::{CONFIG, FACTS, INVENTORY};

pub const TARGETS: [Target; 13] = [
    AGENT, RELAY, QUERIER, FRAME, EXPRESSION, EVIDENCE, REGISTRY, RELAY_VIEW, ENROLMENT, INVENTORY,
    CONFIG, FACTS, LEDGER,
];

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Valid inputs to start from. They are generated, so they follow any change of format.
    pub seeds: fn() -> Vec<Vec<u8>>,
}
