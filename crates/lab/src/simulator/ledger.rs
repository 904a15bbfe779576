//! Stands in for the ledger, and for the service that hands what is in it to each querier.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use tallyproof_presence::{CheckIns, Silences};
use tallyproof_protocol::{Querier, Time, Topology};
use tallyproof_registry::{AgentId, QuerierId, RelayId};
use tallyproof_sketch::{Evidence, Proof};

/// As many answers as a querier reads when it starts.
const KEPT_ANSWERS: usize = 1000;

pub struct Ledger {
    pub quarantine: BTreeMap<RelayId, Proof>,
    /// When each host gave notice that it is off, until it restarts or a later sweep hears it.
    pub notices: BTreeMap<AgentId, Time>,
    /// By agent ID, the run that has leave.
    pub(super) runs: Arc<Vec<u32>>,
    pub check_ins: CheckIns,
    pub silences: Silences,
    /// The querier that sweeps the fleet, and to which the service forwards questions.
    pub leader: Option<QuerierId>,
    /// How many leaders there have been.
    pub(super) elections: u64,
    pub topology: Arc<Topology>,
    /// The latest answers, each with the time that it was asked, and how many there have been.
    saved: VecDeque<(u64, Evidence)>,
    saves: usize,
    /// How many of them each querier has read.
    read: BTreeMap<QuerierId, usize>,
}

impl Ledger {
    pub(super) fn new(topology: Arc<Topology>) -> Self {
        let (quarantine, notices, leader, saved, saves, read) = Default::default();
        let (check_ins, silences, elections) = Default::default();
        Self {
            quarantine,
            notices,
            runs: Arc::default(),
            check_ins,
            silences,
            leader,
            elections,
            topology,
            saved,
            saves,
            read,
        }
    }

    pub(super) fn save(&mut self, asked_at_ms: u64, evidence: Evidence) {
        self.saved.push_back((asked_at_ms, evidence));
        self.saved.drain(..self.saved.len().saturating_sub(KEPT_ANSWERS));
        self.saves += 1;
    }

    /// Takes the notice of an agent that has restarted.
    pub(super) fn switch_on(&mut self, agent: AgentId, run: u32) {
        let runs = Arc::make_mut(&mut self.runs);
        runs.resize(runs.len().max(agent.index() + 1), 0);
        runs[agent.index()] = run;
        self.notices.remove(&agent);
    }

    /// Gives a querier the registry, the quarantine, the notices and the silent hosts' states.
    pub(super) fn tell(&self, querier: &mut Querier) {
        querier.set_topology(Arc::clone(&self.topology));
        querier.set_quarantine(self.quarantine.values().cloned().collect());
        querier.set_switched_off(Arc::new(self.notices.keys().copied().collect()));
        querier.set_runs(Arc::clone(&self.runs));
        self.silences.tell(querier);
    }

    pub(super) fn has_unread(&self, id: QuerierId) -> bool {
        self.read.get(&id).copied().unwrap_or(0) < self.saves
    }

    /// Has a querier learn from its unread answers. Among answers with the same question and count,
    /// only the latest is used.
    pub(super) fn sync_querier(&self, id: QuerierId, querier: &mut Querier) {
        let unread = self.saves - self.read.get(&id).copied().unwrap_or(0);
        let (latest, mut seen) = (self.saved.iter().rev().take(unread), BTreeSet::new());
        let distinct: Vec<_> =
            latest.filter(|(_, it)| seen.insert((&it.statement.expression, it.count))).collect();
        for (asked_at_ms, evidence) in distinct.into_iter().rev() {
            querier.learn_from(*asked_at_ms, &evidence.statement);
        }
    }

    pub(super) fn mark_read(&mut self, id: QuerierId) {
        self.read.insert(id, self.saves);
    }

    /// Forgets what a querier has read, and its leadership, when it restarts.
    pub(super) fn forget(&mut self, id: QuerierId) {
        self.read.remove(&id);
        self.leader.take_if(|leader| *leader == id);
    }
}
