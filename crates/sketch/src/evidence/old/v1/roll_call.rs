//! Tests whether more of the agents that had to testify are silent than offline hosts explain. The
//! three tests together have a false-alarm rate of at most 0.8%.

use super::tally::{Line, Sample};
use crate::Rank;

const PLAIN_FALSE_ALARMS: f64 = 0.001;
const WEIGHTED_FALSE_ALARMS: f64 = 0.005;
const RECALL_FALSE_ALARMS: f64 = 0.002;

/// Weights are rounded to whole steps, so that their distribution can be worked out exactly.
const WEIGHT_STEPS: f64 = 12.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RollCall {
    pub called: usize,
    pub silent: usize,
    pub alarm: Option<Alarm>,
}

/// Why an answer is suspect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alarm {
    #[error("{silent} of the {called} hosts on the secret roll call were not heard")]
    ManyCalls { silent: usize, called: usize },
    #[error("the hosts missing from the secret roll call stand for too much of the fleet")]
    WeightyCalls,
    #[error("{silent} of {recalled} hosts that matched this question before have gone silent")]
    EarlierMatches { silent: usize, recalled: usize },
}

impl RollCall {
    pub fn take(sample: &Sample) -> Self {
        let called: Vec<_> = sample.lines.iter().filter(|line| line.called).collect();
        let recalled: Vec<_> = sample.lines.iter().filter(|line| line.recalled).collect();
        let silent = |lines: &[&Line]| lines.iter().filter(|line| line.verdict.is_none()).count();
        let chance = |lines: &[&Line], weight: &dyn Fn(&Line) -> usize| {
            chance_of_such_silence(lines, weight, sample.tolerated_offline)
        };

        // Agents just under the cutoff are the least likely to be called, so a relay would hide
        // those. Weighting each call by the inverse of its probability removes that advantage.
        let thinnest = call_chance(Rank(sample.cutoff.0), sample.registered);
        let stands_for = |line: &Line| {
            (WEIGHT_STEPS * thinnest / call_chance(line.rank, sample.registered) + 0.5) as usize
        };

        let alarm = if chance(&called, &|_| 1) < PLAIN_FALSE_ALARMS || none_heard(&called) {
            Some(Alarm::ManyCalls { silent: silent(&called), called: called.len() })
        } else if chance(&called, &stands_for) < WEIGHTED_FALSE_ALARMS {
            Some(Alarm::WeightyCalls)
        } else if chance(&recalled, &|_| 1) < RECALL_FALSE_ALARMS {
            let (silent, recalled) = (silent(&recalled), recalled.len());
            Some(Alarm::EarlierMatches { silent, recalled })
        } else {
            None
        };
        Self { called: called.len(), silent: silent(&called), alarm }
    }

    pub fn silent_share(&self) -> f64 {
        self.silent as f64 / self.called.max(1) as f64
    }
}

/// The chance that an agent of this rank was called, in a fleet of `registered`.
pub fn call_chance(rank: Rank, registered: u32) -> f64 {
    ((40.0 / rank.share()).max(72.0) / f64::from(registered)).min(1.0)
}

/// In a fleet of one or two, total silence is not unlikely enough for the tests to notice.
fn none_heard(called: &[&Line]) -> bool {
    !called.is_empty() && called.iter().all(|line| line.verdict.is_none())
}

/// The probability that at least the observed weight is silent, if each agent is silent
/// independently with probability `offline`.
fn chance_of_such_silence(lines: &[&Line], weight: &dyn Fn(&Line) -> usize, offline: f64) -> f64 {
    let seen = lines.iter().filter(|line| line.verdict.is_none()).map(|line| weight(line)).sum();
    // `less[w]` is the chance that exactly `w` is silent among the agents so far.
    let mut less = vec![0.0; seen];
    let Some(nothing) = less.first_mut() else { return 1.0 };
    *nothing = 1.0;
    for step in lines.iter().map(|line| weight(line)).filter(|&step| step > 0) {
        for total in (0..seen).rev() {
            let without = total.checked_sub(step).map_or(0.0, |rest| less[rest]);
            less[total] = less[total] * (1.0 - offline) + without * offline;
        }
    }
    1.0 - less.iter().sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cutoff, Verdict};

    /// The alarm for 400 called agents, with ranks on a log scale, lowest first. Those that
    /// `silent` picks do not answer.
    fn alarm(recalled: bool, silent: impl Fn(usize) -> bool) -> Option<Alarm> {
        let line = |n: usize| Line {
            rank: Rank((((n as f64 - 400.0) / 40.0).exp() * u64::MAX as f64) as u64),
            verdict: (!silent(n)).then_some(Verdict::NoMatch),
            called: true,
            recalled: recalled && n < 24,
        };
        let sample = Sample {
            registered: 400_000,
            tolerated_offline: 0.02,
            cutoff: Cutoff::ALL,
            covered: 400_000,
            complete: true,
            lines: (0..400).map(line).collect(),
        };
        RollCall::take(&sample).alarm
    }

    #[test]
    fn the_tolerated_share_of_silence_raises_no_alarm() {
        assert_eq!(alarm(true, |n| n % 50 == 49), None);
    }

    #[test]
    fn an_eighth_of_the_fleet_falling_silent_raises_the_alarm() {
        assert_eq!(
            alarm(false, |n| n % 8 == 0),
            Some(Alarm::ManyCalls { silent: 50, called: 400 })
        );
    }

    #[test]
    fn a_few_silent_calls_raise_the_alarm_only_at_ranks_that_are_seldom_called() {
        assert_eq!(alarm(false, |n| n >= 394), Some(Alarm::WeightyCalls));
        assert_eq!(alarm(false, |n| n < 6), None);
    }

    #[test]
    fn a_sixth_of_the_earlier_matches_falling_silent_raises_the_alarm() {
        let expected = Alarm::EarlierMatches { silent: 4, recalled: 24 };
        assert_eq!(alarm(true, |n| n < 4), Some(expected));
        assert_eq!(alarm(true, |n| n < 3), None);
    }
}
