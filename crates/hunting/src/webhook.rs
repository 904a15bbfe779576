//! The leader tells a hunt's webhook of its matches, in order, each once.
//!
//! A call has matches of one batch, and is the same whoever makes it. So a leader that repeats its
//! predecessor's last call sends the same hosts under the same ID.

use std::sync::Arc;
use std::time::Duration;

use tallyproof_hunts::Results;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_monitors::sender::{Grounds, Owner};
use tallyproof_monitors::webhook::Webhooks;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;

use super::calls_end;
use super::matched::HuntEvent;
use super::shelf::Shelf;
use super::stored::{Definition, Told, batch_key, now_s, read_batch};

/// The wait after a failed call starts at the first of these, and doubles up to the second.
const RETRY_AFTER: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(300));

/// A webhook that keeps failing is given up this long after its hunt has closed.
const TELL_FOR_S: i64 = 86_400;

/// Whether the hunt's webhook is owed a call, or may yet be.
pub fn may_be_called(ledger: &Ledger, hunt: &Definition) -> Result<bool, Refusal> {
    let is_given_up = |at: jiff::Timestamp| now_s(ledger) - at.as_second() >= TELL_FOR_S;
    if hunt.webhook.is_none() || hunt.closed.as_ref().is_some_and(|it| is_given_up(it.at)) {
        return Ok(false);
    }
    let told: Told =
        tables::get(ledger, tables::HUNT_WEBHOOKS, &hunt.id().to_string())?.unwrap_or_default();
    Ok(hunt.final_counts.is_none_or(|it| it.matched > told.matches || hunt.patience.until_no))
}

/// Makes `change` remove the hunt's webhook. The hunt itself goes on.
pub fn remove(change: Change, by: &str, hunt: Definition) -> Change {
    let change = tables::also_audited(change, by, "hunt.remove_webhook", &hunt.name);
    let change = calls_end::note_removal(change, hunt.id());
    Definition { webhook: None, ..hunt }.write(change)
}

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
    let Told { matches: told, error } =
        row.as_ref().map(tables::decode).transpose()?.unwrap_or_default();
    if !may_be_called(ledger, hunt)? {
        return Ok(None);
    }
    let find = move |it: &Results| it.batch_with_match(told);
    let Some((number, skipped)) = shelf.load(hunt).await?.read(find).await else { return Ok(None) };
    let (own, definition, registry) = (ledger.clone(), hunt.clone(), shelf.fleet.current().await);
    let event = run_blocking(move || {
        let batch = read_batch(&own, id, number)?;
        let event = HuntEvent::new(&definition, &registry, (&batch, skipped), told)?;
        let saved = own.get(tables::HUNT_BATCHES, &batch_key(id, number))?;
        event.or_as_logged(&own, saved.map_or(0, |it| it.revision))
    })
    .await?;

    let turn = webhooks.sender.turn(ledger, Owner::Hunt(&hunt.name), Grounds::Majority).await?;
    let hunt = Definition::named(ledger, &hunt.name)?.filter(|it| it.id() == id);
    let (Some(turn), Some(hunt)) = (turn, hunt) else { return Ok(None) };
    // A leader that was paused must not repeat what its successor has delivered long since.
    if ledger.get(tables::HUNT_WEBHOOKS, &key)? != row {
        return Ok(None);
    }
    let saved_s = event.payload.timestamp.as_second();
    let outcome = match calls_end::bars(ledger, (id, hunt.closed.as_ref()), saved_s)? {
        None => turn.send(event.message()).await,
        Some(why) if error.as_deref() == Some(why) => {
            return Ok(Some(Told { matches: told, error }));
        }
        Some(why) => Err(why.into()),
    };
    let told = match outcome {
        Ok(()) => Told { matches: event.payload.data.count, error: None },
        Err(error) => Told { matches: told, error: Some(error) },
    };
    let change = Change::new().expect(tables::HUNT_WEBHOOKS, &key, row.map(|it| it.revision));
    ledger
        .change(change.put(tables::HUNT_WEBHOOKS, &key, tables::encode(&told)), ledger_deadline())
        .await?;
    Ok(Some(told))
}
