//! Without a majority there is no leader, so no check is made and no event can be recorded. Each
//! remaining querier then calls the webhooks by itself. They all use the same event ID, so that a
//! receiver can drop the duplicates.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::monitor::{Check, EventType, Health};
use tallyproof_ledger::Ledger;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::state;
use super::stored::{Stored, read, read_all};
use super::webhook::{self, Webhooks};
use crate::access::trust::Trust;
use crate::fleet::registry::Fleet;

/// An outage is reported after this long without a majority, which is far longer than an election
/// or a restart takes.
const OUT_OF_TOUCH: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_EVERY: Duration = Duration::from_secs(30);
/// This long before the querier must stop calling webhooks, it reports the monitors that are not yet
/// due as well.
const LAST_CHANCE: Duration = Duration::from_secs(30);
const RESUMED_TRIES: usize = 10;

pub async fn run(
    ledger: Ledger,
    fleet: Arc<Fleet>,
    webhooks: Arc<Webhooks>,
    trust: Arc<Trust>,
    own_name: String,
) {
    // Wait to catch up, since a stale disk may hold monitors that were deleted long ago.
    fleet.settled().await;
    let mut in_touch_at = Instant::now();
    let mut tasks: HashMap<String, JoinHandle<()>> = HashMap::new();
    let mut looked_at = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        // After this process was paused, restart the timer, since it has had no chance to
        // reconnect.
        let was_paused =
            std::mem::replace(&mut looked_at, Instant::now()).elapsed() > 5 * LOOK_EVERY;
        if ledger.status().ready || was_paused {
            in_touch_at = Instant::now();
        }
        if in_touch_at.elapsed() < OUT_OF_TOUCH {
            continue;
        }
        tasks.retain(|_, task| !task.is_finished());
        for monitor in read_all(&ledger).unwrap_or_default() {
            let Stored { definition, state, .. } = &monitor;
            if definition.webhook.is_some()
                && (state.is_due(definition.every_s, definition.above, Timestamp::now())
                    || trust.time_left() < LAST_CHANCE)
            {
                let name = definition.name.clone();
                tasks.entry(name).or_insert_with(|| {
                    tokio::spawn(report(
                        ledger.clone(),
                        webhooks.clone(),
                        trust.clone(),
                        own_name.clone(),
                        monitor,
                    ))
                });
            }
        }
    }
}

/// Tells the webhook that the monitor has stopped, and later that it has resumed.
async fn report(
    ledger: Ledger,
    webhooks: Arc<Webhooks>,
    trust: Arc<Trust>,
    own_name: String,
    monitor: Stored,
) {
    let reason = format!(
        "{} is in touch with too few other queriers, so checks have stopped unless those are \
         carrying on without it",
        own_name
    );
    let stopped = state::refused(Timestamp::now(), reason);
    let outage = format!("msg_{}_{}", monitor.definition.id, monitor.state.checks);
    while !tell(
        &webhooks,
        &trust,
        &monitor,
        format!("{outage}_stopped"),
        EventType::Stopped,
        &stopped,
    )
    .await
    {
        sleep(RETRY_EVERY).await;
        if ledger.status().ready {
            return;
        }
    }
    let mut tries = 0;
    while tries < RESUMED_TRIES {
        sleep(LOOK_EVERY).await;
        let now = match read(&ledger, &monitor.definition.name) {
            Ok(Some(now)) if now.state.checks == monitor.state.checks => continue,
            // If the monitor is not verified, its ordinary events will report when it is again.
            Ok(Some(now)) if now.state.health == Health::Verified => now,
            Ok(_) => return,
            Err(_) => continue,
        };
        let Some(check) =
            now.state.last_check.as_ref().filter(|it| it.health() == Health::Verified)
        else {
            continue;
        };
        if tell(&webhooks, &trust, &now, format!("{outage}_resumed"), EventType::Resumed, check)
            .await
        {
            return;
        }
        tries += 1;
        sleep(RETRY_EVERY).await;
    }
}

/// Calls the webhook once. Returns false if the call should be retried.
async fn tell(
    webhooks: &Webhooks,
    trust: &Trust,
    monitor: &Stored,
    id: String,
    kind: EventType,
    check: &Check,
) -> bool {
    let Some(to) = &monitor.definition.webhook else { return true };
    // The others may have removed this webhook.
    if trust.check().is_err() {
        return false;
    }
    let payload = webhooks.payload(&monitor.definition, kind, Some(check), &<_>::default());
    webhooks.call(to, &id, &payload, webhook::TIMEOUT).await.is_ok()
}
