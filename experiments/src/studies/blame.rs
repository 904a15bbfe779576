//! How soon the shipped rule names droppers that other paths cover for, and whom it suspects wrongly.

use std::collections::BTreeSet;

use rand::{rngs::StdRng, seq::IndexedRandom};
use rayon::prelude::*;
use tallyproof_protocol::{Droppers, Time};
use tallyproof_registry::RelayId;

use crate::{
    layouts::Layout,
    network::{Conduct, Network, Siege},
    table::{heading, row},
    trial::{Bench, Case, Trial},
};

const QUESTIONS: usize = 100;

/// When several analysts ask at once, an answer draws on the queries that began this far before it.
const LAG: usize = 3;

const COLUMNS: [&str; 4] = [
    "Droppers over 1/80 of the fleet, named within 10",
    "In the lowest layer, within 100",
    "Honest relays ever named in 100",
    "… in the last answer",
];

type Gang = fn(&Network, &mut StdRng) -> Vec<RelayId>;

const GANGS: [(&str, Conduct, Gang); 4] = [
    ("nobody lies", Conduct::Honest, |_, _| Vec::new()),
    ("one in each layer drops", Conduct::Drop, |it, rng| from_each_layer(it, usize::MAX, rng)),
    ("a sixteenth drop", Conduct::Drop, |it, rng| from_each_layer(it, 16, rng)),
    ("a tenth frame", Conduct::Frame, Network::any_tenth),
];

/// One gang, for the length of its questions.
struct Series<'a> {
    siege: Siege<'a>,
    droppers: Droppers,
    /// The answer that first named each relay, from 1.
    named_in: Vec<Option<usize>>,
    rng: StdRng,
}

pub fn run(bench: &Bench, layout: Layout) {
    let all = bench.agents;
    let network = Network::new(layout, all, 3, &mut bench.rng(0));
    let mixes = [
        ("counts from none to all", &[0, all / 10, 5, all / 100, 40, all / 2, 100, all, 400][..]),
        ("rare questions", &[0, 40]),
        ("common questions", &[all / 10, all]),
    ];
    let trials: Vec<_> = (0..QUESTIONS as u32).into_par_iter().map(|n| bench.trial(n)).collect();

    let series = bench.trials.div_ceil(4);
    let title = format!("Blame in the {}: {series} series of {QUESTIONS} questions", layout.name());
    heading(&title, "", COLUMNS);
    for (who, conduct, gang) in GANGS {
        for (mix, counts) in mixes {
            let play = |number| {
                let mut rng = bench.rng(bench.trials + number);
                let siege = network.besieged(&gang(&network, &mut rng), conduct, &mut rng);
                let named_in = vec![None; siege.conduct.len()];
                Series { siege, droppers: Droppers::default(), named_in, rng }.play(&trials, counts)
            };
            let played: Vec<_> = (0..series).into_par_iter().map(play).collect();
            row(&format!("{who}, {mix}"), figures(&played, &network, all));
        }
    }
}

impl Series<'_> {
    fn play(mut self, trials: &[Trial], counts: &[u32]) -> Self {
        let (network, now) = (self.siege.network, Time::default());
        for ((question, trial), &matches) in (1..).zip(trials).zip(counts.iter().cycle()) {
            let collected = self.siege.ask(trial, &Case::honest(matches), &mut self.rng);
            for note in self.droppers.notes(&collected.hearing(network)) {
                self.droppers.apply(now, &note, &network.registry);
            }
            for relay in self.droppers.named(now) {
                self.named_in[relay.index()].get_or_insert(question + LAG);
            }
        }
        self
    }

    fn is_named_within(&self, questions: usize, relay: RelayId) -> bool {
        self.named_in[relay.index()].is_some_and(|question| question <= questions)
    }

    fn count_honest(&self, relays: impl IntoIterator<Item = RelayId>) -> usize {
        relays.into_iter().filter(|it| self.siege.conduct[it.index()] == Conduct::Honest).count()
    }
}

fn figures(played: &[Series], network: &Network, agents: u32) -> [String; 4] {
    let relays = network.layers.concat();
    let is_large = |relay: &RelayId| network.agents_below[relay.index()] * 80 >= agents;
    let named = |questions, relays: &[RelayId]| {
        let (mut named, mut all) = (0, 0);
        for series in played {
            for &relay in relays.iter().filter(|&&it| series.siege.is_masked_dropper(it)) {
                (named, all) =
                    (named + u32::from(series.is_named_within(questions, relay)), all + 1);
            }
        }
        if all == 0 { String::new() } else { format!("{named}/{all}") }
    };
    let mean = |named: &dyn Fn(&Series) -> BTreeSet<RelayId>| {
        let total: usize = played.iter().map(|series| series.count_honest(named(series))).sum();
        format!("{:.2}", total as f64 / played.len() as f64)
    };
    [
        named(10, &relays.iter().copied().filter(is_large).collect::<Vec<_>>()),
        named(QUESTIONS, &network.layers[network.layers.len() - 1]),
        mean(&|it| relays.iter().copied().filter(|&r| it.is_named_within(QUESTIONS, r)).collect()),
        mean(&|it| it.droppers.named(Time::default())),
    ]
}

fn from_each_layer(network: &Network, one_in: usize, rng: &mut StdRng) -> Vec<RelayId> {
    let some = |layer: &Vec<RelayId>| {
        layer.sample(rng, layer.len().div_ceil(one_in)).copied().collect::<Vec<_>>()
    };
    let mut gang: Vec<_> = network.layers.iter().flat_map(some).collect();
    gang.retain(|relay| network.agents_below[relay.index()] > 0);
    gang
}
