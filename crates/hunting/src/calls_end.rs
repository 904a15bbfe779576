//! Where an admin has ended a hunt's calls to its webhook, by stopping the hunt or removing the webhook.
//!
//! A restore brings back the hunt as the backup has it, open and with its webhook. Keepsakes have these
//! rows, so it still tells that webhook nothing more.

use serde::{Deserialize, Serialize};
use tallyproof_api::hunts::Closing;
use tallyproof_hunts::HuntId;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, HUNT_CALLS_END};

#[derive(Serialize, Deserialize)]
pub enum End {
    /// In Unix seconds. Matches that were saved until then are still owed.
    StoppedAt(i64),
    Removed,
}

/// Adds to the change that closes a hunt with a webhook, if somebody has stopped it.
pub(super) fn note_stop(
    ledger: &Ledger,
    change: Change,
    hunt: HuntId,
    closed: Option<&Closing>,
) -> Result<Change, Refusal> {
    let key = hunt.to_string();
    Ok(match (closed.filter(|it| it.by.is_some()), ledger.get(HUNT_CALLS_END, &key)?) {
        (Some(stop), None) => {
            change.put(HUNT_CALLS_END, &key, tables::encode(&End::StoppedAt(stop.at.as_second())))
        }
        _ => change,
    })
}

pub(super) fn note_removal(change: Change, hunt: HuntId) -> Change {
    change.put(HUNT_CALLS_END, &hunt.to_string(), tables::encode(&End::Removed))
}

/// Why the webhook is not told of matches that were saved at this time, if it is not.
pub(super) fn bars(
    ledger: &Ledger,
    (hunt, closed): (HuntId, Option<&Closing>),
    saved_s: i64,
) -> Result<Option<&'static str>, Refusal> {
    // Queriers' times differ a little, so a hunt that still shows its stop goes by its own batches.
    let stopped_s = closed.map(|it| it.at.as_second());
    Ok(match tables::get(ledger, HUNT_CALLS_END, &hunt.to_string())? {
        Some(End::Removed) => Some("the webhook was removed after the backup that was restored"),
        Some(End::StoppedAt(at_s)) if saved_s > at_s && stopped_s != Some(at_s) => {
            Some("the hunt was stopped after the backup that was restored")
        }
        _ => None,
    })
}
