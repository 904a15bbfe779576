//! How many matches are among the hosts that were not heard.
//!
//! Matches come store by store, and so can silence. So a host that was not heard is taken to match
//! as often as the hosts that were heard in its own store.

use statrs::function::beta::beta_reg;

use crate::{HostCounts, tally::STANDARD_ERRORS};

/// How rarely hosts that fail on their own may be taken for hidden, in one query.
const FALSE_ALARMS: f64 = 0.003;

/// Neighbours fail together, so fewer than this can have crashed however well the fleet is doing.
const FEWEST_HIDDEN: f64 = 2.5;

/// One store's hosts that could match, and how many of them said that they do.
#[derive(Clone, Copy, Debug)]
pub struct StoreMatches {
    pub hosts: HostCounts,
    pub matched: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Missed {
    /// How many unheard hosts probably match. It is 0 if the fleet's silence explains so many.
    pub hidden: u32,
    /// An upper bound on the matches that are unheard or switched off in stores with a match.
    pub at_most: u32,
}

impl Missed {
    /// `silence` is the share of the fleet's running hosts that were not heard.
    pub fn estimate(stores: &[StoreMatches], silence: f64) -> Self {
        let with_matches = || stores.iter().filter(|store| store.matched > 0);
        let sum = |term: fn(HostCounts, f64) -> f64| -> f64 {
            let rate =
                |store: &StoreMatches| f64::from(store.matched) / f64::from(store.hosts.heard);
            with_matches().map(|store| term(store.hosts, rate(store))).sum()
        };
        let likely = sum(|hosts, rate| f64::from(hosts.unheard) * rate);

        // If hosts fail on their own, `likely` is a weighted sum of binomials. One binomial, in
        // steps of `unit`, has the same mean and variance, and is exact where the rates are equal.
        let matches = sum(|hosts, rate| hosts.running() as f64 * rate);
        let unit = sum(|hosts, rate| hosts.running() as f64 * rate * rate) / matches;
        let is_hidden = likely >= 1.0
            && likely / unit >= FEWEST_HIDDEN
            && beta_reg(likely / unit, (matches - likely) / unit + 1.0, silence) < FALSE_ALARMS;

        let (hidden, at_most) = if is_hidden {
            // Something chose these hosts, so their neighbours may be no guide to them.
            (likely, sum(|hosts, _| absent(hosts)))
        } else {
            // The second term is the error in the store's rate.
            let variance = sum(|hosts, rate| {
                absent(hosts) * rate * (1.0 - rate) * (1.0 + absent(hosts) / f64::from(hosts.heard))
            });
            (0.0, sum(|hosts, rate| absent(hosts) * rate) + STANDARD_ERRORS * variance.sqrt())
        };
        Self { hidden: hidden.round() as u32, at_most: at_most.round() as u32 }
    }
}

fn absent(hosts: HostCounts) -> f64 {
    f64::from(hosts.unheard) + f64::from(hosts.switched_off)
}
