//! Monitors that run beside the benchmark's questions, to show what they cost analysts.

use std::{fmt, thread, time::Duration};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use tallyproof_api::client::Client;
use tallyproof_api::monitor::{self, Health, MonitorHistory};

use crate::{Lab, absence, larkspur::Probe};

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct Monitors {
    /// Have this many monitors running meanwhile, with questions of the same mix. Their cost is
    /// counted as that of the other questions
    #[arg(long = "monitors", value_name = "N", default_value_t = 0)]
    pub count: usize,
    /// How often each monitor is due
    #[arg(long, value_name = "S", default_value_t = 60, requires = "count")]
    monitor_every_s: u32,
}

/// Deletes its monitors when dropped, since the fleet may outlive the benchmark.
pub(super) struct Running {
    client: Client,
    count: usize,
    every_s: u32,
}

#[derive(Serialize)]
pub(super) struct Checked {
    monitors: usize,
    every_s: u32,
    /// How many checks fell due during the run, how many were made, and how many were verified.
    due: u64,
    checks: usize,
    verified: usize,
}

impl Monitors {
    /// Creates the monitors, and returns once each has had its first check.
    pub fn start(&self, lab: &Lab, probes: &[Probe]) -> Result<Running> {
        let (count, every_s) = (self.count, self.monitor_every_s);
        let running = Running { client: lab.client()?, count, every_s };
        for (number, probe) in probes.iter().enumerate() {
            let body = json!({ "where": probe.condition.to_string(), "every_s": every_s });
            running.client.put(&path(number), &body)?.success()?;
        }
        let mut tries = 0..300;
        for number in 0..count {
            let read = || running.client.get(&path(number))?.success()?.json::<monitor::Monitor>();
            while read()?.last_check.is_none() {
                ensure!(tries.next().is_some(), "the monitors are not being checked");
                thread::sleep(Duration::from_millis(200));
            }
        }
        Ok(running)
    }
}

impl Running {
    pub fn finish(self, start_unix_ms: u64) -> Result<Option<Checked>> {
        let period = |unix_ms: u64| unix_ms / 1000 / u64::from(self.every_s);
        let due = (period(absence::unix_ms()) - period(start_unix_ms)) * self.count as u64;
        let mut checks = Vec::new();
        for number in 0..self.count {
            let reply = self.client.get(&format!("{}/history?limit=1440", path(number)))?;
            checks.extend(reply.success()?.json::<MonitorHistory>()?.checks);
        }
        checks.retain(|check| period(check.at.as_millisecond() as u64) > period(start_unix_ms));
        Ok((self.count > 0).then(|| Checked {
            monitors: self.count,
            every_s: self.every_s,
            due,
            checks: checks.len(),
            verified: checks.iter().filter(|check| check.health() == Health::Verified).count(),
        }))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        (0..self.count).for_each(|number| drop(self.client.delete(&path(number))));
    }
}

impl fmt::Display for Checked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { monitors, every_s, due, checks, verified } = self;
        write!(f, "monitors {monitors}, every {every_s} s: {checks} checks of {due} due")?;
        writeln!(f, ", {verified} verified")
    }
}

fn path(number: usize) -> String {
    format!("/v1/monitors/bench-{number}")
}
