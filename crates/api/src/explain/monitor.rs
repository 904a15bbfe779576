//! The words about a monitor and its checks.

use tallyproof_sketch::Status;

use super::reading::Tone;
use super::sentences::{NO_ANSWER, NO_MATCH_HEARD, NONE_IS_ON, hosts_match};
use crate::figures::{floor_or_count, plural, upper_first};
use crate::monitor::{AlarmState, Badge, BlindSpot, Check};

const STORES_NAMED: usize = 5;

/// Only a monitor with neither an alarm nor a blind spot is "OK".
pub fn monitor_badges(state: AlarmState, blind_spot: Option<BlindSpot>) -> Vec<Badge> {
    let alarm = match state {
        AlarmState::Firing => Some((Tone::Bad, "Firing")),
        AlarmState::Clearing => Some((Tone::Warn, "Clearing")),
        AlarmState::Ok => blind_spot.is_none().then_some((Tone::Good, "OK")),
    };
    let blind_spot = blind_spot.map(|it| match it {
        BlindSpot::Overdue => "Not being checked",
        BlindSpot::FaultyQuestion => "Faulty question",
        BlindSpot::NotChecked => "Not checked yet",
        BlindSpot::HostsOff => "Hosts are off",
        BlindSpot::AwaitingList => "Awaiting a list",
        BlindSpot::NoAnswers => "No answers",
        BlindSpot::SuspectAnswers => "Suspect answers",
        BlindSpot::StoresUnheard => "Stores unheard",
        BlindSpot::Warning => "Has a warning",
    });
    let all = alarm.into_iter().chain(blind_spot.map(|words| (Tone::Warn, words)));
    all.map(|(tone, words)| Badge { tone, words: words.into() }).collect()
}

/// A monitor's warning about whole stores.
pub fn stores_unheard(stores: &[String]) -> String {
    let mut names = stores[..stores.len().min(STORES_NAMED)].join(", ");
    if stores.len() > STORES_NAMED {
        names += " and others";
    }
    let stores = plural(stores.len() as u64, "whole store");
    format!("An outbreak could pass unseen in {stores} that the last check did not hear: {names}.")
}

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
