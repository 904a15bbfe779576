//! What one answer's evidence says of each host, in terms of the newest registry.

use std::collections::HashMap;
use std::sync::Arc;

use tallyproof_ledger::Ledger;
use tallyproof_published::lists;
use tallyproof_question::{KnownLists, Prospect, Question};
use tallyproof_registry::{AgentEntry, AgentId, Registry};
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{AgentSet, Evidence, Statement, Verdict};

/// The most hosts that a monitor names in one list.
pub const MAX_NAMED: usize = 100;

/// For ruling hosts out by their labels, in one check. The rest are awaited until a later one.
const SCOPE_STEPS: usize = 200_000_000;

pub struct Verdicts {
    pub statement: Statement,
    pub registry: Arc<Registry>,
    pub lists: KnownLists,
    /// The hosts whose no cannot be believed, since another run of their agent may match.
    pub doubted: AgentSet,
}

impl Verdicts {
    pub fn read(
        ledger: &Ledger,
        evidence: &[u8],
        registry: Arc<Registry>,
        doubted: AgentSet,
    ) -> Result<Self, Refusal> {
        let unreadable = |_| Refusal::unavailable("cannot read the evidence: upgrade this querier");
        let statement = Evidence::from_json(evidence).map_err(unreadable)?.statement;
        if statement.registry_version > registry.version {
            return Err(Refusal::unavailable("this querier's registry is older than the answer's"));
        }
        let lists = lists::for_scope(ledger, &statement.expression, &statement.lists)
            .ok_or_else(|| Refusal::unavailable("a list was replaced during the check"))?;
        Ok(Self { statement, registry, lists, doubted })
    }

    /// `None` if the host was not heard, as when it had left the registry. A no that cannot be believed
    /// counts as a failure.
    pub fn of(&self, agent: AgentId) -> Option<Verdict> {
        // A new leader may still sweep with a registry from before the host was enrolled.
        self.entry(agent)
            .filter(|it| it.since <= self.statement.registry_version && !self.has_left(agent))?;
        Some(match self.statement.hosts.verdict(agent)? {
            Verdict::NoMatch if self.doubted.contains(agent) => Verdict::Error,
            verdict => verdict,
        })
    }

    /// Whether the host had left the registry by the time of the answer.
    pub fn has_left(&self, agent: AgentId) -> bool {
        let until = self.entry(agent).and_then(|it| it.until);
        until.is_some_and(|it| it <= self.statement.registry_version)
    }

    /// Tells whether a host's labels rule out a match. Evidence does not list the hosts in scope.
    pub fn ruling_out(&self) -> impl FnMut(AgentId) -> bool {
        let question = Question::compile(&self.statement.expression).ok();
        let (question, registry) =
            (question.map(|it| it.knowing(self.lists.clone())), &self.registry);
        let (mut steps, mut known) = (SCOPE_STEPS, HashMap::new());
        move |agent| {
            let (Some(question), Some(host)) = (&question, self.entry(agent)) else {
                return false;
            };
            let labels = [&*host.host, &registry.stores[host.store.index()].name, &host.region];
            let mut work_out = || question.prospect(labels, &mut steps) == Prospect::RuledOut;
            match question.reads_label("host") {
                true => work_out(),
                false => *known.entry((host.store.index(), labels[2])).or_insert_with(work_out),
            }
        }
    }

    pub fn names(&self, agents: &[AgentId]) -> Vec<String> {
        names(&self.registry, agents)
    }

    fn entry(&self, agent: AgentId) -> Option<&AgentEntry> {
        self.registry.agents.get(agent.index())
    }
}

/// The names of the first [`MAX_NAMED`].
pub fn names(registry: &Registry, agents: &[AgentId]) -> Vec<String> {
    let names = agents.iter().filter_map(|it| Some(registry.agents.get(it.index())?.host.clone()));
    names.take(MAX_NAMED).collect()
}
