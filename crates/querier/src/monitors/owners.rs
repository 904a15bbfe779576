//! Who may change a monitor, and how many each owner may have.

use tallyproof_api::monitor::NewMonitor;
use tallyproof_api::token::{Role, Token};
use tallyproof_ledger::{Change, Ledger, Scan};

use super::stored::{DEFINITIONS, Definition};
use crate::access::sign_on;
use crate::access::tokens::TokenStore;
use crate::refusal::Refusal;
use crate::tables;

/// One row, which a new monitor expects and replaces once few places are left, so that racing
/// requests cannot each take the last. The table has such a row for each analyst's places too.
pub const NEWEST: (&str, &str) = ("monitor-quota", "newest");

const MAX_MONITORS: usize = 5000;
/// The last places, which only admins can fill.
const KEPT_FOR_ADMINS: usize = 50;
const MAX_PER_ANALYST: usize = 20;

/// Checks the settings that need an admin.
pub fn check_settings(tokens: &TokenStore, by: &Token, new: &NewMonitor) -> Result<(), Refusal> {
    let is_admin = by.role == Role::Admin;
    if new.webhook.is_some() && !is_admin {
        return Err(Refusal::forbidden(
            "only an admin can give a monitor a webhook: leave it out, or ask an admin",
        ));
    }
    let Some(owner) = new.owner.as_ref().filter(|owner| **owner != by.name) else { return Ok(()) };
    if !is_admin {
        return Err(Refusal::forbidden("only an admin can give a monitor to another owner"));
    }
    if sign_on::sessions::is_person(owner) || tokens.exists(owner)? {
        return Ok(());
    }
    Err(Refusal::bad_request("`owner` must be a token's name, or `person:` and a person's"))
}

/// Checks that `by` may replace or delete this monitor.
pub fn check_change(by: &Token, monitor: &Definition) -> Result<(), Refusal> {
    if by.role != Role::Admin && monitor.webhook.is_some() {
        // Otherwise its owner could have anything sent to the receiver.
        let reason = format!("{} has a webhook, so only an admin can change it", monitor.name);
        return Err(Refusal::forbidden(reason));
    }
    check_owner(by, monitor)
}

pub fn check_owner(by: &Token, monitor: &Definition) -> Result<(), Refusal> {
    let (name, owner) = (&monitor.name, monitor.owner());
    if by.role != Role::Admin && owner != by.name {
        Err(Refusal::forbidden(format!(
            "{name} belongs to {owner}, so only they or an admin can change it"
        )))
    } else {
        Ok(())
    }
}

/// Makes `change` take places for this many more monitors, if there are so many for `by`.
pub fn take_places(
    ledger: &Ledger,
    by: &Token,
    more: usize,
    mut change: Change,
) -> Result<Change, Refusal> {
    if more == 0 {
        return Ok(change);
    }
    let ((table, shared), own, is_admin) =
        (NEWEST, format!("of:{}", by.name), by.role == Role::Admin);
    let rows = [(shared, ledger.get(table, shared)?), (&own, ledger.get(table, &own)?)];
    let taken = match is_admin {
        true => (ledger.scan(DEFINITIONS, Scan::default())?.len(), 0),
        false => places_taken(by, &tables::all(ledger, DEFINITIONS)?),
    };
    check_room(by, taken, more)?;
    let are_scarce = [taken.0 + more > MAX_MONITORS - 2 * KEPT_FOR_ADMINS, !is_admin];
    for ((key, row), _) in rows.into_iter().zip(are_scarce).filter(|it| it.1) {
        change = change.expect(table, key, row.map(|it| it.revision)).put(table, key, Vec::new());
    }
    Ok(change)
}

/// How many monitors there are, and how many of them `by` owns.
pub fn places_taken(by: &Token, all: &[Definition]) -> (usize, usize) {
    (all.len(), all.iter().filter(|it| it.owner() == by.name).count())
}

pub fn check_room(by: &Token, (total, own): (usize, usize), more: usize) -> Result<(), Refusal> {
    let (total, own, is_admin) = (total + more, own + more, by.role == Role::Admin);
    let problem = if more == 0 {
        return Ok(());
    } else if total > MAX_MONITORS {
        format!("there would be {total} monitors, and there can be {MAX_MONITORS}")
    } else if !is_admin && own > MAX_PER_ANALYST {
        format!("{} would have {own} monitors, and an analyst may have {MAX_PER_ANALYST}", by.name)
    } else if !is_admin && total > MAX_MONITORS - KEPT_FOR_ADMINS {
        format!("there would be {total} monitors, and the last places are kept for admins")
    } else {
        return Ok(());
    };
    Err(Refusal::conflict(format!("{problem}: delete some")))
}
