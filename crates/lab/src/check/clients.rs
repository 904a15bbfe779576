//! The requests that clients make. Each is recorded, whatever its outcome.

use std::{
    collections::{HashMap, HashSet},
    sync::{Mutex, MutexGuard, OnceLock, PoisonError},
};

use anyhow::Result;
use tallyproof_api::client::{Client, Reply};
use tallyproof_registry::Registry;

use super::{
    evidence_check,
    history::{self, Ask, Event, Exchange, Read, Recorder},
};
use crate::{
    Lab,
    larkspur::{Fleet, Probe, Profile},
};

pub struct Clients<'a> {
    lab: &'a Lab,
    recorder: &'a Recorder,
    first_registry: Registry,
    /// The queriers make new versions when they go round dead relays. Evidence that names one waits for this.
    last_registry: OnceLock<Registry>,
    hosts: HashMap<String, &'a Profile>,
    /// Each querier's name, and our connections to it.
    lines: Vec<(String, Client)>,
    /// The ID of every answer so far, saved or not.
    ids: Mutex<Vec<String>>,
    examined: Mutex<HashSet<String>>,
}

/// Where a question goes.
#[derive(Clone, Copy)]
pub enum Route<'a> {
    To {
        querier: usize,
        key: Option<&'a str>,
    },
    /// Fails over between queriers, as `tallyproof ask` does.
    Failover {
        first: usize,
    },
}

impl<'a> Clients<'a> {
    pub fn connect(lab: &'a Lab, recorder: &'a Recorder, fleet: &'a Fleet) -> Result<Self> {
        let line = |querier: crate::manifest::Querier| Ok((querier.name, lab.client()?));
        Ok(Self {
            first_registry: fetch_registry(lab)?,
            last_registry: OnceLock::new(),
            hosts: fleet.hosts.iter().map(|host| (host.name(), host)).collect(),
            lines: lab.manifest()?.queriers.into_iter().map(line).collect::<Result<_>>()?,
            ids: Mutex::default(),
            examined: Mutex::default(),
            lab,
            recorder,
        })
    }

    /// Call it after the last question, and before all evidence is read once more.
    pub fn fetch_last_registry(&self) {
        let fetch = || fetch_registry(self.lab).unwrap_or_else(|_| self.first_registry.clone());
        self.last_registry.get_or_init(fetch);
    }

    pub fn queriers(&self) -> usize {
        self.lines.len()
    }

    pub fn ids(&self) -> MutexGuard<'_, Vec<String>> {
        lock(&self.ids)
    }

    /// Returns the answer, or `Null` if there was none.
    pub fn ask(&self, route: Route, probe: &Probe) -> serde_json::Value {
        let matches = |host: &str| self.hosts.get(host).is_some_and(|h| probe.condition.holds(h));
        self.ask_about(route, &probe.condition.to_string(), probe.truth, matches)
    }

    pub fn ask_about(
        &self,
        route: Route,
        expression: &str,
        truth: usize,
        matches: impl Fn(&str) -> bool,
    ) -> serde_json::Value {
        let (exchange, key) = match route {
            Route::To { querier, key } => {
                (self.exchange_at(querier, |client| client.ask_at(querier, expression, key)), key)
            }
            Route::Failover { first } => {
                // Use a new client each time, as each run of the command would.
                let client = self.lab.client().inspect(|client| client.prefer(first));
                (self.exchange(None, || client?.ask(expression)), None)
            }
        };
        let answer = if exchange.code == Some(200) { exchange.json() } else { Default::default() };
        let listed = answer["hosts"].as_array().into_iter().flatten().filter_map(|h| h.as_str());
        self.recorder.record(Event::Ask(Ask {
            exchange,
            expression: expression.into(),
            key: key.map(Into::into),
            truth: truth as u64,
            false_hosts: listed.filter(|host| !matches(host)).map(Into::into).collect(),
        }));
        self.ids().extend(answer["id"].as_str().map(Into::into));
        answer
    }

    /// Reads an answer or its evidence. Returns whether the reply was definite: a 200 or a 404.
    pub fn read(&self, querier: usize, id: &str, evidence: bool) -> bool {
        let path = format!("/v1/queries/{id}{}", if evidence { "/evidence" } else { "" });
        let mut exchange = self.exchange_at(querier, |client| client.get_at(querier, &path));
        let definite = matches!(exchange.code, Some(200 | 404));
        let body = (exchange.code == Some(200)).then(|| std::mem::take(&mut exchange.text));
        let digest = body.as_ref().map(|body| history::digest(body.as_bytes()));
        let is_new = |digest: &String| lock(&self.examined).insert(format!("{id} {digest}"));
        let registry = self.last_registry.get().unwrap_or(&self.first_registry);
        let must_wait = |body: &String| {
            let is_newer = |it: Dated| it.registry_version > registry.version;
            self.last_registry.get().is_none() && serde_json::from_str(body).is_ok_and(is_newer)
        };
        let body = body.filter(|it| evidence && !must_wait(it));
        let shows = body.filter(|_| digest.as_ref().is_some_and(is_new)).map(|body| {
            evidence_check::examine(body.as_bytes(), registry).map_err(|error| format!("{error:#}"))
        });
        self.recorder.record(Event::Read(Read {
            exchange,
            id: id.into(),
            evidence,
            digest,
            shows,
        }));
        definite
    }

    fn exchange_at(&self, querier: usize, send: impl FnOnce(&Client) -> Result<Reply>) -> Exchange {
        let (name, client) = &self.lines[querier];
        self.exchange(Some(name.clone()), || send(client))
    }

    fn exchange(&self, querier: Option<String>, send: impl FnOnce() -> Result<Reply>) -> Exchange {
        let (sent_ms, reply, ended_ms) = (self.recorder.now_ms(), send(), self.recorder.now_ms());
        let (code, text) = match reply {
            Ok(reply) => (Some(reply.status), String::from_utf8_lossy(&reply.body).into()),
            Err(error) => (None, format!("{error:#}")),
        };
        Exchange { querier, sent_ms, ended_ms, code, text }
    }
}

#[derive(serde::Deserialize)]
struct Dated {
    registry_version: u32,
}

fn fetch_registry(lab: &Lab) -> Result<Registry> {
    Ok(Registry::from_signed_json(&lab.client()?.get("/v1/fleet")?.success()?.body)?)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
