//! Getting one answer in time from queriers that may die, freeze or be cut off at any moment.
//!
//! A second query costs the whole fleet as much as the first, so a slow reply alone does not cause
//! a retry. While it waits, the client probes the querier's `/readyz`, and asks the next querier
//! only if a probe fails. All attempts share an idempotency key, so only one answer is saved. When
//! it is too late for another attempt, the client makes a *last call*: it asks the idle queriers
//! whether an answer has been saved under that key.
//!
//! A querier that cannot save refuses any request with a key. If the refusals last longer than an
//! election, and no ready querier is working on the question, the client also asks without the key,
//! and gets a count that is not saved.

use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde_json::{Value, json};
use tallyproof_sketch::{AskOptions, Doubt};
use ureq::http::Method;

use super::{Client, GIVE_UP_AFTER, QUERIES, Reply, question_json};

/// The time allowed for a reply to travel back from the querier.
const TRAVEL: Duration = Duration::from_millis(150);
/// No attempt starts with less time left than this, since it could only save an incomplete answer
/// under the key.
const LEAST_USEFUL: Duration = Duration::from_millis(1000);
/// The last call is made with this much left. By then every query has stopped collecting.
const LAST_CALL: Duration = Duration::from_millis(700);
/// How often the querier is probed, and how long it has to pass a probe.
const PROBE_EVERY: Duration = Duration::from_millis(350);
/// The pause after an attempt fails, once every querier has been tried.
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// The mean pause before retrying after a 429. It is short, because bursts pass quickly and a
/// refusal costs little.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(100);
/// Stop retrying an overloaded fleet with less time left than this, since the answer would be
/// incomplete.
const WORTH_QUEUEING: Duration = Duration::from_millis(2500);
/// A querier that still cannot save after this long is not just waiting for an election.
const ELECTION: Duration = Duration::from_millis(1750);

