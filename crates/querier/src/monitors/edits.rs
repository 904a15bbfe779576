//! The changes that people make to one monitor.

use std::sync::Arc;

use tallyproof_api::monitor::{DeliveryState, Excuse, Monitor, NewMonitor};
use tallyproof_api::period;
use tallyproof_api::token::{Role, Token};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_question::Question;

use super::stored::{
    CHECKS, CLEARED, DEFINITIONS, Definition, EVENTS, EXCUSED, MATCHES, OUTBOX, STATES, Stored,
    UNTOLD, WAIVED, missing, read, rows_of,
};
use super::{destination, owners, waivers};
use crate::access::sensitive;
use crate::access::tokens::TokenStore;
use crate::blocking::run_queued;
use crate::deadlines::ledger_deadline;
use crate::fleet::registry::Fleet;
use crate::refusal::Refusal;
use crate::{indicators, lists, tables};

const MAX_EVERY_S: u32 = 7 * 24 * 3600;

/// A try fails only because another change succeeded, so no race for the last places needs more.
pub(super) const TRIES: usize = 200;
pub(super) const CONFLICT: &str = "a monitor was changed meanwhile: try again";

/// Creates or replaces a monitor. A monitor that was firing keeps firing until checks show that it
/// has recovered.
pub async fn set(
    ledger: &Ledger,
    tokens: &TokenStore,
    by: &Token,
    name: &str,
    new: NewMonitor,
) -> Result<Monitor, Refusal> {
    let question = check_settings(&new)?;
    indicators::check(ledger, &question).await?;
    lists::check(ledger, &question).await?;
    change(ledger, name, |old| {
        old.iter().try_for_each(|old| owners::check_change(by, &old.definition))?;
        sensitive::check_question(ledger, by, &question)?;
        owners::check_settings(tokens, by, &new)?;
        let change = owners::take_places(ledger, by, old.is_none().into(), Change::new())?;
        put(ledger, change, Definition::new(name, &new, by, old.map(|it| &it.definition)), old)
    })
    .await?;
    let stored = read(ledger, name)?.ok_or_else(|| Refusal::unavailable("try again"))?;
    let secret = stored.definition.webhook.as_ref().filter(|_| by.role == Role::Admin);
    Ok(Monitor { secret: secret.map(|it| it.secret.clone()), ..stored.view(ledger, by.role)? })
}

/// Deletes a monitor and its history. The answers that it saved stay.
pub async fn delete(ledger: &Ledger, by: &Token, name: &str) -> Result<(), Refusal> {
    change(ledger, name, |old| remove(ledger, Change::new(), by, old.ok_or_else(|| missing(name))?))
        .await
}

/// Has a monitor's open alarm wait for these hosts no longer.
pub async fn excuse(
    ledger: &Ledger,
    fleet: Arc<Fleet>,
    by: &Token,
    name: &str,
    excuse: Excuse,
) -> Result<(), Refusal> {
    let named = excuse.clone();
    let hosts = run_queued(move || waivers::hosts_of(&fleet, &named)).await?;
    change(ledger, name, |old| {
        let old = old.ok_or_else(|| missing(name))?;
        Ok(old.expected_by(waivers::grant(ledger, by, old, (&excuse, &hosts))?))
    })
    .await
}

/// Checks all that depends neither on the ledger nor on the caller.
pub(super) fn check_settings(new: &NewMonitor) -> Result<Question, Refusal> {
    let question = Question::compile(&new.expression)?;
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
    Ok(question)
}

/// Makes `change` save a definition in the place of `old`.
pub(super) fn put(
    ledger: &Ledger,
    change: Change,
    new: Definition,
    old: Option<&Stored>,
) -> Result<Change, Refusal> {
    let Definition { name, every_s, above, expression, since_s, .. } = &new;
    let subject = format!(
        "{name} (owner {}, every {every_s} s, above {above}, webhook {}): {expression}{}",
        new.owner(),
        new.url().map_or(Ok("none".into()), destination::check_url)?,
        since_s.map_or(String::new(), |it| format!(", over {it} s"))
    );
    let mut change = tables::also_audited(change, &new.set_by, "monitor.set", &subject)
        .expect(DEFINITIONS, name, old.map(|it| it.revision))
        .put(DEFINITIONS, name, tables::encode(&new));
    let Some(old) = old else { return Ok(change) };
    let mut state = old.state.clone();
    // A call that is still pending goes to the new webhook anyway.
    let is_moved = new.webhook.is_some() && new.url() != old.definition.url();
    let delivery = old.alarm(ledger)?.and_then(|alarm| alarm.delivery);
    state.has_new_webhook |=
        is_moved && delivery.is_none_or(|it| it.state != DeliveryState::Pending);
    state.owes_health |= is_moved && old.health_call(ledger)? == Some(DeliveryState::Delivered);
    if old.definition.expression != *expression || old.definition.since_s != *since_s {
        // The old question's counts would mislead. Its matches stay if they are what keeps the
        // monitor firing, or rewording the question would end the alert.
        if state.firing_since.is_none() {
            change = change.delete(MATCHES, name);
        }
        // A no to the old question is none to the new one.
        change = change.delete(CLEARED, name).delete(UNTOLD, name);
        (state.last_check, change) = (None, clear(ledger, change, CHECKS, name)?);
        state.warnings.clear();
    } else if !is_moved {
        return Ok(change);
    }
    Ok(old.expected_by(change).put(STATES, name, tables::encode(&state)))
}

/// Makes `change` delete a monitor, if `by` may do that.
pub(super) fn remove(
    ledger: &Ledger,
    change: Change,
    by: &Token,
    old: &Stored,
) -> Result<Change, Refusal> {
    let name = &old.definition.name;
    owners::check_change(by, &old.definition)?;
    let change = tables::also_audited(old.expected_by(change), &by.name, "monitor.delete", name);
    let rows = [DEFINITIONS, STATES, MATCHES, EXCUSED, CLEARED, WAIVED, UNTOLD];
    let change = rows.into_iter().fold(change, |change, table| change.delete(table, name));
    let clear = |change, table| clear(ledger, change, table, name);
    [CHECKS, EVENTS, OUTBOX].into_iter().try_fold(change, clear)
}

/// Commits what `make` builds from the monitor as it stands. It tries again if a check, or another
/// change, is recorded in between.
async fn change(
    ledger: &Ledger,
    name: &str,
    make: impl Fn(Option<&Stored>) -> Result<Change, Refusal>,
) -> Result<(), Refusal> {
    for _ in 0..TRIES {
        ledger.sync(ledger_deadline()).await?;
        let change = make(read(ledger, name)?.as_ref())?;
        match tables::commit(ledger, change, CONFLICT).await {
            Err(refusal) if refusal.reason == CONFLICT => {}
            outcome => return outcome,
        }
    }
    Err(Refusal::conflict(CONFLICT))
}

fn clear(ledger: &Ledger, change: Change, table: &str, name: &str) -> Result<Change, Refusal> {
    let rows = ledger.scan(table, rows_of(name))?;
    Ok(rows.iter().fold(change, |change, row| change.delete(table, &row.key)))
}
