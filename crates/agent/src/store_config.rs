//! Checking in with the queriers, which shows that the host is running and keeps its store config
//! current.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use tallyproof_api::client::Client;
use tallyproof_api::enrolment::Member;
use tallyproof_api::identity::{CheckIn, Identity, READMISSION};
use tallyproof_api::rollout::own_build;
use tallyproof_daemon::background_fetch::{
    BackgroundFetch, Caller, Fetched, Replaced, get_or_ask_back_in,
};
use tallyproof_daemon::saver::Saver;
use tallyproof_files as files;
use tallyproof_net::Waker;
use tallyproof_presence::{Period, Routine};
use tallyproof_protocol::wire::AGENT_VERSION;
use tallyproof_protocol::{Agent, Leave};
use tallyproof_registry::StoreConfig;
use tallyproof_registry::{Credentials, SecretKey, Settings};

use crate::config::AgentConfig;
use crate::identity;
use crate::key_fetch::KeyFetch;
use crate::missed::Missed;
use crate::notices::Notices;
use crate::tunnels::Fleet;

/// On a lossy link a relay may take a few tries to answer. After this long without a link, the
/// agent checks in, in case its relays have been replaced.
const UNLINKED_TIMEOUT: Duration = Duration::from_secs(5);
/// An agent that has lost every relay waits only about this long, whatever its backoff was.
const STRANDED_PAUSE: Duration = Duration::from_secs(1);
/// The first check-in tells the agent the fleet's period.
const FIRST_CHECK_IN_WITHIN: Duration = Duration::from_secs(10);
/// An unlinked agent waits between check-ins as long as the querier last said, up to this limit.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// A healthy disk has a new identity before it is used. The sweeps wait no longer for any other.
const SAVED_WITHIN: Duration = Duration::from_millis(100);

pub struct StoreConfigUpdater {
    fetcher: BackgroundFetch<CheckIn>,
    routine: Routine<Instant>,
    /// Why the latest request was made.
    reasons: Reasons,
    path: PathBuf,
    saver: Saver,
    identity: Identity,
    /// Whether the saved identity lacks the older of two sets of keys.
    is_retirement_saved: bool,
    /// When the agent lost its last working relay.
    unlinked_since: Option<Instant>,
    is_stranded: bool,
    /// How many hosts the fleet had at the last check-in.
    registered: u32,
    /// See [`CheckIn::querier_urls`].
    querier_urls: Vec<Option<String>>,
    keys: KeyFetch,
    missed: Missed,
}

#[derive(Clone, Copy, Default)]
struct Reasons {
    routine: bool,
    unlinked: bool,
    /// It stays set until such a check-in succeeds.
    missed: bool,
}

impl StoreConfigUpdater {
    pub fn new(
        config: &AgentConfig,
        key: &SecretKey,
        identity: Identity,
        waker: Waker,
        saver: Saver,
    ) -> Self {
        let caller = Caller {
            proxy: config.proxy.clone(),
            member: Member::Agent(identity.credentials.agent),
            key: key.clone(),
            queriers: config.queriers.clone(),
            ca_cert: config.ca_cert.clone(),
        };
        // An agent that enrolled before any relay had a place has nothing else to wake it.
        let has_relays = !identity.credentials.store_config.relays.is_empty();
        let within = if has_relays { FIRST_CHECK_IN_WITHIN } else { UNLINKED_TIMEOUT };
        let fetcher = BackgroundFetch::new(caller, waker, within);
        let (path, period) = (identity::saved_in(config), Period(Settings::default().check_in_s));
        Self {
            fetcher,
            routine: Routine::new(Instant::now(), period, &mut rand::rng()),
            reasons: Reasons::default(),
            path,
            saver,
            identity,
            is_retirement_saved: false,
            unlinked_since: None,
            is_stranded: false,
            registered: 0,
            querier_urls: Vec::new(),
            keys: KeyFetch::new(Instant::now()),
            missed: Missed::new(),
        }
    }

    pub fn credentials(&self) -> &Credentials {
        &self.identity.credentials
    }

