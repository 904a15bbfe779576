//! Sends the agent's notices: "on" until its run has leave, and "off" at shutdown, for at most 3 s.
//! That goes as a [farewell](tallyproof_protocol::farewell) if it can, and otherwise over HTTPS.

use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use tallyproof_api::client::{Client, ClientConfig, Reply};
use tallyproof_api::clones::ADVICE;
use tallyproof_api::identity::CheckIn;
use tallyproof_api::notice::{Notice, Notifier, Power, START_ANYWAY_AFTER, longest_retry};
use tallyproof_net::{Driver, Link, Waker};
use tallyproof_protocol::farewell::{Farewell, Leaver};
use tallyproof_protocol::{Agent, Leave, Node, Time};
use tallyproof_registry::{Credentials, SecretKey};

use crate::config::AgentConfig;
use crate::lineage::Lineage;
use crate::machine::Machine;
use crate::pause::Pause;

/// The longest that a shutdown is held up.
const STOP_WITHIN: Duration = Duration::from_secs(3);
/// A querier that is frozen or has lost power does not refuse connections, so after this long the
/// next querier is tried in parallel.
const NEXT_QUERIER_AFTER: Duration = Duration::from_millis(600);
/// How often an agent that is starting asks whether it may answer.
const ASK_EVERY: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// For an agent that the queriers turn away.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Notices {
    notifier: Arc<Notifier>,
    lineage: Arc<Mutex<Lineage>>,
    /// A physical machine's memory cannot be copied, so it draws no turns.
    is_physical: bool,
    queriers: ClientConfig,
    longest_retry: Duration,
    pause: Arc<Pause>,
    progress: Arc<Mutex<Progress>>,
    waker: Waker,
}

/// How far the asking for leave has got.
#[derive(Clone, Copy, PartialEq)]
enum Progress {
    /// The agent is not to answer before this time.
    SilentUntil(Instant),
    Asking,
    Granted,
    /// Another agent is answering as this host.
    Refused,
}

impl Notices {
    /// Begins a run.
    pub fn new(
        config: &AgentConfig,
        key: &SecretKey,
        credentials: &Credentials,
        (machine, lineage): (&Machine, &Arc<Mutex<Lineage>>),
        waker: Waker,
    ) -> Self {
        let (url, ca_cert) = (config.queriers.clone(), Some(config.ca_cert.clone()));
        let run = lock(lineage).begin_run(key.public());
        let notifier = Notifier::of_run(credentials.agent, key.clone(), run);
        let is_physical = machine.is_physical(&config.facts.root);
        notifier.claim(|it| {
            lock(lineage).show(it);
            (it.lacks_leave, it.is_physical) = (true, is_physical);
        });
        Self {
            notifier: notifier.into(),
            lineage: lineage.clone(),
            is_physical,
            queriers: ClientConfig { url, ca_cert, proxy: config.proxy.clone(), ..<_>::default() },
            longest_retry: longest_retry(credentials.agent.0),
            pause: Arc::default(),
            progress: Mutex::new(Progress::Asking).into(),
            waker,
        }
    }

    /// Starts a thread that asks for leave until it is given or refused. `hardware_before` is the
    /// machine's fingerprint in its last run.
    pub fn switch_on(&self, machine: &Machine, hardware_before: Option<String>) {
        self.notifier.claim(|it| {
            (it.hardware, it.hardware_before) = (machine.fingerprint(), hardware_before)
        });
        self.ask(Progress::SilentUntil(Instant::now() + START_ANYWAY_AFTER));
    }

    /// Tells the queriers of a new card, so that they know this machine again after a power cut.
    pub fn note_cards(&self, machine: &Machine) {
        self.notifier.claim(|it| it.hardware = machine.fingerprint());
        if *self.progress() == Progress::Granted {
            self.ask(Progress::Asking);
        }
    }

    /// What a check-in that is about to leave adds to its URL.
    pub fn next_turn(&self) -> String {
        if self.is_physical {
            return String::new();
        }
        let turn = lock(&self.lineage).next_turn();
        self.notifier.claim(|it| it.turn = turn);
        format!("&run={}&turn={}", self.run(), turn.0)
    }

