//! The types that the API shares with `tallyproof-indicators`. They are apart so that the API's users,
//! such as a relay, depend on no YARA engine.

mod findings;
mod reading;

pub use findings::{Finding, MAX_MATCHES, Match};
pub use reading::{Doubtful, Reading};
