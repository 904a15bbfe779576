//! An alarm that an earlier release left open lacks some of its sets of hosts. They are pieced together
//! from its saved answers.

use std::sync::Arc;

use jiff::SignedDuration;
use tallyproof_api::monitor::{Check, Event, EventType};
use tallyproof_ledger::Ledger;
use tallyproof_registry::Registry;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{AgentSet, HostLists, HostState};
use tallyproof_tables as tables;

use super::memory::Memory;
use super::state::State;
use super::stored::{CHECKS, EVENTS, rows_of};

/// An event is made within this long of the start of its check.
const EVENT_WITHIN: SignedDuration = SignedDuration::from_secs(30);

/// Fills in what `memory` and `state` lack. Where the answer is no longer there, the set is empty, and
/// so every host is awaited.
pub async fn inherit(
    ledger: &Ledger,
    registry: Arc<Registry>,
    name: &str,
    state: &mut State,
    mut memory: Memory,
) -> Result<Memory, Refusal> {
    let is_whole = memory.matches.is_some() && memory.excused.is_some();
    let Some(since) = state.firing_since.filter(|_| !is_whole) else { return Ok(memory) };
    let events = ledger.scan(EVENTS, rows_of(name))?;
    let events: Vec<Event> = events.iter().map(tables::decode).collect::<Result<_, _>>()?;
    let numbered = (0..state.events).rev().zip(events.iter().rev());
    let open = numbered.take_while(|it| it.1.payload.kind != EventType::Recovered);
    let newest_first = Vec::from_iter(open.filter(|it| it.1.payload.kind == EventType::Firing));

    // 0.1.0 kept no matches.
    if memory.matches.is_none() {
        let last = newest_first.first().copied();
        let known = hosts_of(ledger, registry.clone(), last, HostState::Matched).await?;
        let checks = ledger.scan(CHECKS, rows_of(name))?;
        let checks: Vec<Check> = checks.iter().map(tables::decode).collect::<Result<_, _>>()?;
        let alarm = checks.iter().position(|it| it.at == since).unwrap_or(0);
        let most = checks[alarm..].iter().filter_map(|it| it.count).max().unwrap_or(0);
        state.last_alarm = last.map_or(state.last_alarm, |(number, _)| number);
        (state.least_size, memory.matches) = (most.max(known.len()), Some(known));
    }
    if memory.excused.is_none() {
        let first = newest_first.last().copied();
        let first = first.filter(|it| it.1.payload.timestamp < since + EVENT_WITHIN);
        memory.excused = Some(hosts_of(ledger, registry, first, HostState::Away).await?);
    }
    Ok(memory)
}

/// The hosts in one state, in the saved answer of an event.
async fn hosts_of(
    ledger: &Ledger,
    registry: Arc<Registry>,
    event: Option<(u64, &Event)>,
    state: HostState,
) -> Result<AgentSet, Refusal> {
    let evidence = match event.and_then(|it| it.1.payload.data.answer_id.as_ref()) {
        Some(id) => ledger.evidence(id, ledger_deadline()).await?,
        None => None,
    };
    Ok(run_blocking(move || {
        let lists = evidence.and_then(|json| HostLists::from_evidence(&json).ok());
        let list = lists.and_then(|it| it.get(&registry, state).ok()?);
        list.into_iter().flat_map(|it| it.agents).collect()
    })
    .await)
}
