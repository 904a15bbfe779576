//! `churn`: hosts enrol and leave at a steady rate while questions continue.
//!
//! New hosts really enrol, and run the shipped agent on lossy links. Leaving hosts are revoked and
//! keep running. Most questions name the latest hosts of both kinds, so that a single host that is
//! wrongly missed or counted shows up. It would not in an estimate.

pub mod mass_enrolment;
mod new_agents;

use std::{
    collections::BTreeSet,
    process::ExitCode,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use tallyproof_api::client::Client;
use tallyproof_sketch::{Answer, Status};

use self::new_agents::NewAgents;
use crate::{Lab, Options, larkspur};

/// How many of the latest to join, and of the latest to leave, a question names.
const NAMED: usize = 12;
/// The time from a host getting its credentials until it must be counted. The queriers' grace
/// period for a new registry version takes 3 s of it.
const JOINING: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Settings {
    /// Changes a minute. Half are hosts that enrol, and half are hosts that are revoked
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(2..=20_000))]
    changes: u32,
    /// Questions a minute
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..=6000))]
    rate: u32,
    #[arg(long, value_name = "S", default_value_t = 120)]
    duration_s: u32,
    #[command(flatten)]
    fleet: Options,
}

/// What the fleet has confirmed so far, oldest first.
#[derive(Default)]
struct Record {
    joined: Vec<(String, Instant)>,
    left: Vec<String>,
    enrolment_waits: Vec<Duration>,
    revocation_waits: Vec<Duration>,
    answer_waits: Vec<Duration>,
    failures: Vec<String>,
}

/// Fails if any change fails, any answer is missed or wrong, or any relay is named.
pub fn run(settings: &Settings) -> Result<ExitCode> {
    let dir = tempfile::Builder::new().prefix("tallyproof-churn-").tempdir()?;
    let mut options = settings.fleet.clone();
    ensure!(options.inventory.is_none(), "churn makes its own hosts: use --agents");
    options.agents.get_or_insert(larkspur::AGENTS);
    let lab = Lab::start(&std::env::current_exe()?, dir.path(), &options)?;
    let (plan, client) = (lab.plan()?, lab.client()?);
    let clients: Vec<_> = (0..plan.queriers)
        .map(|querier| lab.client().inspect(|client| client.prefer(querier)))
        .collect::<Result<_>>()?;

    let span = Duration::from_secs(settings.duration_s.into());
    let in_span =
        |per_minute: u32| (per_minute as usize * settings.duration_s as usize).div_ceil(60);
    let mut hosts = plan.fleet().hosts;
    hosts.shuffle(&mut plan.seed.rng("churn", 0));
    let leavers = hosts.get(..in_span(settings.changes / 2)).context("too few hosts for that")?;
    let new_agents = NewAgents::start(plan.link_model)?;
    let record = Mutex::new(Record::default());
    let note = || record.lock().expect("nothing panics while holding the record");

    // Each leaver is replaced in its store, as a till would be.
    let enrol = |n: usize| {
        let (started, host) = (Instant::now(), format!("new-{n}"));
        let store = larkspur::store_name(leavers[n].store);
        new_agents.enrol(&clients[n % clients.len()], &host, &store, Vec::new())?;
        let mut record = note();
        record.joined.push((host, Instant::now()));
        record.enrolment_waits.push(started.elapsed());
        Ok(())
    };
    let revoke = |n: usize| {
        let (started, host) = (Instant::now(), leavers[n].name());
        // Ask every querier, since the revocation must be in force at all of them before answers
        // are checked for it.
        for client in clients.iter().cycle().skip(n % clients.len()).take(clients.len()) {
            client.until_done(|client| client.delete(&format!("/v1/hosts/{host}")))?;
        }
        let mut record = note();
        record.left.push(host);
        record.revocation_waits.push(started.elapsed());
        Ok(())
    };
    let ask = |n: usize| {
        let (started, expected) = (Instant::now(), (!n.is_multiple_of(4)).then(|| note().latest()));
        check_answer(&client, n % plan.queriers, expected)?;
        note().answer_waits.push(started.elapsed());
        Ok(())
    };
    let fail = |error: anyhow::Error| note().failures.push(format!("{error:#}"));

    eprintln!("Changing {} hosts over {} s", 2 * leavers.len(), settings.duration_s);
    thread::scope(|scope| {
        scope.spawn(|| evenly(leavers.len(), span, &enrol, &fail));
        scope.spawn(|| evenly(leavers.len(), span, &revoke, &fail));
        evenly(in_span(settings.rate), span, &ask, &fail);
    });
    let status: serde_json::Value = client.get("/v1/status")?.success()?.json()?;
    println!("{} hosts, registry version {}", status["registered"], status["registry_version"]);
    Ok(std::mem::take(&mut *note()).report())
}

