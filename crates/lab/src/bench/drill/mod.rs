//! `drill`: strikes a fleet under load with one fault after another, and reports what each kind cost
//! the questions that were open then, and those that followed.

mod blow;
mod table;

use std::{
    collections::HashSet,
    path::PathBuf,
    process::ExitCode,
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::{ValueEnum, value_parser};
use rand::RngExt;
use serde_json::Value;

use self::{
    blow::{Blow, Kind},
    table::{Round, Table},
};
use super::{
    changes,
    fault_plan::FaultPlan,
    judge,
    load::{Askers, Load},
    truth::History,
};
use crate::{
    Lab, Options, Plan, Seed, absence,
    larkspur::{Catalogue, Fleet, Mix},
};

/// The load runs for this long before a fault, and up to a second more.
const LEAD_IN: Duration = Duration::from_secs(4);
const BETWEEN_ROUNDS: &str = "false";
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(clap::Args)]
pub struct Settings {
    /// [default: all. `none` is always run, as the others are compared with it]
    #[arg(value_name = "KIND")]
    kinds: Vec<Kind>,
    /// How many faults of each kind
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    faults: u32,
    /// Questions a minute, at random times. No two are the same
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u32).range(30..=6000))]
    rate: u32,
    /// Keep the fleet's files here [default: a temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Use the fleet that is already running in --dir
    #[arg(long, requires = "dir")]
    attach: bool,
    #[command(flatten)]
    fleet: Options,
}

struct Drill<'a> {
    lab: &'a Lab,
    plan: &'a Plan,
    fleet: &'a Fleet,
    catalogue: Catalogue,
    askers: Askers,
    rate: u32,
    /// The number of the next question's variant.
    variant: u32,
}

