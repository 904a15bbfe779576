//! Who may change a monitor, and how many each owner may have.

use tallyproof_api::monitor::NewMonitor;
use tallyproof_api::token::{Role, Token};
use tallyproof_ledger::{Change, Ledger, Table};

use super::stored::{DEFINITIONS, Definition};
use crate::access::sign_on;
use crate::access::tokens::TokenStore;
use crate::refusal::Refusal;
use crate::tables;

/// One row, which every new monitor expects and replaces, so that racing requests cannot each take
/// the last place.
const NEWEST: (Table, &str) = (tables::MONITOR_QUOTA, "newest");

const MAX_MONITORS: usize = 200;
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
    let Some(owner) = new.owner.as_ref().filter(|owner| !by.is(owner)) else { return Ok(()) };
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
        let reason =
            format!("the monitor {} has a webhook, so only an admin can change it", monitor.name);
        return Err(Refusal::forbidden(reason));
    }
    check_owner(by, monitor)
}

pub fn check_owner(by: &Token, monitor: &Definition) -> Result<(), Refusal> {
    let (name, owner) = (&monitor.name, monitor.owner());
    if !by.may_act_for(owner) {
        Err(Refusal::forbidden(format!(
            "the monitor {name} belongs to {owner}, so only they or an admin can change it"
        )))
    } else {
        Ok(())
    }
}

/// Makes `change` take a place for one more monitor, if there is one for `by`.
pub fn take_place(ledger: &Ledger, by: &Token, change: Change) -> Result<Change, Refusal> {
    let (table, key) = NEWEST;
    let newest = ledger.get(table, key)?.map(|row| row.revision);
    let all: Vec<Definition> = tables::all(ledger, DEFINITIONS)?;
    let (total, own) = (all.len(), all.iter().filter(|it| by.is(it.owner())).count());
    let is_admin = by.role == Role::Admin;
    let problem = if total >= MAX_MONITORS {
        format!("there are {total} monitors: delete some")
    } else if !is_admin && own >= MAX_PER_ANALYST {
        format!(
            "the analyst {} has {own} monitors, and an analyst may have {MAX_PER_ANALYST}: delete some",
            by.name
        )
    } else if !is_admin && total >= MAX_MONITORS - KEPT_FOR_ADMINS {
        format!("there are {total} monitors, and the other places are kept for admins: delete some")
    } else {
        return Ok(change.expect(table, key, newest).put(table, key, Vec::new()));
    };
    Err(Refusal::conflict(problem))
}
