//! What a resumed sweep keeps of its last sweeper's work on the path with no relay.

use std::sync::Arc;

use tallyproof_registry::AgentId;
use tallyproof_sketch::Witness;

use super::{Chore, OpenSweep, Presence, Way, link};
use crate::{
    Time,
    querier::{fleet_state::FleetState, paths::Paths, topology::Place},
    wire::{Aggregate, FromAgent, Seats},
};

impl OpenSweep {
    /// The part's unheard hosts that had had their first tries here by `then`, on a path that worked.
    pub(in super::super) fn tried_directly(&self, part: usize, then: Time) -> Seats {
        let store = self.flows[part].outlook.store;
        let asked = self.direct.asked.get(part).filter(|it| it.tried_at() <= then);
        let asked = asked.filter(|_| self.direct.canaries.has_answered(store, false));
        asked.map(|it| it.receipts.seats).unwrap_or_default()
            & self.receipts.seats(part, Presence::Unheard)
    }

    /// Takes a reply that this agent is known to have sent to the last sweeper. It says nothing of this
    /// querier's own path.
    pub fn inherit_direct_reply(
        &mut self,
        now: Time,
        (agent, reply): (AgentId, &FromAgent),
        paths: &Paths,
        fleet: &mut FleetState,
    ) -> Option<()> {
        let topology = Arc::clone(&self.receipts.topology);
        let Place { part, seat } = topology.place(agent)?;
        let (part, flow) = (part as usize, &self.flows[part as usize]);
        let receipts = match *reply {
            FromAgent::Receipt { receipt, .. } => &Aggregate::single(seat, receipt),
            FromAgent::Collected { ref receipts, .. } => receipts,
            FromAgent::Witness { query, seal, signature, .. } => {
                let (index, witness) = (usize::from(query), Witness { agent, seal, signature });
                let query = self.queries.get_mut(index)?;
                let witness = witness.check(&query.digest, &topology.registry.agent_key(agent)?)?;
                let requested_at = query.insert(now, witness, &topology)?;
                self.take_witness(now.into(), (index, agent, requested_at), Way::Direct, fleet);
                return Some(());
            }
            _ => return None,
        };
        // It has only just been asked, so none of its hosts passes for slow.
        self.direct.part((part, flow), &topology, paths).asked_at = now;
        self.take_direct_receipts(now.into(), part, receipts, fleet)?;
        // They count towards the bound.
        self.direct.asked.get_mut(part)?.receipts.seats = self.receipts.bypassed[part];
        Some(())
    }

    /// These hosts are asked again at once, since the last sweeper's own link may have been the trouble.
    /// But those are not their first tries, and so do not outlast the last moment.
    pub(in super::super) fn inherit_tries(
        &mut self,
        now: Time,
        (part, seats): (usize, Seats),
        paths: &Paths,
    ) {
        let topology = &*self.receipts.topology;
        let asked = self.direct.part((part, &self.flows[part]), topology, paths);
        link(&mut asked.links, (part, seats), topology, paths);
        asked.receipts = Chore { seats: asked.receipts.seats | seats, ..Chore::default() };
        (asked.asked_at, asked.heard_at) = (self.started_at, now);
    }
}
