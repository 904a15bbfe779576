//! What doubts about hosts do to an answer.

use std::sync::Arc;

use tallyproof_protocol::Collected;
use tallyproof_registry::{AgentId, Registry};

const NAMED_IN_A_WARNING: usize = 5;

/// The hosts that have clones, or may have, just now.
pub struct Doubts {
    pub(super) reported: Vec<AgentId>,
    /// Those with a newcomer that was waiting all through the question.
    pub(super) newcomers: Vec<AgentId>,
    pub(super) older_disks: Vec<AgentId>,
    pub(super) registry: Arc<Registry>,
}

impl Doubts {
    pub fn hosts(&self) -> impl Iterator<Item = AgentId> {
        self.reported.iter().chain(&self.newcomers).chain(&self.older_disks).copied()
    }

    /// Keeps these hosts from passing for clean in an answer, and returns a warning if the question is
    /// about any. That includes a host that this very query heard while its newcomer was waiting.
    pub fn apply(self, collected: &mut Collected) -> Option<String> {
        let Self { reported, mut newcomers, older_disks, registry } = self;
        newcomers.retain(|&agent| collected.has_heard_with_leave(agent));
        let cloned = collected.distrust(newcomers.into_iter().chain(reported).collect());
        let cloned = names(&cloned, &registry).map(|names| {
            format!("There are clones of {names}. A clone is not asked, and may match.")
        });
        let older = names(&collected.take_no_denial_from(&older_disks), &registry).map(|names| {
            format!(
                "A disk that is older than its host's last answer is running as {names}. It may be \
                 a copy, so its no counts as a failure."
            )
        });
        let said = Vec::from_iter(cloned.into_iter().chain(older)).join(" ");
        (!said.is_empty())
            .then(|| said + " `tallyproof host clones` says where they are, and what to do.")
    }
}

fn names(agents: &[AgentId], registry: &Registry) -> Option<String> {
    let name = |agent: &AgentId| &*registry.agents[agent.index()].host;
    let mut names = Vec::from_iter(agents.iter().take(NAMED_IN_A_WARNING).map(name)).join(", ");
    if agents.len() > NAMED_IN_A_WARNING {
        names += &format!(" and {} more", agents.len() - NAMED_IN_A_WARNING);
    }
    (!agents.is_empty()).then_some(names)
}
