//! Tells the queriers why a question fails on this host, when an analyst asks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tallyproof_api::client::Client;
use tallyproof_api::why::{HostVerdict, WhyReport, WhyRequest};
use tallyproof_daemon::background_fetch::{BackgroundFetch, Caller};
use tallyproof_facts::{KNOWN, Watcher};
use tallyproof_net::Waker;
use tallyproof_protocol::content::{ContentId, Purpose};
use tallyproof_protocol::{Agent, Errand, open_lists};
use tallyproof_question::{Host, Lists, Question};

/// The analyst waits only for seconds.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const ATTEMPTS: u8 = 4;

pub struct WhyReporter {
    /// The requests in the sweeps that are open, by digest, with any report that is still owed.
    requests: BTreeMap<u128, Option<Owed>>,
    waker: Waker,
}

struct Owed {
    sender: BackgroundFetch<()>,
    attempts: u8,
}

impl WhyReporter {
    pub fn new(waker: Waker) -> Self {
        Self { requests: BTreeMap::new(), waker }
    }

    pub fn due(&self) -> Option<Instant> {
        self.requests.values().flatten().filter_map(|it| it.sender.due()).min()
    }

    pub fn update(&mut self, agent: &Agent, watcher: &Watcher, caller: &Caller) {
        let read = |errand: &Errand| {
            if let Errand::Why(digest) = *errand { Some(u128::from_le_bytes(digest)) } else { None }
        };
        let open = Vec::from_iter(agent.errands().filter_map(read));
        self.requests.retain(|digest, _| open.contains(digest));
        for digest in open {
            let request = self.requests.entry(digest).or_insert_with(|| {
                let sender =
                    BackgroundFetch::new(caller.clone(), self.waker.clone(), Duration::ZERO);
                Some(Owed { sender, attempts: 0 })
            });
            let Some(Owed { sender, attempts }) = request else { continue };
            let sent = sender.poll(|_| {
                let (host, problems) = (Arc::clone(agent.host()), watcher.problems());
                let held = |(id, _)| Some((id, Arc::clone(agent.content().get(&id)?)));
                let lists = agent.content().in_force(Purpose::REFERENCE).filter_map(held).collect();
                move |client: &Client| send(client, digest, &host, &lists, &problems)
            });
            match sent {
                None => {}
                Some(Ok(())) => *request = None,
                Some(Err(error)) => {
                    tracing::warn!("cannot say why a question fails: {error:#}");
                    sender.back_off_up_to(LONGEST_PAUSE);
                    *attempts += 1;
                    request.take_if(|it| it.attempts == ATTEMPTS);
                }
            }
        }
    }
}

fn send(
    client: &Client,
    digest: u128,
    host: &Host,
    lists: &BTreeMap<ContentId, Arc<[u8]>>,
    problems: &BTreeMap<&str, String>,
) -> Result<()> {
    let route = format!("/v1/why/{digest:032x}");
    let request: WhyRequest = client.get(&route)?.success()?.json()?;
    ensure!(request.digest() == digest, "a querier sent another question than it signed for");
    let lists = open_lists(&request.lists, |id| lists.get(id));
    let report = report(&request, host, &lists, problems).shortened();
    client.put(&route, &report)?.success().map(drop)
}

/// `problems` says why each of the agent's own facts is missing, if it is.
fn report(
    request: &WhyRequest,
    host: &Host,
    lists: Lists<'_>,
    problems: &BTreeMap<&str, String>,
) -> WhyReport {
    let mut hits = Vec::new();
    let explain = |it: Question| {
        let host = it.during(host, request.since_s);
        let outcome = it.explain_with(&host, lists);
        if outcome == Ok(true) && !lists.is_empty() {
            hits = it.hits(&host, lists).unwrap_or_default();
        }
        outcome
    };
    let (verdict, cause, detail) = match Question::compile(&request.expression).map(explain) {
        Ok(Ok(true)) => (HostVerdict::Match, None, None),
        Ok(Ok(false)) => (HostVerdict::NoMatch, None, None),
        Ok(Err(cause)) => {
            let problem = cause.missing_fact.as_deref().and_then(|it| problems.get(it)).cloned();
            let no_file =
                cause.missing_fact.map(|name| match KNOWN.iter().any(|it| it.0 == name) {
                    true => {
                        "its source was read, and gave too much or too little to answer from".into()
                    }
                    false => {
                        "no file of its own facts gives it, or that file is bad or has expired"
                            .into()
                    }
                });
            (HostVerdict::Failed, Some(cause.what), problem.or(cause.detail).or(no_file))
        }
        Err(error) => {
            let cause = "this host's agent cannot compile the question, so upgrade it".into();
            (HostVerdict::Failed, Some(cause), Some(error.message))
        }
    };
    WhyReport { verdict, cause, detail, hits, more_hits: 0 }
}
