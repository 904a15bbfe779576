//! Finds what has kept an answer from hearing its hosts, unless that lies in their stores.

use tallyproof_sketch::Obstacle;

use super::{OpenSweep, Presence};
use crate::querier::{Scope, fleet_state::FleetState};

/// An obstacle is named only if it explains most of the hosts in scope that the relays did not bring.
pub fn find_obstacle(sweep: &OpenSweep, scope: &Scope, fleet: &FleetState) -> Option<Obstacle> {
    let (receipts, topology, pings) = (&sweep.receipts, &sweep.receipts.topology, &fleet.pings);
    let [mut missing, mut relayless, mut below_tops, mut below_any, mut late] = [0; 5];
    for (part, &seats) in scope.seats.iter().enumerate() {
        let hosts =
            ((receipts.seats(part, Presence::Unheard) | receipts.bypassed[part]) & seats).len();
        missing += hosts;
        if hosts == 0 {
            continue;
        }
        // Hosts that are still missing have not yet found their store's extra paths.
        let own = &topology.registry.stores[topology.parts[part].id.store.index()].relays;
        let routes = || topology.routes(part).iter().filter(|it| own.contains(&it[it.len() - 1]));
        if own.is_empty() {
            relayless += hosts;
        } else if routes().all(|route| route.iter().any(|&it| pings.is_silent(it))) {
            below_any += hosts;
            below_tops += hosts * usize::from(routes().all(|route| pings.is_silent(route[0])));
        } else if sweep.started_at < fleet.learned(topology.parts[part].id).late_until {
            late += hosts;
        }
    }
    let explains = |hosts: usize| hosts * 2 > missing;
    let found = [
        (explains(relayless), Obstacle::NoRelay),
        (pings.is_cut_off() && explains(below_any), Obstacle::QuerierCutOff),
        (pings.are_mostly_lost(), Obstacle::LossyQuerier),
        (
            explains(below_tops) && topology.routes(0).iter().any(|it| it.len() > 1),
            Obstacle::TopRelaysDown,
        ),
        (explains(below_any), Obstacle::RelaysDown),
        (explains(late) && sweep.is_lagging() && sweep.is_fleet_late(), Obstacle::Overload),
    ];
    found.into_iter().find(|it| it.0).map(|it| it.1)
}
