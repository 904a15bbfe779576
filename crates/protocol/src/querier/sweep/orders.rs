//! Turns what a flow lacks into orders over several routes, and packs them into datagrams.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{Rng, seq::IteratorRandom};
use tallyproof_registry::RelayId;

use super::{OpenQuery, OpenSweep, Presence};
use crate::{
    Outbox, Time,
    querier::{Topology, fleet_state::FleetState},
    tuning::TUNING,
    wire::{
        Down, Kind, MAX_COPIES, Method, Order, Route, Seats, SignedSweep, Task, Turn, Work,
        split_requests, split_to_fit,
    },
};

/// A round takes up to this many routes to each relay.
pub const ROUTES_TO_RELAY: usize = 3;

/// How many times a round crosses the network, over all its routes together.
const COPIES_PER_ROUND: usize = 9;

/// In one sweep of this many, every relay asks all of a closed store's hosts. Otherwise one or two
/// could keep a running host switched off or away.
const SWEEPS_PER_AUDIT: usize = 16;

/// The orders that are about to leave, by top relay.
#[derive(Default)]
pub struct Orders {
    queued: BTreeMap<RelayId, Vec<Order>>,
    /// The top relays that have replied, and so need not be sent the sweep again.
    pub informed: BTreeSet<RelayId>,
}

impl OpenSweep {
    /// Queues the flow's next orders, if they are due. Returns whether more may follow.
    pub(super) fn order(
        &mut self,
        now: Time,
        part: usize,
        fleet: &FleetState,
        rng: &mut impl Rng,
    ) -> bool {
        self.order_receipts(now, part, fleet) | self.order_witnesses(now, part, fleet, rng)
    }

    /// The work is the primary's, and the other relays only probe. Once it is late, all share it.
    fn order_receipts(&mut self, now: Time, part: usize, fleet: &FleetState) -> bool {
        let (is_stalled, is_scout) = (self.is_stalled, self.is_scout(part));
        // A part that has yet to bring anything goes by the rest of its store.
        let is_silent = self.flows[part].is_silent();
        let mut alike =
            if is_silent { self.receipts.topology.parts_beside(part) } else { part..part + 1 };
        let sole_bringer = alike.find_map(|it| self.flows[it].sole_bringer(now));
        let (topology, flow) = (&*self.receipts.topology, &mut self.flows[part]);
        let is_repeat = !flow.receipt_orders.is_unsent();
        if is_repeat && !flow.lacks_receipts(now, self.last_moment) {
            return false;
        }
        if is_repeat && is_stalled && !is_scout && flow.is_silent() {
            return true;
        }
        // A silent store may have only one route that works, and little time to find it.
        let rescue = self.silent_pause.filter(|_| flow.is_silent());
        let (wait, is_rescue) = wait_for_turn(self.repeat_turn, rescue);
        let is_late = is_repeat && flow.calls_for_help(now, wait);
        let way = (flow.round_trip, topology.routes(part).len());
        let Some(round) = flow.receipt_orders.take(now, way, wait) else {
            return true;
        };
        let relays = routes(
            fleet,
            topology,
            part,
            self.signed.sweep.serial.number as usize + usize::from(round),
            round > 0,
        );
        let number = fleet.primary(topology.parts[part].id);
        let primary = number % relays.len().max(1);
        flow.primary = flow.primary.or_else(|| Some((*relays.get(primary)?[0].last()?, number)));
        let sweep = self.signed.sweep.serial.number as usize;
        let is_audit = round == 0 && (sweep + part).is_multiple_of(SWEEPS_PER_AUDIT);
        // Hosts come back to an open store at any time, and any one relay may be the honest one.
        let is_open = round == 0 && !flow.expected.is_empty();
        for (at, routes) in relays.iter().enumerate() {
            let probes =
                if is_audit || is_open { flow.absent } else { flow.probes | flow.unnamed() };
            let (mut expected, mut absent, mut turn) = (flow.expected, probes, Turn::ALONE);
            let (routes, copies) = if is_late {
                if sole_bringer.as_ref() != routes[0].last() {
                    turn = Turn::among(at, relays.len(), expected.len());
                }
                // While the fleet is stalled, a scout's relays ask only a host or two at a time.
                if is_stalled && flow.is_silent() {
                    turn.of = turn.of.max((expected.len() / 2).min(u8::MAX.into()) as u8);
                }
                (repeat_over(routes, wait, is_rescue), copies(&relays))
            } else if at == primary {
                absent = if round == 0 { flow.absent } else { absent };
                (&routes[..], copies(&relays[at..=at]))
            } else if round == 0 && !absent.is_empty() && (is_scout || !fleet.was_dark) {
                expected = Seats::default();
                (&routes[..1], TUNING.copies)
            } else {
                continue;
            };
            let last_copies = if round > 0 { copies } else { fewer(copies, &self.signed) };
            for route in routes {
                let method =
                    if flow.is_spoiled(route) { Method::Singly } else { topology.method(part) };
                let work = Work::Receipts { expected, absent, method };
                let part = topology.parts[part].id;
                let task = Task { round, part, turn, copies, last_copies, work };
                self.orders.push(&self.signed, topology, route, task);
            }
        }
        true
    }

