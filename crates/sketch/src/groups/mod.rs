//! The matches, broken down by the value of an expression.

mod grouping;
mod hashes;
mod hosts;
mod interval;
mod summary;
mod value;

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry};
use utoipa::ToSchema;

pub(crate) use self::interval::Draw;
pub use self::{
    grouping::{Grouping, SavedGroups},
    hosts::{GroupPage, GroupedHosts},
    summary::{GroupsSummary, Percentile},
    value::GroupValue,
};
use crate::{
    AskOptions,
    values::{HostValue, Paging, Shown},
};

/// The most values that an answer lists, unless they are stores or regions.
pub const MAX_GROUPS: usize = 100;

/// The matches on which `group_by` has one value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Group {
    #[serde(flatten)]
    pub shown: Shown,
    /// How many matches have it. Before evidence version 5 it is an estimate, unless the answer has
    /// `groups_exact`.
    pub count: u64,
    /// Allows that all the hosts which gave no verdict, no value or a list with a gap, are in this group.
    pub interval: [u64; 2],
}

impl std::ops::Deref for Group {
    type Target = Shown;

    fn deref(&self) -> &Shown {
        &self.shown
    }
}

/// What the registry says of every host, so that no host need be asked for it.
#[derive(Clone, Copy)]
pub(crate) enum Label {
    Store,
    Region,
}

impl Label {
    pub fn named(group_by: &str) -> Option<Self> {
        match group_by.trim() {
            "store" => Some(Self::Store),
            "region" => Some(Self::Region),
            _ => None,
        }
    }

    pub fn is_not_one(group_by: &str) -> bool {
        Self::named(group_by).is_none()
    }

    pub fn of(self, registry: &Registry, agent: AgentId) -> &str {
        let entry = &registry.agents[agent.index()];
        match self {
            Self::Store => &registry.stores[entry.store.index()].name,
            Self::Region => &entry.region,
        }
    }
}

impl AskOptions {
    /// Its `group_by`, if hosts must be asked for that.
    pub fn asked_group_by(&self) -> Option<&str> {
        self.group_by.as_deref().filter(|it| Label::is_not_one(it))
    }

    /// Whether each host's receipt has a fingerprint for this question.
    pub fn needs_fingerprints(&self) -> bool {
        self.asked_group_by().is_some()
    }
}

/// The matches whose values are too many to list.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OtherGroups {
    /// How many more values there are. Where groups are estimates, there may be more still.
    pub values: usize,
    pub count: u64,
    pub interval: [u64; 2],
}

/// Largest first.
#[derive(Default)]
pub(crate) struct Breakdown {
    pub groups: Vec<Group>,
    pub others: Option<OtherGroups>,
    /// The labels that no counted match has, though a host with no verdict does.
    pub unheard: Vec<Group>,
    pub exact: bool,
    /// `None` for an estimate.
    pub unnamed: Option<u64>,
    pub summary: Option<GroupsSummary>,
    /// How many matches have [`HostValue::too_old`].
    pub too_old: u64,
}

impl Breakdown {
    /// Any group may lack all of the `most_missing` matches, and those whose values are not known.
    /// Before version 6, a list with a gap counted as known.
    pub fn of_grouping(grouping: &Grouping, most_missing: u64, allows_for_gaps: bool) -> Self {
        let counts = grouping.counts();
        let too_old =
            grouping.values.binary_search(&HostValue::too_old()).map_or(0, |at| counts[at]);
        let doubts_unnamed = allows_for_gaps && grouping.may_hide_a_gap();
        let unknown_in = |at: usize| match grouping.values.get(at) {
            Some(it) if it.is_open_list() && !allows_for_gaps => 0,
            Some(it) if !it.is_known() => counts[at],
            None if doubts_unnamed => counts[at],
            _ => 0,
        };
        let unknown: u64 = (0..counts.len()).map(unknown_in).sum();
        let matches = grouping.of_matches.len() as u64;
        let interval = |count, may_gain: u64| [count, matches.min(count + may_gain) + most_missing];
        let largest = Paging { limit: Some(MAX_GROUPS), ..Paging::default() };
        let largest = largest.page(counts.iter().copied().zip(0..)).keys;
        let count = matches - largest.iter().map(|it| it.0).sum::<u64>();
        let values = counts.len() - largest.len();
        let group = |(count, at)| {
            let interval = interval(count, unknown - unknown_in(at as usize));
            Group { shown: grouping.shown(at), count, interval }
        };
        let others = OtherGroups { values, count, interval: interval(count, unknown) };
        Self {
            groups: largest.into_iter().map(group).collect(),
            others: (values > 0).then_some(others),
            unheard: Vec::new(),
            exact: grouping.values.iter().all(HostValue::is_known),
            unnamed: Some(grouping.unnamed.into()),
            summary: GroupsSummary::new(&grouping.values, &counts),
            too_old,
        }
    }

