//! `check`: runs a fleet under load and a seeded schedule of faults, records all that clients send
//! and receive, and then checks that history against each promise.

mod clients;
mod disk;
mod evidence_check;
mod history;
mod injector;
mod report;
mod rules;
mod schedule;
mod victims;
mod workload;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tallyproof_registry::AgentId;

use self::{
    clients::Clients,
    history::{Event, Recorder},
    injector::FaultInjector,
    report::Report,
    rules::Record,
    workload::Workload,
};
use crate::{Lab, Options, Seed, clock, larkspur::Fleet};

const HISTORY_FILE: &str = "history.jsonl";

#[derive(clap::Args)]
pub struct Settings {
    /// Inject at least this many faults
    #[arg(long, value_name = "N", default_value_t = 200)]
    faults: usize,
    /// Analysts arriving a minute, at random times. Four in ten ask twice under one idempotency key
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..=60_000))]
    rate: u32,
    /// Keep up the load for at least this long
    #[arg(long, value_name = "S", default_value_t = 0)]
    duration_s: u64,
    /// Keep the fleet's files and history.jsonl here [default: a temporary directory, which is kept
    /// if a promise is broken]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Only load and record the fleet that is already running in --dir. Make the faults by other
    /// means, append them to the history, and then use --history
    #[arg(long, requires = "dir", requires = "duration_s", conflicts_with = "faults")]
    attach: bool,
    /// Run nothing, and check this history
    #[arg(long, value_name = "FILE", exclusive = true)]
    history: Option<PathBuf>,
    #[command(flatten)]
    fleet: Options,
}

/// Fails if a promise is broken.
pub fn run(settings: &Settings) -> Result<ExitCode> {
    let mut scratch = tempfile::Builder::new().prefix("tallyproof-check-").tempdir()?;
    let dir = settings.dir.clone().unwrap_or_else(|| scratch.path().into());
    let path = settings.history.clone().unwrap_or_else(|| dir.join(HISTORY_FILE));
    if settings.history.is_none() {
        settings.record(&dir, &path)?;
    }
    let record = Record::new(history::load(&path)?)?;
    let report = Report::new(&record);
    print!("{report}");
    if report.is_clean() {
        return Ok(ExitCode::SUCCESS);
    }
    scratch.disable_cleanup(path.starts_with(scratch.path()));
    println!("The history is in {}", path.display());
    Ok(ExitCode::FAILURE)
}

impl Settings {
    fn record(&self, dir: &Path, path: &Path) -> Result<()> {
        let lab = if self.attach { Lab::attach(dir)? } else { self.start(dir)? };
        let plan = lab.plan()?;
        ensure!(
            !plan.has_inventory,
            "the check's questions fit only generated hosts: use --agents"
        );
        ensure!(matches!(plan.queriers, 3 | 5), "the check's faults are made for 3 or 5 queriers");
        let (recorder, fleet) = (Recorder::create(path)?, plan.fleet());
        let queriers = lab.manifest()?.queriers.into_iter().map(|querier| querier.name).collect();
        let (agents, relays, Seed(seed)) = (plan.agents, plan.relays, plan.seed);
        recorder.record(Event::Begin { queriers, agents, relays, seed });

        let is_present = |&(id, _): &(u32, _)| !plan.link_model.uneven.is_absent(AgentId(id));
        let fleet =
            Fleet { hosts: (0..).zip(fleet.hosts).filter(is_present).map(|it| it.1).collect() };
        let clients = Clients::connect(&lab, &recorder, &fleet)?;
        let workload = Workload::new(&clients, &fleet, plan.seed);
        let mut injector = FaultInjector::new(&lab, &recorder, plan.seed)?;
        let faults = if self.attach { 0 } else { self.faults };
        let mut episodes =
            schedule::draw(plan.seed, faults, plan.queriers, clock::library().is_some());
        if plan.querier_links.sites.is_some() {
            episodes = schedule::with_site_faults(plan.seed, episodes);
        }
        if !self.attach {
            injector.keep_old_disks()?;
        }
        let until = Instant::now() + Duration::from_secs(self.duration_s);
        workload.during(self.rate.into(), (!self.attach).then_some(&lab), || {
            injector.play_all(&episodes)?;
            thread::sleep(until.saturating_duration_since(Instant::now()));
            Ok(())
        })?;
        injector.await_recovery()?;
        eprintln!("Reading everything back from every querier");
        recorder.record(Event::Calm { at_ms: recorder.now_ms() });
        workload.sweep();
        Ok(())
    }

    fn start(&self, dir: &Path) -> Result<Lab> {
        if clock::library().is_none() {
            eprintln!("warning: no clock will jump, because libfaketime is not installed");
        }
        (1..=self.fleet.queriers.unwrap_or(5))
            .try_for_each(|querier| clock::set(dir, &format!("q{querier}"), 0))?;
        let mut options = self.fleet.clone();
        options.duplicate.get_or_insert(0.05);
        Lab::start(&std::env::current_exe()?, dir, &options)
    }
}
