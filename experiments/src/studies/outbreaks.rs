//! Rules for noticing that part of an outbreak was not heard. Only the stores with matches are
//! played out, and every match is in the sample, so a count has no sampling error.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use tallyproof_sketch::{
    Coverage, HostCounts, Missed, Sample, StoreMatches, Tolerance, chance_of_at_least,
};

use crate::table;

/// Estimates the missed matches from the stores, the fleet's unheard share and the tolerance.
type Rule = fn(&[StoreMatches], f64, f64) -> Missed;

const RULES: [(&str, Rule); 4] = [
    ("Two tests (before)", two_tests),
    ("Excess, untested", |stores, silence, _| excess(stores, silence, true)),
    ("Excess, if unlikely", |stores, silence, _| excess(stores, silence, false)),
    ("All, if unlikely (shipped)", |stores, silence, _| by_store(stores, silence)),
];

/// In each of `stores` stores, `matches` of the `hosts` hosts match.
#[derive(Clone, Copy)]
struct Outbreak {
    stores: u32,
    hosts: u32,
    matches: u32,
}

struct Outcome {
    is_verified: bool,
    /// The count, as a share of the truth.
    share: f64,
    is_in_interval: bool,
}

pub fn run(agents: u32, trials: u32, seed: u64) {
    let outbreaks = |all: &[[u32; 3]]| {
        Vec::from_iter(all.iter().map(|&[stores, hosts, matches]| Outbreak {
            stores,
            hosts,
            matches,
        }))
    };
    let name = |it: &Outbreak| format!("{} x {} of {}", it.stores, it.matches, it.hosts);
    let play = |rule, outbreak, rates, unheard: &(dyn Fn(u32, &mut SmallRng) -> bool + Sync)| {
        let trial = |n| {
            let mut rng = SmallRng::seed_from_u64((seed << 32) + u64::from(n));
            outcome(rule, agents, rates, &stores(outbreak, unheard, &mut rng), outbreak)
        };
        (0..trials).into_par_iter().map(trial).collect::<Vec<_>>()
    };

    let bunched = outbreaks(&[
        [1, 20, 20],
        [2, 20, 20],
        [10, 20, 20],
        [1, 100, 100],
        [4, 100, 100],
        [4, 100, 25],
    ]);
    for (silence, tolerance) in [(0.007, 0.02), (0.02, 0.02), (0.007, 0.12), (0.12, 0.12)] {
        let title = format!(
            "Relays hide as many of each store as suits them, with {silence} of the fleet unheard and \
             {tolerance} tolerated. Percent verified and: over 15% short; outside the interval"
        );
        table::heading(&title, "Rule", bunched.iter().map(name));
        for (rule_name, rule) in RULES {
            let cell = |&outbreak: &Outbreak| {
                let (mut short, mut outside) = (0, 0);
                for held in 1..outbreak.hosts / 2 {
                    let all = play(rule, outbreak, (silence, tolerance), &|seat, _| seat < held);
                    let verified = || all.iter().filter(|it| it.is_verified);
                    short = short.max(verified().filter(|it| it.share < 0.85).count());
                    outside = outside.max(verified().filter(|it| !it.is_in_interval).count());
                }
                let percent = |some| table::percent(some as f64 / f64::from(trials));
                format!("{}; {}", percent(short), percent(outside))
            };
            table::row(rule_name, bunched.iter().map(cell));
        }
    }

    let honest = outbreaks(&[
        [1, 4, 2],
        [1, 10, 2],
        [2, 20, 1],
        [1, 20, 20],
        [4, 100, 100],
        [4, 100, 25],
        [40, 20, 1],
        [300, 20, 1],
    ]);
    for (silence, tolerance) in [(0.007, 0.02), (0.02, 0.02), (0.12, 0.12)] {
        let title = format!(
            "{silence} dead at random and {tolerance} tolerated, and beside one or two matches a \
             dead neighbour. Percent suspect; outside the interval"
        );
        table::heading(&title, "Rule", honest.iter().map(name));
        for (rule_name, rule) in RULES {
            let cell = |&outbreak: &Outbreak| {
                let neighbours = u32::from(outbreak.stores * outbreak.matches <= 2);
                let is_dead =
                    |seat, rng: &mut SmallRng| seat < neighbours || rng.random_bool(silence);
                let all = play(rule, outbreak, (silence, tolerance), &is_dead);
                let suspect = table::share(all.iter().map(|it| !it.is_verified));
                format!("{suspect}; {}", table::share(all.iter().map(|it| !it.is_in_interval)))
            };
            table::row(rule_name, honest.iter().map(cell));
        }
    }
}

