//! A tour for a newcomer: starts an uneven fleet that fits the machine, asks questions, makes relays lie,
//! kills a querier, and leaves the fleet running.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde_json::Value;
use tallyproof_api::figures::{number, plural};
use tallyproof_sketch::Answer;

use crate::{
    Fault, Lab, Manifest,
    hostile::Mode,
    inventory,
    larkspur::{self, Condition, Fleet, Profile},
};

/// Each tour replaces the fleet of the last one.
const DIR: &str = "target/demo";
const AGENTS_PER_CORE: usize = 12_500;
/// About twice what an agent and its share of the relays take.
const MEMORY_BYTES_PER_AGENT: u64 = 30_000;
const MALWARE: &str = "till-skimmer";
const RARE_PATCH: &str = "7.2-debug";
const OUTBREAK_HOSTS: usize = 30;

/// Its headings say only what the lab does. What comes of that is in the fleet's own answers.
struct Tour {
    lab: Lab,
    manifest: Manifest,
    /// The running hosts.
    fleet: Fleet,
    tallyproof: PathBuf,
    config: PathBuf,
}

pub fn run(agents: Option<usize>) -> Result<()> {
    let dir = Path::new(DIR);
    let lab = start(dir, agents)?;
    let (plan, manifest) = (lab.plan()?, lab.manifest()?);
    let fleet = running(plan.fleet(), &manifest)?;
    let program = std::env::current_exe()?;
    let (tallyproof, config) =
        (program.with_file_name("tallyproof"), dir.join("fleet/client.toml"));
    let tour = Tour { lab, manifest, fleet, tallyproof, config };
    let Tour { lab, manifest, tallyproof, config, .. } = &tour;

    heading("A question that many hosts match");
    let common = Condition::Signature(1);
    tour.ask(&common)?;
    tour.find_a_rare_value()?;
    tour.lose_a_querier(&common)?;
    tour.hide_an_outbreak()?;

    let forgers = forgers(manifest);
    heading(&format!("Relays {} now invent witnesses", forgers.join(" and ")));
    lab.fault(Fault::Corrupt { mode: Mode::Forge, relays: forgers })?;
    tour.ask(&common)?;
    lab.fault(Fault::Heal)?;

    let (stores, droppers) = droppers(manifest, plan.agents / 4);
    heading(&format!("{} relays now drop all that {stores} stores send", droppers.len()));
    lab.fault(Fault::Corrupt { mode: Mode::Drop, relays: droppers })?;
    tour.ask(&common)?;
    lab.fault(Fault::Heal)?;

    heading("Every relay is honest again, and the fleet is still running");
    let (tallyproof, program, dir) = (short(tallyproof), short(&program), dir.display());
    println!(
        "
Ask      {tallyproof} ask --config {config} 'disk_free_pct < 10'
         Hosts have role, patch, signatures, disk_free_pct, uptime_s, encrypted, store and region.
Browse   {url} (the token is in {config})
Break    {program} fault --dir {dir} kill q1
Stop     {program} down --dir {dir}",
        config = config.display(),
        url = manifest.queriers[0].url,
    );
    Ok(())
}

impl Tour {
    fn find_a_rare_value(&self) -> Result<()> {
        let host = &self.fleet.hosts[rand::random_range(0..self.fleet.hosts.len())];
        heading("One host gets a build that no other has. Nobody knows what to ask for");
        self.change_facts([host], |facts| facts["patch"] = RARE_PATCH.into())?;
        self.command(&["stack", "patch", "--rarest", "5"])?;
        println!("(the lab gave {RARE_PATCH} to {})", host.name());
        Ok(())
    }

