//! Hosts that an admin has expired. Each stays in the registry and inside every interval, counts
//! against no tolerance, and wakes at its first sign of life.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger, Revision, Scan};
use tallyproof_registry::{AgentId, PublicKey};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, DORMANT};

use super::log::now_s;
use crate::registry::Fleet;

/// A row of the table, which is by the host's key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Dormancy {
    pub expired_s: u32,
    /// When a sweep first missed the host, if that is known.
    pub missed_s: Option<u32>,
}

impl Dormancy {
    pub fn begin(change: Change, key: PublicKey, missed_s: Option<u32>) -> Change {
        let row = Self { expired_s: now_s(), missed_s };
        change.put(DORMANT, &key.0.to_string(), tables::encode(&row))
    }
}

#[derive(Default)]
pub struct Dormant {
    /// In order.
    pub agents: Arc<Vec<AgentId>>,
    /// One for each of `agents`.
    pub(super) rows: Vec<Dormancy>,
    /// The table's revision and the registry's version that it was read at.
    read_at: Option<(Revision, u32)>,
}

impl Dormant {
    /// `None` if nothing has changed.
    pub fn reread(&self, ledger: &Ledger, fleet: &Fleet) -> Result<Option<Self>, Refusal> {
        let registry = fleet.registry();
        let read_at = Some((*ledger.watch(DORMANT).borrow(), registry.version));
        if read_at == self.read_at {
            return Ok(None);
        }
        let mut all = Vec::new();
        for row in ledger.scan(DORMANT, Scan::default())? {
            let key = row.key.parse().ok().map(PublicKey);
            let id = key.and_then(|key| fleet.latest_with_key(&registry, &key));
            if let Some(id) = id.filter(|id| registry.agents[id.index()].until.is_none()) {
                all.push((id, tables::decode::<Dormancy>(&row)?));
            }
        }
        all.sort_unstable_by_key(|it| it.0);
        let (agents, rows): (Vec<_>, _) = all.into_iter().unzip();
        Ok(Some(Self { agents: agents.into(), rows, read_at }))
    }

    pub fn get(&self, agent: AgentId) -> Option<Dormancy> {
        Some(self.rows[self.agents.binary_search(&agent).ok()?])
    }
}
