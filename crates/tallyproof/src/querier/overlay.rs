//! The protocol's thread, which does nothing else, and the handle by which tokio tasks reach it.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use tallyproof_net::{Driver, Link, UdpLink, Waker};
use tallyproof_protocol::{Event, Health, Querier};
use tallyproof_registry::{QuerierId, Registry, SecretKey};
use tallyproof_sketch::{Answer, Evidence, Proof, QueryId};
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::{mpsc, oneshot};

use super::Refusal;
use super::admission::is_fair_share;

const MAX_WAITING_COMMANDS: usize = 1024;
/// A proof that does not fit is dropped. Its relay stays at large only until it offends again.
const MAX_WAITING_PROOFS: usize = 4096;

pub struct Overlay {
    commands: mpsc::Sender<Command>,
    waker: Waker,
}

type Answered = Result<(Answer, Evidence), Refusal>;

enum Command {
    Ask { expression: String, held: usize, until: Instant, reply: oneshot::Sender<Answered> },
    Health(oneshot::Sender<Health>),
    SetQuarantine { epoch: u64, proofs: Vec<Proof> },
    Announce { version: u32 },
    SetRegistry(Arc<Registry>),
}

impl Overlay {
    /// Also returns the proofs of offences, as the querier comes by them.
    pub fn start<L: Link>(
        key: SecretKey,
        id: QuerierId,
        registry: Arc<Registry>,
        link: UdpLink,
        wrap_link: impl FnOnce(UdpLink) -> L + Send + 'static,
    ) -> io::Result<(Self, mpsc::Receiver<Proof>)> {
        let (commands, inbox) = mpsc::channel(MAX_WAITING_COMMANDS);
        let (proven, proofs) = mpsc::channel(MAX_WAITING_PROOFS);
        let waker = link.waker();
        std::thread::Builder::new().name("protocol".into()).spawn(move || {
            let driver = Driver::new(wrap_link(link));
            let querier = Querier::new(key, id, registry, rand::random(), driver.now());
            let thread = Thread { driver, querier, waiting: HashMap::new(), proven };
            thread.run(inbox).unwrap_or_else(|error| tracing::error!(%error, "cannot receive"));
        })?;
        Ok((Self { commands, waker }, proofs))
    }

    /// Puts a question to the fleet, and collects witnesses no later than `until`. Whoever asks
    /// has `held` others in flight.
    pub async fn ask(&self, expression: String, held: usize, until: Instant) -> Answered {
        let (reply, answered) = oneshot::channel();
        self.send(Command::Ask { expression, held, until, reply }).await;
        answered.await.map_err(|_| stopped())?
    }

    pub async fn health(&self) -> Result<Health, Refusal> {
        let (reply, health) = oneshot::channel();
        self.send(Command::Health(reply)).await;
        health.await.map_err(|_| stopped())
    }

    pub async fn set_quarantine(&self, epoch: u64, proofs: Vec<Proof>) {
        self.send(Command::SetQuarantine { epoch, proofs }).await;
    }

    /// Tells the relays that there is a new registry, so that they fetch it before it is used.
    pub async fn announce(&self, version: u32) {
        self.send(Command::Announce { version }).await;
    }

    pub async fn set_registry(&self, registry: Arc<Registry>) {
        self.send(Command::SetRegistry(registry)).await;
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

fn stopped() -> Refusal {
    Refusal::unavailable("this querier is stopping: ask another")
}

struct Thread<L> {
    driver: Driver<L>,
    querier: Querier,
    waiting: HashMap<QueryId, oneshot::Sender<Answered>>,
    proven: mpsc::Sender<Proof>,
}

impl<L: Link> Thread<L> {
    fn run(mut self, mut inbox: mpsc::Receiver<Command>) -> io::Result<()> {
        loop {
            match inbox.try_recv() {
                Ok(command) => self.obey(command),
                Err(TryRecvError::Empty) => self.driver.turn(&mut self.querier)?,
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
            while let Some(event) = self.querier.poll() {
                self.pass_on(event);
            }
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            // Whoever asked has since found a saved answer, or has run out of time.
            Command::Ask { reply, .. } if reply.is_closed() => {}
            Command::Ask { held, reply, .. }
                if !is_fair_share(held, self.querier.room(self.driver.now())) =>
            {
                drop(reply.send(Err(Refusal::overloaded())));
            }
            Command::Ask { expression, until, reply, .. } => {
                let budget = until.saturating_duration_since(Instant::now());
                let unix_ms = jiff::Timestamp::now().as_millisecond().max(0) as u64;
                let Self { driver, querier, .. } = self;
                match driver.act(|now, out| querier.ask(now, unix_ms, &expression, budget, out)) {
                    Ok(id) => drop(self.waiting.insert(id, reply)),
                    Err(_) => drop(reply.send(Err(Refusal::overloaded()))),
                }
            }
            Command::Announce { version } => {
                self.driver.act(|_, out| self.querier.announce(version, out));
            }
            Command::SetRegistry(registry) => self.querier.set_registry(registry),
            Command::Health(reply) => drop(reply.send(self.querier.health())),
            Command::SetQuarantine { epoch, proofs } => self.querier.set_quarantine(epoch, proofs),
        }
    }

    fn pass_on(&mut self, event: Event) {
        match event {
            Event::Answered { id, answer, evidence } => {
                if let Some(reply) = self.waiting.remove(&id) {
                    reply.send(Ok((answer, evidence))).ok();
                }
            }
            Event::Proven(proof) => drop(self.proven.try_send(proof)),
        }
    }
}