/// Starts `count` jobs at even intervals, none of which waits for another.
fn evenly(
    count: usize,
    span: Duration,
    job: &(impl Fn(usize) -> Result<()> + Sync),
    fail: &(impl Fn(anyhow::Error) + Sync),
) {
    let start = Instant::now();
    thread::scope(|scope| {
        for n in 0..count {
            thread::sleep(span.mul_f64(n as f64 / count as f64).saturating_sub(start.elapsed()));
            scope.spawn(move || job(n).unwrap_or_else(fail));
        }
    });
}

/// The hosts that a question names, and those of them that must match.
struct Expected {
    named: Vec<String>,
    matching: BTreeSet<String>,
}

/// With nothing `expected`, it asks a question that every host matches.
fn check_answer(client: &Client, querier: usize, expected: Option<Expected>) -> Result<()> {
    let expression =
        expected.as_ref().map_or("true".into(), |it| format!("host in {:?}", it.named));
    let answer: Answer = client.ask_at(querier, &expression, None)?.success()?.json()?;
    let Answer { status, saved, count, registered, named_relays, reason, .. } = &answer;
    ensure!(*status == Status::Verified && *saved, "{status:?}, saved: {saved}, {reason:?}");
    ensure!(named_relays.is_empty(), "honest relays are named: {named_relays:?}");
    match expected {
        Some(Expected { matching, .. }) => {
            let listed: BTreeSet<_> = answer.hosts.iter().cloned().collect();
            let (missed, extra) = (&matching - &listed, &listed - &matching);
            ensure!(listed == matching, "missed {missed:?}, and counted the revoked {extra:?}");
        }
        None => {
            let off = count.unwrap_or(0).abs_diff(*registered);
            ensure!(off * 100 <= registered * 15, "counted {count:?} of {registered}");
        }
    }
    Ok(())
}

impl Record {
    fn latest(&self) -> Expected {
        let joined = self.joined.iter().rev().filter(|(_, at)| at.elapsed() >= JOINING);
        let matching: BTreeSet<_> = joined.take(NAMED).map(|(host, _)| host.clone()).collect();
        let named = matching.iter().chain(self.left.iter().rev().take(NAMED)).cloned().collect();
        Expected { named, matching }
    }

    fn report(self) -> ExitCode {
        print_waits("enrolled", self.enrolment_waits);
        print_waits("revoked", self.revocation_waits);
        print_waits("answered rightly", self.answer_waits);
        report_failures(&self.failures)
    }
}

fn print_waits(what: &str, mut waits: Vec<Duration>) {
    waits.sort_unstable();
    let at = |index: usize| waits.get(index).map_or(f64::NAN, Duration::as_secs_f64);
    let (median, worst) = (at(waits.len() / 2), at(waits.len().saturating_sub(1)));
    println!("{} {what}: median {median:.2} s, worst {worst:.2} s", waits.len());
}

fn report_failures(failures: &[String]) -> ExitCode {
    println!("{} failures", failures.len());
    failures.iter().take(20).for_each(|failure| println!("  {failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
