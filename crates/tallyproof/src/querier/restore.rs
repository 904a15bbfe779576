//! A restore takes the registry back, while relays and agents still hold what it has forgotten.
//!
//! Versions are numbered by the clock, so none is used twice, and the next one is newer than any
//! that was lost. Nodes then replace what they hold as they would after any change. All that is left
//! to do here is to make sure that there is a next version.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tallyproof_registry::Edit;

use super::edits::{self, Pending, Subject};
use super::{Refusal, Service};

/// Whether this querier has asked for such a version. A restore restarts every querier, so once is
/// enough, and a node that lies about its version can do no more than that.
#[derive(Default)]
pub struct Renewal(AtomicBool);

/// The Unix time, which fits until 2106.
pub fn least_version() -> u32 {
    u32::try_from(jiff::Timestamp::now().as_second()).unwrap_or(0)
}

/// Call it with the version that a node says it has.
pub async fn renew_if_lost(service: &Arc<Service>, have: u32) -> Result<(), Refusal> {
    if service.renewal.0.load(Ordering::Relaxed) || have <= edits::current(service).await.version {
        return Ok(());
    }
    // This querier may only be lagging, and looking up a subject ends that.
    let known = Subject::look_up(service, "registry", "version").await?;
    if have > known.registry.version {
        let (by, action) = (service.config.name.clone(), "registry.renew".into());
        let subject = format!("a node holds version {have}, which the ledger lacks");
        known.submit(service, Pending { edit: Edit::Renew, by, action, subject }).await?;
        service.renewal.0.store(true, Ordering::Relaxed);
    }
    Ok(())
}
