//! The rules for deciding that a count is wrong.
//!
//! A count must always be the number of matches that were heard. An estimate is promised to be close
//! 95 times in 100, so one miss proves nothing, and a run is wrong only if it has more misses than
//! chance can explain.

use std::collections::HashSet;

use super::truth::{Held, Truth};

/// How often an estimate may be off by over 15%, and an interval miss the truth.
const PROMISED_MISS_RATE: f64 = 0.05;
/// The chance that one rule wrongly fails a run whose misses come at exactly the promised rate.
const FALSE_ALARM: f64 = 1e-4;

/// What an answer says. Hosts are agent IDs.
#[derive(Clone, Default)]
pub(super) struct Claim {
    pub verified: bool,
    /// Whether `listed` is all that it counts, as it is if the answer is exact or saved.
    pub lists_all: bool,
    /// Whether only some of the matches signed.
    pub is_sampled: bool,
    pub count: u64,
    pub estimate: u64,
    pub interval: Option<[u64; 2]>,
    pub listed: HashSet<usize>,
    /// Listed as unheard or switched off.
    pub excused: HashSet<usize>,
    /// How many more hosts the answer counts as unheard, but does not name because its list was not
    /// saved.
    pub unnamed: u64,
    /// Whether the answer names the hosts that it did not hear. If not, only running hosts are
    /// expected in it.
    pub accounts_for_every_host: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Flaw {
    /// The answer lists a host that did not match, or was not running.
    Lists(usize),
    /// The answer lacks these matches without saying so.
    Lacks(Vec<usize>),
    /// The answer has no whole list, and its count is not between the least and the most matches
    /// that it can have heard.
    Outside([u64; 2]),
}

/// How a verified answer's estimate compares with the true matches, less those that the answer reports
/// as missing.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub within_15_percent: bool,
    pub interval_holds: bool,
}

impl Claim {
    pub fn flaw(&self, truth: &Truth) -> Option<Flaw> {
        let countable = |host| truth.of_host(host).is_some_and(|it| it.countable() > Held::Never);
        if let Some(&host) = self.listed.iter().find(|&&host| !countable(host)) {
            return Some(Flaw::Lists(host));
        }
        if self.lists_all && (self.verified || self.accounts_for_every_host) {
            let expected = truth.0.iter().filter(|it| {
                Held::Throughout
                    == if self.accounts_for_every_host { it.matched } else { it.countable() }
            });
            let lacking: Vec<_> = (expected.map(|it| it.host))
                .filter(|host| !self.listed.contains(host) && !self.excused.contains(host))
                .collect();
            return (lacking.len() as u64 > self.unnamed).then_some(Flaw::Lacks(lacking));
        }
        let bounds @ [least, most] = self.bounds(truth);
        (self.verified && !(least..=most).contains(&self.count)).then_some(Flaw::Outside(bounds))
    }

    pub fn sample(&self, truth: &Truth) -> Option<Sample> {
        let bounds = (self.verified && self.is_sampled).then(|| self.bounds(truth))?;
        Some(Sample {
            within_15_percent: is_within_15_percent(self.estimate, bounds),
            interval_holds: self.interval.is_some_and(|interval| overlaps(interval, bounds)),
        })
    }

    /// Whether the answer lists every running match, and reports none of them as missing.
    pub fn is_exactly_right(&self, truth: &Truth) -> bool {
        let mut running = truth.0.iter().filter(|it| it.countable() == Held::Throughout);
        self.lists_all
            && self.flaw(truth).is_none()
            && running.all(|it| self.listed.contains(&it.host))
    }

    fn bounds(&self, truth: &Truth) -> [u64; 2] {
        let running = truth.0.iter().filter(|it| it.countable() == Held::Throughout);
        let least = running.filter(|it| !self.excused.contains(&it.host)).count() as u64;
        [least.saturating_sub(self.unnamed), truth.bounds()[1]]
    }
}

pub(super) fn is_within_15_percent(count: u64, [least, most]: [u64; 2]) -> bool {
    (least * 85..=most * 115).contains(&(count * 100))
}

pub(super) fn overlaps([low, high]: [u64; 2], [least, most]: [u64; 2]) -> bool {
    low <= most && least <= high
}

/// The promises about estimates and intervals that this run breaks.
pub(super) fn broken_promises(samples: &[Sample]) -> Vec<String> {
    let beyond = samples.iter().filter(|sample| !sample.within_15_percent).count();
    let outside = samples.iter().filter(|sample| !sample.interval_holds).count();
    let (of, allowed) = (samples.len(), misses_allowed(samples.len()));
    let broken = [
        (beyond, "have an estimate that is off by over 15%"),
        (outside, "have an interval that misses"),
    ];
    let describe = |(misses, what)| {
        format!("{misses} of {of} answers {what}, and chance explains at most {allowed}")
    };
    broken.into_iter().filter(|(misses, _)| *misses > allowed).map(describe).collect()
}

