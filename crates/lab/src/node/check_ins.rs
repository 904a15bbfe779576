//! The check-ins of one process's agents.
//!
//! Each agent makes its own request to the real API, signed with its own key, at the times and for
//! the reasons that a shipped agent would. If sharing is on, they share connections, so the queriers
//! are spared the TLS handshakes. They keep nothing on disk.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    sync::{
        Arc, Mutex,
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyproof_api::client::{Client, ClientConfig};
use tallyproof_api::enrolment::{Member, key_spread};
use tallyproof_api::identity::CheckIn;
use tallyproof_presence::{Period, Routine};
use tallyproof_protocol::{Agent, MissingKeys, Time};
use tallyproof_registry::{AgentId, Credentials, Secret, SecretKey};

const THREADS: usize = 4;
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// As for a shipped agent whose relays are failing it.
const UNLINKED_TIMEOUT: Duration = Duration::from_secs(5);
/// One that has lost every relay tries this many times more, at pauses that double from a second.
const STRANDED_TRIES: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// The pause for an agent whose key is refused, and the longest pause for an unlinked agent.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// A real agent that waits for a hung querier holds up no other agent. So a thread avoids a querier
/// that took this long, for a while.
const HUNG: Duration = Duration::from_secs(2);
const AVOID_FOR: Duration = Duration::from_secs(60);

/// Where and how often the agents check in, and how many the whole fleet has.
#[derive(Clone, Serialize, Deserialize)]
pub struct Queriers {
    pub client: ClientConfig,
    pub registered: u32,
    pub check_in_s: u32,
}

pub(super) struct CheckIns {
    registered: u32,
    key_spread: Duration,
    /// The gap between unlinked agents' check-ins, so that the fleet's rate is no higher than when
    /// it fetches keys.
    unlinked_gap: Duration,
    next_unlinked: Time,
    /// By seat.
    routines: Vec<Routine<Time>>,
    /// The check-ins that are scheduled or in flight, other than routine ones.
    waiting: BTreeSet<(usize, Reason)>,
    /// By seat, how often each stranded agent has tried.
    stranded: BTreeMap<usize, u32>,
    due: BinaryHeap<Reverse<(Time, usize, Reason)>>,
    requests: Sender<Request>,
    replies: Receiver<Reply>,
    in_flight: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    Routine,
    Unlinked,
    Stranded,
    Lacks(MissingKeys),
}

struct Request {
    seat: usize,
    reason: Reason,
    agent: AgentId,
    key_seed: Secret,
    have: u32,
}

/// A failure holds how long to wait before coming again.
type Reply = (usize, Reason, Result<CheckIn, Duration>);

impl CheckIns {
    pub fn new(queriers: &Queriers, agents: usize, is_sharing: bool) -> Result<Self> {
        let (key_spread, period) = (key_spread(queriers.registered), Period(queriers.check_in_s));
        let ((requests, inbox), (outbox, replies)) = (mpsc::channel(), mpsc::channel());
        let inbox = Arc::new(Mutex::new(inbox));
        let shared = is_sharing.then(|| Client::new(&queriers.client)).transpose()?;
        for _ in 0..THREADS {
            let worker = Worker { config: queriers.client.clone(), shared: shared.clone() };
            let (inbox, outbox) = (inbox.clone(), outbox.clone());
            thread::spawn(move || worker.run(&inbox, &outbox));
        }
        let routine = |_| Routine::new(Time::default(), period, &mut rand::rng());
        let routines: Vec<_> = (0..agents).map(routine).collect();
        let first = |(seat, it): (usize, &Routine<Time>)| Reverse((it.due, seat, Reason::Routine));
        Ok(Self {
            registered: queriers.registered,
            key_spread,
            stranded: BTreeMap::new(),
            unlinked_gap: key_spread / agents.max(1) as u32,
            next_unlinked: Time::default(),
            due: routines.iter().enumerate().map(first).collect(),
            routines,
            waiting: BTreeSet::new(),
            requests,
            replies,
            in_flight: 0,
        })
    }

    pub fn note_missing_keys(&mut self, now: Time, seat: usize, agent: &Agent) {
        let Some(keys) = agent.lacks_keys() else { return };
        if self.waiting.insert((seat, Reason::Lacks(keys))) {
            let within = if keys <= MissingKeys::Swept { self.key_spread } else { Duration::ZERO };
            let at = now + within.mul_f64(rand::random());
            self.due.push(Reverse((at, seat, Reason::Lacks(keys))));
        }
    }

    pub fn notice_unlinked(&mut self, now: Time, seat: usize, agent: &Agent) {
        if !agent.is_stranded() {
            self.stranded.remove(&seat);
        } else if !self.stranded.contains_key(&seat)
            && self.waiting.insert((seat, Reason::Stranded))
        {
            self.stranded.insert(seat, 0);
            self.due.push(Reverse((now + Duration::from_secs(1), seat, Reason::Stranded)));
        }
        if agent.lacks_relays(self.registered) && self.waiting.insert((seat, Reason::Unlinked)) {
            self.due.push(Reverse((now + UNLINKED_TIMEOUT, seat, Reason::Unlinked)));
        }
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        let due = self.due.peek().map(|Reverse((at, ..))| *at);
        due.into_iter().chain((self.in_flight > 0).then(|| now + LOOK_EVERY)).min()
    }

