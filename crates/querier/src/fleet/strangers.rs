//! A relay that passes on a report of a host or relay that never enrolled has invented it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_ledger::Ledger;
use tallyproof_protocol::Querier;

use super::bars::last_restore;
use super::registry::{Fleet, view_checked_every_s};
use crate::deadlines::ledger_deadline;
use crate::overlay::Overlay;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Judges such reports by a registry that was current after they came, so that no relay is named
/// for being ahead of this querier.
pub async fn judge(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) {
    fleet.settled().await;
    let started = Instant::now();
    while let Ok(strangers) = overlay.read(Querier::strangers).await {
        if !strangers.is_empty() && ledger.sync(ledger_deadline()).await.is_ok() {
            let registry = fleet.current().await;
            // A relay that was down or cannot fetch its view may know, however much later, of hosts
            // that a restore forgot. Rolled-back disks leave no record, but restart every querier.
            let is_sure = matches!(last_restore(&ledger), Ok(None))
                && started.elapsed().as_secs() > 3 * u64::from(view_checked_every_s(&registry));
            let current = is_sure.then_some(registry);
            overlay
                .tell(move |it, now, _| it.judge_strangers(now, strangers, current.as_deref()))
                .await;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
