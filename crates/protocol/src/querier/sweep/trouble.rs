//! Whether a late fleet lacks hosts for some other reason than the load, such as hiding.
//!
//! A queue grows with the load. So while sweeps are just as late as a light one was, lack just as many
//! hosts and get their witnesses, to shed questions would help none of the others.

use std::time::Duration;

use super::{OpenSweep, Strain};
use crate::{
    querier::{
        fleet_state::FleetState,
        pace::{SMALL_LOAD, modest_load},
    },
    tuning::TUNING,
};

/// How a late sweep fared that lacked too many hosts.
#[derive(Clone, Copy)]
pub struct Trouble {
    sweep: u32,
    unheard: u32,
    /// The median part's round trip.
    trip: Duration,
    /// Whether another sweep has fared the same.
    is_steady: bool,
}

impl Trouble {
    fn is_like(&self, later: Self) -> bool {
        self.unheard.abs_diff(later.unheard) <= self.unheard / 20
            && self.trip.abs_diff(later.trip) <= TUNING.queueing
    }
}

impl OpenSweep {
    /// Learns from an answer. Any that fares otherwise, for better or worse, ends the steady trouble.
    pub(super) fn compare_trouble(&mut self, lacks_only_hosts: bool, fleet: &mut FleetState) {
        let seen = lacks_only_hosts.then(|| self.trouble()).flatten();
        fleet.trouble = match fleet.trouble.zip(seen) {
            // The light sweep stays the measure, so that a queue cannot creep up.
            Some((first, it)) if first.is_like(it) => {
                Some(Trouble { is_steady: first.is_steady || first.sweep != it.sweep, ..first })
            }
            _ => seen.filter(|_| self.load <= SMALL_LOAD || !self.is_shared()),
        };
        self.weigh_harm(fleet);
    }

    /// Only a modest load is let off, since an answer shows its harm only seconds later.
    pub(super) fn weigh_harm(&mut self, fleet: &FleetState) {
        self.is_harmless = fleet.trouble.is_some_and(|it| it.is_steady)
            && self.load <= modest_load(self.receipts.topology.hosts.len()).max(SMALL_LOAD);
    }

    /// `None` unless it is late, and has heard most of most parts.
    fn trouble(&self) -> Option<Trouble> {
        let mut trips = Vec::from_iter(self.flows.iter().filter_map(|it| it.sample));
        trips.sort_unstable();
        (self.strain >= Strain::Late && trips.len() * 2 > self.flows.len()).then(|| Trouble {
            sweep: self.signed.sweep.serial.number,
            unheard: self.receipts.counts().unheard,
            trip: trips[trips.len() / 2],
            is_steady: false,
        })
    }
}