pub fn ask(client: &Client, expression: &str, options: &AskOptions) -> Result<Reply> {
    let deadline = client.deadline.unwrap_or_else(|| Instant::now() + GIVE_UP_AFTER);
    let key = hex::encode(rand::random::<[u8; 16]>());
    let question = Question { expression, options, key: Some(&key) };
    let mut unkeyed =
        Unkeyed { from: deadline - (GIVE_UP_AFTER - ELECTION), asked: Vec::new(), open: 0 };
    // The querier of the newest attempt, for as long as it passes its probes.
    let mut able = None;
    let (sender, events) = mpsc::channel();
    let mut turns = client.in_order().collect::<Vec<_>>().into_iter().cycle();
    let mut waiting_on = Vec::new();
    let mut attempts = 0;
    let mut best = Err(anyhow!("no querier replied within 5 s"));
    let mut newest = Watch::Failed { retry_at: Instant::now() };
    let mut last_calls_open = None;

    while let Some(left) = deadline.checked_duration_since(Instant::now()) {
        let is_hopeless = left < LEAST_USEFUL && waiting_on.is_empty() && unkeyed.open == 0;
        if last_calls_open.is_none() && (is_hopeless || left <= LAST_CALL) {
            let idle = client.in_order().filter(|querier| !waiting_on.contains(querier));
            let calls = idle.map(|querier| last_call(client, querier, &question, left, &sender));
            last_calls_open = Some(calls.count());
        }
        match newest {
            _ if is_hopeless && last_calls_open == Some(0) => break,
            _ if Instant::now() < newest.due() => {}
            Watch::Trusted { querier, .. } => {
                probe(client, querier, &sender);
                newest = Watch::Probed { querier, fails_at: Instant::now() + PROBE_EVERY };
            }
            Watch::Probed { .. } | Watch::Failed { .. } => {
                able = None;
                let idle = turns.by_ref().take(client.urls.len()).find(|q| !waiting_on.contains(q));
                newest = match idle.filter(|_| left >= LEAST_USEFUL) {
                    Some(querier) => {
                        attempt(client, querier, &question, left, &sender);
                        waiting_on.push(querier);
                        attempts += 1;
                        Watch::Trusted { querier, probe_at: Instant::now() + PROBE_EVERY }
                    }
                    None => Watch::Failed { retry_at: Instant::now() + RETRY_AFTER },
                };
            }
        }
        let limit = if last_calls_open.is_some() { deadline } else { deadline - LAST_CALL };
        let wait = newest.due().min(limit).saturating_duration_since(Instant::now());
        let events = events.recv_timeout(wait);
        if let Some(querier) = events.as_ref().ok().and_then(Event::cannot_save)
            && able.is_none_or(|able| able == querier)
        {
            unkeyed.ask(client, querier, &question, deadline, &sender);
        }
        match events {
            Ok(Event::Ready(querier)) if newest.querier() == Some(querier) => {
                able = Some(querier);
                newest = Watch::Trusted { querier, probe_at: newest.due() };
            }
            Ok(Event::Ended(querier, outcome)) => {
                waiting_on.retain(|other| *other != querier);
                if preference(&outcome) == Preference::Final {
                    client.prefer(querier);
                    return outcome;
                }
                if preference(&outcome) >= preference(&best) {
                    best = outcome;
                }
                let all_tried = attempts >= client.urls.len();
                let pause = match preference(&best) {
                    _ if !all_tried => Duration::ZERO,
                    Preference::Overloaded => OVERLOAD_PAUSE.mul_f64(rand::random_range(0.5..1.5)),
                    _ => RETRY_AFTER,
                };
                let is_settled = preference(&best) == Preference::Overloaded
                    && Instant::now() + pause + WORTH_QUEUEING > deadline;
                if all_tried && waiting_on.is_empty() && unkeyed.open == 0 && is_settled {
                    break;
                }
                if newest.querier() == Some(querier) {
                    newest = Watch::Failed { retry_at: Instant::now() + pause };
                }
            }
            Ok(Event::Unkeyed(querier, outcome)) => {
                unkeyed.open -= 1;
                match preference(&outcome) {
                    Preference::Final => return outcome,
                    // The querier refused without running a query, so it may be asked again.
                    refused if refused < Preference::Unsaved => {
                        unkeyed.asked.retain(|q| *q != querier)
                    }
                    _ => {}
                }
                if preference(&outcome) >= preference(&best) {
                    best = outcome;
                }
            }
            Ok(Event::LastCall(outcome)) => {
                last_calls_open = last_calls_open.map(|open| open - 1);
                match preference(&outcome) {
                    Preference::Final => return outcome,
                    // Keep any earlier reply, since its reason says more than the last call's.
                    _ if outcome.is_ok() && best.is_err() => best = outcome,
                    _ => {}
                }
            }
            Ok(Event::Ready(_) | Event::NotReady(_)) | Err(_) => {}
        }
    }
    best
}

struct Question<'a> {
    expression: &'a str,
    options: &'a AskOptions,
    key: Option<&'a str>,
}

impl Question<'_> {
    fn body(&self, timeout: Duration) -> Value {
        let mut body = question_json(self.expression, self.options);
        body["timeout_ms"] = json!(timeout.as_millis());
        body
    }
}

/// The attempts without a key. Each querier gets one, since some may be cut off from the fleet too.
struct Unkeyed {
    from: Instant,
    asked: Vec<usize>,
    open: usize,
}

impl Unkeyed {
    fn ask(
        &mut self,
        client: &Client,
        querier: usize,
        question: &Question,
        deadline: Instant,
        events: &Sender<Event>,
    ) {
        let left = deadline.saturating_duration_since(Instant::now());
        if Instant::now() >= self.from && left >= LEAST_USEFUL && !self.asked.contains(&querier) {
            attempt(client, querier, &Question { key: None, ..*question }, left, events);
            self.asked.push(querier);
            self.open += 1;
        }
    }
}

/// The state of the newest attempt.
#[derive(Clone, Copy)]
enum Watch {
    Trusted { querier: usize, probe_at: Instant },
    Probed { querier: usize, fails_at: Instant },
    Failed { retry_at: Instant },
}

impl Watch {
    fn due(self) -> Instant {
        match self {
            Self::Trusted { probe_at: at, .. }
            | Self::Probed { fails_at: at, .. }
            | Self::Failed { retry_at: at } => at,
        }
    }

