//! Checking in with the queriers, which keeps an agent's card current and its host from expiring.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use tallyproof_net::Waker;
use tallyproof_protocol::Agent;
use tallyproof_registry::{Card, Credentials, PublicKey, SecretKey};

use crate::config::{AgentConfig, ClientConfig};
use crate::enrolment::{Badge, CheckIn, Member};
use crate::errand::Errand;
use crate::files;

/// On a lossy link a relay may take a few tries to answer. After this, it may have been replaced.
const PATIENCE: Duration = Duration::from_secs(5);
const FIRST_CHECK_IN_WITHIN: Duration = Duration::from_secs(60);

pub struct CardKeeper {
    errand: Errand,
    path: PathBuf,
    fleet_key: PublicKey,
    card: Card,
    /// How often the queriers want it to check in.
    period: Duration,
    /// Since when some relay has not been answering.
    unlinked_since: Option<Instant>,
}

impl CardKeeper {
    /// Also puts the newest card on this host's disk into `credentials`.
    pub fn new(
        config: &AgentConfig,
        key: &SecretKey,
        credentials: &mut Credentials,
        waker: Waker,
    ) -> Self {
        let (path, fleet_key) = (config.data_dir.join("card.json"), credentials.fleet_key);
        let saved = files::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok());
        if let Some::<(PublicKey, Card)>((fleet, card)) = saved
            && (fleet, card.store) == (fleet_key, credentials.card.store)
            && card.version > credentials.card.version
        {
            credentials.card = card;
        }
        let client = ClientConfig {
            url: config.queriers.clone(),
            token: Badge::new(Member::Agent(credentials.agent), key, fleet_key).token(),
            ca_cert: Some(config.ca_cert.clone()),
        };
        let errand = Errand::new(client, waker, FIRST_CHECK_IN_WITHIN);
        let (card, period) = (credentials.card.clone(), Duration::from_secs(600));
        Self { errand, path, fleet_key, card, period, unlinked_since: None }
    }

    pub fn due(&self) -> Option<Instant> {
        self.errand.due()
    }

    pub fn tend(&mut self, agent: &mut Agent) {
        let linked = agent.is_linked() && !self.card.relays.is_empty();
        self.unlinked_since = (!linked).then(|| self.unlinked_since.unwrap_or_else(Instant::now));
        let adrift = self.card.relays.is_empty()
            || self.unlinked_since.is_some_and(|since| since.elapsed() >= PATIENCE);
        if adrift {
            self.errand.hasten(PATIENCE, self.period);
        }
        let Some(reply) = self.errand.poll(|| "/v1/card".into()) else { return };
        match reply.and_then(|reply| reply.json()) {
            Ok(CheckIn { card, again_in_s }) => {
                self.period = Duration::from_secs(again_in_s.into());
                let moved = card.version > self.card.version && self.adopt(card, agent);
                if adrift && !moved {
                    self.errand.back_off();
                } else {
                    self.errand.rest(self.period);
                }
            }
            Err(error) => {
                tracing::warn!("cannot check in: {error:#}");
                self.errand.back_off();
            }
        }
    }

    /// Returns whether the relays have changed.
    fn adopt(&mut self, card: Card, agent: &mut Agent) -> bool {
        let moved = card.relays != self.card.relays;
        self.card = card.clone();
        agent.update(card);
        if moved {
            tracing::info!(version = self.card.version, "this store has new relays");
            self.unlinked_since = None;
            let json = serde_json::to_vec(&(self.fleet_key, &self.card)).expect("a card encodes");
            files::write(&self.path, &json).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
        moved
    }
}
