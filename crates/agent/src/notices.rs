//! Sends the agent's notices: one at start, retried until it succeeds, and "off" at shutdown, for at
//! most 3 s.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tallyproof_api::client::{Client, ClientConfig, Reply};
use tallyproof_api::notice::{Notice, Notifier, Power, START_ANYWAY_AFTER, longest_retry};
use tallyproof_daemon::stop::Stop;
use tallyproof_protocol::{Agent, crowd_delay, says_hello_within};
use tallyproof_registry::{Credentials, SecretKey};

use crate::config::AgentConfig;

/// The longest that a shutdown is held up.
const STOP_WITHIN: Duration = Duration::from_secs(3);
/// A querier that is frozen or has lost power does not refuse connections, so after this long the
/// next querier is tried in parallel.
const NEXT_QUERIER_AFTER: Duration = Duration::from_millis(600);
/// How often an agent that is starting asks whether it may answer.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// The time in which a hello that was lost is repeated a few times.
const LOST_HELLOS: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// For an agent that the queriers turn away.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
const UNPOISONED: &str = "nothing panics while holding the alarm";

#[derive(Clone)]
pub struct Notices {
    notifier: Arc<Notifier>,
    queriers: ClientConfig,
    longest_retry: Duration,
    /// Set when the queriers want to listen for another agent, while this one is answering.
    must_listen: Arc<AtomicBool>,
    alarm: Arc<Alarm>,
    solitude: Solitude,
}

/// What the relays have shown of other agents with this key.
#[derive(Clone)]
struct Solitude {
    /// Since when they have seen it at one address only.
    since: Instant,
    /// Since when the agent has been greeting them for lack of sweeps. Any other is doing so too.
    idle_since: Option<Instant>,
    keepalive: Duration,
    /// The longest pause between those greetings.
    idle_pause: Duration,
    /// How long a hello can take to reach a relay.
    delay: Duration,
}

impl Solitude {
    fn new(keepalive_s: u16, seats: u32, now: Instant) -> Self {
        Self {
            since: now,
            idle_since: None,
            keepalive: Duration::from_secs(keepalive_s.into()),
            idle_pause: says_hello_within(keepalive_s),
            delay: LOST_HELLOS / 2 + crowd_delay(seats),
        }
    }

    /// Whether another agent would have said hello by now, and this one after it.
    fn is_shown(&mut self, seems_alone: bool, is_idle: bool, now: Instant) -> bool {
        self.since = if seems_alone { self.since } else { now };
        self.idle_since = is_idle.then(|| self.idle_since.unwrap_or(now));
        // The sweeps ended one pause before the agent was idle.
        let has_idled = |since| now - since >= self.idle_pause + 2 * self.delay;
        let pause = match self.idle_since.is_some_and(has_idled) {
            true => self.idle_pause.min(self.keepalive.mul_f64(1.1)),
            false => self.keepalive.mul_f64(1.1),
        };
        now - self.since >= 2 * (pause + self.delay)
    }
}

/// Ends the pause between two notices early. Each setting replaces the last, so that more roll calls
/// bring no more calls.
#[derive(Default)]
struct Alarm(Mutex<Option<Instant>>, Condvar);

impl Alarm {
    fn set(&self, at: Instant) {
        *self.0.lock().expect(UNPOISONED) = Some(at);
        self.1.notify_all();
    }

    fn sleep(&self, pause: Duration) {
        let (end, mut set) = (Instant::now() + pause, self.0.lock().expect(UNPOISONED));
        while let Some(left) = set.unwrap_or(end).min(end).checked_duration_since(Instant::now()) {
            set = self.1.wait_timeout(set, left).expect(UNPOISONED).0;
        }
        *set = None;
    }
}

impl Notices {
    /// `has_answered` says that this process has just been answering as the same agent.
    pub fn new(
        config: &AgentConfig,
        key: &SecretKey,
        credentials: &Credentials,
        has_answered: bool,
    ) -> Self {
        let notifier = Notifier::new(credentials.agent, key.clone());
        notifier.set_unchecked(has_answered);
        let store = &credentials.store_config;
        let (url, ca_cert) = (config.queriers.clone(), Some(config.ca_cert.clone()));
        Self {
            notifier: notifier.into(),
            queriers: ClientConfig { url, ca_cert, ..<_>::default() },
            longest_retry: longest_retry(credentials.agent.0),
            must_listen: Arc::default(),
            alarm: Arc::default(),
            solitude: Solitude::new(store.keepalive_s, store.seats, Instant::now()),
        }
    }

