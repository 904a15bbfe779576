//! Who is cut off when relays are lost, what each layout costs, and why relays cannot just add.

use std::path::Path;

use plotters::prelude::SeriesLabelPosition;
use rand::RngExt;
use rayon::prelude::*;
use tallyproof_registry::Registry;

use crate::{
    layouts::{Arrivals, Layout, agents_below, arrivals, layers},
    plot::Plot,
    table::{heading, percent, row},
    trial::Bench,
};

const LOST_PERCENT: [u32; 8] = [0, 1, 5, 10, 15, 20, 25, 33];

pub fn run(bench: &Bench, out: &Path) -> anyhow::Result<()> {
    let fleets = Layout::ALL.map(|it| (it.name(), it.lay(bench.agents, &mut bench.rng(0))));
    let results = fleets.each_ref().map(|(name, registry)| {
        (*name, LOST_PERCENT.map(|lost| lose_relays(bench, registry, lost)))
    });
    let table = |title, cell: fn(&[Arrivals]) -> String| {
        heading(title, "Relays lost (%)", LOST_PERCENT);
        for (name, by_loss) in &results {
            row(name, by_loss.iter().map(|trials| cell(trials)));
        }
    };
    table("Mean share of agents cut off (%)", |trials| percent(mean(trials, |it| 1.0 - it.union)));
    table("Trials that cut off more than the tolerated 2% (%)", |trials| {
        percent(mean(trials, |it| f64::from(it.union < 0.98)))
    });
    table("Exact sum over all paths, as a multiple of the truth", |trials| {
        format!("{:.2}", mean(trials, |it| it.sum))
    });

    let columns =
        ["Links between relays", "Most agents under a top relay", "Under one of the next layer"];
    heading("What each layout costs", "Layout", columns);
    for (name, registry) in &fleets {
        let links = registry.relays.iter().map(|relay| relay.parents.len() as u32).sum();
        row(name, [links, most_below(registry, 0), most_below(registry, 1)]);
    }

    let curve = |by_loss: &[Vec<Arrivals>]| {
        let cut_off = by_loss.iter().map(|trials| 100.0 * mean(trials, |it| 1.0 - it.union));
        LOST_PERCENT.map(f64::from).into_iter().zip(cut_off).collect()
    };
    let plot = Plot {
        title: "Agents cut off when relays are lost at random",
        x_label: "relays lost (%)",
        y_label: "agents cut off, on average (%)",
        y_range: 0.0..36.0,
        legend: SeriesLabelPosition::UpperLeft,
        series: results.iter().map(|(name, by_loss)| (*name, curve(by_loss))).collect(),
    };
    plot.draw(0.0..33.0, &out.join("cut-off-against-lost-relays.svg"))
}

fn lose_relays(bench: &Bench, registry: &Registry, lost_percent: u32) -> Vec<Arrivals> {
    let trial = |number| {
        let mut rng = bench.rng(number);
        let lost = registry.relays.iter().map(|_| rng.random_ratio(lost_percent, 100));
        arrivals(registry, &lost.collect::<Vec<_>>())
    };
    (0..bench.trials).into_par_iter().map(trial).collect()
}

fn mean(trials: &[Arrivals], value: fn(&Arrivals) -> f64) -> f64 {
    trials.iter().map(value).sum::<f64>() / trials.len() as f64
}

/// The most agents whose keys one relay of this layer must hold, and whose witnesses it may see.
fn most_below(registry: &Registry, layer: usize) -> u32 {
    let below = agents_below(registry);
    layers(registry)[layer].iter().map(|relay| below[relay.index()]).max().unwrap_or(0)
}
