//! From the witnesses and the account of who was heard, to a count and its status.

use crate::{Coverage, Tolerance};

/// A little over the usual 1.96 for a 95% interval, because the counts involved are small.
pub(crate) const STANDARD_ERRORS: f64 = 2.1;

/// The share of the matches that may be withheld or probably hidden.
const TOLERATED_LOSS: f64 = 0.1;

/// Even a smaller loss raises the alarm if, together with sampling error, it leaves the count below
/// this share of the matches.
const LOWEST_COUNT: f64 = 0.85;

/// A question that fails on this share of the hosts has not been answered.
const MOSTLY_FAILED: f64 = 0.9;

/// All that the count and its status depend on.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub coverage: Coverage,
    pub tolerance: Tolerance,
    /// How many registered agents rank under the cutoff.
    pub covered: u32,
    /// How many of those signed that they match.
    pub witnessed: u32,
    /// How many more matched in their receipt, but have no witness.
    pub withheld: u32,
    /// Earlier matches that are now unheard or switched off.
    pub missing_matches: u32,
    /// Whether the count is that of the receipts.
    pub is_census: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tally {
    pub count: u64,
    pub interval: [u64; 2],
    pub alarm: Option<Alarm>,
    pub mostly_failed: bool,
}

/// Why an answer is suspect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alarm {
    #[error("{unheard} of the {running} hosts that should be running were not heard")]
    Unheard { unheard: u32, running: u64 },
    #[error("{absent} of the {registered} hosts are switched off or were not heard")]
    Absent { absent: u64, registered: u64 },
    #[error("{unheard} of the {running} hosts that could match, by their labels, were not heard")]
    UnheardInScope { unheard: u32, running: u64 },
    #[error("{withheld} of {sampled} hosts said that they match, but no witness of theirs arrived")]
    Withheld { withheld: u32, sampled: u64 },
    #[error("{hosts} hosts that probably match have gone silent together")]
    Hidden { hosts: u32 },
}

impl Sample {
    pub fn tally(&self) -> Tally {
        let Coverage { fleet, matched, failed, .. } = self.coverage;
        // The size of the sample is known, and need not be estimated from the cutoff. That takes
        // all the noise out of a question that nearly every host matches.
        let scale = fleet.total() as f64 / f64::from(self.covered.max(1));
        let count = match self.is_census {
            true => matched.into(),
            false => (f64::from(self.witnessed) * scale).round() as u64,
        };
        let most = u64::from(matched) + self.most_not_heard(matched.into());
        Tally {
            count,
            interval: [count.min(matched.into()), count.max(most)],
            alarm: self.silence_alarm().or_else(|| self.loss_alarm(count)),
            mostly_failed: failed > 0
                && f64::from(failed) >= MOSTLY_FAILED * f64::from(fleet.heard),
        }
    }

    /// An upper bound on the matches among absent hosts, given that `matched` heard hosts match.
    ///
    /// Absent hosts are assumed to match at the fleet's rate or at their own store's, whichever
    /// gives more. In an unheard store, every host may match.
    pub(crate) fn most_not_heard(&self, matched: u64) -> u64 {
        let Coverage { scope, in_unheard_stores, probably_hidden, .. } = self.coverage;
        let absent = scope.total() - u64::from(scope.heard);
        let scattered = absent.saturating_sub(in_unheard_stores.into()) as f64;
        let expected = scattered * (matched as f64).max(0.5) / f64::from(scope.heard).max(0.5);
        let by_chance = (expected + STANDARD_ERRORS * expected.sqrt()).round() as u64;
        let share = matched as f64 / f64::from(self.coverage.matched.max(1));
        let by_store = (f64::from(self.coverage.possibly_missed) * share).round() as u64;
        let known = probably_hidden.max(self.missing_matches);
        by_chance
            .max(by_store)
            .max(known.into())
            .saturating_add(in_unheard_stores.into())
            .min(absent)
    }