    /// Every relay is asked for witnesses, since they are few and come last. One that has brought
    /// none is then asked for a few that others have brought, until it does. Whatever the loss, a
    /// relay that never does is dead or dropping.
    fn order_witnesses(
        &mut self,
        now: Time,
        part: usize,
        fleet: &FleetState,
        rng: &mut impl Rng,
    ) -> bool {
        let (topology, flow) = (&*self.receipts.topology, &mut self.flows[part]);
        let is_unproven = |route: &Route| fleet.is_open(route) && !self.reports.have_crossed(route);
        let can_check = !flow.testified.is_empty()
            && flow.kept_up()
            && topology.routes(part).iter().any(is_unproven);
        let is_check = can_check && flow.witnesses.is_empty();
        if flow.witnesses.is_empty() && !is_check {
            return false;
        }
        if flow.witnesses_due_at(topology.routes(part).len(), self.last_moment) <= now {
            let is_owed = |query: &&OpenQuery| {
                !query.is_answered && flow.witnesses.values().any(|it| (it >> query.index) & 1 == 1)
            };
            if !self.queries.iter().filter(is_owed).any(|it| it.is_held_up) {
                return self.queries.iter().any(|it| is_owed(&it));
            }
        }
        if is_check && flow.needs_control(now) {
            let (query, agent) = (&mut self.queries[0], |seat| topology.host(part, seat).0);
            let heard = self.receipts.seats(part, Presence::Heard).iter();
            flow.control = heard.filter(|&it| !query.was_requested(agent(it))).choose(rng);
            if let Some(seat) = flow.control {
                query.request_extra(agent(seat));
                flow.request(now, seat, query.index);
            }
        }
        let way = (flow.round_trip, topology.routes(part).len());
        let rescue = self.mute_pause.filter(|_| flow.is_mute(now));
        let (wait, is_rescue) = wait_for_turn(self.repeat_turn, rescue);
        let Some(round) = flow.witness_orders.take(now, way, wait) else {
            return true;
        };
        let request = |(seat, queries)| {
            (seat, self.receipts.witness_request(&self.signed, (part, seat), queries))
        };
        let lacking = flow.witnesses.iter().map(|(&seat, &queries)| (seat, queries));
        let is_repeat = flow.witness_orders.is_repeat();
        // Checks go along with repeats, or a host that never signs would keep them from being sent.
        let has_checks = is_check || (can_check && is_repeat);
        let checked =
            flow.testified.iter().filter(|it| has_checks && !flow.witnesses.contains_key(it.0));
        let checked = checked.map(|(&seat, &query)| (seat, 1 << query));
        let requests = Vec::from_iter(lacking.chain(checked).map(request));
        let relays = routes(
            fleet,
            topology,
            part,
            self.signed.sweep.serial.number as usize + usize::from(round),
            is_repeat,
        );
        for (at, routes) in relays.iter().enumerate() {
            let lacking = if is_check { &requests[..] } else { &requests[..flow.witnesses.len()] };
            let turn = match flow.stand_in(now).as_ref() == routes[0].last() {
                true => Turn::ALONE,
                false => Turn::among(at, relays.len(), lacking.len()),
            };
            // One route to each relay is nearly always enough, and each costs a signature check.
            let (routes, copies) = match is_repeat {
                true => (repeat_over(routes, wait, is_rescue), copies(&relays)),
                false => (&routes[..1], TUNING.copies),
            };
            let last_copies = if is_repeat { copies } else { fewer(copies, &self.signed) };
            for route in routes.iter().filter(|route| !is_check || is_unproven(route)) {
                let requests = if is_unproven(route) { &requests } else { lacking };
                for some in split_requests(requests, &self.signed) {
                    let work = Work::Witnesses(some.to_vec());
                    let part = topology.parts[part].id;
                    let task = Task { round, part, turn, copies, last_copies, work };
                    self.orders.push(&self.signed, topology, route, task);
                }
            }
        }
        true
    }
}

