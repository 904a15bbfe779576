//! Indicators of compromise, and the process that scans a host's files for them.
//!
//! An admin publishes an [`Indicator`]. The queriers sign the [`List`] of all that are in force, and
//! an agent brings its copy up to date with a [`Delta`]. It then runs the [`scanner`] for each
//! indicator, within the [`Limits`] in its own config.

pub mod feed;
mod findings;
mod indicator;
mod limits;
mod list;
mod paths;
mod platform;
pub mod scanner;

pub use findings::{Finding, Match};
pub use indicator::{Definition, Indicator, MAX_DEFINITION_BYTES};
pub use limits::{HashScope, Limits};
pub use list::{Delta, List, MAX_INDICATORS, MAX_LIST_BYTES};