    /// Takes the reply to a check-in, and returns whether another machine has this very run. If so,
    /// this one must begin a run that does not pass for its successor.
    pub fn is_shared(&self, reply: &CheckIn) -> bool {
        let mut lineage = lock(&self.lineage);
        let is_shared = lineage.is_foreign_turn(reply.latest_turn);
        if is_shared {
            tracing::error!("this machine and another were resumed from one copy of its memory");
            lineage.disown();
        }
        is_shared
    }

    /// Asks again unless the host's `latest` notice is ours, and no other is wanted. Another run may have
    /// been given leave while this one was out of reach, or a restore may have lost the notice.
    pub fn compare(&self, latest: Option<&Notice>, is_wanted: bool) {
        let is_ours = latest.is_some_and(|it| it.run == self.run());
        if *self.progress() == Progress::Granted && (is_wanted || !is_ours) {
            if latest.is_some_and(|it| self.notifier.yields_to(it)) {
                tracing::warn!("another agent has given notice with this key: listening for it");
                lock(&self.lineage).set_leave(self.run(), false);
            }
            self.ask(Progress::Asking);
        }
    }

    fn ask(&self, progress: Progress) {
        *self.progress() = progress;
        let notices = self.clone();
        spawn(move || notices.keep_sending());
    }

    /// Until when an agent that has just started should wait for word, and not answer. If it did, it
    /// would take the relays' links from any other agent with its key.
    pub fn silent_until(&self) -> Option<Instant> {
        let mut progress = self.progress();
        let Progress::SilentUntil(until) = *progress else { return None };
        if until <= Instant::now() {
            *progress = Progress::Asking;
        }
        Some(until)
    }

    pub fn is_refused(&self) -> bool {
        *self.progress() == Progress::Refused
    }

    pub fn leave(&self) -> Leave {
        if self.notifier.has_leave() { Leave::Held } else { Leave::Lacking }
    }

    /// Tells the agent whether it has leave, and has the next notices name any twin that it has met.
    pub fn follow(&self, now: Time, agent: &mut Agent) {
        agent.set_leave(now, self.leave());
        self.pause.follow(agent.callers(now));
        self.notifier.claim(|claim| {
            if std::mem::replace(&mut claim.twin, agent.twin(now)).is_none() && claim.twin.is_some()
            {
                tracing::error!(
                    "another machine has this host's key, so neither says no. {ADVICE}"
                );
            }
        });
    }

    pub fn run(&self) -> u32 {
        self.notifier.run()
    }

    /// Also ends if this thread holds the last reference, which means that the run is over.
    fn keep_sending(&self) {
        let (mut pause, mut last_status) = (FIRST_PAUSE, None);
        while Arc::strong_count(&self.notifier) > 1 {
            let reply = self.send(rand::random::<u8>().into());
            let status = reply.as_ref().map_or(0, |reply| reply.status);
            let (progress, is_news) =
                (self.note(status), last_status.replace(status) != Some(status));
            match reply.and_then(Reply::success) {
                _ if matches!(progress, Progress::Granted | Progress::Refused) => return,
                Ok(_) => {
                    if is_news {
                        tracing::info!(
                            "waiting for a sweep to show that no other agent has this key"
                        );
                    }
                    thread::sleep(ASK_EVERY);
                }
                Err(error) => {
                    if is_news {
                        tracing::warn!("cannot give notice of being on: {error:#}");
                    }
                    let is_refused = (400..500).contains(&status) && status != 429;
                    let longest = if is_refused { LONGEST_PAUSE } else { self.longest_retry };
                    pause = pause.min(longest);
                    let drawn = pause.mul_f64(rand::random_range(0.75..1.25));
                    if is_refused {
                        thread::sleep(drawn)
                    } else {
                        self.pause.take(drawn)
                    }
                    pause = if progress == Progress::Asking { pause * 2 } else { FIRST_PAUSE };
                }
            }
        }
    }

