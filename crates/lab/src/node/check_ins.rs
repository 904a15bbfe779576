//! The check-ins of one process's agents, by which they follow a rotation of keys or a store's move.
//!
//! Each agent makes its own request to the real API, signed with its own key, and only for a reason that
//! a shipped agent has. They share two threads and their connections, so the queriers are spared the
//! TLS handshakes. They keep nothing on disk, and make no routine check-ins.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
    sync::mpsc::{self, Receiver, Sender},
    thread,
    time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyproof::{
    agent::CheckIn,
    client::Client,
    config::ClientConfig,
    enrolment::{Member, key_spread},
    querier::check_in_period_s,
};
use tallyproof_protocol::{Agent, MissingKeys, Time};
use tallyproof_registry::{AgentId, Credentials, Secret, SecretKey};

const THREADS: usize = 2;
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// As for a shipped agent whose relays are failing it.
const UNLINKED_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// The pause for an agent whose key is refused, and the longest pause for an unlinked agent.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// Where the agents check in, and how many the whole fleet has.
#[derive(Clone, Serialize, Deserialize)]
pub struct Queriers {
    pub client: ClientConfig,
    pub registered: u32,
}

pub(super) struct CheckIns {
    client: Client,
    key_spread: Duration,
    /// The gap between unlinked agents' check-ins, so that the fleet's rate is no higher than when
    /// it fetches keys.
    unlinked_gap: Duration,
    next_unlinked: Time,
    /// The seats with a check-in scheduled or in flight, and which keys each lacked. `None` means
    /// that the agent is unlinked.
    waiting: BTreeSet<(usize, Option<MissingKeys>)>,
    due: BinaryHeap<Reverse<(Time, usize, Option<MissingKeys>)>>,
    workers: Vec<Sender<Request>>,
    replies: (Sender<Reply>, Receiver<Reply>),
    in_flight: usize,
}

struct Request {
    reason: (usize, Option<MissingKeys>),
    agent: AgentId,
    key_seed: Secret,
    have: u32,
}

/// The credentials if any came, and how long to wait before coming again for the same reason.
type Reply = ((usize, Option<MissingKeys>), Option<Credentials>, Duration);

impl CheckIns {
    pub fn new(Queriers { client, registered }: &Queriers, agents: usize) -> Result<Self> {
        let key_spread = key_spread(check_in_period_s(*registered));
        Ok(Self {
            client: Client::new(client)?,
            key_spread,
            unlinked_gap: key_spread / agents.max(1) as u32,
            next_unlinked: Time::default(),
            waiting: BTreeSet::new(),
            due: BinaryHeap::new(),
            workers: Vec::new(),
            replies: mpsc::channel(),
            in_flight: 0,
        })
    }

    pub fn note_missing_keys(&mut self, now: Time, seat: usize, agent: &Agent) {
        let Some(missing_keys) = agent.lacks_keys() else { return };
        if self.waiting.insert((seat, Some(missing_keys))) {
            let within =
                if missing_keys == MissingKeys::Staged { self.key_spread } else { Duration::ZERO };
            self.due.push(Reverse((
                now + within.mul_f64(rand::random()),
                seat,
                Some(missing_keys),
            )));
        }
    }

    pub fn notice_unlinked(&mut self, now: Time, seat: usize, agent: &Agent) {
        if is_unlinked(agent) && self.waiting.insert((seat, None)) {
            self.due.push(Reverse((now + UNLINKED_TIMEOUT, seat, None)));
        }
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        let due = self.due.peek().map(|Reverse((at, ..))| *at);
        due.into_iter().chain((self.in_flight > 0).then(|| now + LOOK_EVERY)).min()
    }

    /// `running` gives a seat's agent and the seed of its key, unless the host is off.
    pub fn send_due<'a>(
        &mut self,
        now: Time,
        running: impl Fn(usize) -> Option<(&'a Agent, Secret)>,
    ) {
        while let Some(&Reverse((_, seat, missing_keys))) =
            self.due.peek().filter(|next| next.0.0 <= now)
        {
            self.due.pop();
            let has_reason = |(agent, _): &(&Agent, _)| match missing_keys {
                Some(_) => agent.lacks_keys().is_some(),
                None => is_unlinked(agent),
            };
            let Some((agent, key_seed)) = running(seat).filter(has_reason) else {
                self.waiting.remove(&(seat, missing_keys));
                continue;
            };
            if missing_keys.is_none() {
                if now < self.next_unlinked {
                    self.due.push(Reverse((
                        now + UNLINKED_TIMEOUT.mul_f64(rand::random()) + LOOK_EVERY,
                        seat,
                        None,
                    )));
                    continue;
                }
                self.next_unlinked = now + self.unlinked_gap;
            }
            let it = agent.credentials();
            let (agent, have) = (it.agent, it.store_config.version);
            self.send(Request { reason: (seat, missing_keys), agent, key_seed, have });
        }
    }

    /// The next seat whose credentials have come.
    pub fn receive(&mut self, now: Time) -> Option<(usize, Credentials)> {
        while self.in_flight > 0 {
            let ((seat, missing_keys), credentials, pause) = self.replies.1.try_recv().ok()?;
            self.in_flight -= 1;
            match credentials.is_some() && missing_keys.is_some() {
                true => _ = self.waiting.remove(&(seat, missing_keys)),
                false => self.due.push(Reverse((now + pause, seat, missing_keys))),
            }
            if let Some(credentials) = credentials {
                return Some((seat, credentials));
            }
        }
        None
    }

    fn send(&mut self, request: Request) {
        while self.workers.len() < THREADS {
            let (sender, requests) = mpsc::channel::<Request>();
            let (client, replies) = (self.client.clone(), self.replies.0.clone());
            thread::spawn(move || {
                requests.iter().try_for_each(|it| replies.send(it.make(&client)).ok())
            });
            self.workers.push(sender);
        }
        self.in_flight += 1;
        self.workers[request.reason.0 % THREADS].send(request).expect("workers never end");
    }
}

impl Request {
    fn make(self, client: &Client) -> Reply {
        let key = SecretKey::from_seed(self.key_seed.0);
        let client = client.with_token(&Member::Agent(self.agent).token()).signing(&key);
        client.prefer(rand::random::<u8>().into());
        let path = format!("/v1/card?have={}&unlinked={}", self.have, self.reason.1.is_none());
        match client.get(&path) {
            Ok(reply) if reply.status == 401 => (self.reason, None, LONGEST_PAUSE),
            reply => match reply.and_then(|it| it.success()?.json()) {
                Ok(CheckIn { identity, again_in_s, .. }) => {
                    let pause = Duration::from_secs(again_in_s.into()).min(LONGEST_PAUSE);
                    (self.reason, Some(identity.credentials), pause)
                }
                Err(_) => (self.reason, None, RETRY_AFTER),
            },
        }
    }
}

fn is_unlinked(agent: &Agent) -> bool {
    !agent.is_linked() || agent.is_idle()
}
