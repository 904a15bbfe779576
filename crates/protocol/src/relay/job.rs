//! What a relay does for one part in one sweep: it asks for the missing receipts or witnesses, pass
//! after pass, and reports what comes. It stops soon after the querier's orders do.
//!
//! A request that is only waiting in a queue must not be sent again, or a slow store is made slower
//! still. So a pass is repeated in full only once some reply shows that it has been through the
//! store. Until then the passes are probes, of a few hosts each.

use std::time::Duration;

use tallyproof_registry::{MAX_PATHS, RelayId, RelayView, SecretKey};

use super::{
    budget::{Budget, age, has_left_since},
    receipts::Receipts,
    stores::Part,
    witnesses::Witnesses,
};
use crate::{
    Outbox, Time,
    tuning::TUNING,
    wire::{
        Content, FromAgent, Kind, More, PartId, Reply, Request, Route, Seats, SignedSweep, Task,
        ToAgent, Turn, Work,
    },
};

/// About what a datagram takes on the link besides its sweep and its receipts or witness.
const OVERHEAD_BYTES: usize = 64;
const WITNESS_BYTES: usize = 84;

/// About as many hosts as a first pass asks.
const MANY_HOSTS: f64 = 16.0;

/// More hosts than this are seldom missing by chance.
const LOST_BY_CHANCE: usize = 8;

/// Even a narrow link has room to ask this many hosts at once.
const CHEAP_TO_ASK: usize = 64;

/// A reply that comes later than this after the order is too late for any answer.
const USEFUL_FOR: Duration = Duration::from_secs(3);

/// A part that stays silent is searched no more often than this.
const SEARCH_EVERY: Duration = Duration::from_secs(3);

pub struct Job {
    pub part: PartId,
    /// Whether its sweep may be a recording. It then asks only as repeats do, until a host replies.
    pub is_doubted: bool,
    goods: Goods,
    round: u8,
    turn: Turn,
    copies: u8,
    last_copies: u8,
    /// The routes that have brought an order, all of which carry the news.
    routes: Vec<Route>,
    /// With no new order, the job stops asking at this time.
    expires_at: Time,
    started_at: Time,
    passes: u8,
    /// The passes since the relays began to take turns, which they must all count alike.
    turns: u8,
    /// When the latest pass ended. `None` if the next should start at once.
    passed_at: Option<Time>,
    /// When the latest full pass began, and how many passes there have been since with no reply.
    full_pass_at: Time,
    unanswered: u8,
    /// When such a reply last came.
    answered_at: Time,
    /// No pass starts before this, since it would be of no use.
    held_until: Time,
    /// When each pass of the last moments began, and whom it asked.
    recent: Vec<(Time, Seats)>,
    /// The hosts that have been asked at least once, and at least twice.
    asked: [Seats; 2],
    /// The hosts that probes have had, so that the next take others.
    probed: Seats,
    has_probed_all: bool,
    is_searching: bool,
    /// The seats of the present pass that the budget has yet to allow.
    queue: Seats,
    /// Those that the latest round has yet to list, since a long list comes in several orders.
    unlisted: Seats,
    ask_at: Option<Time>,
    /// The hosts that were passed over and have since said hello, and when to ask the next of them.
    returned: Seats,
    ask_returned_at: Option<Time>,
    report_at: Option<Time>,
}

enum Goods {
    Receipts(Box<Receipts>),
    Witnesses(Witnesses),
}

/// The hosts to ask.
#[derive(Clone, Copy, Default)]
pub struct Wanted {
    /// Each of these speaks for many, so every relay asks them in every pass.
    pub collectors: Seats,
    pub in_turn: Seats,
}

/// What a job needs of its relay.
pub struct Context<'a> {
    pub now: Time,
    pub relay: RelayId,
    /// What it takes to check witnesses and report them. A querier's own jobs report nothing.
    pub signer: Option<(&'a SecretKey, &'a RelayView)>,
    pub sweep: &'a SignedSweep,
    pub part: &'a mut Part,
    pub budget: &'a mut Budget,
}

