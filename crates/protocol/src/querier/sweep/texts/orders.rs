//! Asks each part for the texts that it owes, through its relays and without them.

use std::collections::BTreeMap;

use tallyproof_sketch::QueryMask;

use crate::{
    Outbox, Time,
    querier::{
        fleet_state::FleetState,
        paths::Paths,
        sweep::{
            OpenSweep,
            direct::{Chore, context, link},
            routes::routes,
        },
    },
    relay::Part,
    timing::Retry,
    tuning::TUNING,
    wire::{FromAgent, Task, Turn, WitnessRequest, Work, split_requests},
};

/// When a host is first asked by each path.
#[derive(Clone, Copy)]
pub struct Start {
    pub direct: Time,
    pub relayed: Time,
    pub need: Need,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// It is asked until its group is named.
    Sought,
    /// It is asked until its reply comes unchanged, just as a match would be.
    Decoy,
    /// It has yet to be heard. Any reply ends the asking.
    Spare,
}

impl Start {
    pub fn spare(now: Time) -> Self {
        Self { direct: Time::NEVER, relayed: now, need: Need::Spare }
    }
}

/// What one part owes.
#[derive(Default)]
pub struct Owed {
    /// By seat and query.
    texts: BTreeMap<(u8, u8), Start>,
    pub news_at: Option<Time>,
    /// The last tick that looked at them. What starts after it is new.
    seen_at: Time,
    orders: Retry,
    links: Part,
    chore: Chore,
}

impl Owed {
    pub fn request(&mut self, seat: u8, query: usize, start: Start) {
        // A request is new only if it starts after the last look.
        let next = self.seen_at + std::time::Duration::from_micros(1);
        let (direct, relayed) = (start.direct.max(next), start.relayed.max(next));
        let known =
            self.texts.entry((seat, query as u8)).or_insert(Start { direct, relayed, ..start });
        *known = Start {
            direct: known.direct.min(direct),
            relayed: known.relayed.min(relayed),
            need: known.need.min(start.need),
        };
    }

    pub fn need(&self, seat: u8, query: usize) -> Option<Need> {
        self.texts.get(&(seat, query as u8)).map(|it| it.need)
    }

    pub fn strike_off(&mut self, seat: u8, query: usize) {
        self.texts.remove(&(seat, query as u8));
    }

    pub fn forget(&mut self, query: usize) {
        self.texts.retain(|it, _| usize::from(it.1) != query);
    }

    /// Puts off the requests that relays would now see for the first time.
    fn keep_from_relays(&mut self, now: Time) {
        let next = now + std::time::Duration::from_micros(1);
        let new = self.texts.values_mut().filter(|it| self.seen_at < it.relayed);
        new.for_each(|it| it.relayed = it.relayed.max(next));
    }

    /// The query of each match that relays are about to see asked for the first time.
    pub fn about_to_show(&self, now: Time) -> impl Iterator<Item = u8> {
        let is_new = move |it: &Start| self.seen_at < it.relayed && it.relayed <= now;
        self.texts
            .iter()
            .filter(move |it| it.1.need == Need::Sought && is_new(it.1))
            .map(|it| it.0.1)
    }

    /// Those that one path should be asking for by now, and those of them that are new.
    fn due(&self, now: Time, path: fn(&Start) -> Time) -> [Vec<(u8, u8)>; 2] {
        [Time::default(), self.seen_at].map(|since| {
            let due = self.texts.iter().filter(|it| since < path(it.1) && path(it.1) <= now);
            due.map(|it| *it.0).collect()
        })
    }
}

impl OpenSweep {
    pub(super) fn order_texts(
        &mut self,
        now: Time,
        (fleet, paths): (&FleetState, &mut Paths),
        out: &mut Outbox,
    ) {
        let mut parts = std::mem::take(&mut self.texts.0);
        for (&part, owed) in parts.iter_mut().filter(|it| !it.1.texts.is_empty()) {
            self.ask_for_texts_directly(now, (part, owed), paths, out);
            if self.may_be_uncopied(now, &self.flows[part], now) {
                owed.keep_from_relays(now);
            }
            let [due, new] = owed.due(now, |it| it.relayed);
            if !new.is_empty() {
                owed.orders.begin(now);
            } else if !due.is_empty() && self.repeat_texts_at(part, owed, due.len()) <= now {
                owed.orders.repeat(now);
            }
            if owed.orders.tries > 0 && owed.orders.sent_at == now {
                self.order_texts_of_relays((part, owed.orders), &due, fleet);
            }
            owed.seen_at = now;
        }
        self.texts.0 = parts;
        self.orders.send(&self.signed, false, &self.receipts.topology, out);
    }

