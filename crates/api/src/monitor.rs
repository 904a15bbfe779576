//! Monitors as the API shows them: questions that the queriers ask on a schedule.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_sketch::Status;
use utoipa::ToSchema;

use crate::tone::Tone;

/// A field that is left out takes its default, except for `secret` and `headers`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMonitor {
    #[serde(rename = "where")]
    #[schema(example = r#""till-skimmer" in signatures"#)]
    pub expression: String,
    /// The period that `seen` covers, in seconds before each check.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1, maximum = 4294967295u32)]
    pub since_s: Option<u32>,
    /// How often to ask, in seconds. 60 if not given.
    #[serde(default = "default_every_s")]
    #[schema(minimum = 1, maximum = 604800)]
    pub every_s: u32,
    /// The monitor fires when more hosts than this match. 0 if not given.
    #[serde(default)]
    #[schema(maximum = 4294967295u32)]
    pub above: u32,
    /// The URL to POST the monitor's events to. Only an admin may set it.
    #[schema(example = "https://hooks.example.com/tallyproof")]
    pub webhook: Option<String>,
    #[serde(default)]
    pub format: Format,
    /// Also call the webhook with `monitor.heartbeat` this often, in seconds, so that its receiver can
    /// tell from silence that no querier is left to call it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1, maximum = 604800)]
    pub heartbeat_s: Option<u32>,
    /// The secret that signs webhook calls: `whsec_`, then 24 to 64 bytes in base64. If it is left
    /// out, the monitor keeps its current secret, or is given a new one.
    pub secret: Option<String>,
    /// Extra headers for webhook calls. Their values are never shown again. If this is left out,
    /// the monitor keeps its current ones, unless the webhook's scheme, host or port changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(example = json!({"Authorization": "Bearer TOKEN"}))]
    pub headers: Option<BTreeMap<String, String>>,
    /// The token or `person:NAME` who may change it, besides admins. The caller if not given. Only
    /// an admin may name another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// Refuse with 409 unless the monitor still has this `revision`. With 0, it must not exist.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub if_revision: Option<u64>,
}

/// Hosts that an alarm is not to wait for. There may be 1,000 names in all.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Excuse {
    pub hosts: Vec<String>,
    /// Every host that these stores have now.
    pub stores: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// The event's type, timestamp and data
    #[default]
    Json,
    /// One sentence, for an incoming webhook of Slack or Mattermost
    Slack,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Monitor {
    pub name: String,
    #[serde(rename = "where")]
    pub expression: String,
    /// The period that `seen` covers, in seconds before each check.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_s: Option<u32>,
    pub every_s: u32,
    pub above: u32,
    /// A URL's path is often its password, so only admins see more than the scheme and host.
    pub webhook: Option<String>,
    pub format: Format,
    /// How often the webhook gets `monitor.heartbeat`, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heartbeat_s: Option<u32>,
    /// The names of the webhook's extra headers. Only admins see them.
    #[serde(default)]
    pub header_names: Vec<String>,
    /// What its checks ask, if `where` is about all of an advisory's lists, and that has gained a kind of entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asks: Option<String>,
    /// Only in the reply to a PUT with a webhook.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret: Option<String>,
    /// Who may change it, besides admins, unless it has a webhook.
    pub owner: String,
    pub set_by: String,
    #[schema(value_type = String, format = DateTime)]
    pub set_at: Timestamp,
    /// Changes whenever the monitor is set.
    #[serde(default)]
    pub revision: u64,
    #[serde(default)]
    pub state: AlarmState,
    /// When the monitor began firing. Null only once it has recovered, so not while it is `clearing`.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub firing_since: Option<Timestamp>,
    /// Null unless it is `clearing`.
    #[serde(default)]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub clearing_since: Option<Timestamp>,
    pub health: Health,
    /// Why it could miss an outbreak just now. All is well only if this is null and `state` is `ok`.
    #[serde(default)]
    pub blind_spot: Option<BlindSpot>,
    /// `state` and `blind_spot` in a few words each, for a person to read.
    #[serde(default)]
    pub badges: Vec<Badge>,
    /// It is not being checked, so `last_check` is older than it should be. `health` is then `stopped`.
    #[serde(default)]
    pub overdue: bool,
    pub last_check: Option<Check>,
    /// The last check in words, for a person to read.
    #[serde(default)]
    pub headline: Option<String>,
    /// Its count for a table, with a `+` if more may match.
    #[serde(default)]
    pub figure: Option<String>,
    /// Up to 100 hosts that matched before, and are now unheard, switched off, revoked or fail the question.
    /// Each counts as a match until it says no or is excused, even if it is revoked.
    pub unconfirmed_hosts: Vec<String>,
    /// How many such hosts there are in all.
    #[serde(default)]
    pub unconfirmed_count: u64,
    /// Up to 100 other hosts that could match, and have not said no since the count fell. Each
    /// counts against recovery until it says no, or is excused or revoked.
    #[serde(default)]
    pub awaited_hosts: Vec<String>,
    /// How many such hosts there are in all.
    #[serde(default)]
    pub awaited_count: u64,
    /// The last answer's warnings, such as that the question failed on many hosts, and one for each
    /// fact that is not known.
    pub warnings: Vec<String>,
    /// How many events the webhook has yet to accept.
    pub pending_calls: usize,
    /// Why the webhook has not accepted the oldest pending event.
    pub webhook_error: Option<String>,
}

