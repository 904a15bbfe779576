//! Takes in the replies from top relays. They wait for the next tick, and are then checked on all
//! the cores: receipts part by part, and witnesses in batches.

use std::{sync::Arc, time::Duration};

use tallyproof_registry::RelayId;

use super::{
    Flow, OpenSweep, Opened, Presence,
    flow::Phase,
    intake::{Way, admit},
    opening::Arrival,
};
use crate::{
    Dated, Time,
    querier::{Cores, fleet_state::FleetState, pace::MODEST_WIDTH},
    tuning::TUNING,
    wire::{Content, Packed, Reply, Seats},
};

/// A host that is later than this could be in no answer, so it is not waited for in the next.
pub const TEACHES_FOR: Duration = Duration::from_millis(3700);

/// Enough to fill the samples, in a fleet that is large enough for that to matter.
const FIRST_PARTS: usize = 64;

impl OpenSweep {
    /// Takes the replies in a datagram that `top` is known to have sent. No honest relay has receipts
    /// of a part that has yet to be ordered.
    pub fn take(&mut self, at: Dated, top: RelayId, replies: Vec<Reply<Packed>>) {
        self.orders.informed.insert(top);
        let topology = &Arc::clone(&self.receipts.topology);
        for Reply { route, content, .. } in
            replies.into_iter().filter(|it| it.route.first() == Some(&top))
        {
            match content {
                Content::Receipts { part, receipts: aggregate, readings } => {
                    let Some(part) = topology.part_index(part) else { continue };
                    let is_ordered = self.flows[part].phase != Phase::Unasked;
                    if is_ordered && topology.routes(part).contains(&route) {
                        self.note_relayed(part, aggregate.seats);
                        self.look_for_second_runs(part, &route, &aggregate);
                        let arrival = Arrival { at, route, readings, aggregate };
                        self.arrivals.push(part, arrival);
                    }
                }
                Content::Text { part, seat, query, text } => {
                    let Some(part) = topology.part_index(part) else { continue };
                    self.take_text(at.now, (part, seat), query.into(), &text);
                }
                Content::Witnesses { query, report } => {
                    self.reports.push(
                        (at.came_at, route),
                        (query, &self.queries),
                        report,
                        topology,
                    );
                }
                Content::Rejected { query, report } => {
                    self.reports.examine(route, (query, &self.queries), report, topology);
                }
            }
        }
    }

    /// Ends the sweep. Returns it if some host's receipt may yet come for an answer, or show that host to
    /// be slow.
    pub fn close(mut self) -> Option<Self> {
        (self.queries, self.seen) = Default::default();
        let can_teach = |it: &Flow| !(it.expected | it.resting).is_empty();
        (!self.listeners.is_empty() || self.flows.iter().any(can_teach)).then_some(self)
    }

    /// Like [`Self::take`] once the sweep is closed, for the late record and to learn which hosts are slow.
    pub fn take_late(
        &mut self,
        at: Dated,
        (top, mut replies): (RelayId, Vec<Reply<Packed>>),
        fleet: &mut FleetState,
    ) {
        replies.retain(|reply| matches!(reply.content, Content::Receipts { .. }));
        self.take(at, top, replies);
        let of = (&*self.receipts, &self.signed, &Vec::new as _);
        let opened =
            self.arrivals.open((at.now, usize::MAX), &mut self.flows, of, &Cores::default());
        for (arrival, mut new) in opened {
            self.note_lag(at, &new, fleet);
            if at.came_at - self.started_at < TEACHES_FOR || self.is_lagging() {
                self.take_receipts(at, &mut new, Way::Relayed(&arrival), fleet);
            } else {
                admit(&mut new, Arc::make_mut(&mut self.receipts), &mut self.queries);
            }
        }
    }

    /// Checks all that has come since the last call, and tells the flows and the queries.
    pub fn check_replies(&mut self, now: Time, fleet: &mut FleetState, cores: &Cores) {
        // Until the samples have filled, this thread must rank every host. So a backlog, such as a
        // successor's, is taken in rounds, and other threads rank the later ones.
        let mut most = if cores.has_background() { usize::MAX } else { FIRST_PARTS };
        self.check_receipts((now, most), fleet, cores);
        while !cores.has_background() && self.arrivals.has_more() {
            most = most.saturating_mul(4);
            self.check_receipts((now, most), fleet, cores);
        }

        let topology = Arc::clone(&self.receipts.topology);
        for (came_at, query, witness) in
            self.direct_witnesses.check(&mut self.queries, &topology.registry, cores)
        {
            if let Some(requested_at) = self.queries[query].insert(came_at, witness, &topology) {
                let at = Dated { came_at, now };
                self.take_witness(at, (query, witness.agent, requested_at), Way::Direct, fleet);
            }
        }
        let witnesses = self.reports.check(now, &mut self.queries, &self.receipts, cores);
        for (came_at, answered) in witnesses {
            self.take_witness(Dated { came_at, now }, answered, Way::Relayed(()), fleet);
        }
    }

