//! What the querier remembers in order to detect hidden hosts and to name suspected relays.

mod changed_paths;
mod cut_off_stores;
mod earlier_matches;
mod older_matches;
mod presences;
mod relays;
mod saved_matches;
mod terms;

pub use changed_paths::{ChangedPaths, PathChanges};
pub use cut_off_stores::CutOffStores;
pub use earlier_matches::{Asked, EarlierMatches, Missing, Present, Shown};
pub use relays::{CHECKED_HOSTS, Crossings, Droppers, Forgers};
pub use terms::Terms;
