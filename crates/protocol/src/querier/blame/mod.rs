//! What the querier remembers in order to notice hiding, and to say where to look.

mod earlier_matches;
mod relays;

pub use earlier_matches::{EarlierMatches, Exposure, Missing};
pub use relays::{Droppers, accusations, withheld_stores};
