//! The event `hunt.matched`, which a hunt's webhook and the stream of hunts both carry.
//!
//! It has matches of one batch, and is the same whoever makes it. It has only what every reader may
//! see, whichever facts are sensitive: the hunt's `where` and its matches, and no value.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::figures::number;
use tallyproof_api::hunts::WaitFor;
use tallyproof_hunts::Batch;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_monitors::event_log;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use utoipa::ToSchema;

use super::stored::{Definition, time};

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
        Ok(Self { id: format!("msg_{}{earlier:016x}", hunt.id()), payload })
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
    let event = |at| HuntEvent::new(hunt, registry, (batch, at), earlier + at as u64);
    let events = (0..batch.matches.len()).step_by(HOSTS_PER_EVENT).map(event);
    event_log::append_to(
        tables::HUNT_MATCH_LOG,
        ledger,
        change,
        &events.collect::<Result<Vec<_>, _>>()?,
    )
}
