//! What monitors of earlier releases lack. An open alarm's sets of hosts are pieced together from its saved
//! answers.

use std::sync::Arc;

use jiff::SignedDuration;
use tallyproof_api::monitor::{Check, Event, EventType};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_membership::restore::gate::Gate;
use tallyproof_published::lists;
use tallyproof_registry::Registry;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{AgentSet, HostLists, HostState};
use tallyproof_tables as tables;

use super::family;
use super::memory::Memory;
use super::state::State;
use super::stored::{CHECKS, DEFINITIONS, Definition, EVENTS, Stored, rows_of};

/// An event is made within this long of the start of its check.
const EVENT_WITHIN: SignedDuration = SignedDuration::from_secs(30);

/// Saves which families of lists each monitor follows, where that has yet to be decided. Returns whether
/// there was any.
pub async fn note_families(ledger: &Ledger, monitors: &[Stored]) -> Result<bool, Refusal> {
    let is_old = |it: &&Stored| it.definition.follows.is_none() && it.definition.may_read_lists();
    let old = Vec::from_iter(monitors.iter().filter(is_old));
    // While a restore is under way, writing a row would keep a keepsake's from coming back.
    if old.is_empty() || !Gate::read(ledger)?.is_open() {
        return Ok(false);
    }
    let (lists, mut change) = (lists::all(ledger)?, Change::new());
    for Stored { definition, revision, .. } in old {
        let (name, follows) =
            (&definition.name, family::covered(definition.follower(), None, &lists));
        let row = tables::encode(&Definition { follows, ..definition.clone() });
        change = change.expect(DEFINITIONS, name, Some(*revision)).put(DEFINITIONS, name, row);
    }
    ledger.change(change, ledger_deadline()).await?;
    Ok(true)
}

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