impl Job {
    pub fn new(task: &Task, cx: &Context<'_>) -> Self {
        let goods = match task.work {
            Work::Receipts { .. } => Goods::Receipts(Box::new(Receipts::new(cx))),
            Work::Witnesses(_) => Goods::Witnesses(Witnesses::default()),
        };
        let (routes, expires_at, passes, passed_at, queue, ask_at, report_at) = Default::default();
        let &Task { part, round, turn, copies, last_copies, .. } = task;
        Self {
            part,
            is_doubted: false,
            goods,
            round,
            turn,
            copies,
            last_copies,
            routes,
            expires_at,
            started_at: cx.now,
            passes,
            turns: 0,
            passed_at,
            full_pass_at: cx.now,
            unanswered: 0,
            answered_at: Time::default(),
            held_until: Time::default(),
            is_searching: false,
            recent: Vec::new(),
            asked: Default::default(),
            probed: Seats::default(),
            has_probed_all: false,
            queue,
            unlisted: Seats::default(),
            ask_at,
            returned: Seats::default(),
            ask_returned_at: None,
            report_at,
        }
    }

    pub fn is_for(&self, task: &Task) -> bool {
        self.part == task.part
            && matches!(self.goods, Goods::Witnesses(_)) == matches!(task.work, Work::Witnesses(_))
    }

    /// Returns the replies that were sent before, of those that the task lacks. An order that a
    /// later round has overtaken gets them too, since the slowest route may be the only honest one.
    pub fn take_order(&mut self, route: Route, task: Task, cx: &Context<'_>) -> Vec<Reply> {
        if !self.routes.contains(&route) {
            self.routes.push(route.clone());
        }
        let (is_latest, is_new_round) = (task.round >= self.round, task.round > self.round);
        if is_latest {
            self.turns = if self.turn == task.turn { self.turns } else { 0 };
            (self.round, self.turn) = (task.round, task.turn);
            (self.copies, self.last_copies) = (task.copies, task.last_copies);
            let half = TUNING.longest_outage / 2;
            self.expires_at = cx.now + half + cx.budget.round_trip().min(half);
        }
        let contents = match (&mut self.goods, task.work) {
            (Goods::Receipts(goods), Work::Receipts { expected, absent, method }) => {
                if is_latest {
                    goods.take_order((expected, absent), (method, task.round), cx);
                }
                goods.lacking(self.part, cx)
            }
            (Goods::Witnesses(goods), Work::Witnesses(requests)) => {
                let new = is_latest.then(|| goods.take_order(&requests, is_new_round));
                if let Some(new) = new.filter(|it| !it.is_empty()) {
                    self.asked = self.asked.map(|it| it - new);
                    self.queue |= new.iter().filter(|&seat| self.turn.has(seat, 0)).collect();
                    (self.started_at, self.full_pass_at) = (cx.now, cx.now);
                    (self.passes, self.unanswered) = (1, u8::from(!self.queue.is_empty()));
                    (self.passed_at, self.turns) = (Some(cx.now), 1);
                }
                let (queue, listed) = (self.queue | self.unlisted, goods.wanted().in_turn);
                (self.queue, self.unlisted) = (queue & listed, queue - listed);
                goods.reported(&requests)
            }
            _ => Vec::new(),
        };
        self.set_timer(cx);
        self.replies(&[route], &contents)
    }

