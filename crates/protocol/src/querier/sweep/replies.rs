//! Takes in the replies from top relays. They wait for the next tick, and are then checked on all
//! the cores: receipts part by part, and witnesses query by query.

use std::{sync::Arc, time::Duration};

use tallyproof_registry::RelayId;

use super::{Flow, OpenSweep, Presence, Receipts, receipts::Opened};
use crate::{
    Time,
    querier::{Cores, fleet_state::FleetState},
    tuning::TUNING,
    wire::{Aggregate, Content, MAX_COPIES, Packed, Readings, Reply, Route, SignedSweep},
};

/// A host that is later than this could be in no answer, so it is not waited for in the next.
pub const TEACHES_FOR: Duration = Duration::from_millis(3700);

/// An aggregate that has yet to be checked.
pub struct Arrival {
    at: Time,
    route: Route,
    readings: Readings,
    aggregate: Packed,
}

impl OpenSweep {
    /// Takes the replies in a datagram that `top` is known to have sent. No honest relay has receipts
    /// of a part that has yet to be ordered.
    pub fn take(&mut self, at: Time, top: RelayId, replies: Vec<Reply<Packed>>) {
        self.orders.informed.insert(top);
        let copies = replies.first().map_or(0, |it| it.last_copies.min(MAX_COPIES));
        self.spare_copies.expect(top, copies.saturating_sub(1));
        let topology = &self.receipts.topology;
        for Reply { route, content, .. } in
            replies.into_iter().filter(|it| it.route.first() == Some(&top))
        {
            match content {
                Content::Receipts { part, receipts: aggregate, readings } => {
                    let Some(part) = topology.part_index(part) else { continue };
                    let is_ordered = !self.flows[part].receipt_orders.is_unsent();
                    if is_ordered && topology.routes(part).contains(&route) {
                        let arrival = Arrival { at, route, readings, aggregate };
                        self.arrivals.entry(part).or_default().push(arrival);
                    }
                }
                Content::Witnesses { query, report } => {
                    self.reports.push(query.into(), route, report, topology);
                }
                Content::Rejected { query, report } => {
                    if let Some(query) = self.queries.get(usize::from(query)) {
                        self.reports.examine(route, query, report, topology);
                    }
                }
            }
        }
    }

    /// Ends the sweep. Returns it if some host's receipt may yet come for an answer, or show that host to
    /// be slow.
    pub fn close(mut self) -> Option<Self> {
        (self.queries, self.seen) = Default::default();
        let can_teach = |it: &Flow| it.has_stragglers() || it.lacks_most();
        (!self.listeners.is_empty() || self.flows.iter().any(can_teach)).then_some(self)
    }

    /// Like [`Self::take`] once the sweep is closed, for the late record and to learn which hosts are slow.
    pub fn take_late(
        &mut self,
        at: Time,
        (top, mut replies): (RelayId, Vec<Reply<Packed>>),
        fleet: &mut FleetState,
    ) {
        replies.retain(|reply| matches!(reply.content, Content::Receipts { .. }));
        self.take(at, top, replies);
        for (part, arrivals) in std::mem::take(&mut self.arrivals) {
            let is_in_reach = at - self.started_at < TEACHES_FOR;
            let teaches = is_in_reach && self.flows[part].has_stragglers();
            for (arrival, new) in
                open(arrivals, (part, &mut self.flows[part]), &self.receipts, &self.signed)
            {
                let hosts = self.receipts.topology.hosts.len();
                if self.late_replies.take_missed(new.seats.len(), hosts) {
                    // What has been sent since is in the same queue.
                    fleet.queued_until = fleet.queued_until.max(at + (at - self.started_at));
                }
                if is_in_reach {
                    let topology = &self.receipts.topology;
                    topology.agents(part, new.seats).for_each(|it| fleet.expect(at, topology, it));
                }
                match teaches {
                    true => self.hear(&arrival, &new, fleet),
                    false => Arc::make_mut(&mut self.receipts).insert(&new),
                }
            }
        }
    }