    /// Waits until the agent may answer, or is stopped. False if another agent is answering as this
    /// host. If the queriers cannot be reached, a thread goes on trying to give notice.
    pub fn switch_on(&mut self, stop: &Stop) -> bool {
        self.notifier.set(Power::Starting);
        let (notices, (sender, statuses)) = (self.clone(), mpsc::channel());
        spawn(move || notices.keep_sending(&sender));
        let (mut deadline, mut is_waiting) = (Instant::now() + START_ANYWAY_AFTER, false);
        while Instant::now() < deadline && !stop.requested() {
            match statuses.recv_timeout(LOOK_EVERY) {
                Ok(202) => {
                    if !std::mem::replace(&mut is_waiting, true) {
                        tracing::info!(
                            "waiting for a sweep to show that no other agent has this key"
                        );
                    }
                    deadline = Instant::now() + START_ANYWAY_AFTER;
                }
                Ok(423) => return false,
                // After a 401, only a check-in can tell the agent who it now is.
                Ok(200 | 401) | Err(mpsc::RecvTimeoutError::Disconnected) => break,
                _ => {}
            }
        }
        self.notifier.set_unchecked(true);
        self.notifier.set(Power::On);
        self.solitude.since = Instant::now();
        true
    }

    /// Whether the agent must stop answering, and call [`Self::switch_on`] again.
    pub fn take_must_listen(&self) -> bool {
        self.must_listen.swap(false, Ordering::Relaxed)
    }

    /// Whether the agent answers without leave, and its relays have yet to show that it is alone.
    pub fn may_be_a_clone(&self) -> bool {
        self.notifier.is_unchecked()
    }

    /// `has_moved` if a relay has just seen the key at another address. The original may have been
    /// frozen until now, so that counts even if the agent has seemed alone.
    pub fn watch_relays(&mut self, agent: &Agent, has_moved: bool) {
        self.watch(agent.has_a_link(), has_moved, agent.lacks_sweeps());
    }

    fn watch(&mut self, has_a_link: bool, has_moved: bool, is_idle: bool) {
        let is_alone = self.solitude.is_shown(has_a_link && !has_moved, is_idle, Instant::now());
        if has_moved || is_alone {
            self.notifier.set_unchecked(has_moved);
        }
    }

    /// The queriers are back, and can take the notices of all unchecked agents `within` from now.
    pub fn answer_roll_call(&self, within: Duration) {
        if self.may_be_a_clone() {
            tracing::info!(?within, "the queriers are back, and ask for our notice");
            self.alarm.set(Instant::now() + within.mul_f64(rand::random()));
        }
    }

    pub fn run(&self) -> Option<u32> {
        self.notifier.run()
    }

    pub fn is_displaced_by(&self, latest: &Notice) -> bool {
        self.notifier.is_displaced_by(latest)
    }

