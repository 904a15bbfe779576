//! When a flow orders the witnesses that it owes, and from which relays.

use std::time::Duration;

use rand::{Rng, seq::IteratorRandom};
use tallyproof_sketch::QueryMask;

use super::{
    OpenSweep, Presence, TICK,
    flow::Flow,
    routes::{copies, fewer, routes},
};
use crate::{
    Time,
    querier::fleet_state::FleetState,
    tuning::TUNING,
    wire::{Route, Task, Turn, Work, split_requests},
};

/// How long a primary may bring none of the witnesses that are due, and still have them to itself. That
/// sits out most outages and slow hosts, which no other relay could get round either.
const PRIMARY_ALONE_FOR: Duration = Duration::from_millis(460);

impl OpenSweep {
    /// Whether the part's witnesses are left to its primary, and gathered into few orders. They are while
    /// it works, and all their queries are still waiting for receipts anyway, or its link is busy.
    fn is_unhurried(&self, now: Time, part: usize, fleet: &FleetState) -> bool {
        let Flow { testimony, outlook, carriers, .. } = &self.flows[part];
        let leads_to_it = |route| carriers.is_working_primary(route) && fleet.is_open(route);
        let has_time = || {
            !outlook.is_far
                && now
                    < testimony.owing_since.max(testimony.news_at)
                        + outlook.trip
                        + PRIMARY_ALONE_FOR
                && !testimony.owes_any(self.pressing)
                && !testimony.asked_ahead.iter().any(|it| testimony.owed.contains_key(&it))
        };
        self.queries.len() > 1
            && testimony.repeats == 0
            && (has_time() || self.is_link_busy(now, part))
            && self.receipts.topology.routes(part).iter().any(leads_to_it)
    }

    /// The queries whose overdue witnesses are worth the path with no relay. A full sample can spare a
    /// few, so in company it does without until it waits for nothing else.
    pub(super) fn needy_queries(&self) -> QueryMask {
        let open = self.queries.iter().filter(|it| !it.is_answered);
        let needy = open.filter(|it| self.queries.len() == 1 || it.stragglers() == 0);
        needy.map(|it| it.index as u8).collect::<QueryMask>() | self.pressing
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

    pub(super) fn draw_control(
        &mut self,
        now: Time,
        part: usize,
        fleet: &FleetState,
        rng: &mut impl Rng,
    ) {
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

    pub(super) fn next_witnesses_order(
        &self,
        now: Time,
        part: usize,
        fleet: &FleetState,
    ) -> Option<Time> {
        let (flow, testimony) = (&self.flows[part], &self.flows[part].testimony);
        (!testimony.owed.is_empty() || self.can_check(part, fleet)).then_some(())?;
        let is_needed = || {
            let owed = testimony.owed.values().fold(QueryMask::default(), |all, &it| all | it);
            self.queries.iter().any(|it| !it.is_answered && owed.contains(it.index as u8))
        };
        (now < self.witnesses_given_up_at(flow, self.terms.last_moment) || is_needed())
            .then_some(())?;
        Some(match testimony.orders.tries {
            _ if self.awaits_copy(now, flow) => now + TICK,
            tries if self.is_unhurried(now, part, fleet) => {
                let after = |time: Time| time + TUNING.longest_pause;
                match testimony.has_new {
                    true if flow.lacks_bulk() => after(testimony.new_since),
                    true if tries == 0 => now,
                    true => after(testimony.orders.sent_at),
                    false => (self.repeat_at(flow, &testimony.orders) + TUNING.queueing)
                        .max(after(testimony.orders.sent_at.max(testimony.news_at))),
                }
            }
            0 => now,
            _ if testimony.has_new
                && flow.expected.is_empty()
                && flow.news_at > testimony.orders.sent_at =>
            {
                now
            }
            _ if testimony.has_new => testimony.orders.sent_at + TUNING.shortest_pause,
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
    pub(super) fn order_witnesses(&mut self, now: Time, part: usize, fleet: &FleetState) {
        let can_check = self.can_check(part, fleet);
        let is_unhurried = self.is_unhurried(now, part, fleet);
        let (topology, flow) = (&*self.receipts.topology, &mut self.flows[part]);
        let stand_in = flow
            .sole_bringer(now)
            .filter(|&it| flow.carriers.primary.is_some_and(|primary| primary != it));
        let came_late = flow.sample > Some(flow.outlook.trip + TUNING.wary_patience);
        let testimony = &mut flow.testimony;
        let (round, is_new) = (testimony.orders.tries, std::mem::take(&mut testimony.has_new));
        let is_repeat = !is_new && !is_unhurried;
        if is_new {
            testimony.orders.begin(now);
        } else {
            let count = if is_repeat { &mut testimony.repeats } else { &mut testimony.reminders };
            *count = count.saturating_add(1);
            testimony.orders.repeat(now);
        }
        // Hosts that are asked ahead have no time for a second trip. Nor has a part whose receipts came
        // late, and a lone query's witnesses are too few to make that worse.
        let is_ahead = is_new
            && (!(testimony.seats() & testimony.asked_ahead).is_empty()
                || (came_late && self.queries.len() == 1));
        let is_divided = self.queries.len() > 1
            && !is_ahead
            && testimony.repeats == 0
            && (!flow.outlook.is_far || is_unhurried)
            && stand_in.is_none();
        let is_unproven = |route: &Route| !self.reports.have_crossed(route);
        let request = |(seat, queries)| {
            (seat, self.receipts.witness_request(&self.signed, (part, seat), queries))
        };
        let owed =
            Vec::from_iter(testimony.owed.iter().map(|(&seat, &queries)| request((seat, queries))));
        // Checks go along with repeats, or a host that never signs would keep them from being sent.
        let checked = testimony
            .testified
            .iter()
            .filter(|it| can_check && is_repeat && !testimony.owed.contains_key(it.0));
        let checked = checked.map(|(&seat, &query)| (seat, QueryMask::only(query)));
        let checks = Vec::from_iter(checked.map(request));
        // A relay reports over every route that has brought it an order, so only a reminder takes another.
        let turn = if is_divided { testimony.reminders } else { round };
        let turn = self.signed.sweep.serial.number as usize + usize::from(turn);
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
            let with_checks = [&own[..], &checks].concat();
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
