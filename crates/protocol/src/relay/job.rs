//! One task that a relay is carrying out. The job asks the agents of a part, retries the agents
//! that do not answer, and reports their receipts or witnesses.

use std::time::Duration;

use rand::{Rng, seq::IteratorRandom};
use tallyproof_registry::{RelayView, SecretKey};
use tallyproof_sketch::{Checked, Query, Receipt, Report, Witness};

use super::stores::Part;
use crate::{
    Outbox, Time,
    rtt::RttEstimator,
    tuning::TUNING,
    wire::{
        Aggregate, Content, Kind, Method, Request, Route, Seats, SignedSweep, Task, ToAgent, Work,
        witnesses_per_report,
    },
};

/// In a smaller segment, a collector would save nothing.
const SMALLEST_SEGMENT: usize = 3;

pub struct Job {
    pub task: Task,
    /// The routes that brought the task, each of which gets every reply.
    pub routes: Vec<Route>,
    /// Everything that the job has reported, kept for any route that brings the task late.
    pub reported: Vec<Content>,
    /// The unanswered requests, each with its agent's seat.
    waiting: Vec<(u8, Request)>,
    /// The seats whose receipt has not come.
    unheard: Seats,
    /// The seats that a collector heard over the LAN. A collector that heard only itself is left
    /// out.
    over_lan: Seats,
    receipts: Vec<Aggregate>,
    witnesses: Vec<(u8, Witness)>,
    /// The queries and seats whose witness has come.
    testified: Vec<(u8, u8)>,
    attempts: u8,
    started_at: Time,
    /// How many more answers are needed before half of the first requests have been answered.
    until_half: usize,
    retry_at: Option<Time>,
    report_at: Option<Time>,
}

/// What a job needs of its relay.
pub struct Context<'a> {
    pub view: &'a RelayView,
    pub sweep: &'a SignedSweep,
    pub part: &'a mut Part,
    pub rtt: &'a mut RttEstimator,
}

impl Job {
    /// Sends the first requests. Hosts that the querier expects are retried. Hosts that the task
    /// lists as `absent` are probably down, and are not retried.
    pub fn start(
        now: Time,
        task: Task,
        cx: &Context<'_>,
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) -> Self {
        let (mut waiting, mut unheard) = (Vec::new(), Seats::default());
        let mut asked_once = Seats::default();
        match task.work {
            Work::Witnesses(ref requests) => {
                waiting.extend(requests.iter().map(|&(seat, it)| (seat, Request::Witness(it))));
            }
            Work::Receipts { expected, absent, method } => {
                unheard = expected | absent;
                let direct = match method == Method::OverLan {
                    true => {
                        unheard - choose_collectors(cx.part, expected, absent, rng, &mut waiting)
                    }
                    false => unheard,
                };
                waiting.extend((direct & expected).iter().map(|seat| (seat, Request::Receipt)));
                asked_once = direct - expected;
            }
        }
        waiting.retain(|&(seat, _)| cx.part.link(seat).is_some_and(|link| link.contact.is_some()));
        let mut job = Self {
            task,
            routes: Vec::new(),
            reported: Vec::new(),
            until_half: waiting.len().div_ceil(2),
            waiting,
            unheard,
            over_lan: Seats::default(),
            receipts: Vec::new(),
            witnesses: Vec::new(),
            testified: Vec::new(),
            attempts: 0,
            started_at: now,
            retry_at: None,
            report_at: None,
        };
        job.ask_waiting(now, cx, out);
        asked_once.iter().for_each(|seat| job.ask(seat, Request::Receipt, cx, out));
        job
    }

    pub fn take_receipt(&mut self, now: Time, seat: u8, receipt: Receipt, cx: &mut Context<'_>) {
        if !self.unheard.contains(seat) {
            return;
        }
        self.unheard -= Seats::only(seat);
        let folds = self.folds();
        match self.receipts.first_mut() {
            Some(folded) if folds => drop(folded.insert(seat, receipt)),
            _ => self.receipts.push(Aggregate::single(seat, receipt)),
        }
        // Another job may have asked this job's collector for its own receipt. Keep waiting for the
        // collector's aggregate, since nothing else shows which hosts the LAN does not reach.
        let collects = |&(by, it): &(u8, Request)| by == seat && it != Request::Receipt;
        if !self.waiting.iter().any(collects) {
            self.answered(now, seat, cx);
        }
    }

