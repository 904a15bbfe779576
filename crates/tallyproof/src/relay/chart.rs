//! Keeping a relay's chart current.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tallyproof_net::Waker;
use tallyproof_protocol::{Relay, Time};
use tallyproof_registry::{Chart, SecretKey};

use crate::client::Client;
use crate::config::{ClientConfig, RelayConfig};
use crate::enrolment::{Badge, ChartNews, Member, Readmission, RelayApplication, RelayIdentity};
use crate::errand::{Errand, Fetched, get_or_ask_back_in};
use crate::files;

/// Spreads out the requests of relays that all start, or all hear of a new version, at once.
const SPREAD: Duration = Duration::from_secs(1);
/// Questions may be going unheard while the chart is stale, so the pause stays short.
const RETRY_AT_MOST: Duration = Duration::from_secs(10);
/// Anyone can send a datagram under an unknown key, so those prompt a look no more often than this.
const DOUBT_AT_MOST_EVERY: Duration = Duration::from_secs(15);
/// A large chart is megabytes, and an old copy only means a longer delta after a restart.
const SAVE_AT_MOST_EVERY: Duration = Duration::from_secs(60);

/// Beside `chart_file`.
pub const CERTIFICATE_FILE: &str = "certificate.json";

pub struct ChartKeeper {
    errand: Errand<Fetched>,
    key: SecretKey,
    /// Relays that enrolled in round 1 have none.
    readmission: Option<Readmission<RelayApplication>>,
    path: PathBuf,
    saved_version: u32,
    save_after: Instant,
    doubt_after: Instant,
}

/// The newest chart on this relay's disk.
pub fn load(config: &RelayConfig) -> Result<Chart> {
    let first = Chart::from_bytes(&files::read(&config.chart_file)?).with_context(|| {
        format!("{} is not a chart: enrol this relay again", config.chart_file.display())
    })?;
    let saved = files::read(&path(config)).ok().and_then(|bytes| intact(&bytes));
    let newer = saved.filter(|it| it.fleet_key == first.fleet_key && it.version > first.version);
    Ok(newer.unwrap_or(first))
}

impl ChartKeeper {
    pub fn new(config: &RelayConfig, key: &SecretKey, chart: &Chart, waker: Waker) -> Self {
        let client = ClientConfig {
            url: config.queriers.clone(),
            token: Badge::new(Member::Relay(chart.relay), key, chart.fleet_key).token(),
            ca_cert: Some(config.ca_cert.clone()),
        };
        let readmission = files::read(&config.chart_file.with_file_name(CERTIFICATE_FILE));
        Self {
            errand: Errand::new(client, waker, SPREAD),
            key: key.clone(),
            readmission: readmission.ok().and_then(|json| serde_json::from_slice(&json).ok()),
            path: path(config),
            saved_version: chart.version,
            save_after: Instant::now(),
            doubt_after: Instant::now(),
        }
    }

    pub fn due(&self) -> Option<Instant> {
        self.errand.due()
    }

    pub fn tend(&mut self, relay: &mut Relay, now: Time) {
        let may_lack_key = relay.take_saw_unknown_key() && Instant::now() >= self.doubt_after;
        if may_lack_key {
            self.doubt_after = Instant::now() + DOUBT_AT_MOST_EVERY;
        }
        if may_lack_key || relay.wanted_version().is_some() {
            self.errand.hasten(SPREAD, RETRY_AT_MOST);
        }
        let request = || {
            let path = format!("/v1/chart?have={}", relay.chart().version);
            let readmission = self.readmission.clone().map(|it| ("/v1/readmissions/relays", it));
            move |client: &Client| get_or_ask_back_in(client, &path, readmission)
        };
        let Some(fetched) = self.errand.poll(request) else { return };
        match fetched.and_then(|fetched| self.apply(relay, fetched, now)) {
            Ok((_, again)) if relay.wanted_version().is_none() => self.errand.rest(again),
            Ok((true, _)) => self.errand.rest(SPREAD),
            // That querier has not heard of the version yet.
            Ok((false, _)) => self.errand.back_off(),
            Err(error) => {
                tracing::info!("cannot check for a newer chart: {error:#}");
                self.errand.back_off();
            }
        }
        if Instant::now() >= self.save_after {
            self.save(relay.chart());
        }
    }

    pub fn save(&mut self, chart: &Chart) {
        if chart.version > self.saved_version {
            let bytes = chart.to_bytes();
            let checked = [blake3::hash(&bytes).as_bytes(), &bytes[..]].concat();
            files::write(&self.path, &checked).unwrap_or_else(|error| tracing::warn!("{error:#}"));
            self.saved_version = chart.version;
            self.save_after = Instant::now() + SAVE_AT_MOST_EVERY;
        }
    }

    /// Returns whether the chart changed, and when to look again.
    fn apply(
        &mut self,
        relay: &mut Relay,
        fetched: Fetched,
        now: Time,
    ) -> Result<(bool, Duration)> {
        let (chart, again) = match fetched {
            Fetched::Readmitted(reply) => (Some(reply.json::<RelayIdentity>()?.chart), SPREAD),
            Fetched::Got(reply) => {
                let ChartNews { signed_delta, again_in_s } = postcard::from_bytes(&reply.body)?;
                let chart = signed_delta.map(|delta| relay.chart().updated(&delta)).transpose()?;
                (chart, Duration::from_secs(again_in_s.into()))
            }
        };
        let Some(chart) = chart else { return Ok((false, again)) };
        tracing::debug!(version = chart.version, "updated the chart");
        if chart.contradicts(relay.chart()) {
            tracing::warn!("the registry was restored, so this relay is starting afresh");
            let badge = Badge::new(Member::Relay(chart.relay), &self.key, chart.fleet_key);
            self.errand.set_token(badge.token());
            let contacts = relay.contacts();
            *relay = Relay::new(self.key.clone(), chart, now);
            relay.restore(contacts);
            self.save_after = Instant::now();
        } else {
            if chart.rotations != relay.chart().rotations {
                self.save_after = Instant::now();
            }
            relay.update(chart);
        }
        Ok((true, again))
    }
}

/// A key that the disk has damaged would be carried forward by every delta, hence the hash.
fn intact(file: &[u8]) -> Option<Chart> {
    let (hash, bytes) = file.split_first_chunk::<32>()?;
    (blake3::hash(bytes) == *hash).then(|| Chart::from_bytes(bytes).ok())?
}

fn path(config: &RelayConfig) -> PathBuf {
    config.data_dir.join("newest-chart.bin")
}
