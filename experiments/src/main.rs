//! The designs that lost, measured beside the ones that we ship. No part of the shipped program.

mod attack;
mod layouts;
mod plot;
mod sketches;
mod studies;
mod table;
mod trial;

use std::path::PathBuf;

use anyhow::Context;
use clap::Parser;

use crate::trial::Bench;

/// Prints the tables of journal/sketches.md and journal/paths.md, and draws their plots.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 400_000, value_parser = clap::value_parser!(u32).range(10_000..))]
    agents: u32,
    /// How many queries each figure rests on.
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..))]
    trials: u32,
    /// The same seed gives the same figures.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where the plots go.
    #[arg(long, default_value = "journal/plots")]
    out: PathBuf,
}

fn main() -> anyhow::Result<()> {
    let Arguments { agents, trials, seed, out } = Arguments::parse();
    std::fs::create_dir_all(&out).with_context(|| format!("cannot create {}", out.display()))?;
    println!("{agents} agents, {trials} trials for each figure, seed {seed}");
    let bench = Bench::new(agents, trials, seed);
    studies::accuracy::run(&bench, &out)?;
    studies::detection::run(&bench, &out)?;
    studies::promises::run(&bench);
    studies::learning::run(&bench);
    studies::paths::run(&bench, &out)
}
