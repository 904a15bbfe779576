//! Monitors: questions that the ledger's leader asks on a schedule, and webhooks that it calls.
//!
//! All that a monitor knows is in the ledger. A check, the state that follows from it and the
//! events that it causes are one change, which is conditional on the previous state. So any new
//! leader carries on from there, and two queriers that both think they lead cannot make the same
//! event twice.

mod delivery;
mod matches;
mod outage;
mod owners;
mod schedule;
mod state;
mod webhook;

use std::sync::Arc;
use std::time::Instant;

use jiff::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyproof_api::monitor::{Event, Format, Monitor, MonitorHistory, NewMonitor};
use tallyproof_api::token::{Role, Token};
use tallyproof_ledger::{Change, Ledger, Revision, Row, Scan};
use tallyproof_question::Question;

use self::state::State;
pub use self::webhook::test;
use crate::{Refusal, Service, indicators, ledger_deadline, tables};

/// A [`Definition`] by name.
const DEFINITIONS: &str = "monitors";
/// A [`State`] by name.
const STATES: &str = "monitor-states";
/// The set of its [`matches`] by name. A row changes only together with that monitor's state.
const MATCHES: &str = "monitor-matches";
/// Checks and events are keyed by [`numbered`].
const CHECKS: &str = "monitor-checks";
const EVENTS: &str = "monitor-events";
/// An empty row under the key of each event that has yet to be delivered.
const OUTBOX: &str = "monitor-outbox";

const MAX_EVERY_S: u32 = 7 * 24 * 3600;
/// The checks kept for each monitor. At one check a minute that is a day.
pub const KEPT_CHECKS: u64 = 1440;
const KEPT_EVENTS: u64 = 100;

#[derive(Clone, Serialize, Deserialize)]
struct Definition {
    name: String,
    /// Random, so that a later monitor of the same name uses different IDs for its outage events.
    id: String,
    expression: String,
    every_s: u32,
    above: u32,
    webhook: Option<Webhook>,
    /// The owner, unless that is whoever set it.
    given_to: Option<String>,
    set_by: String,
    set_at: Timestamp,
}

#[derive(Clone, Serialize, Deserialize)]
struct Webhook {
    url: String,
    format: Format,
    secret: String,
}

/// A monitor as it was read, with the revisions that a change to it must expect.
#[derive(Clone)]
struct Stored {
    definition: Definition,
    revision: Revision,
    state: State,
    state_revision: Option<Revision>,
}

pub fn start(service: &Arc<Service>) {
    tokio::spawn(schedule::run(service.clone()));
    tokio::spawn(delivery::run(service.clone()));
    tokio::spawn(outage::run(service.clone()));
}

/// Creates or replaces a monitor. A monitor that was firing keeps firing until checks show that it
/// has recovered.
pub async fn set(
    service: &Service,
    by: &Token,
    name: &str,
    new: NewMonitor,
) -> Result<Monitor, Refusal> {
    indicators::check(service, &Question::compile(&new.expression)?).await?;
    if !(1..=MAX_EVERY_S).contains(&new.every_s) {
        return Err(Refusal::bad_request(format!("`every_s` must be from 1 to {MAX_EVERY_S}")));
    }
    let origin = new.webhook.as_deref().map(webhook::check_url).transpose()?;
    new.secret.as_deref().map(webhook::check_secret).transpose()?;
    let subject = format!(
        "{name} (owner {}, every {} s, above {}, webhook {}): {}",
        new.owner.as_ref().unwrap_or(&by.name),
        new.every_s,
        new.above,
        origin.as_deref().unwrap_or("none"),
        new.expression
    );
    let ledger = &service.ledger;
    change(service, by, name, |old| {
        owners::check_settings(service, by, &new)?;
        let change = tables::audited(&by.name, "monitor.set", &subject);
        let definition = Definition::new(name, &new, by, old.map(|old| &old.definition));
        let change = change.put(DEFINITIONS, name, tables::encode(&definition));
        match old {
            None => owners::take_place(ledger, by, change),
            Some(old) if old.definition.expression == new.expression => Ok(change),
            // The old question's counts would mislead. Its matches stay if they are what keeps the
            // monitor firing, or rewording the question would end the alert.
            Some(old) => {
                let change = match old.state.firing_since {
                    Some(_) => change,
                    None => change.delete(MATCHES, name),
                };
                let state = State { last_check: None, ..old.state.clone() };
                clear(ledger, change.put(STATES, name, tables::encode(&state)), CHECKS, name)
            }
        }
    })
    .await?;
    let stored = read(ledger, name)?.ok_or_else(|| Refusal::unavailable("try again"))?;
    let secret = stored.definition.webhook.as_ref().filter(|_| by.role == Role::Admin);
    Ok(Monitor { secret: secret.map(|it| it.secret.clone()), ..stored.view(ledger, by.role)? })
}

