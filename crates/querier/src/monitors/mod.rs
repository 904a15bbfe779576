//! Monitors: questions that the sweeper asks on a schedule, and webhooks that the ledger's leader calls.
//!
//! All that a monitor knows is in the ledger. A check, the state that follows from it and the
//! events that it causes are one change, which is conditional on the previous state. So any new
//! sweeper carries on from there, and two queriers that both think they lead cannot make the same
//! event twice.

pub mod apply;
mod book;
mod call_turns;
mod checking;
mod checks;
mod clearing;
pub mod delivery;
pub mod destination;
mod draft;
pub mod edits;
pub mod event_log;
mod late;
pub mod listing;
mod matches;
mod memory;
pub mod outage;
mod overlap;
pub mod owners;
pub mod schedule;
mod silence;
mod state;
pub mod stored;
mod turns;
mod upgrade;
mod verdicts;
mod waivers;
pub mod webhook;
mod writer;

use tallyproof_api::monitor::{Monitor, MonitorHistory};
use tallyproof_api::token::Role;
use tallyproof_ledger::{Ledger, Scan};

use self::stored::{EVENTS, find, rows_of};
use crate::refusal::Refusal;
use crate::tables;

pub async fn show(ledger: &Ledger, role: Role, name: &str) -> Result<Monitor, Refusal> {
    find(ledger, name).await?.view(ledger, role)
}

pub async fn history(ledger: &Ledger, name: &str, limit: usize) -> Result<MonitorHistory, Refusal> {
    find(ledger, name).await?;
    let events = ledger.scan(EVENTS, Scan { reverse: true, limit, ..rows_of(name) })?;
    Ok(MonitorHistory {
        checks: checks::newest(ledger, name, limit)?,
        events: events.iter().map(tables::decode).collect::<Result<_, _>>()?,
    })
}
