//! The monitors and saved answers that one host matched.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_sketch::Status;
use utoipa::ToSchema;

use crate::monitor::AlarmState;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HostMatches {
    /// The monitors that count the host as a match now.
    pub monitors: Vec<MatchedMonitor>,
    /// For each question, the latest saved answer in which it matched. Newest first.
    pub answers: Vec<MatchedAnswer>,
    /// Every answer that was asked after this has been searched, here or on an earlier page.
    pub searched_from: Option<String>,
    /// Null if no older answers are saved.
    pub next: Option<u64>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct MatchedMonitor {
    pub name: String,
    #[serde(rename = "where")]
    pub expression: String,
    #[serde(default)]
    pub state: AlarmState,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub firing_since: Option<Timestamp>,
    /// It is not being checked, so this is as of its last check.
    #[serde(default)]
    pub overdue: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct MatchedAnswer {
    pub id: String,
    #[serde(rename = "where")]
    pub expression: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_s: Option<u32>,
    /// Whether the host is only in the answer's late record, and so not in `count`.
    #[serde(default)]
    pub late: bool,
    pub asked_at: String,
    pub asked_by: String,
    pub status: Status,
    pub count: Option<u64>,
    /// The count for a table, with a `+` if more may match.
    #[serde(default)]
    pub figure: String,
}
