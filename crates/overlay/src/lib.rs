//! The protocol's thread, which does nothing else, and the handle by which tokio tasks reach it.

pub mod known_paths;
mod role;
mod scopes;
pub mod sockets;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rayon::{ThreadPoolBuildError, ThreadPoolBuilder};
use tallyproof_ledger::NodeId;
use tallyproof_net::{Driver, Link, QuerierLink, Waker};
use tallyproof_protocol::succession::Roles;
use tallyproof_protocol::wire::{Frame, Kind};
use tallyproof_protocol::{
    Claim, Collected, Copies, Cores, Dated, Event, Health, LastHeard, Late, Node, Outbox, Progress,
    Prompt, Querier, Scope, Ticket, Time, Topology,
};
use tallyproof_question::KnownLists;
use tallyproof_registry::{AgentId, QuerierId, RelayId};
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{Proof, QueryId};
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::time::{sleep_until, timeout_at};

pub use self::role::Role;
use crate::scopes::Scopes;

const MAX_WAITING_COMMANDS: usize = 1024;
/// A finding that does not fit is dropped. The next sweep finds it again.
const MAX_WAITING_FINDINGS: usize = 4096;
/// After this long at commands, the thread reads its socket and runs its timers. If it is behind with
/// those, commands get as long as they last took.
const COMMANDS_TURN: Duration = Duration::from_millis(1);
/// Questions that are sent together reach the thread up to this far apart.
const GATHERING: Duration = Duration::from_millis(20);
/// The least time between two reads of one kind that go through the whole fleet.
const SHARED_READS_APART: Duration = Duration::from_millis(25);
/// A relay that answers none of this many pings is taken for dead.
const PROBES: usize = 15;
/// Thousands of dead relays would otherwise fill this querier's link, and cost it its peers.
pub const PROBED_AT_ONCE: usize = 500;
const PROBE_EVERY: Duration = Duration::from_millis(100);

pub struct Overlay {
    pub role: Role,
    /// The protocol bounds how many batches are on their way.
    copies: Mutex<mpsc::UnboundedReceiver<(NodeId, Copies)>>,
    commands: mpsc::Sender<Command>,
    waker: Waker,
    /// The one that the thread was last sent. A busy thread would take tens of milliseconds to say which it has.
    topology: watch::Sender<Arc<Topology>>,
    scopes: Scopes,
    health: SharedRead<Health>,
    last_heard: SharedRead<(LastHeard, bool)>,
}

/// The latest value that was read, and when that read began.
type SharedRead<T> = Mutex<Option<(Instant, T)>>;

/// Names a question whose progress its asker follows, at every querier.
pub type WatchId = u64;

/// How far each of those has got.
pub type Watched = Vec<(WatchId, Progress)>;

/// Who puts a question.
pub struct Asker {
    /// How many other questions it has in flight.
    pub held: usize,
    pub name: String,
    /// Its questions go first. It must itself keep to a small share of the fleet.
    pub goes_first: bool,
    pub watched: Option<WatchId>,
}

/// What sweeps find out that belongs in the ledger.
pub struct Findings {
    pub proofs: mpsc::Receiver<Proof>,
    /// Hosts that were heard although they had given notice of being off, and when that sweep
    /// began.
    pub back_on: mpsc::Receiver<(Vec<AgentId>, Instant)>,
}

pub struct Outcome {
    pub collected: Box<Collected>,
    /// Where its late verdicts will come.
    pub late: oneshot::Receiver<Box<Late>>,
    /// Whether the last sweeper had begun on it.
    pub was_resumed: bool,
}

type Reply = oneshot::Sender<Result<Outcome, Refusal>>;
/// Takes datagrams, each with when it came.
type HuntTap = std::sync::mpsc::SyncSender<(Instant, Vec<u8>)>;
type Action = Box<dyn FnOnce(&mut Querier, Time, &mut Outbox) + Send>;

enum Command {
    Ask {
        question: Box<(Prompt, Scope)>,
        claim: Option<Claim>,
        asker: Asker,
        until: Instant,
        reply: Reply,
    },
    Claim(Claim, Asker, Reply),
    Progress(oneshot::Sender<Watched>),
    Run(Action),
    TapHunts(HuntTap),
}

