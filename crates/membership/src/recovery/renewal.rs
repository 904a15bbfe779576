//! After a restore, the registry is older than the versions that relays and agents hold.
//!
//! Versions are numbered by the clock, so none is used twice, and the next one is newer than any
//! that was lost. Nodes then replace what they hold as they would after any change. This module
//! only makes sure that a next version is published.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tallyproof_ledger::Change;
use tallyproof_registry::Edit;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, OPERATOR, PENDING};

use crate::edits::{Edits, Pending, pending_key};
use crate::registry::Fleet;

const RENEW: &str = "registry.renew";
pub const SUBJECT: (&str, &str) = ("registry", "version");

/// Adds a request for a version. The ledger's term may have gone back, and only a new version
/// outranks the lost ones.
pub fn request(change: Change) -> Change {
    let (by, action, subject) = (OPERATOR.into(), RENEW.into(), "after a restore".into());
    let renewal = tables::encode(&Pending { edit: Edit::Renew, by, action, subject });
    change.put(PENDING, &pending_key(SUBJECT.0, SUBJECT.1), renewal)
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
        let known = self.edits.look_up(SUBJECT.0, SUBJECT.1).await?;
        if have > known.registry.version {
            let (by, action) = (self.edits.own_name.clone(), RENEW.into());
            let subject = format!("a node holds version {have}, which the ledger lacks");
            self.edits.submit(&known, Pending { edit: Edit::Renew, by, action, subject }).await?;
            self.is_requested.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}