/// Deletes a monitor and its history. The answers that it saved stay.
pub async fn delete(service: &Service, by: &Token, name: &str) -> Result<(), Refusal> {
    change(service, by, name, |old| {
        old.ok_or_else(|| missing(name))?;
        let change = tables::audited(&by.name, "monitor.delete", name);
        let change = change.delete(DEFINITIONS, name).delete(STATES, name).delete(MATCHES, name);
        let clear = |change, table| clear(&service.ledger, change, table, name);
        [CHECKS, EVENTS, OUTBOX].into_iter().try_fold(change, clear)
    })
    .await
}

/// Every monitor in this querier's copy, with the details that `role` may see.
pub fn list(service: &Service, role: Role) -> Result<Vec<Monitor>, Refusal> {
    read_all(&service.ledger)?.iter().map(|stored| stored.view(&service.ledger, role)).collect()
}

pub async fn show(service: &Service, role: Role, name: &str) -> Result<Monitor, Refusal> {
    find(service, name).await?.view(&service.ledger, role)
}

pub async fn history(
    service: &Service,
    name: &str,
    limit: usize,
) -> Result<MonitorHistory, Refusal> {
    find(service, name).await?;
    let ledger = &service.ledger;
    Ok(MonitorHistory {
        checks: newest(ledger, CHECKS, name, limit)?,
        events: newest(ledger, EVENTS, name, limit)?,
    })
}

/// Commits what `make` builds from the monitor as it stands, if `by` may change that monitor. It
/// tries again if a check, or another new monitor, is recorded in between.
async fn change(
    service: &Service,
    by: &Token,
    name: &str,
    make: impl Fn(Option<&Stored>) -> Result<Change, Refusal>,
) -> Result<(), Refusal> {
    let last_try = ledger_deadline();
    loop {
        service.ledger.sync(ledger_deadline()).await?;
        let old = read(&service.ledger, name)?;
        old.iter().try_for_each(|old| owners::check_change(by, &old.definition))?;
        let change = match &old {
            Some(old) => old.expected_by(make(Some(old))?),
            None => make(None)?.expect(DEFINITIONS, name, None),
        };
        let conflict = format!("{name} was changed meanwhile: try again");
        match tables::commit(&service.ledger, change, &conflict).await {
            Err(refusal) if refusal.reason == conflict && Instant::now() < last_try => {}
            outcome => return outcome,
        }
    }
}

/// Syncs with the leader before reporting that the monitor does not exist.
async fn find(service: &Service, name: &str) -> Result<Stored, Refusal> {
    if let Some(stored) = read(&service.ledger, name)? {
        return Ok(stored);
    }
    service.ledger.sync(ledger_deadline()).await?;
    read(&service.ledger, name)?.ok_or_else(|| missing(name))
}

fn read(ledger: &Ledger, name: &str) -> Result<Option<Stored>, Refusal> {
    ledger.get(DEFINITIONS, name)?.map(|row| Stored::new(ledger, &row)).transpose()
}