impl Overlay {
    /// The protocol's thread is one of the `threads` that share its work.
    pub fn start<L: Link>(
        (id, threads): (QuerierId, NonZeroUsize),
        topology: Arc<Topology>,
        link: QuerierLink,
        wrap_link: impl FnOnce(QuerierLink) -> L + Send + 'static,
    ) -> io::Result<(Self, Findings)> {
        let (commands, inbox) = mpsc::channel(MAX_WAITING_COMMANDS);
        let (proven, proofs) = mpsc::channel(MAX_WAITING_FINDINGS);
        let (heard, back_on) = mpsc::channel(MAX_WAITING_FINDINGS);
        let (copied, copies) = mpsc::unbounded_channel();
        let (waker, latest) = (link.relays.waker(), watch::Sender::new(topology.clone()));
        std::thread::Builder::new().name("protocol".into()).spawn(move || {
            let driver = Driver::new(wrap_link(link));
            let mut querier = Querier::new(id, topology, rand::random());
            querier.set_gathering(GATHERING);
            match cores(threads) {
                Ok(cores) => querier.set_cores(cores),
                Err(error) => tracing::warn!(%error, "sweeping on one thread"),
            }
            let (waiting, listening) = Default::default();
            let thread =
                Thread { driver, querier, waiting, listening, proven, copied, heard, hunts: None };
            thread.run(inbox).unwrap_or_else(|error| tracing::error!(%error, "cannot receive"));
        })?;
        let (scopes, (health, last_heard)) = (Scopes::new(threads.get()), Default::default());
        Ok((
            Self {
                role: Role::default(),
                copies: copies.into(),
                commands,
                waker,
                topology: latest,
                scopes,
                health,
                last_heard,
            },
            Findings { proofs, back_on },
        ))
    }

    /// Puts a question to the fleet, and collects replies until `until` at the latest.
    pub async fn ask(
        &self,
        prompt: Prompt,
        asker: Asker,
        until: Instant,
    ) -> Result<Box<Collected>, Refusal> {
        Ok(self.ask_and_listen((prompt, Vec::new(), None), asker, until).await?.collected)
    }

    /// Like [`Self::ask`], for a caller who also wants the verdicts that come too late. If the
    /// question can be [claimed](Self::claim), it is not asked anew.
    pub async fn ask_and_listen(
        &self,
        (prompt, lists, claim): (Prompt, KnownLists, Option<Claim>),
        asker: Asker,
        until: Instant,
    ) -> Result<Outcome, Refusal> {
        let halfway = Instant::now() + until.saturating_duration_since(Instant::now()) / 2;
        let (topology, question) =
            (self.topology.borrow().clone(), (prompt.expression.clone(), lists));
        let scope = self.scopes.work_out(topology, question, &asker.name, Some(halfway));
        let scope =
            timeout_at(halfway.into(), scope).await.map_err(|_| Refusal::overloaded())??;
        let (reply, collected) = oneshot::channel();
        self.send(Command::Ask { question: Box::new((prompt, scope)), claim, asker, until, reply })
            .await;
        collected.await.map_err(|_| stopped())?
    }

    /// The hosts that a question's labels do not rule out. The work counts as this asker's.
    pub async fn scope(
        &self,
        question: (String, KnownLists),
        asker: &str,
    ) -> Result<Scope, Refusal> {
        let topology = self.topology.borrow().clone();
        self.scopes.work_out(topology, question, asker, None).await
    }

    /// Later questions are scoped and swept under this version of the registry.
    pub async fn set_topology(&self, topology: Arc<Topology>) {
        let sent = topology.clone();
        self.tell(|querier, _, _| querier.set_topology(sent)).await;
        self.topology.send_replace(topology);
    }

    /// From now on, hosts' replies to hunts go there unread, as far as it has room.
    pub async fn tap_hunts(&self, tap: HuntTap) {
        self.send(Command::TapHunts(tap)).await;
    }

    /// Awaits a question that the last sweeper began on. `None` if this querier has no copy of that.
    pub async fn claim(&self, claim: Claim, asker: Asker) -> Option<Result<Outcome, Refusal>> {
        let (reply, collected) = oneshot::channel();
        self.send(Command::Claim(claim, asker, reply)).await;
        collected.await.ok()
    }

    /// Tasks learn of the roles only as the protocol does, so none can get ahead of it.
    pub async fn follow_roles(&self, own: NodeId, roles: Roles<NodeId>) {
        let role = self.role.clone();
        self.tell(move |querier, now, _| {
            role.set(own, roles);
            querier.follow_roles(now, own, roles);
        })
        .await;
    }

    /// The next batch for a successor.
    pub async fn next_copies(&self) -> Option<(NodeId, Copies)> {
        self.copies.lock().await.recv().await
    }

