//! How close each sketch comes, and with how many witnesses, when every relay is honest.

use std::path::Path;

use plotters::prelude::{IntoLogRange, SeriesLabelPosition};

use crate::{
    outcomes::Outcomes,
    plot::Plot,
    table::{heading, percent, row},
    trial::{Bench, Case},
};

pub fn run(bench: &Bench, out: &Path) -> anyhow::Result<()> {
    let all = bench.agents;
    let mut counts = vec![1, 3, 10, 20, 40, 100, 150, 200, 255, 300, 400, 600, 1_000, 4_000];
    counts.extend([all / 40, all / 10, all / 4, all / 2, all / 4 * 3, all / 40 * 39, all]);
    counts.sort_unstable();
    let results =
        super::compare(bench, &counts.iter().map(|&n| Case::honest(n)).collect::<Vec<_>>());

    let shown = [3, 40, 100, 400, 4_000, all / 10, all / 2, all];
    let table = |title, cell: fn(&Outcomes) -> String| {
        heading(title, "True count", shown);
        for (name, outcomes) in &results {
            row(name, shown.map(|n| cell(&outcomes[counts.partition_point(|&count| count < n)])));
        }
    };
    table("Answers within 15% (%)", |outcomes| percent(outcomes.within(0.15)));
    table("Most witnesses", |outcomes| outcomes.most_witnesses().to_string());

    let curve = |outcomes: &[Outcomes]| {
        counts.iter().zip(outcomes).map(|(&n, it)| (n.into(), 100.0 * it.error_at(0.95))).collect()
    };
    let plot = Plot {
        title: &format!("Error against count: {all} agents, honest relays"),
        x_label: "hosts that match",
        y_label: "error at the 95th percentile (%)",
        y_range: 0.0..20.0,
        legend: SeriesLabelPosition::UpperLeft,
        series: results.iter().map(|(name, outcomes)| (*name, curve(outcomes))).collect(),
    };
    plot.draw((1.0..f64::from(all)).log_scale(), &out.join("error-against-count.svg"))
}
