//! Whether a sweep is slow because the fleet has too much to do.
//!
//! Silence alone does not show that, since hosts die and relays hide them. Nor do a few late stores.
//! It takes both: most flows are late, and many replies do come, but very late.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyproof_registry::{AgentId, RelayId};

use super::{Flow, OpenQuery, OpenSweep};
use crate::{
    Time,
    querier::{
        fleet_state::FleetState,
        pace::{Pace, SMALL_LOAD, work},
    },
    tuning::TUNING,
};

/// This share of the hosts is many, and so is this share of the witnesses.
const MANY_HOSTS: f64 = 0.02;
const MANY_WITNESSES: f64 = 0.05;

/// This many may be lost by chance.
const FEW_COPIES: usize = 20;

/// It only ever rises within a sweep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strain {
    #[default]
    None,
    /// Loss that comes in bursts can look like this too.
    Late,
    /// The fleet is far behind, or was too late for an answer.
    Overloaded,
}

/// What has come over half an outage later than usual.
#[derive(Default)]
pub struct LateReplies {
    hosts: usize,
    /// Those of them that were later than a whole outage.
    last_hosts: usize,
    missed_hosts: usize,
    witnesses: usize,
    all_witnesses: usize,
}

impl LateReplies {
    pub fn take_receipts(&mut self, now: Time, flow: &Flow, hosts: usize) {
        self.hosts += if flow.lateness(now) > TUNING.longest_outage / 2 { hosts } else { 0 };
        self.last_hosts += if flow.lateness(now) > TUNING.longest_outage { hosts } else { 0 };
    }

    /// Takes hosts that came after the sweep was over. Returns whether many of the `fleet` have.
    pub fn take_missed(&mut self, hosts: usize, fleet: usize) -> bool {
        self.missed_hosts += hosts;
        self.missed_hosts as f64 > MANY_HOSTS * fleet as f64
    }

    pub fn take_witness(&mut self, now: Time, flow: &Flow) {
        self.all_witnesses += 1;
        self.witnesses += usize::from(flow.is_witness_late(now));
    }
}

/// The copies of replies beyond the first. Only the last link can lose some of a datagram's copies, so
/// neither a slow fleet nor loss further down shows here.
#[derive(Default)]
pub struct SpareCopies {
    /// How many each top relay says that it sent, and how many have arrived.
    by_relay: BTreeMap<RelayId, (usize, usize)>,
}

impl SpareCopies {
    pub fn expect(&mut self, top: RelayId, spare: u8) {
        self.by_relay.entry(top).or_default().0 += usize::from(spare);
    }

    pub fn take(&mut self, top: RelayId) {
        self.by_relay.entry(top).and_modify(|it| it.1 += 1);
    }

    /// The link is the same for all sweeps, and a full one lets too little of each through to tell.
    pub fn together<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for (&top, &(sent, arrived)) in all.flat_map(|it| &it.by_relay) {
            let total = sum.by_relay.entry(top).or_default();
            *total = (total.0 + sent, total.1 + arrived);
        }
        sum
    }

    /// Whether under half have come from most top relays, since a few can claim what they like. A
    /// link that loses a fifth brings 70% of them.
    pub fn are_lost(&self) -> bool {
        let senders = self.by_relay.values().filter(|it| it.0 > 0);
        let lossy = senders.clone().filter(|(sent, arrived)| 2 * arrived < *sent);
        let lacking: usize = lossy.clone().map(|(sent, arrived)| sent - 2 * arrived).sum();
        lacking > FEW_COPIES && 2 * lossy.count() > senders.count()
    }
}

impl OpenSweep {
    /// Learns whether a query's answer is spoiled. Returns whether to refuse the question, since the
    /// querier asked too much and the hosts are not to blame.
    ///
    /// A question that had the fleet to itself is always answered. If that was spoiled, the load is not
    /// the cause, and others are answered too. So relays cannot hide behind refusals.
    pub fn judge(
        &mut self,
        now: Time,
        (index, lacks_hosts, lacks_witnesses): (usize, bool, bool),
        fleet: &mut FleetState,
    ) -> bool {
        let is_spoiled = lacks_hosts || lacks_witnesses;
        self.is_spoiled |= is_spoiled;
        fleet.fails_alone &= self.is_spoiled || !self.is_answered();
        fleet.hiding.take_if(|_| !self.receipts.may_lack_a_fifth());
        // A caller in a hurry has only itself to blame.
        if !is_spoiled || self.is_cut_short || now - self.started_at < TUNING.longest_outage {
            return false;
        }
        fleet.fails_alone |= !self.is_shared();
        fleet.hiding = self.find_hiding(now, fleet.hiding);
        let request = &self.queries[index].request;
        if request.deadline - request.asked_at > 2 * TUNING.longest_outage {
            self.has_failed = true;
            self.is_swamped |= lacks_witnesses;
        }
        if self.strain == Strain::Late {
            self.strain = Strain::Overloaded;
        }
        let is_own_doing = self.is_crowded() || (self.meets_backlog && self.is_shared());
        is_own_doing
            && !fleet.fails_alone
            && fleet.hiding.is_none()
            && !self.queries[index].is_trial()
    }

    /// Whether the load explains what it lacks. A trial would then only add to the load, and would
    /// prove nothing by hearing more.
    pub fn is_crowded(&self) -> bool {
        self.strain >= Strain::Late && self.is_shared() && self.could_be_too_much()
    }

