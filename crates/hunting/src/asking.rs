//! The thread on which the leader asks hosts for their answers. The protocol's thread only sends and
//! receives its datagrams, so a hunt holds up no sweep.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use tallyproof_hunts::{Answer, Ask, Book, Collector, Debtor, Hosts, HuntId, Spell, Taken};
use tallyproof_net::Clock;
use tallyproof_overlay::Overlay;
use tallyproof_protocol::wire::LinkKey;
use tallyproof_protocol::{Outbox, Topology};
use tallyproof_registry::AgentId;
use tallyproof_serving::refusal::Refusal;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::shelf::{Loaded, Shelf};
use super::stored::now_s;

/// How often it looks for replies and sends requests, while there are some, and otherwise.
const STEP: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(25));
/// Nearly half a second of replies at the full rate.
const MAX_WAITING_REPLIES: usize = 16_384;

/// A stack of fewer hosts gains little by learning its common elements first.
const MANY_HOSTS: u64 = 1000;

/// The thread ends when this is dropped.
pub struct Asking(mpsc::Sender<(Work, oneshot::Sender<Hosts>)>);

/// Whom to ask what, from now on.
pub struct Work {
    /// Newest first.
    pub hunts: Vec<Arc<Loaded>>,
    pub debtors: Vec<Debtor>,
    pub topology: Arc<Topology>,
}

struct Open {
    shelf: Arc<Shelf>,
    hunts: Vec<Arc<Loaded>>,
    topology: Option<Arc<Topology>>,
    now_s: i64,
}

impl Asking {
    pub fn start(shelf: Arc<Shelf>, overlay: Arc<Overlay>) -> Result<Self, Refusal> {
        let ((sender, orders), runtime) = (mpsc::channel(), Handle::current());
        let open = Open { shelf, hunts: Vec::new(), topology: None, now_s: 0 };
        let thread = std::thread::Builder::new().name("hunts".into());
        match thread.spawn(move || run(open, &orders, &overlay, &runtime)) {
            Ok(_) => Ok(Self(sender)),
            Err(error) => Err(Refusal::unavailable(format!("cannot start a thread: {error}"))),
        }
    }

    /// Returns the debtors that have had many tries in vain.
    pub async fn set(&self, work: Work) -> Hosts {
        let (reply, unreached) = oneshot::channel();
        self.0.send((work, reply)).ok();
        unreached.await.unwrap_or_default()
    }
}

fn run(
    mut open: Open,
    orders: &Receiver<(Work, oneshot::Sender<Hosts>)>,
    overlay: &Overlay,
    runtime: &Handle,
) {
    let (clock, mut collector) = (Clock::start(), Collector::new(rand::random()));
    let (tap, replies) = mpsc::sync_channel(MAX_WAITING_REPLIES);
    runtime.block_on(overlay.tap_hunts(tap));
    let mut pause = Duration::MAX;
    loop {
        match orders.recv_timeout(pause) {
            Ok((Work { hunts, debtors, topology }, unreached)) => {
                let new = || hunts.iter().filter(|it| open.hunts.iter().all(|old| old.id != it.id));
                if new().next().is_some() {
                    collector.hurry(clock.now());
                }
                if new()
                    .map(|it| it.results())
                    .any(|it| it.terms.select.is_some() && it.pending.len() > MANY_HOSTS)
                {
                    collector.start_slowly(clock.now());
                }
                collector.set_debtors(&debtors, open.shelf.fleet.newest().registered);
                (open.hunts, open.topology) = (hunts, Some(topology));
                unreached.send(collector.unreached().map(|it| it.0).collect()).ok();
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let began = Instant::now();
        open.now_s = now_s(&open.shelf.ledger);
        for (at, datagram) in replies.try_iter().take(MAX_WAITING_REPLIES) {
            collector.receive(clock.time(at), &datagram, &open);
        }
        let mut requests = Outbox::default();
        if open.hunts.iter().all(|it| it.results().has_room()) {
            collector.send(clock.now(), &open, &mut requests);
        }
        pause = match requests.is_empty() {
            _ if collector.is_idle() => Duration::MAX,
            true => STEP.1,
            // The busier that sweeps keep the protocol's thread, the less it is given.
            false => STEP
                .0
                .saturating_sub(began.elapsed())
                .max(runtime.block_on(send(overlay, requests))),
        };
    }
}

/// Returns how long the protocol's thread took to come to them.
async fn send(overlay: &Overlay, requests: Outbox) -> Duration {
    let ((done, taken), began) = (oneshot::channel::<()>(), Instant::now());
    let push = move |_: &mut _, _, out: &mut Outbox| {
        requests.iter().for_each(|it| out.push(it.to, it.bytes, it.copies));
        drop(done);
    };
    overlay.tell(push).await;
    taken.await.ok();
    began.elapsed()
}

impl Book for Open {
    fn key(&self, agent: AgentId) -> Option<LinkKey> {
        self.topology.as_ref()?.direct_key(agent)
    }

    fn asks(&self, agent: AgentId) -> impl Iterator<Item = (HuntId, Ask)> {
        self.hunts.iter().filter_map(move |hunt| {
            let results = hunt.results();
            Some((results.asked_id(), results.ask(agent, self.now_s, Spell::Only(Vec::new()))?))
        })
    }

    fn now_s(&self) -> i64 {
        self.now_s
    }

    fn take(&self, agent: AgentId, run: u32, asked_s: i64, answer: Answer) -> Taken {
        self.shelf.take(&self.hunts, (agent, run), asked_s, answer)
    }
}
