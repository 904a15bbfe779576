//! Keeps an agent's list of indicators current.
//!
//! Every sweep says which version is in force, so an agent never polls. When it is behind, it
//! fetches the change over HTTPS, at a random moment within the time that the sweep allows.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_api::client::Client;
use tallyproof_api::indicators::SignedDelta;
use tallyproof_daemon::background_fetch::{BackgroundFetch, Caller};
use tallyproof_facts::Scans;
use tallyproof_files as files;
use tallyproof_indicators::List;
use tallyproof_net::Waker;
use tallyproof_protocol::wire::{Definitions, IndicatorHint};
use tallyproof_registry::{Credentials, PublicKey, Signature};

use crate::config::AgentConfig;

/// The retry backoff grows to this, or to the sweep's spread time if that is longer.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct SignedList {
    list: List,
    signature: Signature,
}

pub struct IndicatorUpdater {
    scans: Arc<Scans>,
    /// The saved list. After start-up, it is read only to apply a delta to it.
    path: PathBuf,
    version: u32,
    /// Whether to fetch the list even if its number is no higher, as may be after a restore.
    pub is_outdated: bool,
    definitions: Arc<Definitions>,
    hint: IndicatorHint,
    fetcher: Option<BackgroundFetch<List>>,
    is_enabled: bool,
    waker: Waker,
}

impl IndicatorUpdater {
    pub fn new(config: &AgentConfig, credentials: &Credentials, waker: Waker) -> Self {
        let mut updater = Self {
            scans: Scans::new(&config.facts, config.data_dir.join("cleared-files")).into(),
            path: config.data_dir.join("indicators"),
            version: 0,
            is_outdated: false,
            definitions: Arc::default(),
            hint: IndicatorHint::default(),
            fetcher: None,
            is_enabled: config.facts.indicators.enabled,
            waker,
        };
        let saved = updater.is_enabled.then(|| load(&updater.path)).flatten();
        if let Some(saved) = saved.filter(|it| it.is_by(&fleet_keys(credentials))) {
            updater.adopt(&saved.list).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
        updater
    }

    pub fn scans(&self) -> Arc<Scans> {
        self.scans.clone()
    }

    /// Those that are being scanned for.
    pub fn definitions(&self) -> Arc<Definitions> {
        self.definitions.clone()
    }

    pub fn due(&self) -> Option<Instant> {
        self.fetcher.as_ref()?.due()
    }

    /// `hint` is from the latest sweep.
    pub fn update(&mut self, hint: IndicatorHint, credentials: &Credentials, caller: &Caller) {
        let spread = Duration::from_secs(hint.spread_s.into());
        if !self.is_enabled || (hint.version <= self.version && !self.is_outdated) {
            self.fetcher = None;
            return;
        }
        let new_fetcher = || BackgroundFetch::new(caller.clone(), self.waker.clone(), spread);
        let fetcher = self.fetcher.get_or_insert_with(new_fetcher);
        if std::mem::replace(&mut self.hint, hint) != hint {
            fetcher.expedite(spread, spread);
        }
        let request = |_: &Caller| {
            let (path, keys) = (self.path.clone(), fleet_keys(credentials));
            move |client: &Client| fetch(client, path, hint.version, &keys)
        };
        let Some(fetched) = fetcher.poll(request) else { return };
        match fetched.and_then(|list| self.adopt(&list)) {
            Ok(()) if self.version >= hint.version => self.fetcher = None,
            outcome => {
                outcome.unwrap_or_else(|error| tracing::warn!("no new indicators: {error:#}"));
                self.fetcher.iter_mut().for_each(|it| it.back_off_up_to(spread.max(LONGEST_PAUSE)));
            }
        }
    }

    fn adopt(&mut self, list: &List) -> Result<()> {
        let digests = list.indicators.iter().map(|it| (it.name.clone(), it.definition.digest()));
        self.definitions = Definitions(digests.collect()).into();
        self.scans.set(list).context("cannot start scanning for indicators")?;
        (self.version, self.is_outdated) = (list.version, false);
        tracing::info!(version = list.version, count = list.indicators.len(), "has indicators");
        Ok(())
    }
}

impl SignedList {
    fn is_by(&self, keys: &[PublicKey]) -> bool {
        let signed = self.list.signed_bytes();
        keys.iter().any(|key| key.verify(&signed, &self.signature))
    }
}

/// The fleet keys that the agent accepts. A saved list signed by a retired key is fetched again.
fn fleet_keys(credentials: &Credentials) -> Vec<PublicKey> {
    credentials.all_keys().map(|keys| keys.fleet_key).collect()
}

fn load(path: &std::path::Path) -> Option<SignedList> {
    postcard::from_bytes(&files::read(path).ok()?).ok()
}

fn fetch(client: &Client, path: PathBuf, want: u32, keys: &[PublicKey]) -> Result<List> {
    let held = load(&path).map(|saved| saved.list).unwrap_or_default();
    let signed = update(&held, want, keys, |have| {
        let reply = client.get(&format!("/v1/indicator-list?have={have}&want={want}"))?;
        Ok(postcard::from_bytes(&reply.success()?.body)?)
    })?;
    // If saving fails, the next change downloads the whole list instead of a delta.
    files::write_secret(&path, &postcard::to_stdvec(&signed)?)
        .unwrap_or_else(|error| tracing::warn!("{error:#}"));
    Ok(signed.list)
}

/// Applies the queriers' delta to `held`. If the result fails its signature, `held` is damaged or
/// predates a restore, so the whole list is fetched instead.
fn update(
    held: &List,
    want: u32,
    keys: &[PublicKey],
    get: impl Fn(u32) -> Result<SignedDelta>,
) -> Result<SignedList> {
    let after = |base: &List| {
        let SignedDelta { delta, signature } = get(base.version)?;
        anyhow::Ok(SignedList { list: base.after(delta), signature })
    };
    let mut signed = after(held)?;
    if !signed.is_by(keys) && held.version > 0 {
        signed = after(&List::default())?;
    }
    ensure!(signed.is_by(keys), "the list is not signed by the fleet key");
    ensure!(signed.list.version >= want, "the list is older than the one in force");
    Ok(signed)
}

#[cfg(test)]
mod tests {
    use tallyproof_indicators::{Definition, Delta, Indicator};
    use tallyproof_registry::SecretKey;