    fn lose_a_querier(&self, condition: &Condition) -> Result<()> {
        let sweeper = &self.manifest.queriers[self.lab.sweeper()?].name;
        heading(&format!("{sweeper} collects the answers. The lab will kill it in mid-question"));
        println!("\nAsking {condition}");
        let (sender, progress) = mpsc::channel();
        let client = self.lab.client()?.watching(move |it| _ = sender.send(it));
        let (began, question) = (Instant::now(), condition.to_string());
        let asking = thread::spawn(move || (client.ask(&question), began.elapsed()));

        let mut killed_at = None;
        if let Some(so_far) = progress.iter().find(|it| it.heard > 0 && it.pending > 0) {
            let [heard, pending] = [so_far.heard, so_far.pending].map(number);
            moment(began.elapsed(), &format!("{heard} hosts heard, and {pending} to come"));
            self.lab.fault(Fault::Kill { nodes: vec![sweeper.clone()] })?;
            killed_at = Some(Timestamp::now());
            moment(began.elapsed(), &format!("{sweeper} is dead, by SIGKILL"));
        }
        let (reply, took) = asking.join().expect("asking does not panic");
        match reply.and_then(|it| it.success()?.json::<Answer>()) {
            Ok(answer) => {
                let answered_at: Timestamp = answer.answered_at.parse()?;
                match killed_at.is_some_and(|it| it < answered_at) {
                    true => moment(took, "the other queriers have finished the answer"),
                    false => moment(took, "the answer is in, before the lab could interrupt it"),
                }
                self.command(&["answer", "show", &answer.id.to_string()])?;
                truth(self.fleet.count(condition));
            }
            Err(error) => moment(took, &format!("no answer came: {error:#}")),
        }
        match killed_at {
            Some(_) => self.lab.fault(Fault::Start { nodes: vec![sweeper.clone()] }),
            None => Ok(()),
        }
    }

    fn hide_an_outbreak(&self) -> Result<()> {
        let stores = self.manifest.stores.iter();
        let store =
            stores.min_by_key(|it| it.agents.abs_diff(2 * OUTBREAK_HOSTS)).context("no stores")?;
        let hosts =
            self.fleet.hosts.iter().filter(|it| larkspur::store_name(it.store) == store.name);
        let infected = self.change_facts(hosts.take(OUTBREAK_HOSTS), |facts| {
            if let Value::Array(signatures) = &mut facts["signatures"] {
                signatures.push(MALWARE.into());
            }
        })?;
        heading(&format!(
            "Malware reaches {infected} hosts in {}, and all its relays hide the store",
            store.name
        ));
        self.lab.fault(Fault::Corrupt { mode: Mode::Drop, relays: store.relays.clone() })?;
        self.command(&["ask", &format!("{MALWARE:?} in signatures")])?;
        truth(infected);
        let saved: Value =
            self.lab.client()?.get(&format!("/v1/queries?text={MALWARE}"))?.json()?;
        if let Some(heard) = saved["answers"][0]["direct_path"]["heard"].as_u64() {
            println!(
                "(the answer counts {} that came only by the path with no relay)",
                plural(heard, "host")
            );
        }
        self.lab.fault(Fault::Heal)
    }

    fn ask(&self, condition: &Condition) -> Result<()> {
        self.command(&["ask", &condition.to_string()])?;
        truth(self.fleet.count(condition));
        Ok(())
    }

    /// Runs `tallyproof`, whose output says whether it went well.
    fn command(&self, args: &[&str]) -> Result<()> {
        let quoted = |it: &&str| if it.contains(' ') { format!("'{it}'") } else { it.to_string() };
        println!("\n$ tallyproof {}", Vec::from_iter(args.iter().map(quoted)).join(" "));
        let mut command = Command::new(&self.tallyproof);
        command.args(args).env("TALLYPROOF_CONFIG", &self.config);
        for name in ["TALLYPROOF_URL", "TALLYPROOF_TOKEN", "TALLYPROOF_CA_CERT"] {
            command.env_remove(name);
        }
        let advice = "cannot run `tallyproof`: build it with `cargo build --release`";
        command.status().context(advice).map(drop)
    }

    /// Returns how many hosts there were.
    fn change_facts<'a>(
        &self,
        hosts: impl IntoIterator<Item = &'a Profile>,
        change: impl Fn(&mut Value),
    ) -> Result<usize> {
        let mut lines = Vec::new();
        for host in hosts {
            let mut entry: Value = serde_json::from_str(&serde_json::to_string(&host.entry())?)?;
            change(&mut entry["facts"]);
            lines.push(format!("{entry}\n"));
        }
        let file = Path::new(DIR).join("changed.jsonl");
        fs::write(&file, lines.concat())?;
        self.lab.fault(Fault::Facts { file })?;
        Ok(lines.len())
    }
}

