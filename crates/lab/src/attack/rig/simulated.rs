use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use tallyproof_protocol::Time;
use tallyproof_registry::{QuerierId, Registry};
use tallyproof_sketch::Answer;

use super::Rig;
use crate::{
    Fault,
    hostile::DEFAULT_FLOOD_MBIT_S,
    simulator::{Change, Lots, NodeId, Reply, World},
};

const STEP: Duration = Duration::from_millis(20);

/// For proofs that are on their way up.
const SETTLE: Duration = Duration::from_secs(1);

pub struct Simulated<'w, 'p> {
    world: &'w mut World<'p>,
    /// What it takes to heal.
    cures: Vec<(Vec<NodeId>, Change)>,
}

impl<'w, 'p> Simulated<'w, 'p> {
    pub fn new(world: &'w mut World<'p>) -> Self {
        Self { world, cures: Vec::new() }
    }
}

impl Rig for Simulated<'_, '_> {
    fn registry(&self) -> Arc<Registry> {
        self.world.plan.registry.clone()
    }

    fn lot_of(&self, host: &str) -> Option<u32> {
        self.world.lots.get(self.world.plan.agent_named(host)?.index()).copied()
    }

    fn fault(&mut self, fault: Fault) -> Result<()> {
        let (plan, registry) = (self.world.plan, self.registry());
        let (nodes, change, cure): (Vec<_>, _, _) = match fault {
            Fault::Corrupt { mode, relays } => {
                let relays = relays.iter().filter_map(|name| registry.relay_named(name));
                let change = Change::Corrupt { mode, flood_mbit_s: DEFAULT_FLOOD_MBIT_S };
                (relays.map(NodeId::Relay).collect(), change, Change::Repent)
            }
            Fault::CorruptAgents { mode, hosts } => {
                let agents = hosts.iter().filter_map(|host| plan.agent_named(host));
                (agents.map(NodeId::Agent).collect(), Change::CorruptAgent(mode), Change::Repent)
            }
            Fault::Offline { stores } => {
                let agents = (registry.members()).filter(|(_, agent)| {
                    stores.contains(&registry.stores[agent.store.index()].name)
                });
                (agents.map(|(id, _)| NodeId::Agent(id)).collect(), Change::Unplug, Change::Resume)
            }
            Fault::Heal => {
                self.cures.drain(..).for_each(|(nodes, cure)| self.world.change(&nodes, cure));
                self.world.wait(SETTLE);
                self.world.lift_quarantine();
                return Ok(());
            }
            other => bail!("no trial needs {other:?}"),
        };
        self.world.change(&nodes, change);
        self.cures.push((nodes, cure));
        Ok(())
    }

    fn ask_all(&mut self, questions: &[Lots], analysts: usize) -> Vec<Option<Answer>> {
        let (mut answers, mut open) = (vec![None; questions.len()], BTreeMap::new());
        let mut waiting = questions.iter().enumerate();
        loop {
            for (at, question) in waiting.by_ref().take(analysts - open.len()) {
                super::show_progress(at, questions.len());
                let leader = self.world.ledger.leader;
                let id = leader.and_then(|leader| self.world.ask(leader, &question.to_string()));
                open.extend(id.map(|id| (id, at)));
            }
            if open.is_empty() && waiting.len() == 0 {
                return answers;
            }
            self.world.wait(STEP);
            for Reply { ticket, answered, .. } in self.world.replies.drain(..) {
                let at = open.remove(&ticket).expect("a question has one answer");
                // There is no ledger here to fail.
                answers[at] = answered.map(|(answer, _)| Answer { saved: true, ..answer });
            }
        }
    }

    fn unheard_stores(&mut self) -> Result<Vec<String>> {
        Ok(self.world.health(QuerierId(0)).context("the querier is down")?.unheard_stores)
    }

    fn wait(&mut self, span: Duration) -> Duration {
        self.world.wait(span);
        self.world.now() - Time::default()
    }
}
