use std::collections::BTreeMap;

use tallyproof_registry::AgentId;

use crate::{Checked, Cutoff, QueryId, Rank, Witness};

/// The lowest-ranked witnesses of one query, one for each agent.
///
/// What it holds depends only on the set of witnesses that it was given, so order, duplicates and
/// retries cannot change it. Of two witnesses from one agent, it keeps the lesser in byte order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sketch {
    query: QueryId,
    capacity: usize,
    witnesses: BTreeMap<(Rank, AgentId), Checked>,
}

impl Sketch {
    pub fn new(query: QueryId, capacity: usize) -> Self {
        Self { query, capacity, witnesses: BTreeMap::new() }
    }

    /// Whether inserting `witness` would change anything. If not, it need not be verified.
    pub fn wants(&self, witness: &Witness) -> bool {
        let place = self.place(witness.agent);
        match self.witnesses.get(&place) {
            Some(held) => witness < held,
            None => self.cutoff().covers(place.0),
        }
    }

    /// Returns whether the witness won a place.
    pub fn insert(&mut self, witness: Checked) -> bool {
        if !self.wants(&witness) {
            return false;
        }
        self.witnesses.insert(self.place(witness.agent), witness);
        if self.witnesses.len() > self.capacity {
            self.witnesses.pop_last();
        }
        true
    }

    pub fn merge(&mut self, other: &Self) {
        for (_, witness) in other.iter() {
            self.insert(*witness);
        }
    }

    pub fn get(&self, agent: AgentId) -> Option<&Checked> {
        self.witnesses.get(&self.place(agent))
    }

    /// Under this, no witness has been turned away.
    pub fn cutoff(&self) -> Cutoff {
        match self.witnesses.last_key_value() {
            Some(((last, _), _)) if self.witnesses.len() >= self.capacity => (*last).into(),
            _ => Cutoff::ALL,
        }
    }

    /// In order of rank.
    pub fn iter(&self) -> impl Iterator<Item = (Rank, &Checked)> {
        self.witnesses.iter().map(|((rank, _), witness)| (*rank, witness))
    }

    fn place(&self, agent: AgentId) -> (Rank, AgentId) {
        (Rank::of(&self.query, agent), agent)
    }
}