/// The fleet gets a process group of its own, so that it outlives us and our terminal.
fn start(dir: &Path, agents: Option<usize>) -> Result<Lab> {
    if let Ok(earlier) = Lab::attach(dir) {
        let _ = earlier.stop();
    }
    let _ = fs::remove_dir_all(dir);
    let agents = agents.unwrap_or_else(agents_that_fit);
    heading(&format!("Starting {agents} agents"));
    println!(
        "Stores have broadband, DSL, cellular or satellite links, which lose 20% of datagrams."
    );
    println!("One host in a hundred is slow, and one in twenty has been down for days.");
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let log = dir.join("up.log");
    let mut supervisor = Command::new(std::env::current_exe()?)
        .args(["up", "--profile", "uneven", "--agents", &agents.to_string(), "--dir"])
        .arg(dir)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(File::create(&log)?)
        .process_group(0)
        .spawn()?;

    let mut progress = File::open(&log)?;
    thread::scope(|scope| {
        let waiting = scope.spawn(|| Lab::wait_until_ready(dir, &mut supervisor));
        while !waiting.is_finished() {
            thread::sleep(Duration::from_millis(100));
            io::copy(&mut progress, &mut io::stdout())?;
        }
        waiting.join().expect("waiting does not panic")
    })
}

/// Leaves out the hosts that are down for good, since no answer can count them.
fn running(mut fleet: Fleet, manifest: &Manifest) -> Result<Fleet> {
    let absent: BTreeSet<_> =
        inventory::read(&manifest.absent)?.into_iter().map(|entry| entry.host).collect();
    fleet.hosts.retain(|host| !absent.contains(&host.name()));
    Ok(fleet)
}

fn agents_that_fit() -> usize {
    let number_in = |path: &str, label: &str| {
        let text = fs::read_to_string(path).ok()?;
        text.split_once(label)?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    let free = number_in("/proc/meminfo", "MemAvailable:").map(|kb| kb * 1024);
    let allowed = number_in("/sys/fs/cgroup/memory.max", "");
    let memory = free.into_iter().chain(allowed).min().unwrap_or(1 << 30);
    let by_memory = (memory / MEMORY_BYTES_PER_AGENT) as usize / 1000 * 1000;
    let by_cores = thread::available_parallelism().map_or(1, usize::from) * AGENTS_PER_CORE;
    by_cores.min(by_memory).clamp(1000, larkspur::AGENTS)
}

/// Chooses one top relay, and one relay of the largest store.
fn forgers(manifest: &Manifest) -> Vec<String> {
    let top = manifest.relays.iter().find(|relay| relay.parents.is_empty()).map(|r| &r.name);
    let largest = manifest.stores.iter().max_by_key(|store| store.agents);
    top.into_iter().chain(largest.map(|store| &store.relays[0])).cloned().collect()
}

/// Every relay of enough stores to hold `hosts` hosts, and how many stores that cuts off.
fn droppers(manifest: &Manifest, hosts: usize) -> (usize, Vec<String>) {
    let mut largest_first: Vec<_> = manifest.stores.iter().collect();
    largest_first.sort_by_key(|store| std::cmp::Reverse(store.agents));
    let (mut relays, mut hidden) = (BTreeSet::new(), 0);
    for store in largest_first {
        if hidden < hosts {
            relays.extend(&store.relays);
            hidden += store.agents;
        }
    }
    let cut_off = manifest.stores.iter().filter(|s| s.relays.iter().all(|r| relays.contains(r)));
    (cut_off.count(), relays.into_iter().cloned().collect())
}

fn heading(text: &str) {
    println!("\n== {text}");
}

fn moment(since_asked: Duration, text: &str) {
    println!("  {:.2} s  {text}", since_asked.as_secs_f64());
}

fn truth(count: usize) {
    println!("(the lab knows the true count among the running hosts: {})", number(count as u64));
}

fn short(path: &Path) -> String {
    let here = std::env::current_dir().unwrap_or_else(|_| PathBuf::new());
    path.strip_prefix(here).unwrap_or(path).display().to_string()
}
