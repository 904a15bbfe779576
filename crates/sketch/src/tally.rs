//! From a sketch to numbers.

use crate::{KEPT_PER_SIDE, Sketch, Verdict, sketch::Side};

/// Standard errors that cover 95% of estimates on both sides, and on one.
const BOTH_SIDES_95: f64 = 1.96;
const ONE_SIDE_95: f64 = 1.645;

pub(crate) struct Tally {
    pub matches: Estimate,
    pub others: Estimate,
    errors: f64,
}

#[derive(Clone, Copy)]
pub(crate) struct Estimate {
    pub count: f64,
    standard_error: f64,
}

impl Tally {
    pub fn of(sketch: &Sketch) -> Self {
        let (matches, mut others) = (Estimate::of(&sketch.matches), Estimate::of(&sketch.others));
        let each_stands_for = others.count / sketch.others.len().max(1) as f64;
        // An agent that signed both verdicts counts once, as a match.
        let single = || sketch.others.iter().filter(|(at, _)| !sketch.matches.contains_key(at));
        others.count = each_stands_for * single().count() as f64;
        let errors = single().filter(|(_, witness)| witness.verdict == Verdict::Error).count();
        Self { matches, others, errors: each_stands_for * errors as f64 }
    }

    pub fn heard(&self) -> f64 {
        self.matches.count + self.others.count
    }

    pub fn error_share(&self) -> f64 {
        self.errors / self.heard().max(1.0)
    }

    /// The complement check: could the two counts add up to `expected`, given their noise?
    pub fn accounts_for(&self, expected: f64) -> bool {
        let noise = self.matches.standard_error.hypot(self.others.standard_error);
        self.heard() + ONE_SIDE_95 * noise >= expected
    }
}

impl Estimate {
    /// The unbiased estimator of Beyer and others, "On synopses for distinct-value estimation
    /// under multiset operations" (SIGMOD 2007).
    fn of(side: &Side) -> Self {
        match side.last_key_value() {
            Some(((cutoff, _), _)) if side.len() == KEPT_PER_SIDE => {
                let kept = KEPT_PER_SIDE as f64;
                let count = ((kept - 1.0) / cutoff.share()).max(kept);
                let variance = count * (count - kept + 1.0) / (kept - 2.0);
                Self { count, standard_error: variance.sqrt() }
            }
            _ => Self { count: side.len() as f64, standard_error: 0.0 },
        }
    }

    pub fn is_exact(self) -> bool {
        self.standard_error == 0.0
    }

    pub fn interval(self) -> [f64; 2] {
        [-BOTH_SIDES_95, BOTH_SIDES_95].map(|errors| self.count + errors * self.standard_error)
    }
}
