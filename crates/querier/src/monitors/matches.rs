//! The hosts that a monitor takes to match: each one that has, until it says no or is revoked.
//!
//! The set is saved in the same change as the check, so no restart or failover forgets a host.

use tallyproof_api::monitor::Check;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{AgentSet, Evidence, Sample, Verdict};

use crate::fleet::registry::Fleet;
use crate::refusal::Refusal;

/// The most unconfirmed matches that a monitor names.
const MAX_NAMED: usize = 100;
const EXAMPLES: usize = 10;

#[derive(Default)]
pub struct Matches {
    /// Those that match now, and the unconfirmed ones.
    pub all: AgentSet,
    /// How many matched before, and have now said neither yes nor no.
    pub unconfirmed: u64,
    pub unconfirmed_hosts: Vec<String>,
    /// What is left of the state's `unknown`, and a sentence about it.
    pub unknown: Option<AgentSet>,
    pub warning: Option<String>,
    /// Why an outbreak could pass unseen, even if the answer is verified.
    blind_spot: Option<String>,
    /// On how many hosts the question failed, if those are too many to be judged by the rest.
    often_failed: u64,
}

impl Matches {
    pub fn after(
        before: &AgentSet,
        unknown: Option<&AgentSet>,
        evidence: &[u8],
        fleet: &Fleet,
    ) -> Result<Self, Refusal> {
        let registry = fleet.registry();
        let unreadable = |_| Refusal::unavailable("cannot read the evidence: upgrade this querier");
        let statement = Evidence::from_json(evidence).map_err(unreadable)?.statement;
        let has_no_verdict =
            |agent| matches!(statement.hosts.verdict(agent), None | Some(Verdict::Error));
        let entry = |agent: AgentId| registry.agents.get(agent.index());
        // A new leader may still sweep with a registry from before the host was enrolled.
        let is_too_new =
            |agent| entry(agent).is_none_or(|it| it.since > statement.registry_version);
        // A host that is moved, renamed or reimaged gets a new ID.
        let present = |agent| {
            let left = entry(agent)
                .filter(|it| it.until.is_some_and(|it| it <= statement.registry_version));
            left.and_then(|_| fleet.successor(&registry, agent)).unwrap_or(agent)
        };
        let not_heard = |hosts: &AgentSet| {
            let hosts = hosts.iter().map(present);
            Vec::from_iter(hosts.filter(|&it| has_no_verdict(it) || is_too_new(it)))
        };
        let names = |hosts: &[AgentId], limit| {
            Vec::from_iter(hosts.iter().filter_map(|&it| Some(entry(it)?.host.clone())).take(limit))
        };
        let (unconfirmed, unknown) = (not_heard(before), unknown.map(not_heard));
        let unknown = unknown.filter(|hosts| !hosts.is_empty());
        let sample = statement.sample();
        Ok(Self {
            blind_spot: blind_spot(&sample),
            often_failed: sample.often_failed().map_or(0, |(failed, _)| failed.into()),
            unconfirmed: unconfirmed.len() as u64,
            unconfirmed_hosts: names(&unconfirmed, MAX_NAMED),
            all: statement.hosts.matched.iter().chain(unconfirmed).collect(),
            warning: unknown.as_ref().map(|hosts| {
                format!(
                    "Hosts that have not answered since the upgrade may have matched before it. \
                     They count against recovery until they answer, expire or are revoked. There \
                     are {}, such as {}.",
                    hosts.len(),
                    names(hosts, EXAMPLES).join(", ")
                )
            }),
            unknown: unknown.map(AgentSet::from_iter),
        })
    }

    /// Adds what the answer alone does not show.
    pub fn complete(&self, check: Check) -> Check {
        let unknown = self.unconfirmed + self.unknown.as_ref().map_or(0, AgentSet::len);
        let at_most = check.count.map(|count| count + unknown.max(self.often_failed));
        let reason = check.reason.or_else(|| self.blind_spot.clone());
        Check { reason, at_most: check.at_most.max(at_most), ..check }
    }
}

fn blind_spot(sample: &Sample) -> Option<String> {
    if let Some((failed, heard)) = sample.often_failed() {
        return Some(format!(
            "the question failed on {failed} of {heard} hosts, so a match there would go unseen: \
             guard any fact that some hosts lack"
        ));
    }
    let reason = "no enrolled host could match: check the names of its hosts, stores and regions";
    sample.has_empty_scope().then(|| reason.into())
}
