//! What a relay does for one part in one sweep: it asks for the missing receipts, witnesses or texts, pass
//! after pass, and reports what comes. It stops soon after the querier's orders do.
//!
//! A request that is only waiting in a queue must not be sent again, or a slow store is made slower
//! still. So a pass is repeated in full only once some reply shows that it has been through the
//! store. Until then the passes are probes, of a few hosts each.

use std::time::Duration;

use tallyproof_registry::{AgentId, MAX_PATHS, RelayId, RelayView, SecretKey};
use tallyproof_sketch::{Fingerprint, QueryMask};

use super::{
    budget::Budget,
    paging::{self, Paging},
    receipts::Receipts,
    stores::Part,
    teams::Team,
    texts::Texts,
    witnesses::Witnesses,
};
use crate::{
    Outbox, Time,
    timing::Retry,
    tuning::TUNING,
    wire::{
        Content, DIRECT, FromAgent, Kind, More, PartId, Reply, Request, Route, Seats, SignedSweep,
        Stamp, StandIn, Task, ToAgent, Turn, WITNESSES_PER_REPORT, Work,
    },
};

/// About what a datagram takes on the link besides its sweep and its receipts or witness.
pub const OVERHEAD_BYTES: usize = 64;
const WITNESS_BYTES: usize = 84;

