//! The designs that lost, and the studies that compared them. No part of the shipped program.

mod agent;
mod attack;
mod delivery;
mod layouts;
mod outcomes;
mod plot;
mod round_1;
mod sketches;
mod studies;
mod table;
mod trial;

use std::path::PathBuf;

use anyhow::Context;
use clap::{Parser, ValueEnum};
// For the files that `round_1` shares with the sketch crate.
use tallyproof_sketch::{Cutoff, Rank, Verdict};

use crate::trial::Bench;

/// Prints the tables of four journal entries, and draws their plots.
#[derive(Parser)]
struct Arguments {
    /// Just this entry, instead of all.
    only: Option<Entry>,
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

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Entry {
    Sketches,
    Paths,
    CopiesOrAcks,
    Outbreaks,
}

fn main() -> anyhow::Result<()> {
    let Arguments { only, agents, trials, seed, out } = Arguments::parse();
    std::fs::create_dir_all(&out).with_context(|| format!("cannot create {}", out.display()))?;
    println!("{agents} agents, {trials} trials for each figure, seed {seed}");
    let bench = Bench::new(agents, trials, seed);
    let wanted = |entry| only.is_none_or(|only| only == entry);
    if wanted(Entry::Sketches) {
        studies::accuracy::run(&bench, &out)?;
        studies::detection::run(&bench, &out)?;
        studies::promises::run(&bench);
        studies::learning::run(&bench);
    }
    if wanted(Entry::Paths) {
        studies::paths::run(&bench, &out)?;
    }
    if wanted(Entry::CopiesOrAcks) {
        studies::delivery::run(&bench);
    }
    if wanted(Entry::Outbreaks) {
        studies::outbreaks::run(agents, trials, seed);
    }
    Ok(())
}
