//! The words about a monitor's checks.

use tallyproof_sketch::Status;

use super::sentences::{NO_ANSWER, NO_MATCH_HEARD, hosts_match};
use crate::figures::{floor_or_count, upper_first};
use crate::monitor::Check;

pub fn check_headline(check: &Check) -> String {
    let has_failed = check.reason.as_ref().is_some_and(|it| it.starts_with("the question failed"));
    match check.count {
        None if has_failed => "The question failed on too many hosts".into(),
        None => NO_ANSWER.into(),
        Some(0) if !is_whole(check) => NO_MATCH_HEARD.into(),
        Some(count) => upper_first(&hosts_match(count, is_whole(check))),
    }
}

/// The count in a table, where there is no room for words.
pub fn check_figure(check: &Check) -> String {
    floor_or_count(check.count, is_whole(check))
}

fn is_whole(check: &Check) -> bool {
    check.status == Status::Verified && check.reason.is_none() && check.at_most <= check.count
}
