//! Which hosts are down and which are hidden, going by their check-ins.
//!
//! Every querier saves its check-ins in batches, and reads everyone's. The leader sets them against
//! its sweeps, and saves the silent hosts' states in one row, by which every querier then judges.

mod check_ins;
mod hosts;
mod outages;
mod review;
mod unlinked;

use std::sync::{Arc, Mutex, MutexGuard};

use jiff::Timestamp;
use tallyproof_ledger::Revision;
use tallyproof_presence::{Period, Silences};
use tokio::sync::watch;

pub use self::check_ins::record;
use self::check_ins::{Log, Unsaved};
pub use self::hosts::{Snapshot, unseen_since};
pub use self::outages::outages;
pub use self::review::{catch_up, confirm_outage, refresh, write};
use self::unlinked::Unlinked;
use crate::Service;

#[derive(Default)]
pub struct Presence {
    unsaved: Mutex<Unsaved>,
    unlinked: Mutex<Unlinked>,
    log: Mutex<Log>,
    /// The saved states, and the revision of their row.
    saved: watch::Sender<(Arc<Silences>, Option<Revision>)>,
}

impl Presence {
    pub fn silences(&self) -> Arc<Silences> {
        self.saved.borrow().0.clone()
    }
}

pub fn start(service: &Arc<Service>) {
    tokio::spawn(check_ins::save(service.clone()));
    tokio::spawn(review::lead(service.clone()));
    tokio::spawn(review::follow(service.clone()));
}

pub fn period(service: &Service) -> Period {
    Period(service.fleet.registry().settings.check_in_s)
}

/// Sleeps until the next batch or review is due. A shorter period takes effect within a second.
async fn pause(service: &Service) {
    let began = tokio::time::Instant::now();
    while let Some(left) = period(service).review_every().checked_sub(began.elapsed()) {
        tokio::time::sleep(left.min(std::time::Duration::from_secs(1))).await;
    }
}

fn now_s() -> u32 {
    Timestamp::now().as_second() as u32
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding the check-ins")
}
