//! After a restore, the registry is older than the versions that relays and agents hold.
//!
//! Versions are numbered by the clock, so none is used twice, and the next one is newer than any
//! that was lost. Nodes then replace what they hold as they would after any change. This module
//! only makes sure that a next version is published.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tallyproof_registry::Edit;

use super::edits::{self, Pending, Subject};
use crate::{Refusal, Service};

/// Whether this querier has requested a new version. A restore restarts every querier, so once is
/// enough, and a node that lies about its version can cause at most one.
#[derive(Default)]
pub struct Renewal(AtomicBool);

/// The lowest number for a new version: the Unix time in seconds, which fits until 2106.
pub fn least_version() -> u32 {
    u32::try_from(jiff::Timestamp::now().as_second()).unwrap_or(0)
}

/// Requests a new version if `have`, the version that a node reports, is newer than the ledger's.
pub async fn renew_if_lost(service: &Arc<Service>, have: u32) -> Result<(), Refusal> {
    if service.renewal.0.load(Ordering::Relaxed) || have <= edits::current(service).await.version {
        return Ok(());
    }
    // This querier may just be lagging. The look-up syncs it with the leader.
    let known = Subject::look_up(service, "registry", "version").await?;
    if have > known.registry.version {
        let (by, action) = (service.config.name.clone(), "registry.renew".into());
        let subject = format!("a node holds version {have}, which the ledger lacks");
        known.submit(service, Pending { edit: Edit::Renew, by, action, subject }).await?;
        service.renewal.0.store(true, Ordering::Relaxed);
    }
    Ok(())
}
