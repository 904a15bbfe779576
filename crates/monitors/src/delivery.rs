//! The leader calls each monitor's webhook about its events, in order, until they are accepted.
//!
//! An event leaves the outbox only after its call. If the leader dies in between, the next leader
//! repeats the call under the same ID. Each monitor has a task of its own, so one that waits for
//! a dead webhook holds up no other.

use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use tallyproof_api::monitor::{Delivery, DeliveryState, Event};
use tallyproof_ledger::{Change, Ledger, Revision, Scan};
use tallyproof_membership::registry::Fleet;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_tables as tables;
use tokio::time::{sleep, timeout};

use super::sender::{CallId, Grounds, Owner, TIMEOUT};
use super::stored::{DEFINITIONS, EVENTS, OUTBOX, OWED_FOR, rows_of};
use super::webhook::{self, Webhooks};

/// The wait after a failed call starts at `FIRST_RETRY`, and doubles up to `SLOWEST_RETRY`.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const SLOWEST_RETRY: Duration = Duration::from_secs(300);
/// A day's worth. An event's age also counts the time for which no querier ran, and any clock's error.
const LEAST_ATTEMPTS: u32 = 320;
const ROWS_AT_ONCE: usize = 256;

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
            for name in debtors(&ledger) {
                tasks.spawn_once(&name, || drain(ledger.clone(), webhooks.clone(), name.clone()));
            }
        }
        timeout(FIRST_RETRY, outbox.changed()).await.ok();
    }
}

/// The monitors that owe a call. One may owe a day's events, which are skipped.
fn debtors(ledger: &Ledger) -> Vec<String> {
    let mut names = Vec::<String>::new();
    loop {
        let after = names.last().map(|it| format!("{it}/~"));
        let rows = ledger.scan(OUTBOX, Scan { after, limit: ROWS_AT_ONCE, ..Scan::default() });
        let Some(rows) = rows.ok().filter(|it| !it.is_empty()) else {
            names.dedup();
            return names;
        };
        names.extend(rows.iter().map(|it| it.key.split('/').next().unwrap_or_default().into()));
    }
}

async fn drain(ledger: Ledger, webhooks: Arc<Webhooks>, name: String) {
    let mut wait = FIRST_RETRY;
    while ledger.is_leader() {
        match attempt(&ledger, &webhooks, &name).await {
            Ok(Attempt::NothingToSend) => return,
            Ok(Attempt::Settled) => wait = FIRST_RETRY,
            Ok(Attempt::Failed(revision)) => {
                let jittered =
                    wait.mul_f64(rand::random_range(0.8..1.2)).min(SLOWEST_RETRY - TIMEOUT);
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
    let oldest = || ledger.scan(OUTBOX, Scan { limit: 1, ..rows_of(name) }).map(|mut it| it.pop());
    if oldest()?.is_none() {
        return Ok(Attempt::NothingToSend);
    }
    let turn = webhooks.sender.turn(ledger, Owner::Monitor(name), Grounds::Majority).await?;
    // It is read again, so that a leader that was paused does not repeat what its successor has delivered.
    let owed = oldest()?.filter(|_| ledger.is_leader());
    let Some(row) = owed.map(|it| ledger.get(EVENTS, &it.key)).transpose()?.flatten() else {
        return Ok(Attempt::NothingToSend);
    };
    let mut event: Event = tables::decode(&row)?;
    let called = turn.as_ref().map(|it| it.revision);
    let error = match turn {
        Some(turn) => {
            turn.send(webhook::message(CallId::saved(event.id.clone()), &event.payload)).await
        }
        None => Err("the webhook was removed".into()),
    }
    .err();
    let age = Timestamp::now().duration_since(event.payload.timestamp);
    let attempts = event.delivery.map_or(0, |it| it.attempts) + u32::from(called.is_some());
    let goes_on = age < OWED_FOR || attempts < LEAST_ATTEMPTS;
    let state = match error {
        None => DeliveryState::Delivered,
        Some(_) if called.is_some() && goes_on => DeliveryState::Pending,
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
        change = change.expect(DEFINITIONS, name, called);
    }
    if state != DeliveryState::Pending {
        change = change.delete(OUTBOX, &row.key);
    }
    tables::commit(ledger, change, "another querier has dealt with the event").await?;
    Ok(called.filter(|_| state == DeliveryState::Pending).map_or(Attempt::Settled, Attempt::Failed))
}

/// Resolves once the monitor is no longer at `revision`, so that a corrected URL is tried at once.
async fn edited(ledger: &Ledger, name: &str, revision: Revision) {
    let mut definitions = ledger.watch(DEFINITIONS);
    let current = || ledger.get(DEFINITIONS, name).ok().flatten().map(|row| row.revision);
    while current() == Some(revision) && definitions.changed().await.is_ok() {}
}
