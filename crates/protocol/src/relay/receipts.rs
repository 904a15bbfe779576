//! The receipts that a relay has of one part, and whom to ask for the rest.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;
use tallyproof_sketch::Receipt;

use super::{
    job::{Context, Wanted},
    stores::Part,
    teams::{self, Addressee, Team},
};
use crate::{
    Time,
    tuning::TUNING,
    wire::{Aggregate, Content, Method, PartId, Request, Seats},
};

/// For fewer hosts than this, a collector would save nothing.
const SMALLEST_SEGMENT: usize = 3;

/// If this many collectors have answered and much of a segment is still missing, its LAN is broken.
/// So it may be after more timeouts than this.
const COLLECTORS: usize = 2;

#[derive(Default)]
pub struct Receipts {
    round: Option<u8>,
    ordered_at: Time,
    /// What the querier lacked in its latest order.
    expected: Seats,
    absent: Seats,
    method: Method,
    /// How many collectors in a row have had their time, and when the present ones were first asked.
    timeouts: usize,
    collectors_asked_at: Option<Time>,
    /// Whether they have had their time, but nobody else has answered either.
    is_silent: bool,
    /// Whether the store has no time to find out that a collector is slow or dead, and so gets two.
    is_far: bool,
    segments: Vec<Segment>,
    /// Those that the part is in.
    pub teams: Vec<Team>,
    /// The hosts whose address is known, less the absent ones that have stopped saying hello.
    in_reach: Seats,
    isolated: Seats,
    /// The seats that have been asked directly in this round.
    asked: Seats,
    /// The hosts that have been asked to collect. No other may speak for its neighbours.
    appointed: Seats,
    /// Each is a host's own receipt or a collector's aggregate. Those from `reported` on are news.
    pieces: Vec<Aggregate>,
    reported: usize,
    /// The hosts that have sent their own receipt, and those that have sent an aggregate.
    direct: Seats,
    collectors: Seats,
    /// The hosts whose own receipt named no run. It may answer a request from before runs were to be named.
    unnamed: Seats,
    /// The hosts in those aggregates.
    over_lan: Seats,
}

/// A segment, or as much of one as a collector can fit into its aggregate.
struct Segment {
    members: Seats,
    /// The hosts to make collectors, best first.
    candidates: Vec<u8>,
    /// The position in `teams` of the team whose stand-ins take their places.
    team: Option<usize>,
}

impl Receipts {
    pub fn new(cx: &Context<'_>) -> Self {
        let distance = cx.budget.round_trip() - cx.budget.estimate.queue();
        let is_far =
            distance > TUNING.short_patience + TUNING.longest_pause && !cx.budget.is_tight(cx.now);
        Self { isolated: cx.part.isolated(), is_far, ..Self::default() }
    }

    /// Later orders name only the few absent hosts that are to be asked again.
    pub fn take_order(
        &mut self,
        (expected, absent): (Seats, Seats),
        (method, round): (Method, u8),
        cx: &Context<'_>,
    ) {
        let is_new_round = self.round.replace(round) != Some(round);
        self.ordered_at = cx.now;
        if is_new_round {
            self.asked -= absent;
        }
        // The querier has had these alone, or lacks little else, so it may not know their runs.
        let is_lacking_alone = self.method == method || expected.len() <= TUNING.few_hosts;
        if is_new_round && method == Method::Singly && is_lacking_alone {
            let again = self.unnamed & (expected | absent);
            (self.direct, self.unnamed) = (self.direct - again, self.unnamed - again);
        }
        // The first order may have been only a probe, which gives no collector that is running.
        if is_new_round
            && self.expected.is_empty()
            && (self.in_reach.is_empty() || !expected.is_empty())
        {
            self.plan(expected, absent, cx);
        }
        (self.expected, self.absent, self.method) =
            (expected, (self.absent | absent) - expected, method);
    }

    fn plan(&mut self, expected: Seats, absent: Seats, cx: &Context<'_>) {
        let overdue = cx.part.seats_where(|it| it.hello_due_at < cx.now) - expected;
        let in_reach = cx.part.seats_where(|it| it.contact.is_some()) - overdue;
        let segment = |(id, members): (u32, Seats)| {
            let candidates = [expected, absent].map(|it| it & members & in_reach);
            let candidates = candidates.into_iter().find(|it| !it.is_empty()).unwrap_or_default();
            // Stand-ins are drawn without the order, and so among hosts that may be switched off.
            let is_open = (members & absent).len() * 2 <= members.len();
            let team = self.teams.iter().position(|it| is_open && it.segment == id);
            let mut candidates = draw_collectors(candidates, cx);
            candidates.truncate(if cx.part.is_crowded() { teams::COLLECTORS } else { usize::MAX });
            Segment { members, candidates, team }
        };
        let capacity = Aggregate::capacity(cx.sweep.sweep.receipt_bits());
        let shares = (cx.part.segments().into_iter())
            .flat_map(|(id, all)| divide(all, capacity).map(move |it| (id, it)));
        self.segments = shares.map(segment).collect();
        (self.in_reach, self.timeouts, self.is_silent) = (in_reach, 0, false);
    }

