//! Each study prints its tables and draws its plot.

pub mod accuracy;
pub mod delivery;
pub mod detection;
pub mod learning;
pub mod outbreaks;
pub mod paths;
pub mod promises;

use crate::{
    outcomes::Outcomes,
    sketches::Design,
    trial::{Bench, Case},
};

/// Each design's outcomes in each case, on the same trials.
fn compare(bench: &Bench, cases: &[Case]) -> [(&'static str, Vec<Outcomes>); 4] {
    let runs = Design::ALL.map(|design| cases.iter().map(move |&case| (design, case)));
    let mut outcomes = bench.measure(&runs.into_iter().flatten().collect::<Vec<_>>()).into_iter();
    Design::ALL.map(|design| (design.name(), outcomes.by_ref().take(cases.len()).collect()))
}
