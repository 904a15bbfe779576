//! An estimate is promised to be close 95 times in 100. So one miss proves nothing, and a run is
//! wrong only if it has more misses than chance can explain.

/// How often an estimate may be off by over 15%, and an interval miss the truth.
const PROMISED_MISS_RATE: f64 = 0.05;
/// The chance that one rule wrongly fails a run whose misses come at exactly the promised rate.
const FALSE_ALARM: f64 = 1e-4;

/// How a verified answer's estimate compares with the true matches, less those that the answer reports
/// as missing.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub within_15_percent: bool,
    pub interval_holds: bool,
}

pub(crate) fn is_within_15_percent(count: u64, [least, most]: [u64; 2]) -> bool {
    (least * 85..=most * 115).contains(&(count * 100))
}

pub(crate) fn overlaps([low, high]: [u64; 2], [least, most]: [u64; 2]) -> bool {
    low <= most && least <= high
}

/// The promises about estimates and intervals that this run breaks.
pub(crate) fn broken_promises(samples: &[Sample]) -> Vec<String> {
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
pub(crate) fn misses_allowed(counts: usize) -> usize {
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
    use super::*;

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