    fn check_receipts(
        &mut self,
        (now, most): (Time, usize),
        fleet: &mut FleetState,
        cores: &Cores,
    ) {
        let sieves = || self.queries.iter().map(|it| it.sieve()).collect();
        let of = (&*self.receipts, &self.signed, &sieves as _);
        if now - self.started_at < TUNING.sweep_lifetime {
            let last_tick = Time::from(self.tick_at - self.tick.into());
            self.arrivals.hand_over(last_tick, &self.flows, of, cores);
        }
        let mut opened = self.arrivals.open((now, most), &mut self.flows, of, cores);
        for query in self.queries.iter_mut().filter(|it| !it.is_answered) {
            query.low_ranks.advance(query.sketch.key, &self.receipts.topology, cores);
        }
        for (arrival, new) in &mut opened {
            self.note_lag(arrival.at, new, fleet);
            self.take_receipts(arrival.at, new, Way::Relayed(arrival), fleet);
        }
        cores.discard(opened);
    }

    fn note_lag(
        &mut self,
        Dated { came_at, now: at }: Dated,
        new: &Opened,
        fleet: &mut FleetState,
    ) {
        let lateness = came_at - self.flows[new.part].due_at();
        if !self.is_cut_short {
            self.lag.take_receipts(
                at,
                lateness,
                new.seats.len(),
                self.receipts.topology.hosts.len(),
            );
            self.note_lateness(at, new.part, lateness, fleet);
        }
    }

    pub(super) fn note_lateness(
        &self,
        at: Time,
        part: usize,
        lateness: Duration,
        fleet: &mut FleetState,
    ) {
        if lateness >= TUNING.wary_patience {
            fleet.note_late(at, self.receipts.topology.parts[part].id);
            self.report_lag(at, fleet);
        }
    }

    /// Learns from the hosts that a relay has brought.
    pub(super) fn hear(
        &mut self,
        arrival: &Arrival,
        (part, seats): (usize, Seats),
        fleet: &mut FleetState,
    ) {
        let is_lagging = self.is_lagging();
        let (Dated { came_at, now: at }, flow) = (arrival.at, &mut self.flows[part]);
        let back = seats & self.receipts.seats(part, Presence::Away);
        let back = self.receipts.topology.agents(part, back);
        fleet.absences.returned.extend(back.map(|it| (it, at)));
        // A top relay can write any route on a reply, so no relay gets credit for hosts that it was not asked for.
        let contested = match flow.carriers.is_primary(&arrival.route) {
            true if !flow.is_contested(came_at) => Seats::default(),
            false if flow.phase == Phase::Primary => Seats::default(),
            _ => seats,
        };
        flow.carriers.credit(&arrival.route, contested.len());
        let is_very_late = flow.is_very_late(came_at);
        let is_working = flow.lacks_bulk() && !(seats & flow.expected).is_empty();
        let had_most = flow.sample.is_some();
        let is_covered = flow.is_covered(came_at, fleet.patience(at));
        // Hosts that are late together are behind a queue, unless they alone are that far behind.
        let is_slow = flow.expected.len() <= TUNING.few_hosts || (is_very_late && !is_lagging);
        let is_nearly_late = flow.expected.len() <= TUNING.few_hosts
            && came_at + TUNING.longest_pause > flow.late_at(TUNING.short_patience);
        flow.hear(arrival.at, seats);
        let learned = fleet.hear(at, self.receipts.topology.parts[part].id, seats);
        learned.nearly_late -= seats;
        learned.nearly_late |= if is_nearly_late { seats } else { Seats::default() };
        if is_slow && !is_covered {
            learned.note_slow(at, seats & flow.overdue, is_very_late, self.company > MODEST_WIDTH);
        }

        if let Some(sample) = flow.sample.filter(|_| !had_most) {
            // A primary that gathers receipts before it is asked cannot make its store seem next door.
            let sample = sample.max(self.median_trip / 2);
            if learned.trips.trip().is_none() {
                flow.outlook.trip = sample.min(TUNING.longest_trip);
            }
            learned.trips.add(at, self.signed.sweep.serial.number, sample);
            learned.readings = arrival.readings;
        }
        self.short.push(part);
        self.agenda.note_news(part);
        // A store's parts share its link and its relays' budgets, so the others may be just behind.
        if is_working {
            self.receipts.topology.parts_beside(part).for_each(|other| self.wait_anew(at, other));
        }
    }
}

impl Flow {
    /// Whether a host that comes now is so far behind most of its part that it has no time for a second trip.
    pub(super) fn is_very_late(&self, now: Time) -> bool {
        let most_at = self.due_at().max(self.outlook.asked_at + self.sample.unwrap_or_default());
        let is_straggler = self.sample.is_some() || self.expected.len() <= TUNING.few_hosts;
        is_straggler && now + TUNING.longest_pause > most_at + TUNING.long_patience
    }
}