    /// Each repeat has the texts that are on their way sent again, so it waits while many keep coming.
    fn repeat_texts_at(&self, part: usize, owed: &Owed, due: usize) -> Time {
        let news_at = owed.news_at.filter(|_| due > TUNING.few_hosts).unwrap_or_default();
        self.repeat_at(&self.flows[part], &owed.orders).max(news_at + 2 * TUNING.shortest_pause)
    }

    /// The relay that brought the part's receipts is asked first. All share the repeats.
    fn order_texts_of_relays(
        &mut self,
        (part, orders): (usize, Retry),
        due: &[(u8, u8)],
        fleet: &FleetState,
    ) {
        let (topology, flow) = (&*self.receipts.topology, &self.flows[part]);
        let (round, is_repeat) = (orders.tries - 1, orders.began_at < orders.sent_at);
        let turn = self.signed.sweep.serial.number as usize + usize::from(round);
        let mut relays = routes(fleet, topology, part, if is_repeat { turn } else { 0 }, true);
        let first = flow.sole_bringer(orders.sent_at).or(flow.carriers.primary);
        if !is_repeat && relays.iter().any(|it| it[0].last() == first.as_ref()) {
            relays.retain(|it| it[0].last() == first.as_ref());
        }
        let requests = self.text_requests(part, due);
        for (at, routes) in relays.iter().enumerate() {
            for some in split_requests(&requests, &self.signed) {
                let task = Task {
                    round,
                    part: topology.parts[part].id,
                    turn: Turn::among(at, relays.len(), requests.len(), &flow.outlook),
                    copies: TUNING.copies,
                    last_copies: TUNING.copies,
                    work: Work::Texts(some.to_vec()),
                };
                self.orders.push(&self.signed, topology, routes[0], task);
            }
        }
    }

    fn ask_for_texts_directly(
        &self,
        now: Time,
        (part, owed): (usize, &mut Owed),
        paths: &mut Paths,
        out: &mut Outbox,
    ) {
        let (topology, [due, new]) = (&self.receipts.topology, owed.due(now, |it| it.direct));
        if due.is_empty() {
            return;
        }
        if !new.is_empty() {
            link(&mut owed.links, (part, new.iter().map(|it| it.0).collect()), topology, paths);
            owed.chore.order_at = now;
        }
        let id = topology.parts[part].id;
        let task = |round| {
            let work = Work::Texts(self.text_requests(part, &due));
            Task { round, part: id, turn: Turn::ALONE, copies: 1, last_copies: 1, work }
        };
        let budget = paths.budgets.entry(id.store).or_default();
        owed.chore.run(task, &mut context(now, &self.signed, &mut owed.links, budget), out);
    }

    fn text_requests(&self, part: usize, due: &[(u8, u8)]) -> Vec<(u8, WitnessRequest)> {
        let request = |of_seat: &[(u8, u8)]| {
            let queries: QueryMask = of_seat.iter().map(|it| it.1).collect();
            let (agent, key) = self.receipts.key_of(part, of_seat[0].0);
            let token = key.text_token(&self.signed.digest, agent, queries);
            (of_seat[0].0, WitnessRequest { queries, token })
        };
        due.chunk_by(|a, b| a.0 == b.0).map(request).collect()
    }

    /// Takes a reply that this host is known to have sent, if it is a text.
    pub(in crate::querier::sweep) fn take_direct_text(
        &mut self,
        now: Time,
        (part, seat): (usize, u8),
        reply: &FromAgent,
        paths: &mut Paths,
    ) -> Option<()> {
        let FromAgent::Text { query, text, echo, .. } = reply else { return None };
        let (owed, id) = (self.texts.0.get_mut(&part)?, self.receipts.topology.parts[part].id);
        let (job, budget) = (owed.chore.job.as_mut()?, paths.budgets.get_mut(&id.store)?);
        owed.links.link(seat)?;
        budget.take_echo(now, (id, seat), *echo);
        job.take_reply(seat, reply, &mut context(now, &self.signed, &mut owed.links, budget));
        self.take_text(now, (part, seat), (*query).into(), text)
    }
}
