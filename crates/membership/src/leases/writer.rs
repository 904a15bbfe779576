//! Everything that a querier writes to the log of notices, a batch at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_api::notice::{Notice, Power};
use tallyproof_ledger::{Change, Scan};
use tallyproof_registry::AgentId;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::NOTICES;
use tokio::sync::mpsc;

use super::ended::Ended;
use super::log::{self, Batch, Compaction, MAX_ENTRIES_PER_ROW};
use super::table::Entry;
use super::{Leases, MAX_WAITING, Outcome, Request, now_s};

/// However many hosts give notice, a querier adds at most ten entries a second to Raft's log.
const BETWEEN_BATCHES: Duration = Duration::from_millis(100);
/// Nothing waits for a turn, so those of all check-ins in this time share one write.
const SAVE_TURNS_EVERY: Duration = Duration::from_secs(5);
const COMPACT_EVERY: Duration = Duration::from_secs(10);
/// Twice the rows that five queriers can write between two compactions.
const ROWS_PER_COMPACTION: usize = 1000;

/// What each host's notice has dealt with.
type EndedBy<'a> = BTreeMap<AgentId, &'a [Ended]>;

impl Leases {
    pub async fn write(self: Arc<Self>, inbox: mpsc::Receiver<Request>) {
        tokio::select! {
            () = self.write_notices(inbox) => {}
            () = self.write_turns() => {}
        }
    }

    async fn write_turns(&self) {
        loop {
            tokio::time::sleep(SAVE_TURNS_EVERY).await;
            let mut entries = Vec::new();
            // Each stays until it has been read back, or another run has taken over.
            self.turns().retain(|&agent, &mut (run, turn)| {
                self.table().turning(agent, run, turn).map(|it| entries.push(it)).is_some()
            });
            self.append(&entries, &BTreeMap::new(), ledger_deadline()).await.ok();
        }
    }

    pub(super) async fn append(
        &self,
        entries: &[Entry],
        ended: &EndedBy<'_>,
        deadline: Instant,
    ) -> Result<(), Refusal> {
        for row in entries.chunks(MAX_ENTRIES_PER_ROW) {
            let mut batch = Batch::new(row.into(), now_s());
            for (&agent, runs) in row.iter().filter_map(|it| ended.get_key_value(&it.agent)) {
                batch.ended.extend(runs.iter().map(|&it| (agent, it)));
            }
            self.ledger.change(log::append(Change::new(), &batch), deadline).await?;
        }
        Ok(())
    }

    async fn write_notices(self: &Arc<Self>, mut inbox: mpsc::Receiver<Request>) {
        // The latest time at which each host was shown to be running, until the ledger has that.
        let (mut requests, mut running) = (Vec::new(), BTreeMap::new());
        loop {
            let has_work = !running.is_empty() && inbox.is_empty();
            if !has_work && inbox.recv_many(&mut requests, MAX_WAITING).await == 0 {
                return;
            }
            for (agents, at) in requests.iter().filter_map(|it| self.shows_running(it)) {
                for &agent in agents {
                    let latest = running.entry(agent).or_insert(at);
                    *latest = at.max(*latest);
                }
            }
            let saved = self.save(&requests, &running).await;
            if saved.is_ok() {
                running.clear();
            }
            for request in requests.drain(..) {
                let Request::Notice { agent, notice, reply, .. } = request else { continue };
                let says_the_same = |entry: Option<Entry>| {
                    let is_off = notice.power == Power::Off;
                    let says = (notice.serial, is_off, notice.run);
                    entry.is_some_and(|it| (it.serial, it.lease_s > 0, it.run) == says)
                };
                let outcome = saved.as_ref().map_err(Refusal::clone).map(|saved| {
                    let table = self.table();
                    // Another querier may have taken a different notice with this serial meanwhile.
                    let taken = [saved.get(&agent).copied(), table.get(agent)].map(says_the_same);
                    Outcome { taken: taken == [true; 2], next_serial: table.next_serial(agent) }
                });
                reply.send(outcome).ok();
            }
            tokio::time::sleep(BETWEEN_BATCHES).await;
        }
    }

    fn shows_running<'a>(&self, request: &'a Request) -> Option<(&'a [AgentId], Instant)> {
        match request {
            Request::Heard { agents, sweep_began } => Some((agents, *sweep_began)),
            Request::Notice { agent, notice, .. } => {
                let is_next = notice.serial == self.table().next_serial(*agent);
                (is_next && notice.power == Power::On)
                    .then(|| (std::slice::from_ref(agent), Instant::now()))
            }
        }
    }

    /// Returns the entries that it wrote.
    async fn save(
        self: &Arc<Self>,
        requests: &[Request],
        running: &BTreeMap<AgentId, Instant>,
    ) -> Result<BTreeMap<AgentId, Entry>, Refusal> {
        // Sync first, so that serials are checked against the leader's log and not a stale copy.
        let deadline = ledger_deadline();
        self.ledger.sync(deadline).await?;
        self.read_new().await?;
        let (entries, ended) = self.entries(requests, running);
        self.append(&Vec::from_iter(entries.values().copied()), &ended, deadline).await?;
        self.read_new().await?;
        Ok(entries)
    }

    /// The entries to write, at most one for each host. A notice takes priority over the end of an
    /// earlier lease.
    fn entries<'a>(
        &self,
        requests: &'a [Request],
        running: &BTreeMap<AgentId, Instant>,
    ) -> (BTreeMap<AgentId, Entry>, EndedBy<'a>) {
        let (table, at_s) = (self.table(), self.agreed_s());
        let endings = running.iter().filter_map(|(&agent, &at)| table.ending(agent, at, at_s));
        let mut entries: BTreeMap<_, _> = endings.map(|entry| (entry.agent, entry)).collect();
        let mut ended_by = EndedBy::new();
        for request in requests {
            if let Request::Notice { agent, ref notice, handover, ref ended, .. } = *request
                && let Notice { power, serial, run } = *notice
                && serial == table.next_serial(agent)
            {
                let lease_s = if power == Power::Off { self.off_lease_s } else { 0 };
                entries.insert(agent, Entry { agent, serial, at_s, lease_s, run, handover });
                ended_by.insert(agent, ended);
            }
        }
        (entries, ended_by)
    }

    /// The date of a new entry. Hunts go by how long a host has run, so no one clock may age it.
    /// Nor may the others' readings, which lag for a moment when all the clocks step forward.
    pub(super) fn agreed_s(&self) -> i64 {
        now_s().max((self.ledger.agreed_time_ms() / 1000) as i64)
    }

    /// Compacts the log. Any querier could do this safely, but only the leader does, to avoid wasted
    /// work.
    pub async fn compact(self: Arc<Self>) {
        loop {
            tokio::time::sleep(COMPACT_EVERY).await;
            self.ended().forget_old(Instant::now());
            if !self.ledger.is_leader() {
                continue;
            }
            let shared = self.clone();
            // A step that fails is planned again next time.
            if let Ok(Some(change)) = run_blocking(move || shared.next_compaction()).await {
                self.ledger.change(change, ledger_deadline()).await.ok();
            }
        }
    }

    fn next_compaction(&self) -> Result<Option<Change>, Refusal> {
        let scan = Scan { limit: ROWS_PER_COMPACTION, ..Scan::default() };
        let (oldest, now_s) = (self.ledger.scan(NOTICES, scan)?, now_s());
        Ok(Compaction::plan(&oldest, &self.table(), now_s)?.into_change(now_s))
    }
}
