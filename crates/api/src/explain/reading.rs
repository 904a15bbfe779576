//! What an answer's fields add up to, in every release that has saved answers.

use std::fmt;

use serde::{Serialize, Serializer};
use tallyproof_sketch::{ANY_NUMBER, Answer, Doubt, MAX_LISTED_HOSTS, Status};
use utoipa::ToSchema;

use crate::figures::number;
pub use crate::tone::Tone;

/// If at least this share of hosts fail, the question is more likely at fault than the hosts.
pub(super) const NEARLY_ALL: f64 = 0.9;

/// The registered hosts but for the dormant, by what their receipts said.
#[derive(Debug, PartialEq, Serialize, ToSchema)]
pub struct Split {
    pub matched: u64,
    pub not_matched: u64,
    pub failed: u64,
    pub unheard: u64,
    pub switched_off: u64,
}

pub fn split(answer: &Answer) -> Split {
    let matched = answer.matching_receipts.or(answer.count).unwrap_or(0);
    let (complement, switched_off) = (answer.complement.unwrap_or(0), answer.switched_off);
    if !answer.is_before_version_4() {
        let (not_matched, unheard) = (complement.max(answer.not_asked), answer.unheard_count);
        let others = matched + not_matched + unheard + switched_off + answer.dormant;
        let failed = answer.registered.saturating_sub(others);
        return Split { matched, not_matched, failed, unheard, switched_off };
    }
    let heard = matched + complement;
    let failed = complement
        .min((answer.error_share * heard.saturating_sub(answer.not_asked) as f64).round() as u64);
    let unheard = answer.registered.saturating_sub(heard + switched_off);
    Split { matched, not_matched: complement - failed, failed, unheard, switched_off }
}

/// Answers of the first release have no receipts, so their split is estimated from a sample.
pub fn has_receipts(answer: &Answer) -> bool {
    answer.matching_receipts.is_some() || answer.unheard_count + answer.switched_off > 0
}

/// Whether the count is that of the receipts, and every match is saved with the answer. Before
/// evidence version 3, that took a census.
pub fn has_full_lists(answer: &Answer) -> bool {
    answer.estimate.is_some() || answer.census
}

/// Whether the count is scaled up from a sample of the matches.
pub fn is_sample(answer: &Answer) -> bool {
    !answer.exact && !has_full_lists(answer) && lists_only_some(answer)
}

/// Whether `hosts` has fewer matches than were counted.
pub fn lists_only_some(answer: &Answer) -> bool {
    answer.count.is_some_and(|count| count > answer.hosts.len() as u64)
}

pub fn switched_off_share(answer: &Answer) -> f64 {
    answer.switched_off as f64 / answer.registered.max(1) as f64
}

/// The interval, if it holds whoever chose the hosts that were not heard. That of an old answer with
/// no `likely_interval` assumes chance.
pub fn sure_interval(answer: &Answer) -> Option<[u64; 2]> {
    answer.interval.filter(|_| answer.likely_interval.is_some() || !answer.is_before_version_4())
}

/// Where the count lies if chance chose the hosts that were not heard. `None` if the answer is
/// suspect, so that chance did not, or if the saved figure took switched-off hosts for random ones.
pub fn likely_interval(answer: &Answer) -> Option<[u64; 2]> {
    match answer.is_before_version_4() {
        _ if answer.status == Status::Suspect => None,
        true => answer.likely_interval.or(answer.interval).filter(|_| answer.switched_off == 0),
        false => answer.likely_interval,
    }
}

/// Whether every host that could match gave a verdict, as far as the answer knows.
pub fn leaves_out_no_host(answer: &Answer) -> bool {
    let Split { failed, unheard, switched_off, .. } = split(answer);
    let is_one_number = answer.interval.is_none_or(|[low, high]| low == high);
    is_one_number && (sure_interval(answer).is_some() || failed + unheard + switched_off == 0)
}

/// The stores that were not heard, unless the question's labels rule out every host of theirs.
pub fn unheard_stores_that_matter(answer: &Answer) -> u64 {
    let are_ruled_out = answer.in_scope.is_some_and(|hosts| hosts.silent() == 0);
    if are_ruled_out { 0 } else { answer.unheard_stores.len() as u64 }
}

/// How many hosts one of an answer's lists stands for, since it names only so many.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Total {
    Exactly(u64),
    AtLeast(u64),
}

impl Total {
    /// The earlier matches that are now unheard, and those that have switched off.
    pub fn of_earlier_matches(answer: &Answer) -> [Self; 2] {
        let of = |names: &[String], count| match (count, names.len()) {
            (Some(count), _) => Self::Exactly(count),
            (None, listed @ MAX_LISTED_HOSTS..) => Self::AtLeast(listed as u64),
            (None, listed) => Self::Exactly(listed as u64),
        };
        [
            of(&answer.silent_hosts, answer.silent_hosts_count),
            of(&answer.switched_off_hosts, answer.switched_off_hosts_count),
        ]
    }

    pub fn least(self) -> u64 {
        let (Self::Exactly(hosts) | Self::AtLeast(hosts)) = self;
        hosts
    }
}

impl Serialize for Total {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl fmt::Display for Total {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Exactly(hosts) => write!(to, "{}", number(hosts)),
            Self::AtLeast(hosts) => write!(to, "{} or more", number(hosts)),
        }
    }
}

/// How many hosts may match, and how many are likely to. A suspect answer's reason says that instead.
pub fn ranges(answer: &Answer) -> Vec<String> {
    let words = |[low, high]: [u64; 2]| match low < high {
        true if high == ANY_NUMBER => Total::AtLeast(low).to_string(),
        true => format!("{} to {}", number(low), number(high)),
        false => number(low),
    };
    let is_shown = |[low, high]: &[u64; 2]| low < high && answer.status != Status::Suspect;
    let Some(interval) = answer.interval.filter(is_shown) else { return Vec::new() };
    let sure = sure_interval(answer).map(|_| format!("Interval: {}.", words(interval)));
    let likely = likely_interval(answer).filter(|&it| sure.is_none() || it != interval);
    let by_chance = |it| format!("If hosts went unheard by chance: {}, 95% sure.", words(it));
    sure.into_iter().chain(likely.map(by_chance)).collect()
}

/// Whether the question failed on so many hosts that it has not been answered.
pub fn fails_too_often(answer: &Answer) -> bool {
    answer.error_share >= NEARLY_ALL || answer.cause() == Some(Doubt::TooManyFailed)
}

/// Whether the count can be given as it is, with no "about" or "at least".
pub fn is_whole(answer: &Answer) -> bool {
    let is_counted = answer.exact || has_full_lists(answer) && answer.status == Status::Verified;
    is_counted && leaves_out_no_host(answer) && !answer.has(Doubt::NoMajority)
}

pub fn tone(answer: &Answer) -> Tone {
    match answer.status {
        Status::Verified if fails_too_often(answer) || answer.has_no_group_value() => Tone::Warn,
        Status::Verified if unheard_stores_that_matter(answer) == 0 => Tone::Good,
        Status::Refused => Tone::Bad,
        _ => Tone::Warn,
    }
}
