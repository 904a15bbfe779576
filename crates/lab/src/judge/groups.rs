//! Checks every match's group against what its host really has.

use std::{collections::HashMap, fmt};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, Evidence, Status};

use super::Case;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct GroupTally {
    /// Groups of which every host was checked.
    pub counted: u64,
    /// Those of them that lack their text, and have an honest host.
    pub unnamed: u64,
}

impl Case<'_> {
    /// `values_of` gives each value that a host had while the question was out.
    pub fn judge_groups(
        &self,
        (answer, evidence): (&Answer, &Evidence),
        values_of: impl Fn(AgentId) -> Vec<Value>,
    ) -> Result<GroupTally> {
        let grouped = evidence.statement.grouped(self.registry)?.context("it saved no groups")?;
        let (counts, mut unnamed) = (grouped.grouping.counts(), HashMap::new());
        let shown = Vec::from_iter((0..counts.len() as u32).map(|it| grouped.grouping.shown(it)));
        let mut group_of = HashMap::new();
        for (host, group) in grouped.iter().filter(|it| !(self.is_stolen)(it.0)) {
            let (values, given, name) = (values_of(host), &shown[group as usize], self.name(host));
            let is_right = given.unnamed || values.iter().any(|it| *given == it.clone().into());
            ensure!(is_right, "it gives {name} the value {}, and not {}", given.label(), values[0]);
            let Ok([value]) = <[Value; 1]>::try_from(values) else { continue };
            let is_mixed = given.unnamed && *unnamed.entry(group).or_insert(value.clone()) != value;
            ensure!(!is_mixed, "it puts {name} into a group of another value");
            let is_split = *group_of.entry(value).or_insert(group) != group;
            ensure!(!is_split, "it has two groups for the value of {name}");
        }

        let (listed, mut largest) = (answer.groups.as_deref().unwrap_or_default(), counts.clone());
        largest.sort_unstable_by(|a, b| b.cmp(a));
        for (it, count) in listed.iter().zip(largest) {
            let is_saved = shown.iter().zip(&counts).any(|saved| saved == (&it.shown, &count));
            ensure!(it.count == count && is_saved, "it counts {} in {}", it.count, it.label());
        }
        check_list(answer)?;
        Ok(GroupTally { counted: counts.len() as u64, unnamed: unnamed.len() as u64 })
    }

    /// An unsaved answer does not say which group each host is in. If it lists all its `matches`, each
    /// named group must still have as many of them as had its value.
    pub fn judge_unsaved_groups(
        answer: &Answer,
        matches: impl Iterator<Item = AgentId>,
        values_of: impl Fn(AgentId) -> Vec<Value>,
    ) -> Result<()> {
        let values = Vec::from_iter(matches.map(values_of));
        for group in answer.groups.iter().flatten().filter(|it| !it.shown.unnamed) {
            let is_its = |value: &Value| group.shown == value.clone().into();
            let least = values.iter().filter(|it| it.iter().all(is_its)).count() as u64;
            let most = values.iter().filter(|it| it.iter().any(is_its)).count() as u64;
            let (count, label) = (group.count, group.label());
            ensure!((least..=most).contains(&count), "it counts {count} in {label}, not {least}");
        }
        check_list(answer)
    }
}

fn check_list(answer: &Answer) -> Result<()> {
    let listed = answer.groups.as_deref().unwrap_or_default();
    ensure!(listed.is_sorted_by(|a, b| a.count >= b.count), "its groups are out of order");
    let others = answer.other_groups.map(|others| others.count);
    let total: u64 = listed.iter().map(|group| group.count).chain(others).sum();
    ensure!(total == answer.count.unwrap_or(0), "its groups add up to {total}");
    let is_exact = answer.groups_exact == Some(true) || answer.status != Status::Verified;
    ensure!(is_exact, "it is verified, and its groups are not exact");
    Ok(())
}

impl std::iter::Sum for GroupTally {
    fn sum<I: Iterator<Item = Self>>(answers: I) -> Self {
        answers.fold(Self::default(), |all, it| Self {
            counted: all.counted + it.counted,
            unnamed: all.unnamed + it.unnamed,
        })
    }
}

impl fmt::Display for GroupTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { counted: 0, .. } => Ok(()),
            Self { counted, unnamed } => {
                writeln!(f, "groups   {counted} right host by host, {unnamed} of them unnamed")
            }
        }
    }
}
