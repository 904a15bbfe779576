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
        switched_off_digest: (switched_off > 0).then(|| digest(switched_off.into())),
        unheard_stores: Vec::from_iter((unheard > 0).then(|| unheard.to_string())),
        ..Answer::default()
    }
}

fn digest(which: u64) -> Bytes<8> {
    Bytes(which.to_be_bytes())
}

fn course_of(answers: impl IntoIterator<Item = Answer>) -> Option<(&'static str, usize, usize)> {
    let levels = Vec::from_iter(answers.into_iter().map(|it| Level::of(&it)));
    Course::of(&levels).map(|it| (it.direction, it.from, it.to))
}

fn course(counts: &[u64]) -> (&'static str, usize, usize) {
    course_of(counts.iter().map(|&it| answer(it, 0, 0))).unwrap()
}

#[test]
fn the_course_is_that_of_the_recent_answers() {
    assert_eq!(course(&[200, 0, 5, 40, 140]), ("Growing", 1, 4));
    assert_eq!(course(&[0, 200, 20]), ("Shrinking", 1, 2));
    assert_eq!(course(&[0, 200, 200, 200]), ("Growing", 0, 3));
    assert_eq!(course(&[0, 200, 200, 200, 200, 200, 200]), ("No clear change", 1, 6));
    assert_eq!(course(&[0, 200, 200, 200, 200, 200, 200, 300]), ("Growing", 6, 7));
    assert_eq!(course_of([answer(3, 0, 0)]), None);
}

#[test]
fn a_rise_shows_after_a_fall_that_missing_hosts_could_have_explained() {
    let closed = [0, 5, 37, 122].map(|count| answer(count, 0, 50_000));
    let dark = [0, 5, 40, 140].map(|it| Answer { status: Suspect, ..answer(it, 20_000, 0) });
    for later in [closed, dark] {
        let answers = [answer(200, 0, 0), answer(150, 0, 0)].into_iter().chain(later);
        let levels = Vec::from_iter(answers.map(|it| Level::of(&it)));
        for to in 3..6 {
            let course = Course::of(&levels[..=to]).unwrap();
            assert!(course.direction.starts_with("Growing"), "{course:?}");
            assert_eq!((course.from, course.to), (2, to));
        }
    }
}

#[test]
fn a_store_that_closes_during_a_watch_hides_no_later_fall() {
    let answers = [answer(100, 0, 0), answer(100, 0, 200), answer(50, 0, 200), answer(0, 0, 200)];
    assert_eq!(marks(answers.clone()), ["", "", "down", "down"]);
    assert_eq!(course_of(answers), Some(("Shrinking", 1, 3)));
}

#[test]
fn growth_ends_when_suspect_answers_fall_or_stand_still_or_have_no_count() {
    let suspect = |count| Answer { status: Suspect, ..answer(count, 20_000, 0) };
    let after_growth = |later: &[Answer]| course_of([&[100, 124].map(suspect), later].concat());
    assert_eq!(after_growth(&[]), Some(("Growing, or newly heard", 0, 1)));
    assert_eq!(after_growth(&[suspect(10)]), Some((Change::FewerHeard.direction(), 1, 2)));
    assert_eq!(after_growth(&[124; 5].map(suspect)), Some(("No clear change", 1, 6)));
    assert_eq!(after_growth(&vec![Answer::default(); 5]), None);
}

#[derive(Clone, Copy, PartialEq, Debug)]
enum Store {
    Heard,
    Closed,
    Dark,
    Failing,
}

/// What is so in 40 stores of 100 hosts at one answer.
#[derive(Clone, Copy, Debug)]
struct Truth {
    stores: [Store; 40],
    matches: [u64; 40],
    is_verified: bool,
}

impl Truth {
    fn those(&self, kind: Store) -> impl Iterator<Item = usize> {
        (0..40).filter(move |&it| self.stores[it] == kind)
    }

    fn count(&self) -> u64 {
        self.those(Store::Heard).map(|it| self.matches[it]).sum()
    }

    fn answer(&self) -> Answer {
        let hosts = |kind| 100 * self.those(kind).count() as u32;
        let which = |kind| Some(digest(self.those(kind).map(|it| 1 << it).sum()));
        let (count, heard) = (self.count(), hosts(Store::Heard) + hosts(Store::Failing));
        let (unheard, switched_off) = (hosts(Store::Dark), hosts(Store::Closed));
        let interval = Some([count, count + 4000 - u64::from(hosts(Store::Heard))]);
        Answer {
            status: if self.is_verified { Verified } else { Suspect },
            in_scope: Some(HostCounts { heard, unheard, away: 0, switched_off }),
            interval,
            likely_interval: interval,
            failed_count: hosts(Store::Failing).into(),
            failed_digest: which(Store::Failing),
            switched_off_digest: which(Store::Closed),
            unheard_stores: self.those(Store::Dark).map(|it| it.to_string()).collect(),
            ..answer(count, 0, 0)
        }
    }