    /// How to reach the queriers as this agent.
    pub fn caller(&self) -> &Caller {
        &self.fetcher.caller
    }

    /// What tunnels go by.
    pub fn fleet(&self) -> Fleet<'_> {
        Fleet { caller: self.caller(), urls: &self.querier_urls, hosts: self.registered }
    }

    pub fn due(&self) -> Instant {
        self.fetcher.due().into_iter().fold(self.missed.next_look(), Instant::min)
    }

    /// Returns an identity if the agent must start afresh as that. The caller must then replace both
    /// this updater and `agent`.
    pub fn update(&mut self, agent: &mut Agent, notices: &Notices) -> Option<Identity> {
        let has_relays = !self.identity.credentials.store_config.relays.is_empty();
        let linked = !agent.lacks_relays(self.registered) && has_relays;
        self.unlinked_since = (!linked).then(|| self.unlinked_since.unwrap_or_else(Instant::now));
        if !std::mem::replace(&mut self.is_stranded, agent.is_stranded()) && self.is_stranded {
            self.fetcher.rest(STRANDED_PAUSE);
        }
        let has_waited = self.unlinked_since.is_some_and(|it| it.elapsed() >= UNLINKED_TIMEOUT);
        let unlinked = !has_relays || self.is_stranded || has_waited;
        if unlinked {
            self.fetcher.expedite(UNLINKED_TIMEOUT, LONGEST_PAUSE);
        }
        self.keys.note(Instant::now(), agent.lacks_keys());
        self.keys.hurry(&mut self.fetcher);
        let was_missed = self.missed.look(agent.take_moved());
        // While check-ins are failing, a stall does not cut the backoff short more than once.
        if was_missed && !self.reasons.missed {
            self.fetcher.no_later_than(Instant::now());
        }
        let request = |caller: &Caller| {
            let (have, routine) = (self.identity.version(), Instant::now() >= self.routine.due);
            let missed = was_missed || self.reasons.missed;
            self.reasons = Reasons { routine, unlinked, missed };
            if has_relays && has_waited && !agent.has_a_link() {
                tracing::warn!("no relay answers: is one running, and is UDP to it let through?");
            }
            self.keys.checking_in();
            let mut path = format!(
                "/v1/card?have={have}&unlinked={unlinked}&routine={routine}&datagrams={AGENT_VERSION}&{}",
                own_build()
            );
            path += &notices.next_turn();
            if was_missed {
                self.missed.checking_in(self.keys.claim_gap());
            }
            if missed && notices.leave() == Leave::Held {
                path += &format!("&missed_run={}", notices.run());
            }
            let former =
                Vec::from_iter(self.identity.former_relays().iter().map(|it| it.0.to_string()));
            if !former.is_empty() {
                path += &format!("&former_relays={}", former.join("-"));
            }
            let readmission = self.identity.readmission(&caller.key);
            move |client: &Client| {
                let readmission = readmission.map(|it| (READMISSION, it));
                let (Fetched::Got(reply) | Fetched::Readmitted(reply)) =
                    get_or_ask_back_in(client, &path, readmission)?;
                reply.json()
            }
        };
        let outcome = self.fetcher.poll(request)?;
        // It is told the same when it gives notice, and then stands by.
        if outcome.as_ref().is_err_and(|error| error.is::<Replaced>()) {
            return Some(self.identity.clone());
        }
        let reply = outcome.inspect_err(|error| tracing::warn!("cannot check in: {error:#}")).ok();
        self.schedule(reply.as_ref());
        if reply.as_ref().is_some_and(|it| notices.is_shared(it)) {
            return Some(self.identity.clone());
        }
        let Some(CheckIn {
            identity,
            registered,
            again_in_s,
            latest_notice,
            wants_notice,
            querier_urls,
            ..
        }) = reply
        else {
            self.keys.failed();
            return None;
        };
        (self.reasons.missed, self.registered) = (false, registered);
        // A querier of an earlier release gives none.
        if !querier_urls.is_empty() {
            self.querier_urls = querier_urls;
        }
        let has_new_keys = identity.credentials.all_keys().ne(self.identity.credentials.all_keys());
        let pause_s = again_in_s.filter(|_| self.reasons.unlinked);
        self.keys.checked_in(Instant::now(), (registered, pause_s), has_new_keys);
        // Ignore an older identity: it comes from a querier that lags, or that was restored from a
        // backup and is about to publish a newer version.
        let is_current = identity.version() >= self.identity.version();
        let next = is_current.then(|| self.adopt(identity, agent)).flatten();
        if next.is_none() {
            notices.compare(latest_notice.as_ref(), wants_notice);
        }
        next
    }

    /// Takes keys off the disk once the agent has dropped them, or a restart would bring them back.
    pub fn save_if_retired(&mut self, is_retired: bool) {
        if is_retired && !std::mem::replace(&mut self.is_retirement_saved, true) {
            let mut identity = self.identity.clone();
            let credentials = &mut identity.credentials;
            credentials.first_key = Some(credentials.fleet());
            credentials.keys = credentials.newer_keys.take().unwrap_or(credentials.keys);
            self.save(&identity);
        }
    }

    fn save(&self, identity: &Identity) {
        let json = serde_json::to_vec(identity).expect("an identity always encodes");
        self.saver.save(&self.path, json, files::write_secret);
        self.saver.wait(SAVED_WITHIN);
    }

    /// Sets the time of the next check-in, after one that got this reply or failed. Whatever else
    /// happens, it is no later than the routine says.
    fn schedule(&mut self, reply: Option<&CheckIn>) {
        let (now, mut rng) = (Instant::now(), rand::rng());
        if self.reasons.routine {
            self.routine.advance(now, reply.is_some_and(|it| it.recorded), &mut rng);
        }
        if let Some(reply) = reply {
            self.routine.set_period(now, Period(reply.period_s), &mut rng);
        }
        match reply.map(|it| it.again_in_s.map(|again_s| Duration::from_secs(again_s.into()))) {
            None => self.fetcher.back_off(),
            Some(Some(again)) if self.reasons.unlinked => self.fetcher.back_off_up_to(again),
            Some(again) => self.fetcher.rest(again.unwrap_or(2 * (self.routine.due - now))),
        }
        self.fetcher.no_later_than(self.routine.due);
    }

    fn adopt(&mut self, mut new: Identity, agent: &mut Agent) -> Option<Identity> {
        let is_rekeyed = new.credentials.all_keys().ne(self.identity.credentials.all_keys());
        // Keep the first certificate for this enrolment. A backup from before the agent enrolled
        // could not verify one signed by a later fleet key.
        if let (Some(old), Some(fresh)) = (self.identity.certificate, &mut new.certificate)
            && old.version == fresh.version
        {
            *fresh = old;
        }
        (new.voucher, new.warrants) = (self.identity.voucher, self.identity.warrants.clone());
        new.follow(&self.identity);
        let old = std::mem::replace(&mut self.identity, new.clone());
        let (was, store_config) = (&old.credentials.store_config, &new.credentials.store_config);
        let (is_same, moved) = (new.is_same_agent(&old), store_config.relays != was.relays);
        // These two change with other hosts' enrolments, and a restart needs neither.
        let (version, seats) = (was.version, was.seats);
        let is_changed = StoreConfig { version, seats, ..store_config.clone() } != *was;
        let has_other_former_links = new.former_links() != old.former_links();
        if !is_same
            || is_rekeyed
            || is_changed
            || has_other_former_links
            || new.certificate != old.certificate
        {
            self.save(&new);
            self.is_retirement_saved = false;
        }
        if !is_same {
            return Some(new);
        }
        if moved {
            tracing::info!(version = store_config.version, "this store has new relays");
            self.unlinked_since = None;
        }
        if moved || has_other_former_links {
            agent.set_former_links(new.former_links());
        }
        if is_rekeyed {
            let accepted: Vec<_> = new.credentials.all_keys().map(|it| it.fleet_key.0).collect();
            tracing::info!(?accepted, "the fleet's keys have changed");
        }
        agent.update(new.credentials);
        None
    }
}
