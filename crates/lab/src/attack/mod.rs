//! `attack`: puts one fleet through every kind of lying relay, and holds the answers to the targets.

mod figure;
mod mesh;
mod rig;
mod trials;

use std::{num::NonZero, process::ExitCode, thread, time::Instant};

use anyhow::Result;
use clap::{ValueEnum, value_parser};

use self::{
    rig::{Rig, Running, Simulated},
    trials::{Range, Trial},
};
use crate::{
    Seed, Weather, larkspur,
    simulator::{Blueprint, World},
};

#[derive(clap::Args)]
pub struct Settings {
    /// Which trials to run [default: all]
    #[arg(value_name = "TRIAL")]
    trials: Vec<Trial>,
    /// The targets are set for the default
    #[arg(long, value_name = "N", default_value_t = larkspur::AGENTS as u32, value_parser = value_parser!(u32).range(1000..=16_000_000))]
    agents: u32,
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u8).range(1..=6))]
    paths: u8,
    /// In each trial
    #[arg(long, value_name = "N", default_value = "100")]
    questions: NonZero<usize>,
    /// How many analysts ask, each as soon as they have their last answer
    #[arg(long, value_name = "N", default_value = "3")]
    analysts: NonZero<usize>,
    /// [default: a fresh one]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Use the simulator, instead of starting real processes
    #[arg(long)]
    simulated: bool,
    /// For the simulator [default: one for each core]
    #[arg(long, value_name = "N", requires = "simulated")]
    threads: Option<NonZero<usize>>,
}

/// Fails if any target is missed.
pub fn run(settings: &Settings) -> Result<ExitCode> {
    let (seed, agents) = (settings.seed.map_or_else(Seed::fresh, Seed), settings.agents as usize);
    let kind = if settings.simulated { "simulated" } else { "running" };
    println!("{agents} agents, {kind}, --paths {}, --seed {}\n", settings.paths, seed.0);
    if settings.simulated {
        let threads = settings.threads.map_or_else(thread::available_parallelism, Ok)?.get();
        let plan = Blueprint::larkspur(agents, None, settings.paths, Weather::LARKSPUR, seed);
        World::run(&plan, threads, |world| settings.try_all(&mut Simulated::new(world), seed))
    } else {
        settings.try_all(&mut Running::start(agents, settings.paths, seed)?, seed)
    }
}

impl Settings {
    fn try_all(&self, rig: &mut dyn Rig, seed: Seed) -> Result<ExitCode> {
        println!("{}", figure::HEADING);
        let trials = if self.trials.is_empty() { Trial::value_variants() } else { &self.trials };
        let mut all_met = true;
        for &trial in trials {
            let rng = seed.rng("trial", trial as usize);
            let range = Range::new(rig, self.questions.get(), self.analysts.get(), rng);
            let name = trial.to_possible_value().expect("no trial is hidden");
            let started = Instant::now();
            for figure in range.run(trial)? {
                println!("| {} {figure}", name.get_name());
                all_met &= figure.is_met();
            }
            eprintln!("{} took {} s", name.get_name(), started.elapsed().as_secs());
        }
        Ok(if all_met { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_simulated_fleet_flags_hiding_and_names_its_liars() {
        let settings = Settings {
            trials: vec![Trial::AllModes, Trial::Subtree, Trial::DarkStores],
            agents: 5000,
            paths: 3,
            questions: NonZero::new(4).unwrap(),
            analysts: NonZero::new(2).unwrap(),
            seed: Some(1),
            simulated: true,
            threads: NonZero::new(2),
        };
        assert_eq!(run(&settings).unwrap(), ExitCode::SUCCESS);
    }
}
