//! When a flow orders what it lacks, and from which relays.

use std::time::Duration;

use rand::{Rng, seq::IteratorRandom};

use super::{
    OpenSweep, Presence,
    flow::{Flow, Outlook, Phase},
    patience::Terms,
    routes::{copies, fewer, routes},
    survey::ROUTES_TO_RELAY,
};
use crate::{
    Time,
    querier::{fleet_state::FleetState, pace::MODEST_WIDTH},
    timing::Retry,
    tuning::TUNING,
    wire::{Method, Route, Seats, Task, Turn, Work, split_requests},
};

/// In this many sweeps, every relay asks all of a closed store's hosts. Otherwise one or two could keep
/// a running host switched off or away.
const SWEEPS_TO_ASK_ALL: usize = 16;

impl OpenSweep {
    /// Queues the flow's next orders, if they are due. Returns whether more may follow.
    pub(super) fn order(
        &mut self,
        now: Time,
        part: usize,
        fleet: &FleetState,
        rng: &mut impl Rng,
    ) -> bool {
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
        receipts_at.or(witnesses_at).is_some()
    }

    /// Orders are first repeated once their replies are overdue.
    pub(super) fn repeat_at(&self, flow: &Flow, orders: &Retry) -> Time {
        let (timeout, queue) = (flow.outlook.trip + flow.outlook.slack, self.survey.queue());
        // With few routes, repeats are small and often lost, so they do not back off.
        let due_at = match flow.outlook.routes < ROUTES_TO_RELAY {
            true => orders.sent_at + TUNING.shortest_pause + queue,
            false => orders.due_at(timeout / 2, queue),
        };
        due_at.max(orders.began_at + timeout + queue)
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
        let pause = if flow.lacks_bulk() {
            Duration::ZERO
        } else {
            self.terms.patience.min(TUNING.wary_patience) / 4
        };
        let has_room = self.survey.affords_every_route(false);
        Some(match flow.phase {
            // More relays would only lengthen the queue of a primary that is still working through many
            // hosts. One that merely trickles gets that benefit of the doubt for a limited time.
            Phase::Primary if flow.heard > 0 => {
                let quiet_at = match flow.lacks_bulk() {
                    true if has_room => flow.bulk_at + TUNING.longest_pause,
                    true => flow.news_at + TUNING.longest_pause,
                    false => (flow.bulk_at + pause).max(flow.news_at + TUNING.shortest_pause / 2),
                } + self.survey.queue();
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

    /// The first round is the primary's. The others only ask for the absent hosts, any of which may be back,
    /// in case the primary hides that. All share the later rounds.
    pub(super) fn order_receipts(&mut self, now: Time, part: usize, fleet: &FleetState) {
        // A part that has yet to bring anything goes by the rest of its store.
        let (topology, is_silent) = (&*self.receipts.topology, self.flows[part].is_silent());
        let mut alike = if is_silent { topology.parts_beside(part) } else { part..part + 1 };
        let sole_bringer = alike.find_map(|it| self.flows[it].sole_bringer(now));
        let flow = &mut self.flows[part];
        let round = flow.orders.tries;
        let has_few = flow.expected.len() <= TUNING.few_hosts;
        flow.phase = match flow.phase {
            Phase::Unasked => Phase::Primary,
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
        let some = |hosts| some_of(hosts, self.signed.sweep.serial.number as usize);
        // Hosts come back to an open store at any time, and to a dark one all together.
        let probes = match flow.resting.is_empty() {
            _ if round == 0 && !flow.expected.is_empty() => flow.absent,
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
        let chosen =
            relays.iter().position(|it| it[0].last() == fleet.learned(id).primary.as_ref());
        let primary = chosen.unwrap_or(id.store.index() % relays.len().max(1));
        if round == 0 {
            flow.carriers.primary = relays.get(primary).and_then(|it| it[0].last().copied());
        }
        for (at, routes) in relays.iter().enumerate() {
            let (mut expected, mut absent, mut turn) = (flow.expected, probes, Turn::ALONE);
            let (routes, copies) = if round > 0 {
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

    /// Whether some open route has brought no witness, though others have. It is then asked for a few
    /// of those. Whatever the loss, a relay that never brings one is dead or dropping.
    fn can_check(&self, part: usize, fleet: &FleetState) -> bool {
        let is_unproven = |route: &Route| fleet.is_open(route) && !self.reports.have_crossed(route);
        !self.flows[part].testimony.testified.is_empty()
            && (self.queries.len() == 1 || self.flows[part].testimony.repeats > 0)
            && self.flows[part].kept_up()
            && self.receipts.topology.routes(part).iter().any(is_unproven)
    }

    fn draw_control(&mut self, now: Time, part: usize, fleet: &FleetState, rng: &mut impl Rng) {
        let Flow { testimony, outlook, .. } = &self.flows[part];
        let is_due = testimony.news_at + (2 * outlook.trip).min(TUNING.wary_patience) <= now;
        if testimony.control.is_none()
            && testimony.owed.is_empty()
            && is_due
            && self.can_check(part, fleet)
        {
            let (query, testimony) = (&mut self.queries[0], &mut self.flows[part].testimony);
            let agent = |seat| self.receipts.topology.host(part, seat).0;
            let heard = self.receipts.seats(part, Presence::Heard).iter();
            testimony.control = heard.filter(|&it| !query.was_requested(agent(it))).choose(rng);
            if let Some(seat) = testimony.control {
                query.request_extra(now, agent(seat));
                testimony.request(now, seat, query.index);
            }
        }
    }

    fn next_witnesses_order(&self, now: Time, part: usize, fleet: &FleetState) -> Option<Time> {
        let (flow, testimony) = (&self.flows[part], &self.flows[part].testimony);
        (!testimony.owed.is_empty() || self.can_check(part, fleet)).then_some(())?;
        let is_needed = || {
            let owed = testimony.owed.values().fold(0, |all, it| all | it);
            self.queries.iter().any(|it| !it.is_answered && (owed >> it.index) & 1 == 1)
        };
        (now < self.witnesses_given_up_at(flow, self.terms.last_moment) || is_needed())
            .then_some(())?;
        Some(match testimony.orders.tries {
            _ if self.awaits_copy(now, flow) => Time::NEVER,
            0 => now,
            _ if testimony.has_new
                && flow.expected.is_empty()
                && flow.news_at > testimony.orders.sent_at =>
            {
                now
            }
            _ if testimony.has_new => testimony.orders.sent_at + TUNING.shortest_pause,
            // A first repeat brings in every relay, which is too costly for witnesses that are only queued.
            _ if testimony.repeats == 0 && self.queries.len() > MODEST_WIDTH => {
                self.repeat_at(flow, &testimony.orders).max(testimony.news_at) + TUNING.queueing
            }
            // Each repeat has every report sent again, so it waits while many keep coming.
            _ if testimony.owed.len() > TUNING.few_hosts => self
                .repeat_at(flow, &testimony.orders)
                .max(testimony.news_at + 2 * TUNING.shortest_pause),
            _ => self.repeat_at(flow, &testimony.orders),
        })
    }

    /// Each relay that brings a witness checks it and signs for it, so the primary is asked first, and puts
    /// them in few reports. If it has brought nothing, they are divided among the relays.
    /// All are asked for those that are late or far away, or that a lone query needs.
    fn order_witnesses(&mut self, now: Time, part: usize, fleet: &FleetState) {
        let can_check = self.can_check(part, fleet);
        let (topology, flow) = (&*self.receipts.topology, &mut self.flows[part]);
        let stand_in = flow
            .sole_bringer(now)
            .filter(|&it| flow.carriers.primary.is_some_and(|primary| primary != it));
        let testimony = &mut flow.testimony;
        let (round, is_repeat) = (testimony.orders.tries, !std::mem::take(&mut testimony.has_new));
        if is_repeat {
            testimony.repeats = testimony.repeats.saturating_add(1);
            testimony.orders.repeat(now)
        } else {
            testimony.orders.begin(now)
        }
        // Hosts that are asked ahead have no time for a second trip.
        let is_ahead = !is_repeat && !(testimony.seats() & testimony.asked_ahead).is_empty();
        let is_divided = self.queries.len() > 1
            && !is_ahead
            && testimony.repeats == 0
            && !flow.outlook.is_far
            && stand_in.is_none();
        let is_unproven = |route: &Route| !self.reports.have_crossed(route);
        let request = |(seat, queries)| {
            (seat, self.receipts.witness_request(&self.signed, (part, seat), queries))
        };
        let owed = testimony.owed.iter().map(|(&seat, &queries)| (seat, queries));
        // Checks go along with repeats, or a host that never signs would keep them from being sent.
        let checked = testimony
            .testified
            .iter()
            .filter(|it| can_check && is_repeat && !testimony.owed.contains_key(it.0));
        let checked = checked.map(|(&seat, &query)| (seat, 1 << query));
        let with_checks = Vec::from_iter(owed.chain(checked).map(request));
        let owed = &with_checks[..testimony.owed.len()];
        let turn = self.signed.sweep.serial.number as usize + usize::from(round);
        let relays = routes(fleet, topology, part, turn, is_repeat);
        // A relay takes no turns with others that have brought nothing in a whole repeat.
        let mut proven = relays.iter().filter(|it| !it.iter().all(|route| is_unproven(route)));
        let sole = proven.next().filter(|_| testimony.repeats > 1 && proven.next().is_none());
        let stand_in = stand_in.or(sole.and_then(|it| it[0].last().copied()));
        let carrier = relays.iter().position(|it| flow.carriers.is_working_primary(it[0]));
        for (at, routes) in relays.iter().enumerate() {
            let turn = if is_ahead || stand_in.as_ref() == routes[0].last() {
                Turn::ALONE
            } else {
                Turn::among(at, relays.len(), owed.len(), &flow.outlook)
            };
            let (turn, own) = if is_divided {
                (
                    Turn::ALONE,
                    Vec::from_iter(
                        owed.iter()
                            .filter(|it| carrier.unwrap_or(usize::from(it.0) % relays.len()) == at)
                            .copied(),
                    ),
                )
            } else {
                (if owed.is_empty() { Turn::ALONE } else { turn }, owed.to_vec())
            };
            let with_checks = [&own, &with_checks[owed.len()..]].concat();
            // One route to each relay is nearly always enough, and each costs a signature check.
            let taken =
                if is_repeat && self.survey.affords_every_route(false) { routes.len() } else { 1 };
            let copies = if is_repeat { copies(&relays) } else { TUNING.copies };
            let last_copies = if is_repeat { copies } else { fewer(copies, &self.signed) };
            for route in &routes[..taken] {
                for some in split_requests(
                    if is_unproven(route) { &with_checks } else { &own },
                    &self.signed,
                ) {
                    let (part, work) = (topology.parts[part].id, Work::Witnesses(some.to_vec()));
                    let task = Task { round, part, turn, copies, last_copies, work };
                    self.orders.push(&self.signed, topology, route, task);
                }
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
