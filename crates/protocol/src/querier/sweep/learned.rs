//! What a sweep hands back to the querier, for later sweeps and for blame.

use std::collections::BTreeSet;

use tallyproof_registry::{AgentId, RelayId};

use super::{Flow, OpenSweep, survey::ROUTES_TO_RELAY};
use crate::{
    querier::{
        blame::Crossings,
        fleet_state::{Account, FleetState, Roll},
        runs::Runs,
    },
    wire::PartId,
};

impl OpenSweep {
    pub fn account(&self, fleet: &FleetState) -> Account<'_> {
        Account {
            receipts: &self.receipts,
            started_at: self.started_at,
            size: self.size(),
            is_silent: self.is_silent(),
            is_stuck: self.is_crowded(fleet) && self.lacks_most(),
            queue: self.queue().filter(|_| self.is_lone),
            better_primaries: self.better_primaries().collect(),
            lost_parts: self.lost_parts().collect(),
        }
    }

    pub fn roll(&self) -> Roll<'_> {
        Roll { receipts: &self.receipts, started_at: self.started_at, unix_ms: self.unix_ms }
    }

    pub fn crossings(&self) -> Crossings<'_> {
        let (topology, crossed) = (&*self.receipts.topology, &*self.reports.crossed);
        let Self { started_at, first_ping, .. } = *self;
        Crossings { topology, started_at, first_ping, crossed, carriers: &self.reports.carriers }
    }

    /// Call it before the sweep is dropped.
    pub fn note_strays(&mut self, runs: &mut Runs) {
        runs.note_strays((&self.receipts, self.started_at), &mut self.runs_noted);
        self.direct.second_runs.take().for_each(|it| runs.note_stray(it, self.started_at));
    }

    fn better_primaries(&self) -> impl Iterator<Item = (PartId, RelayId)> {
        let flows = self.receipts.topology.parts.iter().zip(self.flows.iter());
        flows.filter_map(|(part, flow)| Some((part.id, flow.carriers.better_primary(flow.heard)?)))
    }

    fn lost_parts(&self) -> impl Iterator<Item = PartId> {
        let flows = self.receipts.topology.parts.iter().zip(self.flows.iter());
        flows.filter(|(_, it)| it.is_silent() && it.lacks_most()).map(|it| it.0.id)
    }

    /// Each part that has brought witnesses and was asked for them over every route, with the first
    /// few of their hosts. A store's parts share its uplink and its relays' budgets, so all of them
    /// must have kept up, and so must the fleet.
    pub fn witnessed(&self) -> impl Iterator<Item = (usize, Vec<AgentId>)> {
        let topology = &self.receipts.topology;
        let hosts = move |(part, flow): (usize, &Flow)| {
            (
                part,
                flow.testimony.testified.keys().map(|&seat| topology.host(part, seat).0).collect(),
            )
        };
        let store = |part: usize| topology.parts[part].id.store;
        let flows = self.flows.iter().enumerate();
        let behind: BTreeSet<_> =
            flows.clone().filter(|(_, it)| !it.kept_up()).map(|(part, _)| store(part)).collect();
        flows
            .filter(|_| !self.is_lagging())
            .filter(|(_, it)| usize::from(it.testimony.repeats) >= ROUTES_TO_RELAY)
            .filter(move |&(part, it)| {
                !it.testimony.testified.is_empty() && !behind.contains(&store(part))
            })
            .map(hosts)
    }

    /// The hosts that were heard although they had given notice of being off.
    pub fn back_on(&self) -> Vec<AgentId> {
        self.receipts.back_on().collect()
    }
}
