//! Hosts that a person has excused from one alarm, such as a till that died during it.
//!
//! It is the only way for a match that cannot answer, even a revoked one, to stop counting.

use std::collections::HashSet;

use tallyproof_api::monitor::Excuse;
use tallyproof_api::token::Token;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::AgentId;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::AgentSet;
use tallyproof_tables as tables;

use super::memory::Memory;
use super::owners;
use super::state::State;
use super::stored::{STATES, Stored};

const MAX_NAMES: usize = 1000;

/// The hosts that `excuse` names to a monitor, with all that have been in those stores.
pub fn hosts_of(
    (ledger, fleet): (&Ledger, &Fleet),
    monitor: &str,
    Excuse { hosts, stores }: &Excuse,
) -> Result<AgentSet, Refusal> {
    if !(1..=MAX_NAMES).contains(&(hosts.len() + stores.len())) {
        return Err(Refusal::bad_request(format!("name from 1 to {MAX_NAMES} hosts and stores")));
    }
    let registry = fleet.registry();
    let unknown = |kind, name| Refusal::not_found(format!("no enrolled {kind} is named {name:?}"));
    let Memory { matches, cleared, waived, .. } = Memory::read(ledger, monitor)?;
    let (matches, waived) = (matches.unwrap_or_default(), waived.unwrap_or_default());
    let is_awaited = |agent| cleared.as_ref().is_some_and(|it| !it.contains(agent));
    let is_counted =
        |agent| (matches.contains(agent) || is_awaited(agent)) && !waived.contains(agent);
    let host = |name| {
        Some(fleet.agents_to_excuse(&registry, name, is_counted))
            .filter(|it| !it.is_empty())
            .ok_or_else(|| unknown("host", name))
    };
    let store = |name| {
        registry.stores.iter().position(|it| it.name == name).ok_or_else(|| unknown("store", name))
    };
    let hosts: Vec<_> = hosts.iter().map(String::as_str).map(host).collect::<Result<_, _>>()?;
    let stores: HashSet<_> =
        stores.iter().map(String::as_str).map(store).collect::<Result<_, _>>()?;
    let entries = (0..).map(AgentId).zip(&registry.agents);
    let in_stores = entries.filter(|it| stores.contains(&it.1.store.index()));
    Ok(in_stores.map(|it| it.0).chain(hosts.into_iter().flatten()).collect())
}

/// The change that excuses `hosts`, and has the monitor checked at once.
pub fn grant(
    ledger: &Ledger,
    by: &Token,
    Stored { definition, state, .. }: &Stored,
    (excuse, hosts): (&Excuse, &AgentSet),
) -> Result<Change, Refusal> {
    let name = &definition.name;
    owners::check_owner(by, definition)?;
    let saved = Memory::read(ledger, name)?;
    let mut memory = saved.clone();
    memory.distrust_a_backup(state);
    if state.firing_since.is_some() {
        memory.waived =
            Some(memory.waived.unwrap_or_default().iter().chain(hosts.iter()).collect());
    } else {
        // Matches that are too few to fire still count towards the next alarm.
        memory.matches =
            memory.matches.map(|it| it.iter().filter(|&it| !hosts.contains(it)).collect());
        if memory == saved {
            return Err(Refusal::conflict(format!(
                "the monitor {name} has no open alarm, and counts none of these hosts"
            )));
        }
    }
    let stores = excuse.stores.iter().map(|it| format!("store {it}"));
    let named = Vec::from_iter(excuse.hosts.iter().cloned().chain(stores)).join(", ");
    let last_check = state.last_check.clone().filter(|_| !state.is_from_backup);
    let state = State { is_check_wanted: true, is_from_backup: false, last_check, ..state.clone() };
    let change = tables::audited(&by.name, "monitor.excuse", &format!("{name}: {named}"));
    Ok(memory.write(&saved, name, change).put(STATES, name, tables::encode(&state)))
}
