//! The leader repeats a monitor's state to a webhook that has asked for that. Its receiver then needs no
//! event to have arrived, and learns from silence that the queriers are down.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::monitor::EventType;
use tallyproof_ledger::Ledger;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::{Supervisor, each_term};
use tallyproof_tables as tables;

use super::sender::{Grounds, Owner};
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
            let call = || beat(ledger.clone(), webhooks.clone(), name.clone());
            let at = if is_due && calls.spawn_once(&name, call) { Some(now) } else { last };
            began.extend(at.map(|at| (name, at)));
        }
    }
}

/// A call that fails is not repeated, since the next one says as much. One that is held back is.
async fn beat(ledger: Ledger, webhooks: Arc<Webhooks>, name: String) {
    while attempt(&ledger, &webhooks, &name).await.is_err() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

pub(super) async fn attempt(
    ledger: &Ledger,
    webhooks: &Webhooks,
    name: &str,
) -> Result<(), Refusal> {
    let turn = webhooks.sender.turn(ledger, Owner::Monitor(name), Grounds::Majority).await?;
    let monitor = read(ledger, name)?.filter(|it| it.definition.heartbeat_s.is_some());
    let (Some(turn), Some(monitor)) = (turn, monitor) else { return Ok(()) };
    let Stored { definition, state, .. } = &monitor;
    if state.is_from_backup && state.firing_since.is_none() {
        return Err(Refusal::unavailable("an alarm may have begun since the backup"));
    }
    let (health, _) =
        sight::standing(definition.rule(), state, monitor.is_overdue(Timestamp::now()));
    let about = Particulars { standing: Some((state.alarm(), health)), ..Particulars::default() };
    let mut payload =
        webhooks.payload(definition, EventType::Heartbeat, state.last_check.as_ref(), &about);
    // Those were news at the check, and its own event has them.
    payload.data.new_matches = 0;
    turn.send(webhook::message(webhook::new_id("heartbeat", &payload), &payload)).await.ok();
    Ok(())
}
