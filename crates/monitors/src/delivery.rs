//! The leader calls each monitor's webhook about its events, in order, until they are accepted.
//!
//! An event leaves the outbox only after its call. If the leader dies in between, the next leader
//! repeats the call under the same ID. Each monitor has a task of its own, so a dead webhook holds
//! up no other.

use std::sync::Arc;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use tallyproof_api::monitor::{Delivery, DeliveryState, Event, EventData};
use tallyproof_ledger::{Change, Ledger, Revision, Scan};
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::gate::Gate;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_tables as tables;
use tokio::time::{sleep, timeout};

use super::stored::{DEFINITIONS, EVENTS, OUTBOX, read, rows_of};
use super::webhook::{self, Webhooks};

/// The wait after a failed call starts at `FIRST_RETRY`, and doubles up to `SLOWEST_RETRY`.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const SLOWEST_RETRY: Duration = Duration::from_secs(300);
const GIVE_UP_AFTER: SignedDuration = SignedDuration::from_hours(24);
/// A day's worth. An event's age also counts the time for which no querier ran, and any clock's error.
const LEAST_ATTEMPTS: u32 = 320;

pub(super) enum Attempt {
    NothingToSend,
    Settled,
    /// The call failed, with the monitor's definition at this revision.
    Failed(Revision),
}

pub async fn run(ledger: Ledger, fleet: Arc<Fleet>, webhooks: Arc<Webhooks>) {
    fleet.settled().await;
    let mut outbox = ledger.watch(OUTBOX);
    // These outlive a term by one attempt, so that a call which was made is recorded and not repeated.
    let tasks = Supervisor::default();
    loop {
        outbox.mark_unchanged();
        if ledger.is_leader() {
            for row in ledger.scan(OUTBOX, Scan::default()).unwrap_or_default() {
                let name = row.key.split('/').next().unwrap_or_default();
                tasks.spawn_once(name, || drain(ledger.clone(), webhooks.clone(), name.into()));
            }
        }
        timeout(FIRST_RETRY, outbox.changed()).await.ok();
    }
}

async fn drain(ledger: Ledger, webhooks: Arc<Webhooks>, name: String) {
    let mut wait = FIRST_RETRY;
    while ledger.is_leader() {
        match attempt(&ledger, &webhooks, &name).await {
            Ok(Attempt::NothingToSend) => return,
            Ok(Attempt::Settled) => wait = FIRST_RETRY,
            Ok(Attempt::Failed(revision)) => {
                let jittered = wait
                    .mul_f64(rand::random_range(0.8..1.2))
                    .min(SLOWEST_RETRY - webhook::TIMEOUT);
                wait = match timeout(jittered, edited(&ledger, &name, revision)).await {
                    Ok(()) => FIRST_RETRY,
                    Err(_) => SLOWEST_RETRY.min(wait * 2),
                };
            }
            Err(refusal) => {
                tracing::debug!(monitor = name, refusal.reason, "cannot deliver an event yet");
                sleep(FIRST_RETRY).await;
            }
        }
    }
}

/// Makes one call about the monitor's oldest pending event, and records how it went.
pub(super) async fn attempt(
    ledger: &Ledger,
    webhooks: &Webhooks,
    name: &str,
) -> Result<Attempt, Refusal> {
    // Sync first, so that a leader that was paused does not send an event that its successor has
    // already delivered.
    ledger.sync(ledger_deadline()).await?;
    // The webhook may have been removed since a backup or a snapshot.
    Gate::read(ledger)?.admit(None)?;
    let Some(oldest) = ledger.scan(OUTBOX, Scan { limit: 1, ..rows_of(name) })?.pop() else {
        return Ok(Attempt::NothingToSend);
    };
    let (Some(row), Some(monitor)) = (ledger.get(EVENTS, &oldest.key)?, read(ledger, name)?) else {
        return Ok(Attempt::NothingToSend);
    };
    let mut event: Event = tables::decode(&row)?;
    let EventData { hosts, new_hosts, .. } = &event.payload.data;
    if !(hosts.is_empty() && new_hosts.is_empty() || Gate::read(ledger)?.trusts_tokens()) {
        return Err(Refusal::unavailable("the ledger may have lost the removal of this webhook"));
    }
    let webhook = monitor.definition.webhook.as_ref();
    let error = match webhook {
        Some(to) => webhooks.call(to, &event.id, &event.payload, webhook::TIMEOUT).await,
        None => Err("the webhook was removed".into()),
    }
    .err();
    let age = Timestamp::now().duration_since(event.payload.timestamp);
    let attempts = event.delivery.map_or(0, |it| it.attempts) + u32::from(webhook.is_some());
    let goes_on = age < GIVE_UP_AFTER || attempts < LEAST_ATTEMPTS;
    let state = match error {
        None => DeliveryState::Delivered,
        Some(_) if webhook.is_some() && goes_on => DeliveryState::Pending,
        Some(_) => DeliveryState::Failed,
    };
    if let Some(error) = &error {
        tracing::warn!(monitor = name, event = event.id, error, "an event was not delivered");
    }
    event.delivery = Some(Delivery { state, attempts, error });

    let mut change = Change::new().expect(EVENTS, &row.key, Some(row.revision));
    change = change.put(EVENTS, &row.key, tables::encode(&event));
    if state == DeliveryState::Delivered {
        // If the webhook has moved during the call, the new one has yet to be told.
        change = change.expect(DEFINITIONS, name, Some(monitor.revision));
    }
    if state != DeliveryState::Pending {
        change = change.delete(OUTBOX, &row.key);
    }
    tables::commit(ledger, change, "another querier has dealt with the event").await?;
    Ok(match state {
        DeliveryState::Pending => Attempt::Failed(monitor.revision),
        _ => Attempt::Settled,
    })
}

/// Resolves once the monitor is no longer at `revision`, so that a corrected URL is tried at once.
async fn edited(ledger: &Ledger, name: &str, revision: Revision) {
    let mut definitions = ledger.watch(DEFINITIONS);
    let current = || ledger.get(DEFINITIONS, name).ok().flatten().map(|row| row.revision);
    while current() == Some(revision) && definitions.changed().await.is_ok() {}
}
