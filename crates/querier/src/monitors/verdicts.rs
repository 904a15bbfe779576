//! What one answer's evidence says of each host, in terms of the newest registry.

use std::sync::Arc;

use tallyproof_registry::{AgentEntry, AgentId, Registry};
use tallyproof_sketch::{Statement, Verdict};

use crate::asking::sweeper::Counted;
use crate::refusal::Refusal;

/// The most hosts that a monitor names in one list.
pub const MAX_NAMED: usize = 100;

pub struct Verdicts {
    pub statement: Statement,
    pub registry: Arc<Registry>,
}

impl Verdicts {
    pub fn read(counted: &Counted, registry: Arc<Registry>) -> Result<Self, Refusal> {
        let unreadable = || Refusal::unavailable("cannot read the evidence: upgrade this querier");
        let statement = counted.statement().ok_or_else(unreadable)?;
        if statement.registry_version > registry.version {
            return Err(Refusal::unavailable("this querier's registry is older than the answer's"));
        }
        Ok(Self { statement, registry })
    }

    /// `None` if the host was not heard. One that had left the registry counts as a no.
    pub fn of(&self, agent: AgentId) -> Option<Verdict> {
        // A new sweeper may still sweep with a registry from before the host was enrolled.
        self.entry(agent).filter(|it| it.since <= self.statement.registry_version)?;
        self.statement.hosts.verdict(agent)
    }

    /// Whether the host had left the registry by the time of the answer.
    pub fn has_left(&self, agent: AgentId) -> bool {
        let until = self.entry(agent).and_then(|it| it.until);
        until.is_some_and(|it| it <= self.statement.registry_version)
    }

    /// The names of the first [`MAX_NAMED`].
    pub fn names(&self, agents: &[AgentId]) -> Vec<String> {
        let names = agents.iter().filter_map(|&it| Some(self.entry(it)?.host.clone()));
        names.take(MAX_NAMED).collect()
    }

    fn entry(&self, agent: AgentId) -> Option<&AgentEntry> {
        self.registry.agents.get(agent.index())
    }
}
