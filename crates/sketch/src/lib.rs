//! Ranks, witnesses, the count, and the evidence for it. Pure: no I/O, no clock.

mod answer;

pub use answer::{Answer, NamedRelay, Offence, Status};

/// Unpredictable, so that nobody can choose an identity that will rank low.
pub type QueryId = tallyproof_registry::Bytes<16>;
