//! Who may change a monitor, and how many each owner may have.

use std::collections::HashSet;

use tallyproof_access::sign_on;
use tallyproof_access::tokens::TokenStore;
use tallyproof_api::monitor::NewMonitor;
use tallyproof_api::token::{Role, Token};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::places::Places;
use tallyproof_tables::{self as tables, MONITOR_QUOTA};

use super::stored::{DEFINITIONS, Definition};

const MAX_MONITORS: usize = 3000;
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

/// Makes `change` take a place for the `new` monitor, if there is one for `by`.
pub fn take_place(
    ledger: &Ledger,
    by: &Token,
    new: &Definition,
    change: Change,
) -> Result<Change, Refusal> {
    let places = Places::read(ledger, MONITOR_QUOTA)?;
    let all: Vec<Definition> = tables::all(ledger, DEFINITIONS)?;
    let everyones = HashSet::from_iter(all.iter().map(|it| it.id.as_bytes()));
    let owned = all.iter().filter(|it| by.is(it.owner()));
    let its_own = HashSet::from_iter(owned.map(|it| it.id.as_bytes()));
    let take = |change, pool: &str, holders, limit| {
        places.take(change, (pool, limit), holders, new.id.as_bytes()).expect("one is left")
    };
    let (total, own, is_admin) = (all.len(), its_own.len(), by.role == Role::Admin);
    let problem = if total >= MAX_MONITORS {
        format!("there are {total} monitors: delete some")
    } else if !is_admin && own >= MAX_PER_ANALYST {
        format!(
            "the analyst {} has {own} monitors, and an analyst may have {MAX_PER_ANALYST}: delete some",
            by.name
        )
    } else if !is_admin && total >= MAX_MONITORS - KEPT_FOR_ADMINS {
        format!("there are {total} monitors, and the other places are kept for admins: delete some")
    } else if is_admin {
        return Ok(take(change, "all", &everyones, MAX_MONITORS));
    } else {
        let change = take(change, "all", &everyones, MAX_MONITORS - KEPT_FOR_ADMINS);
        return Ok(take(change, &format!("of/{}", by.name), &its_own, MAX_PER_ANALYST));
    };
    Err(Refusal::conflict(problem))
}