    use super::*;

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    fn list(version: u32, names: &[&str]) -> List {
        let indicator =
            |name: &&str| Indicator { name: name.to_string(), definition: Definition::default() };
        List { version, indicators: names.iter().map(indicator).collect() }
    }

    /// A delta that adds the indicators in `sent`, with a signature on the list `signed`.
    fn reply(sent: List, signed: &List, key: &SecretKey) -> Result<SignedDelta> {
        let delta = Delta { version: sent.version, added: sent.indicators, ..Delta::default() };
        Ok(SignedDelta { delta, signature: key.sign(&signed.signed_bytes()) })
    }

    #[test]
    fn a_list_that_is_forged_altered_or_old_is_refused() {
        let (genuine, keys) = (list(5, &["a", "b"]), [key(1).public()]);
        let take = |sent: &List, signer, want| {
            update(&List::default(), want, &keys, |_| reply(sent.clone(), &genuine, &key(signer)))
        };
        assert_eq!(take(&genuine, 1, 5).unwrap().list, genuine);
        assert!(take(&genuine, 2, 5).is_err());
        assert!(take(&list(5, &["a"]), 1, 5).is_err());
        assert!(take(&list(6, &["a", "b"]), 1, 6).is_err());
        assert!(take(&genuine, 1, 6).is_err());
    }

    #[test]
    fn a_copy_that_the_queriers_have_forgotten_is_replaced_whole() {
        let genuine = list(5, &["a", "b"]);
        let updated = update(&list(4, &["a", "forgotten"]), 5, &[key(1).public()], |have| {
            reply(if have == 0 { genuine.clone() } else { list(5, &["b"]) }, &genuine, &key(1))
        });
        assert_eq!(updated.unwrap().list, genuine);
    }
}
