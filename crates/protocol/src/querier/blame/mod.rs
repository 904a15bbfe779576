//! What the querier remembers in order to detect hidden hosts and to name suspected relays.

mod earlier_matches;
mod relays;

pub use earlier_matches::{EarlierMatches, Exposure, Missing};
pub use relays::{Droppers, accusations, withheld_stores};
