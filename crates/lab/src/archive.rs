//! `archive`: fills a fleet's ledger with many answers, and measures what a long history costs.

use std::{
    fs,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tallyproof_api::client::Client;
use tallyproof_ledger::{Ledger, Record, Summary};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_querier::setup;
use tokio::task::JoinSet;

use crate::{Fault, Lab, Options, meter::Role};

const QUESTION: &str = "host != ''";
const FILLERS: u64 = 16;
const SAMPLES: u64 = 2000;
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Settings {
    /// How many answers to save. Each takes about 50 KB on every querier's disk
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(10..))]
    answers: u64,
    /// The evidence to save with each answer [default: the evidence of a real question to this
    /// fleet]
    #[arg(long, value_name = "FILE")]
    evidence: Option<PathBuf>,
    #[command(flatten)]
    fleet: Options,
}

/// Every saved answer is a copy of one real answer, under an ID of its own.
struct Archive {
    lab: Lab,
    client: Client,
    names: Vec<String>,
    template: Record,
}

pub fn run(settings: &Settings) -> Result<()> {
    let dir = tempfile::Builder::new().prefix("tallyproof-archive-").tempdir()?;
    let archive = Archive::new(
        Lab::start(&std::env::current_exe()?, dir.path(), &settings.fleet)?,
        settings,
    )?;
    println!("evidence                {} bytes of JSON", archive.template.evidence.len());
    let (tenth, all) = (settings.answers / 10, settings.answers);
    for numbers in [0..tenth, tenth..all] {
        let saved = numbers.end;
        println!("\nwith {saved} answers");
        archive.fill(numbers)?;
        archive.print_memory("after filling")?;
        archive.time_reads(saved)?;
        archive.print_memory("after reading")?;
        archive.time_restarts()?;
    }
    archive.time_refill()?;
    archive.time_reads(all)?;
    archive.print_memory("after refilling")
}

impl Archive {
    fn new(lab: Lab, settings: &Settings) -> Result<Self> {
        let client = lab.client()?;
        let reply = client.ask(QUESTION)?;
        let id =
            reply.json::<Value>()?["id"].as_str().context("the first question failed")?.to_owned();
        let evidence = match &settings.evidence {
            Some(path) => {
                fs::read(path).with_context(|| format!("cannot read {}", path.display()))?
            }
            None => client.get(&format!("/v1/queries/{id}/evidence"))?.success()?.body,
        };
        let summary = Summary {
            id,
            expression: QUESTION.into(),
            asker: "admin".into(),
            status: "verified".into(),
            count: None,
            asked_at_ms: 0,
        };
        let template =
            Record { key: None, summary, answer: reply.body.into(), evidence: evidence.into() };
        let names = lab.manifest()?.queriers.into_iter().map(|querier| querier.name).collect();
        Ok(Self { lab, client, names, template })
    }

    /// Writes answers straight to the ledger, in place of the last querier, since real questions
    /// would take too long.
    fn fill(&self, numbers: std::ops::Range<u64>) -> Result<()> {
        let last = self.names.len() - 1;
        let fleet =
            setup::open_fleet(&self.lab.dir().join("fleet"))?.context("the fleet has vanished")?;
        let config =
            tallyproof_querier::ledger_config(&QuerierConfig::load(&fleet.querier_configs[last])?)?;
        self.lab.fault(Fault::Kill { nodes: self.names[last..].to_vec() })?;
        tokio::runtime::Runtime::new()?.block_on(async {
            let ledger = Ledger::open(config).await?;
            ledger.ready().await;
            let save = async |ledger: &Ledger, template: &Record, number| {
                let (record, began) = (numbered(template, number), Instant::now());
                ledger.save(record, began + TIMEOUT).await.map(|_| began.elapsed())
            };

            let (began, timed) =
                (Instant::now(), numbers.end - SAMPLES.min((numbers.end - numbers.start) / 2));
            let mut fillers = JoinSet::new();
            for first in numbers.start..numbers.start + FILLERS {
                let (ledger, template) = (ledger.clone(), self.template.clone());
                fillers.spawn(async move {
                    for number in (first..timed).step_by(FILLERS as usize) {
                        save(&ledger, &template, number).await?;
                    }
                    anyhow::Ok(())
                });
            }
            fillers.join_all().await.into_iter().collect::<Result<()>>()?;
            let rate = (timed - numbers.start) as f64 / began.elapsed().as_secs_f64();
            println!("saves, {FILLERS} at a time     {rate:.0} a second");

            let mut waits = Vec::new();
            for number in timed..numbers.end {
                waits.push(save(&ledger, &self.template, number).await?);
            }
            println!("saves, one at a time    {}", spread(waits));
            let status = ledger.status();
            let (disk_mb, each) =
                (status.disk_bytes / 1_000_000, status.disk_bytes / status.answers);
            println!("disk per querier        {disk_mb} MB, or {each} bytes an answer");
            ledger.shutdown().await;
            anyhow::Ok(())
        })?;
        self.start(last..last + 1).map(drop)
    }

