//! Which hosts are switched off. A host's notice that it is going off is a lease, which ends when it
//! expires, when the host gives notice that it is on, when a receipt is heard from it, or for as
//! long as its store should be open and is not. A restore ends every one, since it may have lost what did.

mod ended;
mod farewells;
mod log;
mod table;
mod writer;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::handover::Turn;
use tallyproof_api::notice::Notice;
use tallyproof_ledger::{Ledger, Revision, Scan};
use tallyproof_overlay::Overlay;
use tallyproof_presence::{Closures, Overdue};
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::blocking::{run_blocking, run_queued};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, NOTICES, RESTORES};
use tokio::sync::{mpsc, oneshot, watch};

pub use self::ended::Ended;
use self::ended::RecentlyEnded;
use self::table::Table;
pub use self::table::{Entry, Handover};
use super::registry::Fleet;

/// The list of switched-off hosts is rebuilt at most this often, since rebuilding visits every
/// host.
const PUBLISH_EVERY: Duration = Duration::from_millis(250);
const MAX_WAITING: usize = 4096;
const ROWS_AT_ONCE: usize = 256;

pub struct Leases {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    /// How long a notice of switching off lasts.
    off_lease_s: u32,
    table: Mutex<Table>,
    ended: Mutex<RecentlyEnded>,
    /// When the ledger was last restored, or found to be rolled back. 0 if never.
    restored_s: AtomicI64,
    reader: tokio::sync::Mutex<Reader>,
    switched_off: watch::Sender<Arc<Vec<AgentId>>>,
    lapsed: watch::Sender<Arc<Vec<AgentId>>>,
    closures: watch::Sender<Closures>,
    /// By agent ID, the run that has leave, as soon as its notice has been read.
    runs: watch::Sender<Arc<Vec<u32>>>,
    requests: mpsc::Sender<Request>,
    /// The run and the turn of each check-in that has yet to be saved.
    turns: Mutex<BTreeMap<AgentId, (u32, Turn)>>,
}

pub enum Request {
    Notice {
        agent: AgentId,
        notice: Notice,
        handover: Handover,
        ended: Vec<Ended>,
        reply: oneshot::Sender<Result<Outcome, Refusal>>,
    },
    Heard {
        agents: Vec<AgentId>,
        sweep_began: Instant,
    },
}

/// What became of a notice.
pub struct Outcome {
    /// Whether the notice was accepted. It is refused only for having the wrong serial.
    pub taken: bool,
    pub next_serial: u32,
}

/// How far the log has been read, and what the published list was made from.
#[derive(Default)]
struct Reader {
    last_key: Option<String>,
    revision: Revision,
    restores: Revision,
    /// The log's revision and the registry's version.
    published: Option<(Revision, u32)>,
    next_expiry_s: i64,
    overdue: Arc<Overdue>,
}

impl Leases {
    /// Also returns the inbox for [`Self::write`].
    pub fn new(
        ledger: Ledger,
        fleet: Arc<Fleet>,
        off_lease_s: u32,
    ) -> (Self, mpsc::Receiver<Request>) {
        let (requests, inbox) = mpsc::channel(MAX_WAITING);
        let (table, restored_s, reader, switched_off, lapsed, closures, runs) = Default::default();
        (
            Self {
                ledger,
                fleet,
                off_lease_s,
                table,
                ended: Mutex::default(),
                restored_s,
                reader,
                switched_off,
                lapsed,
                closures,
                runs,
                requests,
                turns: Mutex::default(),
            },
            inbox,
        )
    }

    /// The registered hosts whose lease is in force, in order of ID. It is complete before this
    /// querier takes its first question.
    pub fn switched_off(&self) -> watch::Receiver<Arc<Vec<AgentId>>> {
        self.switched_off.subscribe()
    }

    /// By agent ID, the run that has leave.
    pub fn runs(&self) -> Arc<Vec<u32>> {
        self.runs.borrow().clone()
    }

