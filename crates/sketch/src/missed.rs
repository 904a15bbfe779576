//! How many matches are among the hosts that were not heard.
//!
//! Both matches and failures cluster by store. So an unheard host is assumed to match at the same
//! rate as the heard hosts of its own store.

use statrs::function::beta::beta_reg;

use crate::{HostCounts, tally::STANDARD_ERRORS};

/// The accepted probability, per query, that ordinary failures are mistaken for hiding.
const FALSE_ALARMS: f64 = 0.003;

/// Neighbouring hosts fail together, so fewer missing matches than this never count as hidden,
/// however healthy the fleet is.
const FEWEST_HIDDEN: f64 = 2.5;

/// One store's hosts that could match, and how many of them said that they do.
#[derive(Clone, Copy, Debug)]
pub struct StoreMatches {
    pub hosts: HostCounts,
    pub matched: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Missed {
    /// How many silent hosts probably match, or 0 if the fleet-wide failure rate explains them.
    pub hidden: u32,
    /// An upper bound on the matches that are silent or switched off in stores with a match.
    pub at_most: u32,
}

impl Missed {
    /// Unheard hosts are compared with the `fleet`'s unheard, and away hosts with its away. If they
    /// were pooled, the dead would give cover to the hidden.
    pub fn estimate(stores: &[StoreMatches], fleet: HostCounts) -> Self {
        let with_matches = || stores.iter().filter(|store| store.matched > 0);
        let sum = |term: &dyn Fn(HostCounts, f64) -> f64| -> f64 {
            let rate =
                |store: &StoreMatches| f64::from(store.matched) / f64::from(store.hosts.heard);
            with_matches().map(|store| term(store.hosts, rate(store))).sum()
        };

        // If hosts fail independently, `likely` is a weighted sum of binomials. It is approximated
        // by one binomial, scaled by `unit`, with the same mean and variance. That is exact when
        // all stores have the same match rate.
        let unexplained = |missing: fn(HostCounts) -> u32, among: fn(HostCounts) -> u64| {
            let usual = f64::from(missing(fleet)) / among(fleet).max(1) as f64;
            let likely = sum(&|hosts, rate| f64::from(missing(hosts)) * rate);
            let matches = sum(&|hosts, rate| among(hosts) as f64 * rate);
            let unit = sum(&|hosts, rate| among(hosts) as f64 * rate * rate) / matches;
            let is_hidden = likely >= 1.0
                && likely / unit >= FEWEST_HIDDEN
                && beta_reg(likely / unit, (matches - likely) / unit + 1.0, usual) < FALSE_ALARMS;
            if is_hidden { likely } else { 0.0 }
        };
        let hidden = unexplained(|it| it.unheard, HostCounts::running)
            + unexplained(|it| it.away, HostCounts::total);

        let at_most = if hidden > 0.0 {
            // These hosts were not silenced at random, so assume that all of them may match.
            sum(&|hosts, _| absent(hosts))
        } else {
            // The second term is the error in the store's rate.
            let variance = sum(&|hosts, rate| {
                absent(hosts) * rate * (1.0 - rate) * (1.0 + absent(hosts) / f64::from(hosts.heard))
            });
            sum(&|hosts, rate| absent(hosts) * rate) + STANDARD_ERRORS * variance.sqrt()
        };
        Self { hidden: hidden.round() as u32, at_most: at_most.round() as u32 }
    }
}

fn absent(hosts: HostCounts) -> f64 {
    hosts.absent() as f64
}
