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
    pub new: Vec<AgentId>,
    /// Those that matched before, and that their labels now rule out. They count again if the wording allows.
    pub ruled_out: Vec<AgentId>,
}

impl Matches {
    /// `set_aside` are those that the last check ruled out.
    pub fn after([counted, set_aside]: [AgentSet; 2], verdicts: &Verdicts, fleet: &Fleet) -> Self {
        // A host that is moved, renamed or reimaged gets a new ID.
        let present = |agent| match verdicts.has_left(agent) {
            true => fleet.successor(&verdicts.registry, agent).unwrap_or(agent),
            false => agent,
        };
        let counted = AgentSet::from_iter(counted.iter().map(present));
        let before = AgentSet::from_iter(set_aside.iter().map(present).chain(counted.iter()));
        // No sweep waits for a host that is ruled out, and its no may come from its labels alone.
        let (mut rules_out, matched) = (verdicts.ruling_out(), &verdicts.statement.hosts.matched);
        let others = before.iter().filter(|&it| !verdicts.has_left(it) && !matched.contains(it));
        let (ruled_out, mut unconfirmed): (Vec<_>, _) = others.partition(|&it| rules_out(it));
        unconfirmed.retain(|&it| {
            matches!(verdicts.of(it), None | Some(Verdict::Error | Verdict::Lacking))
        });
        Self {
            all: matched.iter().chain(unconfirmed.iter().copied()).collect(),
            new: matched.iter().filter(|&it| !counted.contains(it)).collect(),
            unconfirmed,
            ruled_out,
        }
    }
}
