//! Indicators of compromise, and the process that scans a host's files for them.
//!
//! An admin publishes an [`Indicator`]. The queriers hand it to every agent, which runs the
//! [`scanner`] for each indicator, within the [`Limits`] in its own config.

pub mod feed;
mod indicator;
mod limits;
mod paths;
mod platform;
#[cfg(target_os = "linux")]
mod preloads;
pub mod scanner;
#[cfg(target_os = "linux")]
pub mod stamps;

pub use indicator::{Definition, Indicator, MAX_DEFINITION_BYTES, MAX_INDICATORS, MAX_LIST_BYTES};
pub use limits::{HashScope, Limits};
pub use platform::overrule_preloads;
#[cfg(target_os = "linux")]
pub use platform::resolve;
pub use tallyproof_indicator_types::{Finding, Match};

fn regex(pattern: &str) -> regex::Regex {
    regex::Regex::new(pattern).expect("the pattern is a constant")
}

/// As much of it as an error quotes.
fn start_of(text: &str) -> &str {
    &text[..text.floor_char_boundary(100)]
}
