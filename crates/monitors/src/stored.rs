//! A monitor's rows in the ledger.

use std::collections::BTreeSet;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_api::explain;
use tallyproof_api::monitor::{Check, DeliveryState, Event, Monitor, NewMonitor};
use tallyproof_api::token::{Role, Token};
use tallyproof_ledger::{Change, Ledger, Revision, Row, Scan};
use tallyproof_membership::bars::was_made_since_restore;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
pub use tallyproof_tables::{
    CHECKS, CLEARED, DEFINITIONS, EVENTS, EXCUSED, MATCHES, OUTBOX, RULED_OUT, STATES, WAIVED,
};

use super::destination::{self, Webhook};
use super::open_alarm::OpenAlarm;
use super::sight;
use super::state::{State, Told};

/// The checks kept for each monitor. At one check a minute that is a day.
pub const KEPT_CHECKS: u64 = 1440;
const KEPT_EVENTS: u64 = 100;
/// An event that the webhook has yet to accept is kept for `OWED_FOR`, and then while it is among this many.
const KEPT_PENDING: u64 = 1440;
pub const OWED_FOR: SignedDuration = SignedDuration::from_hours(24);
/// How many of the oldest events each new one looks at.
const PRUNED_TOGETHER: usize = 8;

/// A check may be late by `LEAST_GRACE` and one period, of which at most `MORE_GRACE` counts.
const LEAST_GRACE: SignedDuration = SignedDuration::from_secs(30);
const MORE_GRACE: SignedDuration = SignedDuration::from_mins(5);
const OVERDUE: &str = "It is not being checked, so its count is old and it could miss an \
    outbreak. Too few queriers may be in touch, or more monitors may be due than there is time for.";

#[derive(Clone, Serialize, Deserialize)]
pub struct Definition {
    pub name: String,
    /// Random, so that a later monitor of the same name uses different IDs for its outage events.
    pub id: String,
    pub expression: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_s: Option<u32>,
    /// See [`super::family`]. `None` if it reads no list, or an earlier release set it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<BTreeSet<String>>,
    pub every_s: u32,
    pub above: u32,
    pub webhook: Option<Webhook>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heartbeat_s: Option<u32>,
    /// The owner, unless that is whoever set it.
    pub given_to: Option<String>,
    pub set_by: String,
    pub set_at: Timestamp,
}

/// A monitor as it was read, with the revisions that a change to it must expect.
#[derive(Clone)]
pub struct Stored {
    pub definition: Definition,
    pub revision: Revision,
    pub state: State,
    pub state_revision: Option<Revision>,
    pub open_alarm: OpenAlarm,
    /// The Unix time of the first restore that its open alarm has been through.
    pub restored_s: Option<i64>,
}

/// Syncs with the leader before reporting that the monitor does not exist.
pub async fn find(ledger: &Ledger, name: &str) -> Result<Stored, Refusal> {
    if let Some(stored) = read(ledger, name)? {
        return Ok(stored);
    }
    ledger.sync(ledger_deadline()).await?;
    read(ledger, name)?.ok_or_else(|| missing(name))
}

pub fn read(ledger: &Ledger, name: &str) -> Result<Option<Stored>, Refusal> {
    ledger.get(DEFINITIONS, name)?.map(|row| Stored::new(ledger, &row)).transpose()
}

pub fn read_all(ledger: &Ledger) -> Result<Vec<Stored>, Refusal> {
    ledger.scan(DEFINITIONS, Scan::default())?.iter().map(|row| Stored::new(ledger, row)).collect()
}

fn first_restore(ledger: &Ledger, since: Timestamp) -> Result<Option<i64>, Refusal> {
    let rows = ledger.scan(tables::RESTORES, Scan::default())?;
    // Earlier releases' rows are empty.
    Ok(rows.iter().flat_map(tables::decode::<i64>).filter(|&it| it >= since.as_second()).min())
}

/// Keys that sort by monitor, and then by number. No name holds a slash.
pub fn numbered(name: &str, number: u64) -> String {
    format!("{name}/{number:012}")
}

/// Makes `change` delete a few events that are too old. `monitor.changed` can come at every check, and
/// must push out neither calls that are owed nor the record that the webhook has been told of an alarm.
pub fn prune_events(
    ledger: &Ledger,
    mut change: Change,
    name: &str,
    state: &State,
) -> Result<Change, Refusal> {
    for row in ledger.scan(EVENTS, Scan { limit: PRUNED_TOGETHER, ..rows_of(name) })? {
        let is_old = |it: Event| Timestamp::now().duration_since(it.payload.timestamp) >= OWED_FOR;
        let goes = match ledger.get(OUTBOX, &row.key)? {
            None => is_spent(&row.key, name, state, KEPT_EVENTS),
            Some(_) => {
                is_spent(&row.key, name, state, KEPT_PENDING) && is_old(tables::decode(&row)?)
            }
        };
        if goes {
            change = change.delete(EVENTS, &row.key).delete(OUTBOX, &row.key);
        }
    }
    Ok(change)
}

