//! An answer, as the API gives it and the ledger saves it. The doc comments on these types are
//! published in the OpenAPI document.
//!
//! `evidence/answer.rs` fills in what the evidence shows, and `evidence/old/` does so for earlier
//! formats. The querier's `asking/pipeline.rs` adds the rest. A field that none of them sets
//! silently keeps its default.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;
use utoipa::ToSchema;

use crate::{
    AskOptions, Doubt, Group, GroupsSummary, HostCounts, ListVersion, OtherGroups, QueryId,
    Version, WaitedFor,
};

/// The upper end of an interval that nothing bounds. No registry can number more hosts.
pub const ANY_NUMBER: u64 = u32::MAX as u64;

/// What the analyst is told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    #[schema(value_type = String)]
    pub id: QueryId,
    /// The version of the answer's evidence. Answers saved before version 4 lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub evidence_version: Option<u64>,
    #[serde(rename = "where")]
    pub expression: String,
    /// Only in answers from before evidence version 3, when only a census counted the receipts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub census: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_by: Option<String>,
    /// How far back the question looked in each host's history, in seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_s: Option<u32>,
    /// The version of each list that the question reads. No host answered from another.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<ListVersion>,
    /// How long the asker chose to wait for a host that was late for the first time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patience_ms: Option<u32>,
    /// Why it came no sooner. Answers saved before evidence version 4 lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waited_for: Option<WaitedFor>,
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
    /// Sentences that say what was scanned for each indicator that the question reads. The API fills
    /// them in.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scanned: Vec<String>,
    pub status: Status,
    /// Why the status is not `verified`.
    pub reason: Option<String>,
    /// All that limits the answer. Unless it is `verified`, the first is the cause of its status.
    /// Answers saved by release 0.2.1 or before lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubts: Option<Vec<Doubt>>,
    /// How many hosts' receipts say that they match. It has no sampling error. `None` if no host
    /// was heard.
    pub count: Option<u64>,
    /// The matches as the signed witnesses alone show them, which anyone can check. Answers from
    /// before evidence version 3 lack it, and have this figure as their `count`.
    #[serde(default)]
    pub estimate: Option<u64>,
    /// The same as `count`, except in answers from before evidence version 3.
    #[serde(default)]
    pub matching_receipts: Option<u64>,
    /// Holds the true count, whoever chose the hosts that were not heard. It allows that every
    /// host in scope matches that was unheard, away or switched off, or on which the question failed.
    /// While the registry may lack hosts, as after a restore or with no majority of the queriers, it
    /// runs up to 4,294,967,295.
    pub interval: Option<[u64; 2]>,
    /// Holds the true count 95% of the time, but only if chance chose the scattered hosts that were
    /// not heard. Like `interval`, it allows that all match which are switched off, or in an unheard
    /// store. An attacker can make it wrong, so use `interval` to rule things out. Answers saved by release 0.2.0 or before lack it, and have this figure as `interval`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub likely_interval: Option<[u64; 2]>,
    /// Whether `count` is the whole truth: the answer is `verified`, and `interval` is one number.
    /// Otherwise at least `count` hosts match. Answers saved before evidence version 4 lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certain: Option<bool>,
    /// Whether `hosts` lists every match that was heard. It is false above 512 matches, which is no
    /// reason to doubt `count`.
    pub exact: bool,
    /// With `group_by`, the matches by its value, largest first. At most 100, except that those
    /// by `store` or `region` are all there. `/v1/queries/{id}/groups` has them all, with their hosts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups: Option<Vec<Group>>,
    /// What `groups` had no room for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_groups: Option<OtherGroups>,
    /// With `group_by` `store` or `region`, those in which no match was heard, though some of their
    /// hosts may match. Each has a `count` of 0. At most 100, the least known first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard_groups: Vec<Group>,
    /// Whether every match that was heard has a value and is counted in its group, and the question
    /// was answered in time. Before evidence version 5, groups of over 512 matches were estimates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups_exact: Option<bool>,
    /// How many groups were counted without the text of their value, because there were too many, or
    /// none of their hosts sent it. Their hosts are known all the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unnamed_groups: Option<u64>,
    /// If any group's value is a number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups_summary: Option<GroupsSummary>,
    /// How many hosts were heard and said no, and the `not_asked`, which cannot match. Before
    /// evidence version 4, it also counted the hosts on which the question failed.
    pub complement: Option<u64>,
    /// `complement`, with the heard hosts as the signed witnesses alone show them.
    #[serde(default)]
    pub complement_estimate: Option<u64>,
    pub registered: u64,
    /// The hosts that could match, going by their labels. Answers saved before evidence version 4
    /// lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_scope: Option<HostCounts>,
    /// How many registered hosts have given notice that they are off.
    #[serde(default)]
    pub switched_off: u64,
    /// How many hosts were asked, were not heard, and gave no notice.
    #[serde(default)]
    pub unheard_count: u64,
    /// How many of `unheard_count` have for long been neither heard nor checked in.
    #[serde(default)]
    pub away: u64,
    /// How many of `unheard_count` have checked in since they fell silent.
    #[serde(default)]
    pub cut_off: u64,
    /// How many hosts were not waited for, because their labels rule out a match.
    #[serde(default)]
    pub not_asked: u64,
    /// How many registered hosts have expired, and were not heard. They count against no tolerance,
    /// and `interval` allows for those in scope.
    #[serde(default)]
    pub dormant: u64,
    /// How many machines the querier knows of that the registry lacks. `interval` allows for them.
    #[serde(default)]
    pub unregistered: u64,
    /// What the path with no relay did. It is left out if that played no part.
    #[serde(default, skip_serializing_if = "crate::coverage::is_default")]
    pub direct_path: crate::DirectPath,
    /// On how many hosts that could match, by their labels, the expression failed.
    #[serde(default)]
    pub failed_count: u64,
    /// How many of `failed_count` did not yet have a list that the question reads.
    #[serde(default, skip_serializing_if = "crate::coverage::is_default")]
    pub lacking_count: u64,
    /// `unheard_count` as a share of the registered hosts.
    pub silent_share: f64,
    /// The share of heard hosts on which the expression failed.
    pub error_share: f64,
    pub witnesses: usize,
    /// How many more hosts are in the sample, and were not waited for to sign.
    #[serde(default)]
    pub not_awaited: u64,
    /// The matches that signed: all of them up to 512, and otherwise a uniform sample.
    /// `/v1/queries/{id}/hosts` lists every match.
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
    /// How many such hosts there are in all. Answers saved before evidence version 4 lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub silent_hosts_count: Option<u64>,
    /// The same as `silent_hosts`, for hosts that have switched off. Malware can stop an agent too.
    #[serde(default)]
    pub switched_off_hosts: Vec<String>,
    /// How many such hosts there are in all. Answers saved before evidence version 4 lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub switched_off_hosts_count: Option<u64>,
    /// The same in two answers if the same hosts were switched off. It is left out if none that could
    /// match was, and by earlier releases.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub switched_off_digest: Option<Bytes<8>>,
    /// The same for the hosts on which the question failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub failed_digest: Option<Bytes<8>>,
    /// Stores in which hosts should be running, and none was heard, or most were not.
    pub unheard_stores: Vec<String>,
    pub named_relays: Vec<NamedRelay>,
    /// Whether the answer and its evidence are on three disks. The API fills it in.
    pub saved: bool,
    /// Sentences about the question, such as that it compares a version as text, or that it
    /// failed on many hosts.
    #[serde(default)]
    pub warnings: Vec<String>,
}

