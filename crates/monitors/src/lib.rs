//! Monitors: questions that the ledger's leader asks on a schedule, and webhooks that it calls.
//!
//! All that a monitor knows is in the ledger. A check, the state that follows from it and the
//! events that it causes are one change, which is conditional on the previous state. So any new
//! leader carries on from there, and two queriers that both think they lead cannot make the same
//! event twice.

mod clearing;
pub mod delivery;
pub mod destination;
mod draft;
pub mod event_log;
pub mod family;
mod group;
mod heard;
pub mod heartbeat;
#[cfg(test)]
mod histories;
pub mod known;
mod late;
mod matches;
mod memory;
mod open_alarm;
pub mod outage;
mod overlap;
pub mod owners;
mod places;
pub mod redefining;
mod rest;
mod rewording;
pub mod schedule;
pub mod sender;
mod sight;
mod state;
pub mod stored;
mod upgrade;
mod verdicts;
mod waivers;
pub mod webhook;

use std::sync::Arc;
use std::time::Instant;

use serde::de::DeserializeOwned;
use tallyproof_access::sensitive;
use tallyproof_access::tokens::TokenStore;
use tallyproof_api::monitor::{Excuse, Monitor, MonitorHistory, NewMonitor};
use tallyproof_api::period;
use tallyproof_api::refusal::RefusalCode;
use tallyproof_api::token::{Role, Token};
use tallyproof_ledger::{Change, Ledger, Scan, Table};
use tallyproof_membership::registry::Fleet;
use tallyproof_published::indicators;
use tallyproof_published::lists;
use tallyproof_question::Question;
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use tallyproof_tables::once;

use self::stored::{
    CHECKS, CLEARED, DEFINITIONS, Definition, EVENTS, EXCUSED, MATCHES, OUTBOX, RULED_OUT, STATES,
    Stored, WAIVED, find, missing, read, read_all, rows_of,
};

const MAX_EVERY_S: u32 = 7 * 24 * 3600;

/// Creates or replaces a monitor. A monitor that was firing keeps firing until checks show that it
/// has recovered.
pub async fn set(
    ledger: &Ledger,
    tokens: &TokenStore,
    by: &Token,
    name: &str,
    new: NewMonitor,
) -> Result<Monitor, Refusal> {
    let question = Question::compile(&new.expression)?;
    indicators::check(ledger, &question).await?;
    lists::check(ledger, &question).await?;
    if !(1..=MAX_EVERY_S).contains(&new.every_s) {
        return Err(Refusal::bad_request(format!("`every_s` must be from 1 to {MAX_EVERY_S}")));
    }
    period::check(new.since_s, std::slice::from_ref(&question)).map_err(Refusal::bad_request)?;
    if new.since_s.is_some_and(|it| it < new.every_s) {
        return Err(Refusal::bad_request(
            "the period is shorter than the time between checks, so much would pass unseen: lengthen it",
        ));
    }
    let origin = new.webhook.as_deref().map(destination::check_url).transpose()?;
    new.secret.as_deref().map(destination::check_secret).transpose()?;
    let headers = new.headers.as_ref().map(destination::check_headers).transpose()?;
    if origin.is_none() && headers.is_some_and(|it| !it.is_empty()) {
        return Err(Refusal::bad_request("`headers` needs a `webhook` to send them to"));
    }
    if new.heartbeat_s.is_some_and(|it| origin.is_none() || !(1..=MAX_EVERY_S).contains(&it)) {
        return Err(Refusal::bad_request(format!(
            "`heartbeat_s` needs a `webhook`, and must be from 1 to {MAX_EVERY_S}"
        )));
    }
    let subject = format!(
        "{name} (owner {}, every {} s, above {}, webhook {}): {}{}",
        new.owner.as_ref().unwrap_or(&by.name),
        new.every_s,
        new.above,
        origin.as_deref().unwrap_or("none"),
        new.expression,
        new.since_s.map_or(String::new(), |it| format!(", over {it} s"))
    );
    change(ledger, name, |old| {
        old.iter().try_for_each(|old| owners::check_change(by, &old.definition))?;
        if new.if_revision.is_some_and(|it| it != old.map_or(0, |old| old.revision)) {
            let what =
                old.map_or("deleted".into(), |it| format!("set by {}", it.definition.set_by));
            return Err(Refusal::conflict(format!(
                "the monitor {name} has been {what} since you read it, so nothing was saved"
            )));
        }
        if old.is_none_or(|it| it.definition.expression != new.expression) {
            tallyproof_question::refuse_slips(&new.expression)?;
        }
        sensitive::check_question(ledger, by, &question)?;
        owners::check_settings(tokens, by, &new)?;
        let change = tables::audited(&by.name, "monitor.set", &subject);
        let before = old.map(|old| &old.definition);
        let mut definition = Definition::new(name, &new, by, before);
        definition.follows = family::covered(
            definition.follower(),
            before.map(Definition::follower),
            &lists::all(ledger)?,
        );
        let change = change.put(DEFINITIONS, name, tables::encode(&definition));
        let Some(old) = old else { return owners::take_place(ledger, by, &definition, change) };
        redefining::carry_over(ledger, change, old, &definition)
    })
    .await?;
    let stored = read(ledger, name)?.ok_or_else(|| Refusal::unavailable("try again"))?;
    let secret = stored.definition.webhook.as_ref().filter(|_| by.role == Role::Admin);
    Ok(Monitor { secret: secret.map(|it| it.secret.clone()), ..view(ledger, &stored, by.role)? })
}

