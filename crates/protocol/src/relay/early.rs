//! Witnesses that arrive ahead of their query.
//!
//! An agent testifies when the first of its relays asks. Were the others to drop what they cannot
//! yet place, a hostile relay could make itself the only path just by being quick.

use std::collections::{BTreeMap, VecDeque};

use tallyproof_registry::AgentId;
use tallyproof_sketch::{QueryId, Witness};

use crate::{QUERY_LIFETIME, Time};

/// Each agent has room of its own, so that a hostile one cannot push out the others.
const MAX_PER_AGENT: usize = 16;

#[derive(Default)]
pub struct Early(BTreeMap<AgentId, VecDeque<(Time, QueryId, Witness)>>);

impl Early {
    /// Only for a witness that its own agent is known to have sent.
    pub fn hold(&mut self, now: Time, query: QueryId, witness: Witness) {
        let held = self.0.entry(witness.agent).or_default();
        if held.iter().all(|&(_, id, _)| id != query) {
            if held.len() == MAX_PER_AGENT {
                held.pop_front();
            }
            held.push_back((now, query, witness));
        }
    }

    /// Hands over those for `query`, and forgets those whose query never came.
    pub fn take(&mut self, now: Time, query: QueryId) -> Vec<Witness> {
        let mut taken = Vec::new();
        self.0.retain(|_, held| {
            taken.extend(held.iter().filter(|&&(_, id, _)| id == query).map(|&(.., it)| it));
            held.retain(|&(at, id, _)| id != query && now - at < QUERY_LIFETIME);
            !held.is_empty()
        });
        taken
    }
}
