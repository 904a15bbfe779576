//! Whether a count is growing, from one answer to the next.
//!
//! One rule serves both directions. Of two answers, one is *surely* higher if its count is above the
//! other's likely interval, once that is rid of the hosts which neither heard. The lower must be
//! verified, or its interval means nothing. Any other difference beyond chance is only one in how
//! many matches were heard, and is reported as that.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;
use tallyproof_sketch::{Answer, STANDARD_ERRORS, Status};
use utoipa::ToSchema;

/// A direction lapses once this many answers in a row have shown no change.
const LAPSES_AFTER: usize = 5;

/// Each answer is compared with at most this many earlier ones.
const REMEMBERED: usize = 256;

/// What a trend needs to know of one answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Level {
    /// The fewest matches that were heard.
    low: u64,
    /// The most, with as many as may be among the hosts that come and go by chance.
    high: u64,
    /// How many more may be on hosts that gave no verdict, such as those of closed stores.
    unseen: u64,
    /// The parts of `unseen` that can be recognised in another answer: the hosts that are switched
    /// off, those that failed, and the silent.
    #[serde(default)]
    gaps: [Option<Gap>; 3],
    is_verified: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    hosts: u64,
    /// The same in two answers if they lack the same hosts.
    #[schema(value_type = String, pattern = "^[0-9a-f]{16}$")]
    digest: Bytes<8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Up,
    Down,
    /// The new matches may be on hosts that gave no verdict before.
    UpOrNewlyHeard,
    /// The matches that have gone may be on hosts that give no verdict now.
    FewerHeard,
    /// The same hosts are heard as in an earlier answer, and the count is back where it was then.
    Restored,
}

/// Compares each answer with all since the last change. Comparing only neighbours would miss a slow
/// change, and a single baseline is of no use once other hosts are heard.
#[derive(Default)]
pub struct Trend {
    /// The answers since the last sure change, oldest first, each with its position.
    earlier: VecDeque<(usize, Level)>,
    /// The position of the last change of any kind.
    changed_at: usize,
    next: usize,
}

/// How a series of answers has moved most recently.
#[derive(Debug, PartialEq, Serialize, ToSchema)]
pub struct Course {
    #[schema(example = "Growing")]
    direction: &'static str,
    /// The position of the answer at which that began.
    from: usize,
    /// The position of the latest answer that shows it.
    to: usize,
}

impl Level {
    /// `None` if the answer has no count.
    pub fn of(answer: &Answer) -> Option<Self> {
        let (count, [low, most]) = (answer.count?, answer.likely_interval.or(answer.interval)?);
        let is_verified = answer.status == Status::Verified;
        // An old answer's count may be scaled up from a sample.
        let heard =
            count.max(answer.matching_receipts.unwrap_or(count + count.saturating_sub(low)));
        let missed = most.saturating_sub(count);
        let off = missed.min(answer.in_scope.map_or(0, |it| it.switched_off.into()));
        let failed = (missed - off).min(answer.failed_count);
        let silent = missed - off - failed;
        let by_chance = silent.min(match answer.in_scope {
            Some(hosts) => {
                let expected = f64::from(hosts.unheard) * count as f64 / hosts.heard.max(1) as f64;
                let noise = STANDARD_ERRORS * expected.sqrt();
                // When very many are unheard, allowing for them all would mask every change. Both
                // counts then have noise, and nothing else covers it.
                (noise + if is_verified { expected } else { noise }).round() as u64
            }
            None if is_verified => silent,
            None => 0,
        });
        let gap = |hosts, digest: Option<_>| Some(Gap { hosts, digest: digest? });
        Some(Self {
            low,
            high: heard + by_chance,
            unseen: missed - by_chance,
            gaps: [
                gap(off, answer.switched_off_digest),
                gap(failed, answer.failed_digest),
                gap(silent - by_chance, silent_digest(answer)),
            ],
            is_verified,
        })
    }

    /// How many matches this answer may have missed on hosts that the other heard.
    fn unseen_beyond(self, other: Self) -> u64 {
        let shared = self.gaps.into_iter().zip(other.gaps).filter_map(|(own, others)| {
            let (own, others) = own.zip(others)?;
            (own.digest == others.digest).then_some(own.hosts.min(others.hosts))
        });
        shared.fold(self.unseen, u64::saturating_sub)
    }

    /// `None` if it is no higher than chance explains, and otherwise whether that is sure.
    fn exceeds(self, lower: Self) -> Option<bool> {
        let ceiling = lower.high.saturating_add(lower.unseen_beyond(self));
        (self.low > lower.high).then_some(lower.is_verified && self.low > ceiling)
    }

