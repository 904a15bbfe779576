//! The hosts that must say no before an alarm ends.
//!
//! Any host that could match may have been caught by the outbreak unseen, so its no counts only once
//! the known matches are down to the threshold. The no's add up over checks, since a large fleet is
//! never heard all at once. Only a host that has been gone since before the alarm is *excused*,
//! unless a person [says so](super::waivers). See journal/monitor-clearing.md.

use tallyproof_registry::AgentId;
use tallyproof_sketch::{AgentSet, HostSets, Verdict};

use super::verdicts::Verdicts;

pub struct Clearing {
    /// The hosts that have said no since the count fell, or whose labels rule out a match.
    pub cleared: AgentSet,
    /// The others, without the known matches and the excused.
    pub awaited: Vec<AgentId>,
    /// How many hosts that could match are not waited for.
    pub excused: u64,
}

impl Clearing {
    /// `has_left` says whether a host is out of the fleet, and cannot have matched when it went.
    pub fn after(
        cleared: &AgentSet,
        [excused, waived]: [&AgentSet; 2],
        matches: &AgentSet,
        (verdicts, has_left): (&Verdicts, impl Fn(AgentId) -> bool),
    ) -> Self {
        let (hosts, registry) = (&verdicts.statement.hosts, &*verdicts.registry);
        let mut rules_out = verdicts.ruling_out();
        let (mut now_cleared, mut awaited, mut now_excused) = (Vec::new(), Vec::new(), 0);
        for agent in (0..registry.agents.len() as u32).map(AgentId) {
            let has_said_no = match verdicts.of(agent) {
                _ if matches.contains(agent) => continue,
                Some(verdict) => verdict == Verdict::NoMatch,
                None => cleared.contains(agent),
            };
            if has_said_no || has_left(agent) || rules_out(agent) {
                now_cleared.push(agent);
            } else if waived.contains(agent) || (excused.contains(agent) && is_gone(hosts, agent)) {
                now_excused += 1;
            } else {
                awaited.push(agent);
            }
        }
        Self { cleared: now_cleared.into_iter().collect(), awaited, excused: now_excused }
    }
}

/// The hosts that are excused from an alarm that begins with this answer.
pub fn excused_from(hosts: &HostSets, heard_since_restore: Option<&AgentSet>) -> AgentSet {
    let gone = hosts.away.iter().chain(hosts.dormant.iter());
    gone.filter(|&host| heard_since_restore.is_none_or(|it| it.contains(host))).collect()
}

/// Those of `excused` that have still shown no sign of life. Being listed as unheard is none, or one
/// answer from a querier that did not know of the away hosts would make all of them awaited for good.
pub fn still_excused(excused: &AgentSet, hosts: &HostSets) -> AgentSet {
    let has_called = |agent| hosts.cut_off.contains(agent) || hosts.switched_off.contains(agent);
    excused.iter().filter(|&it| hosts.verdict(it).is_none() && !has_called(it)).collect()
}

fn is_gone(hosts: &HostSets, agent: AgentId) -> bool {
    hosts.away.contains(agent) || hosts.dormant.contains(agent)
}
