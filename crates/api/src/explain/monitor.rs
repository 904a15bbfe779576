//! The words about a monitor's checks.

use super::sentences::{NO_ANSWER, NO_MATCH_HEARD, hosts_match};
use crate::figures::{floor_or_count, upper_first};
use crate::monitor::Check;

pub fn check_headline(check: &Check) -> String {
    let has_failed = check.reason.as_ref().is_some_and(|it| it.starts_with("the question failed"));
    match check.count {
        None if has_failed => "The question failed on too many hosts".into(),
        None => NO_ANSWER.into(),
        Some(0) if !check.is_whole() => NO_MATCH_HEARD.into(),
        Some(count) => upper_first(&hosts_match(count, check.is_whole())),
    }
}

/// The count in a table, where there is no room for words.
pub fn check_figure(check: &Check) -> String {
    floor_or_count(check.count, check.is_whole())
}