    /// Checks all that has come since the last call, and tells the flows and the queries.
    pub fn check_replies(&mut self, now: Time, fleet: &mut FleetState, cores: &Cores) {
        self.skip_freeze(now);
        let mut arrivals = std::mem::take(&mut self.arrivals).into_iter().peekable();
        let parts = self
            .flows
            .iter_mut()
            .enumerate()
            .filter_map(|(part, flow)| Some((flow, arrivals.next_if(|it| it.0 == part)?)));
        let opened = cores.map(parts, |(flow, (part, arrivals))| {
            open(arrivals, (part, flow), &self.receipts, &self.signed)
        });
        let mut opened = Vec::from_iter(opened.into_iter().flatten());
        for (_, new) in &mut opened {
            self.queries.iter_mut().for_each(|query| query.vet(new));
        }
        opened.iter().for_each(|(arrival, new)| self.hear(arrival, new, fleet));

        let open = self.queries.iter_mut().filter(|it| !it.is_answered && !opened.is_empty());
        cores.map(open, |query| opened.iter().for_each(|(_, new)| query.take_receipts(new)));

        for (query, agent) in self.reports.check(now, &mut self.queries, &self.receipts, cores) {
            if let Some(place) = self.receipts.topology.place(agent) {
                self.flows[place.part as usize].take_witness(now, place.seat, query);
                self.late_replies.take_witness(now, &self.flows[place.part as usize]);
            }
        }
    }

    fn hear(&mut self, arrival: &Arrival, new: &Opened, fleet: &mut FleetState) {
        let (part, flow) = (new.part, &mut self.flows[new.part]);
        let seats = new.seats | (arrival.aggregate.seats & self.receipts.bypassed[part]);
        let back = seats & self.receipts.seats(part, Presence::Away);
        let back = self.receipts.topology.agents(part, back);
        fleet.absences.returned.extend(back.map(|it| (it, arrival.at)));
        let receipts = Arc::make_mut(&mut self.receipts);
        receipts.insert(new);
        receipts.bypassed[part] -= seats;
        flow.credit(arrival.at, &arrival.route, seats);
        let is_very_late = flow.is_very_late(arrival.at);
        let is_working =
            flow.expected.len() > TUNING.few_hosts && !(seats & flow.expected).is_empty();
        let median = flow.hear(arrival.at, seats);
        let overdue = seats & flow.overdue;
        self.late_replies.take_receipts(arrival.at, flow, seats.len());
        self.heard += seats.len();
        self.awaited.push(part);
        self.lacking.push(part);
        let id = self.receipts.topology.parts[part].id;
        fleet.hear(arrival.at, id, seats, median, arrival.readings);
        fleet.note_slow(arrival.at, id, overdue, is_very_late);
        if is_working {
            self.excuse_neighbours(arrival.at, part);
        }
    }

    /// A store's parts share its link and its relays' budgets. So while the hosts of one are coming
    /// in, another that has yet to bring most of its own is probably just behind them in the queue.
    fn excuse_neighbours(&mut self, now: Time, part: usize) {
        for other in self.receipts.topology.parts_beside(part) {
            if other != part && self.flows[other].lacks_most() {
                self.flows[other].excuse_until(now);
                self.awaited.push(other);
                self.lacking.push(other);
            }
        }
    }
}

/// The new receipts among one part's arrivals. A host's first receipt stands.
///
/// An aggregate with a wrong tag is treated as lost. No relay is blamed, since an agent can spoil an
/// aggregate as well as a relay can.
fn open(
    arrivals: Vec<Arrival>,
    (part, flow): (usize, &mut Flow),
    receipts: &Receipts,
    sweep: &SignedSweep,
) -> Vec<(Arrival, Opened)> {
    let mut heard = receipts.seats(part, Presence::Heard);
    let mut brought = heard - receipts.bypassed[part];
    let open_one = |arrival: Arrival| {
        let (seats, route) = (arrival.aggregate.seats, &arrival.route);
        (!(seats - brought).is_empty() && (seats.len() == 1 || flow.may_fold(route)))
            .then_some(())?;
        let aggregate = Aggregate::try_from(arrival.aggregate.clone()).ok()?;
        let Some(new) = Opened::new(receipts, sweep, (part, heard), &aggregate) else {
            flow.spoil(route);
            flow.ask_again(arrival.at, seats);
            return None;
        };
        (heard, brought) = (heard | seats, brought | seats);
        Some((arrival, new))
    };
    arrivals.into_iter().filter_map(open_one).collect()
}
