//! The hosts of each group, for reading a saved answer.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry};
use utoipa::ToSchema;

use super::Grouping;
use crate::values::{HOSTS_PER_VALUE, Page, Paging, Shown, ValueCount};

pub struct GroupedHosts {
    /// In order of ID.
    pub matches: Vec<AgentId>,
    pub grouping: Grouping,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupPage {
    pub groups: Vec<ValueCount>,
    /// How many groups there are on all the pages, the unnamed among them.
    pub total: usize,
    pub next: Option<usize>,
}

impl GroupedHosts {
    /// Each match with its group.
    pub fn iter(&self) -> impl Iterator<Item = (AgentId, u32)> {
        self.matches.iter().copied().zip(self.grouping.of_matches.iter().copied())
    }

    /// `None` unless the host is a match.
    pub fn value_of(&self, agent: AgentId) -> Option<Shown> {
        let at = self.matches.binary_search(&agent).ok()?;
        Some(self.grouping.shown(self.grouping.of_matches[at]))
    }

    /// `registry` must have all the matches.
    pub fn page(&self, paging: Paging, registry: &Registry) -> GroupPage {
        let Page { keys, total, next } = paging.page(self.grouping.counts().into_iter().zip(0..));
        let mut first: HashMap<u32, _> = keys.iter().map(|it| (it.1, BTreeSet::new())).collect();
        for (agent, group) in self.iter() {
            let Some(names) = first.get_mut(&group) else { continue };
            names.insert(&registry.agents[agent.index()].host);
            if names.len() > HOSTS_PER_VALUE {
                names.pop_last();
            }
        }
        let row = |(count, group)| {
            let hosts = first[&group].iter().copied().cloned().collect();
            ValueCount { shown: self.grouping.shown(group), count, hosts }
        };
        GroupPage { groups: keys.into_iter().map(row).collect(), total, next }
    }
}
