//! The event `hunt.matched`, which a hunt's webhook and the stream of hunts both carry.
//!
//! It has matches of one batch, and is the same whoever makes it. It has only what every reader may
//! see, whichever facts are sensitive: the hunt's `where` and its matches, and no value.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::figures::number;
use tallyproof_api::hunts::WaitFor;
use tallyproof_hunts::Batch;
use tallyproof_ledger::{Change, Ledger, Revision, Scan};
use tallyproof_monitors::event_log;
use tallyproof_monitors::sender::{CallId, Message};
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use utoipa::ToSchema;

use super::stored::{Definition, time};
use super::wound_back;

const HOSTS_PER_EVENT: usize = 1000;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HuntEvent {
    /// The `webhook-id` header of every call about this event.
    pub id: String,
    #[serde(flatten)]
    pub payload: HuntPayload,
}

/// The body of a call in the `json` format.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct HuntPayload {
    #[serde(rename = "type")]
    #[schema(example = "hunt.matched")]
    kind: String,
    #[schema(value_type = String, format = DateTime)]
    pub timestamp: Timestamp,
    pub data: NewMatches,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct NewMatches {
    hunt: String,
    #[serde(rename = "where")]
    expression: String,
    /// The hunt's matches so far, with these.
    pub count: u64,
    new_matches: u64,
    /// Up to 1,000. Each match is in one event.
    hosts: Vec<String>,
    pub text: String,
    url: String,
}

impl HuntEvent {
    /// Of the hunt's matches after its first `earlier`, of which `skipped` are in this batch.
    pub fn new(
        hunt: &Definition,
        registry: &Registry,
        (batch, skipped): (&Batch, usize),
        earlier: u64,
    ) -> Result<Self, Refusal> {
        let matches = batch.matches.iter().skip(skipped).take(HOSTS_PER_EVENT);
        let name_of = |it: AgentId| Some(registry.agents.get(it.index())?.host.to_string());
        let hosts: Option<Vec<_>> = matches.map(|it| name_of(it.agent)).collect();
        let hosts = hosts.ok_or_else(|| Refusal::unavailable("the registry is behind the hunt"))?;
        let (name, new_matches) = (&hunt.name, hosts.len() as u64);
        let count = earlier + new_matches;
        let text = match &hosts[..] {
            [host] => format!("{name} has a new match, {host}: {} so far", number(count)),
            _ => {
                format!("{name} has {} new matches: {} so far", number(new_matches), number(count))
            }
        };
        let (expression, url) = (hunt.terms.expression.clone(), hunt.url.clone());
        let data =
            NewMatches { hunt: name.clone(), expression, count, new_matches, hosts, text, url };
        let payload =
            HuntPayload { kind: "hunt.matched".into(), timestamp: time(batch.at_s), data };
        let id = CallId::of("matched", &(hunt.id().to_string(), &payload)).into();
        Ok(Self { id, payload })
    }

    /// As the change that `saved` its batch logged it, if that row is left. Up to 0.3.0 its ID was made in
    /// another way.
    pub(super) fn or_as_logged(self, ledger: &Ledger, saved: Revision) -> Result<Self, Refusal> {
        let NewMatches { hunt, count, .. } = &self.payload.data;
        let rows = ledger.scan(tables::HUNT_MATCH_LOG, Scan::appended_by(saved))?;
        let is_it = |it: &Self| (&it.payload.data.hunt, &it.payload.data.count) == (hunt, count);
        Ok(rows.iter().flat_map(tables::decode).find(is_it).unwrap_or(self))
    }

    pub(super) fn message(&self) -> Message<'_, HuntPayload> {
        let NewMatches { text, expression, url, .. } = &self.payload.data;
        let id = CallId::saved(self.id.clone());
        Message { id, payload: &self.payload, text, expression, url }
    }
}

/// Makes the `change` that saves a batch log its matches too, so that none is left out or logged twice.
/// A stack's matches are no news, since every host that it asks is one, unless it has a webhook.
pub fn log(
    ledger: &Ledger,
    change: Change,
    (hunt, registry): (&Definition, &Registry),
    batch: &Batch,
    earlier: u64,
) -> Result<Change, Refusal> {
    if batch.matches.is_empty() || hunt.wait_for == WaitFor::RunningHosts && hunt.webhook.is_none()
    {
        return Ok(change);
    }
    let change = wound_back::note_matches(change, (hunt, registry), batch, earlier);
    let event = |at| HuntEvent::new(hunt, registry, (batch, at), earlier + at as u64);
    let events = (0..batch.matches.len()).step_by(HOSTS_PER_EVENT).map(event);
    event_log::append_to(
        tables::HUNT_MATCH_LOG,
        ledger,
        change,
        &events.collect::<Result<Vec<_>, _>>()?,
    )
}
