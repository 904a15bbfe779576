//! One call to a webhook, signed as <https://www.standardwebhooks.com> describes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use jiff::Timestamp;
use standardwebhooks::{HEADER_WEBHOOK_ID, HEADER_WEBHOOK_SIGNATURE, HEADER_WEBHOOK_TIMESTAMP};
use tallyproof_api::monitor::{AlarmState, Check, EventData, EventType, Format, Health, Payload};
use tallyproof_ledger::Ledger;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::metrics::Metrics;
use tallyproof_serving::outbound::Outbound;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_tables as tables;
use ureq::http::Request;

use super::destination::{Webhook, check_headers};
use super::stored::{Definition, find};

/// The shortest timeout that the standard advises.
pub const TIMEOUT: Duration = Duration::from_secs(15);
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
    outbound: Outbound,
    metrics: Arc<Metrics>,
    pub console_url: String,
}

impl Webhooks {
    pub fn new(outbound: Outbound, metrics: Arc<Metrics>, console_url: String) -> Self {
        Self { outbound, metrics, console_url }
    }

    pub(super) fn config(&self) -> Arc<tallyproof_serving::config::QuerierConfig> {
        self.outbound.1.clone()
    }

    /// Calls a monitor's webhook once, now.
    pub async fn test(&self, ledger: &Ledger, by: &str, name: &str) -> Result<(), Refusal> {
        let monitor = find(ledger, name).await?;
        let Some(webhook) = &monitor.definition.webhook else {
            return Err(Refusal::conflict(format!("the monitor {name} has no webhook")));
        };
        let check = monitor.state.last_check.as_ref();
        let payload = self.payload(&monitor.definition, EventType::Test, check, &<_>::default());
        tracing::info!(monitor = name, by, "testing a webhook");
        let outcome = self.call(webhook, &new_id(), &payload, TEST_TIMEOUT).await;
        outcome.map_err(|error| Refusal::new(Ground::FailedElsewhere, error))
    }

    /// Any reader may see the error, so it holds neither the URL nor anything that the receiver sent.
    pub(super) async fn call(
        &self,
        webhook: &Webhook,
        id: &str,
        payload: &Payload,
        timeout: Duration,
    ) -> Result<(), String> {
        let EventData { text, expression, url, .. } = &payload.data;
        let body = match webhook.format {
            Format::Json => tables::encode(payload),
            Format::Slack => slack(text, expression, url),
        };
        self.post(webhook, id, body, timeout).await
    }

    /// Like [`Self::call`], with any JSON.
    pub async fn post(
        &self,
        webhook: &Webhook,
        id: &str,
        body: Vec<u8>,
        timeout: Duration,
    ) -> Result<(), String> {
        let outcome = match signed(webhook, id, body) {
            Ok(request) => {
                let outbound = self.outbound.clone();
                run_blocking(move || outbound.send(request, timeout).map(|reply| reply.status()))
                    .await
            }
            Err(error) => Err(format!("cannot be called ({error})")),
        };
        let outcome = outcome.and_then(|status| match status.is_success() {
            true => Ok(()),
            false => Err(format!("replied with HTTP status {}", status.as_u16())),
        });
        self.metrics.called_webhook(outcome.is_ok());
        outcome.map_err(|problem| format!("the webhook {problem}"))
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

pub fn new_id() -> String {
    format!("msg_{}", hex::encode(rand::random::<[u8; 16]>()))
}

fn signed(webhook: &Webhook, id: &str, body: Vec<u8>) -> anyhow::Result<Request<Vec<u8>>> {
    let now = Timestamp::now().as_second();
    let signature = standardwebhooks::Webhook::new(&webhook.secret)?.sign(id, now, &body)?;
    let mut request = Request::post(&webhook.url)
        .header("content-type", "application/json")
        .header(HEADER_WEBHOOK_ID, id)
        .header(HEADER_WEBHOOK_TIMESTAMP, now)
        .header(HEADER_WEBHOOK_SIGNATURE, signature)
        .body(body)?;
    let extra = check_headers(&webhook.headers).map_err(|_| anyhow!("a header is not valid"))?;
    request.headers_mut().extend(extra);
    Ok(request)
}

/// Formats an event for Slack. The text is escaped, since it can hold a host's name, which must not
/// become a link or a mention.
pub fn slack(text: &str, expression: &str, url: &str) -> Vec<u8> {
    let escape = |text: &str| text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    let [text, expression] = [text, expression].map(escape);
    let text = format!("{text}.\n`{expression}`\n<{url}|Open in Tallyproof>");
    tables::encode(&serde_json::json!({ "text": text }))
}
