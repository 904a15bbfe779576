//! Runs designs over many trials, and sums up how they did.

use rayon::prelude::*;

use crate::{
    sketches::{Design, Outcome},
    trial::{Bench, Case},
};

pub struct Outcomes(pub Vec<Outcome>);

impl Bench {
    /// The outcomes of each run, over the same trials.
    pub fn measure(&self, runs: &[(Design, Case)]) -> Vec<Outcomes> {
        let by_trial: Vec<Vec<_>> = (0..self.trials)
            .into_par_iter()
            .map(|number| {
                let trial = self.trial(number);
                runs.iter().map(|(design, case)| design.run(&trial, case)).collect()
            })
            .collect();
        (0..runs.len()).map(|run| Outcomes(by_trial.iter().map(|all| all[run]).collect())).collect()
    }
}

impl Outcomes {
    pub fn share(&self, which: impl Fn(&Outcome) -> bool) -> f64 {
        self.0.iter().filter(|outcome| which(outcome)).count() as f64 / self.0.len() as f64
    }

    pub fn flagged(&self) -> f64 {
        self.share(|outcome| outcome.suspect)
    }

    pub fn within(&self, error: f64) -> f64 {
        self.share(|outcome| outcome.error() <= error)
    }

    /// How often the analyst is not misled: the answer is flagged, or within 25% of the truth.
    pub fn safe(&self) -> f64 {
        self.share(|outcome| outcome.suspect || outcome.error() <= 0.25)
    }

    pub fn error_at(&self, quantile: f64) -> f64 {
        let mut errors: Vec<_> = self.0.iter().map(Outcome::error).collect();
        errors.sort_by(f64::total_cmp);
        errors[((errors.len() - 1) as f64 * quantile) as usize]
    }

    pub fn most_witnesses(&self) -> usize {
        self.0.iter().map(|outcome| outcome.witnesses).max().unwrap_or(0)
    }
}
