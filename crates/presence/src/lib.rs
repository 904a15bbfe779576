//! Tells hosts that are down from hosts that are hidden. There is no I/O and no clock here.
//!
//! Every agent checks in over HTTPS once a period, where no relay is. A hidden host goes on doing
//! so, and a dead one does not. [`CheckIns`] holds the latest check-ins, and [`Silences`] sets them
//! against what the sweeps heard. [`Hours`] says when a store's notices of switching off lapse.
//! Times are Unix seconds.

mod blame;
mod check_ins;
mod closures;
mod opening;
mod period;
mod silences;
mod timetable;

pub use check_ins::{Batch, CheckIns, Kind};
pub use closures::Closures;
pub use opening::{Hours, Look, Overdue, REMEMBERED_SLOTS, SLOT_S, Shut};
pub use period::{Period, Routine};
pub use silences::{Silence, Silences, State};
pub use timetable::{Timetable, clocks_set_back_at};
