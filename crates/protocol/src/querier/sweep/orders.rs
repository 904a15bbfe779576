//! When a flow orders what it lacks, and from which relays.

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use tallyproof_registry::RelayId;

use super::{
    OpenSweep, Presence,
    flow::{Flow, Outlook, Phase},
    patience::Terms,
    routes::{copies, fewer, routes},
    survey::ROUTES_TO_RELAY,
};
use crate::{
    Time,
    querier::fleet_state::FleetState,
    timing::Retry,
    tuning::TUNING,
    wire::{Method, Seats, Task, Turn, Work},
};

/// In this many sweeps, every relay asks all of a closed store's hosts. Otherwise one or two could keep
/// a running host switched off or away.
const SWEEPS_TO_ASK_ALL: usize = 16;

/// While a store's overdue parts lack more hosts than this, asking for them twice would fill a narrow link.
const BACKLOG: usize = 256;

impl OpenSweep {
    /// Whether the primary is working through more of the part's store than its link carries at once. Each
    /// further asker would bring its own budget to that link, and fetch the same replies again.
    pub(super) fn is_link_busy(&self, now: Time, part: usize) -> bool {
        let store = &self.flows[self.receipts.topology.parts_beside(part)];
        let lacking = store.iter().filter(|it| it.due_at() <= now).map(|it| it.expected.len());
        self.queries.len() > 1
            && now < self.terms.last_moment
            && lacking.sum::<usize>() > BACKLOG
            && store.iter().any(|it| it.heard > 0 && now < it.news_at + TUNING.short_patience)
    }

    /// One that trickles keeps the other relays out for a limited time.
    fn is_left_to_primary(&self, now: Time, part: usize) -> bool {
        let flow = &self.flows[part];
        flow.phase == Phase::Primary
            && now < flow.due_at() + TUNING.lag
            && self.is_link_busy(now, part)
    }

    /// The relay that most of a store's parts have learned to prefer, so that one budget paces its link. A
    /// part's own choice wins a tie.
    fn primary(&self, part: usize, fleet: &FleetState) -> Option<RelayId> {
        let topology = &self.receipts.topology;
        let choice = |it: usize| fleet.learned(topology.parts[it].id).primary;
        let mut votes = BTreeMap::<_, usize>::new();
        topology.parts_beside(part).for_each(|it| *votes.entry(choice(it)).or_default() += 1);
        votes.into_iter().max_by_key(|&(relay, votes)| (votes, relay == choice(part)))?.0
    }

    /// Queues the flow's next orders, if they are due. Returns when to look again, if more may follow.
    pub(super) fn order(
        &mut self,
        now: Time,
        part: usize,
        fleet: &FleetState,
        rng: &mut impl Rng,
    ) -> Option<Time> {
        let receipts_at = self.next_receipts_order(now, &self.flows[part], part);
        // Repeats for replies that this querier has yet to open would put it further behind.
        let (flow, backlog) = (&self.flows[part], self.arrivals.backlog(now));
        let is_due = |at: Option<Time>, is_new: bool| {
            at.is_some_and(|at| at <= now && (is_new || now - at >= backlog))
        };
        if is_due(receipts_at, flow.phase == Phase::Unasked) {
            self.order_receipts(now, part, fleet);
        }
        self.draw_control(now, part, fleet, rng);
        let witnesses_at = self.next_witnesses_order(now, part, fleet);
        if is_due(witnesses_at, self.flows[part].testimony.has_new) {
            self.order_witnesses(now, part, fleet);
        }
        receipts_at.into_iter().chain(witnesses_at).min()
    }

    /// Orders are first repeated once their replies are overdue.
    pub(super) fn repeat_at(&self, flow: &Flow, orders: &Retry) -> Time {
        let (timeout, queue) = (flow.outlook.trip + flow.outlook.slack, self.queue_for(flow));
        // With few routes, repeats are small and often lost, so they do not back off.
        let due_at = match flow.outlook.routes < ROUTES_TO_RELAY {
            true => orders.sent_at + TUNING.shortest_pause + queue,
            false => orders.due_at(timeout / 2, queue),
        };
        due_at.max(orders.began_at + timeout + queue)
    }

