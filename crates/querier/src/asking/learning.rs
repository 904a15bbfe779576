//! A querier that does not sweep learns from the answers that are saved, so that it is ready to.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tallyproof_ledger::{HistoryFilter, Ledger};
use tallyproof_sketch::Evidence;

use crate::blocking::run_queued;
use crate::deadlines::ledger_deadline;
use crate::fleet::registry::Fleet;
use crate::overlay::{Overlay, unix_ms};
use crate::refusal::Refusal;

/// A querier that is not the sweeper reads newly saved answers this often. It reads up to
/// `ANSWERS_AT_START` the first time, and up to `ANSWERS_AT_ONCE` after that.
const LEARN_EVERY: Duration = Duration::from_millis(500);
const ANSWERS_AT_START: usize = 1000;
const ANSWERS_AT_ONCE: usize = 64;

/// Has the sweeper watch the fleet, and the others learn from its saved answers and their late
/// records.
pub async fn follow(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) {
    tokio::spawn(super::late::rows::follow(ledger.clone(), fleet.clone(), overlay.clone()));
    fleet.settled().await;
    let (mut sweepers, mut newest, mut was_sweeper) = (overlay.role.watch(), None, false);
    loop {
        let is_sweeper = overlay.role.is_mine();
        overlay.tell(move |querier, now, _| querier.set_watching(now, unix_ms(), is_sweeper)).await;
        if !(is_sweeper && was_sweeper)
            && let Err(refusal) = learn(&ledger, &overlay, &mut newest).await
        {
            tracing::debug!(refusal.reason, "cannot read the latest answers");
        }
        was_sweeper = is_sweeper;
        tokio::time::timeout(LEARN_EVERY, sweepers.changed()).await.ok();
    }
}

/// Passes the answers saved after `newest` to the protocol, and advances `newest`.
async fn learn(
    ledger: &Ledger,
    overlay: &Overlay,
    newest: &mut Option<String>,
) -> Result<(), Refusal> {
    let limit = if newest.is_some() { ANSWERS_AT_ONCE } else { ANSWERS_AT_START };
    let page = ledger.history(HistoryFilter { limit, ..HistoryFilter::default() }).await?;
    let summaries = page.items.into_iter().map(|item| item.summary);
    let mut unread: Vec<_> = summaries.take_while(|it| Some(&it.id) != newest.as_ref()).collect();
    // Keep one answer for each expression and count, not just the latest, since relays may have
    // hidden matches from the latest.
    let mut seen = HashSet::new();
    unread.retain(|summary| seen.insert((summary.expression.clone(), summary.count)));
    for summary in unread.into_iter().rev() {
        // One from a kept store is old, and its hosts may have other numbers now.
        if ledger.kept_with(&summary.id)?.is_none()
            && let Some(json) = ledger.evidence(&summary.id, ledger_deadline()).await?
            && let Ok(Evidence { statement, .. }) =
                run_queued(move || serde_json::from_slice(&json)).await
        {
            // The clock that dated it may have been ahead.
            let asked_ms = summary.asked_at_ms.min(unix_ms());
            overlay.tell(move |querier, _, _| querier.learn_from(asked_ms, &statement)).await;
        }
        *newest = Some(summary.id);
    }
    Ok(())
}