/// Deletes a monitor and its history. The answers that it saved stay.
pub async fn delete(ledger: &Ledger, by: &Token, name: &str) -> Result<(), Refusal> {
    change(ledger, name, |old| {
        owners::check_change(by, &old.ok_or_else(|| missing(name))?.definition)?;
        let change = tables::audited(&by.name, "monitor.delete", name);
        let rows = [
            DEFINITIONS,
            STATES,
            tables::OPEN_ALARMS,
            MATCHES,
            RULED_OUT,
            tables::LAST_MATCHED,
            EXCUSED,
            CLEARED,
            WAIVED,
        ];
        let change = rows.into_iter().fold(change, |change, table| change.delete(table, name));
        let clear = |change, table| clear(ledger, change, table, name);
        [CHECKS, EVENTS, OUTBOX].into_iter().try_fold(change, clear)
    })
    .await
}

/// Has a monitor count these hosts, or wait for them, no longer.
pub async fn excuse(
    ledger: &Ledger,
    fleet: Arc<Fleet>,
    by: &Token,
    name: &str,
    excuse: Excuse,
) -> Result<(), Refusal> {
    ledger.sync(ledger_deadline()).await?;
    fleet.current().await;
    let (copy, monitor, named) = (ledger.clone(), name.to_owned(), excuse.clone());
    let hosts = run_queued(move || waivers::hosts_of((&copy, &fleet), &monitor, &named)).await?;
    change(ledger, name, |old| {
        waivers::grant(ledger, by, old.ok_or_else(|| missing(name))?, (&excuse, &hosts))
    })
    .await
}

/// Every monitor in this querier's copy, with the details that `role` may see.
pub fn list(ledger: &Ledger, role: Role) -> Result<Vec<Monitor>, Refusal> {
    read_all(ledger)?.iter().map(|stored| view(ledger, stored, role)).collect()
}

pub async fn show(ledger: &Ledger, role: Role, name: &str) -> Result<Monitor, Refusal> {
    view(ledger, &find(ledger, name).await?, role)
}

fn view(ledger: &Ledger, stored: &Stored, role: Role) -> Result<Monitor, Refusal> {
    let asks = family::question(ledger, stored.definition.follower())?;
    let asks = (asks != stored.definition.expression).then_some(asks);
    Ok(Monitor { asks, ..stored.view(ledger, role)? })
}

pub async fn history(ledger: &Ledger, name: &str, limit: usize) -> Result<MonitorHistory, Refusal> {
    find(ledger, name).await?;
    Ok(MonitorHistory {
        checks: newest(ledger, CHECKS, name, limit)?,
        events: newest(ledger, EVENTS, name, limit)?,
    })
}

/// Commits what `make` builds from the monitor as it stands. It tries again if a check, or another
/// new monitor, is recorded in between.
async fn change(
    ledger: &Ledger,
    name: &str,
    make: impl Fn(Option<&Stored>) -> Result<Change, Refusal>,
) -> Result<(), Refusal> {
    if once::is_saved() {
        return Ok(());
    }
    let last_try = ledger_deadline();
    loop {
        ledger.sync(ledger_deadline()).await?;
        let old = read(ledger, name)?;
        let change = match &old {
            Some(old) => old.expected_by(make(Some(old))?),
            None => make(None)?.expect(DEFINITIONS, name, None),
        };
        let conflict = format!("the monitor {name} was changed meanwhile: try again");
        match tables::commit(ledger, change, &conflict).await {
            Err(refusal)
                if refusal.code == RefusalCode::ChangedMeanwhile && Instant::now() < last_try => {}
            outcome => return outcome,
        }
    }
}

fn newest<T: DeserializeOwned>(
    ledger: &Ledger,
    table: Table,
    name: &str,
    limit: usize,
) -> Result<Vec<T>, Refusal> {
    let scan = Scan { reverse: true, limit, ..rows_of(name) };
    ledger.scan(table, scan)?.iter().map(tables::decode).collect()
}

fn clear(ledger: &Ledger, change: Change, table: Table, name: &str) -> Result<Change, Refusal> {
    let rows = ledger.scan(table, rows_of(name))?;
    Ok(rows.iter().fold(change, |change, row| change.delete(table, &row.key)))
}
