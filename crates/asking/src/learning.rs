//! A querier that does not sweep learns from the answers that are saved, so that it is ready to.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tallyproof_ledger::{HistoryFilter, Ledger};
use tallyproof_membership::registry::Fleet;
use tallyproof_overlay::{Overlay, unix_ms};
use tallyproof_protocol::Querier;
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{Evidence, Query};

/// A querier that is not the sweeper reads newly saved answers this often.
const LEARN_EVERY: Duration = Duration::from_millis(500);
/// It looks through this many of the latest, and through more until it meets one that it has read.
const ANSWERS_AT_ONCE: [usize; 3] = [8, 64, 1000];

/// Has the sweeper watch the fleet, and the others learn from its saved answers.
pub async fn follow(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) {
    fleet.settled().await;
    let (mut sweepers, mut newest, mut was_sweeper) = (overlay.role.watch(), None, false);
    loop {
        let is_sweeper = overlay.role.is_mine();
        overlay.tell(move |querier, now, _| querier.set_watching(now, unix_ms(), is_sweeper)).await;
        // One that has just swept knows all but the last few.
        let limits = &ANSWERS_AT_ONCE[..ANSWERS_AT_ONCE.len() - usize::from(was_sweeper)];
        if !(is_sweeper && was_sweeper)
            && let Err(refusal) = learn(&ledger, &overlay, limits, &mut newest).await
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
    limits: &[usize],
    newest: &mut Option<String>,
) -> Result<(), Refusal> {
    let mut unread = Vec::new();
    for &limit in limits {
        let page = ledger.history(HistoryFilter { limit, ..HistoryFilter::default() }).await?;
        let summaries = page.items.into_iter().map(|item| item.summary);
        unread = summaries.take_while(|it| Some(&it.id) != newest.as_ref()).collect();
        if unread.len() < limit {
            break;
        }
    }
    // Keep one answer for each expression and count, not just the latest, since relays may have
    // hidden matches from the latest.
    let mut seen = HashSet::new();
    unread.retain(|summary| seen.insert((summary.expression.clone(), summary.count)));
    let mut whole_sweeps = Vec::new();
    for summary in unread.into_iter().rev() {
        // One from a kept store is old, and its hosts may have other numbers now.
        if ledger.kept_with(&summary.id)?.is_none()
            && let Some(json) = ledger.evidence(&summary.id, ledger_deadline()).await?
            && let Ok(Evidence { statement, .. }) =
                run_queued(move || serde_json::from_slice(&json)).await
        {
            // The clock that dated it may have been ahead.
            let asked_ms = summary.asked_at_ms.min(unix_ms());
            // One of a sweep's answers shows whom it heard, and all would take long to go through.
            let sweep = postcard::from_bytes::<Query>(&statement.query).ok().map(|it| it.serial);
            let is_news = !whole_sweeps.contains(&sweep);
            whole_sweeps.extend((is_news && statement.shows_whole_fleet()).then_some(sweep));
            let learn = if is_news { Querier::learn_from } else { Querier::learn_matches };
            overlay.tell(move |querier, _, _| learn(querier, asked_ms, &statement)).await;
        }
        *newest = Some(summary.id);
    }
    Ok(())
}