fn read_all(ledger: &Ledger) -> Result<Vec<Stored>, Refusal> {
    ledger.scan(DEFINITIONS, Scan::default())?.iter().map(|row| Stored::new(ledger, row)).collect()
}

fn newest<T: DeserializeOwned>(
    ledger: &Ledger,
    table: &str,
    name: &str,
    limit: usize,
) -> Result<Vec<T>, Refusal> {
    let scan = Scan { reverse: true, limit, ..rows_of(name) };
    ledger.scan(table, scan)?.iter().map(tables::decode).collect()
}

fn clear(ledger: &Ledger, change: Change, table: &str, name: &str) -> Result<Change, Refusal> {
    let rows = ledger.scan(table, rows_of(name))?;
    Ok(rows.iter().fold(change, |change, row| change.delete(table, &row.key)))
}

/// Keys that sort by monitor, and then by number. No name holds a slash.
fn numbered(name: &str, number: u64) -> String {
    format!("{name}/{number:012}")
}

fn rows_of(name: &str) -> Scan {
    Scan { prefix: format!("{name}/"), ..Scan::default() }
}

fn missing(name: &str) -> Refusal {
    Refusal::not_found(format!("there is no monitor named {name}"))
}

impl Definition {
    fn new(name: &str, new: &NewMonitor, by: &Token, old: Option<&Self>) -> Self {
        let old_secret = old.and_then(|old| Some(old.webhook.as_ref()?.secret.clone()));
        let webhook = new.webhook.clone().map(|url| Webhook {
            url,
            format: new.format,
            secret: new.secret.clone().or(old_secret).unwrap_or_else(webhook::new_secret),
        });
        Self {
            name: name.into(),
            id: old.map_or_else(|| hex::encode(rand::random::<[u8; 12]>()), |old| old.id.clone()),
            expression: new.expression.clone(),
            every_s: new.every_s,
            above: new.above,
            webhook,
            given_to: new.owner.clone(),
            set_by: by.name.clone(),
            set_at: tables::now(),
        }
    }

    fn owner(&self) -> &str {
        self.given_to.as_ref().unwrap_or(&self.set_by)
    }
}

impl Stored {
    fn new(ledger: &Ledger, definition: &Row) -> Result<Self, Refusal> {
        let state = ledger.get(STATES, &definition.key)?;
        Ok(Self {
            definition: tables::decode(definition)?,
            revision: definition.revision,
            state: state.as_ref().map(tables::decode).transpose()?.unwrap_or_default(),
            state_revision: state.map(|row| row.revision),
        })
    }

    fn expected_by(&self, change: Change) -> Change {
        let name = &self.definition.name;
        change.expect(DEFINITIONS, name, Some(self.revision)).expect(
            STATES,
            name,
            self.state_revision,
        )
    }

    fn view(&self, ledger: &Ledger, role: Role) -> Result<Monitor, Refusal> {
        let Self { definition, state, .. } = self.clone();
        let pending = ledger.scan(OUTBOX, rows_of(&definition.name))?;
        let oldest: Option<Event> = match pending.first() {
            Some(row) => tables::get(ledger, EVENTS, &row.key)?,
            None => None,
        };
        let url = |Webhook { url, .. }| match role {
            Role::Admin => url,
            _ => webhook::check_url(&url).unwrap_or_default(),
        };
        Ok(Monitor {
            owner: definition.owner().into(),
            name: definition.name,
            expression: definition.expression,
            every_s: definition.every_s,
            above: definition.above,
            format: definition.webhook.as_ref().map(|it| it.format).unwrap_or_default(),
            webhook: definition.webhook.map(url),
            secret: None,
            set_by: definition.set_by,
            set_at: definition.set_at,
            firing_since: state.firing_since,
            health: state.shown_health(),
            warnings: state.warnings,
            unconfirmed_hosts: state.unconfirmed_hosts,
            last_check: state.last_check,
            pending_calls: pending.len(),
            webhook_error: oldest.and_then(|event| event.delivery?.error),
        })
    }
}
