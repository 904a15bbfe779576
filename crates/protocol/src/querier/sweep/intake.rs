//! Takes in every receipt and witness that has been checked, whichever way it has come.
//!
//! The way decides only what is learned about relays. What a reply counts for is the same.

use std::sync::Arc;

use tallyproof_registry::AgentId;

use super::{OpenQuery, OpenSweep, Opened, Receipts, opening::Arrival};
use crate::{
    Dated, Time,
    querier::{fleet_state::FleetState, topology::Place},
    wire::Seats,
};

#[derive(Clone, Copy)]
pub(super) enum Way<T = ()> {
    Relayed(T),
    /// By the path with no relay, be that UDP or a tunnel.
    Direct,
}

/// The only way into a sweep's or a lookup's receipts.
pub fn admit(new: &mut Opened, receipts: &mut Receipts, queries: &mut [OpenQuery]) {
    queries.iter_mut().for_each(|it| it.vet(new));
    receipts.insert(new);
    queries.iter_mut().filter(|it| !it.is_answered).for_each(|it| it.take_receipts(new));
}

impl OpenSweep {
    pub(super) fn take_receipts(
        &mut self,
        at: Dated,
        new: &mut Opened,
        way: Way<&Arrival>,
        fleet: &mut FleetState,
    ) {
        let part = new.part;
        // The hosts that have come the way that they are meant to, and those that have gone round their relays.
        let (brought, bypassing) = match way {
            Way::Relayed(arrival) => {
                let seats = new.seats | (arrival.aggregate.seats & self.receipts.bypassed[part]);
                self.hear(arrival, (part, seats), fleet);
                self.reports.carriers.insert(arrival.route.clone());
                (seats, Seats::default())
            }
            // The flow goes on finding out whether its relays bring the others.
            Way::Direct => {
                let unrelayed = new.seats & self.receipts.unrelayed[part];
                self.hear_directly(at, (part, new.seats), fleet);
                self.flows[part].absent -= unrelayed;
                (unrelayed, new.seats - unrelayed)
            }
        };
        self.heard += brought.len();
        let receipts = Arc::make_mut(&mut self.receipts);
        receipts.bypassed[part] = (receipts.bypassed[part] - brought) | bypassing;
        admit(new, receipts, &mut self.queries);
    }

    /// Call it for each witness that a query lacked, and now has.
    pub(super) fn take_witness(
        &mut self,
        Dated { came_at, now }: Dated,
        (query, agent, requested_at): (usize, AgentId, Time),
        way: Way,
        fleet: &mut FleetState,
    ) {
        let Some(Place { part, seat }) = self.receipts.topology.place(agent) else { return };
        let (part, flow) = (part as usize, &mut self.flows[part as usize]);
        let trip = match way {
            Way::Relayed(()) => {
                flow.testimony.take(now, seat, query);
                flow.outlook.trip
            }
            Way::Direct => {
                flow.testimony.strike_off(seat, query);
                flow.outlook.trip.max(self.direct.round_trip(part))
            }
        };
        fleet.limits.window.take_witness();
        let is_typical = !flow.testimony.asked_ahead.contains(seat)
            && self.queries[query].has_drawn(self.receipts.verdict(agent, query));
        if is_typical && !self.is_cut_short {
            let lateness = came_at - (requested_at + trip);
            self.lag.take_witness(now, lateness);
            self.note_lateness(now, part, lateness, fleet);
        }
    }
}
