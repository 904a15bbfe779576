//! Whether a host's no may be believed. Every reader of verdicts asks [`Doubts::about`].

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyproof_protocol::Collected;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_sketch::{Doubt, Warning};

const NAMED_IN_A_WARNING: usize = 5;

/// The hosts that have clones, or may have, just now.
pub struct Doubts {
    pub(super) listed: Arc<ListedHosts>,
    /// Those with a newcomer that was waiting all through the question.
    pub(super) newcomers: BTreeSet<AgentId>,
    /// Those with a run that was heard without leave, and has not handed over.
    pub(super) strays: BTreeSet<AgentId>,
    pub(super) registry: Arc<Registry>,
}

#[derive(Default)]
pub struct ListedHosts {
    pub cloned: BTreeSet<AgentId>,
    pub open: BTreeSet<AgentId>,
}

impl Doubts {
    /// Why this host's no cannot be believed. Its yes always can.
    pub fn about(&self, agent: AgentId) -> Option<Doubt> {
        let is_cloned = self.listed.cloned.contains(&agent) || self.newcomers.contains(&agent);
        let is_open = self.listed.open.contains(&agent) || self.strays.contains(&agent);
        is_cloned.then_some(Doubt::Clones).or(is_open.then_some(Doubt::OpenRun))
    }

    /// Every host for which [`Self::about`] has a doubt.
    pub fn hosts(&self) -> impl Iterator<Item = AgentId> {
        [&self.listed.cloned, &self.newcomers, &self.listed.open, &self.strays]
            .into_iter()
            .flatten()
            .copied()
    }

    /// Keeps these hosts from passing for clean in an answer, and warns of those that the question is
    /// about. That includes a host that this very query heard while its newcomer was waiting.
    pub fn apply(mut self, collected: &mut Collected) -> Vec<Warning> {
        const ADVICE: &str = "`tallyproof host clones` says where they are, and what to do.";
        self.newcomers.retain(|&agent| collected.has_heard_with_leave(agent));
        let with =
            |doubt| self.hosts().filter(|&it| self.about(it) == Some(doubt)).collect::<Vec<_>>();
        let cloned = collected.distrust(with(Doubt::Clones).into_iter().collect());
        let cloned = names(&cloned, &self.registry).map(|names| {
            Doubt::Clones.saying(format!(
                "There are clones of {names}. A clone is not asked, and may match. {ADVICE}"
            ))
        });
        let mut open = collected.take_no_denial_from(&with(Doubt::OpenRun));
        let grouped = collected.allow_for_other_values(self.hosts());
        open.extend(grouped.into_iter().filter(|&it| self.about(it) == Some(Doubt::OpenRun)));
        let open = names(&open, &self.registry).map(|names| {
            Doubt::OpenRun.saying(format!(
                "An agent is running as {names} that an earlier run never handed over to. It may be \
                 on a copy of the disk, so its no counts as a failure, and its original may be in any group. {ADVICE}"
            ))
        });
        cloned.into_iter().chain(open).collect()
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
