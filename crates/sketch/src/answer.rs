use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::QueryId;

/// What the analyst is told.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    #[schema(value_type = String)]
    pub id: QueryId,
    #[serde(rename = "where")]
    pub expression: String,
    /// RFC 3339.
    pub asked_at: String,
    /// RFC 3339.
    pub answered_at: String,
    /// The name of the token that asked. The API fills it in.
    #[serde(default)]
    pub asked_by: Option<String>,
    /// The greatest age that the facts behind the answer can have: agents read each of them no
    /// more than this long before `asked_at`. 0 if the question reads only labels. The API fills it in.
    #[serde(default)]
    pub facts_age_s: Option<u32>,
    pub status: Status,
    /// Why the status is not `verified`.
    pub reason: Option<String>,
    /// How many hosts match, or `None` if nothing was heard. If time ran out on a sample too small
    /// to scale up, it is the number of matches that were heard.
    pub count: Option<u64>,
    /// Holds the true count 95% of the time.
    pub interval: Option<[u64; 2]>,
    /// Whether `hosts` lists every match among the hosts that were heard.
    pub exact: bool,
    /// How many hosts were heard and do not match.
    pub complement: Option<u64>,
    pub registered: u64,
    /// The share of registered hosts that were not heard.
    pub silent_share: f64,
    /// The share of heard hosts on which the expression failed.
    pub error_share: f64,
    pub witnesses: usize,
    /// Every match if `exact`, and otherwise a uniform sample of them.
    pub hosts: Vec<String>,
    /// Hosts that matched a recent question, were asked again by name, and said nothing.
    #[serde(default)]
    pub silent_hosts: Vec<String>,
    pub unheard_stores: Vec<String>,
    pub named_relays: Vec<NamedRelay>,
    /// Whether the answer and its evidence are on three disks. The API fills it in.
    pub saved: bool,
    /// Sentences about the question, such as that it compares a version as text. The API fills
    /// them in.
    #[serde(default)]
    pub warnings: Vec<String>,
}

impl Answer {
    /// Whether `count` is no estimate, but only the matches that were heard in a small sample.
    pub fn is_floor(&self) -> bool {
        !self.exact
            && self.interval.is_some_and(|[low, high]| self.count == Some(low) && low < high)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Every witness is valid for this query, and the fleet is accounted for.
    Verified,
    /// Every witness is valid, but too many hosts are silent, so the count may be low.
    Suspect,
    /// Time ran out while witnesses were still being collected.
    Incomplete,
    /// The question was not put to the fleet.
    Refused,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NamedRelay {
    pub relay: String,
    pub offence: Offence,
    /// Whether the relay's own signature shows the offence.
    pub proven: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Offence {
    /// It signed a report with a witness that is not valid for the query: invented, or replayed.
    ForgedWitness,
    /// Witnesses from below it do not come through it. A dead relay looks the same.
    DroppedWitnesses,
}