    /// How much longer a repeat waits while many are due. Once most hosts are in, the parts that lack
    /// most of theirs have met losses and no queue, and all their hosts' patience has yet to begin.
    fn queue_for(&self, flow: &Flow) -> Duration {
        let is_left_behind = flow.lacks_most() && self.survey.pending * 3 < self.heard;
        if is_left_behind { Duration::ZERO } else { self.survey.queue() }
    }

    /// Whether an answer that cannot yet be verified is waiting for more than its flows would.
    fn is_held_up(&self, now: Time) -> bool {
        self.is_catching_up(now) && !self.is_answered()
    }

    /// Orders outlast the answers, to tell late hosts from dead ones.
    fn next_receipts_order(&self, now: Time, flow: &Flow, part: usize) -> Option<Time> {
        if flow.phase == Phase::Unasked {
            return Some(flow.outlook.asked_at);
        }
        // A part that has brought nothing may not have had its order.
        let absent = if flow.heard == 0 { flow.absent } else { flow.resting | flow.unnamed() };
        let missing = flow.expected | absent;
        let (until, _) =
            self.wait(flow, missing, Terms { patience: TUNING.long_patience, ..self.terms });
        let is_asked_once = flow.expected.is_empty()
            && flow.heard > 0
            && flow.unnamed().is_empty()
            && until <= flow.return_at + TUNING.longest_pause;
        ((now < until && !is_asked_once) || (flow.lacks_bulk() && self.is_held_up(now)))
            .then_some(())?;
        let is_scout = self.survey.is_scout(part, self.signed.sweep.serial.number);
        if self.survey.is_stalled && flow.is_silent() && !is_scout {
            return Some(Time::NEVER);
        }
        // Its relays go on asking by themselves, so single hosts need only a few rounds in their time.
        let pause = if flow.lacks_bulk() || flow.outlook.is_far {
            Duration::ZERO
        } else {
            self.terms.patience.min(TUNING.wary_patience) / 4
        };
        let has_room = self.survey.affords_every_route(false);
        // The other relays are no help with lateness that the whole fleet shares.
        let hedge_at = flow.due_at() + self.lag.of_most();
        if flow.phase == Phase::Primary && (flow.due_at()..hedge_at).contains(&now) {
            return Some(hedge_at);
        }
        Some(match flow.phase {
            // More relays would only lengthen the queue of a primary that is still working through many
            // hosts. One that merely trickles gets that benefit of the doubt for a limited time.
            Phase::Primary if flow.heard > 0 => {
                let quiet_at = match flow.lacks_bulk() {
                    true if has_room => flow.bulk_at + TUNING.longest_pause,
                    true => flow.news_at + TUNING.longest_pause,
                    false => (flow.bulk_at + pause).max(flow.news_at + TUNING.shortest_pause / 2),
                } + self.queue_for(flow);
                quiet_at
                    .min(flow.outlook.asked_at + TUNING.wary_patience + TUNING.longest_pause)
                    .max(self.repeat_at(flow, &flow.orders))
            }
            Phase::Shared { .. } if !flow.lacks_bulk() => now,
            _ if has_room && flow.outlook.routes < ROUTES_TO_RELAY => {
                self.repeat_at(flow, &flow.orders)
            }
            _ => self.repeat_at(flow, &flow.orders).max(flow.orders.sent_at + pause * 2),
        })
    }

