//! The leader repeats a monitor's state to a webhook that has asked for that. Its receiver then needs no
//! event to have arrived, and learns from silence that the queriers are down.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use jiff::Timestamp;
use tallyproof_api::monitor::EventType;
use tallyproof_ledger::Ledger;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::supervisor::{Supervisor, each_term};
use tallyproof_tables as tables;

use super::sight;
use super::stored::{DEFINITIONS, Definition, Stored, read};
use super::webhook::{self, Particulars, Webhooks};

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub async fn run(ledger: Ledger, webhooks: Arc<Webhooks>) {
    each_term(&ledger, |calls| lead(&ledger, &webhooks, calls)).await;
}

async fn lead(ledger: &Ledger, webhooks: &Arc<Webhooks>, calls: Supervisor) {
    // When each monitor's last call began. A new leader has made none, and so calls at once.
    let mut began: HashMap<String, Instant> = HashMap::new();
    let mut looks = tokio::time::interval(LOOK_EVERY);
    looks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        let now = looks.tick().await.into_std();
        let mut earlier = std::mem::take(&mut began);
        for Definition { name, heartbeat_s, .. } in
            tables::all(ledger, DEFINITIONS).unwrap_or_default()
        {
            let Some(every_s) = heartbeat_s else { continue };
            let last = earlier.remove(&name);
            let is_due = last.is_none_or(|at| now >= at + Duration::from_secs(every_s.into()));
            let call = || beat(ledger.clone(), webhooks.clone(), name.clone()).map(drop);
            let at = if is_due && calls.spawn_once(&name, call) { Some(now) } else { last };
            began.extend(at.map(|at| (name, at)));
        }
    }
}

/// A call that fails is not repeated, since the next one says as much.
async fn beat(ledger: Ledger, webhooks: Arc<Webhooks>, name: String) -> Option<()> {
    ledger.sync(ledger_deadline()).await.ok()?;
    let monitor = read(&ledger, &name).ok()??;
    let Stored { definition, state, .. } = &monitor;
    let to = definition.webhook.as_ref().filter(|_| definition.heartbeat_s.is_some())?;
    let (health, _) =
        sight::standing(definition.rule(), state, monitor.is_overdue(Timestamp::now()));
    let about = Particulars { standing: Some((state.alarm(), health)), ..Particulars::default() };
    let mut payload =
        webhooks.payload(definition, EventType::Heartbeat, state.last_check.as_ref(), &about);
    // Those were news at the check, and its own event has them.
    payload.data.new_matches = 0;
    webhooks.call(to, &webhook::new_id(), &payload, webhook::TIMEOUT).await.ok()
}
