//! Which run of each host's agent has leave to say no, and which others have been heard.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyproof_registry::AgentId;

use super::{
    Querier,
    receipts::{Leave, Receipts},
};
use crate::Time;

#[derive(Default)]
pub struct Runs {
    /// By agent ID. It is 0, or left out, for a host that has given no notice.
    pub with_leave: Arc<Vec<u32>>,
    pub of_backup: Option<Arc<Vec<Option<u32>>>>,
    /// See [`Querier::set_doubted`].
    pub doubted: BTreeSet<AgentId>,
    /// See [`Querier::take_strays`].
    strays: BTreeMap<(AgentId, u32), Time>,
    /// The hosts that the latest sweep heard, but from a run without leave.
    pub without_leave: BTreeSet<AgentId>,
}

impl Runs {
    /// For a sweep or a lookup that begins now.
    pub fn leave(&self) -> Leave {
        let (at_start, of_backup) = (Arc::clone(&self.with_leave), self.of_backup.clone());
        Leave { at_start, of_backup, ..Leave::default() }
    }

    /// See [`crate::wire::Sweep::callers`]. Any of the `unheard` hosts may lack leave too.
    pub fn callers(&self, unheard: u32) -> Option<u32> {
        Some(self.without_leave.len() as u32).filter(|&it| it > 0).map(|it| it + unheard)
    }

    /// Takes a sweep's receipts, but for the hosts that have been looked at before.
    pub fn note_strays(
        &mut self,
        (receipts, started_at): (&Receipts, Time),
        runs_noted: &mut BTreeSet<AgentId>,
    ) {
        // Each is judged once, since a run that has leave now will lack it after its handover.
        let new = receipts.with_other_runs().filter(|&it| runs_noted.insert(it));
        let strays = new.filter(|&it| !receipts.has_leave(it) && !receipts.leave.may_be_lost(it));
        strays.for_each(|agent| self.note_stray((agent, receipts.run(agent)), started_at));
    }

    pub fn note_stray(&mut self, stray: (AgentId, u32), started_at: Time) {
        let latest = self.strays.entry(stray).or_insert(started_at);
        *latest = (*latest).max(started_at);
    }
}

impl Querier {
    /// Takes the run of each host's latest notice, by agent ID. Later sweeps take a receipt to be
    /// from that run unless it names another, whose "no" then counts as a failure.
    pub fn set_runs(&mut self, with_leave: Arc<Vec<u32>>) {
        if !Arc::ptr_eq(&self.fleet.runs.with_leave, &with_leave) {
            let sweeps = self.sweeps.iter_mut().chain(&mut self.closed);
            let of_sweeps = sweeps.map(|it| Arc::make_mut(&mut it.receipts));
            for receipts in of_sweeps.chain(self.lookups.receipts()) {
                receipts.leave.now = Arc::clone(&with_leave);
            }
        }
        self.fleet.runs.with_leave = with_leave;
    }

    /// Takes the hosts that may have another machine. Their no's cure no earlier match.
    pub fn set_doubted(&mut self, agents: BTreeSet<AgentId>) {
        self.fleet.runs.doubted = agents;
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

    /// The runs without leave whose receipts have come since the last call, by any path and however late.
    /// Each has the start of the latest sweep that it answered.
    pub fn take_strays(&mut self) -> BTreeMap<(AgentId, u32), Time> {
        let sweeps = self.closed.iter_mut().chain(&mut self.sweeps);
        sweeps.for_each(|it| it.note_strays(&mut self.fleet.runs));
        std::mem::take(&mut self.fleet.runs.strays)
    }
}
