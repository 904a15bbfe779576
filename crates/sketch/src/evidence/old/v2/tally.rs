//! How version 2 went from its witnesses and its account of who was heard, to a count and a status.

use serde::{Deserialize, Serialize};

use crate::{Alarm, chance_of_at_least};

const STANDARD_ERRORS: f64 = 2.1;

/// The share of the matches that may be withheld or probably hidden.
const TOLERATED_LOSS: f64 = 0.1;

/// Even a smaller loss raises the alarm if, together with sampling error, it leaves the count below
/// this share of the matches.
const LOWEST_COUNT: f64 = 0.85;

/// A question that fails on this share of the hosts has not been answered.
const MOSTLY_FAILED: f64 = 0.9;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Coverage {
    pub fleet: HostCounts,
    scope: HostCounts,
    pub matched: u32,
    pub failed: u32,
    in_unheard_stores: u32,
    probably_hidden: u32,
    #[serde(default, skip_serializing_if = "is_zero")]
    possibly_missed: u32,
}

fn is_zero(hosts: &u32) -> bool {
    *hosts == 0
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HostCounts {
    pub heard: u32,
    pub unheard: u32,
    pub switched_off: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tolerance {
    unheard_ppm: u32,
    absent_ppm: u32,
}

impl HostCounts {
    pub fn total(self) -> u64 {
        self.running() + u64::from(self.switched_off)
    }

    fn running(self) -> u64 {
        u64::from(self.heard) + u64::from(self.unheard)
    }

    fn exceeds(self, tolerance: Tolerance) -> bool {
        let (unheard, running) = (u64::from(self.unheard), self.running());
        let share = unheard as f64 / running.max(1) as f64;
        let rate = f64::from(tolerance.unheard_ppm) / 1e6;
        share >= 0.2 || (share > rate && chance_of_at_least(unheard, running, rate) < 0.001)
    }
}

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
    pub fn most_not_heard(&self, matched: u64) -> u64 {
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
