//! The hosts that a monitor takes to match: each one that has, until it says no or is excused.
//!
//! Revoking a host does not cure it, and only stops it from saying so.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{AgentSet, Verdict};

use super::verdicts::Verdicts;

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

/// A host that is moved, renamed or reimaged gets a new ID.
pub fn present(agent: AgentId, verdicts: &Verdicts, fleet: &Fleet) -> AgentId {
    match verdicts.has_left(agent) {
        true => fleet.successor(&verdicts.registry, agent).unwrap_or(agent),
        false => agent,
    }
}

impl Matches {
    /// `set_aside` are those that the last check ruled out.
    pub fn after([counted, set_aside]: [AgentSet; 2], verdicts: &Verdicts, fleet: &Fleet) -> Self {
        let present = |agent| present(agent, verdicts, fleet);
        let counted = AgentSet::from_iter(counted.iter().map(present));
        let before = AgentSet::from_iter(set_aside.iter().map(present).chain(counted.iter()));
        // No sweep waits for a host that is ruled out, and its no may come from its labels alone.
        let (mut rules_out, matched) = (verdicts.ruling_out(), &verdicts.statement.hosts.matched);
        let others = before.iter().filter(|&it| !matched.contains(it));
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

/// When each unconfirmed host last matched. One that goes on matching has no entry, since its time is
/// that of the last answer. So the row is written only when the unconfirmed hosts change.
///
/// A time is `None` if the host last matched under a release that kept no times.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub struct LastMatched(BTreeMap<AgentId, Option<Timestamp>>);

/// Each time, with its hosts in order. Each is given by its distance from the one before, which takes
/// about two bytes when a whole store goes silent.
type Saved = Vec<(Option<Timestamp>, Vec<u32>)>;

impl LastMatched {
    /// Keeps just the `unconfirmed`. Those that had no entry matched in the answer `before`.
    /// `present` gives the ID that a host has now.
    pub fn after(
        self,
        unconfirmed: impl Iterator<Item = AgentId>,
        before: Option<Timestamp>,
        present: impl Fn(AgentId) -> AgentId,
    ) -> Self {
        let known = Self(self.0.into_iter().map(|(agent, at)| (present(agent), at)).collect());
        Self(unconfirmed.map(|it| (it, known.get(it).unwrap_or(before))).collect())
    }

    /// `None` if the host has no entry.
    pub fn get(&self, agent: AgentId) -> Option<Option<Timestamp>> {
        self.0.get(&agent).copied()
    }

    pub fn note(&mut self, hosts: impl Iterator<Item = AgentId>, at: Option<Timestamp>) {
        self.0.extend(hosts.map(|it| (it, at)));
    }
}

impl From<LastMatched> for Saved {
    fn from(times: LastMatched) -> Self {
        let mut by_time = BTreeMap::<_, (u32, Vec<_>)>::new();
        for (AgentId(agent), at) in times.0 {
            let (last, steps) = by_time.entry(at).or_default();
            steps.push(agent - std::mem::replace(last, agent));
        }
        by_time.into_iter().map(|(at, (_, steps))| (at, steps)).collect()
    }
}

impl From<Saved> for LastMatched {
    fn from(saved: Saved) -> Self {
        let mut times = Self::default();
        for (at, steps) in saved {
            let hosts = steps.into_iter().scan(0_u32, |agent, step| {
                *agent = agent.checked_add(step)?;
                Some(AgentId(*agent))
            });
            times.note(hosts, at);
        }
        times
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_tables as tables;

    use super::*;

    fn at(second: i64) -> Option<Timestamp> {
        Timestamp::from_second(second).ok()
    }

    fn ids<const N: usize>(hosts: [u32; N]) -> impl Iterator<Item = AgentId> {
        hosts.into_iter().map(AgentId)
    }

    #[test]
    fn a_silent_host_keeps_its_time_through_later_checks_a_move_and_being_saved() {
        let moved = |it| if it == AgentId(5) { AgentId(70) } else { it };
        let times = LastMatched::default().after(ids([9]), None, |it| it);
        let times = times.after(ids([2, 5, 6, 9]), at(10), |it| it);
        let times = times.after(ids([0, 2, 9, 70]), at(20), moved);
        let times: LastMatched = serde_json::from_slice(&tables::encode(&times)).unwrap();
        assert_eq!(
            Vec::from_iter(ids([0, 2, 6, 9, 70]).map(|it| times.get(it))),
            [Some(at(20)), Some(at(10)), None, Some(None), Some(at(10))]
        );
    }
}
