//! What the querier remembers in order to detect hidden hosts and to name suspected relays.

mod changed_paths;
mod cut_off_stores;
mod earlier_matches;
mod obstacle;
mod older_matches;
mod relays;
mod saved_matches;
mod terms;

pub use changed_paths::{ChangedPaths, PathChanges};
pub use cut_off_stores::CutOffStores;
<<<<<<< HEAD
pub use earlier_matches::{Asked, EarlierMatches, Missing, Present};
pub use relays::{Accusations, Droppers, FAILURES_TO_NAME, Forgers};
pub use terms::Terms;
||||||| 9816bd34
pub use earlier_matches::{EarlierMatches, Missing, Present};
pub use relays::{Accusations, Droppers, FAILURES_TO_NAME, Forgers, Strangers};
=======
pub use earlier_matches::{EarlierMatches, Missing, Present};
pub use obstacle::find_obstacle;
pub use relays::{Accusations, Droppers, Forgers, Strangers};
>>>>>>> draft