    /// Whether the fleet can ill afford a trial, which is a whole sweep more. It takes two signs of three:
    /// questions overlap, they have lately been too much, and one sweep alone has to be spread out.
    pub fn leaves_no_room(&self, pace: &Pace) -> bool {
        let signs = [self.is_shared(), pace.is_limited(), self.spread > TUNING.queueing];
        signs.into_iter().filter(|&it| it).count() >= 2
    }

    /// Whether a poor answer is no reason for a trial. In a fleet with no room for one, it takes an
    /// answer that would be saved as `suspect`, or a full link.
    pub fn excuses(&self, (is_spoiled, is_refused): (bool, bool), pace: &Pace) -> bool {
        let is_usual = self.leaves_no_room(pace) && (!is_spoiled || is_refused);
        // If a small load is too much, the fault may well be in this querier's own link.
        !self.is_choked && (is_usual || self.is_crowded() && self.load > SMALL_LOAD)
    }

    /// Whether the fleet is overloaded, and less work in flight is likely to help.
    pub fn is_too_much(&self) -> bool {
        self.strain == Strain::Overloaded && self.could_be_too_much()
    }

    fn could_be_too_much(&self) -> bool {
        self.load > SMALL_LOAD || (self.has_failed && self.is_swamped)
    }

    /// Whether it has work left for the fleet. It has none if it only waits for a few silent hosts.
    pub fn is_working(&self, now: Time) -> bool {
        let lacks_witnesses = |it: &OpenQuery| {
            !it.is_answered && (it.unsigned_matches() > 0 || !it.has_enough_others(|_| false))
        };
        !self.is_answered()
            && (now < self.usually_done_at
                || self.strain > Strain::None
                || self.is_busy()
                || self.queries.iter().any(lacks_witnesses))
    }

    /// Whether more than one query has been in flight.
    pub fn is_shared(&self) -> bool {
        self.load > work(self.receipts.topology.hosts.len(), 1)
    }

    /// Finds the queries that would be `suspect` for lack of witnesses that are probably only held up.
    /// Their hosts have just been heard, and they are in several stores, behind a queue, or have yet
    /// to be silent for as long as an outage lasts.
    pub(super) fn find_held_up(&mut self, now: Time) {
        let topology = &self.receipts.topology;
        let are_held_up = |lacking: Vec<AgentId>, last_moment: Time| {
            let parts =
                lacking.into_iter().filter_map(|it| Some(topology.place(it)?.part as usize));
            let is_queued =
                |it: usize| self.flows[it].measured_delay() > Some(TUNING.longest_pause);
            self.strain >= Strain::Late
                || parts.clone().any(is_queued)
                || (now < last_moment && parts.clone().any(|it| self.flows[it].may_be_out(now)))
                || BTreeSet::from_iter(parts.map(|it| topology.parts[it].id.store)).len() > 2
        };
        for query in &mut self.queries {
            query.is_held_up = !query.is_answered && now >= self.usually_done_at && {
                let lacking = query.unsigned();
                lacking.len() * 10 > query.sketch.iter().count()
                    && are_held_up(lacking, query.last_moment)
            };
        }
    }

    fn have_many_come_late(&self) -> bool {
        let LateReplies { hosts, witnesses, all_witnesses, .. } = self.late_replies;
        hosts as f64 > MANY_HOSTS * self.receipts.topology.hosts.len() as f64
            || witnesses as f64 > MANY_WITNESSES * all_witnesses as f64
    }

    pub(super) fn weigh_strain(&mut self, now: Time, fleet: &FleetState) {
        self.is_cut_short |= now - self.tick_at > TUNING.longest_outage;
        if self.is_cut_short {
            return;
        }
        let LateReplies { last_hosts, witnesses, all_witnesses, .. } = self.late_replies;
        let many_hosts = MANY_HOSTS * self.receipts.topology.hosts.len() as f64;
        if (self.heard - self.last_surge.1) as f64 > many_hosts {
            self.last_surge = (now, self.heard);
        }
        let are_many = self.have_many_come_late();
        let are_most_later = |limit: Duration| {
            let delays = self.flows.iter().filter_map(|it| it.delay_so_far(now));
            let (late, all) =
                delays.fold((0, 0), |(late, all), it| (late + usize::from(it > limit), all + 1));
            late * 2 > all
        };
        // A fleet that has just been overloaded may be too far behind to show anything.
        let is_still_behind = fleet.pace.was_overloaded()
            && self.heard == 0
            && are_most_later(TUNING.longest_outage * 2 / 3);
        self.is_swamped |=
            is_still_behind || last_hosts as f64 > many_hosts || now < fleet.queued_until;
        if is_still_behind || are_many && are_most_later(TUNING.longest_outage / 3) {
            self.strain = Strain::Overloaded;
        } else if self.was_behind
            || witnesses * 4 > all_witnesses
            || are_many && are_most_later(TUNING.longest_pause)
        {
            self.strain = self.strain.max(Strain::Late);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_top_relays_can_neither_fake_a_full_link_nor_hide_one() {
        let are_lost = |sent_and_arrived: [(u8, u16); 3]| {
            let mut copies = SpareCopies::default();
            for (top, (sent, arrived)) in (0..).map(RelayId).zip(sent_and_arrived) {
                copies.expect(top, sent);
                (0..arrived).for_each(|_| copies.take(top));
            }
            copies.are_lost()
        };
        assert!(!are_lost([(20, 14), (20, 14), (250, 0)]));
        assert!(are_lost([(40, 4), (40, 4), (40, 400)]));
    }
}
