//! The matches, broken down by the value of an expression.

mod hashes;
mod interval;
mod value;

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry};
use utoipa::ToSchema;

pub(crate) use self::interval::Draw;
pub use self::value::GroupValue;
use self::value::Shown;

/// The most values that an answer lists from its witnesses.
pub const MAX_GROUPS: usize = 100;

/// The matches on which `group_by` has one value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Group {
    /// Any JSON value.
    #[serde(deserialize_with = "value::read")]
    pub value: serde_json::Value,
    /// An estimate, unless the answer has `groups_exact`.
    pub count: u64,
    /// Holds the true count at least 95% of the time.
    pub interval: [u64; 2],
    /// The value's JSON is longer than 64 bytes. `value` is how it starts, as a string. With no
    /// `digest`, the group has every value that starts so. A value with a key that starts with
    /// `$serde_json::private::` is given in the same way, whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cut: bool,
    /// Tells a value that was cut from others with the same start: how the SHA-256 of its JSON begins.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<String>,
    /// `group_by` failed on these hosts, so `value` is null. Every other group's interval allows for them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub failed: bool,
}

/// The matches whose values are too many to list.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OtherGroups {
    /// How many more values were seen. A sample misses rare ones, so there may be more still.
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
}

impl Breakdown {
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
            .map(|(Shown { value, cut, digest, failed }, seen)| {
                let own = draw.interval(seen);
                let (count, interval) = estimate(seen, if failed { own } else { with_failed(own) });
                Group { value, count, interval, cut, digest, failed }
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
        Self {
            groups,
            others,
            unheard: Vec::new(),
            exact: are_distinct && draw.matches == witnessed,
        }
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
        let label: fn(&Registry, AgentId) -> &str = match group_by {
            "store" => |it, agent| &it.stores[it.agents[agent.index()].store.index()].name,
            "region" => |it, agent| &it.agents[agent.index()].region,
            _ => return None,
        };
        let mut labels = BTreeMap::<_, (u64, u64)>::new();
        matches.for_each(|it| labels.entry(label(registry, it)).or_default().0 += 1);
        unknown.for_each(|it| labels.entry(label(registry, it)).or_default().1 += 1);
        let (mut groups, mut unheard): (Vec<_>, Vec<_>) = (labels.into_iter())
            .map(|(label, (count, unknown))| {
                let interval = [count, count + unknown.min(most_missing)];
                Group {
                    value: label.into(),
                    count,
                    interval,
                    cut: false,
                    digest: None,
                    failed: false,
                }
            })
            .filter(|group| group.interval[1] > 0)
            .partition(|group| group.count > 0);
        groups.sort_by_key(|group| Reverse(group.count));
        unheard.sort_by_key(|group| Reverse(group.interval[1]));
        unheard.truncate(MAX_GROUPS);
        Some(Self { groups, others: None, unheard, exact: true })
    }
}
