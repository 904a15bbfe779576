//! Which run of each host's agent has leave to say no, and when such a run was last heard.

use std::{collections::BTreeSet, sync::Arc};

use tallyproof_registry::AgentId;
use tallyproof_sketch::Statement;

use super::{
    Querier,
    sweep::{Presence, Receipts},
};

#[derive(Default)]
pub struct Runs {
    /// By agent ID. It is 0, or left out, for a host that has given no notice.
    pub with_leave: Arc<Vec<u32>>,
    pub of_backup: Option<Arc<Vec<Option<u32>>>>,
    /// By agent ID, when the last sweep began that heard a run with leave, in Unix seconds.
    heard_s: Vec<u32>,
    /// The latest such time. One sweep in each second is enough.
    noted_s: u32,
    /// The hosts that the latest sweep heard, but from a run without leave.
    without_leave: BTreeSet<AgentId>,
}

impl Runs {
    /// Takes the receipts of this querier's latest sweep. It may be called again as more come.
    pub fn learn(&mut self, began_s: u32, receipts: &Receipts) {
        let others = BTreeSet::from_iter(receipts.without_leave());
        self.note(began_s, receipts.agents(Presence::Heard).filter(|it| !others.contains(it)));
        self.without_leave = others;
    }

    /// An answer does not say which runs gave it, but one without leave fails what it does not match.
    pub fn learn_saved(&mut self, began_s: u32, saved: &Statement, members: &[AgentId]) {
        let others = BTreeSet::from_iter(saved.hosts.unknown());
        self.note(began_s, members.iter().copied().filter(|it| !others.contains(it)));
    }

    fn note(&mut self, began_s: u32, heard: impl Iterator<Item = AgentId>) {
        if std::mem::replace(&mut self.noted_s, began_s) != began_s {
            for agent in heard {
                if self.heard_s.len() <= agent.index() {
                    self.heard_s.resize(agent.index() + 1, 0);
                }
                self.heard_s[agent.index()] = began_s;
            }
        }
    }
}

impl Querier {
    /// Takes the run of each host's latest notice, by agent ID. Later sweeps take a receipt to be
    /// from that run unless it names another, whose "no" then counts as a failure.
    pub fn set_runs(&mut self, with_leave: Arc<Vec<u32>>) {
        if !Arc::ptr_eq(&self.fleet.runs.with_leave, &with_leave) {
            for sweep in self.sweeps.iter_mut().chain(&mut self.closed) {
                Arc::make_mut(&mut sweep.receipts).with_leave_now = Arc::clone(&with_leave);
            }
        }
        self.fleet.runs.with_leave = with_leave;
    }

    /// For a while after a restore, takes the run that the backup names for each host, unless that has
    /// given notice since. The lost ledger may have given leave to a later run. So until a host gives
    /// notice, its no counts from any run, since a run says no only if it has been given leave.
    pub fn set_runs_of_backup(&mut self, runs: Option<Vec<Option<u32>>>) {
        self.fleet.runs.of_backup = runs.map(Arc::new);
    }

    /// Whether the sweep behind [`Self::own_sweep`] heard the host's run that has leave. `None` if it
    /// did not ask the host.
    pub fn has_heard_with_leave(&self, agent: AgentId) -> Option<bool> {
        let (last, entries) = (&self.fleet.last_heard, &self.topology.registry.agents);
        let is_heard = !last.silent.contains_key(&agent);
        let was_asked = entries.get(agent.index())?.counts_in(last.registry_version);
        was_asked.then(|| is_heard && !self.fleet.runs.without_leave.contains(&agent))
    }

    /// Whether the latest sweep heard the host from another run.
    pub fn has_heard_without_leave(&self, agent: AgentId) -> bool {
        self.fleet.runs.without_leave.contains(&agent)
    }

    /// When the last sweep began that is known to have heard such a run, in Unix seconds, or 0.
    pub fn heard_with_leave_s(&self, agent: AgentId) -> u32 {
        self.fleet.runs.heard_s.get(agent.index()).copied().unwrap_or(0)
    }
}
