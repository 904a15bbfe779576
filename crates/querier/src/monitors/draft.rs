//! A check, and all that follows from it, on its way into the ledger as one change.

use tallyproof_api::monitor::{Check, Delivery, Event, EventType};
use tallyproof_ledger::{Change, Changed, Ledger};
use tallyproof_sketch::Answer;

use super::checks;
use super::event_log::{self, LoggedEvent};
use super::memory::{Findings, Memory};
use super::state::State;
use super::stored::{EVENTS, OUTBOX, STATES, Stored, numbered, prune_events};
use super::webhook::{self, Particulars, Webhooks};
use super::writer::Writer;
use crate::refusal::Refusal;
use crate::tables;

pub struct Draft<'a> {
    /// As it was read before the check.
    monitor: &'a Stored,
    pub state: State,
    pub check: Check,
    pub memory: Memory,
    pub about: Particulars,
}

impl<'a> Draft<'a> {
    pub fn new(monitor: &'a Stored, check: Check, memory: Memory) -> Self {
        let state = monitor.state.clone();
        let (clearing_since, has_waivers) = (state.clearing_since, memory.waived.is_some());
        let about = Particulars { clearing_since, has_waivers, ..<_>::default() };
        Self { monitor, state, check, memory, about }
    }

    pub fn answered(monitor: &'a Stored, found: Findings, answer: &Answer) -> Self {
        let mut draft = Self::new(monitor, found.check, found.memory);
        let Self { state, check, about, .. } = &mut draft;
        state.unconfirmed_count = check.unconfirmed;
        state.unconfirmed_hosts = found.unconfirmed_hosts;
        state.awaited_count = check.awaited.unwrap_or(0);
        state.awaited_hosts = found.awaited_hosts;
        state.warnings = answer.warnings.clone();
        (about.hosts, about.new_hosts) = (answer.hosts.clone(), found.new_hosts);
        draft
    }

    /// Saves it as the monitor's next check. `saved` is the memory that the ledger has.
    pub async fn commit(
        self,
        events: &[EventType],
        saved: &Memory,
        (ledger, writer): (&Ledger, &Writer),
        webhooks: &Webhooks,
    ) -> Result<Changed, Refusal> {
        let Self { monitor, mut state, check, mut memory, about } = self;
        let (definition, name) = (&monitor.definition, &monitor.definition.name);
        if state.firing_since.is_none() {
            memory.end_alarm();
            (state.awaited_count, state.awaited_hosts) = (0, Vec::new());
        }
        let mut change = memory.write(saved, name, monitor.expected_by(Change::new()));
        change = checks::append(ledger, change, name, &mut state, &check)?;
        for &kind in events {
            // The ID is random and not the event's number, which would be reused after a restore.
            let id = webhook::new_id();
            let payload = webhooks.payload(definition, kind, Some(&check), &about);
            let logged = LoggedEvent { id: id.clone(), payload: payload.clone() };
            change = event_log::append(ledger, change, &logged)?;
            let delivery = definition.webhook.as_ref().map(|_| Delivery::default());
            let key = numbered(name, state.events);
            if delivery.is_some() {
                change = change.put(OUTBOX, &key, Vec::new());
            }
            change = change.put(EVENTS, &key, tables::encode(&Event { id, payload, delivery }));
            state.events += 1;
        }
        if !events.is_empty() {
            change = prune_events(ledger, change, name, &state)?;
        }
        (state.last_check, state.checked_revision) = (Some(check), monitor.revision);
        change = change.put(STATES, name, tables::encode(&state));
        let changed = writer.change(change).await?;
        for event in events.iter().filter(|_| changed != Changed::Conflict) {
            tracing::info!(monitor = name, ?event, "a monitor changed");
        }
        Ok(changed)
    }
}
