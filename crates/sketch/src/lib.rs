//! Ranks, witnesses, the count, and the evidence for it. Pure: no I/O, no clock.
//!
//! This is the open proof sketch of Garofalakis, Hellerstein and Maniatis (ICDE 2007) on a
//! bottom-k sketch: count the matches, count the rest, and check that they add up to the fleet.

mod answer;
mod evidence;
mod query;
mod report;
mod sketch;
mod tally;
mod witness;

pub use answer::{Answer, NamedRelay, Offence, Status};
pub use evidence::{Evidence, Rejection};
pub use query::{Digest, Query, SignedQuery};
pub use report::{Proof, Report};
pub use sketch::{Forgery, KEPT_PER_SIDE, Sketch};
pub use witness::{Keys, Rank, Verdict, Witness};

/// Unpredictable, so that nobody can choose an identity that will rank low.
pub type QueryId = tallyproof_registry::Bytes<16>;

/// What gets signed: a label that keeps kinds of message apart, then the value in postcard.
fn labelled(label: &str, value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_extend(value, label.as_bytes().to_vec()).expect("our own types always encode")
}
