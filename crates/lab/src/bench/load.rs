//! Asking on schedule. A slow answer delays no later question, and a wait is counted from when its
//! question was due, so a slow fleet cannot improve its figures by slowing the client down
//! (coordinated omission).

use std::{
    fmt, iter,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use serde::Serialize;
use serde_json::{Value, json};
use tallyproof_api::client::{Client, Progress, Reply};
use tallyproof_sketch::AskOptions;

use crate::{
    Lab, Seed,
    larkspur::{Grouping, Probe},
};

const USUAL_RATE: f64 = 50.0;
const TOKENS_LAST_S: u32 = 24 * 3600;
const PROGRESS_EVERY: Duration = Duration::from_secs(15);

#[derive(Clone, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct Load {
    /// Questions a minute, at random times [default: 50, 120 in an incident, or 0 with --burst]
    #[arg(long, value_parser = zero_or_more)]
    rate: Option<f64>,
    /// Ask this many questions in the same instant, again and again, on top of any --rate
    #[arg(long, value_name = "N")]
    pub burst: Option<usize>,
    /// Seconds from one burst to the next
    #[arg(long, value_name = "S", default_value_t = 10.0, requires = "burst", value_parser = positive)]
    pub burst_every_s: f64,
    /// How long to ask for
    #[arg(long, value_name = "S", default_value_t = 120.0, value_parser = positive)]
    duration_s: f64,
    /// How many questions to ask, instead of for how long
    #[arg(long, value_name = "N", conflicts_with = "duration_s")]
    questions: Option<usize>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Kind {
    /// At a random time.
    #[default]
    Steady,
    Burst,
    /// With ten hashes, in a volley.
    Long,
    OneHost,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Steady => "steady",
            Self::Burst => "burst",
            Self::Long => "long",
            Self::OneHost => "one host",
        })
    }
}

pub(super) struct Due {
    /// From the start of the run.
    pub at: Duration,
    pub kind: Kind,
    pub probe: Probe,
    pub census: bool,
    pub group_by: Option<Grouping>,
    pub patience: Option<Duration>,
}

impl Due {
    pub fn new(at: Duration, kind: Kind, probe: Probe) -> Self {
        Self { at, kind, probe, census: false, group_by: None, patience: None }
    }

    pub fn options(&self) -> AskOptions {
        AskOptions {
            patience: self.patience,
            ..AskOptions::grouped_by(self.group_by.map(Grouping::expression))
        }
    }
}

pub(super) struct Asked {
    pub due: Due,
    pub wait: Duration,
    /// Until the first progress with nine tenths of the hosts that should be running.
    pub progress: Option<Duration>,
    pub reply: Result<Reply>,
}

/// One client for each querier.
pub(super) struct Askers {
    clients: Vec<Client>,
    /// If there are none, the admin asks.
    tokens: Vec<String>,
    failover: bool,
    watches_progress: bool,
}

impl Load {
    pub fn steady(rate: f64, span: Duration) -> Self {
        let duration_s = span.as_secs_f64();
        Self {
            rate: Some(rate),
            burst: None,
            burst_every_s: duration_s,
            duration_s,
            questions: None,
        }
    }

    pub fn or_rate(&self, rate: Option<f64>) -> Self {
        Self { rate: self.rate.or(rate), ..*self }
    }

    pub fn rate_per_minute(&self) -> f64 {
        self.rate.unwrap_or(if self.burst.is_some() { 0.0 } else { USUAL_RATE })
    }

    /// How many questions there are in all, and for how long the run lasts.
    pub fn size(&self) -> Result<(usize, Duration)> {
        let (rate, burst) = (self.rate_per_minute(), self.burst.unwrap_or(0));
        let (count, span_s) = match self.questions {
            Some(count) => {
                (count, count as f64 / (rate / 60.0 + burst as f64 / self.burst_every_s))
            }
            None => {
                let steady = (rate * self.duration_s / 60.0) as usize;
                (steady + burst * self.bursts_in(self.duration_s), self.duration_s)
            }
        };
        ensure!(
            count > 0 && span_s.is_finite(),
            "that makes no questions: raise --rate, --burst, --duration-s or --questions"
        );
        Ok((count, Duration::from_secs_f64(span_s)))
    }

    /// Bursts come at fixed intervals. The other questions come at independent uniform times, which
    /// is a Poisson process with a given number of arrivals.
    pub fn schedule(&self, probes: Vec<Probe>, span: Duration, seed: Seed) -> Vec<Due> {
        let mut rng = seed.rng("arrivals", 0);
        let bursts = (0..self.bursts_in(span.as_secs_f64())).flat_map(|beat| {
            let at = Duration::from_secs_f64(beat as f64 * self.burst_every_s);
            iter::repeat_n((at, Kind::Burst), self.burst.unwrap_or(0))
        });
        let steady = iter::repeat_with(|| (span.mul_f64(rng.random()), Kind::Steady));
        let mut times: Vec<_> = bursts.chain(steady).take(probes.len()).collect();
        times.sort_unstable();
        let due = |((at, kind), probe)| Due::new(at, kind, probe);
        times.into_iter().zip(probes).map(due).collect()
    }

    fn bursts_in(&self, span_s: f64) -> usize {
        (span_s / self.burst_every_s).ceil() as usize
    }
}

impl Askers {
    pub fn connect(lab: &Lab, failover: bool, watches_progress: bool) -> Result<Self> {
        let client = |querier| lab.client().inspect(|client| client.prefer(querier));
        Ok(Self {
            clients: (0..lab.plan()?.queriers).map(client).collect::<Result<_>>()?,
            tokens: Vec::new(),
            failover,
            watches_progress,
        })
    }