    /// Also ends if this thread holds the last reference, which means that the agent has since taken
    /// another identity.
    fn keep_sending(&self, statuses: &mpsc::Sender<u16>) {
        let (mut pause, mut warned) = (FIRST_PAUSE, None);
        while Arc::strong_count(&self.notifier) > 1 {
            let reply = self.send(rand::random::<u8>().into());
            let status = reply.as_ref().map_or(0, |reply| reply.status);
            let is_awaited = statuses.send(status).is_ok();
            match reply.and_then(Reply::success) {
                Ok(_) if status == 200 => return,
                Ok(_) if !is_awaited => return self.must_listen.store(true, Ordering::Relaxed),
                Ok(_) => thread::sleep(ASK_EVERY),
                Err(_) if status == 423 && is_awaited => return,
                Err(error) => {
                    if warned.replace(status) != Some(status) {
                        tracing::warn!("cannot give notice of being on: {error:#}");
                    }
                    let is_refused = (400..500).contains(&status) && status != 429;
                    let longest = if is_refused { LONGEST_PAUSE } else { self.longest_retry };
                    pause = pause.min(longest);
                    self.alarm.sleep(pause.mul_f64(rand::random_range(0.75..1.25)));
                    pause = if is_awaited { FIRST_PAUSE } else { pause * 2 };
                }
            }
        }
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
            spawn(move || drop(sender.send(notices.send(querier).and_then(Reply::success))));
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

    fn send(&self, first: usize) -> Result<Reply> {
        self.notifier.send(&Client::new(&self.queriers)?, first)
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) {
    if let Err(error) = thread::Builder::new().name("notice".into()).spawn(work) {
        tracing::warn!("cannot start a thread to give notice: {error}");
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_protocol::wire::{Down, Frame, Kind, LinkKey, Request, Stamp, ToAgent};
    use tallyproof_protocol::{Node, Outbox, Querier, Relay, Time, Topology};
    use tallyproof_question::Host;
    use tallyproof_registry::{
        AgentId, Edit, QuerierEntry, QuerierId, Registry, RelayId, RelayViews, Settings,
    };

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn unchecked(solitude: Solitude) -> Notices {
        let notices = Notices {
            notifier: Notifier::new(AgentId(0), SecretKey::generate()).into(),
            queriers: ClientConfig::default(),
            longest_retry: FIRST_PAUSE,
            must_listen: Arc::default(),
            alarm: Arc::default(),
            solitude,
        };
        notices.notifier.set_unchecked(true);
        notices
    }

    #[test]
    fn a_roll_call_ends_the_pause_between_two_notices() {
        let (notices, (sender, woken)) =
            (unchecked(Solitude::new(100, 1, Instant::now())), mpsc::channel());
        let alarm = notices.alarm.clone();
        spawn(move || {
            alarm.sleep(HOUR);
            sender.send(()).ok();
        });
        notices.answer_roll_call(HOUR);
        notices.answer_roll_call(Duration::from_millis(10));
        woken.recv_timeout(HOUR / 60).unwrap();
    }

    #[test]
    fn an_agent_is_alone_once_another_would_have_greeted_the_relays_and_so_sooner_without_sweeps() {
        let start = Instant::now();
        let alone_at = |seats, idle: std::ops::Range<u64>| {
            let mut solitude = Solitude::new(100, seats, start);
            let at = |second| start + Duration::from_secs(second);
            (0..).find(|it| solitude.is_shown(true, idle.contains(it), at(*it))).unwrap()
        };
        let idle = [0..0, 23..45, 23..999, 100..999];
        assert_eq!(idle.map(|it| alone_at(200, it)), [223, 223, 50, 127]);
        // Each hello can take 30 s longer in a crowd.
        assert_eq!([0..0, 23..999].map(|it| alone_at(6000, it)), [283, 110]);
    }

    /// Its store has moved, and its old relay has just told it so in a sweep.
    fn agent_with_an_old_relay() -> Agent {
        let ([fleet, own], now) = ([(); 2].map(|()| SecretKey::generate()), Time::default());
        let relay_keys = [(); 2].map(|()| SecretKey::generate());
        let address = ([127, 0, 0, 1], 1).into();
        let mut registry = Registry::new(fleet.public(), Settings { paths: 1, ..<_>::default() });
        registry.queriers.push(QuerierEntry { name: "q".into(), address });
        for (name, key) in ["r0", "r1"].into_iter().zip(&relay_keys) {
            registry.add_relay(name.into(), key.public(), address);
        }
        let store = registry.add_store("s".into());
        registry.add_agent("h".into(), "west".into(), store, own.public());
        registry.lay_paths();
        let old = registry.stores[0].relays[0];
        let (new, relay_key) = (RelayId(1 - old.0), relay_keys[old.index()].clone());

        let link = LinkKey::between(&relay_key, &own.public()).unwrap();
        let mut relay = Relay::new(relay_key, RelayViews::new(&registry).of(old), 0);
        let host = Host::new("h", "s", "west", <_>::default()).into();
        let credentials = registry.credentials(&fleet, AgentId(0));
        let mut agent = Agent::new(own, credentials, host, <_>::default(), 0, now);
        while !agent.has_a_link() {
            let (now, [mut up, mut down]) = (agent.wake_at().unwrap(), <[Outbox; 2]>::default());
            agent.wake(now, &mut up);
            up.iter().for_each(|it| relay.receive(now, address, it.bytes, &mut down));
            down.iter().for_each(|it| agent.receive(now, address, it.bytes, &mut up));
        }

        registry.amend(registry.amendment(&[Edit::MoveStore(store, vec![new])]));
        let topology = Topology::new(&fleet, registry.into(), None).into();
        let mut querier = Querier::new(QuerierId(0), topology, [0; 32]);
        // A sweep tells of the move once the store has gone unheard.
        for ms in 0..20_000 {
            let (at, mut out) = (now + Duration::from_millis(ms), Outbox::default());
            if ms % 5000 == 0 {
                querier.ask_with(at, ms, "true", <_>::default(), Duration::from_secs(4)).unwrap();
            }
            querier.wake(at, &mut out);
            for frame in out.iter().filter_map(|it| Frame::parse(it.bytes)) {
                let Some(Down::Orders { sweep, .. }) = frame.peek() else { continue };
                let (stamp, request, mut ask) = (Stamp::default(), Request::Receipt, Vec::new());
                let message = ToAgent::Ask { relay: old, sweep, stamp, copies: 1, request };
                link.write(&mut ask, Kind::ToAgent, 0, &message, frame.sweep);
                agent.receive(at, address, &ask, &mut Outbox::default());
            }
        }
        agent
    }

    /// Another agent with its key gets those sweeps too, and so greets the relays no more often.
    #[test]
    fn an_agent_is_alone_no_sooner_for_getting_its_sweeps_through_old_relays() {
        let agent = agent_with_an_old_relay();
        assert!(agent.is_idle() && agent.has_a_link());
        let (keepalive, idle_pause, delay) = (HOUR, Duration::ZERO, Duration::ZERO);
        let since = Instant::now();
        let mut notices =
            unchecked(Solitude { since, idle_since: None, keepalive, idle_pause, delay });
        notices.watch_relays(&agent, false);
        assert!(notices.may_be_a_clone());
    }

    #[test]
    fn an_agent_without_leave_is_unchecked_again_when_its_key_turns_up_elsewhere() {
        let solitude = Solitude { delay: Duration::ZERO, ..Solitude::new(0, 1, Instant::now()) };
        let mut notices = unchecked(solitude);
        let unchecked = [false, true, false].map(|has_moved| {
            notices.watch(true, has_moved, false);
            notices.may_be_a_clone()
        });
        assert_eq!(unchecked, [false, true, false]);
    }
}
