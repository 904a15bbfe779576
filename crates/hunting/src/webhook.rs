//! The leader tells a hunt's webhook of its matches, in order, each once.
//!
//! A call has matches of one batch, and is the same whoever makes it. So a leader that repeats its
//! predecessor's last call sends the same hosts under the same ID.

use std::sync::Arc;
use std::time::Duration;

use tallyproof_api::monitor::Format;
use tallyproof_hunts::Results;
use tallyproof_ledger::Change;
use tallyproof_monitors::webhook::{TIMEOUT, Webhooks, slack};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;

use super::matched::HuntEvent;
use super::shelf::Shelf;
use super::stored::{Definition, Told, read_batch};

/// The wait after a failed call starts at the first of these, and doubles up to the second.
const RETRY_AFTER: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(300));

/// Ends when there is nothing more to tell for now.
pub async fn tell(shelf: Arc<Shelf>, webhooks: Arc<Webhooks>, hunt: Definition) {
    let mut wait = RETRY_AFTER.0;
    loop {
        match attempt(&shelf, &webhooks, &hunt).await {
            Ok(Some(Told { error: None, .. })) => wait = RETRY_AFTER.0,
            Ok(Some(Told { error: Some(error), .. })) => {
                tracing::warn!(hunt = hunt.name, error, "matches were not delivered");
                tokio::time::sleep(wait).await;
                wait *= 2;
                if wait > RETRY_AFTER.1 {
                    return;
                }
            }
            Ok(None) | Err(_) => return,
        }
    }
}

/// Makes the next call, if any is owed, and saves how it went.
async fn attempt(
    shelf: &Shelf,
    webhooks: &Webhooks,
    hunt: &Definition,
) -> Result<Option<Told>, Refusal> {
    let (ledger, id, key) = (&shelf.ledger, hunt.id(), hunt.id().to_string());
    let row = ledger.get(tables::HUNT_WEBHOOKS, &key)?;
    let Told { matches: told, .. } =
        row.as_ref().map(tables::decode).transpose()?.unwrap_or_default();
    let is_all_told =
        hunt.final_counts.is_some_and(|it| it.matched <= told && !hunt.patience.until_no);
    let Some(webhook) = hunt.webhook.as_ref().filter(|_| !is_all_told) else { return Ok(None) };
    let find = move |it: &Results| it.batch_with_match(told);
    let Some((batch, skipped)) = shelf.load(hunt).await?.read(find).await else { return Ok(None) };
    // A leader that was paused must not repeat what its successor has delivered long since.
    ledger.sync(ledger_deadline()).await?;
    if ledger.get(tables::HUNT_WEBHOOKS, &key)? != row {
        return Ok(None);
    }

    let (own, registry) = (ledger.clone(), shelf.fleet.current().await);
    let batch = run_blocking(move || read_batch(&own, id, batch)).await?;
    let HuntEvent { id, payload } = HuntEvent::new(hunt, &registry, (&batch, skipped), told)?;
    let body = match webhook.format {
        Format::Json => tables::encode(&payload),
        Format::Slack => slack(&payload.data.text, &hunt.terms.expression, &hunt.url),
    };
    let told = match webhooks.post(webhook, &id, body, TIMEOUT).await {
        Ok(()) => Told { matches: payload.data.count, error: None },
        Err(error) => Told { matches: told, error: Some(error) },
    };
    let change = Change::new().expect(tables::HUNT_WEBHOOKS, &key, row.map(|it| it.revision));
    ledger
        .change(change.put(tables::HUNT_WEBHOOKS, &key, tables::encode(&told)), ledger_deadline())
        .await?;
    Ok(Some(told))
}
