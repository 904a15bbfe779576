//! Tells hosts that are down from hosts that are hidden. There is no I/O and no clock here.
//!
//! Every agent checks in over HTTPS once a period, where no relay is. A hidden host goes on doing
//! so, and a dead one does not. [`CheckIns`] holds the latest check-ins, and [`Silences`] sets them
//! against what the sweeps heard. Times are Unix seconds.

mod blame;
mod check_ins;
mod period;
mod silences;

pub use check_ins::{Batch, CheckIns, Kind};
pub use period::{Period, Routine};
pub use silences::{Silence, Silences, State};
