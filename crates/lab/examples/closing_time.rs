//! Gives notice for many hosts of a running lab at a steady rate, each over a TLS connection of its
//! own as a real agent does, and reports what that cost. The agents go on answering, so that a
//! `bench --attach` beside it measures the cost of the notices alone.
//!
//!     cargo run --release -p tallyproof-lab --example closing_time -- DIR off 120000 300

use std::{
    path::PathBuf,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use tallyproof_api::client::Client;
use tallyproof_api::notice::{Notifier, Power};
use tallyproof_lab::{Lab, meter::Role};
use tallyproof_registry::AgentId;

const THREADS: usize = 512;

#[derive(Parser)]
struct Settings {
    dir: PathBuf,
    #[arg(value_parser = ["off", "on"])]
    power: String,
    hosts: usize,
    over_s: f64,
}

fn main() -> Result<()> {
    let Settings { dir, power, hosts, over_s } = Settings::parse();
    let lab = Lab::attach(&dir)?;
    let (seed, config) = (lab.plan()?.seed, lab.manifest()?.client_config());
    let querier_cpu_s = || -> Result<f64> {
        let queriers = lab.meter()?.into_iter().filter(|reading| reading.role == Role::Querier);
        Ok(queriers.map(|reading| reading.usage.cpu_us as f64 / 1e6).sum())
    };

    let (cpu_before_s, start, next) = (querier_cpu_s()?, Instant::now(), AtomicUsize::new(0));
    let give_notice = |host: usize| -> Result<Duration> {
        let due = start + Duration::from_secs_f64(over_s * host as f64 / hosts as f64);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let notifier = Notifier::of_run(AgentId(host as u32), seed.key("agent", host), 0);
        notifier.set(if power == "on" { Power::On } else { Power::Off });
        notifier.send(&Client::new(&config)?, host)?.success()?;
        Ok(due.elapsed())
    };
    let work = || -> Vec<_> {
        let turns = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        turns.take_while(|&host| host < hosts).map(give_notice).collect()
    };
    let mut waits: Vec<Duration> = thread::scope(|scope| {
        let workers: Vec<_> = (0..THREADS).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).flatten().collect()
    });
    let (took_s, cpu_s) = (start.elapsed().as_secs_f64(), querier_cpu_s()? - cpu_before_s);

    ensure!(!waits.is_empty(), "no notice was taken");
    waits.sort_unstable();
    let [p50, p99, worst] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{} of {hosts} notices taken in {took_s:.1} s", waits.len());
    println!("wait: p50 {p50:.0?}, p99 {p99:.0?}, worst {worst:.0?}");
    println!("all queriers together: {cpu_s:.1} CPU-seconds, {:.2} cores", cpu_s / took_s);
    Ok(())
}
