//! Which run of each host's agent has leave to say no, and when such a run was last heard.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyproof_registry::AgentId;

use super::{
    Querier,
    sweep::{OpenSweep, Presence},
};
use crate::{Time, replay_window::next_date};

/// A sweep that hears more runs without leave dates only the new ones, since each takes 14 bytes.
const FEW_WITHOUT_LEAVE: usize = 1000;

#[derive(Default)]
pub struct Runs {
    /// By agent ID. It is 0, or left out, for a host that has given no notice.
    pub with_leave: Arc<Vec<u32>>,
    pub of_backup: Option<Arc<Vec<Option<u32>>>>,
    /// See [`Querier::set_doubted`].
    pub doubted: BTreeSet<AgentId>,
    /// See [`Querier::take_dates`].
    dates: Vec<Option<u32>>,
    /// See [`Querier::take_dates_without_leave`].
    dates_without_leave: BTreeMap<(AgentId, u32), u32>,
    /// Each host's latest run that has been among those, until the host is heard with leave.
    dated_runs: BTreeMap<AgentId, u32>,
    /// The hosts that the latest sweep heard, but from a run without leave.
    pub without_leave: BTreeSet<AgentId>,
    /// A recent instant, and its Unix time by most queriers' clocks.
    pub agreed: Option<(Time, u64)>,
}

impl Runs {
    /// The date of a sweep that begins now, in Unix seconds. Disks are compared by it, so no one wrong
    /// clock may move it.
    pub fn date_s(&self, now: Time, own_ms: u64) -> u32 {
        let unix_ms = self.agreed.map_or(own_ms, |(at, ms)| ms + (now - at).as_millis() as u64);
        (unix_ms / 1000) as u32
    }

    /// Dates the hosts that a sweep has heard since the last call, by any path and
    /// however late. Call it before the sweep is dropped.
    pub fn date(&mut self, OpenSweep { signed, receipts, dated, .. }: &mut OpenSweep) {
        let (topology, began_s) = (&receipts.topology, signed.sweep.began_s());
        dated.resize(topology.parts.len(), Default::default());
        let are_few = LazyCell::new(|| receipts.without_leave().nth(FEW_WITHOUT_LEAVE).is_none());
        for (part, dated) in dated.iter_mut().enumerate() {
            let new = receipts.seats(part, Presence::Heard) - *dated;
            *dated |= new;
            for agent in topology.agents(part, new) {
                if !receipts.has_leave(agent) {
                    let run = receipts.run(agent);
                    if self.dated_runs.insert(agent, run) != Some(run) || *are_few {
                        let date = self.dates_without_leave.entry((agent, run)).or_default();
                        *date = began_s.max(*date);
                    }
                    continue;
                }
                self.dated_runs.remove(&agent);
                if self.dates.len() <= agent.index() {
                    self.dates.resize(topology.registry.agents.len(), None);
                }
                self.dates[agent.index()] = Some(next_date(self.dates[agent.index()], began_s));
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

    /// By agent ID, when the last sweep began that heard a run with leave, in Unix seconds. It has
    /// only the receipts that have come since the last call.
    pub fn take_dates(&mut self) -> Vec<Option<u32>> {
        self.closed.iter_mut().chain(&mut self.sweeps).for_each(|it| self.fleet.runs.date(it));
        std::mem::take(&mut self.fleet.runs.dates)
    }

    /// The same for the runs without leave, by host and run. Call it after [`Self::take_dates`].
    pub fn take_dates_without_leave(&mut self) -> BTreeMap<(AgentId, u32), u32> {
        std::mem::take(&mut self.fleet.runs.dates_without_leave)
    }
}
