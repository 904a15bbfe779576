//! Whether a count is growing, from one answer to the next.
//!
//! Every match is proven, so any answer can show a rise. Only a verified one can show a fall, since
//! hosts that go silent, switch off or begin to fail are not hosts that were cured.

use serde::{Deserialize, Serialize};
use tallyproof_sketch::{Answer, STANDARD_ERRORS, Status};
use utoipa::ToSchema;

use super::reading::Total;

/// A count is steady once this many verified answers in a row have shown no change.
const STEADY_AFTER: usize = 5;

/// What a trend needs to know of one answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Level {
    /// The fewest matches that were heard.
    low: u64,
    /// The most, with as many as may be among the hosts that come and go by chance.
    high: u64,
    /// How many matches may be on hosts that gave no verdict, such as those of closed stores.
    unseen: u64,
    /// How many earlier matches are missing.
    missing: u64,
    is_verified: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Up,
    /// The new matches may be on hosts that gave no verdict before.
    UpOrNewlyHeard,
    Down,
}

/// Compares each answer with the one at the last clear change. Comparing consecutive answers
/// instead would miss slow growth.
#[derive(Default)]
pub struct Trend(Option<Level>);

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
        let unseen = most.saturating_sub(count);
        let by_chance = match answer.in_scope {
            Some(hosts) => {
                let rate = count as f64 / f64::from(hosts.heard.max(1));
                let expected = f64::from(hosts.unheard) * rate;
                // When very many are unheard, allowing for them all would mask every rise.
                let allowed = if is_verified { expected } else { 0.0 };
                unseen.min((allowed + STANDARD_ERRORS * expected.sqrt()).round() as u64)
            }
            None if is_verified => unseen.saturating_sub(answer.failed_count),
            None => 0,
        };
        let missing = Total::of_earlier_matches(answer).map(Total::least).iter().sum();
        Some(Self { low, high: heard + by_chance, unseen, missing, is_verified })
    }

    fn change_since(self, earlier: Self) -> Option<Change> {
        let returned = earlier.missing.saturating_sub(self.missing);
        let lost = (self.missing.saturating_sub(earlier.missing))
            .max(self.unseen.saturating_sub(earlier.unseen));
        if self.low.saturating_sub(returned) > earlier.high {
            let newly_seen = earlier.unseen.saturating_sub(self.unseen);
            let is_sure = earlier.is_verified && self.low.saturating_sub(newly_seen) > earlier.high;
            Some(if is_sure { Change::Up } else { Change::UpOrNewlyHeard })
        } else {
            (self.is_verified && self.high < earlier.low.saturating_sub(lost))
                .then_some(Change::Down)
        }
    }
}

impl Change {
    /// For a column of a table.
    pub fn mark(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::UpOrNewlyHeard => "up, or newly heard",
            Self::Down => "down",
        }
    }

    fn direction(self) -> &'static str {
        match self {
            Self::Up => "Growing",
            Self::UpOrNewlyHeard => "Growing, or newly heard",
            Self::Down => "Shrinking",
        }
    }
}

impl Trend {
    pub fn follow(&mut self, now: Level) -> Option<Change> {
        let earlier = *self.0.get_or_insert(now);
        let change = now.change_since(earlier);
        if change.is_some() || now.is_verified && !earlier.is_verified {
            self.0 = Some(now);
        }
        change
    }
}

