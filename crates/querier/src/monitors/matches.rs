//! The hosts that a monitor takes to match: each one that has, until it says no or is revoked.

use tallyproof_registry::AgentId;
use tallyproof_sketch::{AgentSet, Verdict};

use super::verdicts::Verdicts;
use crate::fleet::registry::Fleet;

pub struct Matches {
    /// Those that match now, and the unconfirmed ones.
    pub all: AgentSet,
    /// Those that matched before, and have now said neither yes nor no.
    pub unconfirmed: Vec<AgentId>,
    /// Those that match now, and were not taken to before.
    pub new: AgentSet,
}

impl Matches {
    pub fn after(before: &AgentSet, verdicts: &Verdicts, fleet: &Fleet) -> Self {
        // A host that is moved, renamed or reimaged gets a new ID.
        let present = |agent| match verdicts.has_left(agent) {
            true => fleet.successor(&verdicts.registry, agent).unwrap_or(agent),
            false => agent,
        };
        let matched = &verdicts.statement.hosts.matched;
        let missing = AgentSet::from_iter(before.without(matched).iter().map(present));
        let is_open = |&agent: &AgentId| {
            matches!(verdicts.of(agent), None | Some(Verdict::Error | Verdict::Lacking))
        };
        let unconfirmed = Vec::from_iter(missing.iter().filter(is_open));
        Self {
            all: matched.with(&unconfirmed.iter().copied().collect()),
            new: matched.without(before).without(&missing),
            unconfirmed,
        }
    }
}