    /// Returns whether the receipt is news.
    pub fn take_receipt(&mut self, seat: u8, receipt: Receipt) -> bool {
        let is_news = self.missing().contains(seat);
        if is_news {
            self.direct.insert(seat);
            if receipt.run.is_none() {
                self.unnamed.insert(seat);
            }
            self.pieces.push(Aggregate::single(seat, receipt));
        }
        is_news
    }

    /// Returns whether the aggregate is news. A collector sends its aggregate again as it grows.
    pub fn take_collected(&mut self, collector: u8, receipts: &Aggregate, part: &mut Part) -> bool {
        let segment =
            self.segments.iter().find(|it| (it.members & self.appointed).contains(collector));
        let Some(&Segment { members, .. }) = segment else { return false };
        let (heard, is_first) = (receipts.seats(), !self.collectors.contains(collector));
        // Only a sweep's first collector shows whom polls do not reach. Later ones may find that
        // the hosts have answered all the polls that they will.
        if (members & self.collectors).is_empty() {
            for seat in ((members & (self.expected | heard)) - Seats::only(collector)).iter() {
                if let Some(link) = part.link_mut(seat) {
                    link.lan_misses =
                        if heard.contains(seat) { 0 } else { link.lan_misses.saturating_add(1) };
                }
            }
        }
        self.collectors.insert(collector);
        let is_news = !((heard - self.over_lan) & self.missing()).is_empty();
        if is_news {
            // It takes the place of its earlier versions, so that it can be folded with the rest.
            let is_earlier =
                |it: &Aggregate| it.seats().len() > 1 && (it.seats() - heard).is_empty();
            self.reported -=
                self.pieces[..self.reported].iter().filter(|it| is_earlier(it)).count();
            self.pieces.retain(|it| !is_earlier(it));
            self.pieces.push(receipts.clone());
            self.over_lan |= heard;
        }
        is_news || is_first
    }

    /// While much of a segment is missing, it is left to collectors, except for the hosts that polls
    /// have lately not reached. Whoever is left is asked directly, absent or not: a host that is
    /// slow or off the LAN would otherwise stay absent for ever.
    pub fn wanted(&self) -> Wanted {
        let (missing, timeouts) = (self.missing(), self.timeouts);
        let (mut collectors, mut polled) = (Seats::default(), Seats::default());
        for Segment { members, candidates, .. } in
            self.segments.iter().filter(|_| self.method == Method::OverLan)
        {
            let answered = (*members & self.collectors).len();
            let is_untried = timeouts == 0 && answered == 0;
            let pollable = if is_untried { missing } else { missing & self.expected };
            let on_lan = (*members & pollable) - self.isolated;
            // Isolated hosts are polled once too, so that the relay notices when the LAN is mended.
            let worth = if is_untried { *members & missing } else { on_lan };
            let fresh =
                candidates.iter().filter(|&&it| !(self.collectors | self.direct).contains(it));
            let is_worth_it =
                worth.len() >= SMALLEST_SEGMENT.max(members.len() / 4) && answered < COLLECTORS;
            // Each timeout doubles the collectors, in case many hosts have died together.
            let at_once = |timeouts: usize| 1 << timeouts.clamp(self.is_far.into(), 3);
            let tried = (0..timeouts).map(at_once).sum();
            let drawn: Seats = fresh.cycle().skip(tried).take(at_once(timeouts)).copied().collect();
            if is_worth_it && !drawn.is_empty() {
                collectors |= drawn;
                let is_trusted = timeouts <= COLLECTORS && !self.is_silent;
                polled |= if is_trusted { on_lan } else { Seats::default() };
            }
        }
        let in_turn = (missing & self.in_reach) - polled - collectors - (self.absent & self.asked);
        Wanted { collectors, in_turn }
    }

    /// Whether it lacks this host's receipt, and has taken the host to be out of reach.
    pub fn has_passed_over(&self, seat: u8) -> bool {
        (self.missing() - self.in_reach - self.asked).contains(seat)
    }

    pub fn lacks_few(&self) -> bool {
        (1..=TUNING.few_hosts).contains(&(self.missing() & self.expected).len())
    }

