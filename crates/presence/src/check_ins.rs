//! Every host's latest check-ins, merged from the batches that the queriers save.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyproof_registry::AgentId;

/// Postcard numbers the variants by position, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// From an address that is not a store's, or from an agent that is too old to be asked.
    Outside,
    /// Because the agent had no link or lacked keys, which relays can arrange.
    Extra,
    /// By the agent's own timer, on which relays have no influence.
    Routine,
}

/// The check-ins that one querier took in a few seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// When the first of them came.
    pub at_s: u32,
    pub agents: BTreeMap<AgentId, Kind>,
}

/// Batches may be merged in any order, and more than once.
#[derive(Default)]
pub struct CheckIns(Vec<Latest>);

/// A time of 0 means never.
#[derive(Clone, Copy, Default)]
pub(crate) struct Latest {
    pub at_s: u32,
    pub is_outside: bool,
    /// The last two routine check-ins, the later first.
    pub routine_s: [u32; 2],
}

impl Batch {
    pub fn add(&mut self, now_s: u32, agent: AgentId, kind: Kind) {
        if self.agents.is_empty() {
            self.at_s = now_s;
        }
        let known = self.agents.entry(agent).or_insert(kind);
        *known = kind.max(*known);
    }
}

impl CheckIns {
    /// A batch from a querier whose clock is ahead counts as taken at `now_s`.
    pub fn merge(&mut self, now_s: u32, batch: &Batch) {
        let at_s = batch.at_s.min(now_s);
        let needed = batch.agents.last_key_value().map_or(0, |(last, _)| last.index() + 1);
        self.0.resize(needed.max(self.0.len()), Latest::default());
        for (agent, &kind) in &batch.agents {
            let (latest, is_outside) = (&mut self.0[agent.index()], kind == Kind::Outside);
            if (at_s, !is_outside) > (latest.at_s, !latest.is_outside) {
                (latest.at_s, latest.is_outside) = (at_s, is_outside);
            }
            let [last, before] = latest.routine_s;
            if kind == Kind::Routine && at_s != last {
                latest.routine_s = [last.max(at_s), before.max(last.min(at_s))];
            }
        }
    }

    /// Follows a clock that has been set back. Otherwise a dead host would seem to have checked in
    /// since it died, and a running one's later check-ins would not count.
    pub fn turn_back(&mut self, now_s: u32, by_s: u32) {
        for Latest { at_s, routine_s, .. } in &mut self.0 {
            let future = [at_s].into_iter().chain(routine_s).filter(|it| **it > now_s);
            future.for_each(|it| *it = it.saturating_sub(by_s));
        }
    }

    /// When the host last checked in.
    pub fn last_s(&self, agent: AgentId) -> Option<u32> {
        Some(self.latest(agent).at_s).filter(|&at_s| at_s > 0)
    }

    pub(crate) fn latest(&self, agent: AgentId) -> Latest {
        self.0.get(agent.index()).copied().unwrap_or_default()
    }
}
