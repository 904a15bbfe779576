mod running;
mod simulated;

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::Result;
use tallyproof_registry::{AgentId, Registry, RelayId, StoreId};
use tallyproof_sketch::{Answer, Evidence};

pub use self::{running::Running, simulated::Simulated};
use crate::{
    hostile::{AgentMode, Mode},
    mesh::Coalition,
    simulator::Lots,
};

/// A fleet to attack, whose hosts each have a `lot`.
pub trait Rig {
    fn registry(&self) -> Arc<Registry>;

    /// By agent ID.
    fn lots(&self) -> &[u32];

    /// Returns a question that these hosts match, and no others.
    fn plant(&mut self, hosts: &[AgentId]) -> Result<Lots>;

    fn inject(&mut self, fault_kind: FaultKind) -> Result<()>;

    /// Ends every harm, and lifts the quarantine.
    fn heal(&mut self) -> Result<()>;

    /// Kills the querier that leads, and starts it again.
    fn restart_leader(&mut self) -> Result<()>;

    /// Does what an operator would for stores that are down.
    fn confirm_outage(&mut self, stores: &[StoreId]) -> Result<()>;

    /// Has the queriers forget the earlier matches, if that can be done.
    fn forget(&mut self) {}

    fn harmed(&self) -> &Harmed;

    fn set_tolerance(&mut self, share: f64) -> Result<()>;

    /// Asks each question `gap` after the last, whether or not that has been answered.
    fn ask(&mut self, questions: &[String], gap: Duration) -> Vec<Asked>;

    fn unheard_stores(&mut self) -> Result<Vec<String>>;

    /// Returns the time afterwards, on the clock that churn follows.
    fn wait(&mut self, span: Duration) -> Duration;
}

pub enum FaultKind {
    Corrupt(Mode, Vec<RelayId>),
    CorruptAgents(AgentMode, Vec<AgentId>),
    Kill(Vec<RelayId>),
    Unplug(Vec<AgentId>),
    SwitchOff(Vec<AgentId>),
}

/// Every node that has ever been so harmed, healed or not.
#[derive(Default)]
pub struct Harmed {
    pub corrupted: Coalition,
    pub switched_off: HashSet<AgentId>,
}

impl Harmed {
    fn note(&mut self, fault_kind: &FaultKind) {
        match fault_kind {
            FaultKind::Corrupt(_, relays) => self.corrupted.extend(relays),
            FaultKind::SwitchOff(hosts) => self.switched_off.extend(hosts),
            FaultKind::CorruptAgents(..) | FaultKind::Kill(_) | FaultKind::Unplug(_) => {}
        }
    }
}

#[derive(Clone, Default)]
pub struct Asked {
    /// `None` if it was refused, or there was no reply.
    pub answered: Option<(Answer, Evidence)>,
    pub wait: Duration,
}