    /// Of the questions that this querier is sweeping for, or is about to.
    pub async fn progress(&self) -> Watched {
        let (reply, progress) = oneshot::channel();
        self.send(Command::Progress(reply)).await;
        progress.await.unwrap_or_default()
    }

    /// Runs `action` on the protocol's thread, which it must not hold up.
    pub async fn tell(
        &self,
        action: impl FnOnce(&mut Querier, Time, &mut Outbox) + Send + 'static,
    ) {
        self.send(Command::Run(Box::new(action))).await;
    }

    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Querier) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        self.begin_read(read).await.await.map_err(|_| stopped())
    }

    /// Reads ahead of all later commands, for a caller that need not wait for the value yet.
    pub async fn begin_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Querier) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (reply, value) = oneshot::channel();
        self.tell(move |querier, _, _| drop(reply.send(read(querier)))).await;
        value
    }

    /// Reads what this querier's latest sweep heard, with when that began. `None` if it has only
    /// another's word for that.
    pub async fn own_sweep<T: Send + 'static>(
        &self,
        read: impl FnOnce(&LastHeard) -> T + Send + 'static,
    ) -> Result<Option<(Instant, T)>, Refusal> {
        let (reply, value) = oneshot::channel();
        self.tell(move |querier, now, _| {
            let began = querier.own_sweep().map(|began| Instant::now() - (now - began));
            reply.send(began.map(|began| (began, read(querier.last_heard())))).ok();
        })
        .await;
        value.await.map_err(|_| stopped())
    }

    /// Pings `relays` until the first `wanted` have answered, and returns all that have, in the same
    /// order. Nothing else shows that an idle relay has just died. A live one can stall for seconds,
    /// so while fewer than `needed` have answered, this goes on until `latest`.
    pub async fn running(
        &self,
        mut relays: Vec<RelayId>,
        wanted: usize,
        (needed, latest): (usize, Instant),
    ) -> Result<Vec<RelayId>, Refusal> {
        let mut silent = relays.clone();
        for probes in 1.. {
            for pinged in silent.chunks(PROBED_AT_ONCE).map(Vec::from) {
                self.tell(move |querier, _, out| querier.probe(&pinged, out)).await;
                tokio::time::sleep(PROBE_EVERY).await;
            }
            let read = move |querier: &Querier| {
                silent.retain(|&it| !querier.has_answered_probe(it));
                silent.sort_unstable();
                silent
            };
            silent = self.read(read).await?;
            let has_wanted = relays.iter().take(wanted).all(|it| silent.binary_search(it).is_err());
            let has_needed = relays.len() - silent.len() >= needed.min(relays.len());
            let is_late = probes >= PROBES && (has_needed || Instant::now() >= latest);
            if is_late || (has_wanted && has_needed) {
                break;
            }
        }
        relays.retain(|it| silent.binary_search(it).is_err());
        Ok(relays)
    }

    pub async fn health(&self) -> Result<Health, Refusal> {
        self.read_shared(&self.health, Querier::health).await
    }

    /// Also says whether this querier is watching the fleet, and has swept it since it began to.
    pub async fn last_heard(&self) -> Result<(LastHeard, bool), Refusal> {
        self.read_shared(&self.last_heard, |it| (it.last_heard().clone(), it.is_current())).await
    }

    /// All who are waiting share the next read. So any number of callers cost the thread little, and
    /// none gets a value from before it asked.
    async fn read_shared<T: Clone + Send + 'static>(
        &self,
        shared: &SharedRead<T>,
        read: impl FnOnce(&Querier) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let asked = Instant::now();
        let mut latest = shared.lock().await;
        match &*latest {
            Some((began, value)) if *began > asked => return Ok(value.clone()),
            Some((began, _)) => sleep_until((*began + SHARED_READS_APART).into()).await,
            None => {}
        }
        Ok(latest.insert((Instant::now(), self.read(read).await?)).1.clone())
    }

    /// Resolves if the thread ends.
    pub async fn failed(&self) {
        self.commands.closed().await;
    }

    async fn send(&self, command: Command) {
        if self.commands.send(command).await.is_ok() {
            self.waker.wake();
        }
    }
}