    /// Takes an agent's reply.
    pub fn take_reply(&mut self, seat: u8, reply: &FromAgent, cx: &mut Context<'_>) {
        let (is_news, echo) = match (&mut self.goods, reply) {
            (Goods::Receipts(goods), &FromAgent::Receipt { receipt, echo, .. }) => {
                (goods.take_receipt(seat, receipt), Some(echo))
            }
            (Goods::Receipts(goods), FromAgent::Collected { receipts, echo, .. }) => {
                (goods.take_collected(seat, receipts, cx.part), *echo)
            }
            (Goods::Witnesses(goods), &FromAgent::Witness { query, seal, signature, echo, .. }) => {
                (goods.take_witness((seat, query), seal, signature, cx).is_some(), Some(echo))
            }
            _ => return,
        };
        self.is_doubted = false;
        if let Some(stamp) = echo {
            cx.budget.count(stamp);
            self.take_echo(cx.now, age(cx.now, stamp));
        }
        if is_news {
            echo.into_iter()
                .for_each(|stamp| cx.budget.take_echo(cx.now, (self.part, seat), stamp));
            // The last collector's aggregate is most of what there is to report.
            let wanted = self.set_timer(cx);
            let is_last = wanted.collectors.is_empty()
                && (wanted.in_turn.is_empty() || matches!(reply, FromAgent::Collected { .. }));
            let due = if is_last { cx.now } else { cx.now + TUNING.hold_news };
            self.report_at = Some(self.report_at.map_or(due, |it| it.min(due)));
        }
    }

    fn take_echo(&mut self, now: Time, age: Duration) {
        if let Goods::Receipts(goods) = &mut self.goods {
            goods.take_echo(now, age);
        }
        if self.unanswered > 0 && has_left_since(self.full_pass_at, now, age) {
            (self.unanswered, self.answered_at) = (0, now);
        }
    }

    /// Takes a hello that was overdue. If the host was not asked for that reason, it is now, once, even
    /// if the orders have ended: the late record must not lack it.
    pub fn take_return(&mut self, now: Time, seat: u8) {
        if matches!(&self.goods, Goods::Receipts(it) if it.has_passed_over(seat)) {
            self.returned.insert(seat);
            self.ask_returned_at.get_or_insert(now);
        }
    }

    /// They get only what the store's budget has left for repeats.
    fn ask_returned(&mut self, cx: &mut Context<'_>, out: &mut Outbox) {
        for seat in self.returned.iter() {
            if cx.budget.ready_at(true) > cx.now {
                break;
            }
            if matches!(&self.goods, Goods::Receipts(it) if it.has_passed_over(seat)) {
                self.ask(seat, false, cx, out);
            }
            self.returned -= Seats::only(seat);
        }
        self.ask_returned_at = (!self.returned.is_empty()).then(|| cx.budget.ready_at(true));
    }

    /// Returns whether it still lacks any receipt.
    pub fn stop_asking(&mut self) -> bool {
        (self.expires_at, self.ask_at) = (Time::default(), None);
        matches!(&self.goods, Goods::Receipts(it) if !it.missing().is_empty())
    }

    pub fn wake_at(&self) -> Option<Time> {
        [self.ask_at, self.ask_returned_at, self.report_at].into_iter().flatten().min()
    }

    /// Asks if that is due, and returns any news to send upward.
    pub fn wake(&mut self, cx: &mut Context<'_>, out: &mut Outbox) -> Vec<Reply> {
        if self.ask_at.is_some_and(|due| due <= cx.now) {
            self.pass(cx, out);
            self.set_timer(cx);
        }
        let is_heeded = cx.now - self.started_at < TUNING.listen_for;
        if self.ask_returned_at.take_if(|due| *due <= cx.now).is_some() && is_heeded {
            self.ask_returned(cx, out);
        }
        if self.report_at.take_if(|due| *due <= cx.now).is_none() {
            return Vec::new();
        }
        let contents = match &mut self.goods {
            Goods::Receipts(goods) => goods.news(self.part, cx),
            Goods::Witnesses(goods) => goods.news(cx),
        };
        self.replies(&self.routes, &contents)
    }

    fn replies(&self, routes: &[Route], contents: &[Content]) -> Vec<Reply> {
        let over = |route: &Route, content: &Content| Reply {
            more: More::default(),
            route: route.clone(),
            round: self.round,
            copies: self.copies,
            last_copies: self.last_copies,
            content: content.clone(),
        };
        routes.iter().flat_map(|route| contents.iter().map(move |it| over(route, it))).collect()
    }

