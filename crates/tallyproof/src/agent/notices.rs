//! Sends the agent's notices: "on" at start, retried until it succeeds, and "off" at shutdown, for
//! at most 3 s.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tallyproof_registry::{Credentials, SecretKey};

use crate::client::Client;
use crate::config::{AgentConfig, ClientConfig};
use crate::notice::{Notifier, Power};

/// The longest that a shutdown is held up.
const STOP_WITHIN: Duration = Duration::from_secs(3);
/// A querier that is frozen or has lost power does not refuse connections, so after this long the
/// next querier is tried in parallel.
const NEXT_QUERIER_AFTER: Duration = Duration::from_millis(600);
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Notices {
    notifier: Arc<Notifier>,
    queriers: ClientConfig,
}

impl Notices {
    pub fn new(config: &AgentConfig, key: &SecretKey, credentials: &Credentials) -> Self {
        let notifier = Notifier::new(credentials.agent, key.clone());
        let (url, ca_cert) = (config.queriers.clone(), Some(config.ca_cert.clone()));
        Self {
            notifier: notifier.into(),
            queriers: ClientConfig { url, ca_cert, ..<_>::default() },
        }
    }

    /// Returns at once. A thread tries until it succeeds, and then ends.
    pub fn switch_on(&self) {
        let notices = self.clone();
        spawn(move || {
            let mut pause = FIRST_PAUSE;
            // Stop if this thread holds the last reference, which means that the agent has since
            // taken another identity.
            while Arc::strong_count(&notices.notifier) > 1
                && let Err(error) = notices.send(rand::random::<u8>().into())
            {
                tracing::warn!("cannot give notice of being on: {error:#}");
                thread::sleep(pause.mul_f64(rand::random_range(0.75..1.25)));
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        });
    }

    /// Call this only after the agent has stopped answering, because a later receipt would mark the
    /// host as on again.
    pub fn switch_off(&self) -> Result<()> {
        self.notifier.set(Power::Off);
        let deadline = Instant::now() + STOP_WITHIN;
        let (sender, outcomes) = mpsc::channel();
        let mut failure = anyhow!("no querier replied within {STOP_WITHIN:?}");
        let mut querier = usize::from(rand::random::<u8>());
        while Instant::now() < deadline {
            let (notices, sender) = (self.clone(), sender.clone());
            spawn(move || drop(sender.send(notices.send(querier))));
            querier += 1;
            let next = deadline.min(Instant::now() + NEXT_QUERIER_AFTER);
            while let Ok(outcome) =
                outcomes.recv_timeout(next.saturating_duration_since(Instant::now()))
            {
                let Err(error) = outcome else { return Ok(()) };
                failure = error;
            }
        }
        Err(failure)
    }

    fn send(&self, first: usize) -> Result<()> {
        self.notifier.send(&Client::new(&self.queriers)?, first)?.success().map(drop)
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) {
    if let Err(error) = thread::Builder::new().name("notice".into()).spawn(work) {
        tracing::warn!("cannot start a thread to give notice: {error}");
    }
}