impl Answer {
    /// Whether the question's labels ruled out every host, so that none was asked.
    pub fn has_empty_scope(&self) -> bool {
        self.registered == 0 || self.has(Doubt::EmptyScope)
    }

    /// Whether the answer is from before evidence version 4. If so, `complement` and its estimate
    /// count the failed hosts, and `likely_interval` takes the switched-off ones for random.
    pub fn is_before_version_4(&self) -> bool {
        self.evidence_version < Some(Version::V4.into())
    }

    /// Whether the answer is from before evidence version 5. If so, its groups come from its witnesses.
    pub fn is_before_version_5(&self) -> bool {
        self.evidence_version < Some(Version::V5.into())
    }

    /// Whether any number of hosts may match, since the registry may lack some.
    pub fn has_no_upper_end(&self) -> bool {
        matches!(self.interval, Some([_, ANY_NUMBER]))
    }

    /// For an answer that was made with no majority. Its matches stand, but the other queriers may
    /// know of any number of hosts, clones or new labels. Its evidence does not show that, and is never
    /// given out.
    pub fn rule_nothing_out(&mut self) {
        self.allow_for_any_number();
        (self.likely_interval, self.certain, self.exact) = (None, Some(false), false);
        self.groups_exact = self.groups_exact.map(|_| false);
        if self.status == Status::Verified {
            let reason =
                "the querier was out of touch with the others, so it cannot rule a match out";
            (self.status, self.reason) = (Status::Incomplete, Some(reason.into()));
            self.put_first(Doubt::NoMajority);
        }
    }