fn is_spent(key: &str, name: &str, state: &State, kept: u64) -> bool {
    let mut in_force = [Some(state.last_alarm), state.last_health_event].into_iter().flatten();
    *key < *numbered(name, state.events.saturating_sub(kept))
        && in_force.all(|it| numbered(name, it) != key)
}

pub fn rows_of(name: &str) -> Scan {
    Scan { prefix: format!("{name}/"), ..Scan::default() }
}

pub fn missing(name: &str) -> Refusal {
    Refusal::not_found(format!("there is no monitor named {name}"))
}

impl Definition {
    pub fn new(name: &str, new: &NewMonitor, by: &Token, old: Option<&Self>) -> Self {
        let old_webhook = old.and_then(|old| old.webhook.as_ref());
        let old_secret = old_webhook.map(|old| old.secret.clone());
        let webhook = new.webhook.clone().map(|url| Webhook {
            headers: (new.headers.clone().or_else(|| old_webhook?.headers_for(&url)))
                .unwrap_or_default(),
            url,
            format: new.format,
            secret: new.secret.clone().or(old_secret).unwrap_or_else(destination::new_secret),
        });
        Self {
            name: name.into(),
            id: old.map_or_else(|| hex::encode(rand::random::<[u8; 12]>()), |old| old.id.clone()),
            expression: new.expression.clone(),
            since_s: new.since_s,
            follows: None,
            every_s: new.every_s,
            above: new.above,
            webhook,
            heartbeat_s: new.heartbeat_s,
            given_to: new.owner.clone(),
            set_by: by.name.clone(),
            set_at: tables::now(),
        }
    }

    /// The question, and the count above which it fires.
    pub fn rule(&self) -> (&str, u32) {
        (&self.expression, self.above)
    }

    pub fn may_read_lists(&self) -> bool {
        self.expression.contains("lists")
    }

    pub fn url(&self) -> Option<&str> {
        self.webhook.as_ref().map(|it| &*it.url)
    }

    pub fn owner(&self) -> &str {
        self.given_to.as_ref().unwrap_or(&self.set_by)
    }
}

impl Stored {
    pub fn new(ledger: &Ledger, definition: &Row) -> Result<Self, Refusal> {
        // In this order, a check that is being saved cannot leave the state the older of the two.
        let open_alarm = OpenAlarm::read(ledger, &definition.key)?;
        let row = ledger.get(STATES, &definition.key)?;
        let mut state: State = row.as_ref().map(tables::decode).transpose()?.unwrap_or_default();
        let state_revision = row.map(|it| it.revision);
        // The webhook may have heard anything between the backup and the restore.
        if !was_made_since_restore(ledger, state_revision.unwrap_or(definition.revision))? {
            (state.was_restored, state.is_from_backup, state.told) = (true, true, Told(None));
        }
        let (revision, definition): (_, Definition) =
            (definition.revision, tables::decode(definition)?);
        open_alarm.end_if_outlived(&mut state);
        open_alarm.reopen(&definition.id, &mut state, state_revision);
        let restored_s =
            state.firing_since.map(|it| first_restore(ledger, it)).transpose()?.flatten();
        Ok(Self { definition, revision, state, state_revision, open_alarm, restored_s })
    }

    pub fn expected_by(&self, change: Change) -> Change {
        let name = &self.definition.name;
        change
            .expect(DEFINITIONS, name, Some(self.revision))
            .expect(STATES, name, self.state_revision)
            .expect(tables::OPEN_ALARMS, name, self.open_alarm.revision)
    }

    /// The last `firing` or `spread` event.
    pub fn alarm(&self, ledger: &Ledger) -> Result<Option<Event>, Refusal> {
        tables::get(ledger, EVENTS, &numbered(&self.definition.name, self.state.last_alarm))
    }

    /// What became of the call about the last event on its health, if there was one.
    pub fn health_call(&self, ledger: &Ledger) -> Result<Option<DeliveryState>, Refusal> {
        let Some(number) = self.state.last_health_event else { return Ok(None) };
        let event = tables::get::<Event>(ledger, EVENTS, &numbered(&self.definition.name, number))?;
        Ok(event.and_then(|it| Some(it.delivery?.state)))
    }

