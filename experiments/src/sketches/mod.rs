//! Four ways to count. The first three are open: they count the matches and the others apart, in
//! the clear, and check that the two add up to the fleet.

mod bottom_k;
mod flajolet_martin;
mod hyperloglog;
pub mod sealed;

use tallyproof_sketch::Rank;

use self::{bottom_k::BottomK, flajolet_martin::FlajoletMartin, hyperloglog::HyperLogLog};
use crate::{
    attack::View,
    trial::{Case, TOLERATED_OFFLINE, Trial},
};

/// Standard errors for 1% false alarms, which is what the sealed sketch is allowed too.
const ONE_SIDE_99: f64 = 2.33;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Design {
    FlajoletMartin,
    HyperLogLog,
    Open,
    Sealed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outcome {
    pub truth: f64,
    pub count: f64,
    pub interval: [f64; 2],
    /// Whether it claims to name every match.
    pub exact: bool,
    pub suspect: bool,
    pub witnesses: usize,
}

/// One side of an open sketch. Whatever it remembers needs a witness to prove it.
trait Counter: Default {
    fn add(&mut self, rank: Rank);
    fn count(&self) -> f64;
    /// Zero if the count is exact.
    fn standard_error(&self) -> f64;
    fn witnesses(&self) -> usize;
}

impl Design {
    pub const ALL: [Self; 4] = [Self::FlajoletMartin, Self::HyperLogLog, Self::Open, Self::Sealed];

    pub fn name(self) -> &'static str {
        match self {
            Self::FlajoletMartin => "Flajolet-Martin",
            Self::HyperLogLog => "HyperLogLog",
            Self::Open => "open",
            Self::Sealed => "sealed",
        }
    }

    pub fn run(self, trial: &Trial, case: &Case) -> Outcome {
        match self {
            Self::FlajoletMartin => both_sides::<FlajoletMartin>(trial, case),
            Self::HyperLogLog => both_sides::<HyperLogLog>(trial, case),
            Self::Open => both_sides::<BottomK>(trial, case),
            Self::Sealed => sealed::run(trial, case),
        }
    }
}

impl Outcome {
    /// As a share of the truth.
    pub fn error(&self) -> f64 {
        (self.count - self.truth).abs() / self.truth.max(1.0)
    }
}

fn both_sides<C: Counter>(trial: &Trial, case: &Case) -> Outcome {
    let view = View { registered: trial.registered, honest_cutoff: 1.0 };
    let [mut matches, mut others] = <[C; 2]>::default();
    for agent in trial.agents.iter().filter(|agent| case.is_online(agent)) {
        let is_match = case.is_match(agent);
        if !case.attack.hides(agent, Some(is_match), view) {
            if is_match { &mut matches } else { &mut others }.add(agent.rank);
        }
    }
    let (registered, count) = (f64::from(trial.registered), matches.count());
    let noise = matches.standard_error().hypot(others.standard_error());
    let most_heard = count + others.count() + ONE_SIDE_99 * noise;
    Outcome {
        truth: case.matches.into(),
        count: count.min(registered).round(),
        interval: [-1.96, 1.96].map(|errors| count + errors * matches.standard_error()),
        exact: matches.standard_error() == 0.0,
        suspect: most_heard < registered * (1.0 - TOLERATED_OFFLINE),
        witnesses: matches.witnesses() + others.witnesses(),
    }
}

/// Linear counting (Whang, Vander-Zanden and Taylor, 1990), which both bucketed sketches use
/// while some buckets are still empty.
fn from_empty_buckets(buckets: usize, empty: usize) -> f64 {
    buckets as f64 * (buckets as f64 / empty as f64).ln()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{attack::Attack, trial::Bench};

    #[test]
    fn every_design_counts_without_bias_and_flags_a_missing_half() {
        let bench = Bench::new(20_000, 200, 1);
        for (design, matches) in Design::ALL.into_iter().flat_map(|it| [(it, 30), (it, 5_000)]) {
            let honest = Case::honest(matches);
            let halved = Case { attack: Attack::Subtree(0.5), ..honest };
            let outcomes = bench.measure(&[(design, honest), (design, halved)]);
            let mean = outcomes[0].0.iter().map(|it| it.count / it.truth).sum::<f64>() / 200.0;
            assert!((mean - 1.0).abs() < 0.02, "{design:?} counts {matches} as {mean} times that");
            assert!(outcomes[0].flagged() < 0.03 && outcomes[1].flagged() == 1.0, "{design:?}");
        }
    }
}