    /// Whether the next request repeats one of this relay's, or of the relay that it is helping. The
    /// last few hosts do not count: they cost little, and witnesses could keep them out for good.
    fn is_repeating(&self) -> bool {
        let is_first_pass = self.passes == 0 || (self.passes == 1 && !self.queue.is_empty());
        matches!(&self.goods, Goods::Receipts(it) if !it.lacks_few())
            && !(is_first_pass && self.round == 0)
    }

    /// Whether it has joined the primary. It may then know the store's round trip only from trouble.
    fn is_helping(&self) -> bool {
        matches!(&self.goods, Goods::Receipts(it) if !it.is_primary)
    }

    fn wanted(&self, cx: &Context<'_>) -> Wanted {
        match &self.goods {
            _ if cx.now >= self.expires_at => Wanted::default(),
            Goods::Receipts(goods) => goods.wanted(),
            Goods::Witnesses(goods) => goods.wanted(),
        }
    }

    /// Decides when to ask next. Returns whom.
    fn set_timer(&mut self, cx: &Context<'_>) -> Wanted {
        let Wanted { collectors, in_turn } = self.wanted(cx);
        let wanted = collectors | in_turn;
        self.queue = self.queue & wanted;
        let next_pass = self.passed_at.filter(|_| self.queue.is_empty());
        // The first replies get time to arrive, and so do later ones if a repeat would be costly.
        let cost = if self.passes == 1 { 1.0 } else { (wanted.len() as f64 / MANY_HOSTS).min(1.0) };
        let in_flight = (cx.budget.round_trip() * 3 / 2).min(TUNING.longest_pause).mul_f64(cost);
        // Witnesses are large, and on a narrow link they are most of the queue.
        let is_own = matches!(self.goods, Goods::Witnesses(_)) && cx.budget.was_cut();
        let queued = cx.budget.queued_trip(cx.now).filter(|_| is_own);
        // However long the store's queue, no more than two repeats are in it.
        let in_flight = queued.unwrap_or(in_flight).max(cx.budget.delay(cx.now) / 2);
        let backoff = TUNING.shortest_pause * (1 << self.unanswered.clamp(1, 3)) / 2;
        // The next pass would take another relay's share, which that relay is still asking.
        let is_shared = self.turn.of > 1 && self.turns > 0 && in_turn.len() > LOST_BY_CHANCE;
        let backoff = if is_shared { TUNING.longest_pause } else { backoff };
        let due = next_pass.map_or(cx.now, |at| {
            // Witnesses that are long overdue are most likely queued.
            let is_mute = matches!(self.goods, Goods::Witnesses(_)) && self.unanswered > 2;
            let backoff = backoff.max((at - self.full_pass_at) / 3 * u32::from(is_mute));
            let pause = TUNING.pause(at - self.started_at).max(in_flight).max(backoff);
            // The other replies to a pass follow its first.
            (at + pause).max(self.answered_at + TUNING.shortest_pause / 2).max(self.held_until)
        });
        self.ask_at = (!wanted.is_empty())
            .then_some(due.max(cx.budget.ready_at(self.is_doubted || self.is_repeating())));
        Wanted { collectors, in_turn }
    }

