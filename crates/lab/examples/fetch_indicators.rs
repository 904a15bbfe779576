//! Publishes an indicator to a running lab, and then fetches it as each of its agents would: at a
//! random moment, over a TLS connection of its own, signed with its own key. Reports what that cost the
//! queriers. Simulated agents fetch nothing, so a `bench --attach` beside it measures this alone.
//!
//!     cargo run --release -p tallyproof-lab --example fetch_indicators -- DIR 400000 40

use std::{
    path::PathBuf,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_api::enrolment::Member;
use tallyproof_api::indicators::Published;
use tallyproof_lab::{Lab, meter::Role};
use tallyproof_registry::AgentId;

const THREADS: usize = 256;

#[derive(Parser)]
struct Settings {
    dir: PathBuf,
    fetches: usize,
    over_s: f64,
    /// About how large the indicator is
    #[arg(long, default_value_t = 2000)]
    bytes: usize,
}

fn main() -> Result<()> {
    let Settings { dir, fetches, over_s, bytes } = Settings::parse();
    let lab = Lab::attach(&dir)?;
    let (seed, config) = (lab.plan()?.seed, lab.manifest()?.client_config());
    let admin = Client::new(&config)?;
    let status: Value = admin.get("/v1/status")?.success()?.json()?;
    let agents: usize = serde_json::from_value(status["registered"].clone())?;
    let querier_cpu_s = || -> Result<f64> {
        let queriers = lab.meter()?.into_iter().filter(|reading| reading.role == Role::Querier);
        Ok(queriers.map(|reading| reading.usage.cpu_us as f64 / 1e6).sum())
    };
    let idle_before_s = querier_cpu_s()?;
    thread::sleep(Duration::from_secs_f64(over_s));
    let idle_s = querier_cpu_s()? - idle_before_s;

    let publish = |body| -> Result<Published> {
        let route = format!("/v1/indicators/trial-{}", rand::random::<u32>());
        admin.put(&route, &body)?.success()?.json()
    };
    let have = publish(json!({ "paths": ["/earlier"] }))?.published.version;
    let hashes: Vec<_> = (0..bytes.div_ceil(64)).map(|n| format!("{n:064x}")).collect();
    let want = publish(json!({ "hashes": hashes }))?.published.version;
    let route = format!("/v1/indicator-list?have={have}&want={want}");

    let mut moments: Vec<_> = (0..fetches).map(|_| over_s * rand::random::<f64>()).collect();
    moments.sort_by(f64::total_cmp);
    let (cpu_before_s, start, next) = (querier_cpu_s()?, Instant::now(), AtomicUsize::new(0));
    let fetch = |turn: usize| -> Result<(Duration, usize)> {
        let due = start + Duration::from_secs_f64(moments[turn]);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let (agent, key) = (AgentId((turn % agents) as u32), seed.key("agent", turn % agents));
        let client = Client::new(&config)?.with_token(&Member::Agent(agent).token()).signing(&key);
        client.prefer(rand::random::<u8>().into());
        let reply = client.get(&route)?.success()?;
        Ok((due.elapsed(), reply.body.len()))
    };
    let work = || -> Vec<_> {
        let turns = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        turns.take_while(|&turn| turn < fetches).map(fetch).collect()
    };
    let mut served: Vec<_> = thread::scope(|scope| {
        let workers: Vec<_> = (0..THREADS).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).flatten().collect()
    });
    let (took_s, cpu_s) = (start.elapsed().as_secs_f64(), querier_cpu_s()? - cpu_before_s);

    ensure!(!served.is_empty(), "no fetch was served");
    served.sort_unstable();
    let [p50, p99, worst] =
        [50, 99, 100].map(|percent| served[(served.len() - 1) * percent / 100].0);
    println!(
        "{} of {fetches} fetches of {} bytes served in {took_s:.1} s",
        served.len(),
        served[0].1
    );
    println!("wait: p50 {p50:.0?}, p99 {p99:.0?}, worst {worst:.0?}");
    println!(
        "all queriers together: {cpu_s:.1} CPU-seconds, against {idle_s:.1} in the {over_s} s before"
    );
    Ok(())
}