/// Beside the protocol's own thread, half of the others open receipts, and the rest rank hosts and
/// check witnesses.
fn cores(threads: NonZeroUsize) -> Result<Cores, ThreadPoolBuildError> {
    let pool = |name: &'static str, threads| {
        ThreadPoolBuilder::new().num_threads(threads).thread_name(move |_| name.into())
    };
    Ok(match threads.get() {
        few @ ..3 => pool("sweep", few).use_current_thread().build()?.into(),
        all => Cores::in_background(
            pool("sweep", all / 2).build()?.into(),
            pool("witness", (all - 1) / 2).build()?.into(),
        ),
    })
}

pub fn unix_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond().max(0) as u64
}

/// An answer is dated by adding the time since the second reading to the first. In this order, a
/// stall between the two cannot date it after its reply.
fn read_clocks<T>(wall: impl FnOnce() -> u64, steady: impl FnOnce() -> T) -> (u64, T) {
    (wall(), steady())
}

fn stopped() -> Refusal {
    Refusal::unavailable("this querier is stopping: ask another")
}

struct Thread<L> {
    driver: Driver<L>,
    querier: Querier,
    /// Each with whether it was claimed.
    waiting: HashMap<Ticket, (Reply, Asker, bool)>,
    /// By the answer.
    listening: HashMap<QueryId, oneshot::Sender<Box<Late>>>,
    proven: mpsc::Sender<Proof>,
    copied: mpsc::UnboundedSender<(NodeId, Copies)>,
    heard: mpsc::Sender<(Vec<AgentId>, Instant)>,
    hunts: Option<HuntTap>,
}

/// The querier, with the replies to hunts taken out of what it receives.
struct Tapped<'a>(&'a mut Querier, &'a Option<HuntTap>);