    /// Widens the intervals, but for the likely one, until they rule out no machine that is known.
    pub fn allow_for_every_host(&mut self) {
        let Some([_, most]) = self.interval else { return };
        let all = self.registered + self.unregistered;
        let ruled_out = all.saturating_sub(most);
        self.upper_ends().for_each(|most| *most = all.min(*most + ruled_out).max(*most));
        self.certain = Some(false);
    }

    pub(crate) fn allow_for_any_number(&mut self) {
        self.upper_ends().for_each(|most| *most = ANY_NUMBER);
    }

    /// Widens every interval by some machines whose labels are not known.
    pub(crate) fn allow_for_unregistered(&mut self, machines: u64) {
        self.unregistered = machines;
        self.upper_ends().for_each(|most| *most += machines);
        self.likely_interval.iter_mut().for_each(|[_, most]| *most += machines);
        self.certain = self.certain.map(|is_certain| is_certain && machines == 0);
    }

    fn upper_ends(&mut self) -> impl Iterator<Item = &mut u64> {
        let groups = self.groups.iter_mut().flatten().chain(&mut self.unheard_groups);
        (groups.map(|group| &mut group.interval))
            .chain(self.other_groups.as_mut().map(|others| &mut others.interval))
            .chain(&mut self.interval)
            .map(|[_, most]| most)
    }

    /// Whether some hosts match, and `group_by` failed on all of them.
    pub fn has_no_group_value(&self) -> bool {
        matches!(self.groups.as_deref(), Some([only]) if only.failed && !only.too_old)
    }

    /// What the analyst chose, so without the versions of lists.
    pub fn options(&self) -> AskOptions {
        AskOptions {
            group_by: self.group_by.clone(),
            since_s: self.since_s,
            lists: Vec::new(),
            patience: self.patience_ms.map(|it| Duration::from_millis(it.into())),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Every witness is valid for this query, and no more hosts are unheard than is tolerated.
    Verified,
    /// Every witness is valid, but too much is unaccounted for, so the count may be low.
    Suspect,
    /// Time ran out, the question failed on too many hosts, too many lack a list, the hosts that could
    /// match are switched off, the registry may lack hosts, or the querier had no majority.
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
    /// It sent a report with a witness that is not valid for the query: invented, or replayed.
    ForgedWitness,
    /// Witnesses from below it do not come through it. A dead relay looks the same.
    DroppedWitnesses,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_no_majority_any_number_of_hosts_may_match_in_any_group() {
        let group = serde_json::json!([{ "value": "a", "count": 3, "interval": [3, 4] }]);
        let mut answer = Answer {
            status: Status::Verified,
            doubts: Some(vec![Doubt::HostsUnheard, Doubt::NoMajority]),
            count: Some(5),
            interval: Some([5, 6]),
            registered: 100,
            groups: serde_json::from_value(group).unwrap(),
            other_groups: Some(OtherGroups { values: 1, count: 2, interval: [2, 3] }),
            ..Answer::default()
        };
        answer.rule_nothing_out();
        assert_eq!((answer.status, answer.interval), (Status::Incomplete, Some([5, ANY_NUMBER])));
        assert_eq!(answer.doubts, Some(vec![Doubt::NoMajority, Doubt::HostsUnheard]));
        let groups = [answer.groups.unwrap()[0].interval, answer.other_groups.unwrap().interval];
        assert_eq!(groups, [[3, ANY_NUMBER], [2, ANY_NUMBER]]);
    }
}