    /// The hosts that are left out of that list because their stores should be open, in order of ID.
    pub fn lapsed(&self) -> Arc<Vec<AgentId>> {
        self.lapsed.borrow().clone()
    }

    pub async fn set_calendar(
        self: &Arc<Self>,
        overdue: Overdue,
        closures: Closures,
    ) -> Result<(), Refusal> {
        let mut reader = self.reader.lock().await;
        if *reader.overdue != overdue || *self.closures.borrow() != closures {
            self.closures.send_replace(closures);
            (reader.overdue, reader.published) = (overdue.into(), None);
        }
        drop(reader);
        self.refresh().await
    }

    /// Those of [`Self::switched_off`] whose notice reached this querier after `since`.
    pub fn switched_off_since(&self, since: Instant) -> Vec<AgentId> {
        let (all, table) = (self.switched_off.borrow().clone(), self.table());
        let is_new = |&agent: &AgentId| {
            table.seen(agent) > Some(since) && table.get(agent).is_some_and(|it| it.lease_s > 0)
        };
        all.iter().copied().filter(is_new).collect()
    }

    /// When this querier first saw [`Self::latest`].
    pub fn seen(&self, agent: AgentId) -> Option<Instant> {
        self.table().seen(agent)
    }

    /// The hosts whose latest notice reached this querier after `then`, in order of ID.
    pub async fn noticed_after(self: &Arc<Self>, then: Instant) -> Result<Vec<AgentId>, Refusal> {
        self.read_new().await?;
        let shared = self.clone();
        Ok(run_queued(move || shared.table().seen_after(then)).await)
    }

    /// Ends the leases of `agents`, whose receipts came in a sweep that began at `sweep_began`. A
    /// notice that reached this querier after that time stays in force. This never blocks, so any
    /// thread may call it. If the ledger is unreachable, the ends are saved once it is back.
    pub fn heard(&self, agents: Vec<AgentId>, sweep_began: Instant) {
        if !agents.is_empty() {
            self.requests.try_send(Request::Heard { agents, sweep_began }).ok();
        }
    }

    /// Saves a notice whose signature has been checked, if it has the next serial.
    pub async fn submit(
        &self,
        agent: AgentId,
        notice: Notice,
        handover: Handover,
        ended: Vec<Ended>,
    ) -> Result<Outcome, Refusal> {
        let next_serial = self.table().next_serial(agent);
        // Serials only grow, so even a stale copy of the log is enough to refuse a lower one.
        if notice.serial < next_serial {
            return Ok(Outcome { taken: false, next_serial });
        }
        let (reply, outcome) = oneshot::channel();
        let busy =
            || Refusal::unavailable("too many notices are waiting here: try another querier");
        self.requests
            .try_send(Request::Notice { agent, notice, handover, ended, reply })
            .map_err(|_| busy())?;
        outcome.await.map_err(|_| busy())?
    }

    /// The host's latest notice, or the end of its latest lease.
    pub fn latest(&self, agent: AgentId) -> Option<Entry> {
        let entry = self.table().get(agent)?;
        Some(self.as_it_stands(entry, &self.fleet.registry()))
    }

    /// See [`Entry::last_run`].
    pub fn last_run(&self, agent: AgentId) -> Option<u32> {
        self.table().get(agent).map(|it| it.last_run())
    }

    /// Whether a notice that reached this querier after `then` has ended this run, or listed it as open.
    pub fn has_ended_since(&self, run: (AgentId, u32), then: Instant) -> bool {
        self.ended().has_since(run, then)
    }

    /// Takes the turn of a check-in, which is saved with others in a few seconds. Returns the latest
    /// that this querier knew of for that run.
    pub fn take_turn(&self, agent: AgentId, run: u32, turn: Turn) -> Option<Turn> {
        let saved = self.table().get(agent)?.turn_of(run)?;
        let mut turns = self.turns();
        let unsaved = turns.get(&agent).filter(|it| it.0 == run).map(|it| it.1);
        let latest = saved.max(unsaved.unwrap_or_default());
        turns.insert(agent, (run, latest.max(turn)));
        Some(latest)
    }