    /// Makes a token for each analyst. Questions fall to them at random, but all that is due in one instant is one's.
    pub fn for_analysts(self, analysts: usize) -> Result<Self> {
        let create = |_| {
            let name = format!("bench-{:08x}", rand::random::<u32>());
            let body = json!({ "name": name, "role": "analyst", "expires_in_s": TOKENS_LAST_S });
            let created: Value = self.clients[0].post("/v1/tokens", &body)?.success()?.json()?;
            Ok(created["token"].as_str().context("a new token has no secret")?.to_owned())
        };
        Ok(Self { tokens: (0..analysts).map(create).collect::<Result<_>>()?, ..self })
    }

    /// One question at each querier, which is not counted.
    pub fn warm_up(&self, probe: &Probe) -> Result<()> {
        let mut replies =
            self.clients.iter().enumerate().map(|at| self.ask(at, probe, &AskOptions::default()));
        let first = replies.next().expect("a fleet has a querier");
        replies.fold(first, Result::or).map(drop)
    }

    /// Returns after `span`, or after the last reply if that is later.
    pub fn ask_all(
        &self,
        schedule: impl Iterator<Item = Due>,
        start: Instant,
        span: Duration,
    ) -> Vec<Asked> {
        let (total, replies) = (schedule.size_hint().1.unwrap_or(0), &AtomicUsize::new(0));
        let mut told_at = Duration::ZERO;
        thread::scope(|scope| {
            let (mut asked, mut waiting) = (Vec::new(), Vec::new());
            for (number, due) in schedule.enumerate() {
                let at = due.at;
                thread::sleep(at.saturating_sub(start.elapsed()));
                waiting.push(scope.spawn(move || {
                    let (reply, progress_at) =
                        self.ask_and_watch(number % self.clients.len(), &due);
                    let progress = progress_at.map(|it| it - (start + at));
                    replies.fetch_add(1, Ordering::Relaxed);
                    Asked { due, wait: start.elapsed() - at, progress, reply }
                }));
                asked.extend(waiting.extract_if(.., |asker| asker.is_finished()).map(join));
                if (told_at + PROGRESS_EVERY..span).contains(&at) {
                    eprintln!("  {} of {total} answered", replies.load(Ordering::Relaxed));
                    told_at = at;
                }
            }
            asked.extend(waiting.into_iter().map(join));
            asked.sort_by_key(|asked| asked.due.at);
            thread::sleep(span.saturating_sub(start.elapsed()));
            asked
        })
    }

    /// Also gives when nine tenths of the hosts were first shown as heard.
    fn ask_and_watch(&self, querier: usize, due: &Due) -> (Result<Reply>, Option<Instant>) {
        let (client, shown_at) = (&self.clients[querier], Arc::new(OnceLock::new()));
        let analyst = (due.at.as_nanos() as usize).checked_rem(self.tokens.len());
        let client = &analyst.map_or(client.clone(), |it| client.with_token(&self.tokens[it]));
        let noted = Arc::clone(&shown_at);
        let note = move |Progress { heard, pending, .. }| {
            if heard > 0 && heard >= 9 * pending {
                noted.get_or_init(Instant::now);
            }
        };
        let client = if self.watches_progress { &client.watching(note) } else { client };
        (self.ask((querier, client), &due.probe, &due.options()), shown_at.get().copied())
    }

    fn ask(
        &self,
        (querier, client): (usize, &Client),
        probe: &Probe,
        options: &AskOptions,
    ) -> Result<Reply> {
        let expression = probe.condition.to_string();
        if self.failover {
            // Each `tallyproof ask` is a new process, which knows nothing of the last one's trouble.
            client.prefer(querier);
            client.ask_with(&expression, options)
        } else {
            client.ask_with_at(querier, &expression, options, None)
        }
    }
}

fn join(asker: thread::ScopedJoinHandle<'_, Asked>) -> Asked {
    asker.join().expect("asking does not panic")
}

pub(super) fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse::<f64>().ok().filter(|number| (1e-3..1e9).contains(number));
    number.ok_or("give a number above 0")
}

fn zero_or_more(text: &str) -> Result<f64, &'static str> {
    if text.parse() == Ok(0.0) { Ok(0.0) } else { positive(text).or(Err("give 0 or more")) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::larkspur::Condition;

    /// How many questions come in bursts, and how many between them.
    fn shape(rate: Option<f64>, burst: Option<usize>, questions: Option<usize>) -> [usize; 2] {
        let load = Load { rate, burst, burst_every_s: 10.0, duration_s: 60.0, questions };
        let (count, span) = load.size().unwrap();
        let probes = vec![Probe { condition: Condition::Encrypted, truth: 0 }; count];
        let schedule = load.schedule(probes, span, Seed(1));
        assert!(schedule.iter().all(|due| due.at < span));
        [Kind::Burst, Kind::Steady]
            .map(|kind| schedule.iter().filter(|due| due.kind == kind).count())
    }

    #[test]
    fn bursts_come_alone_or_on_top_of_the_rate() {
        assert_eq!(shape(None, None, None), [0, 50]);
        assert_eq!(shape(None, Some(20), None), [120, 0]);
        assert_eq!(shape(Some(30.0), Some(20), None), [120, 30]);
        assert_eq!(shape(None, Some(20), Some(50)), [50, 0]);
        assert_eq!(shape(Some(120.0), Some(20), Some(120)), [60, 60]);
    }
}