    /// Starts a pass or goes on with one, as far as the store's budget allows.
    fn pass(&mut self, cx: &mut Context<'_>, out: &mut Outbox) {
        if self.queue.is_empty() && self.passes > 0 && !self.may_repeat(cx) {
            self.held_until = cx.now + TUNING.shortest_pause;
            return;
        }
        if let Goods::Receipts(goods) = &mut self.goods
            && self.queue.is_empty()
        {
            goods.begin_pass(cx);
        }
        let Wanted { collectors, in_turn } = self.wanted(cx);
        if self.queue.is_empty() {
            let own = in_turn.iter().filter(|&seat| self.turn.has(seat, self.turns));
            let mut own: Seats = own.collect();
            // An outage or a queue outlasts a quick repeat.
            self.recent.retain(|&(at, _)| cx.now - at < TUNING.longest_pause);
            if in_turn.len() > LOST_BY_CHANCE && !cx.budget.is_short(cx.now) {
                self.recent.iter().for_each(|&(_, asked)| own -= asked);
            }
            // A far store has no time for its last hosts to wait their turns for a first request.
            let is_far = cx.budget.least_trip() > 2 * TUNING.longest_pause;
            let is_urgent = is_far && in_turn.len() <= CHEAP_TO_ASK;
            let is_primary = matches!(&self.goods, Goods::Receipts(it) if it.is_primary);
            if is_urgent && is_primary {
                own |= in_turn - self.asked[0];
            }
            if self.is_too_late(cx) {
                own = self.probe(own, in_turn, cx);
            } else if self.unanswered == 0 {
                self.full_pass_at = cx.now;
            } else if cx.now - self.full_pass_at < cx.budget.least_trip() && !self.is_helping() {
                // No reply is due yet, and a far store has no time to wait for each.
                self.unanswered = 0;
            } else if own.len() > TUNING.few_hosts {
                own = self.probe(own, in_turn, cx);
            }
            // Nor to wait for probes, once a helper has been given all of them.
            let has_all = self.is_helping() && self.turn == Turn::ALONE && self.round > 0;
            if is_urgent && has_all && !self.is_too_late(cx) {
                own |= in_turn - self.asked[0];
            }
            (self.queue, self.unlisted) = (collectors | own, Seats::default());
            self.turns = self.turns.wrapping_add(u8::from(!in_turn.is_empty()));
            self.recent.push((cx.now, own));
            self.passes = self.passes.wrapping_add(1);
            self.unanswered = self.unanswered.saturating_add(u8::from(!self.queue.is_empty()));
        }
        for seat in (self.queue & collectors).iter().chain((self.queue & in_turn).iter()) {
            if cx.budget.ready_at(self.is_doubted || self.is_repeating())
                > cx.now + TUNING.queueing / 10
            {
                break;
            }
            self.queue -= Seats::only(seat);
            self.ask(seat, collectors.contains(seat), cx, out);
        }
        self.passed_at = Some(cx.now);
    }

    /// Whether the store is so far behind that the querier will have answered before a reply comes.
    fn is_too_late(&self, cx: &Context<'_>) -> bool {
        let trip = cx.budget.backlog.trip(cx.now);
        trip > TUNING.longest_outage * 2 / 3 && cx.now - self.started_at + trip > USEFUL_FOR
    }

    /// Whether the store has sent nothing since the job began, in any sweep.
    fn is_silent(&self, cx: &Context<'_>) -> bool {
        matches!(self.goods, Goods::Receipts(_))
            && !cx.budget.backlog.has_replied_since(self.started_at)
    }

    /// While a store is silent, one sweep's repeats are enough to find out when it is back. A sweep that
    /// may be a recording holds up no other.
    fn may_repeat(&self, cx: &mut Context<'_>) -> bool {
        if self.is_silent(cx) {
            let is_other = |&(sweep, at, is_doubted): &(_, _, bool)| {
                sweep != cx.sweep.id()
                    && cx.now - at < 2 * TUNING.longest_pause
                    && (self.is_doubted || !is_doubted)
            };
            if cx.part.prober.as_ref().is_some_and(is_other) {
                return false;
            }
            cx.part.prober = Some((cx.sweep.id(), cx.now, self.is_doubted));
        }
        !self.is_too_late(cx)
    }

