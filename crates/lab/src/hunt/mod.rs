//! `hunt`: measures a stack, open hunts in an idle fleet, and a hunt that waits for hosts to return
//! while queriers are killed. It fails if any result is wrong.

mod truth;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tallyproof_api::{client::Client, figures::number, hunts::Hunt};

use self::truth::{SELECT, Truth, hosts_in};
use crate::{Fault, Lab, Options, Seed, inventory, meter::Role};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(600);
/// Two idle sweeps.
const QUIET_FOR: Duration = Duration::from_secs(28);
const OFF_PERCENT: usize = 70;

#[derive(clap::Args)]
pub struct Settings {
    /// What to measure [default: all]
    #[arg(value_name = "SCENE")]
    scenes: Vec<Scene>,
    /// How many programs each host runs
    #[arg(long, value_name = "N", default_value_t = 150)]
    names_per_host: usize,
    /// How many different ones the fleet runs
    #[arg(long, value_name = "N", default_value_t = 5000)]
    names: usize,
    /// How many other questions are asked before and during the stack
    #[arg(long, value_name = "N", default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..))]
    questions_per_minute: u32,
    #[arg(long, value_name = "N", default_value_t = 100)]
    open_hunts: usize,
    #[command(flatten)]
    options: Options,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Scene {
    /// Stack every host's programs, while other questions are asked
    Stack,
    /// With 70% of the hosts off, what open hunts cost once the rest have answered
    Idle,
    /// A hunt starts with 70% of the hosts off. They return in waves, and a querier is killed in each
    Return,
}

struct Run {
    lab: Lab,
    client: Client,
    truth: Truth,
    /// The hosts that are down for good.
    absent: BTreeSet<String>,
}

/// What the fleet has used so far.
struct Used {
    uplink_bytes: u64,
    /// Of each querier.
    cpu_s: Vec<f64>,
    memory_bytes: Vec<u64>,
    ledger_bytes: u64,
}

pub fn run(settings: &Settings) -> Result<()> {
    let Settings { scenes, names_per_host, names, options, .. } = settings;
    ensure!(*names >= 2 * names_per_host + 20, "--names must be over twice --names-per-host");
    ensure!(options.inventory.is_none(), "this makes its own inventory");
    ensure!(
        options.churn.is_none(),
        "this must know which hosts are running, so it takes no --churn"
    );
    let (dir, seed) = (tempfile::tempdir()?, options.seed.map_or_else(Seed::fresh, Seed));
    let truth = Truth::generate(options.agents.unwrap_or(20_000), (*names_per_host, *names), seed);
    let hosts = dir.path().join("hosts.jsonl");
    truth.write_inventory(&hosts)?;
    println!("{} hosts, seed {}", number(truth.hosts.len() as u64), seed.0);
    let options =
        Options { agents: None, inventory: Some(hosts), seed: Some(seed.0), ..options.clone() };
    let lab = Lab::start(&std::env::current_exe()?, &dir.path().join("lab"), &options)?;
    let absent = inventory::read(&lab.manifest()?.absent)?.into_iter().map(|it| it.host).collect();
    let run = Run { client: lab.client()?, lab, truth, absent };
    let wants = |scene| scenes.is_empty() || scenes.contains(&scene);
    if wants(Scene::Stack) {
        run.stack(Duration::from_secs(60) / settings.questions_per_minute)?;
    }
    let mut off = Vec::from_iter(0..run.truth.hosts.len());
    off.shuffle(&mut seed.rng("switched off", 0));
    off.truncate(off.len() * OFF_PERCENT / 100);
    if wants(Scene::Idle) || wants(Scene::Return) {
        run.lab.fault(Fault::SwitchOff { file: run.list(&off)? })?;
    }
    if wants(Scene::Idle) {
        run.idle(settings.open_hunts)?;
    }
    if wants(Scene::Return) {
        run.morning(&off)?;
    }
    Ok(())
}

impl Run {
    fn stack(&self, ask_every: Duration) -> Result<()> {
        // A leader's first sweeps wait longer.
        self.asking(ask_every, || thread::sleep(12 * ask_every));
        let ((), before) = self.asking(ask_every, || thread::sleep(30 * ask_every));
        let (leader, used, began) = (self.await_leader()?, self.used()?, Instant::now());
        let (running, mut reached) =
            ((self.truth.hosts.len() - self.absent.len()) as u64, Vec::new());
        let (hunt, meanwhile) = self.asking(ask_every, || {
            self.start(
                "stack",
                json!({"where": "true", "select": SELECT, "wait_for": "running_hosts"}),
            )?;
            self.watch("stack", |hunt| {
                let passed = [50, 99, 100]
                    .iter()
                    .filter(|&it| 100 * hunt.summary.counts.matched >= it * running);
                reached.resize(passed.count(), began.elapsed());
                Ok(hunt.summary.closed.is_some())
            })
        });
        let (took, now) = (began.elapsed(), self.used()?);
        let values = hunt?.values;
        println!(
            "stack: it has {} values of {} hosts, and closed in {took:.1?}",
            number(values),
            number(running)
        );
        println!("  half, 99% and all of the running hosts were shown by {reached:.1?}");
        println!("  other questions before: {before}\n  and meanwhile: {meanwhile}");
        println!(
            "  for each host, with those questions: {} bytes on uplinks, {} in the leader's memory, {} on each disk, and {:.0} µs of the leader",
            (now.uplink_bytes - used.uplink_bytes) / running,
            now.memory_bytes[leader].saturating_sub(used.memory_bytes[leader]) / running,
            now.ledger_bytes.saturating_sub(used.ledger_bytes) / running,
            1e6 * (now.cpu_s[leader] - used.cpu_s[leader]) / running as f64,
        );
        ensure!(
            self.truth.check(&self.client, "stack", |_| true)? == self.absent,
            "it left running hosts out"
        );
        println!("  every value and count is exact");
        Ok(())
    }

