use tallyproof_registry::AgentId;

use crate::{Cutoff, Rank, RankKey};

/// A bottom-k sketch: the lowest-ranked of the hosts that it is given, which are a uniform sample
/// of them. A query has one of its matches, and one of the other hosts that it heard.
///
/// It depends only on the set of agents that it was given, so order, duplicates and retries cannot
/// change it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sketch {
    pub key: RankKey,
    capacity: usize,
    /// In order.
    lowest: Vec<(Rank, AgentId)>,
    cutoff: Cutoff,
}

impl Sketch {
    /// Up to this many matches all testify. Beyond it, the estimate's standard error is 4.4%.
    pub const MATCHES: usize = 512;

    /// The count comes from receipts, so if there are more matches than that, an answer need not
    /// wait for one witness in this many.
    pub const MATCHES_PER_STRAGGLER: usize = 20;

    /// How many of the hosts that do not match, or on which the question failed, testify. They
    /// also keep relays from telling which hosts match.
    pub const NON_MATCHES: usize = 88;

    pub fn new(key: RankKey, capacity: usize) -> Self {
        Self { key, capacity, lowest: Vec::new(), cutoff: Cutoff::ALL }
    }

    pub fn insert(&mut self, agent: AgentId) {
        self.admit(agent);
    }

    /// Inserts a host, and returns its rank if it is new and has got a place.
    pub fn admit(&mut self, agent: AgentId) -> Option<Rank> {
        let rank = Rank::of(&self.key, agent);
        self.cutoff.covers(rank).then_some(())?;
        let at = self.lowest.binary_search(&(rank, agent)).err()?;
        self.lowest.insert(at, (rank, agent));
        if self.lowest.len() > self.capacity {
            self.lowest.pop();
            self.cutoff = self.lowest.last().map_or(self.cutoff, |&(last, _)| last.into());
        }
        (at < self.capacity).then_some(rank)
    }

    /// How many more hosts of lower rank a host of this rank would outlast. `None` if it has no place.
    pub fn room_above(&self, rank: Rank) -> Option<usize> {
        self.capacity.checked_sub(1 + self.lowest.partition_point(|it| it.0 < rank))
    }

    /// Every host that was inserted, up to this rank, is in the sketch.
    pub fn cutoff(&self) -> Cutoff {
        self.cutoff
    }

    /// In order of rank.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = AgentId> {
        self.lowest.iter().map(|&(_, agent)| agent)
    }
}