    /// Takes a collector's aggregate, and asks directly the expected hosts that the collector
    /// missed.
    pub fn take_collected(
        &mut self,
        now: Time,
        collector: u8,
        receipts: &Aggregate,
        cx: &mut Context<'_>,
        out: &mut Outbox,
    ) {
        let request = self.waiting.iter().find(|&&(seat, _)| seat == collector);
        let Some(&(_, Request::Collect { expected, absent })) = request else { return };
        let is_in_order = (receipts.seats() - expected - absent).is_empty();
        let heard = if is_in_order { receipts.seats() } else { Seats::default() };
        for seat in ((expected | heard) - Seats::only(collector)).iter() {
            if let Some(link) = cx.part.link_mut(seat) {
                link.lan_misses =
                    if heard.contains(seat) { 0 } else { link.lan_misses.saturating_add(1) };
            }
        }
        if heard.len() > 1 {
            self.over_lan |= heard;
        }
        if !(heard & self.unheard).is_empty() {
            self.unheard -= heard;
            if !self.receipts.iter_mut().any(|folded| folded.merge(receipts)) {
                self.receipts.push(receipts.clone());
            }
        }
        self.waiting.retain(|&(seat, _)| seat == collector || !heard.contains(seat));
        self.answered(now, collector, cx);
        let missed = expected & self.unheard;
        if !missed.is_empty() {
            self.report_at.get_or_insert(now + TUNING.jitter);
            self.retry_at.get_or_insert(now + cx.rtt.timeout());
        }
        for seat in missed.iter() {
            self.waiting.push((seat, Request::Receipt));
            self.ask(seat, Request::Receipt, cx, out);
        }
    }

    /// Whether the task requests this witness, and the witness has not yet arrived.
    pub fn wants_witness(&self, query: u8, seat: u8) -> bool {
        let is_requested = (self.requested(seat).unbounded_shr(query.into())) & 1 == 1;
        is_requested && !self.testified.contains(&(query, seat))
    }

