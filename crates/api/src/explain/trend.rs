//! Whether a count is growing, from one answer to the next.
//!
//! Every match is proven, so any answer can show a rise. Only a verified one can show a fall, since
//! hosts that go silent, switch off or begin to fail are not hosts that were cured.

use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;
use tallyproof_sketch::{Answer, STANDARD_ERRORS, Status};
use utoipa::ToSchema;

use super::reading::{Total, sure_interval};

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
    /// How many of those are on hosts that failed. They do not offset absent hosts that return.
    #[serde(default)]
    failed: u64,
    /// How many earlier matches are missing.
    missing: u64,
    /// How many hosts that could match gave no verdict. Old answers do not say.
    #[serde(default)]
    unknown: Option<u64>,
    /// How many of the unseen are on hosts that were switched off, and a digest of which those were.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    off: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[0-9a-f]{16}$")]
    off_digest: Option<Bytes<8>>,
    is_verified: bool,
}

/// Where an answer shows several, the first of these is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    Up,
    /// The new matches may be on hosts that gave no verdict before.
    UpOrNewlyHeard,
    Down,
}

/// Compares each answer with the one at the last clear change. Comparing consecutive answers
/// instead would miss slow growth.
#[derive(Default)]
pub struct Trend {
    baseline: Option<Level>,
    /// The low points since then. A fall that could not be shown must not hide the rise after it.
    lows: Vec<Level>,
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
        let unknown = sure_interval(answer).map(|[_, most]| most.saturating_sub(count));
        let failed = answer.failed_count.min(unseen);
        let off_digest = answer.switched_off_digest;
        let off = off_digest.and(answer.in_scope).map(|it| unseen.min(it.switched_off.into()));
        Some(Self {
            low,
            high: heard + by_chance,
            unseen,
            failed,
            missing,
            unknown,
            off,
            off_digest,
            is_verified,
        })
    }

    fn unseen_beyond(self, other: Self) -> u64 {
        let absent = |it: Self| it.unseen.saturating_sub(it.failed);
        absent(self).saturating_sub(absent(other)) + self.failed.saturating_sub(other.failed)
    }

    fn change_since(self, earlier: Self) -> Option<Change> {
        let returned = earlier.missing.saturating_sub(self.missing);
        let lost = (self.missing.saturating_sub(earlier.missing)).max(self.unseen_beyond(earlier));
        if self.low.saturating_sub(returned) > earlier.high {
            // Unless the same hosts are off, all that were may now be on.
            let others_off =
                self.off.filter(|_| self.off_digest != earlier.off_digest).unwrap_or(0);
            let unseen = self.unseen.saturating_sub(others_off);
            let newly_seen = earlier.unseen_beyond(Self { unseen, ..self });
            let is_sure = earlier.is_verified && self.low.saturating_sub(newly_seen) > earlier.high;
            Some(if is_sure { Change::Up } else { Change::UpOrNewlyHeard })
        } else {
            (self.is_verified && self.high < earlier.low.saturating_sub(lost))
                .then_some(Change::Down)
        }
    }

    /// Chance takes the lowest of many counts further than it takes one, and only a verified
    /// level already allows for that.
    fn as_low_point(self) -> Self {
        let noise = if self.is_verified { 0 } else { self.high.saturating_sub(self.low) };
        Self { high: self.high.saturating_add(noise.saturating_mul(2)), ..self }
    }

    /// Any rise from a low point, unless hosts that have come back only restore the baseline.
    fn rise_since(self, dip: Self, baseline: Self) -> Option<Change> {
        let back = dip.unknown.unwrap_or(u64::MAX).saturating_sub(self.unknown.unwrap_or(0));
        let is_restored = self.high >= baseline.low && self.low.saturating_sub(back) <= dip.high;
        self.change_since(dip).filter(|it| it.is_rise() && !is_restored)
    }

    /// Whether any rise from the other is also one from this.
    fn is_under(self, other: Self) -> bool {
        let with_missing = |it: Self| it.high.saturating_add(it.missing);
        self.high <= other.high
            && with_missing(self) <= with_missing(other)
            && self.unknown.unwrap_or(u64::MAX) <= other.unknown.unwrap_or(u64::MAX)
            && self.is_verified >= other.is_verified
    }
}

