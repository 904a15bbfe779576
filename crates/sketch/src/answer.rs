use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AskOptions, Group, OtherGroups, QueryId};

/// What the analyst is told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    #[schema(value_type = String)]
    pub id: QueryId,
    #[serde(rename = "where")]
    pub expression: String,
    /// Whether `count` is that of the receipts, and every host's verdict is saved with the answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub census: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_by: Option<String>,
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
    /// How many hosts match, going by the signed witnesses, or in a census by the receipts. `None`
    /// if no host was heard.
    pub count: Option<u64>,
    /// How many hosts' receipts say that they match. It has no sampling error, but only a querier
    /// can check a receipt.
    #[serde(default)]
    pub matching_receipts: Option<u64>,
    /// Holds the true count 95% of the time.
    pub interval: Option<[u64; 2]>,
    /// Whether every match among the hosts that are accounted for is counted and listed: in
    /// `hosts`, or for a census at `/v1/queries/{id}/hosts`.
    pub exact: bool,
    /// With `group_by`, the matches by its value, largest first. At most 100, except that a census
    /// by `store` or `region` has them all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups: Option<Vec<Group>>,
    /// What `groups` had no room for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_groups: Option<OtherGroups>,
    /// Whether the groups were counted host by host, and not estimated from a sample.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups_exact: Option<bool>,
    /// How many hosts were heard and do not match.
    pub complement: Option<u64>,
    pub registered: u64,
    /// How many registered hosts have given notice that they are off.
    #[serde(default)]
    pub switched_off: u64,
    /// How many hosts were asked, were not heard, and gave no notice.
    #[serde(default)]
    pub unheard_count: u64,
    /// `unheard_count` as a share of the registered hosts.
    pub silent_share: f64,
    /// The share of heard hosts on which the expression failed.
    pub error_share: f64,
    pub witnesses: usize,
    /// The matches that signed: all of them up to 512, and otherwise a uniform sample.
    pub hosts: Vec<String>,
    /// Hosts in the sample whose receipt says that they match, and whose witness never arrived.
    #[serde(default)]
    pub withheld_hosts: Vec<String>,
    /// Up to 100 of the unheard hosts, the likeliest matches first.
    #[serde(default)]
    pub unheard_hosts: Vec<String>,
    /// Up to 100 unheard hosts that matched this question before, or that matched another and
    /// then fell silent together.
    #[serde(default)]
    pub silent_hosts: Vec<String>,
    /// The same, for hosts that have switched off. Malware can stop an agent too.
    #[serde(default)]
    pub switched_off_hosts: Vec<String>,
    /// Stores in which hosts should be running, and none was heard, or most were not.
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
    pub fn options(&self) -> AskOptions {
        AskOptions { census: self.census, group_by: self.group_by.clone() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Every witness is valid for this query, and no more hosts are unheard than is tolerated.
    Verified,
    /// Every witness is valid, but too much is unaccounted for, so the count may be low.
    Suspect,
    /// Time ran out, or the question failed on nearly every host.
    Incomplete,
    /// The question was not put to the fleet.
    #[default]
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
