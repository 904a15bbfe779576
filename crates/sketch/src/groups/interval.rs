//! How large a group may be, given how many hosts of a sample are in it.

use statrs::distribution::{DiscreteCDF, Hypergeometric};

/// The error probability allowed at each end of a 95% interval.
const TAIL: f64 = 0.025;

/// A uniform sample of the matches, drawn without replacement.
#[derive(Clone, Copy)]
pub struct Draw {
    pub matches: u64,
    /// How many matches were sampled, including the `withheld`.
    pub drawn: u64,
    /// Sampled matches without a witness. Their values are unknown, so they may be in any group.
    pub withheld: u64,
}

impl Draw {
    pub fn new(matches: u32, witnessed: u32, withheld: u32) -> Self {
        let drawn = u64::from(witnessed) + u64::from(withheld);
        Self { matches: drawn.max(matches.into()), drawn, withheld: withheld.into() }
    }

    /// The 95% interval for the size of a group with `seen` witnesses, found by inverting the
    /// hypergeometric test.
    ///
    /// An answer shows the groups that look largest, and among thousands some look large by chance.
    /// So the lower end's error probability is divided among the groups in proportion to their size
    /// (a weighted Bonferroni correction). All lower ends then hold at once, whichever are shown.
    pub fn interval(self, seen: u64) -> [u64; 2] {
        let Self { matches, drawn, withheld } = self;
        let at_most = |some, size| {
            let sample = Hypergeometric::new(matches, size, drawn);
            sample.expect("neither is larger than the matches").cdf(some)
        };
        let is_large_enough =
            |size| seen == 0 || 1.0 - at_most(seen - 1, size) > TAIL * size as f64 / matches as f64;
        let is_too_large = |size| at_most(seen + withheld, size) <= TAIL;
        let largest = matches - drawn + seen + withheld;
        [first(seen, largest, is_large_enough), first(seen + 1, largest + 1, is_too_large) - 1]
    }
}

/// Binary search for the first number from `low` that passes `test`, or else `high`. `test` must be
/// monotonic.
fn first(mut low: u64, mut high: u64, test: impl Fn(u64) -> bool) -> u64 {
    while low < high {
        let middle = low.midpoint(high);
        if test(middle) { high = middle } else { low = middle + 1 }
    }
    low
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{SeedableRng, rngs::StdRng, seq::index};

    use super::*;

    /// How often the intervals of the ten groups that look largest hold, among groups of this size.
    fn coverage(matches: u64, size: u64) -> f64 {
        let (draw, mut rng) = (Draw { matches, drawn: 512, withheld: 0 }, StdRng::seed_from_u64(1));
        let (mut intervals, mut held, mut shown) = (BTreeMap::new(), 0, 0);
        for _ in 0..1000 {
            let mut seen = BTreeMap::<_, u64>::new();
            for host in index::sample(&mut rng, matches as usize, 512) {
                *seen.entry(host as u64 / size).or_default() += 1;
            }
            let mut seen: Vec<_> = seen.into_values().collect();
            seen.sort_unstable();
            for &seen in seen.iter().rev().take(10) {
                let [low, high] = *intervals.entry(seen).or_insert_with(|| draw.interval(seen));
                held += u32::from((low..=high).contains(&size));
                shown += 1;
            }
        }
        f64::from(held) / f64::from(shown)
    }

    #[test]
    fn the_groups_that_look_largest_are_within_their_intervals_95_times_in_100() {
        for (matches, size) in
            [(600, 200), (3000, 1500), (3000, 30), (400_000, 80_000), (400_000, 200), (400_000, 1)]
        {
            let coverage = coverage(matches, size);
            assert!(coverage >= 0.95, "{coverage} for groups of {size} in {matches}");
        }
    }

    #[test]
    fn a_large_group_is_known_to_an_eighth_and_a_whole_sample_exactly() {
        let [low, high] = Draw { matches: 400_000, drawn: 512, withheld: 0 }.interval(256);
        assert!(low > 175_000 && high < 225_000, "{low} to {high}");
        assert_eq!(Draw { matches: 40, drawn: 40, withheld: 0 }.interval(30), [30, 30]);
        assert_eq!(Draw { matches: 40, drawn: 40, withheld: 2 }.interval(30), [30, 32]);
        assert_eq!(Draw { matches: 40, drawn: 40, withheld: 0 }.interval(40), [40, 40]);
    }
}