    /// Whether it is true that `change` came between `earlier` and this.
    fn bears_out(&self, change: Change, earlier: &Self) -> bool {
        let in_both = |truth: &Self| -> u64 {
            let stores = self.those(Store::Heard).filter(|&it| earlier.stores[it] == Store::Heard);
            stores.map(|it| truth.matches[it]).sum()
        };
        match change {
            Change::Up => earlier.is_verified && in_both(self) > in_both(earlier),
            Change::Down => self.is_verified && in_both(self) < in_both(earlier),
            Change::UpOrNewlyHeard => self.count() > earlier.count(),
            Change::FewerHeard => self.count() < earlier.count(),
            Change::Restored => !self.is_far_from(earlier),
        }
    }

    /// Further than three dark stores allow for.
    fn is_far_from(&self, other: &Self) -> bool {
        self.count().abs_diff(other.count()) > self.count().min(other.count()) / 4 + 8
    }

    fn move_on(&mut self, rng: &mut StdRng) {
        if rng.random_bool(0.25) {
            self.stores = [Store::Heard; 40];
            for kind in [Store::Closed, Store::Dark, Store::Failing] {
                // Few stores are ever missing, so that they often change places.
                (0..rng.random_range(0..3))
                    .for_each(|_| self.stores[rng.random_range(0..6)] = kind);
            }
            self.is_verified = rng.random_bool(0.7);
        }
        if rng.random_bool(0.3) {
            let (stores, most) = (rng.random_range(1..=40), [0, 1, 5, 100][rng.random_range(0..4)]);
            self.matches[..stores].fill_with(|| rng.random_range(most / 2..=most));
        }
    }
}

/// Stores close, go dark, fail and come back, while their matches come and go.
#[test]
fn every_clear_change_shows_in_either_direction_and_none_is_reported_that_did_not_happen() {
    use Change::*;
    for seed in 0..1000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut now = Truth { stores: [Store::Heard; 40], matches: [0; 40], is_verified: true };
        let (mut trend, mut levels, mut truths) = (Trend::default(), Vec::new(), Vec::new());
        for at in 0..40 {
            let (before, place) = (now, format!("seed {seed}, answer {at}"));
            now.move_on(&mut rng);
            truths.push(now);
            levels.push(Level::of(&now.answer()));
            let change = trend.follow_from(levels[at]);
            if let Some((change, since)) = change {
                assert!(now.bears_out(change, &truths[since]), "{place}: {change:?}");
            }
            if at == 0 {
                continue;
            }
            if now.is_far_from(&before) {
                let change = change.expect(&place).0;
                if now.stores == before.stores && now.is_verified && before.is_verified {
                    let sure = if now.count() > before.count() { Up } else { Down };
                    assert_eq!(change, sure, "{place}");
                }
            }

            let Course { direction, from, to } = Course::of(&levels).expect(&place);
            let all = [Up, Down, UpOrNewlyHeard, FewerHeard, Restored];
            let shown = all.into_iter().find(|it| it.direction() == direction).unwrap();
            assert!(truths[to].bears_out(shown, &truths[from]), "{place}: {direction}");
            assert!(!now.is_far_from(&truths[to]), "{place}: {direction} is out of date");

            // A new outbreak shows while it is still small.
            if now.stores == before.stores && now.count() > 2 * before.count() + 4 {
                assert!(matches!(change, Some((Up | UpOrNewlyHeard, _))), "{place}: {change:?}");
                assert!(direction.starts_with("Growing"), "{place}: {direction}");
            }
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
    assert_eq!(marks([day.clone(), night.clone(), day.clone()]), ["", "fewer heard", ""]);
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
    assert_eq!(marks([7367, 7353, 7390, 7600].map(suspect)), ["", "", "", "up, or newly heard"]);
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
        let failing = Answer { failed_digest: Some(digest(failed_count)), ..answer(count, 0, 0) };
        Answer { interval, likely_interval: interval, failed_count, ..failing }
    });
    assert_eq!(marks(answers), ["", "up", "fewer heard", "down"]);
}

#[test]
fn matches_that_fail_as_a_clean_store_opens_are_no_fall() {
    let interval = Some([10, 20]);
    let later =
        Answer { interval, likely_interval: interval, failed_count: 10, ..answer(10, 0, 0) };
    assert_eq!(marks([answer(20, 0, 10), later]), ["", "fewer heard"]);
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
    let hidden = (Suspect, 2, [2, 5]);
    assert_eq!(changes([whole, hidden, whole, cured]), ["", "fewer heard", "", "down"]);
}