impl Change {
    fn is_rise(self) -> bool {
        self != Self::Down
    }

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
        let baseline = *self.baseline.get_or_insert(now);
        let rises = self.lows.iter().filter_map(|&dip| now.rise_since(dip, baseline));
        let change = rises.chain(now.change_since(baseline)).min();
        if change.is_some() || now.is_verified && !baseline.is_verified {
            self.baseline = Some(now);
        }
        let dip = now.as_low_point();
        self.lows.retain(|&it| change.is_none() && !dip.is_under(it));
        if !self.lows.iter().any(|it| it.is_under(dip)) {
            self.lows.push(dip);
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
            let shows = |change: Change, from: usize| {
                level.change_since(levels[from]).is_some_and(|it| it.is_rise() == change.is_rise())
            };
            if let Some(change) = trend.follow(level) {
                if last_change != Some(change) || !shows(change, changed_at) {
                    course.from = (changed_at..at).rfind(|&it| shows(change, it)).unwrap_or(0);
                }
                (course.direction, course.to) = (change.direction(), at);
                (last_change, changed_at, unchanged) = (Some(change), at, 0);
            } else if level.is_verified || level.low >= levels[course.to].low {
                unchanged += usize::from(level.is_verified);
                if unchanged >= STEADY_AFTER && last_change.take().is_some() {
                    (course.direction, course.from) = ("No clear change", changed_at);
                }
                if last_change.is_none_or(|it| shows(it, course.from)) {
                    course.to = at;
                }
            }
        }
        (course.from < course.to).then_some(course)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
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
    fn a_rise_shows_after_a_fall_that_missing_hosts_could_have_explained() {
        let closed = [0, 5, 37, 122].map(|count| answer(count, 0, 50_000));
        let dark = [0, 5, 40, 140].map(|it| Answer { status: Suspect, ..answer(it, 20_000, 0) });
        for later in [closed, dark] {
            let answers = [answer(200, 0, 0), answer(150, 0, 0)].into_iter().chain(later);
            let levels = Vec::from_iter(answers.flat_map(|it| Level::of(&it)));
            for to in 3..6 {
                let course = Course::of(&levels[..=to]).unwrap();
                assert!(course.direction.starts_with("Growing"), "{course:?}");
                assert_eq!((course.from, course.to), (2, to));
            }
        }
    }

    /// 40 stores of 10,000 hosts close, go dark and come back, while their matches come and go.
    #[test]
    fn every_clear_rise_shows_and_no_change_is_reported_that_did_not_happen() {
        for seed in 0..500 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut stores, mut dark, mut closed) = ([0; 40], 0, 0);
            let (mut trend, mut levels, mut truths) = (Trend::default(), Vec::new(), Vec::new());
            let mut last = None;
            for _ in 0..40 {
                match rng.random_range(0..4) {
                    0 => (dark, closed) = (rng.random_range(0..3), rng.random_range(0..3) * 4),
                    1 => {}
                    _ => {
                        let most = [0, 1, 5, 30][rng.random_range(0..4)];
                        stores = stores.map(|_| rng.random_range(0..=most));
                    }
                }
                let missing = (dark + closed) as usize;
                let count = stores[missing..].iter().sum();
                let status = if dark > 0 { Suspect } else { Verified };
                let answer = Answer { status, ..answer(count, dark * 10_000, closed * 10_000) };
                levels.extend(Level::of(&answer));
                let (change, course) = (trend.follow(levels[truths.len()]), Course::of(&levels));
                let has_risen = last.replace((count, dark, closed)).is_some_and(|last| {
                    (last.1, last.2) == (dark, closed) && count > last.0 * 2 + 4
                });
                if has_risen {
                    assert!(change.is_some_and(Change::is_rise), "seed {seed}: {levels:?}");
                    assert!(course.as_ref().unwrap().direction.starts_with("Growing"));
                }
                let mut moves = truths.iter().map(|(missed, then): &(usize, [u64; 40])| {
                    let in_both = |it: &[u64]| it[missing.max(*missed)..].iter().sum::<u64>();
                    in_both(&stores).cmp(&in_both(then))
                });
                match change {
                    Some(Change::Up) => assert!(moves.any(|it| it.is_gt()), "seed {seed}"),
                    Some(Change::Down) => assert!(moves.any(|it| it.is_lt()), "seed {seed}"),
                    _ => {}
                }
                if let Some(it) = course.filter(|it| it.direction != "No clear change") {
                    let climbs = levels[it.from].low < levels[it.to].low;
                    assert_eq!(climbs, it.direction != "Shrinking", "seed {seed}: {it:?}");
                }
                truths.push((missing, stores));
            }
        }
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
    fn matches_that_fail_as_a_clean_store_opens_are_no_fall() {
        let interval = Some([10, 20]);
        let later =
            Answer { interval, likely_interval: interval, failed_count: 10, ..answer(10, 0, 0) };
        assert_eq!(marks([answer(20, 0, 10), later]), ["", ""]);
    }

    #[test]
    fn matches_that_switch_on_as_others_switch_off_are_no_sure_rise() {
        let with = |count, which| Answer {
            switched_off_digest: Some(Bytes([which; 8])),
            ..answer(count, 0, 10)
        };
        let later = [with(10, 2), with(11, 2), with(10, 1)];
        assert_eq!(later.map(|it| marks([with(0, 1), it])[1]), ["up, or newly heard", "up", "up"]);
    }

    #[test]
    fn hosts_that_go_unheard_and_come_back_show_neither_a_fall_nor_a_rise() {
        let (whole, cured) = ((Verified, 40, [40, 40]), (Verified, 2, [2, 2]));
        assert_eq!(changes([whole, (Suspect, 2, [2, 5]), whole, cured]), ["", "", "", "down"]);
    }
}
