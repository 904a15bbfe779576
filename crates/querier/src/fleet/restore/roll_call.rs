//! Queriers that have all started afresh cannot tell from their disks that those are the latest.
//!
//! So each waits until most of the keepers have shown it nothing that its ledger lacks. Keepers may be
//! down, so it serves after a short wait all the same, but verifies no answer until one has called.
//! Deleting an answer can wait much longer.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tallyproof_ledger::{Ledger, Revision};
use tallyproof_registry::RelayId;

use super::keepsake::keepers;
use super::mark::Mark;
use crate::fleet::registry::Fleet;

/// A keeper that is running calls four times a second until it is answered.
const SERVE_AFTER: Duration = Duration::from_secs(3);
const DELETE_AFTER: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const LOOK_AT_FIRST_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct RollCall {
    present: Mutex<HashSet<RelayId>>,
    /// Whether nothing else shows that the disk is the latest.
    is_needed: AtomicBool,
}

impl RollCall {
    /// `on_disk` is where the last term began that this querier's disk had at its start.
    pub fn start(ledger: Ledger, fleet: Arc<Fleet>, on_disk: Revision) -> Arc<Self> {
        let roll_call = Arc::<Self>::default();
        tokio::spawn(roll_call.clone().follow(ledger, fleet, on_disk));
        roll_call
    }

    /// The keeper holds nothing that the ledger lacks, or the ledger has been marked for it.
    pub fn note(&self, keeper: RelayId) {
        self.present().insert(keeper);
    }

    pub fn has(&self, keeper: RelayId) -> bool {
        self.present().contains(&keeper)
    }

    /// Whether this querier serves although no keeper has seen its ledger.
    pub fn is_unanswered(&self) -> bool {
        self.is_needed.load(SeqCst) && self.present().is_empty()
    }

    async fn follow(self: Arc<Self>, ledger: Ledger, fleet: Arc<Fleet>, on_disk: Revision) {
        fleet.settled().await;
        let terms = ledger.terms().ok();
        let has_joined_others =
            terms.is_some_and(|all| all.iter().all(|it| !it.is_fresh || it.first <= on_disk));
        let (began, mut is_answered, mut was_marked) = (Instant::now(), false, false);
        loop {
            let keepers = keepers(&fleet.registry()).count();
            is_answered |= keepers == 0 || 2 * self.present().len() > keepers;
            let is_marked = Mark::read(&ledger).ok().map(|it| it.is_some());
            // The end of a restore, on the keepers' word or an admin's, settles the matter.
            was_marked |= is_marked == Some(true);
            let serves = has_joined_others || is_answered || began.elapsed() > SERVE_AFTER;
            self.is_needed.store(!(has_joined_others || is_answered || was_marked), SeqCst);
            if serves || is_marked == Some(true) {
                fleet.end_roll_call();
            }
            let is_sure = is_answered || began.elapsed() > DELETE_AFTER;
            ledger.hold_answers(!is_sure || is_marked != Some(false));
            tokio::time::sleep(if serves { LOOK_EVERY } else { LOOK_AT_FIRST_EVERY }).await;
        }
    }

    fn present(&self) -> MutexGuard<'_, HashSet<RelayId>> {
        self.present.lock().expect("nothing panics while holding the roll")
    }
}
