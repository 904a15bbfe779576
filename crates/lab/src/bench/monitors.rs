//! Monitors that run beside the benchmark's questions, to show whether they keep up, and what they cost
//! analysts.
//!
//! No two ask the same. Seven in ten look for a made-up signature, and match no host until an outbreak.
//! The others have questions of the mix. Most of those stay under their threshold, and one monitor in a
//! hundred is firing throughout.

use std::{
    fmt, thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use jiff::Timestamp;
use rand::{Rng, RngExt, seq::IndexedRandom};
use serde::Serialize;
use serde_json::{Map, json};
use tallyproof_api::client::Client;
use tallyproof_api::monitor::{self, Health, MonitorHistory};

use super::outbreaks::{self, Outbreak};
use crate::{
    Lab, Seed,
    larkspur::{Probe, Profile},
};

const PATH: &str = "/v1/monitors";
const PREFIX: &str = "bench-";
const MAX_OUTBREAKS: usize = 20;
/// A check or an alarm is late if it takes this much more than the period.
const SLACK: Duration = Duration::from_secs(5);
const FIRST_CHECKS_WITHIN: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct Monitors {
    /// Have this many different monitors running meanwhile, and time how soon outbreaks fire some.
    /// Their cost is counted as that of the questions
    #[arg(long = "monitors", value_name = "N", default_value_t = 0)]
    pub count: usize,
    /// How often each monitor is due
    #[arg(long, value_name = "S", default_value_t = 60, requires = "count")]
    monitor_every_s: u32,
}

/// Deletes its monitors when dropped, since the fleet may outlive the benchmark.
pub(super) struct Running {
    client: Client,
    outbreaks: Vec<Outbreak>,
    figures: Checked,
}

#[derive(Clone, Default, Serialize)]
pub(super) struct Checked {
    monitors: usize,
    every_s: u32,
    /// How long it took to set them all, and until each had had a check.
    apply_s: f64,
    first_checks_s: f64,
    /// How many checks fell due during the run, how many were made, and how many were verified.
    due: u64,
    checks: usize,
    verified: usize,
    /// How often a monitor went unchecked for its period and 5 s, or for so long that it was `overdue`.
    late: usize,
    overdue: usize,
    longest_gap_s: f64,
    outbreaks: usize,
    /// From each outbreak to its alarm, shortest first. One that never fired is left out.
    fired_after_s: Vec<f64>,
}

impl Monitors {
    /// Creates any monitors, and returns once each has had its first check.
    pub fn start(&self, lab: &Lab, probes: &[Probe], seed: Seed) -> Result<Option<Running>> {
        if self.count == 0 {
            return Ok(None);
        }
        let (every_s, mut rng) = (self.monitor_every_s, seed.rng("monitors", 0));
        let (mut all, mut outbreaks) = (Map::new(), Vec::new());
        for (number, Probe { condition, truth }) in probes.iter().enumerate() {
            let (expression, above) = match number % 100 {
                99 => (condition.clone().variant(number as u32).to_string(), 0),
                _ if number % 10 >= 7 => {
                    (condition.clone().variant(number as u32).to_string(), truth * 11 / 10 + 100)
                }
                _ => {
                    let (expression, signature) = made_up_threat(&mut rng);
                    outbreaks.push(Outbreak { monitor: name(number), signature });
                    (expression, 0)
                }
            };
            all.insert(
                name(number),
                json!({ "where": expression, "every_s": every_s, "above": above }),
            );
        }
        outbreaks.truncate(MAX_OUTBREAKS);
        let figures =
            Checked { monitors: self.count, every_s, outbreaks: outbreaks.len(), ..<_>::default() };
        let (mut running, began) =
            (Running { client: lab.client()?, outbreaks, figures }, Instant::now());
        running.client.post(PATH, &json!({ "monitors": all, "prune": PREFIX }))?.success()?;
        running.figures.apply_s = began.elapsed().as_secs_f64();
        while !running.are_all_checked()? {
            ensure!(began.elapsed() < FIRST_CHECKS_WITHIN, "the monitors are not being checked");
            thread::sleep(Duration::from_millis(500));
        }
        running.figures.first_checks_s = began.elapsed().as_secs_f64();
        Ok(Some(running))
    }
}

impl Running {
    /// Plants outbreaks on `hosts`, each early enough to fire within the `span` if that allows it.
    pub fn time_outbreaks(&mut self, lab: &Lab, hosts: &[Profile], span: Duration) -> Result<()> {
        let period = Duration::from_secs(self.figures.every_s.into());
        let (over, patience) = (span.saturating_sub(period + SLACK), 3 * (period + SLACK));
        self.figures.fired_after_s =
            outbreaks::plant(lab, (&self.outbreaks, hosts), over, patience)?;
        self.figures.fired_after_s.sort_by(f64::total_cmp);
        Ok(())
    }

    pub fn finish(self, start_unix_ms: u64, span: Duration) -> Result<Checked> {
        let (mut figures, start_s) = (self.figures.clone(), start_unix_ms as f64 / 1e3);
        let (period_s, end_s) = (f64::from(figures.every_s), start_s + span.as_secs_f64());
        let seconds = |at: Timestamp| at.as_millisecond() as f64 / 1e3;
        figures.due = (span.as_secs_f64() / period_s * figures.monitors as f64) as u64;
        // The last checks are saved by then.
        thread::sleep(SLACK);
        for number in 0..figures.monitors {
            let reply = self.client.get(&format!("{PATH}/{}/history?limit=1440", name(number)))?;
            let (mut next_s, checks) = (end_s, reply.success()?.json::<MonitorHistory>()?.checks);
            for check in checks.iter().filter(|it| seconds(it.at) < end_s) {
                let gap_s = std::mem::replace(&mut next_s, seconds(check.at)) - next_s;
                figures.late += usize::from(gap_s > period_s + SLACK.as_secs_f64());
                figures.overdue += usize::from(gap_s > period_s + 30.0 + period_s.min(300.0));
                figures.longest_gap_s = figures.longest_gap_s.max(gap_s);
                if next_s < start_s {
                    break;
                }
                figures.checks += 1;
                figures.verified += usize::from(check.health() == Health::Verified);
            }
        }
        Ok(figures)
    }

    fn are_all_checked(&self) -> Result<bool> {
        let oldest = self.client.get(&format!("{PATH}?search={PREFIX}&sort=checked&limit=1"))?;
        let monitor::Monitors { monitors, total, .. } = oldest.success()?.json()?;
        Ok(total >= self.figures.monitors && monitors.iter().all(|it| it.last_check.is_some()))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.client.post(PATH, &json!({ "monitors": {}, "prune": PREFIX })).ok();
    }
}

impl fmt::Display for Checked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { monitors, every_s, due, checks, verified, late, overdue, .. } = self;
        let Self {
            apply_s, first_checks_s, longest_gap_s, outbreaks, fired_after_s: waits, ..
        } = self;
        write!(f, "monitors {monitors}, every {every_s} s: {checks} checks of {due} due")?;
        writeln!(f, ", {verified} verified, {late} over 5 s late, {overdue} overdue")?;
        write!(f, "         set in {apply_s:.1} s, and all checked in {first_checks_s:.0} s")?;
        writeln!(f, "; the longest between two checks {longest_gap_s:.1} s")?;
        write!(f, "         {} of {outbreaks} outbreaks fired", waits.len())?;
        if let (Some(median), Some(slowest)) = (waits.get(waits.len() / 2), waits.last()) {
            write!(f, ": median {median:.1} s, slowest {slowest:.1} s")?;
        }
        writeln!(f)
    }
}

fn name(number: usize) -> String {
    format!("{PREFIX}{number}")
}

/// A question, and a signature that matches it. Their random parts compress no better than real ones.
fn made_up_threat(rng: &mut impl Rng) -> (String, String) {
    let family = ["Win.Trojan", "Unix.Malware", "Win.Ransomware", "Js.Skimmer"].choose(rng);
    let word = String::from_iter((0..8).map(|_| rng.random_range('a'..='z')));
    let malware = format!("{}.{word}", family.expect("there are some"));
    let signature = match rng.random_range(0..10) {
        0..3 => return (format!("signatures.exists(s, s.startsWith({malware:?}))"), malware),
        3..6 => format!("{malware}-{}-0", rng.random_range(1_000_000..10_000_000)),
        6..9 => format!("CVE-2027-{}", rng.random_range(1_000_000..10_000_000)),
        _ => format!("Sample.{:032x}", rng.random::<u128>()),
    };
    (format!("{signature:?} in signatures"), signature)
}
