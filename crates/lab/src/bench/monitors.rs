//! Monitors that run beside the benchmark's questions: whether they are on time, and right.

use std::{
    collections::BTreeMap,
    fmt, iter, thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rayon::{iter::Either, prelude::*};
use serde::Serialize;
use serde_json::json;
use tallyproof_api::client::{Client, Reply};
use tallyproof_api::monitor::{self, Check, Health, MonitorHistory};

use super::{incident, truth::History};
use crate::{
    Lab, absence,
    larkspur::{Catalogue, Condition, Mix},
};

const USUAL_EVERY_S: u32 = 60;
const SIDE_BY_SIDE: usize = 16;
const FIRST_CHECKS_WITHIN: Duration = Duration::from_secs(60);
/// A check may be this late, or a tenth of its period if that is longer.
const LEAST_GRACE_MS: u64 = 5000;
/// From a check's time until the last verdict that it can count, with retries and late hosts.
const LONGEST_CHECK: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct Monitors {
    /// Have this many monitors running meanwhile, with questions of the same mix. Their cost is
    /// counted as that of the other questions [default: 0, or 500 in an incident]
    #[arg(long, value_name = "N")]
    monitors: Option<usize>,
    /// How often each monitor is due [default: 60, or 180 in an incident]
    #[arg(long, value_name = "S")]
    monitor_every_s: Option<u32>,
}

/// Deletes its monitors when dropped, since the fleet may outlive the benchmark.
pub(super) struct Running {
    client: Client,
    wanted: usize,
    every_s: u32,
    /// By its number, each one's question and when it was made.
    made: BTreeMap<usize, (Condition, u64)>,
    refusal: Option<String>,
}

/// What the monitors had saved when the run ended.
pub(super) struct Finished {
    checked: Checked,
    checks: Vec<(Condition, Check)>,
}

#[derive(Serialize)]
pub(super) struct Checked {
    monitors: usize,
    every_s: u32,
    /// Fewer than `monitors` if the queriers refused one, and then why.
    made: usize,
    refusal: Option<String>,
    /// Those that had had no check by the end of the run.
    never_checked: usize,
    /// The monitors whose last verified check was never older than their period and its grace.
    on_time: usize,
    longest_gap_s: f64,
    /// How many checks were made during the run, how many were verified, and how many had a count
    /// or a bound that the truth contradicts.
    checks: usize,
    verified: usize,
    wrong: usize,
}

impl Monitors {
    /// Creates the monitors, and returns once each has had its first check, or after a minute.
    pub fn start(
        &self,
        lab: &Lab,
        (catalogue, mix): (&Catalogue, Mix),
        reword: impl FnMut(Condition) -> Condition,
    ) -> Result<Running> {
        let (count, every_s) = match mix {
            Mix::Incident => (incident::MONITORS, incident::MONITOR_EVERY_S),
            _ => (0, USUAL_EVERY_S),
        };
        let (wanted, every_s) =
            (self.monitors.unwrap_or(count), self.monitor_every_s.unwrap_or(every_s));
        let mut running = Running {
            client: lab.client()?,
            wanted,
            every_s,
            made: BTreeMap::new(),
            refusal: None,
        };
        let conditions = catalogue.draw(mix, wanted).into_iter().map(|it| it.condition).map(reword);
        let make = |(number, condition): (usize, Condition)| {
            let body = json!({ "where": condition.to_string(), "every_s": every_s });
            match running.client.put(&path(number), &body).and_then(Reply::success) {
                Ok(_) => Either::Left((number, (condition, absence::unix_ms()))),
                Err(error) => Either::Right(((number, condition), format!("{error:#}"))),
            }
        };
        let conditions = Vec::from_iter(conditions.enumerate()).into_par_iter();
        let refused: Vec<_>;
        (running.made, refused) = side_by_side(|| conditions.partition_map(make))?;
        // Those that are made side by side may conflict, so only one that fails alone is refused.
        for (again, _) in refused {
            match make(again) {
                Either::Left(made) => running.made.extend([made]),
                Either::Right((_, refusal)) => {
                    running.refusal = Some(refusal);
                    break;
                }
            }
        }
        let deadline = Instant::now() + FIRST_CHECKS_WITHIN;
        for &number in running.made.keys() {
            let read = || running.client.get(&path(number))?.success()?.json::<monitor::Monitor>();
            while Instant::now() < deadline && read()?.last_check.is_none() {
                thread::sleep(Duration::from_millis(200));
            }
        }
        Ok(running)
    }
}

impl Running {
    pub fn finish(self, [start_ms, end_ms]: [u64; 2]) -> Result<Option<Finished>> {
        let every_ms = u64::from(self.every_s) * 1000;
        let allowed_ms = every_ms + LEAST_GRACE_MS.max(every_ms / 10);
        let (mut checks, mut never_checked, mut on_time, mut longest_ms) = (Vec::new(), 0, 0, 0);
        for (&number, (condition, made_ms)) in &self.made {
            let reply = self.client.get(&format!("{}/history?limit=1440", path(number)))?;
            let mut own = reply.success()?.json::<MonitorHistory>()?.checks;
            own.retain(|check| unix_ms(check) <= end_ms);
            never_checked += usize::from(own.is_empty());
            let verified = Vec::from_iter(own.iter().filter(|it| is_verified(it)).map(unix_ms));
            let gap_ms = longest_gap_ms(*made_ms, &verified, [start_ms, end_ms]);
            on_time += usize::from(!verified.is_empty() && gap_ms <= allowed_ms);
            longest_ms = longest_ms.max(gap_ms);
            own.retain(|check| unix_ms(check) >= start_ms);
            checks.extend(iter::repeat(condition.clone()).zip(own));
        }
        let checked = Checked {
            monitors: self.wanted,
            every_s: self.every_s,
            made: self.made.len(),
            refusal: self.refusal.clone(),
            never_checked,
            on_time,
            longest_gap_s: longest_ms as f64 / 1e3,
            checks: checks.len(),
            verified: checks.iter().filter(|(_, check)| is_verified(check)).count(),
            wrong: 0,
        };
        Ok((self.wanted > 0).then_some(Finished { checked, checks }))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let delete = |(&number, _)| drop(self.client.delete(&path(number)));
        side_by_side(|| self.made.par_iter().for_each(delete)).ok();
    }
}

impl Finished {
    pub fn judge(self, history: &History) -> Checked {
        let is_wrong = |(condition, check): &&(Condition, Check)| {
            let at = Duration::from_millis(unix_ms(check) - history.start_unix_ms);
            let truth = history.truth(condition, at..at + LONGEST_CHECK);
            let ([least, _], [_, most]) = (truth.bounds_of_all(), truth.bounds());
            let is_wrong = check.count > Some(most) || check.at_most.is_some_and(|it| it < least);
            if is_wrong {
                eprintln!("WRONG: {least} to {most} hosts match {condition}, and not {check:?}");
            }
            is_wrong
        };
        Checked { wrong: self.checks.par_iter().filter(is_wrong).count(), ..self.checked }
    }
}

impl Checked {
    /// Whether every monitor was allowed and checked, and no check was wrong.
    pub fn is_right(&self) -> bool {
        self.made == self.monitors && self.never_checked + self.wrong == 0
    }
}

impl fmt::Display for Checked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { monitors, every_s, made, on_time, longest_gap_s, checks, verified, .. } = self;
        write!(f, "monitors {on_time}/{monitors} on time")?;
        if made < monitors {
            write!(f, ", only {made} allowed")?;
        }
        if self.never_checked > 0 {
            write!(f, ", {} never checked", self.never_checked)?;
        }
        write!(f, ", gap {longest_gap_s:.0} s for {every_s}")?;
        writeln!(f, ", {verified}/{checks} checks verified, {} wrong", self.wrong)
    }
}

