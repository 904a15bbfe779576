//! Which hosts are down and which are hidden, going by their check-ins.
//!
//! Every querier saves its check-ins in batches, and reads everyone's. The sweeper sets them against
//! its sweeps, and saves the silent hosts' states in one row, by which every querier then judges.

mod check_ins;
pub mod dormant;
pub mod hosts;
mod log;
mod outages;
mod outdated;
pub mod review;
mod shut;
mod unlinked;
mod waking;

use std::sync::{Arc, Mutex, MutexGuard};

use ipnet::IpNet;
use tallyproof_ledger::{Ledger, Revision};
use tallyproof_overlay::Overlay;
use tallyproof_presence::{Batch, Period, Shut, Silences};
use tallyproof_serving::metrics::Metrics;
use tallyproof_serving::supervisor::Supervisor;
use tokio::sync::watch;

use self::dormant::Dormant;
use self::log::Log;
use self::outdated::Outdated;
use self::unlinked::Unlinked;
use super::expired::Expired;
use super::leases::Leases;
use super::registry::Fleet;

pub struct Presence {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    leases: Arc<Leases>,
    metrics: Arc<Metrics>,
    store_networks: Vec<IpNet>,
    unsaved: Mutex<Unsaved>,
    unlinked: Mutex<Unlinked>,
    log: Mutex<Log>,
    dormant: Mutex<Arc<Dormant>>,
    shut: Mutex<Arc<Shut>>,
    pub expired: Arc<Expired>,
    pub outdated: Arc<Outdated>,
    /// The saved states, and the revision of their row.
    saved: watch::Sender<(Arc<Silences>, Option<Revision>)>,
}

#[derive(Default)]
struct Unsaved {
    batch: Batch,
    /// Whether the batch before this one has yet to be saved, after a failure.
    is_failing: bool,
}

impl Presence {
    pub fn start(
        tasks: &Supervisor,
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
        leases: Arc<Leases>,
        metrics: Arc<Metrics>,
        store_networks: Vec<IpNet>,
    ) -> Self {
        Self {
            outdated: Outdated::start(tasks, ledger.clone()),
            ledger,
            fleet,
            overlay,
            leases,
            metrics,
            store_networks,
            unsaved: Default::default(),
            unlinked: Default::default(),
            log: Default::default(),
            dormant: Default::default(),
            shut: Default::default(),
            expired: Default::default(),
            saved: Default::default(),
        }
    }

    pub fn silences(&self) -> Arc<Silences> {
        self.saved.borrow().0.clone()
    }

    pub fn period(&self) -> Period {
        Period(self.fleet.registry().settings.check_in_s)
    }

    /// Sleeps until the next batch or review is due. A shorter period takes effect within a second.
    async fn pause(&self) {
        let began = tokio::time::Instant::now();
        while let Some(left) = self.period().review_every().checked_sub(began.elapsed()) {
            tokio::time::sleep(left.min(std::time::Duration::from_secs(1))).await;
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding the check-ins")
}
