//! Getting one answer in time from queriers that may die, freeze or be cut off at any moment.
//!
//! A second query costs the whole fleet as much as the first, so a slow reply alone does not cause
//! a retry: `lookout.rs` decides on that. All attempts share an idempotency key, so only one answer
//! is saved. When it is too late for another attempt, the client makes a *last call*: it asks the
//! idle queriers whether an answer has been saved under that key.
//!
//! All queriers lead to one sweeper, so after a 429 none is asked until its `Retry-After` has passed.
//! That of any other refusal holds only for the querier that sent it.
//!
//! A querier that cannot save refuses any request with a key. If the refusals last longer than an
//! election, and no ready querier is working on the question, the client also says that a count
//! which is not saved will do.

use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde_json::{Value, json};
use tallyproof_sketch::{AskOptions, Doubt};
use ureq::http::Method;

use super::lookout::Lookout;
use super::{Client, GIVE_UP_AFTER, QUERIES, Reply, question_json, spread};

/// The time allowed for a reply to travel back from the querier.
const TRAVEL: Duration = Duration::from_millis(150);
/// No attempt starts with less time left than this, since it could only save an incomplete answer
/// under the key.
const LEAST_USEFUL: Duration = Duration::from_millis(1000);
/// The last call is made with this much left. By then every query has stopped collecting.
const LAST_CALL: Duration = Duration::from_millis(700);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// The pause after an attempt fails, once every querier has been tried.
const PAUSE: Duration = Duration::from_millis(200);
/// The `Retry-After` of a 429 that came as an event, and so with no headers.
const OVERLOAD_PAUSE: Duration = Duration::from_secs(1);
/// Stop retrying an overloaded fleet with less time left than this, since the answer would be
/// incomplete.
const WORTH_QUEUEING: Duration = Duration::from_millis(2500);
/// A querier that still cannot save after this long is not just waiting for an election.
const ELECTION: Duration = Duration::from_millis(1750);

pub fn ask(client: &Client, expression: &str, options: &AskOptions) -> Result<Reply> {
    let deadline = client.deadline.unwrap_or_else(|| Instant::now() + GIVE_UP_AFTER);
    let key = hex::encode(rand::random::<[u8; 16]>());
    let question = Question { expression, options, key: &key };
    let mut fallback =
        Fallback { from: deadline - (GIVE_UP_AFTER - ELECTION), asked: Vec::new(), open: 0 };
    let (sender, events) = mpsc::channel();
    let mut lookout = Lookout::new(client.in_order(), Instant::now());
    let mut waiting_on = Vec::new();
    let mut best = Err(anyhow!("no querier replied within 5 s"));
    let mut last_calls_open = None;

    while let Some(left) = deadline.checked_duration_since(Instant::now()) {
        let is_hopeless = left < LEAST_USEFUL && waiting_on.is_empty() && fallback.open == 0;
        if last_calls_open.is_none() && (is_hopeless || left <= LAST_CALL) {
            let idle = client.in_order().filter(|querier| !waiting_on.contains(querier));
            let calls = idle.map(|querier| last_call(client, querier, &question, left, &sender));
            last_calls_open = Some(calls.count());
        }
        if is_hopeless && last_calls_open == Some(0) {
            break;
        }
        // What has arrived is read first, in case it was this process that stood still.
        let event = events.try_recv().or_else(|_| {
            if left >= LEAST_USEFUL {
                if let Some(querier) = lookout.next_attempt(Instant::now(), &waiting_on) {
                    attempt(client, querier, &question, left, &sender);
                    waiting_on.push(querier);
                }
                lookout
                    .probes(Instant::now())
                    .into_iter()
                    .for_each(|it| probe(client, it, &sender));
            }
            events.recv_timeout(LOOK_EVERY.min(left))
        });
        let now = Instant::now();
        let unable = match event {
            Ok(Event::Ended(querier, Ok(Reply { status: 503, .. }))) => Some(querier),
            Ok(Event::Probed { querier, is_ready: Some(false) }) => Some(querier)
                .filter(|it| waiting_on.contains(it) && lookout.is_long_unready(*it, now)),
            _ => None,
        };
        if let Some(querier) = unable.filter(|&it| lookout.able(now).is_none_or(|able| able == it))
        {
            fallback.ask(client, querier, &question, deadline, &sender);
        }
        match event {
            Ok(Event::Progress(querier)) => lookout.heard(querier, now),
            Ok(Event::Probed { querier, is_ready }) => lookout.probed(querier, is_ready, now),
            Ok(Event::Ended(querier, outcome)) => {
                waiting_on.retain(|other| *other != querier);
                if preference(&outcome) == Preference::Final {
                    client.prefer(querier);
                    return outcome;
                }
                let is_overloaded = preference(&outcome) == Preference::Overloaded;
                let told = outcome.as_ref().ok().and_then(|it| it.retry_after);
                if preference(&outcome) >= preference(&best) {
                    best = outcome;
                }
                if is_overloaded {
                    let until = now + spread(told.unwrap_or(OVERLOAD_PAUSE).max(PAUSE));
                    let is_idle = waiting_on.is_empty() && fallback.open == 0;
                    if is_idle && until + WORTH_QUEUEING > deadline {
                        break;
                    }
                    lookout.leave_alone(None, until);
                } else {
                    lookout.leave_alone(Some(querier), now + told.unwrap_or_default());
                }
                let pause = if lookout.has_tried_all() { PAUSE } else { Duration::ZERO };
                lookout.failed(querier, now + pause);
            }
            Ok(Event::Fallback(querier, outcome)) => {
                fallback.open -= 1;
                match preference(&outcome) {
                    Preference::Final => return outcome,
                    // The querier refused without running a query, so it may be asked again.
                    refused if refused < Preference::Unsaved => {
                        fallback.asked.retain(|q| *q != querier)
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
            Err(_) => {}
        }
    }
    best
}

struct Question<'a> {
    expression: &'a str,
    options: &'a AskOptions,
    key: &'a str,
}

impl Question<'_> {
    fn body(&self, timeout: Duration) -> Value {
        let mut body = question_json(self.expression, self.options);
        body["timeout_ms"] = json!(timeout.as_millis());
        body
    }
}

/// The attempts for which a count that is not saved will do. Each querier gets one, since some may
/// be cut off from the fleet too.
struct Fallback {
    from: Instant,
    asked: Vec<usize>,
    open: usize,
}

impl Fallback {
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
            let mut body = question.body(left - TRAVEL);
            body["even_if_unsaved"] = true.into();
            let (reply, events) = (post(client, querier, question, body, left), events.clone());
            thread::spawn(move || events.send(Event::Fallback(querier, reply())).ok());
            self.asked.push(querier);
            self.open += 1;
        }
    }
}

