//! Takes events to the logs, and notes each way in which one can have been missed.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::mpsc::{Receiver, TrySendError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tallyproof_history::{Cause, Direction, Kind, Log, Moment, Occasion, Sighting, Tally};

use crate::cgroup::{self, Cgroup};
use crate::events::Event;
use crate::hashes::Hashes;
use crate::kernel::Kernel;
use crate::running::{self, Found};
use crate::scripts::{Scripts, Seeker};

/// How often the logs may be written.
const TURN: Duration = Duration::from_millis(250);
/// More than the kernel's ring holds. So whoever has taken this many has all that came before.
const RING_EVENTS: usize = 100_000;
/// How many turns a recorder that is stopping waits for its other threads.
const LAST_TURNS: usize = 8;
/// The two clocks can seem to part by less without any sleep.
const SHORTEST_SLEEP_MS: i64 = 500;
/// The record lacks a script that is being looked for, and may be only a few seconds behind.
const LONGEST_SEARCH: Duration = Duration::from_secs(4);
/// DNS over TLS, and over QUIC.
const ENCRYPTED_DNS_PORT: u16 = 853;

pub struct Recorder {
    kernel: Kernel,
    hashes: Hashes,
    running: Receiver<Found>,
    seeker: Seeker,
    /// When it was given each script that has yet to come back.
    sought: VecDeque<Instant>,
    /// When the last whole look at the running programs began. This clock stops while they are suspended.
    looked_at: Option<Instant>,
    /// The last turn, by that clock and in milliseconds since boot, which count sleep.
    caught_up_at: (Instant, i64),
    may_lose_sockets: bool,
    /// These two are by [`Kind`].
    logs: [Log; 3],
    lost: [u64; 3],
    /// Why the last write failed, so that it is logged once.
    problem: Option<io::ErrorKind>,
}

impl Recorder {
    /// `occasion` is asked once events are coming.
    pub fn start(
        dir: &Path,
        cgroup: Cgroup,
        occasion: impl FnOnce(Moment) -> Occasion,
    ) -> Result<Self> {
        let kernel = Kernel::attach(&cgroup, dir)?;
        let now = Moment::now()?;
        let started = occasion(now);
        let [processes, connections, domains] = Kind::ALL.map(|kind| {
            Log::open(dir, (kind, kind.max_bytes()), started, now)
                .with_context(|| format!("cannot read {}", dir.join(kind.name()).display()))
        });
        let scripts = Scripts::default();
        let (seeker, running) = (scripts.seeker()?, running::watch(cgroup, scripts)?);
        Ok(Self {
            kernel,
            hashes: Hashes::start()?,
            running,
            seeker,
            sought: VecDeque::new(),
            looked_at: None,
            caught_up_at: (Instant::now(), Moment::now()?.since_boot_ms),
            may_lose_sockets: cgroup::may_lose_sockets(),
            logs: [processes?, connections?, domains?],
            lost: [0; 3],
            problem: None,
        })
    }

    pub fn turn(&mut self) -> Result<()> {
        let began = Instant::now();
        while let Some(left) = TURN.checked_sub(began.elapsed()).filter(|it| it.as_millis() > 0) {
            self.kernel.wait(left);
            self.take_events()?;
        }
        let now = self.catch_up()?;
        // The log of processes is not whole until it has those that were already running.
        let logs = self.logs.iter_mut().skip(self.looked_at.is_none().into());
        for error in logs.filter_map(|log| log.advance(now).err()) {
            if self.problem.replace(error.kind()) != Some(error.kind()) {
                tracing::warn!("cannot write the record, and so keeping it in memory: {error}");
            }
        }
        Ok(())
    }

    pub fn stop(mut self, occasion: Occasion) -> Result<()> {
        for _ in 0..LAST_TURNS {
            if self.hashes.is_busy() || !self.sought.is_empty() || self.looked_at.is_none() {
                self.turn()?;
            }
        }
        let now = self.catch_up()?;
        if self.looked_at.is_none() || !self.sought.is_empty() {
            self.logs[Kind::Processes as usize].add_gap(Cause::OutOfSight, now.since_boot_ms);
        }
        let closed = self.logs.map(|log| log.close(occasion, now));
        closed.into_iter().collect::<io::Result<()>>().context("cannot write the record")
    }

    /// Returns a moment before which all is in the logs, as an entry or as a gap.
    fn catch_up(&mut self) -> Result<Moment> {
        let now = Moment::now()?;
        let (then, then_ms) =
            std::mem::replace(&mut self.caught_up_at, (Instant::now(), now.since_boot_ms));
        let slept_ms =
            now.since_boot_ms - then_ms - (self.caught_up_at.0 - then).as_millis() as i64;
        self.take_events()?;
        let [processes, connections, domains] = &mut self.logs;
        if slept_ms >= SHORTEST_SLEEP_MS {
            processes.carry_over_sleep(then_ms..now.since_boot_ms, slept_ms);
        }
        let is_overdue = |it: Instant| it.elapsed().as_millis() as i64 > Kind::Processes.slack_ms();
        let is_held_up = self.sought.front().is_some_and(|it| it.elapsed() > LONGEST_SEARCH);
        if self.looked_at.is_some_and(is_overdue) || is_held_up {
            processes.add_gap(Cause::OutOfSight, now.since_boot_ms);
        }
        for found in self.running.try_iter() {
            match found {
                Found::Run(run) => self.hashes.record(run, processes),
                Found::All(began) => {
                    self.looked_at = Some(began);
                    self.may_lose_sockets |= cgroup::may_lose_sockets();
                }
            }
        }
        self.hashes.collect(processes);
        for log in [connections, domains].into_iter().filter(|_| self.may_lose_sockets) {
            log.add_gap(Cause::OutOfSight, now.since_boot_ms);
        }
        let lost = self.kernel.lost()?;
        for at in (0..lost.len()).filter(|&at| lost[at] > self.lost[at]) {
            self.logs[at].add_gap(Cause::Lost, Moment::now()?.since_boot_ms);
        }
        self.lost = lost;
        Ok(now)
    }

    fn take_events(&mut self) -> Result<()> {
        let [processes, connections, domains] = &mut self.logs;
        self.hashes.collect(processes);
        for run in self.seeker.1.try_iter() {
            self.sought.pop_front();
            self.hashes.record(run, processes);
        }
        for _ in 0..RING_EVENTS {
            match self.kernel.next_event()? {
                None => break,
                Some(Event::Ran(run, script)) => {
                    if let Some(call) = script {
                        match self.seeker.0.try_send((run.clone(), call)) {
                            Ok(()) => self.sought.push_back(Instant::now()),
                            Err(TrySendError::Full(it) | TrySendError::Disconnected(it)) => {
                                self.hashes.record(it.1.without_a_file().run_by(&run), processes);
                            }
                        }
                    }
                    self.hashes.record(run, processes);
                }
                Some(Event::Sent(it, seen)) => {
                    connections.add(&Sighting::Connection(it), seen);
                    if (it.direction, it.port) == (Direction::Outbound, ENCRYPTED_DNS_PORT) {
                        let slack_ms = Kind::Connections.slack_ms();
                        domains.add_gap(Cause::EncryptedLookup, seen.last + slack_ms);
                    }
                }
                Some(Event::LookedUp(lookups, at)) => {
                    for name in &lookups.names {
                        domains.add(&Sighting::Domain(name), Tally::started(at));
                    }
                    if !lookups.is_all {
                        domains.add_gap(Cause::UnreadableLookup, at);
                    }
                }
            }
        }
        Ok(())
    }
}