    fn idle(&self, hunts: usize) -> Result<()> {
        let quiet = || {
            let before = self.used()?;
            thread::sleep(QUIET_FOR);
            let (after, seconds) = (self.used()?, QUIET_FOR.as_secs_f64());
            let cpu_s = after.cpu_s.iter().sum::<f64>() - before.cpu_s.iter().sum::<f64>();
            let bytes =
                (after.uplink_bytes - before.uplink_bytes) as f64 / self.truth.hosts.len() as f64;
            anyhow::Ok(format!(
                "{:.3} cores of the queriers, {:.1} bytes a second for each host",
                cpu_s / seconds,
                bytes / seconds
            ))
        };
        println!("idle, with no hunt: {}", quiet()?);
        let (names, began) =
            (Vec::from_iter((0..hunts).map(|it| format!("idle{it}"))), Instant::now());
        for (n, name) in names.iter().enumerate() {
            self.start(name, json!({"where": format!("uptime_s % 1000 == {n}")}))?;
        }
        for name in &names {
            self.watch(name, |hunt| Ok(hunt.pending_running == 0))?;
        }
        println!("  the running hosts answered {hunts} hunts in {:.1?}", began.elapsed());
        println!("  with those open: {}", quiet()?);
        names.iter().try_for_each(|name| self.stop(name))
    }