impl Turn {
    /// A few lacking hosts are asked by every relay at once. Mere probes are not that urgent.
    fn among(own: usize, relays: usize, lacking: usize) -> Self {
        if (1..=TUNING.few_hosts).contains(&lacking) {
            Self::ALONE
        } else {
            Self { own: own as u8, of: relays as u8 }
        }
    }
}

/// By relay, the routes of one round. Successive rounds, sweeps and parts start at different routes.
/// The relays' first routes, which some rounds take alone, have different top relays if they can.
/// But not in a repeat, since that choice passes over some routes for ever, and one may be the only
/// honest one.
fn routes<'a>(
    fleet: &FleetState,
    topology: &'a Topology,
    part: usize,
    round: usize,
    is_repeat: bool,
) -> Vec<Vec<&'a Route>> {
    let mut tops = Vec::new();
    let to_relay = |all: &[&'a Route]| {
        let (start, taken) = (part + round, all.len().min(ROUTES_TO_RELAY));
        let is_new = |&at: &usize| is_repeat || !tops.contains(&all[at % all.len()][0]);
        let first = (start..start + all.len()).find(is_new).unwrap_or(start);
        tops.push(all[first % all.len()][0]);
        (0..taken).map(|n| all[(first + n * all.len() / taken) % all.len()]).collect()
    };
    fleet.routes(topology, part).chunk_by(|a, b| a.last() == b.last()).map(to_relay).collect()
}

/// The least pause between repeats, and whether each is a rescue, which takes every route.
fn wait_for_turn(turn: Duration, rescue: Option<Duration>) -> (Duration, bool) {
    match rescue {
        Some(pause) if pause <= TUNING.longest_pause => (turn.min(pause), true),
        Some(pause) if pause < turn * ROUTES_TO_RELAY as u32 && turn > TUNING.shortest_pause => {
            (pause, true)
        }
        _ => (turn, false),
    }
}

/// Which of the routes to a relay a repeat takes. While so many flows lack something that each must
/// wait its `turn`, each takes one route at a time.
fn repeat_over<'a, 'b>(
    routes: &'a [&'b Route],
    turn: Duration,
    is_rescue: bool,
) -> &'a [&'b Route] {
    if turn > TUNING.shortest_pause && !is_rescue { &routes[..1] } else { routes }
}

/// The fewer routes a round takes, the more copies each of them carries. One may be the only route
/// that works, so each carries enough to get through on its own.
fn copies(relays: &[Vec<&Route>]) -> u8 {
    let routes = relays.iter().map(Vec::len).sum::<usize>().max(1);
    COPIES_PER_ROUND.div_ceil(routes).clamp(TUNING.copies.into(), MAX_COPIES.into()) as u8
}

/// The copies that bring a first reply to the querier. The whole fleet's replies share its link, and
/// grow with the queries.
fn fewer(copies: u8, sweep: &SignedSweep) -> u8 {
    copies.saturating_sub((sweep.sweep.queries() / TUNING.queries_per_copy) as u8).max(1)
}

impl Orders {
    fn push(&mut self, sweep: &SignedSweep, topology: &Topology, route: &Route, task: Task) {
        if let Some(key) = route.last().and_then(|&last| topology.relay_key(last)) {
            let mut order = Order::new(key, &sweep.digest, route.clone(), task);
            let key = order.middle().and_then(|middle| topology.relay_key(middle));
            order.pass = key.map(|key| order.pass_under(key, &sweep.digest));
            self.queued.entry(route[0]).or_default().push(order);
        }
    }

    /// A top relay that has yet to reply gets the sweep with the first datagram of each call, or
    /// with every one while the sweep `is_new`, since datagrams overtake each other.
    pub fn send(
        &mut self,
        sweep: &SignedSweep,
        is_new: bool,
        topology: &Topology,
        out: &mut Outbox,
    ) {
        for (top, orders) in std::mem::take(&mut self.queued) {
            let Some(key) = topology.relay_key(top) else { continue };
            let (address, querier) =
                (topology.registry.relays[top.index()].address, sweep.sweep.serial.querier);
            let mut bytes = if self.informed.contains(&top) { &[][..] } else { &sweep.bytes };
            let mut rest = &orders[..];
            while let Some(orders) = split_to_fit(rest, bytes.len()).next() {
                let message = Down::Orders { sweep: sweep.id(), orders: orders.into() };
                let copies = orders.iter().map(|it| it.task.copies).min().unwrap_or(1);
                out.write(address, copies, |buffer| {
                    key.write(buffer, Kind::FromQuerier, querier.0.into(), &message, bytes);
                });
                (rest, bytes) = (&rest[orders.len()..], if is_new { bytes } else { &[] });
            }
        }
    }
}
