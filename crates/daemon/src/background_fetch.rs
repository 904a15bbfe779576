//! An enrolled node's occasional request to the queriers, made without stalling its one thread.
//!
//! Each request gets a thread and a connection that last only as long as it does, so that the
//! thousands of nodes at rest hold neither.

use std::fmt;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use tallyproof_api::client::{Client, ClientConfig, Reply};
use tallyproof_api::clones::Sign;
use tallyproof_api::enrolment::{Member, Readmission};
use tallyproof_net::Waker;
use tallyproof_registry::SecretKey;

const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// An enrolled node, and where its queriers are.
#[derive(Clone)]
pub struct Caller {
    pub member: Member,
    pub key: SecretKey,
    pub queriers: Vec<String>,
    pub ca_cert: PathBuf,
    pub proxy: Option<String>,
}

impl Caller {
    /// A client with no connections yet, which tries a random querier first.
    pub fn client(&self) -> Result<Client> {
        let (url, ca_cert) = (self.queriers.clone(), Some(self.ca_cert.clone()));
        let (token, proxy) = (self.member.token(), self.proxy.clone());
        let client = Client::new(&ClientConfig { url, ca_cert, token, proxy })?;
        client.prefer(rand::random::<u8>().into());
        Ok(client.signing(&self.key))
    }
}

pub struct BackgroundFetch<T> {
    pub caller: Caller,
    waker: Waker,
    running: Option<Receiver<Result<T>>>,
    due: Instant,
    /// [`Self::expedite`] cannot move the next request earlier than this.
    not_before: Instant,
    pause: Duration,
}

impl<T: Send + 'static> BackgroundFetch<T> {
    /// The first request is due at a random time `within` from now.
    pub fn new(caller: Caller, waker: Waker, within: Duration) -> Self {
        let now = Instant::now();
        let due = now + within.mul_f64(rand::random());
        Self { caller, waker, running: None, due, not_before: now, pause: FIRST_PAUSE }
    }

    /// When [`Self::poll`] should next be called. `None` while a request is running, since the
    /// waker signals its end.
    pub fn due(&self) -> Option<Instant> {
        self.running.is_none().then_some(self.due)
    }

    /// Moves the next request to a random time `within` from now, or from the end of the current
    /// backoff. That backoff is first shortened to `pause_at_most`.
    pub fn expedite(&mut self, within: Duration, pause_at_most: Duration) {
        self.not_before = self.not_before.min(Instant::now() + pause_at_most);
        let latest = self.not_before.max(Instant::now()) + within;
        if self.due > latest {
            self.due = latest - within.mul_f64(rand::random());
        }
    }

    /// Cuts any rest or backoff short at `latest`.
    pub fn no_later_than(&mut self, latest: Instant) {
        (self.due, self.not_before) = (self.due.min(latest), self.not_before.min(latest));
    }

    /// Starts the request that `prepare` makes if one is due, and returns its outcome once that has
    /// come. The caller must then say how it went, with [`Self::rest`] or [`Self::back_off`].
    pub fn poll<R>(&mut self, prepare: impl FnOnce(&Caller) -> R) -> Option<Result<T>>
    where
        R: FnOnce(&Client) -> Result<T> + Send + 'static,
    {
        let Some(running) = &self.running else {
            if Instant::now() >= self.due {
                self.start(prepare(&self.caller));
            }
            return None;
        };
        let outcome = match running.try_recv() {
            Err(TryRecvError::Empty) => return None,
            Err(TryRecvError::Disconnected) => Err(anyhow!("cannot start a thread")),
            Ok(outcome) => outcome,
        };
        self.running = None;
        Some(outcome)
    }

    /// Records a success: resets the backoff, and schedules the next request `about` from now.
    pub fn rest(&mut self, about: Duration) {
        self.pause = FIRST_PAUSE;
        self.not_before = Instant::now();
        self.due = self.not_before + jittered(about);
    }

    /// Records a failure. The pause doubles each time, so that a failing fleet does not overload
    /// the queriers.
    pub fn back_off(&mut self) {
        self.back_off_up_to(LONGEST_PAUSE);
    }

    pub fn back_off_up_to(&mut self, longest: Duration) {
        let pause = self.pause.min(longest);
        self.not_before = Instant::now() + jittered(pause);
        self.due = self.not_before;
        self.pause = FIRST_PAUSE.max(pause * 2);
    }

    fn start(&mut self, request: impl FnOnce(&Client) -> Result<T> + Send + 'static) {
        let (sender, receiver) = mpsc::channel();
        let (caller, waker) = (self.caller.clone(), self.waker.clone());
        let request = move || request(&caller.client()?);
        let spawned = std::thread::Builder::new().name("fetch".into()).spawn(move || {
            sender.send(request()).ok();
            waker.wake();
        });
        if spawned.is_err() {
            self.waker.wake();
        }
        self.running = Some(receiver);
    }
}

fn jittered(about: Duration) -> Duration {
    about.mul_f64(rand::random_range(0.75..1.25))
}

/// GETs `path`. On a 401, the queriers have forgotten this node, so it POSTs the readmission to the
/// given route.
pub fn get_or_ask_back_in(
    client: &Client,
    path: &str,
    readmission: Option<(&str, Readmission<impl Serialize>)>,
) -> Result<Fetched> {
    match (client.get(path)?, readmission) {
        (Reply { status: 401, .. }, Some((route, Readmission { application, certificate }))) => {
            let reply = client.with_token(&certificate.token()).post(route, &application)?;
            let reply = match reply.status {
                401 | 409 => reply.success().context(ShutOut)?,
                _ => reply.success()?,
            };
            ensure!(reply.status != 202, "the queriers had forgotten us, and are taking us back");
            Ok(Fetched::Readmitted(reply))
        }
        (Reply { status: 423, .. }, _) => Err(anyhow::Error::msg(Replaced)),
        (reply, _) => reply.success().map(Fetched::Got),
    }
}

/// The error that an agent gets once another machine has been given its name.
#[derive(Debug)]
pub struct Replaced;

impl fmt::Display for Replaced {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str(Sign::Replaced.reason())
    }
}

/// The error that a node gets once it is no member of the fleet, and cannot become one by itself.
#[derive(Debug)]
pub struct ShutOut;

impl fmt::Display for ShutOut {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str("the queriers will not take this node back")
    }
}

pub enum Fetched {
    Got(Reply),
    Readmitted(Reply),
}