    /// Whether a restore may have lost later notices of this entry's host.
    pub fn predates_a_restore(&self, entry: &Entry) -> bool {
        entry.at_s < self.restored_s.load(SeqCst)
    }

    /// Whether the host's lease would be in force if the ledger had not been restored.
    pub fn is_ended_only_by_a_restore(&self, agent: AgentId) -> bool {
        self.table()
            .get(agent)
            .is_some_and(|it| self.predates_a_restore(&it) && it.is_off_at(now_s()))
    }

    /// When the oldest lease in force began.
    pub fn oldest_s(&self) -> i64 {
        let in_force = self.in_force(now_s(), &self.fleet.registry());
        in_force.iter().map(|it| it.at_s).min().unwrap_or(i64::MAX)
    }

    /// In order of agent ID.
    fn in_force(&self, now_s: i64, registry: &Registry) -> Vec<Entry> {
        let table = self.table();
        let leases = table.leases().map(|&it| self.as_it_stands(it, registry));
        leases.filter(|it| it.is_off_at(now_s)).collect()
    }

    /// Adds its store's holidays to a lease, and ends it at a later restore. It still shows that its run stopped.
    fn as_it_stands(&self, entry: Entry, registry: &Registry) -> Entry {
        let Some(host) = registry.agents.get(entry.agent.index()) else { return entry };
        let mut ends_s = self.closures.borrow().prolong(host.store, entry.at_s..entry.ends_s());
        let restored_s = self.restored_s.load(SeqCst);
        if entry.at_s < restored_s {
            ends_s = ends_s.min(restored_s);
        }
        Entry { lease_s: (ends_s - entry.at_s).try_into().unwrap_or(u32::MAX), ..entry }
    }

    /// Keeps the published list in step with the ledger, the registry and the clock.
    pub async fn follow(self: Arc<Self>) {
        loop {
            if let Err(refusal) = self.refresh().await {
                tracing::debug!(refusal.reason, "cannot read the notices");
            }
            tokio::time::sleep(PUBLISH_EVERY).await;
        }
    }

    /// Tells the protocol which run of each host has leave. Later sweeps go by that.
    pub async fn tell_runs(&self, overlay: &Overlay) {
        let runs = self.runs.subscribe();
        overlay.tell(move |querier, _, _| querier.set_runs(runs.borrow().clone())).await;
    }

    /// Tells the protocol what the notices say, and ends the leases of any hosts that a sweep hears.
    pub async fn follow_sweeps(
        self: Arc<Self>,
        overlay: Arc<Overlay>,
        mut back_on: mpsc::Receiver<(Vec<AgentId>, Instant)>,
    ) {
        let (mut switched_off, mut runs) = (self.switched_off(), self.runs.subscribe());
        let mut log = self.ledger.watch(NOTICES);
        switched_off.mark_changed();
        runs.mark_changed();
        loop {
            tokio::select! {
                Ok(()) = switched_off.changed() => {
                    let agents = switched_off.borrow_and_update().clone();
                    overlay.tell(|querier, _, _| querier.set_switched_off(agents)).await;
                }
                // A run says no as soon as it has leave, so this does not wait for the next refresh.
                Ok(()) = log.changed() => drop(self.read_new().await),
                Ok(()) = runs.changed() => self.tell_runs(&overlay).await,
                Some((agents, sweep_began)) = back_on.recv() => self.heard(agents, sweep_began),
                else => return,
            }
        }
    }

    /// Like [`Self::refresh`], but retries until the log can be read.
    pub async fn catch_up(self: &Arc<Self>) {
        while let Err(refusal) = self.refresh().await {
            tracing::warn!(refusal.reason, "cannot read the notices");
            tokio::time::sleep(PUBLISH_EVERY * 4).await;
        }
    }

