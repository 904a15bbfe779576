//! Asking every querier whether it reaches some relays. One querier alone cannot tell dead relays
//! from a fault of its own links.
//!
//! The call and the replies are rows of the ledger, so a querier with no majority can hold none.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_overlay::{Overlay, PROBED_AT_ONCE};
use tallyproof_registry::{Registry, RelayId};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, RELAY_CALL, RELAY_CALL_REPLIES};

use crate::registry::Fleet;

const ROW: &str = "latest";

/// For as many relays as are pinged at once. The pings take half of this.
const REPLIES_WITHIN: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct Roll {
    /// Random, and the same in a call and its replies.
    number: u64,
    relays: BTreeSet<RelayId>,
}

/// Those of `relays` that answer no querier. It fails unless a majority has tried them.
pub async fn silent_everywhere(
    ledger: &Ledger,
    registry: &Registry,
    relays: Vec<RelayId>,
) -> Result<BTreeSet<RelayId>, Refusal> {
    let call = Roll { number: rand::random(), relays: relays.into_iter().collect() };
    let (mut changes, queriers) = (ledger.watch(RELAY_CALL_REPLIES), registry.queriers.len());
    ledger
        .change(Change::new().put(RELAY_CALL, ROW, tables::encode(&call)), ledger_deadline())
        .await?;
    let turns = call.relays.len().div_ceil(PROBED_AT_ONCE).max(1) as u32;
    let until = tokio::time::Instant::now() + REPLIES_WITHIN * turns;
    let mut replies = Vec::<Roll>::new();
    while replies.len() < queriers
        && let Ok(Ok(())) = tokio::time::timeout_at(until, changes.changed()).await
    {
        replies = tables::all(ledger, RELAY_CALL_REPLIES)?;
        replies.retain(|it| it.number == call.number);
    }
    if replies.len() * 2 <= queriers {
        return Err(Refusal::unavailable("too few queriers have tried those relays"));
    }
    Ok(replies.iter().fold(call.relays, |silent, reply| &silent & &reply.relays))
}

/// Replies to every call.
pub async fn answer(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) {
    fleet.settled().await;
    let mut calls = ledger.watch(RELAY_CALL);
    while calls.changed().await.is_ok() {
        if let Err(refusal) = reply(&ledger, &overlay).await {
            tracing::debug!(refusal.reason, "cannot say which relays answer");
        }
    }
}

async fn reply(ledger: &Ledger, overlay: &Overlay) -> Result<(), Refusal> {
    let Some(mut roll) = tables::get::<Roll>(ledger, RELAY_CALL, ROW)? else { return Ok(()) };
    let relays = Vec::from_iter(roll.relays.iter().copied());
    for relay in overlay.running(relays, roll.relays.len(), (0, Instant::now())).await? {
        roll.relays.remove(&relay);
    }
    let change =
        Change::new().put(RELAY_CALL_REPLIES, &ledger.id().to_string(), tables::encode(&roll));
    ledger.change(change, ledger_deadline()).await?;
    Ok(())
}
