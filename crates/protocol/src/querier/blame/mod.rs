//! What the querier remembers in order to detect hidden hosts and to name suspected relays.

mod earlier_matches;
mod relays;

pub use earlier_matches::{EarlierMatches, Missing, Present};
pub use relays::{Accusations, Droppers, withheld_stores};