    /// Whether the last alarm has reached the webhook or still may, and covers this check. A new
    /// question, or a restore, needs an alarm of its own once its own matches are too many.
    pub fn has_told(&self, ledger: &Ledger, check: &Check) -> Result<bool, Refusal> {
        let Definition { expression, since_s, above, webhook, .. } = &self.definition;
        Ok(self.alarm(ledger)?.is_some_and(|Event { payload, delivery, .. }| {
            let is_sent = delivery.is_some_and(|it| it.state != DeliveryState::Failed)
                && !self.state.has_new_webhook;
            (payload.data.expression == *expression
                && payload.data.since_s == *since_s
                && !self.state.was_restored
                || check.count <= Some((*above).into()))
                && (is_sent || webhook.is_none())
        }))
    }

    pub fn is_due(&self, now: Timestamp) -> bool {
        self.is_due_at_once()
            || self.state.is_due(self.definition.every_s, self.definition.above, now)
    }

    fn is_due_at_once(&self) -> bool {
        let Self { state, revision, .. } = self;
        state.checked_revision != *revision || state.is_check_wanted || state.is_from_backup
    }

    /// How many of its periods it has waited for a check. One that is due at once starts at 1.
    /// A time that a fast clock stamped counts as if it were as long ago.
    pub fn periods_waited(&self, now: Timestamp) -> f64 {
        let Self { definition: Definition { every_s, above, set_at, .. }, state, .. } = self;
        let since = state.last_check.as_ref().map_or(*set_at, |it| it.at);
        let waited_s = now.duration_since(since).abs().as_secs() as f64;
        waited_s / f64::from(state.period_s(*every_s, *above)) + f64::from(self.is_due_at_once())
    }

    /// Whether a check is so late that the schedule's own queue and rests do not explain it.
    pub fn is_overdue(&self, now: Timestamp) -> bool {
        let Self { definition: Definition { every_s, above, set_at, .. }, state, .. } = self;
        let grace = LEAST_GRACE + SignedDuration::from_secs((*every_s).into()).min(MORE_GRACE);
        let is_long_ago = |at| now.duration_since(at).abs() > grace;
        let is_missed =
            |it: &Check| is_long_ago(it.at) && state.is_due(*every_s, *above, now - grace);
        state.last_check.as_ref().is_some_and(is_missed)
            || state.checked_revision != self.revision && is_long_ago(*set_at)
    }

    pub fn view(&self, ledger: &Ledger, role: Role) -> Result<Monitor, Refusal> {
        let Self { definition, state, .. } = self.clone();
        let pending = ledger.scan(OUTBOX, rows_of(&definition.name))?;
        let oldest: Option<Event> = match pending.first() {
            Some(row) => tables::get(ledger, EVENTS, &row.key)?,
            None => None,
        };
        let url = |Webhook { url, .. }| match role {
            Role::Admin => url,
            _ => destination::check_url(&url).unwrap_or_default(),
        };
        let shown = definition.webhook.iter().filter(|_| role == Role::Admin);
        let overdue = self.is_overdue(Timestamp::now());
        let (health, blind_spot) = sight::standing(definition.rule(), &state, overdue);
        let own_warnings =
            [overdue.then(|| OVERDUE.into()), sight::mistake_in(&definition.expression)];
        Ok(Monitor {
            asks: None,
            health,
            blind_spot,
            badges: explain::monitor_badges(state.alarm(), blind_spot),
            heartbeat_s: definition.heartbeat_s,
            header_names: shown.flat_map(|it| it.headers.keys().cloned()).collect(),
            owner: definition.owner().into(),
            name: definition.name,
            expression: definition.expression,
            since_s: definition.since_s,
            every_s: definition.every_s,
            above: definition.above,
            format: definition.webhook.as_ref().map(|it| it.format).unwrap_or_default(),
            webhook: definition.webhook.map(url),
            secret: None,
            set_by: definition.set_by,
            set_at: definition.set_at,
            revision: self.revision,
            state: state.alarm(),
            firing_since: state.firing_since,
            clearing_since: state.clearing_since,
            overdue,
            warnings: own_warnings.into_iter().flatten().chain(state.warnings).collect(),
            unconfirmed_count: state.unconfirmed_count.max(state.unconfirmed_hosts.len() as u64),
            unconfirmed_hosts: state.unconfirmed_hosts,
            awaited_count: state.awaited_count,
            awaited_hosts: state.awaited_hosts,
            headline: state.last_check.as_ref().map(explain::check_headline),
            figure: state.last_check.as_ref().map(explain::check_figure),
            last_check: state.last_check,
            pending_calls: pending.len(),
            webhook_error: oldest.and_then(|event| event.delivery?.error),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_events_do_not_push_out_the_last_alarm_or_the_last_word_on_health() {
        let state =
            State { events: 105, last_alarm: 1, last_health_event: Some(3), ..State::default() };
        let spent = (0..105).filter(|&it| is_spent(&numbered("m", it), "m", &state, KEPT_EVENTS));
        assert_eq!(Vec::from_iter(spent), [0, 2, 4]);
    }
}
