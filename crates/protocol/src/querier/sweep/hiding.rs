//! Tells a part of the fleet that is hidden from one that is queued.
//!
//! Relays can release what they hide once the answer is given. If that passed for overload, they could
//! have the questions refused whose answers would flag them.

use super::{Flow, OpenSweep};
use crate::{
    Time,
    querier::{fleet_state::FleetState, overload::Hiding, pace::MODEST_WIDTH},
    tuning::TUNING,
};

/// More open queries than this could fill honest relays, so their number is cut before any relay is blamed.
const FOR_ANY_RELAY: usize = 4 * MODEST_WIDTH;

/// When a further fiftieth of the fleet was last heard, and how many hosts that made.
#[derive(Default)]
pub struct Surge {
    at: Time,
    heard: usize,
}

impl OpenSweep {
    /// Call it at each tick.
    pub(super) fn note_surge(&mut self, now: Time) {
        if (self.heard - self.last_surge.heard) * 50 > self.receipts.topology.hosts.len() {
            self.last_surge = Surge { at: now, heard: self.heard };
        }
    }

    /// Call it at each tick. The questions in the queue cannot wait for an answer to show this.
    pub(super) fn look_for_hiding(&mut self, now: Time, fleet: &mut FleetState) {
        if self.agenda.is_review && !self.is_answered() && self.is_held_by_relays(now) {
            fleet.overload.set_hiding(Some(Hiding { heard: self.heard }));
            fleet.limits.widen();
        }
        self.lag.is_hiding = fleet.overload.hiding().is_some();
    }

    /// The hosts of parts that were slower of late than losses explain, and have not yet had that long in this sweep.
    pub(super) fn still_on_their_way(&self, now: Time, fleet: &FleetState) -> usize {
        let is_on_its_way = |&&part: &&usize| {
            let (outlook, id) = (&self.flows[part].outlook, self.receipts.topology.parts[part].id);
            let trips = &fleet.learned(id).trips;
            let least = |sweeps| trips.samples().rev().take(sweeps).min().unwrap_or_default();
            let trip = least(1);
            (trip > self.median_trip + TUNING.short_patience
                || least(2) > self.median_trip + TUNING.queueing)
                && now < outlook.asked_at + trip.min(TUNING.longest_trip) + outlook.slack
        };
        self.awaited.iter().filter(is_on_its_way).map(|&it| self.flows[it].expected.len()).sum()
    }

    fn is_held_by_relays(&self, now: Time) -> bool {
        self.company <= FOR_ANY_RELAY
            && !self.is_cut_short
            && self.direct.probes.have_overtaken_relays(now, &self.receipts)
            && self.receipts.may_lack_much()
            && !self.lacks_one_link()
    }

    /// A queue keeps delivering, and delivers less as the load grows. So an `earlier` finding stands until
    /// a sweep that is still being answered has heard a tenth less.
    pub(super) fn find_hiding(&self, now: Time, earlier: Option<Hiding>) -> Option<Hiding> {
        let (heard, running) = (self.heard, self.receipts.counts().running() as usize);
        if self.is_held_by_relays(now) {
            return Some(Hiding { heard });
        }
        let is_prompt = self.last_surge.at - self.started_at < self.spread + TUNING.wary_patience;
        let lacks_much =
            if is_prompt { self.receipts.may_lack_much() } else { heard * 5 < running * 4 };
        let has_dried_up = heard * 2 > running && now - self.last_surge.at > TUNING.wary_patience;
        let stands = |it: &Hiding| heard * 10 >= it.heard * 9;
        (has_dried_up.then_some(Hiding { heard }).or(earlier.filter(stands)))
            .filter(|_| lacks_much && !self.lacks_one_link())
    }

    /// Whether most of what it lacks is in one store that does reply. Other sweeps can fill that store's
    /// link, so that this one hears nothing for a while.
    fn lacks_one_link(&self) -> bool {
        let unheard = self.receipts.counts().unheard;
        self.receipts.topology.stores().any(|(_, parts)| {
            2 * self.receipts.counts_in(parts.clone()).unheard > unheard
                && !self.flows[parts].iter().all(Flow::is_silent)
        })
    }
}