    /// The first round is the primary's. The others only ask for the absent hosts that may well be back,
    /// in case the primary hides that. All share the later rounds.
    pub(super) fn order_receipts(&mut self, now: Time, part: usize, fleet: &FleetState) {
        // A part that has yet to bring anything goes by the rest of its store.
        let (topology, is_silent) = (&*self.receipts.topology, self.flows[part].is_silent());
        let mut alike = if is_silent { topology.parts_beside(part) } else { part..part + 1 };
        let sole_bringer = alike.find_map(|it| self.flows[it].sole_bringer(now));
        let is_left_to_primary = self.is_left_to_primary(now, part);
        let chosen = match self.flows[part].phase {
            Phase::Unasked => self.primary(part, fleet),
            _ => self.flows[part].carriers.primary,
        };
        let flow = &mut self.flows[part];
        let round = flow.orders.tries;
        let has_few = flow.expected.len() <= TUNING.few_hosts;
        flow.phase = match flow.phase {
            Phase::Unasked => Phase::Primary,
            Phase::Primary if is_left_to_primary => Phase::Primary,
            Phase::Primary if has_few => Phase::Stragglers { since: now, shared_since: now },
            Phase::Primary => Phase::Shared { since: now },
            Phase::Shared { since } if has_few => {
                Phase::Stragglers { since: now, shared_since: since }
            }
            Phase::Stragglers { shared_since, .. } if !has_few => {
                Phase::Shared { since: shared_since }
            }
            same => same,
        };
        // A host that has long been away knocks or checks in when it is back, and is then expected.
        let is_checked =
            (self.signed.sweep.serial.number as usize + part).is_multiple_of(SWEEPS_TO_ASK_ALL);
        let away =
            if is_checked { Seats::default() } else { self.receipts.seats(part, Presence::Away) };
        let some = |hosts| some_of(hosts, self.signed.sweep.serial.number as usize);
        // Hosts come back to an open store at any time, and to a dark one all together.
        let probes = match flow.resting.is_empty() {
            _ if round == 0 && !flow.expected.is_empty() => flow.absent - away,
            true if flow.heard == 0 => some(flow.absent),
            _ => some(flow.resting),
        } | flow.unnamed();
        if round == 0 {
            flow.orders.begin(now)
        } else {
            flow.orders.repeat(now)
        }
        let turn = self.signed.sweep.serial.number as usize + usize::from(round);
        let relays = routes(fleet, topology, part, turn, round > 0);
        let id = topology.parts[part].id;
        let chosen = relays.iter().position(|it| it[0].last() == chosen.as_ref());
        let primary = chosen.unwrap_or(id.store.index() % relays.len().max(1));
        if round == 0 {
            flow.carriers.primary = relays.get(primary).and_then(|it| it[0].last().copied());
        }
        for (at, routes) in relays.iter().enumerate() {
            let (mut expected, mut absent, mut turn) = (flow.expected, probes, Turn::ALONE);
            let (routes, copies) = if is_left_to_primary {
                // Its job ends when its orders do.
                (&routes[..usize::from(at == primary)], TUNING.copies)
            } else if round > 0 {
                if sole_bringer.as_ref() != routes[0].last() {
                    turn = Turn::among(
                        at,
                        relays.len(),
                        (expected | flow.resting).len(),
                        &flow.outlook,
                    );
                }
                // While the fleet is stalled, a scout's relays ask only a host or two at a time.
                if self.survey.is_stalled && is_silent {
                    turn.of = turn.of.max((expected.len() / 2).min(u8::MAX.into()) as u8);
                }
                let taken =
                    if self.survey.affords_every_route(is_silent) { routes.len() } else { 1 };
                (&routes[..taken], copies(&relays))
            } else if at == primary {
                absent = flow.absent;
                (&routes[..], copies(&relays[at..=at]))
            } else if !absent.is_empty() && !fleet.was_dark {
                expected = Seats::default();
                (&routes[..1], TUNING.copies)
            } else {
                continue;
            };
            let last_copies = if round > 0 { copies } else { fewer(copies, &self.signed) };
            for route in routes {
                let method = if flow.carriers.is_spoiled(route) {
                    Method::Singly
                } else {
                    topology.method(part)
                };
                let (part, work) =
                    (topology.parts[part].id, Work::Receipts { expected, absent, method });
                let task = Task { round, part, turn, copies, last_copies, work };
                self.orders.push(&self.signed, topology, route, task);
            }
        }
    }
}

/// A few of these hosts, and others in each sweep.
fn some_of(hosts: Seats, turn: usize) -> Seats {
    let step = hosts.len().div_ceil(2 * TUNING.few_hosts).clamp(1, SWEEPS_TO_ASK_ALL);
    hosts.iter().skip(turn % step).step_by(step).collect()
}

impl Turn {
    /// A few lacking hosts are asked by every relay at once, and more of them in a far store. Mere probes are not that urgent.
    pub(super) fn among(own: usize, relays: usize, lacking: usize, outlook: &Outlook) -> Self {
        let few = TUNING.few_hosts
            * (outlook.trip.div_duration_f64(TUNING.short_patience) as usize).max(1);
        if (1..=few).contains(&lacking) {
            Self::ALONE
        } else {
            Self { own: own as u8, of: relays as u8 }
        }
    }
}
