//! The words about a monitor's checks.

use tallyproof_sketch::Status;

use super::sentences::{NO_ANSWER, NO_MATCH_HEARD, NONE_IS_ON, hosts_match};
use crate::figures::{floor_or_count, upper_first};
use crate::monitor::Check;

pub fn check_headline(check: &Check) -> String {
    match check.count {
        None if check.status == Status::Refused => "The question was not asked".into(),
        None if check.all_switched_off => NONE_IS_ON.into(),
        None if check.awaits_list => "A list is on its way to the hosts".into(),
        None if check.fails_often => "The question failed on too many hosts".into(),
        None => NO_ANSWER.into(),
        Some(0) if !check.is_whole() => NO_MATCH_HEARD.into(),
        Some(count) => upper_first(&hosts_match(count, check.is_whole())),
    }
}

/// The count in a table, where there is no room for words.
pub fn check_figure(check: &Check) -> String {
    floor_or_count(check.count, check.is_whole())
}
