//! The leader repeats a monitor's state to a webhook that has asked for that. Its receiver then needs no
//! event to have arrived, and learns from silence that the queriers are down.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::monitor::EventType;
use tallyproof_ledger::Ledger;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_tables as tables;
use tokio::task::JoinHandle;

use super::sight;
use super::stored::{DEFINITIONS, Definition, Stored, read};
use super::webhook::{self, Particulars, Webhooks};

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub async fn run(ledger: Ledger, webhooks: Arc<Webhooks>) {
    // When each monitor's last call began. A new leader has made none, and so calls at once.
    let mut calls: HashMap<String, (Instant, JoinHandle<_>)> = HashMap::new();
    let mut looks = tokio::time::interval(LOOK_EVERY);
    looks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        let now = looks.tick().await.into_std();
        let all = ledger
            .is_leader()
            .then(|| tables::all::<Definition>(&ledger, DEFINITIONS).ok())
            .flatten();
        let mut earlier = std::mem::take(&mut calls);
        for definition in all.unwrap_or_default() {
            let Some(every_s) = definition.heartbeat_s else { continue };
            let last = earlier.remove(&definition.name).filter(|(at, call)| {
                now < *at + Duration::from_secs(every_s.into()) || !call.is_finished()
            });
            let call = beat(ledger.clone(), webhooks.clone(), definition.name.clone());
            calls.insert(definition.name, last.unwrap_or_else(|| (now, tokio::spawn(call))));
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