    /// `None` if the two cannot be told apart.
    fn change_since(self, earlier: Self) -> Option<Change> {
        match (self.exceeds(earlier), earlier.exceeds(self)) {
            (Some(true), _) => Some(Change::Up),
            (Some(false), _) => Some(Change::UpOrNewlyHeard),
            (_, Some(true)) => Some(Change::Down),
            (_, Some(false)) => Some(Change::FewerHeard),
            (None, None) => None,
        }
    }

    fn repeats(self, earlier: Self) -> bool {
        let hears_all_of = |a: Self, b| a.is_verified && a.unseen_beyond(b) == 0;
        self.change_since(earlier).is_none()
            && hears_all_of(self, earlier)
            && hears_all_of(earlier, self)
    }
}

/// The silent hosts that chance does not cover are whole stores, or else earlier matches.
fn silent_digest(answer: &Answer) -> Option<Bytes<8>> {
    let Answer { unheard_stores, silent_hosts, silent_hosts_count, .. } = answer;
    let is_whole_list = *silent_hosts_count == Some(silent_hosts.len() as u64);
    let names = [Some(unheard_stores), is_whole_list.then_some(silent_hosts)];
    let mut hasher = DefaultHasher::new();
    names.into_iter().flatten().find(|it| !it.is_empty())?.hash(&mut hasher);
    Some(Bytes(hasher.finish().to_be_bytes()))
}

impl Change {
    fn is_sure(self) -> bool {
        matches!(self, Self::Up | Self::Down)
    }

    /// For a column of a table.
    pub fn mark(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::Down => "down",
            Self::UpOrNewlyHeard => "up, or newly heard",
            Self::FewerHeard => "fewer heard",
            Self::Restored => "",
        }
    }

    fn direction(self) -> &'static str {
        match self {
            Self::Up => "Growing",
            Self::Down => "Shrinking",
            Self::UpOrNewlyHeard => "Growing, or newly heard",
            Self::FewerHeard => "Fewer heard, and the rest may still match",
            Self::Restored => "No clear change",
        }
    }
}

impl Trend {
    pub fn follow(&mut self, now: Level) -> Option<Change> {
        self.follow_from(Some(now)).map(|(change, _)| change)
    }

    /// Also returns the position of the earlier answer that shows the change.
    fn follow_from(&mut self, now: Option<Level>) -> Option<(Change, usize)> {
        let at = self.next;
        self.next += 1;
        let now = now?;
        let newest_first = || self.earlier.iter().rev();
        let changes = || newest_first().filter_map(|&(at, it)| Some((now.change_since(it)?, at)));
        let restored = || {
            let twin = newest_first().find(|it| it.0 < self.changed_at && now.repeats(it.1));
            twin.map(|it| (Change::Restored, it.0))
        };
        let unsure = || changes().find(|it| it.1 >= self.changed_at);
        let change = (changes().find(|it| it.0.is_sure()))
            .or_else(|| unsure().map(|it| restored().unwrap_or(it)));

        if let Some((change, _)) = change {
            self.changed_at = at;
            self.earlier.retain(|_| !change.is_sure());
        }
        self.earlier.retain(|it| it.1 != now);
        if self.earlier.len() == REMEMBERED {
            // The oldest stays, since it shows the slowest change.
            self.earlier.remove(1);
        }
        self.earlier.push_back((at, now));
        change
    }
}

impl Course {
    /// `levels` are oldest first, with `None` for an answer that has no count. `None` unless two of
    /// them can be compared, and one of those is recent.
    pub fn of(levels: &[Option<Level>]) -> Option<Self> {
        let (mut trend, first) = (Trend::default(), levels.iter().position(Option::is_some)?);
        let (mut course, mut from, mut to) = (Change::Restored, first, first);
        for (at, &level) in levels.iter().enumerate() {
            let shown_since = |from: usize| level?.change_since(levels[from]?);
            let change = trend.follow_from(level);
            if course != Change::Restored && at - trend.changed_at >= LAPSES_AFTER {
                (course, from) = (Change::Restored, trend.changed_at);
            }
            if let Some((change, since)) = change
                && (change != course || shown_since(from) != Some(change))
            {
                (course, from) = (change, since);
            }
            if level.is_some() && shown_since(from).unwrap_or(Change::Restored) == course {
                to = at;
            }
        }
        let is_recent = levels.len() - to <= LAPSES_AFTER;
        (from < to && is_recent).then_some(Self { direction: course.direction(), from, to })
    }
}

#[cfg(test)]
mod tests;
