//! From a uniform sample of the fleet to a count.

use super::roll_call::RollCall;
use crate::{Cutoff, Rank, Verdict};

/// A little over the 1.96 of a 95% interval, because the cutoff is itself drawn from the sample.
const STANDARD_ERRORS: f64 = 2.1;

/// A sample that ran out of time is scaled up only if it has this many matches, which gives an
/// error of about 20%.
const FEWEST_MATCHES_TO_SCALE: f64 = 100.0;

/// All that is known about the agents under a cutoff. Those without a line do not match.
#[derive(Clone, Debug)]
pub struct Sample {
    pub registered: u32,
    pub tolerated_offline: f64,
    pub cutoff: Cutoff,
    /// How many registered agents rank under the cutoff.
    pub covered: u32,
    /// False if time ran out first.
    pub complete: bool,
    pub lines: Vec<Line>,
}

/// An agent that testified, or had to.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub rank: Rank,
    /// `None` if it was silent.
    pub verdict: Option<Verdict>,
    pub called: bool,
    pub recalled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tally {
    pub count: u64,
    pub interval: [u64; 2],
    pub exact: bool,
    /// Whether the sample was too small to scale up, so that `count` is just the matches heard.
    pub is_floor: bool,
    pub complement: u64,
    pub error_share: f64,
    pub roll_call: RollCall,
}

impl Sample {
    pub fn tally(&self) -> Tally {
        let roll_call = RollCall::take(self);
        let (registered, covered) = (f64::from(self.registered), f64::from(self.covered.max(1)));
        let matches = self.count(|line| line.verdict == Some(Verdict::Match));

        // Ranks are public, so the size of the sample is known and need not be estimated from the
        // cutoff. That takes all the noise out of a question that nearly every host matches.
        let estimate = (matches * registered / covered).round();
        let unsampled = 1.0 - covered / registered.max(1.0);
        let [low, high] = wilson(matches, covered, unsampled).map(|share| share * registered);

        // Silent hosts may match as well, so they stretch the upper end.
        let silent = roll_call.silent as f64;
        let heard = roll_call.called as f64 - silent;
        let unheard_matches = if silent == 0.0 {
            0.0
        } else {
            let expected = high.max(1.0) * (silent + STANDARD_ERRORS * silent.sqrt()) / heard;
            expected + STANDARD_ERRORS * expected.sqrt()
        };

        let exact = self.covered == self.registered;
        let is_floor = !exact && !self.complete && matches < FEWEST_MATCHES_TO_SCALE;
        let (count, low) = if is_floor { (matches, matches) } else { (estimate, low.max(matches)) };

        let errors = self.count(|line| line.called && line.verdict == Some(Verdict::Error));
        Tally {
            count: count as u64,
            interval: [low, (high + unheard_matches).min(registered)].map(|end| end.round() as u64),
            exact,
            is_floor,
            complement: (registered * (1.0 - roll_call.silent_share()) - estimate).round() as u64,
            error_share: errors / heard.max(1.0),
            roll_call,
        }
    }

    fn count(&self, which: impl Fn(&Line) -> bool) -> f64 {
        self.lines.iter().filter(|line| which(line)).count() as f64
    }
}

/// Wilson's score interval for a share, narrowing to nothing as the sample becomes the fleet.
fn wilson(hits: f64, sample: f64, unsampled: f64) -> [f64; 2] {
    let z2 = STANDARD_ERRORS.powi(2) * unsampled.max(0.0);
    let spread = (z2 * (hits * (sample - hits) / sample + z2 / 4.0)).sqrt();
    [-spread, spread].map(|side| (hits + z2 / 2.0 + side) / (sample + z2))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(covered: u32, verdicts: &[(Option<Verdict>, usize)]) -> Tally {
        sample(covered, verdicts).tally()
    }

    fn sample(covered: u32, verdicts: &[(Option<Verdict>, usize)]) -> Sample {
        let lines = verdicts.iter().flat_map(|&(verdict, n)| {
            let called = verdict != Some(Verdict::Match);
            vec![Line { rank: Rank(0), verdict, called, recalled: false }; n]
        });
        let (cutoff, lines) =
            (Cutoff((f64::from(covered) / 1e5 * u64::MAX as f64) as u64), lines.collect());
        Sample {
            registered: 100_000,
            tolerated_offline: 0.02,
            cutoff,
            covered,
            complete: true,
            lines,
        }
    }

    #[test]
    fn a_sample_of_the_whole_fleet_is_exact() {
        let tally = tally(100_000, &[(Some(Verdict::Match), 40), (Some(Verdict::NoMatch), 300)]);
        assert_eq!((tally.count, tally.interval, tally.exact), (40, [40, 40], true));
        assert_eq!(tally.complement, 99_960);
    }

    #[test]
    fn a_sample_is_scaled_up_inside_its_interval() {
        let tally = tally(1000, &[(Some(Verdict::Match), 400), (Some(Verdict::Error), 100)]);
        assert_eq!((tally.count, tally.exact, tally.error_share), (40_000, false, 1.0));
        assert_eq!(tally.interval, [36_813, 43_274]);
    }

    #[test]
    fn a_sample_that_was_cut_short_is_scaled_up_only_from_enough_matches() {
        let cut_short = |matches| {
            Sample { complete: false, ..sample(300, &[(Some(Verdict::Match), matches)]) }.tally()
        };
        let (few, enough) = (cut_short(4), cut_short(150));
        assert_eq!((few.count, few.interval, few.is_floor), (4, [4, 3584], true));
        assert_eq!((enough.count, enough.is_floor), (50_000, false));
    }

    #[test]
    fn when_nobody_is_heard_the_count_could_be_anything() {
        let tally = tally(1000, &[(None, 150)]);
        assert_eq!((tally.count, tally.interval, tally.complement), (0, [0, 100_000], 0));
        assert!(tally.roll_call.alarm.is_some());
    }
}