    fn time_reads(&self, saved: u64) -> Result<()> {
        let (answer, evidence) = (Some(&self.template.answer), Some(&self.template.evidence));
        let reads = [
            ("answer", 0, "", answer),
            ("evidence", 0, "/evidence", evidence),
            ("absent", saved, "", None),
        ];
        for (what, offset, suffix, expected) in reads {
            let read = |sample: u64| {
                let id = id(&self.template, offset + rand::random_range(0..saved));
                let (querier, began) = (sample as usize % self.names.len(), Instant::now());
                let reply = self.client.get_at(querier, &format!("/v1/queries/{id}{suffix}"))?;
                let wait = began.elapsed();
                let right = expected.map_or(reply.status == 404, |bytes| *bytes == reply.body);
                ensure!(
                    right,
                    "reading {id}{suffix} gave the wrong reply, with status {}",
                    reply.status
                );
                Ok(wait)
            };
            println!("read {what:<18} {}", spread((0..SAMPLES).map(read).collect::<Result<_>>()?));
        }
        Ok(())
    }

    fn time_restarts(&self) -> Result<()> {
        let follower = self.follower()?;
        for (what, queriers) in [("one", follower..follower + 1), ("all", 0..self.names.len())] {
            self.lab.fault(Fault::Kill { nodes: self.names[queriers.clone()].to_vec() })?;
            println!("restart {what}, to ready   {:.2} s", self.start(queriers)?.as_secs_f64());
        }
        Ok(())
    }

    fn time_refill(&self) -> Result<()> {
        let (victim, done) = (self.follower()?, AtomicBool::new(false));
        self.lab.fault(Fault::Kill { nodes: vec![self.names[victim].clone()] })?;
        fs::remove_dir_all(&self.lab.manifest()?.queriers[victim].data_dir)?;
        let (took, replies) = thread::scope(|scope| {
            let asker = scope.spawn(|| {
                let ask = || {
                    let began = Instant::now();
                    let answer = self.client.ask(QUESTION).and_then(|reply| reply.json::<Value>());
                    (began.elapsed(), answer.is_ok_and(|answer| answer["saved"] == true))
                };
                std::iter::repeat_with(ask)
                    .take_while(|_| !done.load(Ordering::Relaxed))
                    .collect::<Vec<_>>()
            });
            let took = self.start(victim..victim + 1);
            done.store(true, Ordering::Relaxed);
            (took, asker.join().expect("asking does not panic"))
        });
        let (asked, saved) = (replies.len(), replies.iter().filter(|(_, saved)| *saved).count());
        println!("\nrefill an empty disk    {:.1} s", took?.as_secs_f64());
        let waits = spread(replies.into_iter().map(|(wait, _)| wait).collect());
        println!("questions meanwhile     {saved} of {asked} saved, {waits}");
        Ok(())
    }

    fn print_memory(&self, when: &str) -> Result<()> {
        let queriers =
            self.lab.meter()?.into_iter().filter(|reading| reading.role == Role::Querier);
        let megabytes: Vec<_> = queriers.map(|reading| reading.memory_bytes / 1_000_000).collect();
        println!("memory {when:<16} {megabytes:?} MB");
        Ok(())
    }

    fn follower(&self) -> Result<usize> {
        Ok((self.lab.leader()? + 1) % self.names.len())
    }

    /// Starts these queriers, and returns how long they took to be ready.
    fn start(&self, queriers: std::ops::Range<usize>) -> Result<Duration> {
        let began = Instant::now();
        self.lab.fault(Fault::Start { nodes: self.names[queriers.clone()].to_vec() })?;
        for querier in queriers {
            while !self.client.get_at(querier, "/readyz").is_ok_and(|reply| reply.status == 200) {
                thread::sleep(Duration::from_millis(20));
            }
        }
        Ok(began.elapsed())
    }
}

fn numbered(template: &Record, number: u64) -> Record {
    let mut record = template.clone();
    record.summary.id = id(template, number);
    record.key = Some(number.to_string());
    record
}

fn id(template: &Record, number: u64) -> String {
    blake3::hash(&number.to_be_bytes()).to_hex()[..template.summary.id.len()].into()
}

fn spread(mut waits: Vec<Duration>) -> String {
    waits.sort_unstable();
    let at = |percent: usize| waits.get(waits.len().saturating_sub(1) * percent / 100).copied();
    let ms = |percent| at(percent).unwrap_or_default().as_secs_f64() * 1e3;
    format!("p50 {:.1} ms, p99 {:.1} ms, worst {:.1} ms", ms(50), ms(99), ms(100))
}
