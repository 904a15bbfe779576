//! A model of the first release's design, which receipts replaced: the lowest-ranked witnesses of
//! the matches and of a secret roll call.
//!
//! The product still needs that design's count and roll call to verify old evidence, and keeps
//! them private. Those two files are compiled here as well, so there is only one copy of them.

mod call;
#[path = "../../../crates/sketch/src/evidence/old/v1/roll_call.rs"]
mod roll_call;
#[path = "../../../crates/sketch/src/evidence/old/v1/tally.rs"]
mod tally;

pub use self::{
    call::{CallKey, sketch_size},
    tally::{Line, Sample},
};

/// The most earlier matches that one query forced to testify.
pub const RECALLED: usize = 44;
