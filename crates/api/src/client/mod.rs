//! A blocking client for the queriers' HTTPS API.

mod change;
mod config;
mod events;
mod failover;
mod look_up;
mod lookout;
pub mod proxy;
mod tunnel;

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tallyproof_files as files;
use tallyproof_registry::SecretKey;
use tallyproof_sketch::{AskOptions, HostList, HostState};
use ureq::config::ConfigBuilder;
use ureq::http::header::RETRY_AFTER;
use ureq::http::{Method, Request, Uri};
use ureq::tls::{PemItem, RootCerts, TlsConfig};
use ureq::typestate::AgentScope;

pub use self::config::ClientConfig;
pub use self::events::Progress;
pub use self::tunnel::TunnelSocket;
use crate::OUT_OF_DATE_HEADER;
use crate::explain::OUT_OF_DATE;
use crate::refusal::RefusalCode;
use crate::restore::{NOT_KEPT, NOT_KEPT_HEADER};
use crate::signed_request::{ENCRYPTED, RequestHead, RequestSignature, SIGNATURE_HEADER};

/// A reply is promised within 5 s, and 150 ms of that is left for starting up and printing.
const GIVE_UP_AFTER: Duration = Duration::from_millis(4850);
/// Twice what a querier promises, so that a late reply is seen as late and not as lost.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const CHALLENGE: &str = "/v1/challenge";
const QUERIES: &str = "/v1/queries";
const IDEMPOTENCY_KEY: &str = "idempotency-key";
const CHANGE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long an urgent request waits for one querier, before it goes to the next as well.
const NEXT_QUERIER_AFTER: Duration = Duration::from_millis(500);
const MAX_REPLY_BYTES: u64 = 1 << 30;

/// Cheap to clone. Clones share connections.
#[derive(Clone)]
pub struct Client {
    http: ureq::Agent,
    urls: Arc<[String]>,
    token: Arc<str>,
    /// An agent's or relay's own key.
    node_key: Option<SecretKey>,
    /// The querier that last gave a usable reply, which is tried first.
    preferred: Arc<AtomicUsize>,
    /// Set by [`Client::for_one_question`].
    deadline: Option<Instant>,
    /// Set by [`Client::for_one_change`].
    change: Option<change::SharedChange>,
    /// Set by [`Client::for_one_command`]. Its next change dates from this.
    command: Option<Arc<Mutex<change::Start>>>,
    warn: fn(&'static str),
    watcher: Option<events::Watcher>,
}

/// What a querier sent back, whatever its HTTP status.
#[derive(Clone, Debug)]
pub struct Reply {
    pub status: u16,
    pub body: Vec<u8>,
    /// The querier could not be sure that this is current.
    pub is_out_of_date: bool,
    /// Its `Retry-After`, if it is a refusal.
    pub retry_after: Option<Duration>,
}

impl Client {
    pub fn new(config: &ClientConfig) -> Result<Self> {
        ensure!(!config.url.is_empty(), "no querier to talk to: give at least one URL");
        if let Some(url) = config.url.iter().find(|url| !url.starts_with("https://")) {
            bail!("{url:?} is not a querier's URL: write it as https://HOST:PORT");
        }
        let http = https_agent(config.ca_cert.as_deref())?
            .no_delay(true)
            .proxy(proxy::choose(config.proxy.as_deref(), &config.url)?)
            .input_buffer_size(32 << 10)
            .output_buffer_size(16 << 10)
            .max_idle_connections(256)
            .max_idle_connections_per_host(64)
            .timeout_connect(Some(Duration::from_secs(3)))
            .build()
            .new_agent();
        Ok(Self {
            http,
            urls: config.url.iter().map(|url| url.trim_end_matches('/').to_owned()).collect(),
            token: config.token.trim().into(),
            node_key: None,
            preferred: Arc::default(),
            deadline: None,
            change: None,
            command: None,
            warn: |_| {},
            watcher: None,
        })
    }