pub struct Job {
    pub part: PartId,
    /// Whether its sweep may be a recording. It then asks only as repeats do, until a host replies.
    pub is_doubted: bool,
    /// How many hosts it is asking.
    pub awaited: usize,
    /// Whether it was not in the first round.
    is_helping: bool,
    goods: Goods,
    paging: Paging,
    round: u8,
    turn: Turn,
    copies: u8,
    last_copies: u8,
    /// The routes that have brought an order, all of which carry the news.
    routes: Vec<Route>,
    started_at: Time,
    /// With no new order, the job stops asking at this time.
    expires_at: Time,
    passes: Retry,
    /// The passes since the relays began to take turns, which they must all count alike.
    turns: u8,
    /// When the oldest pass began that no reply has shown to have been through the store.
    unconfirmed_since: Time,
    /// When it last had news, or part of a list.
    heard_at: Time,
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
    Texts(Texts),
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
            Work::Texts(_) => Goods::Texts(Texts::default()),
        };
        let &Task { part, round, turn, copies, last_copies, .. } = task;
        Self {
            part,
            is_doubted: false,
            awaited: 0,
            is_helping: round > 0,
            goods,
            paging: Paging::default(),
            round,
            turn,
            copies,
            last_copies,
            routes: Vec::new(),
            started_at: cx.now,
            expires_at: cx.now,
            passes: Retry::default(),
            turns: 0,
            unconfirmed_since: cx.now,
            heard_at: Time::default(),
            queue: Seats::default(),
            unlisted: Seats::default(),
            ask_at: None,
            returned: Seats::default(),
            ask_returned_at: None,
            report_at: None,
        }
    }

    /// `teams` are all those of its store.
    pub fn with_teams(mut self, teams: &[Team]) -> Self {
        if let Goods::Receipts(goods) = &mut self.goods {
            let own = teams.iter().filter(|it| it.parts.contains(&self.part.number));
            goods.teams = own.cloned().collect();
        }
        self
    }

    /// Whether this host has been asked to collect in the place of `seat`, and replies as a collector.
    pub fn heeds_stand_in(&self, seat: u8, agent: AgentId, reply: &FromAgent) -> bool {
        let Goods::Receipts(goods) = &self.goods else { return false };
        matches!(reply, FromAgent::Collected { .. } | FromAgent::Short { .. })
            && goods.stand_in(seat).is_some_and(|(it, _)| it.0 == agent)
    }

    pub fn is_for_receipts(&self) -> bool {
        matches!(self.goods, Goods::Receipts(_))
    }

    pub fn is_for(&self, task: &Task) -> bool {
        self.part == task.part
            && matches!(
                (&self.goods, &task.work),
                (Goods::Receipts(_), Work::Receipts { .. })
                    | (Goods::Witnesses(_), Work::Witnesses(_))
                    | (Goods::Texts(_), Work::Texts(_))
            )
    }

    /// Returns the replies that were sent before, of those that the task lacks. An order that a
    /// later round has overtaken gets them too, since the slowest route may be the only honest one.
    pub fn take_order(&mut self, route: Route, task: Task, cx: &Context<'_>) -> Vec<Reply> {
        if !self.routes.contains(&route) {
            self.routes.push(route.clone());
        }
        let (is_latest, is_new_round) = (task.round >= self.round, task.round > self.round);
        if is_latest {
            if task.turn == Turn::ALONE && self.turn != Turn::ALONE {
                self.passes.hurry();
            }
            self.turns = if self.turn == task.turn { self.turns } else { 0 };
            (self.round, self.turn) = (task.round, task.turn);
            (self.copies, self.last_copies) = (task.copies, task.last_copies);
            let half = TUNING.long_patience / 2;
            self.expires_at = cx.now + half + cx.budget.round_trip().min(half);
        }
        let contents = match (&mut self.goods, task.work) {
            (Goods::Receipts(goods), Work::Receipts { expected, absent, method }) => {
                if is_latest {
                    self.paging.take_order(expected, task.round);
                    goods.take_order((expected, absent), (method, task.round), cx);
                }
                goods.lacking(self.part, cx)
            }
            (Goods::Witnesses(goods), Work::Witnesses(requests)) => {
                let new = is_latest.then(|| goods.take_order(&requests, is_new_round));
                let (listed, reported) = (goods.wanted().in_turn, goods.reported(&requests));
                self.take_list(cx.now, new.unwrap_or_default(), listed);
                reported
            }
            (Goods::Texts(goods), Work::Texts(requests)) => {
                let new = is_latest.then(|| goods.take_order(&requests, is_new_round));
                let (listed, reported) =
                    (goods.wanted().in_turn, goods.reported(self.part, &requests));
                self.take_list(cx.now, new.unwrap_or_default(), listed);
                reported
            }
            _ => Vec::new(),
        };
        self.set_timer(cx);
        self.replies(&[route], &contents)
    }

    /// Takes the seats that an order has added to a list of requests, and all that are `listed` now.
    fn take_list(&mut self, now: Time, new: Seats, listed: Seats) {
        if !new.is_empty() {
            self.queue |= new.iter().filter(|&seat| self.turn.has(seat, 0)).collect();
            self.passes.begin(now);
            (self.unconfirmed_since, self.turns) = (now, 1);
        }
        self.heard_at = now;
        let queue = self.queue | self.unlisted;
        (self.queue, self.unlisted) = (queue & listed, queue - listed);
    }

    /// Takes an agent's reply.
    pub fn take_reply(&mut self, seat: u8, reply: &FromAgent, cx: &mut Context<'_>) {
        let is_news = match (&mut self.goods, reply) {
            (Goods::Receipts(goods), &FromAgent::Receipt { receipt, .. }) => {
                goods.take_receipt(seat, receipt)
            }
            (Goods::Receipts(goods), FromAgent::Collected { receipts, .. }) => {
                goods.take_collected(seat, receipts, cx.part)
            }
            (Goods::Witnesses(goods), &FromAgent::Witness { query, seal, signature, .. }) => {
                goods.take_witness((seat, query), seal, signature, cx).is_some()
            }
            (Goods::Witnesses(goods), FromAgent::Witnesses { witnesses, .. }) => {
                let take = |&(query, seal, signature)| {
                    goods.take_witness((seat, query), seal, signature, cx)
                };
                witnesses.iter().filter_map(take).count() > 0
            }
            (Goods::Texts(goods), FromAgent::Text { query, text, .. }) => {
                goods.take_text((seat, *query), text)
            }
            (Goods::Receipts(goods), &FromAgent::Short { pages, echo, .. }) => {
                if goods.missing().contains(seat) {
                    self.paging.take_short(seat, (pages, echo), cx);
                }
                false
            }
            _ => return,
        };
        self.is_doubted = false;
        if is_news {
            self.heard_at = cx.now;
            // The last collector's aggregate is most of what there is to report.
            let wanted = self.set_timer(cx);
            let is_last = wanted.collectors.is_empty()
                && (wanted.in_turn.is_empty() || matches!(reply, FromAgent::Collected { .. }));
            let due = if is_last { cx.now } else { cx.now + TUNING.shortest_pause };
            self.report_at = Some(self.report_at.map_or(due, |it| it.min(due)));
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
                self.ask(seat, false, self.copies(true, cx), cx, out);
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
        [self.ask_at, self.ask_returned_at, self.paging.send_at, self.report_at]
            .into_iter()
            .flatten()
            .min()
    }

    /// Asks if that is due, and returns any news to send upward.
    pub fn wake(&mut self, cx: &mut Context<'_>, out: &mut Outbox) -> Vec<Reply> {
        while let Some(seat) = self.paging.next_short(cx) {
            if matches!(&self.goods, Goods::Receipts(it) if it.missing().contains(seat)) {
                let collects = self.wanted(cx).collectors.contains(seat);
                self.ask(seat, collects, self.copies(true, cx), cx, out);
            }
            self.paging.forget(seat);
        }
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
            Goods::Texts(goods) => goods.news(self.part),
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
        let is_first = self.passes.tries <= u8::from(!self.queue.is_empty());
        self.is_doubted
            || match &self.goods {
                Goods::Receipts(it) => !(it.lacks_few() || is_first && !self.is_helping),
                Goods::Witnesses(_) | Goods::Texts(_) => !is_first,
            }
    }

    /// When the budget allows the next request. A collector brings far more hosts for its bytes, so under
    /// load its first request goes ahead of the single hosts of other parts and earlier sweeps.
    fn ready_at(&self, collects: bool, cx: &Context<'_>) -> Time {
        let is_repeat = self.is_repeating();
        let goes_first = collects && !is_repeat && cx.sweep.sweep.queries() > 1;
        if goes_first { cx.budget.collector_ready_at() } else { cx.budget.ready_at(is_repeat) }
    }

    fn wanted(&self, cx: &Context<'_>) -> Wanted {
        match &self.goods {
            _ if cx.now >= self.expires_at => Wanted::default(),
            Goods::Receipts(goods) => goods.wanted(),
            Goods::Witnesses(goods) => goods.wanted(),
            Goods::Texts(goods) => goods.wanted(),
        }
    }

    /// For how long a reply has been due from the store, and none has come.
    fn silence(&self, cx: &Context<'_>) -> Option<Duration> {
        let due_at = self.unconfirmed_since + cx.budget.estimate.trip().unwrap_or_default();
        let is_silent = due_at < cx.now && !cx.budget.has_reached(self.unconfirmed_since);
        (is_silent && self.passes.tries > 0).then(|| cx.now - due_at)
    }

    /// Decides when to ask next. Returns whom.
    fn set_timer(&mut self, cx: &Context<'_>) -> Wanted {
        let Wanted { collectors, in_turn } = self.wanted(cx);
        let wanted = collectors | in_turn;
        (self.queue, self.awaited) = (self.queue & wanted, wanted.len());
        let is_in_pass = !self.queue.is_empty() || self.passes.tries == 0;
        let due_at = if is_in_pass { cx.now } else { self.next_pass_at(in_turn.len(), cx) };
        let next = if self.queue.is_empty() { collectors } else { collectors & self.queue };
        self.ask_at = (!wanted.is_empty()).then(|| due_at.max(self.ready_at(!next.is_empty(), cx)));
        Wanted { collectors, in_turn }
    }

    fn next_pass_at(&self, hosts: usize, cx: &Context<'_>) -> Time {
        let timeout = cx.budget.round_trip() + cx.budget.estimate.slack();
        // A budget that is used up has no room for repeats that may be needless.
        let is_short = cx.budget.has_limited_since(self.passes.sent_at) && hosts > TUNING.few_hosts;
        let in_flight_until = self.passes.sent_at
            + if is_short { timeout.min(TUNING.short_patience) } else { Duration::ZERO };
        // Relays that take turns learn only from the querier what the others have brought.
        let timeout = timeout * if hosts > 2 * TUNING.few_hosts { self.turn.of.into() } else { 1 };
        // A silence may be a queue that has yet to show.
        let queue = cx
            .budget
            .queue(cx.now)
            .max((self.silence(cx).unwrap_or_default() / 6).min(TUNING.queueing));
        // A tiny store's estimate is its few hosts' word, so they cannot put off their repeats for long.
        let queue =
            if (1..=TUNING.few_hosts).contains(&hosts) { queue.min(TUNING.lag / 2) } else { queue };
        // The other replies to a pass follow its first, and so do the other orders of a round.
        self.passes
            .due_at(timeout, queue)
            .max(in_flight_until)
            .max(self.heard_at + TUNING.shortest_pause / 2)
    }

    /// Starts a pass or goes on with one, as far as the store's budget allows.
    fn pass(&mut self, cx: &mut Context<'_>, out: &mut Outbox) {
        if self.queue.is_empty() {
            self.begin_pass(cx);
        }
        let Wanted { collectors, in_turn } = self.wanted(cx);
        for seat in (self.queue & collectors).iter().chain((self.queue & in_turn).iter()) {
            let collects = collectors.contains(seat);
            if self.ready_at(collects, cx) > cx.now + TUNING.queueing / 10 {
                break;
            }
            self.queue -= Seats::only(seat);
            let copies = self.copies(!collects && in_turn.len() <= TUNING.few_hosts, cx);
            self.ask(seat, collects, copies, cx, out);
        }
        self.passes.sent_at = cx.now;
    }

    fn begin_pass(&mut self, cx: &mut Context<'_>) {
        if let Goods::Receipts(goods) = &mut self.goods {
            goods.begin_pass(cx);
        }
        let Wanted { collectors, in_turn } = self.wanted(cx);
        let share =
            |turn: u8| in_turn.iter().filter(|&it| self.turn.has(it, turn)).collect::<Seats>();
        // A repeat loses no time on a turn that has no hosts.
        if self.passes.tries > 0 && share(self.turns).is_empty() {
            self.turns = self.turns.wrapping_add(1);
        }
        let mut own = share(self.turns);
        let is_too_late = cx.budget.queue(cx.now) > 2 * TUNING.long_patience;
        if own.len() > TUNING.few_hosts && (is_too_late || self.silence(cx).is_some()) {
            own = self.probe(own, cx);
        }
        if self.passes.tries == 0
            || (cx.budget.has_reached(self.unconfirmed_since) && !(collectors | own).is_empty())
        {
            self.unconfirmed_since = cx.now;
        }
        match self.passes.tries {
            0 => self.passes.begin(cx.now),
            _ => self.passes.repeat(cx.now),
        }
        (self.queue, self.unlisted) = (collectors | own, Seats::default());
        self.turns = self.turns.wrapping_add(u8::from(!in_turn.is_empty()));
    }

    /// A few of these hosts, starting at another in each sweep, relay and pass.
    ///
    /// One host may be running among many dead ones. So once the querier has asked again, probes grow
    /// until every host has had one in this silence.
    fn probe(&self, hosts: Seats, cx: &mut Context<'_>) -> Seats {
        if cx.budget.has_reached(cx.part.probed.1) {
            cx.part.probed = (Seats::default(), cx.now);
        }
        let probed = &mut cx.part.probed.0;
        let is_late = cx.budget.latest_trip(cx.now) > TUNING.longest_trip;
        let is_search =
            self.round > 0 && !is_late && !self.is_doubted && !(hosts - *probed).is_empty();
        let (hosts, size) =
            if is_search { (hosts - *probed, 7 * probed.len()) } else { (hosts, 0) };
        // A far store has no time for a probe's trip and then another.
        let distance = if is_late {
            Duration::ZERO
        } else {
            cx.budget.round_trip() - cx.budget.estimate.queue()
        };
        let least = TUNING.few_hosts * distance.div_duration_f64(TUNING.longest_pause) as usize;
        let size = size.max(least).max(TUNING.few_hosts / 2).min(hosts.len());
        let [sweep, relay, pass] =
            [cx.sweep.id().0[0], self.turn.own, self.passes.tries].map(usize::from);
        let first = (sweep + 85 * relay + size * pass) % hosts.len();
        let probe = hosts.iter().chain(hosts.iter()).skip(first).take(size).collect();
        if is_search {
            *probed |= probe;
        }
        probe
    }

    /// Copies make up for chance losses. They do not help with an outage or a dead host, and a queue they
    /// make worse. Several queries are a sign of load, and make every datagram longer, so they get fewer.
    fn copies(&self, is_last: bool, cx: &Context<'_>) -> u8 {
        let (budget, is_lone) = (&*cx.budget, cx.sweep.sweep.queries() == 1);
        // A backlog that lasts passes for distance, but no link is that long.
        let is_queued =
            budget.queue(cx.now) > TUNING.queueing || budget.round_trip() > TUNING.longest_trip;
        let is_probe =
            self.silence(cx) > Some(TUNING.longest_pause) && self.queue.len() <= TUNING.few_hosts;
        let is_short = budget.is_short(cx.now) || budget.is_tight(cx.now);
        if is_short || ((is_queued || is_probe) && !is_last) {
            return 1;
        }
        // Witnesses have less time, and are seldom many.
        let lacks_many_receipts =
            matches!(self.goods, Goods::Receipts(_)) && self.awaited > 2 * TUNING.few_hosts;
        match is_last {
            _ if is_lone => TUNING.copies,
            // Nothing else checks on the relays.
            true if cx.relay == DIRECT => TUNING.copies,
            _ if budget.has_queued(cx.now) => 1,
            _ if !lacks_many_receipts => TUNING.copies,
            _ if self.passes.tries > 1 || self.is_helping => 1,
            _ => TUNING.copies - 1,
        }
    }

    fn ask(
        &mut self,
        seat: u8,
        collects: bool,
        copies: u8,
        cx: &mut Context<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let (request, is_counted) = match &mut self.goods {
            Goods::Receipts(goods) => goods.request(cx.now, seat, collects),
            Goods::Witnesses(goods) => (goods.request(seat)?, false),
            Goods::Texts(goods) => (goods.request(seat)?, false),
        };
        let stand_in = match (&self.goods, request) {
            (Goods::Receipts(goods), Request::Collect { .. }) => goods.stand_in(seat),
            _ => None,
        };
        let own = cx.part.link(seat).and_then(|it| Some((it.agent, it.contact?.address, it.key?)));
        let (agent, address, key) = stand_in.map(|it| it.0).or(own)?;
        let stand_in = stand_in.map(|(_, team)| StandIn {
            seat: self.part.number << u8::BITS | u32::from(seat),
            first_part: team.parts.start,
            parts: team.parts.len() as u8,
        });
        let pages = self.paging.send((seat, copies), (agent, address, key), cx, out);
        // Pages are of no use without their request. Its reply needs no more copies for that.
        let requests = if pages > 0 { copies.max(2) } else { copies };
        let (each, held) = match (&self.goods, request) {
            (Goods::Texts(it), _) => (it.likely_bytes(), QueryMask::default()),
            (Goods::Witnesses(it), Request::Witness(all)) => {
                (WITNESS_BYTES, all.queries - it.unanswered(seat))
            }
            _ => Default::default(),
        };
        let reply_bytes = match request {
            Request::Receipt | Request::NamedReceipt => {
                OVERHEAD_BYTES + size_of::<Fingerprint>() * cx.sweep.sweep.receipt_words()
            }
            Request::Collect { expected, .. } => {
                OVERHEAD_BYTES
                    + size_of::<Seats>()
                    + expected.len() * cx.sweep.sweep.receipt_bits() / 8
            }
            Request::Witness(it) if cx.relay != DIRECT && cx.sweep.imprint().is_some() => {
                let count = (it.queries - held).len();
                OVERHEAD_BYTES * count.div_ceil(WITNESSES_PER_REPORT) + each * count
            }
            Request::Witness(it) | Request::Text(it) => {
                (OVERHEAD_BYTES + each) * (it.queries - held).len()
            }
        };
        // A host that is asked for anything else has sent a receipt, so it has the sweep.
        let sweep = if let Goods::Receipts(_) = self.goods { &cx.sweep.bytes[..] } else { &[] };
        let relays = usize::from(self.turn.of).clamp(1, MAX_PATHS);
        let (datagrams, hashes) = paging::extensions(request, held, cx.sweep);
        let bytes = datagrams.len() * (OVERHEAD_BYTES + sweep.len()) + hashes;
        let (down, up) = (pages + usize::from(requests) * bytes, usize::from(copies) * reply_bytes);
        let spend = if collects { Budget::spend_on_collector } else { Budget::spend };
        spend(cx.budget, cx.now, relays, down, up);
        let stamp = Stamp { is_counted: is_counted && self.passes.tries == 1, ..Stamp::at(cx.now) };
        if stamp.is_counted {
            cx.budget.loss.ask(cx.now, copies, cx.budget.round_trip() * 3 / 2);
        }
        let message =
            ToAgent::Ask { relay: cx.relay, sweep: cx.sweep.id(), stamp, copies, request };
        for more in datagrams {
            let more = more.with_any(ToAgent::STAND_IN, stand_in);
            out.write(address, requests, |buffer| {
                key.write_with(buffer, (Kind::ToAgent, agent.0), (&message, &more), sweep);
            });
        }
        Some(())
    }
}
