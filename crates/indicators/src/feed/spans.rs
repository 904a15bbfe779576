//! Spans of a package's versions, and the numbers at their ends.

use tallyproof_question::list::{Bound, UNKNOWN_VERSION};

pub type Limit = (Bound, String);
pub type Span = Vec<Limit>;

/// The bounds, for versions of which an advisory does not say whether they are affected.
pub fn unknown(bounds: impl IntoIterator<Item = (Bound, String)>) -> Span {
    bounds.into_iter().chain([(Bound::Exactly, UNKNOWN_VERSION.into())]).collect()
}

pub fn numbers(version: &str) -> Option<Vec<u64>> {
    version.split('.').map(|it| it.parse().ok()).collect()
}

pub fn dotted(numbers: &[u64]) -> String {
    Vec::from_iter(numbers.iter().map(u64::to_string)).join(".")
}

/// The series after a version's own, as 1.3 is for 1.2.5.
pub fn next_series(version: &[u64]) -> Vec<u64> {
    let mut series = version[..version.len().max(2) - 1].to_vec();
    series.last_mut().into_iter().for_each(|it| *it = it.saturating_add(1));
    series
}