/// The matches have random seats, which nobody knows beforehand.
fn stores(
    Outbreak { stores, hosts, matches }: Outbreak,
    is_unheard: impl Fn(u32, &mut SmallRng) -> bool,
    rng: &mut SmallRng,
) -> Vec<StoreMatches> {
    let store = |_| {
        let (mut left, mut heard, mut matched) = (matches, 0, 0);
        for seat in 0..hosts {
            let is_match = u32::from(rng.random_range(0..hosts - seat) < left);
            left -= is_match;
            if !is_unheard(seat, rng) {
                (heard, matched) = (heard + 1, matched + is_match);
            }
        }
        StoreMatches {
            hosts: HostCounts { heard, unheard: hosts - heard, ..HostCounts::default() },
            matched,
        }
    };
    (0..stores).map(store).collect()
}

fn outcome(
    rule: Rule,
    agents: u32,
    (silence, tolerance): (f64, f64),
    stores: &[StoreMatches],
    outbreak: Outbreak,
) -> Outcome {
    let unheard = (f64::from(agents) * silence) as u32;
    let fleet = HostCounts { heard: agents - unheard, unheard, ..HostCounts::default() };
    let short = stores.iter().filter(|it| it.hosts.heard == 0 || it.hosts.is_short_for(fleet));
    let (missed, matched) =
        (rule(stores, silence, tolerance), stores.iter().map(|it| it.matched).sum());
    let coverage = Coverage {
        fleet,
        scope: fleet,
        matched,
        in_unheard_stores: short.map(|it| it.hosts.unheard).sum(),
        probably_hidden: missed.hidden,
        possibly_missed: missed.at_most,
        ..Coverage::default()
    };
    let tolerance = Tolerance {
        unheard_ppm: (tolerance * 1e6) as u32,
        silent_ppm: 1_000_000,
        absent_ppm: 600_000,
    };
    let tally = Sample {
        coverage,
        tolerance,
        witnessed: matched,
        withheld: 0,
        not_awaited: 0,
        missing_matches: 0,
        reads_indicators: false,
    }
    .tally();
    let truth = outbreak.stores * outbreak.matches;
    Outcome {
        is_verified: tally.alarm.is_none(),
        share: tally.count as f64 / f64::from(truth),
        is_in_interval: tally.interval[1] >= truth.into(),
    }
}

/// The shipped estimate, in a fleet of which this share is unheard.
fn by_store(stores: &[StoreMatches], silence: f64) -> Missed {
    let unheard = (silence * 1e6).round() as u32;
    Missed::estimate(
        stores,
        HostCounts { heard: 1_000_000 - unheard, unheard, ..HostCounts::default() },
    )
}

fn rate(store: &StoreMatches) -> f64 {
    f64::from(store.matched) / f64::from(store.hosts.heard.max(1))
}

/// Counts as hidden only the likely matches that the fleet's silence does not explain.
fn excess(stores: &[StoreMatches], silence: f64, is_untested: bool) -> Missed {
    let missed = by_store(stores, silence);
    let beyond =
        |it: &StoreMatches| f64::from(it.hosts.unheard) - silence * it.hosts.running() as f64;
    let excess: f64 = stores.iter().map(|it| beyond(it) * rate(it)).sum();
    let hidden = if is_untested || missed.hidden > 0 { excess.round() as u32 } else { 0 };
    Missed { hidden, ..missed }
}

/// Tests each store against the tolerance. Then pools them, from the greatest share of matches down,
/// and takes the pool whose silence is least likely.
fn two_tests(stores: &[StoreMatches], silence: f64, tolerance: f64) -> Missed {
    const FALSE_ALARMS: f64 = 1e-4;
    let chance = |it: HostCounts| {
        chance_of_at_least(it.unheard.into(), it.running(), silence.max(tolerance))
    };
    let likely = |it: &StoreMatches| f64::from(it.hosts.unheard) * rate(it);
    let mut stores = Vec::from_iter(stores.iter().filter(|it| it.matched > 0));
    let alone: f64 =
        stores.iter().filter(|it| chance(it.hosts) < FALSE_ALARMS).map(|it| likely(it)).sum();

    let density = |it: &StoreMatches| f64::from(it.matched) / it.hosts.running() as f64;
    stores.sort_by(|a, b| density(b).total_cmp(&density(a)));
    let (mut pool, mut matches, mut least, mut pooled) =
        (HostCounts::default(), 0.0, FALSE_ALARMS, 0.0);
    for store in stores {
        pool += store.hosts;
        matches += likely(store);
        if chance(pool) < least {
            (least, pooled) = (chance(pool), matches);
        }
    }
    Missed { hidden: alone.max(pooled).round() as u32, at_most: 0 }
}
