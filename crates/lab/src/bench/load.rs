//! Asking on schedule. A slow answer delays no later question, and a wait is counted from when its
//! question was due, so a struggling fleet cannot flatter itself by slowing the client down.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::RngExt;
use tallyproof::client::{Client, Reply};

use crate::{Lab, Seed, larkspur::Probe};

const PROGRESS_EVERY: Duration = Duration::from_secs(15);

pub(super) struct Asked {
    pub probe: Probe,
    /// From the start of the run.
    pub at: Duration,
    pub wait: Duration,
    pub reply: Result<Reply>,
}

/// An analyst at each querier.
pub(super) struct Askers {
    clients: Vec<Client>,
    failover: bool,
}

/// Independent uniform times: a Poisson process, given how many arrivals it has.
pub(super) fn schedule(probes: Vec<Probe>, span: Duration, seed: Seed) -> Vec<(Duration, Probe)> {
    let mut rng = seed.rng("arrivals", 0);
    let mut times: Vec<_> = probes.iter().map(|_| span.mul_f64(rng.random())).collect();
    times.sort_unstable();
    times.into_iter().zip(probes).collect()
}

impl Askers {
    pub fn connect(lab: &Lab, failover: bool) -> Result<Self> {
        let client = |querier| lab.client().inspect(|client| client.prefer(querier));
        Ok(Self {
            clients: (0..lab.plan()?.queriers).map(client).collect::<Result<_>>()?,
            failover,
        })
    }

    /// One question at each querier, which is not counted.
    pub fn warm_up(&self, probe: &Probe) -> Result<()> {
        let mut replies = (0..self.clients.len()).map(|querier| self.ask(querier, probe));
        let first = replies.next().expect("a fleet has a querier");
        replies.fold(first, Result::or).map(drop)
    }

    /// Returns after `span`, or after the last reply if that is later.
    pub fn ask_all(&self, schedule: Vec<(Duration, Probe)>, span: Duration) -> Vec<Asked> {
        let (start, total, replies) = (Instant::now(), schedule.len(), &AtomicUsize::new(0));
        let mut told_at = Duration::ZERO;
        thread::scope(|scope| {
            let (mut asked, mut waiting) = (Vec::new(), Vec::new());
            for (number, (at, probe)) in schedule.into_iter().enumerate() {
                thread::sleep(at.saturating_sub(start.elapsed()));
                waiting.push(scope.spawn(move || {
                    let reply = self.ask(number % self.clients.len(), &probe);
                    replies.fetch_add(1, Ordering::Relaxed);
                    Asked { probe, at, wait: start.elapsed() - at, reply }
                }));
                asked.extend(waiting.extract_if(.., |asker| asker.is_finished()).map(join));
                if at > told_at + PROGRESS_EVERY {
                    eprintln!("  {} of {total} answered", replies.load(Ordering::Relaxed));
                    told_at = at;
                }
            }
            asked.extend(waiting.into_iter().map(join));
            asked.sort_by_key(|asked| asked.at);
            thread::sleep(span.saturating_sub(start.elapsed()));
            asked
        })
    }

    fn ask(&self, querier: usize, probe: &Probe) -> Result<Reply> {
        let (client, expression) = (&self.clients[querier], probe.condition.to_string());
        if self.failover {
            client.ask(&expression)
        } else {
            client.ask_at(querier, &expression, None)
        }
    }
}

fn join(asker: thread::ScopedJoinHandle<'_, Asked>) -> Asked {
    asker.join().expect("asking does not panic")
}
