//! A check, and all that follows from it, on its way into the ledger as one change.

use tallyproof_api::monitor::{Check, Delivery, DeliveryState, Event, EventType};
use tallyproof_asking::fact_names::FactNames;
use tallyproof_ledger::{Change, Changed, Ledger};
use tallyproof_membership::restore::handing_out::may_hand_out;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::Answer;
use tallyproof_tables as tables;

use super::event_log::{self, LoggedEvent};
use super::memory::{Findings, Memory};
use super::sight;
use super::state::{State, Told};
use super::stored::{CHECKS, EVENTS, KEPT_CHECKS, OUTBOX, STATES, Stored, numbered, prune_events};
use super::webhook::{self, Particulars, Webhooks};

/// A check that the monitor's state has yet to take in.
pub struct Draft<'a> {
    /// As it was read before the check.
    monitor: &'a Stored,
    state: State,
    check: Check,
    memory: Memory,
    pub about: Particulars,
}

/// The same once it has. The only copy of the check is then the state's.
pub struct Outcome<'a> {
    monitor: &'a Stored,
    pub state: State,
    pub memory: Memory,
    pub about: Particulars,
    pub events: Vec<EventType>,
}

impl<'a> Draft<'a> {
    /// `memory` is as the ledger has it.
    pub fn refused(monitor: &'a Stored, check: Check, mut memory: Memory) -> Self {
        memory.distrust_a_backup(&monitor.state);
        Self::new(monitor, check, memory)
    }

    fn new(monitor: &'a Stored, check: Check, memory: Memory) -> Self {
        let mut state = monitor.state.clone();
        state.redefined = None;
        if std::mem::take(&mut state.is_from_backup) {
            state.last_check = None;
        }
        let (clearing_since, has_waivers) = (state.clearing_since, memory.waived.is_some());
        let about = Particulars { clearing_since, has_waivers, ..<_>::default() };
        Self { monitor, state, check, memory, about }
    }

    pub async fn answered(
        monitor: &'a Stored,
        found: Findings,
        answer: &Answer,
        names: &FactNames,
    ) -> Self {
        let mut draft = Self::new(monitor, found.check, found.memory);
        let Self { state, check, about, .. } = &mut draft;
        state.unconfirmed_count = check.unconfirmed;
        state.unconfirmed_hosts = found.unconfirmed_hosts;
        state.awaited_count = check.awaited.unwrap_or(0);
        state.awaited_hosts = found.awaited_hosts;
        state.last_asked_at = answer.asked_at.parse().ok();
        state.has_hosts_off = answer.in_scope.is_some_and(|it| it.switched_off > 0);
        (state.lists, state.has_older_noes) = (answer.lists.clone(), false);
        let above = monitor.definition.above;
        state.warnings =
            sight::doubts(names, &mut state.facts_shown, (&*check, answer), above).await;
        state.warnings.splice(..0, answer.warnings.clone());
        (about.hosts, about.new_hosts) = (answer.hosts.clone(), found.new_hosts);
        draft
    }

    /// Takes it as the monitor's next check.
    pub fn update(self, ledger: &Ledger) -> Result<Outcome<'a>, Refusal> {
        let Self { monitor, mut state, check, memory, about } = self;
        if monitor.definition.webhook.is_some()
            && monitor.health_call(ledger)? == Some(DeliveryState::Failed)
        {
            state.told = Told(None);
        }
        let has_told = monitor.has_told(ledger, &check)?;
        let events = state.update(check, monitor.definition.above, has_told);
        (state.checks, state.is_check_wanted) = (state.checks + 1, false);
        Ok(Outcome { monitor, state, memory, about, events })
    }

    /// Takes it in place of the monitor's last check.
    pub fn amend(self, ledger: &Ledger) -> Result<Outcome<'a>, Refusal> {
        let Self { monitor, mut state, check, memory, about } = self;
        let has_told = monitor.has_told(ledger, &check)?;
        let events = state.amend(check, monitor.definition.above, has_told);
        Ok(Outcome { monitor, state, memory, about, events })
    }
}

impl Outcome<'_> {
    pub fn check(&mut self) -> &mut Check {
        self.state.last_check.as_mut().expect("the state has just taken in a check")
    }

    /// Saves it as the last of the checks that `state` counts. `saved` is the memory that the ledger has.
    pub async fn commit(
        mut self,
        saved: &Memory,
        ledger: &Ledger,
        webhooks: &Webhooks,
    ) -> Result<Changed, Refusal> {
        let check = self.check().clone();
        let Self { monitor, mut state, mut memory, mut about, events } = self;
        let (definition, name) = (&monitor.definition, &monitor.definition.name);
        if state.firing_since.is_none() {
            memory.end_alarm();
            (state.awaited_count, state.awaited_hosts) = (0, Vec::new());
        }
        let mut change = memory.write(saved, name, monitor.expected_by(Change::new()));
        let number = state.checks - 1;
        change = change.put(CHECKS, &numbered(name, number), tables::encode(&check));
        if let Some(oldest) = number.checked_sub(KEPT_CHECKS) {
            change = change.delete(CHECKS, &numbered(name, oldest));
        }
        about.standing = Some((state.alarm(), sight::standing(definition.rule(), &state, false).0));
        for &kind in &events {
            let payload = webhooks.payload(definition, kind, Some(&check), &about);
            let id = String::from(webhook::new_id("event", &payload));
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
        state.checked_revision = monitor.revision;
        change = change.put(STATES, name, tables::encode(&state));
        // While a restore is under way, writing the row would keep a keepsake's from coming back.
        if may_hand_out(ledger) {
            change = monitor.open_alarm.follow(change, (name, &definition.id), &state);
        }
        let changed = ledger.change(change, ledger_deadline()).await?;
        for event in events.iter().filter(|_| changed != Changed::Conflict) {
            tracing::info!(monitor = name, ?event, "a monitor changed");
        }
        Ok(changed)
    }
}
