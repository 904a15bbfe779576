//! The shipped sketch in the shipped layout, at 20% loss, with new hostile relays in each trial.

use rand::{rngs::StdRng, seq::IndexedRandom};
use rayon::prelude::*;
use tallyproof_protocol::{Droppers, Time};
use tallyproof_registry::RelayId;

use crate::{
    layouts::Layout,
    network::{Conduct, Network},
    sketches::{Outcome, sealed},
    table::{heading, row, share},
    trial::{Bench, Case},
};

struct Scene {
    paths: u8,
    offline: f64,
    droppers: fn(&Network, &mut StdRng) -> Vec<RelayId>,
    figures: &'static [Figure],
}

/// Its name, with its target in brackets, and whether one answer counts toward it.
type Figure = (&'static str, fn(&Shot) -> bool);

#[derive(Clone, Copy)]
struct Shot {
    outcome: Outcome,
    names_just_the_droppers: bool,
}

const SCENES: [Scene; 6] = [
    Scene {
        paths: 3,
        offline: 0.0,
        droppers: |_, _| Vec::new(),
        figures: &[
            ("honest: verified and within 15% (97)", is_good),
            ("honest: exact and right (95, to 100)", |it| {
                it.outcome.exact && it.outcome.error() == 0.0
            }),
            ("honest: at most 600 witnesses (100)", |it| it.outcome.witnesses <= 600),
            ("honest: suspect (at most 1)", is_suspect),
        ],
    },
    Scene {
        paths: 3,
        offline: 0.02,
        droppers: |_, _| Vec::new(),
        figures: &[("2% offline: suspect (at most 1)", is_suspect)],
    },
    Scene {
        paths: 3,
        offline: 0.0,
        droppers: Network::any_tenth,
        figures: &[("a tenth of the relays hostile: verified and within 15% (95)", is_good)],
    },
    Scene {
        paths: 3,
        offline: 0.0,
        droppers: |network, rng| network.gang_owning(0.2, network.layers.len() - 1, rng),
        figures: &[("the lowest relays drop a fifth: suspect (99)", is_suspect)],
    },
    Scene {
        paths: 3,
        offline: 0.0,
        droppers: |network, rng| network.gang_owning(0.125, network.layers.len() - 2, rng),
        figures: &[("upper relays drop an eighth: suspect (95)", is_suspect)],
    },
    Scene {
        paths: 1,
        offline: 0.0,
        droppers: |network, rng| network.layers[0].sample(rng, 1).copied().collect(),
        figures: &[
            ("one path, one top relay drops: suspect (95)", is_suspect),
            ("… and it alone is named (95)", |it| it.names_just_the_droppers),
        ],
    },
];

pub fn run(bench: &Bench) {
    let all = bench.agents;
    let counts = [0, 1, 40, 100, 400, 4_000, all / 10, all / 2, all];
    let networks =
        SCENES.map(|scene| Network::new(Layout::FlatMesh, all, scene.paths, &mut bench.rng(0)));
    let play = |number| {
        let (trial, mut rng) = (bench.trial(number), bench.rng(bench.trials + number));
        let scene = |(scene, network): (&Scene, &Network)| {
            let gang = (scene.droppers)(network, &mut rng);
            let siege = network.besieged(&gang, Conduct::Drop, &mut rng);
            counts.map(|matches| {
                let case = Case { offline: scene.offline, ..Case::honest(matches) };
                let collected = siege.ask(&trial, &case, &mut rng);
                let outcome = sealed::conclude(&collected.sample, &case);
                let hearing = collected.hearing(network);
                let named =
                    Droppers::default().named_in(Time::default(), &hearing, outcome.suspect);
                Shot { outcome, names_just_the_droppers: named.iter().eq(&gang) }
            })
        };
        SCENES.iter().zip(&networks).map(scene).collect::<Vec<_>>()
    };
    let trials: Vec<_> = (0..bench.trials).into_par_iter().map(play).collect();

    heading("In the shipped layout, at 20% loss (%)", "True count", counts);
    for (at, scene) in SCENES.iter().enumerate() {
        for (name, holds) in scene.figures {
            let cell = |count: usize| share(trials.iter().map(|shots| holds(&shots[at][count])));
            row(name, (0..counts.len()).map(cell));
        }
    }
}

fn is_suspect(shot: &Shot) -> bool {
    shot.outcome.suspect
}

fn is_good(shot: &Shot) -> bool {
    !shot.outcome.suspect && shot.outcome.error() <= 0.15
}
