//! What a monitor's calls to its webhook say.

use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use tallyproof_api::monitor::{AlarmState, Check, EventData, EventType, Health, Payload};
use tallyproof_ledger::Ledger;
use tallyproof_serving::metrics::Metrics;
use tallyproof_serving::outbound::Outbound;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_tables as tables;

use super::sender::{CallId, Grounds, Message, Owner, Sender};
use super::stored::{Definition, find};

/// An admin is waiting for the outcome, which is due within 5 s.
const TEST_TIMEOUT: Duration = Duration::from_secs(4);

const HOSTS_SENT: usize = 10;

/// What an event says beyond its check.
#[derive(Default)]
pub struct Particulars {
    pub hosts: Vec<String>,
    pub new_hosts: Vec<String>,
    /// As it was before the check.
    pub clearing_since: Option<Timestamp>,
    /// Whether a person has excused any of the hosts that are not waited for.
    pub has_waivers: bool,
    /// The monitor after the event, if this querier knows it to be current.
    pub standing: Option<(AlarmState, Health)>,
    /// The check whose late record caused the event, which may be older than the last.
    pub late_for: Option<Check>,
}

pub struct Webhooks {
    pub sender: Sender,
    pub console_url: String,
}

impl Webhooks {
    pub fn new(outbound: Outbound, metrics: Arc<Metrics>, console_url: String) -> Self {
        Self { sender: Sender::new(outbound, metrics), console_url }
    }

    /// Calls a monitor's webhook once, now.
    pub async fn test(&self, ledger: &Ledger, by: &str, name: &str) -> Result<(), Refusal> {
        let monitor = find(ledger, name).await?;
        let check = monitor.state.last_check.as_ref();
        let payload = self.payload(&monitor.definition, EventType::Test, check, &<_>::default());
        let failed = |error| Refusal::new(Ground::FailedElsewhere, error);
        let call = async {
            let turn = self.sender.turn(ledger, Owner::Monitor(name), Grounds::Majority).await?;
            let no_webhook = || Refusal::conflict(format!("the monitor {name} has no webhook"));
            let turn = turn.ok_or_else(no_webhook)?;
            tracing::info!(monitor = name, by, "testing a webhook");
            turn.send(message(new_id("test", &payload), &payload)).await.map_err(failed)
        };
        let silent = format!("the webhook did not reply within {} s", TEST_TIMEOUT.as_secs());
        tokio::time::timeout(TEST_TIMEOUT, call).await.map_err(|_| failed(silent))?
    }

    pub(super) fn payload(
        &self,
        monitor: &Definition,
        kind: EventType,
        check: Option<&Check>,
        about: &Particulars,
    ) -> Payload {
        let Definition { name, above, .. } = monitor;
        let count = check.and_then(|check| check.count);
        let matching = match count.unwrap_or(0) {
            1 => "1 host matches".into(),
            count => format!("{count} hosts match"),
        };
        let is_floor = check.is_some_and(|it| it.count > Some(0) && !it.is_whole());
        let matching = match is_floor && kind != EventType::Recovered {
            true => format!("at least {matching}"),
            false => matching,
        };
        let reason = check.and_then(|check| check.reason.as_deref()).unwrap_or_default();
        let more = match check.map_or(0, |check| check.unconfirmed) {
            0 => String::new(),
            hosts => format!(" and {hosts} more did when they last answered"),
        };
        let size = check.map_or(0, Check::known_matches);
        let new_matches = check.map_or(0, |check| check.new_matches);
        let again = if about.clearing_since.is_some() { " again" } else { "" };
        let left = match check.and_then(|check| check.awaited).unwrap_or(0) {
            0 => String::new(),
            hosts => format!(", and {hosts} more may"),
        };
        let waived = if about.has_waivers { "excused, or " } else { "" };
        let excused = match check.map_or(0, |check| check.excused) {
            0 => String::new(),
            hosts => format!(". It did not wait for {hosts} {waived}away since before the alarm"),
        };
        let hosts = if kind == EventType::Changed { &about.new_hosts } else { &about.hosts };
        let text = match kind {
            EventType::Firing if size <= (*above).into() => {
                format!("{name} is still firing: more than {above} may match")
            }
            EventType::Firing => {
                format!("{name} is firing{again}: {matching}{more}, which is above {above}")
            }
            EventType::Spread => {
                format!("{name} is spreading: {matching}{more}, at least twice as many as before")
            }
            EventType::Changed if new_matches == 1 => {
                format!("{name} has a new match: {matching}{more}")
            }
            EventType::Changed => {
                format!("{name} has {new_matches} new matches: {matching}{more}")
            }
            EventType::Recovered => {
                format!("{name} has recovered: {matching}{more}{left}{excused}")
            }
            EventType::Suspect => {
                format!("{name} gets answers that may be low: {reason}")
            }
            EventType::Stopped => format!("{name} gets no answers: {reason}"),
            EventType::Resumed => format!("{name} gets verified answers again: {matching}"),
            EventType::Heartbeat => match about.standing {
                Some((AlarmState::Firing, _)) => format!("{name} is still firing"),
                Some((AlarmState::Clearing, _)) => format!("{name} is still clearing"),
                Some((AlarmState::Ok, Health::Verified)) => format!("{name} is not firing"),
                _ => format!("{name} is not firing, and could miss an outbreak"),
            },
            EventType::Test => format!("{name} can reach this webhook. This is only a test"),
        };
        let cause = about.late_for.as_ref().or(check);
        let data = EventData {
            monitor: name.clone(),
            expression: monitor.expression.clone(),
            since_s: monitor.since_s,
            above: *above,
            count: cause.and_then(|check| check.count),
            status: cause.map(|check| check.status),
            answer_id: cause.and_then(|check| check.answer_id.clone()),
            hosts: hosts.iter().take(HOSTS_SENT).cloned().collect(),
            new_matches,
            new_hosts: about.new_hosts.clone(),
            clearing_since: about.clearing_since,
            state: about.standing.map(|it| it.0),
            health: about.standing.map(|it| it.1),
            text,
            url: format!("{}/#/monitors?name={name}", self.console_url),
        };
        Payload { kind, timestamp: tables::now(), data }
    }
}

/// For an event that only this querier makes, and makes now. A payload's own time is in whole seconds.
pub(super) fn new_id(kind: &str, payload: &Payload) -> CallId {
    CallId::of(kind, &(payload, Timestamp::now()))
}

pub(super) fn message(id: CallId, payload: &Payload) -> Message<'_, Payload> {
    let EventData { text, expression, url, .. } = &payload.data;
    Message { id, payload, text, expression, url }
}
