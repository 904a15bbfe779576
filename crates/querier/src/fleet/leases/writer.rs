//! Everything that a querier writes to the log of notices, a batch at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_api::notice::{Notice, Power};
use tallyproof_ledger::{Change, Scan};
use tallyproof_registry::AgentId;
use tokio::sync::{mpsc, oneshot};

use super::log::{self, Compaction, MAX_ENTRIES_PER_ROW};
use super::table::Entry;
use super::{Outcome, now_s, read_new};
use crate::tables::NOTICES;
use crate::{Refusal, Service, ledger_deadline, run_blocking};

/// However many hosts give notice, a querier adds at most ten entries a second to Raft's log.
const BETWEEN_BATCHES: Duration = Duration::from_millis(100);
pub const MAX_WAITING: usize = 4096;
const COMPACT_EVERY: Duration = Duration::from_secs(10);
/// Twice the rows that five queriers can write between two compactions.
const ROWS_PER_COMPACTION: usize = 1000;

pub enum Request {
    Notice { agent: AgentId, notice: Notice, reply: oneshot::Sender<Result<Outcome, Refusal>> },
    Heard { agents: Vec<AgentId>, sweep_began: Instant },
}

pub async fn write(service: Arc<Service>, mut inbox: mpsc::Receiver<Request>) {
    let mut requests = Vec::new();
    while inbox.recv_many(&mut requests, MAX_WAITING).await > 0 {
        let saved = save(&service, &requests).await;
        for request in requests.drain(..) {
            let Request::Notice { agent, notice, reply } = request else { continue };
            let says_the_same = |entry: Option<Entry>| {
                let is_off = notice.power == Power::Off;
                let says = (notice.serial, is_off, notice.run);
                entry.is_some_and(|it| (it.serial, it.lease_s > 0, it.run) == says)
            };
            let outcome = saved.as_ref().map_err(Refusal::clone).map(|saved| {
                let table = service.leases.table();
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
    service: &Arc<Service>,
    requests: &[Request],
) -> Result<BTreeMap<AgentId, Entry>, Refusal> {
    // Sync first, so that serials are checked against the leader's log and not a stale copy.
    let deadline = ledger_deadline();
    service.ledger.sync(deadline).await?;
    read_new(service).await?;
    let (entries, now_s) = (entries(service, requests), now_s());
    let all: Vec<_> = entries.values().copied().collect();
    for row in all.chunks(MAX_ENTRIES_PER_ROW) {
        service.ledger.change(log::append(Change::new(), row.into(), now_s), deadline).await?;
    }
    read_new(service).await?;
    Ok(entries)
}

/// The entries to write, at most one for each host. A notice takes priority over the end of an
/// earlier lease.
fn entries(service: &Service, requests: &[Request]) -> BTreeMap<AgentId, Entry> {
    let (table, at_s) = (service.leases.table(), now_s());
    let mut entries = BTreeMap::new();
    for request in requests {
        match *request {
            Request::Notice { agent, notice: Notice { power, serial, run }, .. } => {
                let lease_s = if power == Power::Off { service.config.off_lease_s } else { 0 };
                if serial == table.next_serial(agent) {
                    entries.insert(agent, Entry { agent, serial, at_s, lease_s, run });
                }
            }
            Request::Heard { ref agents, sweep_began } => {
                for ending in agents.iter().filter_map(|id| table.ending(*id, sweep_began, at_s)) {
                    entries.entry(ending.agent).or_insert(ending);
                }
            }
        }
    }
    entries
}

/// Compacts the log. Any querier could do this safely, but only the leader does, to avoid wasted
/// work.
pub async fn compact(service: Arc<Service>) {
    loop {
        tokio::time::sleep(COMPACT_EVERY).await;
        if service.leader() != Some(&service.config.name) {
            continue;
        }
        let shared = service.clone();
        // A step that fails is planned again next time.
        if let Ok(Some(change)) = run_blocking(move || next_compaction(&shared)).await {
            service.ledger.change(change, ledger_deadline()).await.ok();
        }
    }
}

fn next_compaction(service: &Service) -> Result<Option<Change>, Refusal> {
    let scan = Scan { limit: ROWS_PER_COMPACTION, ..Scan::default() };
    let (oldest, now_s) = (service.ledger.scan(NOTICES, scan)?, now_s());
    Ok(Compaction::plan(&oldest, &service.leases.table(), now_s)?.into_change(now_s))
}