/// Fails only if an answer is wrong or is saved twice. A miss or a long wait is a figure to report.
pub fn run(settings: &Settings) -> Result<ExitCode> {
    let scratch = tempfile::Builder::new().prefix("tallyproof-drill-").tempdir()?;
    let dir = settings.dir.as_deref().unwrap_or(scratch.path());
    let lab = &super::open_lab(dir, settings.attach, &settings.fleet)?;
    let plan = &lab.plan()?;
    ensure!(!plan.has_inventory, "the drill's questions fit only generated hosts: use --agents");
    let fleet = &plan.fleet();
    let seed = if settings.attach { Seed::fresh() } else { plan.seed };
    let mut drill = Drill {
        lab,
        plan,
        fleet,
        catalogue: Catalogue::new(fleet, plan.seed),
        askers: Askers::connect(lab, true, false)?,
        rate: settings.rate,
        variant: seed.rng("variants", 0).random_range(0..1 << 30),
    };

    let is_chosen = |kind: &Kind| {
        *kind == Kind::None || settings.kinds.is_empty() || settings.kinds.contains(kind)
    };
    let kinds = Kind::value_variants().iter().copied().filter(is_chosen);
    // The kinds take turns, so that a drift in the machine's speed falls on all alike.
    let rounds = (0..settings.faults as usize).flat_map(|turn| {
        kinds.clone().filter(move |kind| turn % kind.faults_a_round(plan.queriers) == 0)
    });
    let mut table = Table::default();
    let played = rounds.enumerate().try_for_each(|(number, kind)| {
        let round = drill.play(kind, Seed(seed.rng("round", number).random()))?;
        eprintln!("{round}");
        table.add(round);
        anyhow::Ok(())
    });
    println!(
        "{} agents, {} questions a minute, seed {}\n\n{table}",
        plan.agents, drill.rate, seed.0
    );
    played.map(|()| if table.is_right() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Drill<'_> {
    fn play(&mut self, kind: Kind, seed: Seed) -> Result<Round> {
        let Self { lab, plan, fleet, .. } = *self;
        self.await_calm()?;
        let mut rng = seed.rng("blow", 0);
        let lead_in = LEAD_IN + Duration::from_secs(1).mul_f64(rng.random());
        let load = Load::steady(self.rate.into(), lead_in + kind.longest() + kind.aftermath());
        let (count, span) = load.size()?;
        let mut schedule = load.schedule(self.catalogue.draw(Mix::Larkspur, count), span, seed);
        for due in &mut schedule {
            due.probe.condition = due.probe.condition.clone().variant(self.variant);
            self.variant += 1;
        }
        let changes = changes::plan(fleet, plan.own_agents(), &schedule, seed);

        let (start, start_unix_ms, end) = (Instant::now(), absence::unix_ms(), OnceLock::new());
        let goes_on = |at: Duration| end.get().is_none_or(|end| at < *end);
        let (asked, steps, struck) = thread::scope(|scope| {
            let struck = scope.spawn(|| {
                thread::sleep(lead_in);
                let struck = Blow::aim(kind, lab, &mut rng).and_then(|blow| {
                    let began = start.elapsed();
                    blow.strike(lab).map(|()| (blow, began..start.elapsed()))
                });
                end.get_or_init(|| start.elapsed() + kind.aftermath());
                struck
            });
            let changes = changes.into_iter().take_while(|_| goes_on(start.elapsed()));
            let steps = scope.spawn(|| changes::apply(lab, fleet, changes, start));
            let schedule = schedule.into_iter().take_while(|due| goes_on(due.at));
            (self.askers.ask_all(schedule, start, Duration::ZERO), steps.join(), struck.join())
        });
        changes::undo(lab)?;
        let (blow, during) = struck.expect("striking does not panic")?;
        blow.undo(lab)?;

        let unharmed = FaultPlan::none(lab)?;
        let history = History {
            fleet,
            steps: steps.expect("changing facts does not panic")?,
            absences: plan.absences(),
            start_unix_ms,
            offline_stores: &unharmed.offline_stores,
            injection: during.clone(),
        };
        let saved_twice = self.count_repeats()?;
        let mut outcomes = judge::judge_all(lab, &history, &unharmed, asked)?;
        let during_s = during.start.as_secs_f64()..during.end.as_secs_f64();
        outcomes.retain(|it| it.at_s + it.wait_s >= during_s.start || it.wrong.is_some());
        Ok(Round {
            faults: kind.faults_a_round(plan.queriers),
            blow,
            during_s,
            outcomes,
            saved_twice,
        })
    }

    /// Waits until an answer is verified and hears every store, so that no fault pays for the last.
    fn await_calm(&self) -> Result<()> {
        let (client, deadline) = (self.lab.client()?, Instant::now() + RECOVERY_TIMEOUT);
        while Instant::now() < deadline {
            let answer: Value =
                client.ask(BETWEEN_ROUNDS).and_then(|it| it.json()).unwrap_or_default();
            let is_empty = |list| answer[list].as_array().is_some_and(Vec::is_empty);
            if answer["status"] == "verified"
                && is_empty("unheard_stores")
                && is_empty("named_relays")
            {
                return Ok(());
            }
            thread::sleep(Duration::from_millis(500));
        }
        eprintln!("warning: the fleet is not whole, though no fault is in force");
        Ok(())
    }

    /// How many of the answers that were saved in this round repeat a question.
    fn count_repeats(&self) -> Result<usize> {
        let (client, mut seen, mut repeats) = (self.lab.client()?, HashSet::new(), 0);
        let mut before = Some(String::new());
        while let Some(from) = before {
            let page: Value =
                client.get(&format!("/v1/queries?limit=50{from}"))?.success()?.json()?;
            for answer in page["answers"].as_array().into_iter().flatten() {
                if answer["where"] == BETWEEN_ROUNDS {
                    return Ok(repeats);
                }
                repeats += usize::from(!seen.insert(answer["where"].to_string()));
            }
            before = page["next"].as_u64().map(|next| format!("&before={next}"));
        }
        Ok(repeats)
    }
}
