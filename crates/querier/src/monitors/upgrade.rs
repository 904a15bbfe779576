//! 0.1.0 kept no set of matches, so that of a monitor that it left firing is pieced together.

use std::sync::Arc;

use tallyproof_api::monitor::{Check, Event, EventType};
use tallyproof_ledger::Ledger;
use tallyproof_registry::Registry;
use tallyproof_sketch::{AgentSet, HostLists, HostState};

use super::state::State;
use super::stored::{CHECKS, EVENTS, rows_of};
use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::tables;

/// Returns the matches in the saved answer of the alarm, and fills in what `state` lacks. Every
/// other host is unknown until it answers, since even a count that never rose can hide a new match.
pub async fn inherit(
    ledger: &Ledger,
    registry: Arc<Registry>,
    name: &str,
    state: &mut State,
) -> Result<AgentSet, Refusal> {
    let events = ledger.scan(EVENTS, rows_of(name))?;
    let events: Vec<Event> = events.iter().map(tables::decode).collect::<Result<_, _>>()?;
    let mut numbered = (0..state.events).rev().zip(events.into_iter().rev());
    let mut evidence = None;
    if let Some((number, alarm)) = numbered.find(|it| it.1.payload.kind == EventType::Firing) {
        state.last_alarm = number;
        if let Some(id) = alarm.payload.data.answer_id {
            evidence = ledger.evidence(&id, ledger_deadline()).await?;
        }
    }
    let checks = ledger.scan(CHECKS, rows_of(name))?;
    let checks: Vec<Check> = checks.iter().map(tables::decode).collect::<Result<_, _>>()?;
    let alarm = checks.iter().position(|it| Some(it.at) == state.firing_since);
    let most = checks[alarm.unwrap_or(0)..].iter().filter_map(|it| it.count).max().unwrap_or(0);

    let (known, unknown) = run_blocking(move || {
        let lists = evidence.and_then(|json| HostLists::from_evidence(&json).ok());
        let matched = lists.and_then(|it| it.get(&registry, HostState::Matched).ok()?);
        let known = AgentSet::from_iter(matched.into_iter().flat_map(|it| it.agents));
        let others = registry.members().map(|(id, _)| id).filter(|&id| !known.contains(id));
        let unknown = others.collect();
        (known, unknown)
    })
    .await;
    (state.least_size, state.unknown) = (most.max(known.len()), Some(unknown));
    Ok(known)
}