    /// The next few of the relay's `own` share of these hosts. Each sweep and relay starts at another.
    ///
    /// One host may be running among many dead ones. So if the querier has asked again, and the store
    /// is not known to be behind, probes double until every host has had one.
    fn probe(&mut self, own: Seats, all: Seats, cx: &mut Context<'_>) -> Seats {
        if (all - self.probed).is_empty() {
            (self.probed, self.has_probed_all) = (Seats::default(), true);
        }
        let left = Vec::from_iter((own - self.probed).iter());
        let is_due = |at| cx.now - at > SEARCH_EVERY || cx.budget.backlog.has_replied_since(at);
        let is_search = self.round > 0
            && !self.has_probed_all
            && !cx.budget.is_replying_late(cx.now)
            && (self.is_searching || cx.part.searched_at.is_none_or(is_due));
        if is_search && !std::mem::replace(&mut self.is_searching, true) && !self.is_doubted {
            cx.part.searched_at = Some(cx.now);
        }
        let first = usize::from(cx.sweep.id().0[0]) + 85 * usize::from(self.turn.own);
        let size = if is_search { 2 << self.unanswered.min(7) } else { TUNING.few_hosts / 2 };
        let probe = left.iter().cycle().skip(first).take(left.len().min(size)).copied().collect();
        self.probed |= probe;
        probe
    }

    fn ask(
        &mut self,
        seat: u8,
        collects: bool,
        cx: &mut Context<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let (request, is_counted) = match &mut self.goods {
            Goods::Receipts(goods) => goods.request(cx.now, seat, collects),
            Goods::Witnesses(goods) => (goods.request(seat)?, false),
        };
        let link = cx.part.link(seat)?;
        let key = link.contact.and(link.key)?;
        let reply_bytes = match request {
            Request::Receipt | Request::NamedReceipt => OVERHEAD_BYTES,
            Request::Collect { expected, .. } => {
                OVERHEAD_BYTES + size_of::<Seats>() + expected.len() * cx.sweep.sweep.queries() / 4
            }
            Request::Witness(it) => {
                (OVERHEAD_BYTES + WITNESS_BYTES) * it.queries.count_ones() as usize
            }
        };
        // A host that is asked to testify has sent a receipt, so it has the sweep.
        let sweep = if let Request::Witness(_) = request { &[][..] } else { &cx.sweep.bytes };
        let is_bulk = self.unanswered <= 1 && matches!(self.goods, Goods::Receipts(_));
        // The last few hosts have little time left, so only the budget thins their repeats.
        let is_last = self.returned.contains(seat)
            || (self.passes > 1 && self.wanted(cx).in_turn.len() <= TUNING.few_hosts);
        let least = if is_last && !cx.budget.is_short(cx.now) { TUNING.copies } else { 1 };
        // Chance loses few hosts twice in every copy. Copies do not help with an outage, a queue or a
        // dead host, and a queue they make worse.
        let is_mute = matches!(self.goods, Goods::Witnesses(_)) || self.is_silent(cx);
        let is_third = is_mute && self.asked[1].contains(seat) && self.unanswered > 2;
        let copies = if is_third { 1 } else { cx.budget.copies(cx.now, is_bulk).max(least) };
        self.asked = [
            self.asked[0] | Seats::only(seat),
            self.asked[1] | (self.asked[0] & Seats::only(seat)),
        ];
        // Relays that take turns share the uplink.
        let all = usize::from(copies) * usize::from(self.turn.of).clamp(1, MAX_PATHS);
        cx.budget.spend(cx.now, all * (OVERHEAD_BYTES + sweep.len()), all * reply_bytes);
        let stamp =
            cx.budget.stamp(cx.now, if is_counted && self.passes == 1 { copies } else { 0 });
        let message =
            ToAgent::Ask { relay: cx.relay, sweep: cx.sweep.id(), stamp, copies, request };
        if let Some(contact) = link.contact {
            out.write(contact.address, copies, |buffer| {
                key.write(buffer, Kind::ToAgent, link.agent.0, &message, sweep)
            });
        }
        Some(())
    }
}
