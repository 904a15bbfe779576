//! After a restore, the registry is older than the versions that relays and agents hold.
//!
//! Versions are numbered by the clock, so none is used twice, and the next one is newer than any
//! that was lost. Nodes then replace what they hold as they would after any change. This module
//! only makes sure that a next version is published.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tallyproof_ledger::Ledger;
use tallyproof_registry::Edit;

use super::edits::{Edits, Pending, pending_key};
use super::registry::Fleet;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::tables::{self, OPERATOR, PENDING, RESTORES};

const RENEW: &str = "registry.renew";

/// If the backup was restored on this querier, adds that to the audit log, once, and requests a
/// version. The ledger's term may have gone back, and only a new version outranks the lost ones.
pub async fn record(ledger: Ledger) {
    loop {
        ledger.ready().await;
        let Some(key) = ledger.restored().map(|history| format!("{history:032x}")) else { return };
        let (by, action, subject) = (OPERATOR.into(), RENEW.into(), "after a restore".into());
        let renewal = tables::encode(&Pending { edit: Edit::Renew, by, action, subject });
        let change = tables::audited(OPERATOR, "ledger.restore", "from a backup")
            .expect(RESTORES, &key, None)
            .put(RESTORES, &key, "")
            .put(PENDING, &pending_key("registry", "version"), renewal);
        if ledger.change(change, ledger_deadline()).await.is_ok() {
            return;
        }
    }
}

pub struct Renewal {
    fleet: Arc<Fleet>,
    edits: Arc<Edits>,
    /// Whether this querier has requested a new version. A restore restarts every querier, so once is
    /// enough, and a node that lies about its version can cause at most one.
    is_requested: AtomicBool,
}

impl Renewal {
    pub fn new(fleet: Arc<Fleet>, edits: Arc<Edits>) -> Self {
        Self { fleet, edits, is_requested: Default::default() }
    }

    /// Requests a new version if `have`, the version that a node reports, is newer than the ledger's.
    pub async fn renew_if_lost(&self, have: u32) -> Result<(), Refusal> {
        if self.is_requested.load(Ordering::Relaxed) || have <= self.fleet.current().await.version {
            return Ok(());
        }
        // This querier may just be lagging. The look-up syncs it with the leader.
        let known = self.edits.look_up("registry", "version").await?;
        if have > known.registry.version {
            let (by, action) = (self.edits.own_name.clone(), RENEW.into());
            let subject = format!("a node holds version {have}, which the ledger lacks");
            self.edits.submit(&known, Pending { edit: Edit::Renew, by, action, subject }).await?;
            self.is_requested.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}