/// Whether a monitor has an open alarm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AlarmState {
    /// It has none. `health` and `blind_spot` say whether it would notice an outbreak.
    #[default]
    Ok,
    Firing,
    /// The known matches are too few to fire, but it has not recovered. It can fire again.
    Clearing,
}

/// Whether a monitor's answers can be relied on, from best to worst.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    #[default]
    Verified,
    /// Its answers are suspect, or a whole store is unheard, or its question cannot be trusted to match:
    /// no host could, or it has a mistake, or it fails on over a tenth of them.
    Suspect,
    /// Its question is refused, or the answers are incomplete, or it has not been checked, or is overdue.
    Stopped,
}

/// Why a monitor could miss an outbreak. Of several, the first is given. More may be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BlindSpot {
    Overdue,
    /// An earlier release stored a question that is now refused, since part of it can only say no.
    FaultyQuestion,
    /// No check has been made with its present settings, or since a restore.
    NotChecked,
    /// The hosts that could match are switched off. That alone does not change `health`.
    HostsOff,
    /// A list is on its way to the hosts. That alone does not change `health`.
    AwaitingList,
    NoAnswers,
    SuspectAnswers,
    /// Its answers are verified, and lack a whole store in which hosts could match.
    StoresUnheard,
    /// It has `warnings`. That alone does not change `health`.
    Warning,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Badge {
    pub tone: Tone,
    #[schema(example = "Not being checked")]
    pub words: String,
}

/// The result of asking a monitor's question once.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Check {
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    pub status: Status,
    /// Why the check is not healthy: its status is not `verified`, or no host could match, or its
    /// question has a mistake, or failed on over a tenth of the hosts.
    pub reason: Option<String>,
    /// How many hosts' receipts say that they match. This has no sampling error.
    pub count: Option<u64>,
    /// How many hosts matched before, and have now said neither yes nor no.
    #[serde(default)]
    pub unconfirmed: u64,
    /// How many of `count` were neither matches nor `unconfirmed` at the check before.
    #[serde(default)]
    pub new_matches: u64,
    /// How many other hosts could match, and have not said no since the count fell. Null unless an
    /// alarm was open, and `count` plus `unconfirmed` is at most `above`.
    #[serde(default)]
    pub awaited: Option<u64>,
    /// How many hosts `awaited` leaves out, since they have been away or dormant from before the alarm,
    /// or a person has excused them.
    #[serde(default)]
    pub excused: u64,
    /// The upper end of the answer's `interval`: `count`, plus every host that could match and said
    /// neither yes nor no.
    pub at_most: Option<u64>,
    /// Whether it is `incomplete` only because the hosts that could match are switched off. Stores
    /// close every night, so that changes no monitor's `health`.
    #[serde(default)]
    pub all_switched_off: bool,
    /// Whether it is `incomplete` while a list is on its way to hosts. Every version of a feed brings
    /// that, so it changes no monitor's `health` for five minutes, after which this is false.
    #[serde(default)]
    pub awaits_list: bool,
    /// Whether the question failed on over a tenth of the hosts.
    #[serde(default)]
    pub fails_often: bool,
    /// How many whole stores were not heard, unless no host of theirs could match.
    #[serde(default)]
    pub unheard_stores: u64,
    /// The saved answer. Only a check that causes an event is saved with its evidence.
    pub answer_id: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum EventType {
    #[serde(rename = "monitor.firing")]
    Firing,
    /// It was already firing, and the count has doubled.
    #[serde(rename = "monitor.spread")]
    Spread,
    /// Hosts have started to match while its alarm is open.
    #[serde(rename = "monitor.changed")]
    Changed,
    #[serde(rename = "monitor.recovered")]
    Recovered,
    #[serde(rename = "monitor.suspect")]
    Suspect,
    #[serde(rename = "monitor.stopped")]
    Stopped,
    /// Answers are verified again.
    #[serde(rename = "monitor.resumed")]
    Resumed,
    /// An admin asked for a test call.
    #[serde(rename = "monitor.test")]
    Test,
    /// Nothing has changed. It is sent only to a webhook that has `heartbeat_s`, and is not saved.
    #[serde(rename = "monitor.heartbeat")]
    Heartbeat,
}

