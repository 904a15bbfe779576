use std::collections::BTreeSet;

use tallyproof_registry::AgentId;

use crate::{Cutoff, Rank, RankKey};

/// A bottom-k sketch: the lowest-ranked matches of one query, which are a uniform sample of all its
/// matches.
///
/// It depends only on the set of agents that it was given, so order, duplicates and retries cannot
/// change it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sketch {
    pub key: RankKey,
    lowest: BTreeSet<(Rank, AgentId)>,
    cutoff: Cutoff,
}

impl Sketch {
    /// Up to this many matches are all listed. Beyond it, the count's standard error is 4.4%.
    pub const CAPACITY: usize = 512;

    pub fn new(key: RankKey) -> Self {
        Self { key, lowest: BTreeSet::new(), cutoff: Cutoff::ALL }
    }

    pub fn insert(&mut self, agent: AgentId) {
        let rank = Rank::of(&self.key, agent);
        if self.cutoff.covers(rank)
            && self.lowest.insert((rank, agent))
            && self.lowest.len() > Self::CAPACITY
        {
            self.lowest.pop_last();
            self.cutoff = self.lowest.last().map_or(self.cutoff, |&(last, _)| last.into());
        }
    }

    /// Every match up to this rank is in the sketch.
    pub fn cutoff(&self) -> Cutoff {
        self.cutoff
    }

    /// In order of rank.
    pub fn iter(&self) -> impl Iterator<Item = AgentId> {
        self.lowest.iter().map(|&(_, agent)| agent)
    }
}
