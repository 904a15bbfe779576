//! `bench --phases`: where the questions' time went, what the processes did meanwhile, and why the
//! last hosts were last.

mod limit;
mod logs;
mod tail;
mod threads;

use std::fmt;

use anyhow::Result;
use serde::Serialize;
use tallyproof_protocol::Timeline;

pub(super) use self::threads::Sampler;
use self::{
    limit::Limit,
    logs::Logged,
    tail::Tail,
    threads::{Activity, Samples},
};
use super::{floor::Floor, judge::Outcome};
use crate::{Lab, summary::percentiles};

const NAMES: [&str; 11] = [
    "queue",
    "orders out",
    "50% heard",
    "90% heard",
    "99% heard",
    "last receipt",
    "last witness",
    "vain wait",
    "verifying",
    "saving",
    "reply",
];

#[derive(Serialize)]
pub(super) struct Phases {
    asked: usize,
    /// Refused questions have no timeline, and nor do those whose queriers are on other machines.
    timed: usize,
    limit: Limit,
    phases: Vec<Phase>,
    activity: Activity,
    tail: Tail,
}

/// Each has the median and the 99th percentile.
#[derive(Serialize)]
struct Phase {
    name: &'static str,
    takes_ms: [f64; 2],
    /// From when the question was due.
    ends_ms: [f64; 2],
}

/// A question that was answered, and what the queriers logged about it.
struct Timed<'a> {
    outcome: &'a Outcome,
    due_unix_ms: u64,
    logged: Logged,
}

impl Phases {
    pub fn new(
        lab: &Lab,
        (outcomes, start_unix_ms): (&[Outcome], u64),
        samples: &Samples,
        floor: Floor,
    ) -> Result<Self> {
        let (plan, manifest) = (lab.plan()?, lab.manifest()?);
        let (logged, asked) = (logs::read(lab)?, outcomes.iter().filter(|it| !it.census));
        let timed = Vec::from_iter(asked.clone().filter_map(|outcome| {
            let due_unix_ms = start_unix_ms + (outcome.at_s * 1e3) as u64;
            Some(Timed { outcome, due_unix_ms, logged: *logged.get(outcome.id.as_ref()?)? })
        }));
        let spans = Vec::from_iter(timed.iter().map(Timed::spans_ms));
        let phase = |(at, name): (usize, &'static str)| {
            let usual_and_slow = |ms: fn([u64; 2]) -> u64| {
                percentiles(spans.iter().map(|it| ms(it[at]) as f64), [50, 99])
            };
            let takes_ms = usual_and_slow(|[from, to]| to - from);
            Phase { name, takes_ms, ends_ms: usual_and_slow(|[_, to]| to) }
        };
        let until_most_heard = timed.iter().map(|it| {
            let Timeline { started_unix_ms, heard_ms, closed_ms, .. } = it.logged.timeline;
            started_unix_ms..started_unix_ms + heard_ms[1].unwrap_or(closed_ms)
        });
        Ok(Self {
            asked: asked.count(),
            timed: timed.len(),
            limit: Limit::new(&plan, &manifest, floor),
            phases: NAMES
                .into_iter()
                .enumerate()
                .filter(|_| !timed.is_empty())
                .map(phase)
                .collect(),
            activity: samples.during(&Vec::from_iter(until_most_heard)),
            tail: Tail::new(&timed, plan.link_model.uneven),
        })
    }
}

impl Phases {
    /// What each phase takes, typically and at the 99th percentile, unless that is next to nothing.
    pub fn brief(&self) -> impl fmt::Display {
        fmt::from_fn(|f| {
            for Phase { name, takes_ms: [usual, slow], .. } in &self.phases {
                if *slow >= 50.0 {
                    let name = name.trim_start_matches("last ").split(' ').next().unwrap_or(name);
                    write!(f, "{name} {usual}/{slow} ")?;
                }
            }
            write!(f, "{}", self.activity.brief())
        })
    }
}

impl Timed<'_> {
    /// When each of [`NAMES`] began and ended, from when the question was due. Receipts come while
    /// orders still go out. The other phases follow each other, and add up to the wait.
    fn spans_ms(&self) -> [[u64; 2]; NAMES.len()] {
        let Logged { timeline, collected_unix_ms, answered_unix_ms } = self.logged;
        let since_due = |unix_ms: u64| unix_ms.saturating_sub(self.due_unix_ms);
        let in_sweep = |ms: u64| since_due(timeline.started_unix_ms + ms);
        let [half, most, nearly_all] = timeline.heard_ms;
        let last = timeline.last_receipt.map_or(0, |it| it.ms);
        let (wait_ms, mut now) = ((self.outcome.wait_s * 1e3) as u64, 0);
        let mut until = |end: u64| {
            [now, {
                now = end.max(now).min(wait_ms);
                now
            }]
        };
        let queue = until(in_sweep(0));
        [
            queue,
            [queue[1], in_sweep(timeline.ordered_ms).max(queue[1])],
            until(in_sweep(half.unwrap_or(last))),
            until(in_sweep(most.unwrap_or(last))),
            until(in_sweep(nearly_all.unwrap_or(last))),
            until(in_sweep(last)),
            until(in_sweep(timeline.last_witness_ms.unwrap_or(0))),
            until(in_sweep(timeline.closed_ms)),
            until(since_due(collected_unix_ms)),
            until(since_due(answered_unix_ms)),
            until(wait_ms),
        ]
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let title = format!("ms, {} of {}", self.timed, self.asked);
        writeln!(f, "{title:16}takes  p99  ends  p99")?;
        for Phase { name, takes_ms: [takes, slow], ends_ms: [ends, late] } in &self.phases {
            writeln!(f, "{name:16}{takes:5}{slow:5}{ends:6}{late:5}")?;
        }
        write!(f, "{}{}{}", self.limit, self.activity, self.tail)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_phases_add_up_to_the_wait_though_a_share_was_never_heard_and_witnesses_came_early() {
        let timeline = serde_json::json!({
            "started_unix_ms": 5100, "ordered_ms": 400, "heard_ms": [300, 500, null],
            "last_receipt": { "ms": 900, "host": 0, "store": 0, "orders": 2, "is_direct": false },
            "last_witness_ms": 700, "closed_ms": 1500,
        });
        let timeline = serde_json::from_value(timeline).unwrap();
        let logged = Logged { timeline, collected_unix_ms: 6640, answered_unix_ms: 6700 };
        let outcome = &Outcome { wait_s: 1.75, ..Outcome::default() };
        let spans = Timed { outcome, due_unix_ms: 5000, logged }.spans_ms();
        assert_eq!(
            spans.map(|[from, to]| to - from),
            [100, 400, 300, 200, 400, 0, 0, 600, 40, 60, 50]
        );
    }
}