    fn silence_alarm(&self) -> Option<Alarm> {
        let Coverage { fleet, scope, .. } = self.coverage;
        let (registered, absent) = (fleet.total(), fleet.total() - u64::from(fleet.heard));
        if fleet.exceeds(self.tolerance) {
            Some(Alarm::Unheard { unheard: fleet.unheard, running: fleet.running() })
        } else if absent as f64 * 1e6 > registered as f64 * f64::from(self.tolerance.absent_ppm) {
            Some(Alarm::Absent { absent, registered })
        } else if scope.exceeds(self.tolerance) {
            Some(Alarm::UnheardInScope { unheard: scope.unheard, running: scope.running() })
        } else {
            None
        }
    }

    /// Withheld and hidden matches share one 10% limit, so that a relay cannot remove a tenth in
    /// each way.
    fn loss_alarm(&self, count: u64) -> Option<Alarm> {
        let Self { coverage: Coverage { matched, probably_hidden, .. }, withheld, .. } = *self;
        let sampled = u64::from(self.witnessed) + u64::from(withheld);
        let all_withheld = f64::from(withheld) * f64::from(matched) / sampled.max(1) as f64;
        let hidden = f64::from(probably_hidden);
        let (lost, all) = (all_withheld + hidden, f64::from(matched) + hidden);
        let is_too_much =
            lost > TOLERATED_LOSS * all || (lost > 0.0 && (count as f64) < LOWEST_COUNT * all);
        is_too_much.then_some(match all_withheld >= hidden {
            true => Alarm::Withheld { withheld, sampled },
            false => Alarm::Hidden { hosts: probably_hidden },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HostCounts;

    /// A fleet of 100,000 in which every match is in the sample and has signed.
    fn sample(matched: u32, unheard: u32, switched_off: u32) -> Sample {
        let fleet = HostCounts { heard: 100_000 - unheard - switched_off, unheard, switched_off };
        Sample {
            coverage: Coverage { fleet, scope: fleet, matched, ..Coverage::default() },
            tolerance: Tolerance { unheard_ppm: 20_000, absent_ppm: 600_000 },
            covered: 100_000,
            witnessed: matched,
            withheld: 0,
            missing_matches: 0,
            is_census: false,
        }
    }

    #[test]
    fn the_interval_allows_for_the_hosts_that_were_not_heard() {
        assert_eq!(sample(40, 0, 0).tally().interval, [40, 40]);
        assert_eq!(sample(40, 700, 0).tally().interval, [40, 41]);
        assert_eq!(sample(40, 20_000, 0).tally().interval, [40, 57]);
        assert_eq!(sample(0, 100_000, 0).tally().interval, [0, 100_000]);
        assert_eq!(Sample { missing_matches: 3, ..sample(4, 700, 0) }.tally().interval, [4, 7]);
    }

    #[test]
    fn every_host_of_an_unheard_store_may_match() {
        let mut dark = sample(0, 190, 0);
        dark.coverage.in_unheard_stores = 190;
        assert_eq!((dark.tally().interval, dark.tally().alarm), ([0, 190], None));
    }

    #[test]
    fn a_sample_is_scaled_up_and_its_interval_holds_the_receipts_figure() {
        let tally = Sample { covered: 1250, witnessed: 512, ..sample(40_000, 0, 0) }.tally();
        assert_eq!((tally.count, tally.interval), (40_960, [40_000, 40_960]));
    }

    #[test]
    fn hosts_that_are_switched_off_raise_no_alarm_below_the_ceiling() {
        assert_eq!(sample(40, 500, 30_000).tally().alarm, None);
        assert!(matches!(sample(40, 20_000, 30_000).tally().alarm, Some(Alarm::Unheard { .. })));
        assert!(matches!(sample(40, 500, 60_000).tally().alarm, Some(Alarm::Absent { .. })));
    }

    #[test]
    fn more_than_a_tenth_of_the_matches_may_not_be_withheld_or_hidden() {
        let alarm = |withheld, probably_hidden| {
            let mut sample = Sample { witnessed: 40 - withheld, withheld, ..sample(40, 700, 0) };
            sample.coverage.probably_hidden = probably_hidden;
            sample.tally().alarm
        };
        assert_eq!((alarm(4, 0), alarm(0, 4)), (None, None));
        assert_eq!(alarm(5, 0), Some(Alarm::Withheld { withheld: 5, sampled: 40 }));
        assert_eq!(alarm(2, 3), Some(Alarm::Hidden { hosts: 3 }));
    }
}
