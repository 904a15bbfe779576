//! The keys that an agent holds: one set, or two while they are being rotated.

use tallyproof_registry::{AgentKeys, Credentials, PublicKey};
use tallyproof_sketch::ReceiptKey;

use crate::{
    Time,
    wire::{KeyVersions, LinkKey},
};

/// How long the old keys are accepted after a rotation. This must exceed a sweep's lifetime.
const KEY_OVERLAP: std::time::Duration = std::time::Duration::from_secs(10);

pub struct Keyring {
    oldest: Held,
    newer: Option<Box<Held>>,
    /// When the first sweep under `newer` arrived.
    switched_at: Option<Time>,
    pub missing_keys: Option<MissingKeys>,
}

/// One fleet key's secrets, and what is derived from them.
#[derive(Clone, Copy)]
pub struct Held {
    pub keys: AgentKeys,
    pub receipt: ReceiptKey,
    pub lan: LinkKey,
    pub direct: LinkKey,
}

/// Which keys the agent lacks, according to a relay, least urgent first. Only the queriers can hand
/// keys out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MissingKeys {
    /// The missing keys are not in use yet.
    Staged,
    /// A new sweep has come that the agent cannot open. Many hosts can learn this in the same
    /// instant, so they must spread their fetches.
    Swept,
    /// The missing keys are not in use yet, but the agent has just reconnected. The others were told
    /// earlier, and the switch would wait for it, so it should fetch them at once.
    StagedWhileCutOff,
    /// The missing keys are in use, so the agent cannot answer until it has fetched them.
    InForce,
}

impl Keyring {
    pub fn new(credentials: &Credentials) -> Self {
        let hold = |keys: AgentKeys| Held {
            keys,
            receipt: ReceiptKey::new(&keys.agent_secret),
            direct: LinkKey::direct(&keys.agent_secret),
            lan: LinkKey::of_store(&keys.question_secret, credentials.store_config.store),
        };
        let (oldest, newer) = (hold(credentials.keys), credentials.newer_keys.map(hold));
        Self { oldest, newer: newer.map(Box::new), switched_at: None, missing_keys: None }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Held> {
        [&self.oldest].into_iter().chain(self.newer.as_deref())
    }

    pub fn find(&self, fleet_key: &PublicKey) -> Option<&Held> {
        self.iter().find(|held| held.keys.fleet_key == *fleet_key)
    }

    /// Records that a sweep was signed with `fleet_key`. The first sweep under the newer key starts
    /// the countdown to retiring the older key.
    pub fn note_use(&mut self, now: Time, fleet_key: &PublicKey) {
        if *fleet_key != self.oldest.keys.fleet_key {
            self.switched_at.get_or_insert(now);
        }
    }

    /// The next check-in may be hours away, so an agent retires the old keys by itself.
    pub fn retire_if_due(&mut self, now: Time) {
        if self.switched_at.take_if(|at| now - *at > KEY_OVERLAP).is_some() {
            self.oldest = self.newer.take().map_or(self.oldest, |newer| *newer);
        }
    }

    /// Works out which keys are missing. A store config comes with every key that was staged at or
    /// before its version.
    pub fn compare(
        &mut self,
        store_config_version: u32,
        KeyVersions { in_force, newest }: KeyVersions,
        was_cut_off: bool,
    ) {
        let missing_keys = if store_config_version < in_force {
            MissingKeys::InForce
        } else if was_cut_off {
            MissingKeys::StagedWhileCutOff
        } else {
            MissingKeys::Staged
        };
        self.missing_keys =
            self.missing_keys.max((store_config_version < newest).then_some(missing_keys));
    }
}
