//! An enrolled node's occasional request to the queriers, made without stalling its one thread.
//!
//! Each request gets a thread and a connection that last only as long as it does, so that the
//! thousands of nodes at rest hold neither.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tallyproof_net::Waker;

use crate::client::{Client, Reply};
use crate::config::ClientConfig;

const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

pub struct Errand {
    config: ClientConfig,
    waker: Waker,
    running: Option<Receiver<Result<Reply>>>,
    due: Instant,
    /// No haste brings the next request before this.
    not_before: Instant,
    pause: Duration,
}

impl Errand {
    /// The first request is due at a random time `within` from now.
    pub fn new(config: ClientConfig, waker: Waker, within: Duration) -> Self {
        let now = Instant::now();
        let due = now + within.mul_f64(rand::random());
        Self { config, waker, running: None, due, not_before: now, pause: FIRST_PAUSE }
    }

    /// When [`Self::poll`] next has something to do, unless the waker rings first.
    pub fn due(&self) -> Option<Instant> {
        self.running.is_none().then_some(self.due)
    }

    /// Brings the next request forward, as far as the pause after a fruitless one allows. That
    /// pause is cut to `pause_at_most`.
    pub fn hasten(&mut self, within: Duration, pause_at_most: Duration) {
        self.not_before = self.not_before.min(Instant::now() + pause_at_most);
        let latest = self.not_before.max(Instant::now()) + within;
        if self.due > latest {
            self.due = latest - within.mul_f64(rand::random());
        }
    }

    /// Starts a GET of `path` if one is due, and returns its reply once that has come. The caller
    /// must then say how it went, with [`Self::rest`] or [`Self::back_off`].
    pub fn poll(&mut self, path: impl FnOnce() -> String) -> Option<Result<Reply>> {
        let Some(running) = &self.running else {
            if Instant::now() >= self.due {
                self.start(path());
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

    /// The request got what was wanted, so the next can wait about this long.
    pub fn rest(&mut self, about: Duration) {
        self.pause = FIRST_PAUSE;
        self.not_before = Instant::now();
        self.due = self.not_before + jittered(about);
    }

    /// It did not. The pause doubles each time, so that a whole fleet that is failing is no storm.
    pub fn back_off(&mut self) {
        self.not_before = Instant::now() + jittered(self.pause);
        self.due = self.not_before;
        self.pause = LONGEST_PAUSE.min(self.pause * 2);
    }

    fn start(&mut self, path: String) {
        let (sender, receiver) = mpsc::channel();
        let (config, waker) = (self.config.clone(), self.waker.clone());
        let request = move || {
            let client = Client::new(&config)?;
            client.prefer(rand::random::<u8>().into());
            client.get(&path)?.success()
        };
        let spawned = std::thread::Builder::new().name("errand".into()).spawn(move || {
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