impl Node for Tapped<'_> {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        self.receive_dated(now.into(), from, datagram, out);
    }

    fn receive_dated(&mut self, at: Dated, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        match self.1 {
            Some(tap) if Frame::parse(datagram).is_some_and(|it| it.kind == Kind::HuntReply) => {
                tap.try_send((Instant::now() - (at.now - at.came_at), datagram.into())).ok();
            }
            _ => self.0.receive_dated(at, from, datagram, out),
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.0.wake(now, out);
    }

    fn note_sent(&mut self, now: Time) {
        self.0.note_sent(now);
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}

impl<L: Link> Thread<L> {
    fn run(mut self, mut inbox: mpsc::Receiver<Command>) -> io::Result<()> {
        let mut turn_ends = Instant::now();
        loop {
            match inbox.try_recv() {
                Ok(command) => {
                    self.handle(command);
                    if turn_ends <= Instant::now() {
                        turn_ends = self.run_protocol(Some(turn_ends))?;
                    }
                }
                Err(TryRecvError::Empty) => turn_ends = self.run_protocol(None)?,
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
            if let Some(copies) = self.querier.poll_copies(self.driver.now()) {
                self.copied.send(copies).ok();
            }
            while let Some(event) = self.querier.poll() {
                self.pass_on(event);
            }
        }
    }

    /// Returns when the commands' next turn ends. With a fixed one, busy sweeps would leave them a
    /// hundredth of the thread, and a question's time would run out before it was queued.
    fn run_protocol(&mut self, until: Option<Instant>) -> io::Result<Instant> {
        let began = Instant::now();
        let is_behind = self.querier.wake_at().is_some_and(|due| due <= self.driver.now());
        self.driver.run_once_until(&mut Tapped(&mut self.querier, &self.hunts), until)?;
        let worked = if is_behind { began.elapsed() } else { Duration::ZERO };
        Ok(Instant::now() + worked.max(COMMANDS_TURN))
    }

    fn handle(&mut self, command: Command) {
        let (asked_ms, now) = read_clocks(unix_ms, || self.driver.now());
        match command {
            // Whoever asked has since found a saved answer, or has run out of time.
            Command::Ask { reply, .. } if reply.is_closed() => {}
            Command::Ask { question, claim, asker, until, reply } => {
                if let Some(ticket) = claim.and_then(|it| self.querier.claim(now, it)) {
                    return drop(self.waiting.insert(ticket, (reply, asker, true)));
                }
                let (prompt, scope) = *question;
                // An asker's questions may have come through several queriers.
                let is_own =
                    |it: &Ticket| self.waiting.get(it).is_some_and(|it| it.1.name == asker.name);
                let held = asker.held.max(self.querier.queued().filter(is_own).count());
                let ask = if asker.goes_first {
                    Querier::ask_first
                } else if self.querier.is_fair_share(now, held, &prompt)
                    || self.querier.can_look_up(now, &prompt, &scope)
                {
                    Querier::ask_in
                } else {
                    return drop(reply.send(Err(Refusal::overloaded())));
                };
                let budget = until.saturating_duration_since(Instant::now());
                match ask(&mut self.querier, now, asked_ms, (prompt, scope), budget) {
                    Ok(ticket) => {
                        claim.inspect(|&claim| self.querier.allow_claim(ticket, claim));
                        self.waiting.insert(ticket, (reply, asker, false));
                    }
                    Err(_) => drop(reply.send(Err(Refusal::overloaded()))),
                }
            }
            Command::Claim(claim, asker, reply) => {
                self.waiting
                    .extend(self.querier.claim(now, claim).map(|it| (it, (reply, asker, true))));
            }
            Command::Progress(reply) => {
                let watched = self.waiting.iter().filter_map(|(&ticket, it)| {
                    Some((it.1.watched?, self.querier.progress(ticket)?))
                });
                reply.send(watched.collect()).ok();
            }
            Command::TapHunts(tap) => self.hunts = Some(tap),
            Command::Run(action) => self.driver.act(|now, out| action(&mut self.querier, now, out)),
        }
    }

    fn pass_on(&mut self, event: Event) {
        let (ticket, outcome) = match event {
            Event::Collected(ticket, collected) => {
                // An errand has no late record to take its entry out.
                if self.listening.len() == self.listening.capacity() {
                    self.listening.retain(|_, it| !it.is_closed());
                }
                let (listener, late) = oneshot::channel();
                self.listening.insert(collected.answer_id(), listener);
                (ticket, Ok((collected, late)))
            }
            Event::Refused(ticket) => (ticket, Err(Refusal::overloaded())),
            Event::Late(late) => {
                return drop(self.listening.remove(&late.answer).map(|it| it.send(late)));
            }
            Event::Proven(proof) => return drop(self.proven.try_send(proof)),
            Event::BackOn(began, agents) => {
                let began = Instant::now() - (self.driver.now() - began);
                return drop(self.heard.try_send((agents, began)));
            }
        };
        if let Some((reply, _, was_resumed)) = self.waiting.remove(&ticket) {
            reply
                .send(outcome.map(|(collected, late)| Outcome { collected, late, was_resumed }))
                .ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
    use tallyproof_registry::{Registry, SecretKey, Settings};

    use super::*;

    /// Counts the times that the socket is read, and has each take this long.
    struct Counting(QuerierLink, Arc<AtomicUsize>, Duration);

    impl Link for Counting {
        fn send(&mut self, _: &Outbox) {}

        fn receive(
            &mut self,
            until: Option<Instant>,
            each: &mut dyn FnMut(SocketAddr, &[u8]),
        ) -> io::Result<()> {
            self.1.fetch_add(1, SeqCst);
            std::thread::sleep(self.2);
            self.0.receive(until, each)
        }
    }

    fn start(hosts: usize) -> (Overlay, Arc<AtomicUsize>) {
        start_with_reads_of(Duration::ZERO, hosts)
    }

    fn start_with_reads_of(time: Duration, hosts: usize) -> (Overlay, Arc<AtomicUsize>) {
        let key = SecretKey::from_seed([1; 32]);
        let mut registry = Registry::new(key.public(), Settings::default());
        let store = registry.add_store("s0".into());
        for n in 0..hosts {
            registry.add_agent(format!("h{n}"), "west".into(), store, key.public());
        }
        let topology = Topology::new(&key, registry.into(), None).into();
        let link = tallyproof_net::UdpLink::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let link = QuerierLink::new(link, None);
        let reads = Arc::new(AtomicUsize::new(0));
        let counted = reads.clone();
        let own = (QuerierId(0), NonZeroUsize::MIN);
        (
            Overlay::start(own, topology, link, move |it| Counting(it, counted, time)).unwrap().0,
            reads,
        )
    }

    #[test]
    fn a_stall_between_reading_the_clocks_dates_no_answer_in_the_future() {
        let time = std::cell::Cell::new(0);
        let read_and_stall = || time.replace(time.get() + 100);
        let (asked_ms, began) = read_clocks(read_and_stall, read_and_stall);
        assert!(asked_ms + (time.get() - began) <= time.get());
    }

    #[tokio::test]
    async fn the_socket_is_read_while_commands_are_waiting() {
        let (overlay, reads) = start(0);
        let (open, gate) = std::sync::mpsc::channel();
        let (note, noted) = std::sync::mpsc::channel();
        overlay.tell(move |_, _, _| gate.recv().unwrap()).await;
        for _ in 0..5 {
            let (reads, note) = (reads.clone(), note.clone());
            let slow = move |_: &mut _, _, _: &mut _| {
                std::thread::sleep(2 * COMMANDS_TURN);
                note.send(reads.load(SeqCst)).unwrap();
            };
            overlay.tell(slow).await;
        }
        open.send(()).unwrap();
        let counts = Vec::from_iter(noted.iter().take(5));
        assert!(counts.is_sorted_by(|a, b| a < b), "{counts:?}");
    }

    #[tokio::test]
    async fn commands_are_not_starved_by_sweeps_that_keep_the_thread_busy() {
        let (overlay, reads) = start_with_reads_of(200 * COMMANDS_TURN, 1);
        let (note, noted) = std::sync::mpsc::channel();
        for _ in 0..20 {
            let (reads, note) = (reads.clone(), note.clone());
            let slow = move |querier: &mut Querier, now, _: &mut _| {
                // A sweep is then due at once.
                querier.set_gathering(Duration::ZERO);
                querier.put(now, unix_ms(), "true".into(), Duration::from_secs(5)).ok();
                std::thread::sleep(2 * COMMANDS_TURN);
                note.send(reads.load(SeqCst)).unwrap();
            };
            overlay.tell(slow).await;
        }
        let counts = Vec::from_iter(noted.iter().take(20));
        assert!(!counts.is_sorted_by(|a, b| a < b), "each waited for a turn: {counts:?}");
    }

    #[tokio::test]
    async fn callers_who_wait_together_share_a_read_and_none_gets_an_old_one() {
        let ((overlay, _), shared) = (start(0), SharedRead::default());
        let reads = Arc::new(AtomicUsize::new(0));
        let read = || {
            let reads = reads.clone();
            overlay.read_shared(&shared, move |_| reads.fetch_add(1, SeqCst))
        };
        let (open, gate) = std::sync::mpsc::channel();
        overlay.tell(move |_, _, _| gate.recv().unwrap()).await;
        // `join_all` may not start many futures at once, but it does so few.
        tokio::join!(biased; join_all((0..30).map(|_| read())), async { open.send(()).unwrap() });
        assert_eq!(reads.load(SeqCst), 2);
        assert_eq!(read().await.unwrap(), 2);
    }

    /// Together they need several times as long as they have.
    #[tokio::test]
    async fn a_costly_question_whose_turn_cannot_come_in_time_does_not_wait_for_it() {
        let (overlay, _) = start(2000);
        let costly = format!("[host]{}.all(x, x == x)", ".map(x, [x,x,x,x])".repeat(10));
        let halfway = Instant::now() + Duration::from_secs(20);
        let ask = |_| {
            let asker = Asker { held: 0, name: "ann".into(), goes_first: false, watched: None };
            overlay.ask(Prompt::from(&*costly), asker, halfway + Duration::from_secs(20))
        };
        let mut asked = FuturesUnordered::from_iter((0..100).map(ask));
        while !asked.next().await.unwrap().is_err_and(|it| it.is_overload()) {}
        assert!(Instant::now() < halfway);
    }

    /// Each of the costly questions takes seconds, and there is a minute of them.
    #[tokio::test]
    async fn costly_scopes_hold_up_neither_the_protocols_thread_nor_another_asker() {
        let (overlay, _) = start(2000);
        let costly = format!("[host]{}.all(x, x == x)", ".map(x, [x,x,x,x])".repeat(10));
        let ask = |_| {
            let asker = Asker { held: 0, name: "ann".into(), goes_first: false, watched: None };
            let until = Instant::now() + Duration::from_secs(600);
            overlay.ask(Prompt::from(&*costly), asker, until)
        };
        let others = async {
            let topology = overlay.read(Querier::topology).await.unwrap();
            let prefixes = Vec::from_iter((0..45).map(|n| format!("p{n}-")));
            let list = format!("{prefixes:?}.exists(p, host.lowerAscii().startsWith(p))");
            overlay.scopes.work_out(topology, (list, Vec::new()), "bob", None).await.unwrap();
            assert_eq!(overlay.read(Querier::load).await.unwrap().sweeps_started, 0);
        };
        tokio::select! {
            biased;
            _ = join_all((0..30).map(ask)) => panic!("the costly questions came first"),
            done = tokio::time::timeout(Duration::from_secs(20), others) => done.expect("bob waited"),
        }
    }
}