/// A one-sided binomial test. The terms are kept as logarithms, or long runs would underflow.
pub(super) fn misses_allowed(counts: usize) -> usize {
    let (n, p) = (counts as f64, PROMISED_MISS_RATE);
    let (mut ln_term, mut tail) = (n * (1.0 - p).ln(), 1.0);
    let is_enough = |&misses: &usize| {
        tail -= ln_term.exp();
        ln_term += ((n - misses as f64) / (misses as f64 + 1.0) * p / (1.0 - p)).ln();
        tail < FALSE_ALARM
    };
    (0..counts).find(is_enough).unwrap_or(counts)
}

#[cfg(test)]
mod tests {
    use super::{super::truth::Match, Held::*, *};

    fn truth(matches: impl IntoIterator<Item = (Held, Held)>) -> Truth {
        let numbered = matches.into_iter().enumerate();
        Truth(numbered.map(|(host, (matched, ran))| Match { host, matched, ran }).collect())
    }

    fn exact(listed: &[usize], excused: &[usize]) -> Claim {
        Claim {
            verified: true,
            lists_all: true,
            count: listed.len() as u64,
            listed: listed.iter().copied().collect(),
            excused: excused.iter().copied().collect(),
            accounts_for_every_host: true,
            ..Claim::default()
        }
    }

    #[test]
    fn an_exact_count_must_list_or_excuse_every_match() {
        let truth = truth([(Throughout, Throughout), (Throughout, Never), (Partly, Throughout)]);
        assert_eq!(exact(&[0], &[1]).flaw(&truth), None);
        assert_eq!(exact(&[0, 2], &[1]).flaw(&truth), None);
        assert_eq!(exact(&[2], &[1]).flaw(&truth), Some(Flaw::Lacks(vec![0])));
        assert_eq!(exact(&[0], &[]).flaw(&truth), Some(Flaw::Lacks(vec![1])));
        let suspect = Claim { verified: false, ..exact(&[0], &[]) };
        assert_eq!(suspect.flaw(&truth), Some(Flaw::Lacks(vec![1])));
        assert_eq!(Claim { unnamed: 1, ..exact(&[0], &[]) }.flaw(&truth), None);
        assert!(Claim { unnamed: 1, ..exact(&[], &[]) }.flaw(&truth).is_some());
    }

    #[test]
    fn an_answer_that_names_no_unheard_hosts_must_list_every_running_match() {
        let truth = truth([(Throughout, Throughout), (Throughout, Never)]);
        let claim = |listed| Claim { accounts_for_every_host: false, ..exact(listed, &[]) };
        assert_eq!(claim(&[0]).flaw(&truth), None);
        assert_eq!(claim(&[]).flaw(&truth), Some(Flaw::Lacks(vec![0])));
    }

    #[test]
    fn a_host_that_was_away_or_did_not_match_may_not_be_listed() {
        let truth = truth([(Throughout, Never)]);
        assert_eq!(exact(&[0], &[]).flaw(&truth), Some(Flaw::Lists(0)));
        assert_eq!(exact(&[7], &[0]).flaw(&truth), Some(Flaw::Lists(7)));
    }

    #[test]
    fn excusing_a_running_match_is_not_wrong_but_is_not_exactly_right() {
        let truth = truth([(Throughout, Throughout), (Throughout, Never)]);
        assert_eq!(exact(&[], &[0, 1]).flaw(&truth), None);
        assert!(!exact(&[], &[0, 1]).is_exactly_right(&truth));
        assert!(exact(&[0], &[1]).is_exactly_right(&truth));
    }

    #[test]
    fn a_count_without_a_list_may_not_be_off_by_one_and_its_estimate_is_judged_apart() {
        let truth = truth([(Throughout, Throughout); 1000]);
        let claim = |n| Claim {
            verified: true,
            is_sampled: true,
            count: n,
            estimate: n,
            ..Claim::default()
        };
        let wrong = [999, 1000, 1001].map(|count| claim(count).flaw(&truth).is_some());
        assert_eq!(wrong, [true, false, true]);
        let close =
            [849, 850, 1150, 1151].map(|n| claim(n).sample(&truth).unwrap().within_15_percent);
        assert_eq!(close, [false, true, true, false]);
    }

    #[test]
    fn a_run_is_wrong_once_it_has_more_misses_than_chance_explains() {
        assert_eq!([0, 1, 10, 100, 1000, 20_000].map(misses_allowed), [0, 1, 4, 15, 77, 1117]);
        let run = |misses| -> Vec<_> {
            let sample = |n| Sample { within_15_percent: true, interval_holds: n >= misses };
            (0..100).map(sample).collect()
        };
        assert_eq!([15, 16].map(|misses| broken_promises(&run(misses)).len()), [0, 1]);
    }
}
