//! `attack`: puts a fleet through every kind of lying relay, and holds the answers to the targets.

mod figure;
mod observation;
mod rig;
mod trials;

use std::{
    num::NonZero,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::{ValueEnum, value_parser};

use self::{
    figure::Figures,
    rig::{Rig, Running, Simulated},
    trials::{Range, Trial},
};
use crate::{
    LinkModel, ProfileOptions, Seed,
    hostile::Mode,
    larkspur,
    options::{SiteOptions, share},
    simulator::{FleetSpec, World},
};

/// Times a day, for each host.
const CHURN: f64 = 1.0;

#[derive(clap::Args)]
pub struct Settings {
    /// Which trials to run [default: all but the last three, which take hours]
    #[arg(value_name = "TRIAL")]
    trials: Vec<Trial>,
    /// The targets are set for the default
    #[arg(long, value_name = "N", default_value_t = larkspur::AGENTS as u32, value_parser = value_parser!(u32).range(1000..=16_000_000))]
    agents: u32,
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u8).range(1..=6))]
    paths: u8,
    #[command(flatten)]
    profile: ProfileOptions,
    #[command(flatten)]
    sites: SiteOptions,
    /// Lose datagrams in outages of this length, instead of one by one
    #[arg(long, value_name = "MS", default_value_t = 0)]
    burst_ms: u32,
    /// The share of hosts that may be unheard [default: that of a new fleet]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    tolerance: Option<f64>,
    /// For each figure
    #[arg(long, value_name = "N", default_value = "100")]
    questions: NonZero<usize>,
    /// Questions a minute, in the trials that have no rate of their own
    #[arg(long, value_name = "N", default_value = "200")]
    rate: NonZero<u32>,
    /// How long `honest-hour` lasts
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = value_parser!(u32).range(1..=1440))]
    minutes: u32,
    /// The modes of `grid` and `lone-relay` [default: all]
    #[arg(long, value_name = "MODE,...", value_delimiter = ',')]
    modes: Vec<Mode>,
    /// In `grid`, ask this many of each question at once. That is quicker, and tries fewer outbreaks
    #[arg(long, value_name = "N", default_value = "1")]
    batch: NonZero<usize>,
    /// Describe each answer of `grid` that is neither suspect nor within 15%, and each small count
    /// that is not exact
    #[arg(long)]
    verbose: bool,
    /// [default: a fresh one]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Use the simulator, instead of starting real processes
    #[arg(long, conflicts_with = "SiteOptions")]
    simulated: bool,
    /// Share the questions among this many simulated fleets, with seeds from S up
    #[arg(long, value_name = "N", default_value = "1", requires = "simulated")]
    fleets: NonZero<usize>,
    /// For the simulator, in all [default: one for each core]
    #[arg(long, value_name = "N", requires = "simulated")]
    threads: Option<NonZero<usize>>,
}

/// Fails if any target is missed.
pub fn run(settings: &Settings) -> Result<ExitCode> {
    tallyproof_daemon::logging::init(false);
    let seed = settings.seed.map_or_else(Seed::fresh, Seed);
    settings.link_model(seed).check()?;
    let kind = if settings.simulated { "simulated" } else { "running" };
    println!("{} agents, {kind}, --paths {}, --seed {}", settings.agents, settings.paths, seed.0);
    let trials = match settings.trials.is_empty() {
        true => Trial::value_variants().iter().copied().filter(|it| !it.is_long()).collect(),
        false => settings.trials.clone(),
    };
    let mut running = (!settings.simulated).then(|| Running::start(settings, seed)).transpose()?;
    let mut all_met = true;
    for trial in trials {
        let started = Instant::now();
        let figures = match &mut running {
            Some(rig) => settings.run_on(rig, trial, seed)?,
            None => settings.simulate(trial, seed)?,
        };
        let name = trial.to_possible_value().expect("no trial is hidden");
        println!("\n{} ({} s)\n\n{figures}", name.get_name(), started.elapsed().as_secs());
        all_met &= figures.are_met();
    }
    Ok(if all_met { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Settings {
    /// The time from one question to the next.
    fn gap(&self) -> Duration {
        Duration::from_secs(60) / self.rate.get()
    }

    fn link_model(&self, seed: Seed) -> LinkModel {
        let uneven = self.profile.resolve(seed).unwrap_or_default();
        LinkModel { burst_ms: self.burst_ms, uneven, ..LinkModel::LARKSPUR }
    }

    fn run_on(&self, rig: &mut dyn Rig, trial: Trial, seed: Seed) -> Result<Figures> {
        Range::new(rig, self, seed).run(trial)
    }

    fn simulate(&self, trial: Trial, first: Seed) -> Result<Figures> {
        let threads = self.threads.map_or_else(thread::available_parallelism, Ok)?.get();
        let one = |number: usize| {
            let seed = Seed(first.0.wrapping_add(number as u64));
            let link_model = self.link_model(seed);
            let plan =
                FleetSpec::larkspur(self.agents as usize, None, self.paths, link_model, seed);
            let plan = FleetSpec { churn: CHURN, ..plan }.with_options(&self.profile);
            World::run(&plan, threads.div_ceil(self.fleets.get()), |world| {
                self.run_on(&mut Simulated::new(world), trial, seed)
            })
        };
        thread::scope(|scope| {
            let fleets: Vec<_> =
                (0..self.fleets.get()).map(|it| scope.spawn(move || one(it))).collect();
            let mut all = Figures::default();
            for fleet in fleets {
                all.merge(fleet.join().expect("a trial does not panic")?);
            }
            Ok(all)
        })
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        settings: Settings,
    }

    fn attack(arguments: &str) -> ExitCode {
        let line = format!("attack --simulated --threads 2 --seed 1 {arguments}");
        run(&Command::parse_from(line.split(' ')).settings).unwrap()
    }

    #[test]
    fn a_small_simulated_fleet_flags_hiding_and_names_its_liars() {
        let arguments = "--agents 5000 --questions 4 all-modes subtree dark-stores";
        assert_eq!(attack(&format!("--no-direct-path {arguments}")), ExitCode::SUCCESS);
        assert_eq!(attack(arguments), ExitCode::SUCCESS);
    }

    #[test]
    fn no_mode_takes_matches_away_without_a_trace() {
        assert_eq!(attack("--agents 2000 --questions 4 --no-direct-path grid"), ExitCode::SUCCESS);
        assert_eq!(attack("--agents 2000 --questions 4 grid"), ExitCode::SUCCESS);
    }
}