    /// Updates the list of switched-off hosts from this querier's copy of the ledger.
    pub async fn refresh(self: &Arc<Self>) -> Result<(), Refusal> {
        // Leases must expire even while the log cannot be read.
        let read = self.read_new().await;
        let mut reader = self.reader.lock().await;
        let (registry, now_s) = (self.fleet.registry(), now_s());
        let version = self.fleet.in_force().unwrap_or(registry.version);
        let sources = Some((reader.revision, version));
        if reader.published == sources && now_s < reader.next_expiry_s {
            return read;
        }
        let (shared, overdue) = (self.clone(), reader.overdue.clone());
        let list = move || {
            let (mut agents, mut next_expiry_s) = (Vec::new(), i64::MAX);
            for lease in shared.in_force(now_s, &registry) {
                agents.push(lease.agent);
                next_expiry_s = next_expiry_s.min(lease.ends_s());
            }
            agents
                .retain(|id| registry.agents.get(id.index()).is_some_and(|a| a.counts_in(version)));
            let lapsed = overdue.lapse(&mut agents, &registry);
            (Arc::new(agents), lapsed, next_expiry_s)
        };
        let (agents, lapsed, next_expiry_s) = run_blocking(list).await;
        self.lapsed.send_replace(lapsed.into());
        (reader.published, reader.next_expiry_s) = (sources, next_expiry_s);
        if *self.switched_off.borrow() != agents {
            self.switched_off.send_replace(agents);
        }
        read
    }

    /// Brings [`Leases::latest`] up to date with the leader's log.
    pub async fn sync(self: &Arc<Self>) -> Result<(), Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        self.read_new().await
    }

    /// Merges unread rows into the table. Compaction rewrites the entries that it keeps under a new
    /// key, so a querier that never read the deleted rows misses nothing.
    pub async fn read_new(self: &Arc<Self>) -> Result<(), Refusal> {
        let mut reader = self.reader.lock().await;
        let [revision, restores] = [NOTICES, RESTORES].map(|it| *self.ledger.watch(it).borrow());
        if reader.restores != restores {
            let rows = self.ledger.scan(RESTORES, Scan::default())?;
            let last = rows.iter().max_by_key(|it| it.revision);
            self.restored_s.store(last.and_then(|it| tables::decode(it).ok()).unwrap_or(0), SeqCst);
            (reader.restores, reader.published) = (restores, None);
        }
        while reader.revision != revision {
            let scan =
                Scan { after: reader.last_key.clone(), limit: ROWS_AT_ONCE, ..Scan::default() };
            let shared = self.clone();
            let merge = move || {
                let rows = shared.ledger.scan(NOTICES, scan)?;
                for row in &rows {
                    let (batch, now) = (log::decode(row)?, Instant::now());
                    shared.ended().note(batch.ended, now);
                    let mut table = shared.table();
                    batch.entries.into_iter().for_each(|entry| table.merge(entry, now));
                }
                Ok::<_, Refusal>(rows)
            };
            let mut rows = run_blocking(merge).await?;
            if rows.len() < ROWS_AT_ONCE {
                reader.revision = revision;
                self.runs.send_replace(self.table().runs.clone());
            }
            if let Some(last) = rows.pop() {
                reader.last_key = Some(last.key);
            }
        }
        Ok(())
    }

    fn ended(&self) -> MutexGuard<'_, RecentlyEnded> {
        self.ended.lock().expect("nothing panics while holding the ended runs")
    }

    fn turns(&self) -> MutexGuard<'_, BTreeMap<AgentId, (u32, Turn)>> {
        self.turns.lock().expect("nothing panics while holding the turns")
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("nothing panics while holding the leases")
    }
}

fn now_s() -> i64 {
    Timestamp::now().as_second()
}
