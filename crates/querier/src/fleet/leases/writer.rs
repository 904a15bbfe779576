//! Everything that a querier writes to the log of notices, a batch at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyproof_api::notice::{Notice, Power};
use tallyproof_ledger::{Change, Scan};
use tallyproof_registry::AgentId;
use tokio::sync::mpsc;

use super::log::{self, Compaction, MAX_ENTRIES_PER_ROW};
use super::table::Entry;
use super::{Leases, MAX_WAITING, Outcome, Request, now_s};
use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::tables::NOTICES;

/// However many hosts give notice, a querier adds at most ten entries a second to Raft's log.
const BETWEEN_BATCHES: Duration = Duration::from_millis(100);
const COMPACT_EVERY: Duration = Duration::from_secs(10);
/// Twice the rows that five queriers can write between two compactions.
const ROWS_PER_COMPACTION: usize = 1000;

impl Leases {
    pub async fn write(self: Arc<Self>, mut inbox: mpsc::Receiver<Request>) {
        let mut requests = Vec::new();
        while inbox.recv_many(&mut requests, MAX_WAITING).await > 0 {
            let saved = self.save(&requests).await;
            for request in requests.drain(..) {
                let Request::Notice { agent, notice, reply } = request else { continue };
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

    /// Returns the entries that it wrote.
    async fn save(
        self: &Arc<Self>,
        requests: &[Request],
    ) -> Result<BTreeMap<AgentId, Entry>, Refusal> {
        // Sync first, so that serials are checked against the leader's log and not a stale copy.
        let deadline = ledger_deadline();
        self.ledger.sync(deadline).await?;
        self.read_new().await?;
        let (entries, now_s) = (self.entries(requests), now_s());
        let all: Vec<_> = entries.values().copied().collect();
        for row in all.chunks(MAX_ENTRIES_PER_ROW) {
            self.ledger.change(log::append(Change::new(), row.into(), now_s), deadline).await?;
        }
        self.read_new().await?;
        Ok(entries)
    }

    /// The entries to write, at most one for each host. A notice takes priority over the end of an
    /// earlier lease.
    fn entries(&self, requests: &[Request]) -> BTreeMap<AgentId, Entry> {
        let (table, at_s) = (self.table(), now_s());
        let mut entries = BTreeMap::new();
        for request in requests {
            match *request {
                Request::Notice { agent, notice: Notice { power, serial, run }, .. } => {
                    let lease_s = if power == Power::Off { self.off_lease_s } else { 0 };
                    if serial == table.next_serial(agent) {
                        entries.insert(agent, Entry { agent, serial, at_s, lease_s, run });
                    }
                }
                Request::Heard { ref agents, sweep_began } => {
                    for ending in
                        agents.iter().filter_map(|id| table.ending(*id, sweep_began, at_s))
                    {
                        entries.entry(ending.agent).or_insert(ending);
                    }
                }
            }
        }
        entries
    }

    /// Compacts the log. Any querier could do this safely, but only the leader does, to avoid wasted
    /// work.
    pub async fn compact(self: Arc<Self>) {
        loop {
            tokio::time::sleep(COMPACT_EVERY).await;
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
