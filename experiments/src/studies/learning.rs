//! The same question is asked repeatedly, through relays that learn who keeps testifying. The
//! querier *recalls* some earlier matches, which must testify again. Their choice is modelled here,
//! and their silence is judged by the first release's code.

use std::collections::{BTreeSet, HashMap};

use rand::{
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rayon::prelude::*;
use tallyproof_registry::AgentId;
use tallyproof_sketch::Cutoff;

use crate::{
    agent::Agent,
    outcomes::Outcomes,
    round_1::RECALLED,
    sketches::{Outcome, sealed},
    table::{heading, percent, row, share},
    trial::{Bench, Case, Trial},
};

const ROUNDS: usize = 50;
const SERIES: u32 = 200;

/// How many earlier matches each query recalls: none, our first guess, and what the first release did.
const RECALLS: [usize; 3] = [0, 24, RECALLED];

/// The relays own half of the matches, and silence this many of every 40 once they know them.
const SILENCED_OF_40: [u32; 7] = [8, 10, 11, 12, 13, 15, 20];

struct Round {
    outcome: Outcome,
    /// Whether the answer names any silent earlier match. `None` unless over a tenth of the earlier
    /// matches under the cutoff are missing.
    names_any: Option<bool>,
}

pub fn run(bench: &Bench) {
    // Each series draws its queries from one pool, since a fresh one takes a pass over the fleet.
    let numbers = (0..bench.trials.max(ROUNDS as u32)).into_par_iter();
    let pool: Vec<_> = numbers.map(|number| bench.trial(number).abridged()).collect();
    let play = |matches, recalls, silenced| -> Vec<Round> {
        let series = |n| series(&pool, matches, recalls, silenced, &mut bench.rng(n));
        (0..SERIES).into_par_iter().flat_map(series).collect()
    };
    let columns = SILENCED_OF_40.map(|n| 2.5 * f64::from(n));

    let title = "Sealed, asked 50 times past relays that learn: flagged or within 25% (%)";
    heading(title, "Matches silenced (%)", columns);
    let mut naming = Vec::new();
    for (matches, recalls) in [40, 400, 1_000].into_iter().flat_map(|n| RECALLS.map(|r| (n, r))) {
        let played = SILENCED_OF_40.map(|silenced| play(matches, recalls, silenced));
        let safe = |all: &Vec<Round>| Outcomes(all.iter().map(|it| it.outcome).collect()).safe();
        row(
            &format!("{matches} matches, {recalls} recalled"),
            played.iter().map(safe).map(percent),
        );
        if recalls == RECALLED {
            naming
                .push((matches, played.map(|all| share(all.iter().filter_map(|it| it.names_any)))));
        }
    }

    let title = "Of the answers that lack a tenth of the earlier matches, those that name some (%)";
    heading(title, "Matches silenced (%)", columns);
    naming.iter().for_each(|(matches, cells)| row(&format!("{matches} matches"), cells));
}

fn series(
    pool: &[Trial],
    matches: u32,
    recalls: usize,
    silenced_of_40: u32,
    rng: &mut StdRng,
) -> Vec<Round> {
    let case = Case::honest(matches);
    let mut sightings = HashMap::<AgentId, u32>::new();
    let (mut earlier_matches, mut last_cutoff) = (BTreeSet::new(), Cutoff::ALL);
    let mut rounds = Vec::new();
    for trial in pool.sample(rng, ROUNDS) {
        let recallable = trial.testifying(&case).filter(|agent| last_cutoff.covers(agent.rank));
        let recallable = recallable.map(|agent| agent.id).filter(|id| earlier_matches.contains(id));
        let recalled = recallable.sample(rng, recalls);

        // Being called twice is rare, so relays assume that a host that has testified twice
        // matches.
        let hidden = |agent: &Agent| {
            agent.id.0 % 40 < silenced_of_40 && sightings.get(&agent.id) >= Some(&2)
        };
        let sample = sealed::collect(trial, &case, &recalled, hidden);
        last_cutoff = sample.cutoff;
        let sampled = || trial.testifying(&case).filter(|agent| last_cutoff.covers(agent.rank));

        let expected = || sampled().filter(|agent| earlier_matches.contains(&agent.id));
        let lacks_a_tenth = 10 * expected().filter(|it| hidden(it)).count() > expected().count();
        let names_any = sample.lines.iter().any(|line| line.recalled && line.verdict.is_none());
        let outcome = sealed::conclude(&sample, &case);
        rounds.push(Round { outcome, names_any: lacks_a_tenth.then_some(names_any) });

        let heard = sampled().filter(|agent| case.is_match(agent) && !hidden(agent));
        earlier_matches.extend(heard.map(|agent| agent.id));
        // The worst case: relays see every witness, and the querier only those under the cutoff.
        trial.testifying(&case).for_each(|agent| *sightings.entry(agent.id).or_default() += 1);
    }
    rounds
}
