//! The estimate of missed matches, over many fleets in which hosts die on their own.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_sketch::{HostCounts, Missed, StoreMatches};

const TRIALS: usize = 4000;

/// A fleet in which these shares of the hosts are unheard and away.
fn fleet(unheard: f64, away: f64) -> HostCounts {
    let [unheard, away] = [unheard, away].map(|share| (share * 1e6).round() as u32);
    HostCounts { heard: 1_000_000 - unheard - away, unheard, away, switched_off: 0 }
}

/// Each store has `matches` among its `hosts`, and `dead` non-matching hosts that are always dead.
/// Returns the share of trials with a false alarm, and the share in which the upper bound was too
/// low.
fn trials(stores: usize, [hosts, matches, dead]: [u32; 3], silence: f64) -> [f64; 2] {
    let (mut rng, mut counts) = (StdRng::seed_from_u64(1), [0, 0]);
    for _ in 0..TRIALS {
        let mut living = |some| (0..some).filter(|_| !rng.random_bool(silence)).count() as u32;
        let store = |_| {
            let matched = living(matches);
            let heard = matched + living(hosts - matches - dead);
            let hosts = HostCounts { heard, unheard: hosts - heard, ..HostCounts::default() };
            StoreMatches { hosts, matched }
        };
        let stores: Vec<_> = (0..stores).map(store).collect();
        let missed = Missed::estimate(&stores, fleet(silence, 0.0));
        counts[0] += u32::from(missed.hidden > 0);
        counts[1] += u32::from(missed.at_most < stores.iter().map(|it| matches - it.matched).sum());
    }
    counts.map(|count| f64::from(count) / TRIALS as f64)
}

#[test]
fn hosts_that_die_at_random_are_seldom_taken_for_hidden_and_the_bound_holds_their_matches() {
    for silence in [0.007, 0.02, 0.12] {
        for (stores, hosts, matches) in [(1, 20, 20), (4, 100, 100), (4, 100, 25), (100, 10, 1)] {
            let [alarms, too_low] = trials(stores, [hosts, matches, 0], silence);
            let case = format!("{stores} x {matches} of {hosts} at {silence}");
            assert!(alarms < 0.01 && too_low < 0.05, "{case}: {alarms}, {too_low}");
        }
    }
}

#[test]
fn a_dead_neighbour_of_one_or_two_matches_is_seldom_taken_for_a_hidden_one() {
    for silence in [0.0001, 0.007, 0.02, 0.12] {
        for (hosts, matches) in (3..=24).flat_map(|hosts| [(hosts, 1), (hosts, 2)]) {
            let [alarms, _] = trials(1, [hosts, matches, 1], silence);
            assert!(alarms < 0.01, "{matches} of {hosts} at {silence}: {alarms}");
        }
    }
}

#[test]
fn matches_that_are_hidden_unevenly_are_all_added_up() {
    let store = |unheard| {
        let hosts = HostCounts { heard: 20 - unheard, unheard, ..HostCounts::default() };
        StoreMatches { hosts, matched: hosts.heard }
    };
    let stores = [[store(19); 2].as_slice(), &[store(2); 23]].concat();
    assert_eq!(Missed::estimate(&stores, fleet(0.02, 0.0)), Missed { hidden: 84, at_most: 84 });
}

#[test]
fn a_question_that_all_or_none_match_has_nothing_hidden() {
    let hosts = HostCounts { heard: 88, unheard: 12, ..HostCounts::default() };
    let estimate =
        |matched| Missed::estimate(&[StoreMatches { hosts, matched }; 4000], fleet(0.12, 0.0));
    assert_eq!(estimate(88), Missed { hidden: 0, at_most: 48_000 });
    assert_eq!(estimate(0), Missed::default());
}

#[test]
fn dead_hosts_give_no_cover_to_hidden_ones_and_matches_that_go_away_together_are_noticed() {
    let hidden = |unheard, away| {
        let hosts = HostCounts { heard: 100 - unheard - away, unheard, away, switched_off: 0 };
        Missed::estimate(&[StoreMatches { hosts, matched: hosts.heard }], fleet(0.002, 0.08)).hidden
    };
    assert_eq!([hidden(0, 8), hidden(8, 0), hidden(0, 30)], [0, 8, 30]);
}
