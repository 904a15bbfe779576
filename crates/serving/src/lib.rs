//! What every layer of a querier uses. `tallyproof-querier` lists the layers.

pub mod blocking;
pub mod callers;
pub mod config;
pub mod deadlines;
pub mod freshness;
pub mod metrics;
pub mod names;
pub mod outbound;
pub mod refusal;
pub mod room;
pub mod supervisor;
#[cfg(any(test, feature = "test-hooks"))]
pub mod testing;
pub mod write_behind;
