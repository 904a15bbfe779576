//! Which routes a round of orders takes, and how they are packed into datagrams.

use std::collections::{BTreeMap, BTreeSet};

use arrayvec::ArrayVec;
use smallvec::SmallVec;
use tallyproof_registry::{QuerierId, RelayId};

use super::survey::ROUTES_TO_RELAY;
use crate::{
    Outbox,
    querier::{Topology, fleet_state::FleetState},
    tuning::TUNING,
    wire::{
        Down, Kind, MAX_COPIES, Mac, More, Occupant, Order, Page, Route, SignedSweep, Task, Work,
        fits, split_to_fit,
    },
};

/// How many times a round crosses the network, over all its routes together.
const COPIES_PER_ROUND: usize = 9;

/// The routes that one round takes to one relay.
type ToRelay<'a> = ArrayVec<&'a Route, ROUTES_TO_RELAY>;

/// The orders that are about to leave, by top relay.
#[derive(Default)]
pub struct Orders {
    queued: BTreeMap<RelayId, Vec<Order>>,
    /// The top relays that have replied, and so need not be sent the sweep again.
    pub informed: BTreeSet<RelayId>,
    /// How many times each of the others has been sent orders.
    calls: BTreeMap<RelayId, u32>,
    /// How many times the sweep has been resumed, and by whom at last.
    pub takeovers: u8,
    pub successor: Option<QuerierId>,
}

/// By relay, the routes of one round. Successive rounds, sweeps and parts start at different routes.
/// The relays' first routes, which some rounds take alone, have different top relays if they can.
/// But not in a repeat, since that choice passes over some routes for ever, and one may be the only
/// honest one.
pub fn routes<'a>(
    fleet: &FleetState,
    topology: &'a Topology,
    part: usize,
    round: usize,
    is_repeat: bool,
) -> SmallVec<[ToRelay<'a>; 3]> {
    let mut tops = SmallVec::<[RelayId; 3]>::new();
    let to_relay = |all: &[&'a Route]| {
        let (start, taken) = (part + round, all.len().min(ROUTES_TO_RELAY));
        let is_new = |&at: &usize| is_repeat || !tops.contains(&all[at % all.len()][0]);
        let first = (start..start + all.len()).find(is_new).unwrap_or(start);
        tops.push(all[first % all.len()][0]);
        (0..taken).map(|n| all[(first + n * all.len() / taken) % all.len()]).collect()
    };
    fleet.routes(topology, part).chunk_by(|a, b| a.last() == b.last()).map(to_relay).collect()
}

/// The fewer routes a round takes, the more copies each of them carries. One may be the only route
/// that works, so each carries enough to get through on its own.
pub fn copies(relays: &[ToRelay<'_>]) -> u8 {
    let routes = relays.iter().map(ToRelay::len).sum::<usize>().max(1);
    COPIES_PER_ROUND.div_ceil(routes).clamp(TUNING.copies.into(), MAX_COPIES.into()) as u8
}

/// The copies that bring a first reply to the querier. The whole fleet's replies share its link, and
/// grow with the queries. A fingerprint takes as much as 32 verdicts. With one copy, most parts would lose
/// a datagram, and be asked again through every relay.
pub fn fewer(copies: u8, sweep: &SignedSweep) -> u8 {
    copies.saturating_sub((sweep.sweep.receipt_bits() / 2 / TUNING.queries_per_copy) as u8).max(2)
}

/// `None` if the hosts are all of the registry's first version, which no restore can lose.
fn occupants(task: &Task, topology: &Topology) -> Option<Vec<Occupant>> {
    let Work::Witnesses(requests) = &task.work else { return None };
    let part = topology.part_index(task.part)?;
    let hosts = requests.iter().map(|it| topology.host(part, it.0).0);
    let hosts = hosts.map(|it| (it, &topology.registry.agents[it.index()]));
    let has_any_joined = hosts.clone().any(|it| it.1.since > 1);
    has_any_joined.then(|| hosts.map(|(id, it)| Occupant::new(id, &it.key)).collect())
}

impl Orders {
    pub fn push(&mut self, sweep: &SignedSweep, topology: &Topology, route: &Route, task: Task) {
        let more = More::default().with_any(Order::OCCUPANTS, occupants(&task, topology));
        let pass = route.is_full().then(Mac::default);
        let mut order = Order { route: route.clone(), task, mac: Mac::default(), pass, more };
        if let Work::Witnesses(all) = &order.task.work
            && all.len() > 1
            && !order.more.0.is_empty()
            && !fits(&order, sweep.bytes.len())
        {
            for half in all.chunks(all.len().div_ceil(2)) {
                let task = Task { work: Work::Witnesses(half.into()), ..order.task };
                self.push(sweep, topology, route, task);
            }
        } else if let Some(key) = route.last().and_then(|&last| topology.relay_key(last)) {
            order.task = order.task.after_takeovers(self.takeovers);
            order.mac = order.mac_under(key, &sweep.digest);
            let key = order.middle().and_then(|middle| topology.relay_key(middle));
            order.pass = key.map(|key| order.pass_under(key, &sweep.digest));
            self.queued.entry(route[0]).or_default().push(order);
        }
    }

    /// A top relay that has yet to reply gets the sweep with the first datagram of each call, or
    /// with every one while the sweep `is_new`, since datagrams overtake each other. It gets the pages
    /// too, ever more seldom.
    pub fn send(
        &mut self,
        sweep: &SignedSweep,
        is_new: bool,
        topology: &Topology,
        out: &mut Outbox,
    ) {
        for (top, orders) in std::mem::take(&mut self.queued) {
            let Some(key) = topology.relay_key(top) else { continue };
            let address = topology.registry.relays[top.index()].address;
            let querier = self.successor.unwrap_or(sweep.sweep.serial.querier);
            let mut bytes = if self.informed.contains(&top) { &[][..] } else { &sweep.bytes };
            let calls = self.calls.entry(top).or_default();
            *calls += 1;
            if !bytes.is_empty() && calls.is_power_of_two() {
                let count = Page::to_send(sweep.pages_needed(), MAX_COPIES);
                for page in sweep.draw_pages((querier, *calls), count).map(Down::Page) {
                    out.write(address, 1, |buffer| {
                        key.write(buffer, Kind::FromQuerier, querier.0.into(), &page, &[]);
                    });
                }
            }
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