    /// Divides `count` among the group values, in proportion to their witnesses. `most_missed`
    /// bounds the matches that a group of a given size may lack.
    pub fn of_witnesses(
        values: impl Iterator<Item = GroupValue>,
        draw: Draw,
        count: u64,
        most_missed: impl Fn(u64) -> u64,
    ) -> Self {
        let (mut seen, mut are_distinct) = (BTreeMap::new(), true);
        for value in values {
            let shown = value.shown();
            are_distinct &= value.is_distinct();
            let key = (shown.failed, shown.cut, shown.value.to_string(), shown.digest.clone());
            seen.entry(key).or_insert((shown, 0)).1 += 1;
        }
        let failed = seen.values().find(|(it, _)| it.failed).map(|&(_, hosts)| hosts);
        let most_failed = failed.map_or(0, |hosts| draw.interval(hosts)[1]);
        let with_failed = |[low, high]: [u64; 2]| [low, draw.matches.min(high + most_failed)];
        let mut seen: Vec<(Shown, u64)> = seen.into_values().collect();
        seen.sort_by_key(|&(_, hosts)| Reverse(hosts));
        let rest = seen.split_off(seen.len().min(MAX_GROUPS));

        let witnessed = draw.drawn - draw.withheld;
        let estimate = |seen: u64, [low, high]: [u64; 2]| {
            let count = (seen * count + witnessed / 2) / witnessed;
            (count, [low.min(count), count.max(high + most_missed(high))])
        };
        let groups: Vec<_> = (seen.into_iter())
            .map(|(shown, seen)| {
                let own = draw.interval(seen);
                let range = if shown.failed { own } else { with_failed(own) };
                let (count, interval) = estimate(seen, range);
                Group { shown, count, interval }
            })
            .collect();
        let others = (!rest.is_empty()).then(|| {
            // The listed groups were picked for looking large, so the rest look smaller than they are.
            let seen = rest.iter().map(|(_, hosts)| hosts).sum();
            let listed: u64 = groups.iter().map(|group| group.interval[0]).sum();
            let range = [draw.interval(seen)[0], draw.matches.saturating_sub(listed)];
            let (count, interval) = estimate(seen, with_failed(range));
            OtherGroups { values: rest.len(), count, interval }
        });
        Self { groups, others, exact: are_distinct && draw.matches == witnessed, ..Self::default() }
    }

    /// Exact groups, if `group_by` is a label that the registry has for every host. A group's
    /// interval allows for at most `most_missing` of the hosts whose verdict is `unknown`.
    pub fn of_label(
        group_by: &str,
        registry: &Registry,
        matches: impl Iterator<Item = AgentId>,
        unknown: impl Iterator<Item = AgentId>,
        most_missing: u64,
    ) -> Option<Self> {
        let label = Label::named(group_by)?;
        let mut labels = BTreeMap::<_, (u64, u64)>::new();
        matches.for_each(|it| labels.entry(label.of(registry, it)).or_default().0 += 1);
        unknown.for_each(|it| labels.entry(label.of(registry, it)).or_default().1 += 1);
        let (mut groups, mut unheard): (Vec<_>, Vec<_>) = (labels.into_iter())
            .map(|(label, (count, unknown))| {
                let interval = [count, count + unknown.min(most_missing)];
                Group { shown: serde_json::Value::from(label).into(), count, interval }
            })
            .filter(|group| group.interval[1] > 0)
            .partition(|group| group.count > 0);
        groups.sort_by_key(|group| Reverse(group.count));
        unheard.sort_by_key(|group| Reverse(group.interval[1]));
        unheard.truncate(MAX_GROUPS);
        Some(Self { groups, unheard, exact: true, unnamed: Some(0), ..Self::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::evidence::Version;

    #[test]
    fn a_list_with_a_gap_may_be_that_of_another_group() {
        let values = [HostValue::from_json(r#"["a","b"]"#), HostValue::from_open_list(r#"["a""#)];
        let values = values.map(Option::unwrap).into();
        let grouping = Grouping { values, unnamed: 0, of_matches: vec![0, 0, 1] };
        let intervals = |allows_for_gaps| {
            let groups = Breakdown::of_grouping(&grouping, 0, allows_for_gaps).groups;
            Vec::from_iter(groups.iter().map(|it| it.interval))
        };
        assert_eq!(intervals(true), [[2, 3], [1, 1]]);
        assert_eq!(intervals(false), [[2, 2], [1, 1]], "as it was when it was saved");
    }

    #[test]
    fn an_unnamed_value_may_be_a_list_with_a_gap() {
        let values = vec![HostValue::from_json(r#"["a","b"]"#).unwrap()];
        let grouping = Grouping { values, unnamed: 1, of_matches: vec![0, 0, 1] };
        let groups = Breakdown::of_grouping(&grouping, 0, true).groups;
        assert_eq!(groups[0].interval, [2, 3], "it is ruled out");
        assert_eq!(Version::for_groups(&grouping, false), Version::V6);

        let grouping = Grouping { values: vec![HostValue::string("[a]")], ..grouping };
        assert_eq!(Breakdown::of_grouping(&grouping, 0, true).groups[0].interval, [2, 2]);
        assert_eq!(Version::for_groups(&grouping, false), Version::V5);
    }
}
