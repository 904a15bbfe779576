//! What each sketch notices when relays hide hosts.

use std::path::Path;

use plotters::prelude::SeriesLabelPosition;

use crate::{
    attack::{Attack, Owned},
    outcomes::Outcomes,
    plot::Plot,
    table::{heading, percent, row},
    trial::{Bench, Case},
};

const HIDDEN_PERCENT: [f64; 13] =
    [0.0, 2.0, 4.0, 5.0, 6.0, 8.0, 10.0, 12.5, 15.0, 17.5, 20.0, 25.0, 30.0];

pub fn run(bench: &Bench, out: &Path) -> anyhow::Result<()> {
    let hiding = |hidden| Case { attack: Attack::Subtree(hidden / 100.0), ..Case::honest(4_000) };
    let results = super::compare(bench, &HIDDEN_PERCENT.map(hiding));
    heading("Flagged (%), with 4,000 matches", "Hidden (%)", HIDDEN_PERCENT);
    for (name, outcomes) in &results {
        row(name, outcomes.iter().map(|outcomes| percent(outcomes.flagged())));
    }

    let counts = [40, 400, 4_000];
    let attack = Attack::HideMatches { owned: Owned::AnyHalf, from: 0.0 };
    heading("Flagged or within 25% (%), if half of the matches are dropped", "True count", counts);
    for (name, outcomes) in
        super::compare(bench, &counts.map(|n| Case { attack, ..Case::honest(n) }))
    {
        row(name, outcomes.iter().map(|outcomes| percent(outcomes.safe())));
    }

    let curve = |outcomes: &[Outcomes]| {
        HIDDEN_PERCENT.into_iter().zip(outcomes.iter().map(|it| 100.0 * it.flagged())).collect()
    };
    let plot = Plot {
        title: &format!("Detection against hidden share: {} agents, 4000 matches", bench.agents),
        x_label: "hosts hidden (%), of which 2% are tolerated as offline",
        y_label: "answers flagged suspect (%)",
        y_range: 0.0..101.0,
        legend: SeriesLabelPosition::LowerRight,
        series: results.iter().map(|(name, outcomes)| (*name, curve(outcomes))).collect(),
    };
    plot.draw(0.0..30.0, &out.join("detection-against-hidden-share.svg"))
}
