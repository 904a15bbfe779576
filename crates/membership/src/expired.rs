//! Hosts that were expired while that still ended a host's key, as it did up to release 0.2.0.
//!
//! Such a host was listed as revoked, and revoking it left no trace. So it may be a spare till or a
//! stolen laptop. It is inside every interval, but only an admin can let it back in.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger, Revision, Scan};
use tallyproof_registry::AgentId;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, AUDIT, AuditEntry, BARS, EXPIRED};

use super::bars::Barred;
use super::registry::Fleet;

const ROW: &str = "names";
const ROWS_AT_ONCE: usize = 10_000;

/// What the audit log says, as far as it has been read. The ledger has a copy, so that a querier
/// that starts need not read the whole log.
#[derive(Default, Serialize, Deserialize)]
struct Read {
    last_key: Option<String>,
    /// The names that were last removed by an expiry.
    names: BTreeSet<String>,
}

#[derive(Default)]
struct Reader {
    read: Option<Read>,
    unsaved_rows: usize,
    /// The revision of the bars and the registry's version that the list was made from.
    listed_at: Option<(Revision, u32)>,
}

#[derive(Default)]
pub struct Expired {
    reader: Mutex<Reader>,
    agents: Mutex<Arc<Vec<AgentId>>>,
}

impl Expired {
    /// Their ended entries, in order.
    pub fn agents(&self) -> Arc<Vec<AgentId>> {
        lock(&self.agents).clone()
    }

    pub fn contains(&self, agent: AgentId) -> bool {
        self.agents().binary_search(&agent).is_ok()
    }

    /// Catches up with this querier's copy of the ledger. Now and then it returns a change that saves
    /// how far it has read.
    pub fn refresh(&self, ledger: &Ledger, fleet: &Fleet) -> Result<Option<Change>, Refusal> {
        let Reader { read, unsaved_rows, listed_at } = &mut *lock(&self.reader);
        // The registry comes first, so that the log has every removal that it shows.
        let registry = fleet.registry();
        let sources = Some((*ledger.watch(BARS).borrow(), registry.version));
        if *listed_at == sources {
            return Ok(None);
        }
        let read = match read {
            Some(read) => read,
            None => read.insert(tables::get(ledger, EXPIRED, ROW)?.unwrap_or_default()),
        };
        *unsaved_rows += read.catch_up(ledger)?;
        let mut agents = Vec::new();
        for name in &read.names {
            let Some(id) = fleet.agents_named(&registry, name).pop() else { continue };
            let entry = &registry.agents[id.index()];
            if entry.until.is_some()
                && fleet.latest_with_key(&registry, &entry.key) == Some(id)
                && !Barred::Key(entry.key).refuses(ledger, 0)?
            {
                agents.push(id);
            }
        }
        agents.sort_unstable();
        (*lock(&self.agents), *listed_at) = (agents.into(), sources);
        let is_worth_saving = *unsaved_rows >= ROWS_AT_ONCE;
        Ok(is_worth_saving.then(|| {
            *unsaved_rows = 0;
            Change::new().put(EXPIRED, ROW, tables::encode(read))
        }))
    }
}

impl Read {
    /// Returns how many rows it read.
    fn catch_up(&mut self, ledger: &Ledger) -> Result<usize, Refusal> {
        let mut count = 0;
        loop {
            let after = self.last_key.clone();
            let rows =
                ledger.scan(AUDIT, Scan { after, limit: ROWS_AT_ONCE, ..Scan::default() })?;
            let Some(last) = rows.last() else { return Ok(count) };
            for AuditEntry { action, subject, .. } in rows.iter().flat_map(tables::decode) {
                match &*action {
                    "host.expire" => _ = self.names.insert(subject),
                    "host.revoke" => _ = self.names.remove(&subject),
                    _ => {}
                }
            }
            (self.last_key, count) = (Some(last.key.clone()), count + rows.len());
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding the expired hosts")
}
