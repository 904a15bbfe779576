//! Keeping a relay's view current.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tallyproof_api::client::Client;
use tallyproof_api::enrolment::{
    Member, Readmission, RelayApplication, RelayIdentity, RelayViewUpdate,
};
use tallyproof_daemon::background_fetch::{
    BackgroundFetch, Caller, Fetched, ShutOut, get_or_ask_back_in,
};
use tallyproof_daemon::saver::Saver;
use tallyproof_files as files;
use tallyproof_net::Waker;
use tallyproof_protocol::Relay;
use tallyproof_registry::{RelayView, SecretKey};

use crate::config::RelayConfig;
use crate::keepsake::Keeper;

/// Spreads out the requests of relays that all start, or all hear of a new version, at once.
const SPREAD: Duration = Duration::from_secs(1);
/// The longest retry pause. It is short, because hosts may go unheard while the relay view is
/// stale.
const RETRY_AT_MOST: Duration = Duration::from_secs(10);
/// Anyone can send a datagram under an unknown key, so such datagrams trigger a fetch at most this
/// often.
const UNKNOWN_KEY_BACKOFF: Duration = Duration::from_secs(15);
/// A large relay view is megabytes. It is saved sooner than this only for new keys, or with the
/// addresses of its agents.
const SAVE_AT_MOST_EVERY: Duration = Duration::from_secs(60);

/// The relay's certificate, which is kept in the same directory as `chart_file`.
pub const CERTIFICATE_FILE: &str = "certificate.json";

/// The keys of the agents that the relay has stopped serving, in `data_dir`.
pub const DEPARTED_FILE: &str = "departed.bin";

pub struct RelayViewUpdater {
    fetcher: BackgroundFetch<Fetched>,
    /// `None` for a relay that was enrolled by the first release.
    readmission: Option<Readmission<RelayApplication>>,
    keeper: Keeper,
    /// When a ready querier last replied. A restored ledger learns from that how long the lost one lived.
    in_touch_at: Option<Instant>,
    path: PathBuf,
    saver: Saver,
    saved_version: u32,
    save_after: Instant,
    unknown_key_after: Instant,
}

/// The newest relay view on this relay's disk.
pub fn load(config: &RelayConfig) -> Result<RelayView> {
    let first = RelayView::from_bytes(&files::read(&config.chart_file)?).with_context(|| {
        format!("{} is not a relay view: enrol this relay again", config.chart_file.display())
    })?;
    let saved = files::read(&path(config)).ok().and_then(|bytes| intact(&bytes));
    let newer = saved.filter(|it| it.fleet_key == first.fleet_key && it.version > first.version);
    Ok(newer.unwrap_or(first))
}

impl RelayViewUpdater {
    pub fn new(
        config: &RelayConfig,
        key: &SecretKey,
        view: &RelayView,
        waker: Waker,
        saver: Saver,
    ) -> Self {
        let caller = Caller {
            member: Member::Relay(view.relay),
            key: key.clone(),
            queriers: config.queriers.clone(),
            ca_cert: config.ca_cert.clone(),
            proxy: None,
        };
        let readmission = files::read(&config.chart_file.with_file_name(CERTIFICATE_FILE));
        Self {
            keeper: Keeper::new(&config.data_dir, &caller),
            fetcher: BackgroundFetch::new(caller, waker, SPREAD),
            readmission: readmission.ok().and_then(|json| serde_json::from_slice(&json).ok()),
            in_touch_at: None,
            path: path(config),
            saver,
            saved_version: view.version,
            save_after: Instant::now(),
            unknown_key_after: Instant::now(),
        }
    }

    pub fn caller(&self) -> &Caller {
        &self.fetcher.caller
    }

    pub fn due(&self) -> Option<Instant> {
        self.fetcher.due()
    }

