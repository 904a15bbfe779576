//! Outbreaks that are planted during a run, to time how soon their monitors fire.

use std::{
    fs::File,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde_json::{Value, value::to_raw_value};
use tallyproof_api::monitor::Monitor;

use crate::{Fault, Lab, inventory, larkspur::Profile};

const FILE: &str = "bench-outbreak.jsonl";
const LOOK_EVERY: Duration = Duration::from_millis(200);

pub(super) struct Outbreak {
    pub monitor: String,
    pub signature: String,
}

/// Gives `hosts` each outbreak's signature, at even steps over this time. Returns the seconds that
/// each monitor took to fire, without those that had not after `patience`.
pub(super) fn plant(
    lab: &Lab,
    (outbreaks, hosts): (&[Outbreak], &[Profile]),
    over: Duration,
    patience: Duration,
) -> Result<Vec<f64>> {
    let (client, start) = (lab.client()?, Instant::now());
    let (mut planted, mut open, mut waits) = (0, Vec::new(), Vec::new());
    while planted < outbreaks.len() || !open.is_empty() {
        let due = over.mul_f64(planted as f64 / outbreaks.len() as f64);
        if planted < outbreaks.len() && start.elapsed() >= due {
            open.push((&outbreaks[planted].monitor, Instant::now()));
            planted += 1;
            infect(lab, hosts, &outbreaks[..planted])?;
        }
        thread::sleep(LOOK_EVERY);
        open.retain(|(name, since)| {
            let reply = client.get(&format!("/v1/monitors/{name}"));
            let monitor = reply.and_then(|it| it.success()?.json::<Monitor>());
            let has_fired = monitor.is_ok_and(|it| it.firing_since.is_some());
            waits.extend(has_fired.then(|| since.elapsed().as_secs_f64()));
            !has_fired && since.elapsed() < patience
        });
    }
    infect(lab, hosts, &[])?;
    Ok(waits)
}

fn infect(lab: &Lab, hosts: &[Profile], outbreaks: &[Outbreak]) -> Result<()> {
    let mut entries = Vec::from_iter(hosts.iter().map(Profile::entry));
    for entry in &mut entries {
        let mut facts: Value = serde_json::from_str(entry.facts.get())?;
        let signatures = facts["signatures"].as_array_mut().context("a host has no signatures")?;
        signatures.extend(outbreaks.iter().map(|it| it.signature.clone().into()));
        entry.facts = to_raw_value(&facts)?;
    }
    let file = lab.dir().join(FILE);
    inventory::write(&entries, File::create(&file)?)?;
    lab.fault(Fault::Facts { file })?;
    Ok(())
}