enum Event {
    Progress(usize),
    Probed { querier: usize, is_ready: Option<bool> },
    Ended(usize, Result<Reply>),
    Fallback(usize, Result<Reply>),
    LastCall(Result<Reply>),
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
    let (alive, watcher) = (events.clone(), client.watcher.clone());
    let client = client.watching(move |progress| {
        alive.send(Event::Progress(querier)).ok();
        watcher.iter().for_each(|watcher| watcher(progress));
    });
    let body = question.body(left - TRAVEL);
    let (reply, events) = (post(&client, querier, question, body, left), events.clone());
    thread::spawn(move || events.send(Event::Ended(querier, reply())).ok());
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
    let (client, key, body) = (client.clone(), question.key.to_owned(), body.to_string());
    move || {
        let key = Some((super::IDEMPOTENCY_KEY, &*key));
        client.send(querier, Method::POST, QUERIES, body.as_bytes(), key, timeout)
    }
}

fn probe(client: &Client, querier: usize, events: &Sender<Event>) {
    let (client, events) = (client.clone(), events.clone());
    thread::spawn(move || {
        let reply = client.send(querier, Method::GET, "/readyz", &[], None, PROBE_TIMEOUT);
        let is_ready = reply.ok().map(|reply| reply.status == 200);
        events.send(Event::Probed { querier, is_ready }).ok();
    });
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;

    use super::*;
    use crate::client::ClientConfig;

    /// When the question's attempts reach so many queriers, which all refuse it in this way.
    fn attempts(queriers: usize, status: u16, retry_after: u32) -> Vec<Instant> {
        let (listener, (note, noted)) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        let config: ClientConfig = toml::from_str("url = ['https://q']\ntoken = 't'").unwrap();
        let http = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
        let urls = vec![format!("http://{}", listener.local_addr().unwrap()); queriers].into();
        let client = Client { urls, http: http.new_agent(), ..Client::new(&config).unwrap() };
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let (mut reader, mut head) = (BufReader::new(&stream), String::new());
                while reader.read_line(&mut head).unwrap() > 2 {}
                let length = head.lines().find_map(|it| it.strip_prefix("content-length: "));
                let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
                reader.read_exact(&mut body).unwrap();
                // A last call and a fallback ask for something else.
                if serde_json::from_slice::<Value>(&body).is_ok_and(|it| {
                    it["only_if_saved"].is_null() && it["even_if_unsaved"].is_null()
                }) {
                    note.send(Instant::now()).ok();
                }
                let headers = format!("retry-after: {retry_after}\r\nconnection: close");
                write!(stream, "HTTP/1.1 {status} No\r\n{headers}\r\n\r\n").ok();
            }
        });
        assert_eq!(client.ask("true").unwrap().status, status);
        noted.try_iter().collect()
    }

    #[test]
    fn no_querier_is_asked_again_before_its_retry_after_and_a_429_holds_for_all() {
        thread::scope(|scope| {
            for (queriers, status, seconds) in [(5, 429, 1), (5, 429, 3), (1, 503, 1)] {
                scope.spawn(move || {
                    let times = attempts(queriers, status, seconds);
                    let pause = Duration::from_secs(seconds.into());
                    assert!(times.is_sorted_by(|a, b| *a + pause <= *b), "{status}: {times:?}");
                });
            }
        });
    }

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
            retry_after: None,
        });
        assert!(replies.map(|it| preference(&Ok(it))).is_sorted_by(|a, b| a < b));
    }
}