    fn note(&self, status: u16) -> Progress {
        if matches!(status, 200 | 423) {
            lock(&self.lineage).set_leave(self.run(), status == 200);
        }
        let mut progress = self.progress();
        *progress = match (status, *progress) {
            (200, _) => Progress::Granted,
            (423, _) => Progress::Refused,
            (202, Progress::SilentUntil(_)) => {
                Progress::SilentUntil(Instant::now() + START_ANYWAY_AFTER)
            }
            // Only a check-in can tell the agent who it now is.
            (401, _) => Progress::Asking,
            (_, unchanged) => unchanged,
        };
        self.waker.wake();
        *progress
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("nothing panics while holding the progress")
    }

    /// Has the next notices say that this machine now has an identity of its own.
    pub fn note_other_key(&self) {
        self.notifier.claim(|it| it.has_other_key = true);
    }

    /// Ends this machine's runs, for a clone that has been given an identity of its own.
    pub fn depart(&self) {
        self.notifier.claim(|it| (it.has_other_key, it.lacks_leave) = (true, true));
        self.send_off(Instant::now() + STOP_WITHIN).ok();
    }

    /// Call this only after the agent has stopped answering, because a later receipt would mark the
    /// host as on again.
    pub fn switch_off(&self, agent: &Agent, driver: &mut Driver<impl Link>) -> Result<()> {
        // So that a copy of this run's memory is found when it is resumed.
        self.next_turn();
        lock(&self.lineage).hand_over();
        let deadline = Instant::now() + STOP_WITHIN;
        self.notifier.set(Power::Off);
        let is_plain = *self.progress() == Progress::Granted && self.notifier.has_nothing_to_add();
        if is_plain && self.say_farewell(agent, driver) { Ok(()) } else { self.send_off(deadline) }
    }

    /// Returns whether a querier has saved it. Those that a firewall blocks are not tried.
    fn say_farewell(&self, agent: &Agent, driver: &mut Driver<impl Link>) -> bool {
        let (credentials, mut turn) = (agent.credentials(), 0);
        self.notifier.claim(|it| turn = it.turn.0);
        let farewell = Farewell { serial: self.notifier.next_serial(), run: self.run(), turn };
        let queriers = credentials.store_config.direct.iter().enumerate();
        let queriers = queriers.filter(|it| agent.has_direct_path(it.0)).map(|it| *it.1).collect();
        let mut leaver = Leaver::new(driver.now(), credentials, farewell, queriers);
        while leaver.wake_at().is_some() && driver.run_once(&mut leaver).is_ok() {}
        leaver.is_saved()
    }

    fn send_off(&self, deadline: Instant) -> Result<()> {
        self.notifier.set(Power::Off);
        let (sender, outcomes) = mpsc::channel();
        let mut failure = anyhow!("no querier replied within {STOP_WITHIN:?}");
        let mut querier = usize::from(rand::random::<u8>());
        while Instant::now() < deadline {
            let (notices, sender) = (self.clone(), sender.clone());
            spawn(move || drop(sender.send(notices.send(querier).and_then(Reply::success))));
            querier += 1;
            let next = deadline.min(Instant::now() + NEXT_QUERIER_AFTER);
            while let Ok(outcome) =
                outcomes.recv_timeout(next.saturating_duration_since(Instant::now()))
            {
                match outcome {
                    Ok(reply) if reply.status == 200 => return Ok(()),
                    Ok(_) => bail!("another run of this host has leave"),
                    Err(error) => failure = error,
                }
            }
        }
        Err(failure)
    }

    fn send(&self, first: usize) -> Result<Reply> {
        self.notifier.send(&Client::new(&self.queriers)?, first)
    }
}

pub fn lock(lineage: &Mutex<Lineage>) -> MutexGuard<'_, Lineage> {
    lineage.lock().expect("nothing panics while holding the secrets")
}

fn spawn(work: impl FnOnce() + Send + 'static) {
    if let Err(error) = thread::Builder::new().name("notice".into()).spawn(work) {
        tracing::warn!("cannot start a thread to give notice: {error}");
    }
}