    fn querier(self) -> Option<usize> {
        match self {
            Self::Trusted { querier, .. } | Self::Probed { querier, .. } => Some(querier),
            Self::Failed { .. } => None,
        }
    }
}

enum Event {
    Ready(usize),
    NotReady(usize),
    Ended(usize, Result<Reply>),
    Unkeyed(usize, Result<Reply>),
    LastCall(Result<Reply>),
}

impl Event {
    /// The querier that this event shows to be unable to save, if any.
    fn cannot_save(&self) -> Option<usize> {
        match self {
            Self::NotReady(querier) | Self::Ended(querier, Ok(Reply { status: 503, .. })) => {
                Some(*querier)
            }
            _ => None,
        }
    }
}

/// Outcomes, from worst to best.
#[derive(PartialEq, PartialOrd)]
enum Preference {
    NoReply,
    NotReady,
    Overloaded,
    Unsaved,
    /// It heard the fleet, but was out of touch with the other queriers.
    UnsavedButHeard,
    UnsavedButVerified,
    Final,
}

fn preference(outcome: &Result<Reply>) -> Preference {
    let Ok(reply) = outcome else { return Preference::NoReply };
    #[derive(Default, serde::Deserialize)]
    #[serde(default)]
    struct Answer {
        saved: bool,
        status: String,
        doubts: Vec<Doubt>,
    }
    match (reply.status, reply.json::<Answer>()) {
        (200, Ok(answer)) if answer.saved => Preference::Final,
        (200, Ok(answer)) if answer.status == "verified" => Preference::UnsavedButVerified,
        (200, Ok(answer)) if answer.doubts.first() == Some(&Doubt::NoMajority) => {
            Preference::UnsavedButHeard
        }
        (200, Ok(_)) => Preference::Unsaved,
        (429, _) => Preference::Overloaded,
        (400..500, _) => Preference::Final,
        _ => Preference::NotReady,
    }
}

fn attempt(
    client: &Client,
    querier: usize,
    question: &Question,
    left: Duration,
    events: &Sender<Event>,
) {
    let body = question.body(left - TRAVEL);
    let (reply, events) = (post(client, querier, question, body, left), events.clone());
    let ended = if question.key.is_some() { Event::Ended } else { Event::Unkeyed };
    thread::spawn(move || events.send(ended(querier, reply())).ok());
}

fn last_call(
    client: &Client,
    querier: usize,
    question: &Question,
    left: Duration,
    events: &Sender<Event>,
) {
    let mut body = question.body(left.saturating_sub(TRAVEL));
    body["only_if_saved"] = true.into();
    let (reply, events) = (post(client, querier, question, body, left), events.clone());
    thread::spawn(move || events.send(Event::LastCall(reply())).ok());
}

fn post(
    client: &Client,
    querier: usize,
    question: &Question,
    body: Value,
    timeout: Duration,
) -> impl FnOnce() -> Result<Reply> + use<> {
    let (client, key, body) = (client.clone(), question.key.map(String::from), body.to_string());
    move || {
        let key = key.as_deref().map(|key| (super::IDEMPOTENCY_KEY, key));
        client.send(querier, Method::POST, QUERIES, body.as_bytes(), key, timeout)
    }
}

fn probe(client: &Client, querier: usize, events: &Sender<Event>) {
    let (client, events) = (client.clone(), events.clone());
    thread::spawn(move || {
        let reply = client.send(querier, Method::GET, "/readyz", &[], None, PROBE_EVERY);
        if let Ok(reply) = reply {
            let told = if reply.status == 200 { Event::Ready } else { Event::NotReady };
            events.send(told(querier)).ok();
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_queriers_that_are_out_of_touch_the_one_that_heard_the_fleet_is_preferred() {
        let replies = [
            json!({ "status": "suspect", "doubts": ["too_many_unheard", "no_majority"] }),
            json!({ "status": "incomplete", "doubts": ["no_majority"] }),
            json!({ "status": "verified", "doubts": [] }),
        ]
        .map(|it| Reply {
            status: 200,
            body: it.to_string().into(),
            is_out_of_date: false,
        });
        assert!(replies.map(|it| preference(&Ok(it))).is_sorted_by(|a, b| a < b));
    }
}