    pub fn update(&mut self, relay: &mut Relay) {
        let may_lack_key = relay.take_saw_unknown_key() && Instant::now() >= self.unknown_key_after;
        if may_lack_key {
            self.unknown_key_after = Instant::now() + UNKNOWN_KEY_BACKOFF;
        }
        if may_lack_key || relay.wanted_version().is_some() {
            self.fetcher.expedite(SPREAD, RETRY_AT_MOST);
        }
        let request = |_: &Caller| {
            let mut path = format!("/v1/chart?have={}&has_rotations=true", relay.view().version);
            if let Some(at) = self.in_touch_at {
                path += &format!("&in_touch_ago_s={}", at.elapsed().as_secs());
            }
            if let Some(Readmission { application, certificate }) = &self.readmission {
                let address: String =
                    application.address.bytes().map(|it| format!("%{it:02x}")).collect();
                path += &format!("&address={address}&certificate={}", certificate.token());
            }
            let readmission = self.readmission.clone().map(|it| ("/v1/readmissions/relays", it));
            move |client: &Client| get_or_ask_back_in(client, &path, readmission)
        };
        let Some(fetched) = self.fetcher.poll(request) else { return };
        let is_current = matches!(&fetched, Ok(Fetched::Got(reply)) if !reply.is_out_of_date);
        self.in_touch_at = is_current.then(Instant::now).or(self.in_touch_at);
        if fetched.as_ref().err().is_none_or(|error| error.is::<ShutOut>()) {
            relay.set_removed(fetched.is_err());
            if fetched.is_err() {
                self.keeper.discard();
            }
        }
        match fetched.and_then(|fetched| self.apply(relay, fetched)) {
            Ok((_, again)) if relay.wanted_version().is_none() => self.fetcher.rest(again),
            Ok((true, _)) => self.fetcher.rest(SPREAD),
            // The querier that replied does not have the wanted version yet.
            Ok((false, _)) => self.fetcher.back_off(),
            Err(error) => {
                tracing::info!("cannot check for a newer relay view: {error:#}");
                self.fetcher.back_off();
            }
        }
        if Instant::now() >= self.save_after {
            self.save(relay);
        }
    }

    /// The departed agents go first, since only the older view has their keys.
    pub fn save(&mut self, relay: &Relay) {
        let view = relay.view();
        if view.version > self.saved_version {
            let departed = postcard::to_stdvec(&relay.departed()).expect("keys always encode");
            self.saver.save(&self.path.with_file_name(DEPARTED_FILE), departed, files::write);
            let bytes = view.to_bytes();
            let checked = [blake3::hash(&bytes).as_bytes(), &bytes[..]].concat();
            self.saver.save(&self.path, checked, files::write);
            self.saved_version = view.version;
            self.save_after = Instant::now() + SAVE_AT_MOST_EVERY;
        }
    }

    /// Returns whether the relay view changed, and when to look again.
    fn apply(&mut self, relay: &mut Relay, fetched: Fetched) -> Result<(bool, Duration)> {
        let (view, again) = match fetched {
            Fetched::Readmitted(reply) => (Some(reply.json::<RelayIdentity>()?.view), SPREAD),
            Fetched::Got(reply) => {
                let RelayViewUpdate { signed_delta, again_in_s, is_keeper } =
                    postcard::from_bytes(&reply.body)?;
                match is_keeper {
                    true => self.keeper.keep(&self.fetcher.caller),
                    false => _ = self.keeper.pause(),
                }
                let view = signed_delta.map(|delta| relay.view().updated(&delta)).transpose()?;
                (view, Duration::from_secs(again_in_s.into()))
            }
        };
        let Some(view) = view else { return Ok((false, again)) };
        tracing::debug!(version = view.version, "updated the relay view");
        if view.contradicts(relay.view()) {
            tracing::warn!("the registry was restored, so this relay is starting afresh");
            self.fetcher.caller.member = Member::Relay(view.relay);
            relay.start_afresh(view, rand::random());
            self.save_after = Instant::now();
        } else {
            if view.rotations != relay.view().rotations {
                self.save_after = Instant::now();
            }
            relay.update(view);
        }
        Ok((true, again))
    }
}

/// Checks the saved view against its hash. Otherwise a key corrupted on disk would survive every
/// later delta.
fn intact(file: &[u8]) -> Option<RelayView> {
    let (hash, bytes) = file.split_first_chunk::<32>()?;
    (blake3::hash(bytes) == *hash).then(|| RelayView::from_bytes(bytes).ok())?
}

fn path(config: &RelayConfig) -> PathBuf {
    config.data_dir.join("newest-chart.bin")
}