/// The body of a call in the `json` format.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Payload {
    #[serde(rename = "type")]
    pub kind: EventType,
    #[schema(value_type = String, format = DateTime)]
    pub timestamp: Timestamp,
    pub data: EventData,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EventData {
    pub monitor: String,
    #[serde(rename = "where")]
    pub expression: String,
    /// The period that `seen` covers, in seconds before each check.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_s: Option<u32>,
    pub above: u32,
    /// The count in the answer that caused the event, or whose late record did.
    pub count: Option<u64>,
    pub status: Option<Status>,
    pub answer_id: Option<String>,
    /// Up to 10 of the matches, which for `monitor.changed` are new ones. The saved answer has more.
    pub hosts: Vec<String>,
    /// How many hosts started to match at this check.
    #[serde(default)]
    pub new_matches: u64,
    /// Up to 100 of them.
    #[serde(default)]
    pub new_hosts: Vec<String>,
    /// Since when the monitor had been clearing before this check, if it had.
    #[serde(default)]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub clearing_since: Option<Timestamp>,
    /// The monitor's alarm after this event. Left out of calls that may rest on an old copy of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<AlarmState>,
    /// The same for its health.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub health: Option<Health>,
    /// The event in a sentence.
    pub text: String,
    /// The monitor's page in the console.
    pub url: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// The `webhook-id` header of every call about this event.
    pub id: String,
    #[serde(flatten)]
    pub payload: Payload,
    /// Null if there was no webhook to call.
    pub delivery: Option<Delivery>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Delivery {
    pub state: DeliveryState,
    pub attempts: u32,
    /// Why the last attempt failed.
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeliveryState {
    #[default]
    Pending,
    Delivered,
    /// The call will not be tried again.
    Failed,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Monitors {
    /// In order of name.
    pub monitors: Vec<Monitor>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct MonitorHistory {
    /// Newest first.
    pub checks: Vec<Check>,
    /// Newest first.
    pub events: Vec<Event>,
}

impl Check {
    /// Unplugging the matches must not make room for as many new ones.
    pub fn known_matches(&self) -> u64 {
        self.count.unwrap_or(0) + self.unconfirmed
    }

    /// Whether `count` is the whole truth, and not only a floor.
    pub fn is_whole(&self) -> bool {
        self.health() == Health::Verified && self.at_most <= self.count
    }

    /// Whether it is `incomplete` for a reason that passes by itself.
    pub fn is_routine(&self) -> bool {
        self.all_switched_off || self.awaits_list
    }

    pub fn health(&self) -> Health {
        match self.status {
            Status::Verified if self.reason.is_none() => Health::Verified,
            Status::Verified | Status::Suspect => Health::Suspect,
            Status::Incomplete | Status::Refused => Health::Stopped,
        }
    }
}

fn default_every_s() -> u32 {
    60
}