    /// Takes a witness. `None` stands for an invalid witness, which is not requested again.
    pub fn take_witness(
        &mut self,
        now: Time,
        (query, seat): (u8, u8),
        witness: Option<Checked>,
        cx: &mut Context<'_>,
    ) {
        self.testified.push((query, seat));
        self.witnesses.extend(witness.map(|witness| (query, *witness)));
        self.report_at.get_or_insert(now + TUNING.coalesce);
        let given = self.testified.iter().filter(|&&(_, by)| by == seat).count();
        if given == self.requested(seat).count_ones() as usize {
            self.answered(now, seat, cx);
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.retry_at.into_iter().chain(self.report_at).min()
    }

    /// Retries if a retry is due, and returns the receipts and signed reports to send upward.
    pub fn wake(
        &mut self,
        now: Time,
        key: &SecretKey,
        cx: &Context<'_>,
        out: &mut Outbox,
    ) -> Vec<Content> {
        if self.retry_at.take_if(|due| *due <= now).is_some() && self.attempts < TUNING.ask_attempts
        {
            self.ask_waiting(now, cx, out);
        }
        self.report_at = None;
        let part = self.task.part;
        let content = |receipts: Aggregate| {
            let over_lan = (receipts.seats() & self.over_lan).len() as u16;
            Content::Receipts { part, receipts, over_lan }
        };
        let mut new: Vec<_> = self.receipts.drain(..).map(content).collect();
        self.witnesses.sort_unstable();
        for of_one_query in self.witnesses.chunk_by(|a, b| a.0 == b.0) {
            for some in
                of_one_query.chunks(witnesses_per_report(of_one_query.iter().map(|it| &it.1)))
            {
                let (query, witnesses) = (some[0].0, some.iter().map(|&(_, it)| it).collect());
                let agent_key = |agent| cx.view.agent_key(agent);
                let sign = |it: Query| {
                    Report::sign(key, &it.digest(), cx.view.relay, witnesses, agent_key)
                };
                let report = cx.sweep.query(query).and_then(sign);
                new.extend(report.map(|report| Content::Witnesses { query, report }));
            }
        }
        self.witnesses.clear();
        self.reported.extend_from_slice(&new);
        new
    }

    fn folds(&self) -> bool {
        matches!(self.task.work, Work::Receipts { method, .. } if method != Method::Singly)
    }

    fn requested(&self, seat: u8) -> u16 {
        let Work::Witnesses(requests) = &self.task.work else { return 0 };
        requests.iter().find(|&&(of, _)| of == seat).map_or(0, |(_, request)| request.queries)
    }

    /// Notes that the agent in `seat` has answered, and decides when to report and to retry.
    fn answered(&mut self, now: Time, seat: u8, cx: &mut Context<'_>) {
        if let Some(at) = self.waiting.iter().position(|&(waited, _)| waited == seat) {
            self.waiting.swap_remove(at);
            if self.until_half == 1 {
                self.retry_once_the_rest_are_late(now, cx.rtt);
            }
            self.until_half = self.until_half.saturating_sub(1);
        }
        if self.waiting.is_empty() {
            (self.retry_at, self.report_at) = (None, Some(now));
        } else if !self.folds() || self.attempts > 1 {
            self.report_at.get_or_insert(now + TUNING.coalesce);
        }
    }

    /// Called when half of the agents have answered. The time so far is the present round trip to
    /// this store, so the first retry is set for a little later.
    fn retry_once_the_rest_are_late(&mut self, now: Time, rtt: &mut RttEstimator) {
        let elapsed = now - self.started_at;
        rtt.update(elapsed);
        if self.attempts == 1 {
            let has_collector =
                self.waiting.iter().any(|(_, it)| matches!(it, Request::Collect { .. }));
            let polling = if has_collector { TUNING.first_poll_timeout } else { Duration::ZERO };
            self.retry_at = Some(now + elapsed / 8 + TUNING.jitter + polling);
        }
    }

    fn ask_waiting(&mut self, now: Time, cx: &Context<'_>, out: &mut Outbox) {
        self.attempts += 1;
        self.waiting.iter().for_each(|&(seat, request)| self.ask(seat, request, cx, out));
        // Back off while most agents have not answered, since the store is more likely slow than
        // lossy.
        let backoff = if self.until_half > 0 { 1 + u32::from(self.attempts) } else { 1 };
        self.retry_at = (!self.waiting.is_empty()).then(|| now + cx.rtt.timeout() * backoff);
    }

    fn ask(&self, seat: u8, request: Request, cx: &Context<'_>, out: &mut Outbox) {
        let Some(link) = cx.part.link(seat) else { return };
        let (Some(contact), Some(key)) = (link.contact, link.key) else { return };
        let attempt = self.task.trip.wrapping_mul(TUNING.ask_attempts).wrapping_add(self.attempts);
        link.last_mac.take();
        let message = ToAgent::Ask { relay: cx.view.relay, sweep: cx.sweep.id(), attempt, request };
        let copies = match request {
            Request::Collect { .. } => TUNING.copies.collector,
            Request::Receipt | Request::Witness(_) => TUNING.copies.agent,
        };
        out.write(contact.address, copies, |buffer| {
            key.write(buffer, Kind::ToAgent, link.agent.0, &message, &cx.sweep.bytes);
        });
    }
}

/// Draws a collector for each segment, and returns the seats that are left to them.
///
/// A host is *isolated* if several collectors in a row have missed it. Isolated hosts are asked
/// directly, but are polled too, so that the relay notices when the LAN is mended.
fn choose_collectors(
    part: &Part,
    expected: Seats,
    absent: Seats,
    rng: &mut impl Rng,
    requests: &mut Vec<(u8, Request)>,
) -> Seats {
    let (isolated, mut covered) = (part.isolated(), Seats::default());
    for members in part.segments().into_values() {
        let (running, members) = (members & expected, members & (expected | absent));
        let candidates = Some(running - isolated).filter(|it| !it.is_empty()).unwrap_or(running);
        if let Some(collector) = candidates.iter().choose(rng)
            && running.len() >= SMALLEST_SEGMENT
        {
            let reachable = (members - isolated) | Seats::only(collector);
            let expected = reachable & expected;
            requests.push((collector, Request::Collect { expected, absent: members - expected }));
            covered |= reachable;
        }
    }
    covered
}
