//! The hosts of one store that are waiting for pieces, and whose turn it is.

use std::{net::SocketAddr, time::Duration};

use tallyproof_registry::AgentId;

use super::rate::Rate;
use crate::{
    MAX_DATAGRAM_BYTES, Time,
    content::{MAX_FETCHES, piece::Label},
    wire::{LinkKey, Missing, Seats},
};

const TICK: Duration = Duration::from_millis(20);
/// Serving a few at a time finishes most hosts sooner than serving all would. Serving only one would
/// let a slow or stolen host hold the others up.
const SERVED_AT_ONCE: usize = 4;
/// A host that falls silent is sent no more than this.
const PIECES_PER_WANT: usize = 64;
/// A piece may be overtaken by this much, and not be lost.
const REORDERING: Duration = Duration::from_millis(50);
/// A waiting host asks again after this, or after the second of these for each host that waits.
const REST: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(20));
/// A request lapses once its host is this late in asking again.
const LAPSE: Duration = Duration::from_secs(3);
/// A sweep's first order stops the pieces for this long, but for no more than half of the time.
const YIELD_FOR: Duration = Duration::from_millis(100);
/// What is known of the uplink is forgotten once nobody has asked for this long.
const FORGET_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub struct Client {
    pub agent: AgentId,
    pub address: SocketAddr,
    pub key: LinkKey,
}

pub struct Line {
    /// Segments' sources first, and then in the order of asking.
    requests: Vec<Request>,
    pub rate: Rate,
    /// When the rate allows the next piece.
    free_at: Time,
    /// `None` while there is nothing to send.
    send_at: Option<Time>,
    may_yield_at: Time,
    turn: usize,
    pub idle_at: Time,
}

struct Request {
    client: Client,
    /// Those still to send.
    missing: Missing,
    is_shared: bool,
    /// The pieces whose fate is not known yet, and when each left.
    in_flight: Vec<(usize, Time)>,
    lapses_at: Time,
}

impl Line {
    pub fn new(now: Time) -> Self {
        let (requests, rate) = (Vec::new(), Rate::new(now));
        Self {
            requests,
            rate,
            free_at: now,
            send_at: None,
            may_yield_at: now,
            turn: 0,
            idle_at: now,
        }
    }

    pub fn rest(&self) -> Duration {
        REST.0.max(REST.1 * self.requests.len() as u32)
    }

    pub fn due(&self) -> Time {
        self.send_at.unwrap_or(self.idle_at)
    }

    pub fn resume(&mut self, now: Time) {
        self.send_at.get_or_insert(now.max(self.free_at));
    }

    pub fn give_way(&mut self, now: Time) {
        if self.may_yield_at <= now {
            self.free_at = self.free_at.max(now + YIELD_FOR);
            self.may_yield_at = now + 2 * YIELD_FOR;
        }
    }

    /// Returns whether pieces are on their way to this host, or about to go.
    pub fn take(
        &mut self,
        (now, round_trip): (Time, Duration),
        client: Client,
        (missing, is_shared): (Missing, bool),
        is_stocked: impl Fn(&Label) -> bool,
    ) -> bool {
        let lapses_at = now + self.rest() + LAPSE;
        self.idle_at = lapses_at + FORGET_AFTER;
        let Some(at) = self.place(client, missing, is_shared) else { return false };
        let request = &mut self.requests[at];
        let offset = |index: usize| u8::try_from(index.checked_sub(missing.first.into())?).ok();
        let (mut settled, mut lost) = (0, 0);
        for (index, _) in
            request.in_flight.extract_if(.., |it| now - it.1 > round_trip + REORDERING)
        {
            settled += 1;
            lost += usize::from(offset(index).is_some_and(|it| missing.pieces.contains(it)));
        }
        self.rate.count(now, settled, lost);
        let in_flight = Seats::from_iter(request.in_flight.iter().filter_map(|it| offset(it.0)));
        let pieces = (missing.pieces - in_flight).iter().take(PIECES_PER_WANT).collect();
        (request.client, request.lapses_at) = (client, lapses_at);
        request.missing = Missing { pieces, ..missing };
        self.resume(now);
        !in_flight.is_empty() || self.served(is_stocked).any(|it| it == at)
    }

    /// Finds or makes the request's place. One that lacks nothing loses it.
    fn place(&mut self, client: Client, missing: Missing, is_shared: bool) -> Option<usize> {
        let is_own = |it: &Request| it.client.agent == client.agent;
        let mut in_flight = Vec::new();
        match self.requests.iter().position(|it| is_own(it) && it.missing.label == missing.label) {
            Some(at) if self.requests[at].is_shared >= is_shared && !missing.pieces.is_empty() => {
                return Some(at);
            }
            Some(at) => in_flight = self.requests.remove(at).in_flight,
            None => {}
        }
        (!missing.pieces.is_empty()).then_some(())?;
        let own = || self.requests.iter().enumerate().filter(|it| is_own(it.1));
        if own().count() >= MAX_FETCHES {
            let (stalest, _) = own().min_by_key(|it| it.1.lapses_at)?;
            self.requests.remove(stalest);
        }
        let at = self.requests.partition_point(|it| it.is_shared >= is_shared);
        let lapses_at = Time::NEVER;
        self.requests.insert(at, Request { client, missing, is_shared, in_flight, lapses_at });
        Some(at)
    }

    fn served(&self, is_stocked: impl Fn(&Label) -> bool) -> impl Iterator<Item = usize> {
        let is_ready = move |it: &Missing| !it.pieces.is_empty() && is_stocked(&it.label);
        let ready = self.requests.iter().enumerate().filter(move |it| is_ready(&it.1.missing));
        ready.map(|it| it.0).take(SERVED_AT_ONCE)
    }

    /// Hands `send` each piece that the rate now allows.
    pub fn wake(
        &mut self,
        now: Time,
        is_stocked: impl Fn(&Label) -> bool,
        mut send: impl FnMut(Client, Label, usize),
    ) {
        self.requests.retain(|it| now < it.lapses_at);
        // Time in which nothing was sent earns no burst.
        self.free_at = self.free_at + (now - self.free_at).saturating_sub(TICK);
        self.send_at = loop {
            let served = Vec::from_iter(self.served(&is_stocked));
            let Some(turn) = self.turn.checked_rem(served.len()) else { break None };
            if now < self.free_at {
                self.rate.is_limiting = true;
                break Some(self.free_at.max(now + TICK));
            }
            let Request { client, missing, in_flight, .. } = &mut self.requests[served[turn]];
            let (index, rest) = (missing.indexes().next(), missing.pieces.iter().skip(1).collect());
            let index = index.expect("it is ready");
            missing.pieces = rest;
            in_flight.push((index, now));
            send(*client, missing.label, index);
            let takes = MAX_DATAGRAM_BYTES as f64 / self.rate.bytes_per_s;
            (self.free_at, self.turn) = (self.free_at + Duration::from_secs_f64(takes), turn + 1);
        };
    }

    pub fn labels(&self) -> impl Iterator<Item = Label> {
        self.requests.iter().map(|it| it.missing.label)
    }
}
