//! The record of what a host has run, reached and looked up.
//!
//! The recorder keeps one [`Log`] for each [`Kind`], and the agent takes a [`Reading`] of its file
//! when a question needs one. A log has one entry for each different [`Sighting`], and knows since
//! when it has missed nothing. Times are milliseconds since 1970.

mod clock;
mod coverage;
mod file;
mod log;
mod reading;
mod sighting;
mod strays;
mod table;

pub use clock::Moment;
pub use coverage::{Cause, Gap, MAX_AGE_S, Occasion};
pub use log::{KEPT_MS, Log};
pub use reading::Reading;
pub use sighting::{Connection, Direction, Kind, Parent, Process, Sighting, Tally};
pub use strays::{Stray, Strays};
