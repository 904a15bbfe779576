//! The hosts that monitors have heard since the ledger was last restored or rolled back.
//!
//! Only those can be excused from an alarm for being away. Of any other, the ledger may have lost the
//! notice that it was switched off, or the answer in which it came back and matched.

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger, Revision};
use tallyproof_membership::bars::last_restore;
use tallyproof_registry::AgentId;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::AgentSet;
use tallyproof_tables::{self as tables, HEARD_SINCE_RESTORE};
use tokio::sync::Mutex;

use super::verdicts::Verdicts;

const ROW: &str = "hosts";

#[derive(Serialize, Deserialize)]
struct Row {
    restore: Revision,
    hosts: AgentSet,
}

/// Locked while the row is written, so that the checks of one sweep write it once.
#[derive(Default)]
pub struct Heard(Mutex<()>);

impl Heard {
    /// Adds the hosts that gave these verdicts, and returns the set. `None` if there has been no restore.
    pub async fn note(
        &self,
        ledger: &Ledger,
        verdicts: Verdicts,
    ) -> Result<(Verdicts, Option<AgentSet>), Refusal> {
        let Some(restore) = last_restore(ledger)? else { return Ok((verdicts, None)) };
        let writing = self.0.try_lock();
        let saved = tables::get::<Row>(ledger, HEARD_SINCE_RESTORE, ROW)?;
        let saved = saved.filter(|it| it.restore == restore).map(|it| it.hosts).unwrap_or_default();
        let known = saved.len();
        let (verdicts, hosts) = run_blocking(move || {
            let all = (0..verdicts.registry.agents.len() as u32).map(AgentId);
            let hosts = all.filter(|&it| saved.contains(it) || verdicts.of(it).is_some()).collect();
            (verdicts, hosts)
        })
        .await;
        let row = Row { restore, hosts };
        if writing.is_ok() && row.hosts.len() > known {
            // A host that is left out is only awaited for longer.
            let change = Change::new().put(HEARD_SINCE_RESTORE, ROW, tables::encode(&row));
            ledger.change(change, ledger_deadline()).await.ok();
        }
        Ok((verdicts, Some(row.hosts)))
    }
}