    /// The queriers may be between two leaders, as after a kill.
    fn await_leader(&self) -> Result<usize> {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            match self.lab.leader() {
                Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(50)),
                leader => return leader,
            }
        }
    }

    fn morning(&self, off: &[usize]) -> Result<()> {
        self.start("night", json!({"where": "role == 'pos'", "select": SELECT}))?;
        let (queriers, mut shown) = (self.lab.manifest()?.queriers, BTreeSet::new());
        let mut spared = Vec::from_iter(0..queriers.len());
        for wave in off.chunks(off.len().div_ceil(queriers.len())) {
            let leader = self.await_leader()?;
            let victim = spared.remove(spared.iter().position(|&it| it == leader).unwrap_or(0));
            let (nodes, file) = (vec![queriers[victim].name.clone()], self.list(wave)?);
            let back = BTreeSet::from_iter(wave.iter().map(|&it| self.truth.hosts[it].name()));
            let (back, began) = (&back - &self.absent, Instant::now());
            let took = thread::scope(|scope| {
                let faults = scope.spawn(|| {
                    self.lab.fault(Fault::SwitchOn { file })?;
                    // The wave may have answered by now, so another hunt is in full flow at the kill.
                    self.start(&nodes[0], json!({"where": "role == 'kiosk'", "select": SELECT}))?;
                    self.watch(&nodes[0], |hunt| Ok(hunt.summary.counts.matched > 0))?;
                    self.lab.fault(Fault::Kill { nodes: nodes.clone() })
                });
                self.watch("night", |_| {
                    shown.extend(hosts_in(&self.client, "night", "matched").unwrap_or_default());
                    Ok(hosts_in(&self.client, "night", "pending")
                        .is_ok_and(|it| it.is_disjoint(&back)))
                })?;
                let took = began.elapsed();
                faults.join().expect("a fault does not panic").map(|()| took)
            })?;
            let role = if victim == leader { "the leader" } else { "a follower" };
            println!(
                "return: {} hosts had all answered in {took:.1?}, and {role} was killed",
                number(back.len() as u64)
            );
            self.lab.fault(Fault::Start { nodes })?;
        }
        for name in queriers.iter().map(|it| &it.name) {
            self.watch(name, |hunt| Ok(hunt.summary.counts.pending == self.absent.len() as u64))?;
            self.stop(name)?;
            self.truth.check(&self.client, name, |host| host.contains("-kiosk-"))?;
        }
        self.stop("night")?;
        let pending = self.truth.check(&self.client, "night", |host| host.contains("-pos-"))?;
        ensure!(pending == self.absent, "running hosts are still pending");
        ensure!(
            shown.is_subset(&hosts_in(&self.client, "night", "matched")?),
            "a match that was shown is lost"
        );
        println!("  every verdict and value is exact, and nothing that was shown was lost");
        Ok(())
    }

    fn start(&self, name: &str, mut hunt: Value) -> Result<()> {
        hunt["for_s"] = 86_400.into();
        self.client.put(&format!("/v1/hunts/{name}"), &hunt)?.success().map(drop)
    }

    fn stop(&self, name: &str) -> Result<()> {
        self.client.delete(&format!("/v1/hunts/{name}"))?.success().map(drop)
    }

    /// Looks at a hunt until it `is_done`. Its counts must always add up.
    fn watch(&self, name: &str, mut is_done: impl FnMut(&Hunt) -> Result<bool>) -> Result<Hunt> {
        let began = Instant::now();
        loop {
            let hunt = self
                .client
                .get(&format!("/v1/hunts/{name}"))
                .and_then(|it| it.success()?.json::<Hunt>());
            if let Ok(hunt) = &hunt {
                ensure!(
                    hunt.summary.counts.hosts() == self.truth.hosts.len() as u64,
                    "{}",
                    hunt.headline
                );
                if is_done(hunt)? {
                    return Ok(hunt.clone());
                }
            }
            ensure!(
                began.elapsed() < GIVE_UP_AFTER,
                "gave up on {name}: {:?}",
                hunt.map(|it| it.pending_why)
            );
            thread::sleep(LOOK_EVERY);
        }
    }

    /// Does `work` while asking at a steady rate, and sums up those questions' waits.
    fn asking<T>(&self, every: Duration, work: impl FnOnce() -> T) -> (T, String) {
        let ask = || {
            let (began, reply) = (Instant::now(), self.client.ask(r#"patch == "7.2""#));
            let answer = reply.and_then(|it| it.json::<Value>()).unwrap_or_default();
            (began.elapsed(), answer["status"].as_str().unwrap_or("no reply").to_owned())
        };
        let ((running, ended), (sender, answers)) = (mpsc::channel::<()>(), mpsc::channel());
        let outcome = thread::scope(|scope| {
            scope.spawn(move || {
                while ended.recv_timeout(every) == Err(RecvTimeoutError::Timeout) {
                    let sender = sender.clone();
                    scope.spawn(move || sender.send(ask()));
                }
            });
            (work(), drop(running)).0
        });
        let mut all = Vec::from_iter(answers);
        all.sort_unstable();
        let [median, worst] =
            [all.get(all.len() / 2), all.last()].map(|it| it.map_or(Duration::ZERO, |it| it.0));
        let mut statuses = BTreeMap::new();
        all.iter().for_each(|it| *statuses.entry(&it.1).or_insert(0) += 1);
        (outcome, format!("median {median:.2?}, worst {worst:.2?}, {statuses:?}"))
    }

    /// An inventory of these hosts, for a fault.
    fn list(&self, hosts: &[usize]) -> Result<PathBuf> {
        let path = self.lab.dir().join("chosen.jsonl");
        let entries = Vec::from_iter(hosts.iter().map(|&it| self.truth.hosts[it].entry()));
        inventory::write(&entries, File::create(&path)?).map(|()| path)
    }

    fn used(&self) -> Result<Used> {
        let readings = self.lab.meter()?;
        let queriers = || readings.iter().filter(|it| it.role == Role::Querier);
        Ok(Used {
            uplink_bytes: readings.iter().flat_map(|it| &it.store_bytes).map(|it| it.1).sum(),
            cpu_s: queriers().map(|it| it.usage.cpu_us as f64 / 1e6).collect(),
            memory_bytes: queriers().map(|it| it.memory_bytes).collect(),
            ledger_bytes: bytes_under(&self.lab.manifest()?.queriers[0].data_dir),
        })
    }
}

/// Files may vanish meanwhile, and some are sparse.
fn bytes_under(path: &Path) -> u64 {
    let below = std::fs::read_dir(path).into_iter().flatten().flatten();
    let own = path.metadata().map_or(0, |it| 512 * std::os::unix::fs::MetadataExt::blocks(&it));
    own + below.map(|it| bytes_under(&it.path())).sum::<u64>()
}
