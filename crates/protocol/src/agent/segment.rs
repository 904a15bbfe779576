//! An agent's segment: the hosts that it can reach by broadcast, without a relay.
//!
//! In each sweep the relays make one host the collector, which polls the others and returns their
//! receipts as one aggregate. A hostile collector can leave hosts out, but cannot forge receipts.

use std::net::{IpAddr, SocketAddr};

use ipnet::Ipv4Net;
use tallyproof_sketch::Receipt;

use super::Asker;
use crate::{
    Time,
    rate_limiter::SweepChecks,
    tuning::TUNING,
    wire::{Aggregate, Seats, SweepId},
};

/// Where an agent finds the other hosts of its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subnet {
    /// The same for all hosts on the segment, and different from the store's other segments.
    pub id: u32,
    /// Polls from addresses outside this network are ignored.
    pub network: Ipv4Net,
    pub broadcast: SocketAddr,
}

pub struct Segment {
    pub subnet: Subnet,
    pub checks: SweepChecks,
}

impl Segment {
    pub fn contains(&self, address: SocketAddr) -> bool {
        matches!(address.ip().to_canonical(), IpAddr::V4(ip) if self.subnet.network.contains(&ip))
    }
}

/// A collector's work for one sweep.
pub struct Collection {
    pub sweep: SweepId,
    /// The relays that have asked, in order. Polls are for the last.
    pub(super) askers: Vec<Asker>,
    pub receipts: Aggregate,
    expected: Seats,
    absent: Seats,
    polls: u8,
    /// When to poll again or to report. `None` after the report has been sent.
    pub due: Option<Time>,
}

pub enum Step {
    Poll { attempt: u8, wanted: Seats },
    Report,
}

impl Collection {
    /// `receipts` starts with the collector's own receipt.
    pub fn new(sweep: SweepId, receipts: Aggregate) -> Self {
        let (askers, expected, absent) = Default::default();
        Self { sweep, askers, receipts, expected, absent, polls: 0, due: None }
    }

    /// Each relay gets polls of its own for the hosts that are still missing, so that no relay can
    /// spoil another's collection by asking first.
    pub(super) fn ask(&mut self, now: Time, asker: Asker, (expected, absent): (Seats, Seats)) {
        if let Some(known) = self.askers.iter_mut().find(|it| it.via.slot() == asker.via.slot()) {
            *known = asker;
            return;
        }
        (self.expected, self.absent) = (self.expected | expected, self.absent | absent);
        if self.askers.is_empty() || !self.is_complete() {
            (self.polls, self.due) = (0, Some(now));
        }
        self.askers.push(asker);
    }

    /// Returns whether the receipt is news that came too late for the report, and one of the last
    /// few that were expected. Each costs the uplink another report. If many are late it is the
    /// collector that is slow, and the relay will have turned to another.
    pub fn take(&mut self, now: Time, seat: u8, receipt: Receipt) -> bool {
        let is_news = self.wanted().contains(seat) && self.receipts.insert(seat, receipt);
        if is_news && self.due.is_some() {
            let is_done = self.is_complete() && self.wanted().is_empty();
            self.due = Some(if is_done { now } else { now + self.timeout() });
        }
        is_news
            && self.due.is_none()
            && self.expected.contains(seat)
            && (self.expected - self.receipts.seats()).len() < TUNING.few_hosts
    }

    /// The next action, once `due` has passed. Absent hosts are polled at least once, but not
    /// waited for.
    pub fn step(&mut self, now: Time) -> Step {
        if self.polls == TUNING.poll_attempts || (self.polls > 0 && self.is_complete()) {
            self.due = None;
            return Step::Report;
        }
        self.polls += 1;
        self.due = Some(now + self.timeout());
        Step::Poll { attempt: self.polls, wanted: self.wanted() }
    }

    fn wanted(&self) -> Seats {
        (self.expected | self.absent) - self.receipts.seats()
    }

    fn is_complete(&self) -> bool {
        (self.expected - self.receipts.seats()).is_empty()
    }

    fn timeout(&self) -> std::time::Duration {
        match (
            self.is_complete() || self.polls == TUNING.poll_attempts,
            self.receipts.seats().len(),
        ) {
            (true, _) => TUNING.poll_timeout,
            (false, 1) => TUNING.first_poll_timeout,
            (false, _) => TUNING.poll_timeout * (1 << self.polls.saturating_sub(1)),
        }
    }
}