    /// A client that shares these connections, with another token and its own choice of querier.
    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), preferred: Arc::default(), ..self.clone() }
    }

    /// Signs every request with an agent's or relay's `key`, and decrypts the replies with it.
    pub fn signing(self, key: &SecretKey) -> Self {
        Self { node_key: Some(key.clone()), ..self }
    }

    /// Calls `warn` whenever it settles for a reply that may be out of date, or no keeper has a change.
    pub fn warning_with(self, warn: fn(&'static str)) -> Self {
        Self { warn, ..self }
    }

    /// A client that tells `watcher` how far its questions have got, from other threads.
    pub fn watching(&self, watcher: impl Fn(Progress) + Send + Sync + 'static) -> Self {
        Self { watcher: Some(Arc::new(watcher)), ..self.clone() }
    }

    /// A client whose question, and the look-ups before and after it, all end within 5 s of now.
    /// A look-up may go to several queriers at once, so it must change nothing.
    pub fn for_one_question(&self) -> Self {
        Self { deadline: Some(Instant::now() + GIVE_UP_AFTER), ..self.clone() }
    }

    /// A client whose first change dates from now, and each later one from the reply to the last.
    /// So whatever it reads or waits for first, it undoes no change that is made meanwhile.
    pub fn for_one_command(self) -> Self {
        Self { command: Some(Arc::new(change::Start::now(&self).into())), ..self }
    }

    /// A client whose requests are all attempts of one change, so that it is made at most once.
    pub fn for_one_change(&self) -> Self {
        Self { change: Some(self.present_change()), ..self.clone() }
    }

    fn present_change(&self) -> change::SharedChange {
        self.change.clone().unwrap_or_else(|| Arc::new(change::Change::begin(self).into()))
    }

    /// Asks at whichever querier can answer, under one idempotency key, and ends within 5 s.
    /// If none can save an answer, it settles for a count that is not saved.
    pub fn ask(&self, expression: &str) -> Result<Reply> {
        self.ask_with(expression, &AskOptions::default())
    }

    /// Like [`Self::ask`], for a question with groups.
    pub fn ask_with(&self, expression: &str, options: &AskOptions) -> Result<Reply> {
        failover::ask(self, expression, options)
    }

    /// Asks one querier once. `querier` is a position in the config's `url`.
    pub fn ask_at(&self, querier: usize, expression: &str, key: Option<&str>) -> Result<Reply> {
        self.ask_with_at(querier, expression, &AskOptions::default(), key)
    }

    pub fn ask_with_at(
        &self,
        querier: usize,
        expression: &str,
        options: &AskOptions,
        key: Option<&str>,
    ) -> Result<Reply> {
        let body = question_json(expression, options).to_string();
        let key = key.map(|key| (IDEMPOTENCY_KEY, key));
        self.send(querier, Method::POST, QUERIES, body.as_bytes(), key, REPLY_TIMEOUT)
    }

    pub fn get_at(&self, querier: usize, path: &str) -> Result<Reply> {
        self.send(querier, Method::GET, path, &[], None, REPLY_TIMEOUT)
    }

    /// Like `post` and `delete`, tries each querier in turn until one is able to serve. A reply
    /// that may be out of date is the last resort.
    pub fn get(&self, path: &str) -> Result<Reply> {
        self.send_to_any(Method::GET, path, &[])
    }

    pub fn post(&self, path: &str, body: &impl Serialize) -> Result<Reply> {
        self.send_to_any(Method::POST, path, &serde_json::to_vec(body)?)
    }

    /// Like `post`, but a querier that is frozen or cut off holds up the next only briefly, so
    /// several may act on the request. It returns once every attempt has ended, so that none
    /// arrives after the caller's next request.
    pub fn post_urgently(&self, path: &str, body: &impl Serialize) -> Result<Reply> {
        let (body, (sender, outcomes)) = (&serde_json::to_vec(body)?, mpsc::channel());
        let mut ended = Vec::new();
        let is_final = |outcome: &Result<Reply>| outcome.as_ref().is_ok_and(Reply::is_final);
        thread::scope(|scope| {
            for querier in self.in_order() {
                let sender = &sender;
                let attempt = move || {
                    let outcome = self.send(querier, Method::POST, path, body, None, REPLY_TIMEOUT);
                    sender.send((querier, outcome)).ok();
                };
                if thread::Builder::new().spawn_scoped(scope, attempt).is_err() {
                    attempt();
                }
                ended.extend(outcomes.recv_timeout(NEXT_QUERIER_AFTER));
                if ended.iter().any(|(_, outcome)| is_final(outcome)) {
                    break;
                }
            }
        });
        ended.extend(outcomes.try_iter());
        let best = ended.into_iter().max_by_key(|(_, it)| (is_final(it), worth(it)));
        let (querier, outcome) = best.context("no querier was tried")?;
        self.prefer(querier);
        outcome
    }

    pub fn put(&self, path: &str, body: &impl Serialize) -> Result<Reply> {
        self.send_to_any(Method::PUT, path, &serde_json::to_vec(body)?)
    }

    pub fn delete(&self, path: &str) -> Result<Reply> {
        self.send_to_any(Method::DELETE, path, &[])
    }

    /// All the hosts in this state that the saved answer with this ID knows of. They may be very
    /// many, so no deadline applies.
    pub fn answer_hosts(&self, id: &str, state: HostState) -> Result<HostList> {
        let id = percent_encoding::utf8_percent_encode(id, percent_encoding::NON_ALPHANUMERIC);
        let state = state.name();
        let patient = Self { deadline: None, ..self.clone() };
        patient.get(&format!("{QUERIES}/{id}/hosts?state={state}"))?.success()?.json()
    }

    /// Repeats a request to change the registry until the change has taken effect.
    pub fn until_done(&self, request: impl Fn(&Self) -> Result<Reply>) -> Result<Reply> {
        let (client, deadline) = (self.for_one_change(), Instant::now() + CHANGE_TIMEOUT);
        let (mut accepted, mut pause) = (false, Duration::from_millis(300));
        loop {
            let outcome = request(&client);
            match &outcome {
                Ok(reply) if reply.status == 202 => accepted = true,
                Ok(reply) if matches!(reply.status, 429 | 503) => {}
                // Retry a connection failure only once the change is accepted. Before that, the
                // likelier cause is a mistake in the client's config.
                Err(_) if accepted => {}
                _ => return outcome?.success(),
            }
            let told = outcome.as_ref().ok().and_then(|it| it.retry_after).unwrap_or_default();
            if Instant::now() + told >= deadline {
                outcome?.success()?;
                bail!("the change is saved but has not taken effect yet: run this again to check");
            }
            thread::sleep(pause.mul_f64(rand::random_range(0.75..1.25)).max(spread(told)));
            // Back off further from a querier in trouble, since thousands of clients may be
            // waiting.
            let healthy = outcome.is_ok_and(|reply| reply.status == 202);
            pause = pause.mul_f64(1.5).min(Duration::from_secs(if healthy { 2 } else { 15 }));
        }
    }

    /// Tries `querier` first from now on, so that many clients can spread themselves out.
    pub fn prefer(&self, querier: usize) {
        self.preferred.store(querier % self.urls.len(), Ordering::Relaxed);
    }

    /// The addresses from which this machine would reach the queriers. Nothing is sent to them.
    pub fn own_addresses(&self) -> Vec<IpAddr> {
        let resolve = |url: &String| {
            let uri: Uri = url.parse().ok()?;
            (uri.host()?.trim_matches(['[', ']']), 443).to_socket_addrs().ok()
        };
        let source = |to: SocketAddr| {
            let any: IpAddr = if to.is_ipv6() {
                Ipv6Addr::UNSPECIFIED.into()
            } else {
                Ipv4Addr::UNSPECIFIED.into()
            };
            let socket = UdpSocket::bind((any, 0)).ok()?;
            socket.connect(to).and_then(|()| socket.local_addr()).ok().map(|it| it.ip())
        };
        let sources = self.urls.iter().filter_map(resolve).flatten().filter_map(source);
        sources.collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn in_order(&self) -> impl Iterator<Item = usize> + use<> {
        let (first, count) = (self.preferred.load(Ordering::Relaxed), self.urls.len());
        (first..first + count).map(move |querier| querier % count)
    }

    fn send_to_any(&self, method: Method, path: &str, body: &[u8]) -> Result<Reply> {
        if crate::changes::changing(method.as_str(), path).is_some() {
            return change::send(self, method, path, body);
        }
        let outcome = match self.deadline {
            Some(deadline) => look_up::race(self, (method, path, body), deadline),
            None => self.send_in_turn(method, path, body, None),
        };
        if outcome.as_ref().is_ok_and(|reply| reply.is_out_of_date && reply.status != 503) {
            (self.warn)(OUT_OF_DATE);
        }
        outcome
    }

    fn send_in_turn(
        &self,
        method: Method,
        path: &str,
        body: &[u8],
        header: Option<(&str, &str)>,
    ) -> Result<Reply> {
        let mut outcome = Err(anyhow!("no querier was tried"));
        for querier in self.in_order() {
            let timeout = REPLY_TIMEOUT + crate::lists::saving_time(body.len());
            match self.send(querier, method.clone(), path, body, header, timeout) {
                Ok(reply) if reply.is_final() => {
                    self.prefer(querier);
                    return Ok(reply);
                }
                // A question's own timeout is as short at every querier.
                Ok(reply) if path == QUERIES && reply.is_out_of_time() => return Ok(reply),
                latest if worth(&latest) >= worth(&outcome) => outcome = latest,
                _ => {}
            }
        }
        outcome
    }

    fn send(
        &self,
        querier: usize,
        method: Method,
        path: &str,
        body: &[u8],
        header: Option<(&str, &str)>,
        timeout: Duration,
    ) -> Result<Reply> {
        let Some(node_key) = &self.node_key else {
            return self.exchange(querier, method, path, body, header, timeout);
        };
        let head = RequestHead { method: method.as_str(), path, token: &self.token };
        let signed = || {
            let challenge = self.exchange(querier, Method::GET, CHALLENGE, &[], None, timeout)?;
            let challenge = challenge.success()?.json()?;
            let signature = RequestSignature::new(node_key, challenge, head, body).to_string();
            let header = Some((SIGNATURE_HEADER, &*signature));
            self.exchange(querier, method.clone(), path, body, header, timeout)
        };
        // A challenge goes stale if the querier restarts, or this host sleeps, before it is used.
        match signed()? {
            Reply { status: 412, .. } => signed(),
            reply => Ok(reply),
        }
    }

    fn exchange(
        &self,
        querier: usize,
        method: Method,
        path: &str,
        body: &[u8],
        header: Option<(&str, &str)>,
        timeout: Duration,
    ) -> Result<Reply> {
        let url = &self.urls[querier];
        let watcher = self.watcher.as_ref().filter(|_| method == Method::POST && path == QUERIES);
        let mut request = Request::builder()
            .method(method)
            .uri(format!("{url}{path}"))
            .header("authorization", format!("Bearer {}", self.token))
            .header("content-type", "application/json");
        for (name, value) in
            header.into_iter().chain(watcher.map(|_| ("accept", events::MEDIA_TYPE)))
        {
            request = request.header(name, value);
        }
        let request = request.body(body).with_context(|| format!("cannot request {url}{path}"))?;
        let exchange = |max_idle_age| {
            let request = self
                .http
                .configure_request(request.clone())
                .max_idle_age(max_idle_age)
                .timeout_send_body(Some(
                    timeout + crate::lists::upload_time(request.method().as_str(), path),
                ))
                .timeout_recv_response(Some(timeout))
                // Other replies may be hundreds of megabytes, and take as long as their link needs.
                .timeout_recv_body((path == QUERIES).then_some(timeout))
                // A querier that loses power in mid-reply never closes the connection.
                .timeout_per_read(Some(timeout.max(REPLY_TIMEOUT)))
                .build();
            let mut response = self.http.run(request)?;
            let has_events = response.body().mime_type() == Some(events::MEDIA_TYPE);
            if let Some(watcher) = watcher.filter(|_| has_events) {
                let stream = response.body_mut().with_config().limit(MAX_REPLY_BYTES).reader();
                return Ok((events::read(io::BufReader::new(stream), watcher)?, false));
            }
            let body = response.body_mut().with_config().limit(MAX_REPLY_BYTES).read_to_vec()?;
            let is_encrypted = response.body().mime_type() == Some(ENCRYPTED);
            if response.headers().contains_key(NOT_KEPT_HEADER) {
                (self.warn)(NOT_KEPT);
            }
            let is_out_of_date = response.headers().contains_key(OUT_OF_DATE_HEADER);
            let status = response.status().as_u16();
            let retry_after = response.headers().get(RETRY_AFTER).filter(|_| status >= 400);
            let retry_after = retry_after.and_then(|it| it.to_str().ok()?.parse::<u32>().ok());
            let retry_after = retry_after.map(|seconds| Duration::from_secs(seconds.into()));
            Ok((Reply { status, body, is_out_of_date, retry_after }, is_encrypted))
        };
        // A querier that lost power resets its old connections once it is back, and one that
        // refuses a request before its body has come closes that connection. Reads and questions
        // change nothing in the fleet, so they are safe to repeat on a new connection.
        let may_repeat = request.method() == Method::GET || path == QUERIES;
        let (mut reply, is_encrypted) = match exchange(self.http.config().max_idle_age()) {
            Err(ureq::Error::Io(error)) if may_repeat && was_closed(&error) => {
                exchange(Duration::ZERO)
            }
            outcome => outcome,
        }
        .with_context(|| format!("no reply from {url}"))?;
        if let Some(key) = self.node_key.as_ref().filter(|_| is_encrypted) {
            let body = key.decrypt(&reply.body);
            reply.body = body.with_context(|| format!("cannot decrypt {url}'s reply"))?;
        }
        Ok(reply)
    }
}

impl Reply {
    fn is_out_of_time(&self) -> bool {
        let code = serde_json::json!(RefusalCode::OutOfTime);
        self.json::<serde_json::Value>().is_ok_and(|it| it["code"] == code)
    }

    /// Whether no other querier could do better.
    fn is_final(&self) -> bool {
        !matches!(self.status, 502..=504) && !self.is_out_of_date
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_slice(&self.body).with_context(|| {
            format!("cannot make sense of a reply with HTTP status {}", self.status)
        })
    }

    /// Turns a refusal into an error that gives its reason.
    pub fn success(self) -> Result<Self> {
        if (200..300).contains(&self.status) {
            return Ok(self);
        }
        match self.json::<Value>().ok().as_ref().and_then(|body| body["reason"].as_str()) {
            Some(reason) => bail!("{reason}"),
            None => bail!("the querier replied with HTTP status {}", self.status),
        }
    }
}

/// Ranks the outcomes that are not final. Old state says more than a refusal does, and a refusal
/// more than a failure to connect.
fn worth(outcome: &Result<Reply>) -> Option<(bool, bool)> {
    outcome.as_ref().ok().map(|reply| (reply.status < 300, reply.status != 503))
}

/// A little longer, so that clients which were refused together do not come back together.
fn spread(pause: Duration) -> Duration {
    pause.mul_f64(rand::random_range(1.0..1.2))
}

fn question_json(expression: &str, options: &AskOptions) -> Value {
    json!({ "where": expression, "group_by": options.group_by, "since_s": options.since_s, "patience_ms": options.patience_ms() })
}

fn was_closed(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}

/// How every HTTPS client of ours begins. It follows no redirect, and takes any status for a reply.
pub fn https_agent(ca_cert: Option<&Path>) -> Result<ConfigBuilder<AgentScope>> {
    let tls = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(crate::tls::provider())
        .root_certs(root_certs(ca_cert)?)
        .build();
    Ok(ureq::Agent::config_builder().tls_config(tls).http_status_as_error(false).max_redirects(0))
}

/// The certificates in `ca_cert`, or the public certificate authorities if there is no file.
pub fn root_certs(ca_cert: Option<&Path>) -> Result<RootCerts> {
    let Some(path) = ca_cert else { return Ok(RootCerts::WebPki) };
    let certs: Vec<_> = ureq::tls::parse_pem(&files::read(path)?)
        .filter_map(|item| match item {
            Ok(PemItem::Certificate(cert)) => Some(cert),
            _ => None,
        })
        .collect();
    ensure!(
        !certs.is_empty(),
        "{} holds no certificate, as the fleet's ca.pem does",
        path.display()
    );
    Ok(RootCerts::new_with_certs(&certs))
}