/// A change mostly waits, so this has more threads than a small machine has cores.
fn side_by_side<T: Send>(work: impl FnOnce() -> T + Send) -> Result<T> {
    Ok(rayon::ThreadPoolBuilder::new().num_threads(SIDE_BY_SIDE).build()?.install(work))
}

/// The longest time with no verified check that reaches into the run.
fn longest_gap_ms(made_ms: u64, verified_ms: &[u64], [start_ms, end_ms]: [u64; 2]) -> u64 {
    let mut times = [&[made_ms, end_ms], verified_ms].concat();
    times.sort_unstable();
    let gaps = times.windows(2).filter(|pair| pair[1] >= start_ms);
    gaps.map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}

fn is_verified(check: &Check) -> bool {
    check.health() == Health::Verified
}

fn unix_ms(check: &Check) -> u64 {
    check.at.as_millisecond() as u64
}

fn path(number: usize) -> String {
    format!("/v1/monitors/bench-{number}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_monitors_gap_counts_if_any_of_it_lies_in_the_run() {
        let gap = |verified: &[u64]| longest_gap_ms(0, verified, [100, 200]);
        assert_eq!(gap(&[90, 120, 150, 180]), 30);
        assert_eq!(gap(&[180, 150, 120, 10]), 110);
        assert_eq!(gap(&[90, 120]), 80);
        assert_eq!(gap(&[]), 200);
    }
}