    /// `running` gives a seat's agent and the seed of its key, unless the host is off. `crosses`
    /// says whether its store's uplink has room for a check-in.
    pub fn send_due<'a>(
        &mut self,
        now: Time,
        running: impl Fn(usize) -> Option<(&'a Agent, Secret)>,
        mut crosses: impl FnMut(usize) -> bool,
    ) {
        while let Some(&Reverse((at, seat, reason))) = self.due.peek().filter(|it| it.0.0 <= now) {
            self.due.pop();
            let has_reason = |(agent, _): &(&Agent, _)| match reason {
                Reason::Routine => true,
                Reason::Unlinked => agent.lacks_relays(self.registered),
                Reason::Stranded => agent.is_stranded(),
                Reason::Lacks(_) => agent.lacks_keys().is_some(),
            };
            match running(seat).filter(has_reason) {
                // A new period has replaced this entry.
                _ if reason == Reason::Routine && at != self.routines[seat].due => {}
                None if reason == Reason::Routine => self.finish_routine(now, seat, false),
                None => _ = self.waiting.remove(&(seat, reason)),
                Some(_) if reason == Reason::Unlinked && now < self.next_unlinked => {
                    let later = now + UNLINKED_TIMEOUT.mul_f64(rand::random()) + LOOK_EVERY;
                    self.due.push(Reverse((later, seat, reason)));
                }
                Some(_) if !crosses(seat) => _ = self.finish(now, (seat, reason, Err(RETRY_AFTER))),
                Some((agent, key_seed)) => {
                    if reason == Reason::Unlinked {
                        self.next_unlinked = now + self.unlinked_gap;
                    }
                    let it = agent.credentials();
                    let (agent, have) = (it.agent, it.store_config.version);
                    let request = Request { seat, reason, agent, key_seed, have };
                    self.requests.send(request).expect("workers never end");
                    self.in_flight += 1;
                }
            }
        }
    }

    /// The next seat whose credentials have come.
    pub fn receive(&mut self, now: Time) -> Option<(usize, Credentials)> {
        while self.in_flight > 0 {
            let reply @ (seat, ..) = self.replies.try_recv().ok()?;
            self.in_flight -= 1;
            if let Some(credentials) = self.finish(now, reply) {
                return Some((seat, credentials));
            }
        }
        None
    }

    /// Schedules the next check-in for the same reason.
    fn finish(&mut self, now: Time, (seat, reason, reply): Reply) -> Option<Credentials> {
        let pause = match &reply {
            Ok(reply) => Duration::from_secs(reply.again_in_s.unwrap_or(1).into()),
            Err(pause) => *pause,
        };
        match reason {
            Reason::Routine => {
                self.finish_routine(now, seat, reply.as_ref().is_ok_and(|it| it.recorded))
            }
            Reason::Lacks(_) if reply.is_ok() => _ = self.waiting.remove(&(seat, reason)),
            Reason::Stranded => match self.stranded.get_mut(&seat) {
                Some(tries) if *tries + 1 < STRANDED_TRIES => {
                    *tries += 1;
                    self.due.push(Reverse((now + Duration::from_secs(1 << *tries), seat, reason)));
                }
                _ => _ = self.waiting.remove(&(seat, reason)),
            },
            _ => self.due.push(Reverse((now + pause.min(LONGEST_PAUSE), seat, reason))),
        }
        let (reply, routine) = (reply.ok()?, &mut self.routines[seat]);
        let was_due = routine.due;
        routine.set_period(now, Period(reply.period_s), &mut rand::rng());
        self.due.extend((routine.due != was_due).then_some(Reverse((
            routine.due,
            seat,
            Reason::Routine,
        ))));
        Some(reply.identity.credentials)
    }

    fn finish_routine(&mut self, now: Time, seat: usize, was_recorded: bool) {
        self.routines[seat].advance(now, was_recorded, &mut rand::rng());
        self.due.push(Reverse((self.routines[seat].due, seat, Reason::Routine)));
    }
}

struct Worker {
    config: ClientConfig,
    shared: Option<Client>,
}

impl Worker {
    fn run(self, requests: &Mutex<Receiver<Request>>, replies: &Sender<Reply>) -> Option<()> {
        let mut avoided_until = vec![Instant::now(); self.config.url.len()];
        loop {
            let request = requests.lock().ok()?.recv().ok()?;
            let began = Instant::now();
            let querier = (0..avoided_until.len())
                .min_by_key(|&it| (avoided_until[it] > began, rand::random::<u32>()))?;
            let reply = self.make(&request, querier);
            if began.elapsed() > HUNG {
                avoided_until[querier] = began + AVOID_FOR;
            }
            replies.send((request.seat, request.reason, reply)).ok()?;
        }
    }

    fn make(&self, request: &Request, querier: usize) -> Result<CheckIn, Duration> {
        let Request { reason, agent, key_seed, have, .. } = request;
        let client = self.shared.clone().map_or_else(|| Client::new(&self.config), Ok);
        let client = client.map_err(|_| RETRY_AFTER)?.with_token(&Member::Agent(*agent).token());
        let client = client.signing(&SecretKey::from_seed(key_seed.0));
        client.prefer(querier);
        let unlinked = matches!(reason, Reason::Unlinked | Reason::Stranded);
        let routine = *reason == Reason::Routine;
        let state = format!("have={have}&unlinked={unlinked}&routine={routine}");
        match client.get(&format!(
            "/v1/card?{state}&datagrams={}",
            tallyproof_protocol::wire::AGENT_VERSION
        )) {
            Ok(reply) if reply.status == 401 => Err(LONGEST_PAUSE),
            reply => reply.and_then(|it| it.success()?.json()).map_err(|_| RETRY_AFTER),
        }
    }
}