    /// Turns to the next collectors if the present ones have had their time. But each costs a whole
    /// segment's work, so that waits until some host has shown that the store is not merely slow.
    pub fn begin_pass(&mut self, cx: &Context<'_>) {
        let is_over =
            |&at: &Time| cx.now - at >= cx.budget.latest_trip(cx.now) + TUNING.longest_pause;
        let over = self.collectors_asked_at.filter(is_over);
        self.is_silent = over.is_some_and(|at| !cx.budget.has_reached(at));
        // If the orders have stopped, another relay has most likely brought the segment.
        let is_wanted = cx.now - self.ordered_at < TUNING.wary_patience;
        // The replies to their pass may only now be coming out of a queue.
        if is_wanted
            && over.is_some_and(|at| {
                cx.budget.has_reached(at + 2 * TUNING.shortest_pause)
                    || (!self.is_silent && cx.budget.is_quiet(cx.now))
            })
        {
            (self.timeouts, self.collectors_asked_at) = (self.timeouts + 1, None);
        }
    }

    /// The request for a wanted host, and whether that host should answer at once if it gets it.
    pub fn request(&mut self, now: Time, seat: u8, collects: bool) -> (Request, bool) {
        let segment = self.segments.iter().find(|it| collects && it.members.contains(seat));
        let Some(Segment { members, .. }) = segment else {
            self.asked.insert(seat);
            return (
                if self.method == Method::Singly {
                    Request::NamedReceipt
                } else {
                    Request::Receipt
                },
                self.expected.contains(seat) && !self.isolated.contains(seat),
            );
        };
        self.appointed.insert(seat);
        self.collectors_asked_at.get_or_insert(now);
        let missing = *members & self.missing();
        let expected = (missing & self.expected) - self.isolated;
        (Request::Collect { expected, absent: missing - expected }, self.expected.contains(seat))
    }

    /// The host that collects in the place of this one, if another does.
    pub fn stand_in(&self, collector: u8) -> Option<(Addressee, &Team)> {
        let segment = self.segments.iter().find(|it| it.members.contains(collector))?;
        let team = &self.teams[segment.team?];
        let nth = segment.candidates.iter().position(|&it| it == collector)?;
        Some((*team.stand_ins.get(nth)?, team))
    }

    /// What the relay has of the hosts in the latest order.
    pub fn lacking(&self, part: PartId, cx: &Context<'_>) -> Vec<Content> {
        self.fold(0, part, cx)
    }

    /// Folded news repeats what came before, at no cost in datagrams, and so makes up for lost
    /// replies.
    pub fn news(&mut self, part: PartId, cx: &Context<'_>) -> Vec<Content> {
        let reported = std::mem::replace(&mut self.reported, self.pieces.len());
        self.fold(reported, part, cx)
    }

    /// The aggregates that hold any piece from `first` on.
    fn fold(&self, first: usize, part: PartId, cx: &Context<'_>) -> Vec<Content> {
        let (lacking, mut folded) = (self.expected | self.absent, Vec::<(Aggregate, usize)>::new());
        let pieces = self.pieces.iter().enumerate();
        for (at, piece) in pieces.filter(|(_, it)| !(it.seats() & lacking).is_empty()) {
            let takes =
                |(sum, latest): &mut (Aggregate, usize)| sum.merge(piece).then(|| *latest = at);
            if self.method == Method::Singly || folded.iter_mut().find_map(takes).is_none() {
                folded.push((piece.clone(), at));
            }
        }
        let readings = cx.budget.readings(
            Some(self.over_lan.len()).filter(|&it| it > self.collectors.len()).unwrap_or(0),
        );
        let chosen = folded.into_iter().filter(|&(_, latest)| latest >= first);
        chosen.map(|(receipts, _)| Content::Receipts { part, receipts, readings }).collect()
    }

    /// The querier's list overrides what a collector has said, once a tag has been wrong.
    pub fn missing(&self) -> Seats {
        let trusted = if self.method == Method::Singly { Seats::default() } else { self.over_lan };
        (self.expected | self.absent) - self.direct - trusted
    }
}

/// Into equal shares of at most `capacity` seats.
fn divide(seats: Seats, capacity: usize) -> impl Iterator<Item = Seats> {
    let each = seats.len().div_ceil(seats.len().div_ceil(capacity).max(1));
    (0..seats.len()).step_by(each.max(1)).map(move |at| seats.iter().skip(at).take(each).collect())
}

/// Hosts that polls have missed come last, since they may be slow. The rest of the order is new for
/// each sweep, so a dead or hostile collector is not met again and again. It is the same for every
/// relay, so one that comes to help gets the aggregate that has already been collected.
fn draw_collectors(seats: Seats, cx: &Context<'_>) -> Vec<u8> {
    let mut hasher = SipHasher13::new();
    hasher.write(&cx.sweep.id().0);
    let lot = |&seat: &u8| {
        let mut hasher = hasher;
        hasher.write_u8(seat);
        (cx.part.link(seat).map(|it| it.lan_misses), hasher.finish())
    };
    let mut drawn: Vec<_> = seats.iter().collect();
    drawn.sort_by_cached_key(lot);
    drawn
}
