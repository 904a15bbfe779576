use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use tallyproof_protocol::Time;
use tallyproof_registry::{AgentId, Registry, RelayId, StoreId};
use tallyproof_sketch::Answer;

use super::{Asked, FaultKind, Harmed, Rig};
use crate::{
    damage::flood_mbit_s,
    simulator::{Change, Lots, NodeId, Reply, World},
};

const STEP: Duration = Duration::from_millis(20);

/// For proofs that are on their way up, and agents that have restarted.
const SETTLE: Duration = Duration::from_millis(1500);

/// Longer than a querier remembers who matched.
const TWO_DAYS_MS: u64 = 48 * 3600 * 1000;

const RESTART: Change = Change::Restart { empty_disk: false };

pub struct Simulated<'w, 'p> {
    world: &'w mut World<'p>,
    /// What it takes to heal.
    heal_steps: Vec<(Vec<NodeId>, Change)>,
    harmed: Harmed,
}

impl<'w, 'p> Simulated<'w, 'p> {
    pub fn new(world: &'w mut World<'p>) -> Self {
        Self { world, heal_steps: Vec::new(), harmed: Harmed::default() }
    }
}

impl Rig for Simulated<'_, '_> {
    fn registry(&self) -> Arc<Registry> {
        self.world.plan.registry.clone()
    }

    fn lots(&self) -> &[u32] {
        &self.world.lots
    }

    fn plant(&mut self, hosts: &[AgentId]) -> Result<Lots> {
        Ok(self.world.plant(hosts))
    }

    fn inject(&mut self, fault_kind: FaultKind) -> Result<()> {
        let relays = |ids: Vec<RelayId>| Vec::from_iter(ids.into_iter().map(NodeId::Relay));
        let agents = |ids: Vec<AgentId>| Vec::from_iter(ids.into_iter().map(NodeId::Agent));
        self.harmed.note(&fault_kind);
        let (nodes, change, cure) = match fault_kind {
            FaultKind::Corrupt(mode, ids) => {
                let flood_mbit_s = flood_mbit_s(ids.len(), &self.registry());
                (relays(ids), Change::Corrupt { mode, flood_mbit_s }, Change::EndCorruption)
            }
            FaultKind::CorruptAgents(mode, ids) => {
                (agents(ids), Change::CorruptAgent(mode), Change::EndCorruption)
            }
            FaultKind::Kill(ids) => (relays(ids), Change::Kill, RESTART),
            FaultKind::Unplug(ids) => (agents(ids), Change::Unplug, Change::Resume),
            FaultKind::SwitchOff(ids) => (agents(ids), Change::SwitchOff, RESTART),
        };
        self.world.change(&nodes, change);
        self.heal_steps.push((nodes, cure));
        Ok(())
    }

    fn heal(&mut self) -> Result<()> {
        self.heal_steps.drain(..).for_each(|(nodes, cure)| self.world.change(&nodes, cure));
        self.world.wait(SETTLE);
        self.world.lift_quarantine();
        Ok(())
    }

    fn restart_leader(&mut self) -> Result<()> {
        let leader = [NodeId::Querier(self.world.ledger.leader.context("no querier leads")?)];
        [Change::Kill, RESTART].into_iter().for_each(|change| self.world.change(&leader, change));
        Ok(())
    }

    fn confirm_outage(&mut self, stores: &[StoreId]) -> Result<()> {
        self.world.confirm_outage(stores);
        Ok(())
    }

    fn forget(&mut self) {
        self.world.clock_ahead_ms += TWO_DAYS_MS;
    }

    fn harmed(&self) -> &Harmed {
        &self.harmed
    }

    fn set_tolerance(&mut self, share: f64) -> Result<()> {
        self.world.set_tolerance(share);
        Ok(())
    }

    fn ask(&mut self, questions: &[String], gap: Duration) -> Vec<Asked> {
        let (mut all, mut open) = (vec![Asked::default(); questions.len()], BTreeMap::new());
        let (start, mut waiting) = (self.world.now(), questions.iter().enumerate().peekable());
        while waiting.peek().is_some() || !open.is_empty() {
            let (now, leader) = (self.world.now(), self.world.ledger.leader);
            while let Some((at, text)) = waiting.next_if(|&(at, _)| start + gap * at as u32 <= now)
            {
                let ticket = leader.and_then(|leader| self.world.ask(leader, text));
                open.extend(ticket.map(|ticket| (ticket, (at, now))));
            }
            self.world.wait(STEP);
            for Reply { ticket, at: replied_at, answered, .. } in self.world.replies.drain(..) {
                let (at, asked_at) = open.remove(&ticket).expect("a question has one answer");
                // There is no ledger here to fail.
                let answered = answered.map(|(answer, it)| (Answer { saved: true, ..answer }, it));
                all[at] = Asked { answered, wait: replied_at - asked_at };
            }
        }
        all
    }

    fn unheard_stores(&mut self) -> Result<Vec<String>> {
        let health = self.world.ledger.leader.and_then(|leader| self.world.health(leader));
        Ok(health.context("no querier is up")?.unheard_stores)
    }

    fn wait(&mut self, span: Duration) -> Duration {
        self.world.wait(span);
        self.world.now() - Time::default()
    }
}