impl Course {
    /// `levels` are oldest first. `None` unless two of them can be compared.
    pub fn of(levels: &[Level]) -> Option<Self> {
        let (mut trend, mut last_change, mut unchanged) = (Trend::default(), None, 0);
        let mut course = Self { direction: "No clear change", from: 0, to: 0 };
        let mut changed_at = 0;
        for (at, &level) in levels.iter().enumerate() {
            if let Some(change) = trend.follow(level) {
                if last_change != Some(change) {
                    course.from = course.to;
                }
                (course.direction, course.to) = (change.direction(), at);
                (last_change, changed_at, unchanged) = (Some(change), at, 0);
            } else if level.is_verified || level.low >= levels[course.to].low {
                (course.to, unchanged) = (at, unchanged + usize::from(level.is_verified));
                if unchanged >= STEADY_AFTER && last_change.take().is_some() {
                    (course.direction, course.from) = ("No clear change", changed_at);
                }
            }
        }
        (course.from < course.to).then_some(course)
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_sketch::{HostCounts, Version};

    use super::*;
    use Status::{Suspect, Verified};

    fn marks<const N: usize>(answers: [Answer; N]) -> [&'static str; N] {
        let mut trend = Trend::default();
        answers.map(|it| trend.follow(Level::of(&it).unwrap()).map_or("", Change::mark))
    }

    fn changes<const N: usize>(answers: [(Status, u64, [u64; 2]); N]) -> [&'static str; N] {
        marks(answers.map(|(status, count, interval)| Answer {
            status,
            count: Some(count),
            interval: Some(interval),
            ..Answer::default()
        }))
    }

    /// A fleet of 400,000, in which whole stores may be dark or closed.
    fn answer(count: u64, unheard: u32, switched_off: u32) -> Answer {
        let heard = 400_000 - unheard - switched_off;
        let interval = Some([count, count + u64::from(unheard + switched_off)]);
        Answer {
            evidence_version: Some(Version::V4.into()),
            status: Verified,
            count: Some(count),
            in_scope: Some(HostCounts { heard, unheard, away: 0, switched_off }),
            interval,
            likely_interval: interval,
            ..Answer::default()
        }
    }

    fn course(counts: &[u64]) -> (&'static str, usize, usize) {
        let levels = Vec::from_iter(counts.iter().flat_map(|&it| Level::of(&answer(it, 0, 0))));
        Course::of(&levels).map(|it| (it.direction, it.from, it.to)).unwrap()
    }

    #[test]
    fn the_course_is_that_of_the_recent_answers() {
        assert_eq!(course(&[200, 0, 5, 40, 140]), ("Growing", 1, 4));
        assert_eq!(course(&[0, 200, 20]), ("Shrinking", 1, 2));
        assert_eq!(course(&[0, 200, 200, 200]), ("Growing", 0, 3));
        assert_eq!(course(&[0, 200, 200, 200, 200, 200, 200]), ("No clear change", 1, 6));
        assert_eq!(course(&[0, 200, 200, 200, 200, 200, 200, 300]), ("Growing", 6, 7));
        assert_eq!(Course::of(&[Level::of(&answer(3, 0, 0)).unwrap()]), None);
    }

    #[test]
    fn stores_that_stay_dark_or_closed_mask_no_change() {
        let answers = [5, 40, 140, 20].map(|count| answer(count, 760, 300_000));
        assert_eq!(marks(answers), ["", "up", "up", "down"]);
    }

    #[test]
    fn stores_that_close_and_open_show_neither_a_cure_nor_a_certain_rise() {
        let (day, night) = (answer(500, 0, 0), answer(100, 0, 300_000));
        assert_eq!(marks([day.clone(), night.clone(), day.clone()]), ["", "", ""]);
        assert_eq!(marks([night, day]), ["", "up, or newly heard"]);
    }

    #[test]
    fn a_suspect_answer_shows_a_rise_however_far_silence_stretches_its_interval() {
        let (few, many) = ((Suspect, 3, [3, 9000]), (Suspect, 574, [510, 9000]));
        assert_eq!(changes([(Verified, 3, [3, 3]), few, many, many]), ["", "", "up", ""]);
        assert_eq!(changes([few, many]), ["", "up, or newly heard"]);
        assert_eq!(changes([many, (Suspect, 610, [545, 9000])]), ["", ""]);
    }

    #[test]
    fn hosts_that_come_and_go_are_no_rise_between_suspect_answers() {
        let suspect = |count| Answer { status: Suspect, ..answer(count, 60_000, 0) };
        assert_eq!(
            marks([7367, 7353, 7390, 7600].map(suspect)),
            ["", "", "", "up, or newly heard"]
        );
    }

    #[test]
    fn the_noise_of_sampling_is_no_rise_between_suspect_answers() {
        let answers = [38_000, 41_000].map(|count| Answer {
            status: Suspect,
            count: Some(count),
            matching_receipts: Some(40_000),
            interval: Some([count.min(40_000), 50_000]),
            ..Answer::default()
        });
        assert_eq!(marks(answers), ["", ""]);
    }

    #[test]
    fn a_change_shows_although_the_interval_allows_for_thousands_of_unheard_hosts() {
        let answers = [9, 40, 2].map(|count| Answer {
            likely_interval: Some([count, count + 1]),
            ..answer(count, 2800, 0)
        });
        assert_eq!(marks(answers), ["", "up", "down"]);
    }

    #[test]
    fn hosts_that_fail_neither_mask_a_change_nor_pass_for_cured() {
        let answers = [(3, 9000), (40, 9000), (0, 9040), (0, 9000)].map(|(count, failed_count)| {
            let interval = Some([count, count + failed_count]);
            Answer { interval, likely_interval: interval, failed_count, ..answer(count, 0, 0) }
        });
        assert_eq!(marks(answers), ["", "up", "", "down"]);
    }

    #[test]
    fn hosts_that_go_unheard_and_come_back_show_neither_a_fall_nor_a_rise() {
        let (whole, cured) = ((Verified, 40, [40, 40]), (Verified, 2, [2, 2]));
        assert_eq!(changes([whole, (Suspect, 2, [2, 5]), whole, cured]), ["", "", "", "down"]);
    }
}
