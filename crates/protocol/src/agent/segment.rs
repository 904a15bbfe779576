//! An agent's segment: the hosts that it can reach by broadcast, without a relay.
//!
//! In each sweep the relays make one host the collector, which polls the others and returns their
//! receipts as one aggregate for each part that it serves. A hostile collector can leave hosts out, but cannot forge receipts.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    ops::Range,
    time::Duration,
};

use ipnet::Ipv4Net;
use tallyproof_sketch::Receipt;

use super::{Asker, SLOTS, Via, allowance::Allowance};
use crate::{
    Time,
    rate_limiter::SweepChecks,
    tuning::TUNING,
    wire::{Aggregate, Seats, SweepId},
};

/// One relay can have a stand-in keep this many aggregates of one sweep. A team needs so many only if
/// receipts are as wide as they can be.
const MAX_SHARES: usize = 128;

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
    /// The collector's own part, by its number, and its seat there.
    own: (u32, u8),
    shares: Vec<Share>,
    /// The parts of which it polls every host, as a stand-in, before it is asked for them.
    team: Range<u32>,
    /// Its own receipt and those of that team, by part and seat.
    stock: BTreeMap<(u32, u8), Receipt>,
    has_replies: bool,
    /// By slot, whether that relay has asked.
    has_asked: [bool; SLOTS],
    /// The last of them to ask for the first time.
    pub(super) polls_for: Via,
    polls: u8,
    /// When to poll again or to report. `None` after the report has been sent.
    pub due: Option<Time>,
}

/// One aggregate, and the relays that want it.
pub struct Share {
    part: u32,
    /// A stand-in's share has only one.
    pub(super) askers: Vec<Asker>,
    pub receipts: Aggregate,
    expected: Seats,
    absent: Seats,
    /// A stand-in answers each share as often as a host answers for itself.
    allowance: Allowance,
}

pub enum Step {
    /// With the seats that are wanted, by the number of their part.
    Poll {
        attempt: u8,
        wanted: BTreeMap<u32, Seats>,
    },
    Report,
}

impl Collection {
    pub(super) fn new(sweep: SweepId, (own, receipt): ((u32, u8), Receipt), via: Via) -> Self {
        let (shares, team, has_replies, has_asked, polls, due) = Default::default();
        let stock = [(own, receipt)].into();
        Self { sweep, own, shares, team, stock, has_replies, has_asked, polls_for: via, polls, due }
    }

    /// Returns the share, if it is to be reported at once. A relay that asks again has probably lost it.
    ///
    /// Each relay gets polls of its own for the hosts that are still missing, so that no relay can
    /// spoil another's collection by asking first.
    pub(super) fn ask(
        &mut self,
        (now, opened_at): (Time, Time),
        mut asker: Asker,
        (expected, absent): (Seats, Seats),
    ) -> Option<(&Share, Asker)> {
        let (at, slot) = (self.share_for(asker, expected | absent)?, asker.via.slot());
        let share = &mut self.shares[at];
        if asker.stand_in.is_some() {
            asker.copies = share.allowance.take(now - opened_at, asker.stamp, asker.copies)?;
        }
        if let Some(known) = share.askers.iter_mut().find(|it| it.via.slot() == slot) {
            *known = asker;
        } else {
            (share.expected, share.absent) = (share.expected | expected, share.absent | absent);
            share.askers.push(asker);
            for (&(_, seat), &receipt) in self.stock.range((share.part, 0)..=(share.part, u8::MAX))
            {
                share.take(seat, receipt);
            }
        }
        let is_first = !self.has_asked.contains(&true);
        if !std::mem::replace(&mut self.has_asked[slot], true) {
            self.polls_for = asker.via;
            self.team = asker.stand_in.map(|it| it.team()).unwrap_or_default();
            if is_first || !share.lacking().is_empty() {
                // The hosts that are left of a team have had their chances, and get one more.
                let is_late = !is_first && !self.team.is_empty() && !share.lacks_most();
                let polls = if is_late { TUNING.poll_attempts - 1 } else { 0 };
                (self.polls, self.due) = (polls, Some(now));
            }
        }
        self.due.is_none().then_some((&self.shares[at], asker))
    }

    /// No relay gets one receipt in two of a stand-in's shares, or it could have each sent many times over.
    fn share_for(&mut self, asker: Asker, seats: Seats) -> Option<usize> {
        let name = |it: &Asker| it.stand_in.map(|stand_in| (it.via.slot(), stand_in.seat));
        let known =
            self.shares.iter().position(|it| it.askers.iter().any(|it| name(it) == name(&asker)));
        if known.is_some() {
            return known;
        }
        let (mut part, mut receipts) = (self.own.0, Aggregate::default());
        if let Some(stand_in) = asker.stand_in {
            part = Some(stand_in.seat >> u8::BITS).filter(|it| stand_in.team().contains(it))?;
            let is_its = |it: &Asker| name(it).is_some_and(|it| it.0 == asker.via.slot());
            let mut others = self.shares.iter().filter(|it| it.askers.iter().any(is_its));
            let overlaps =
                |it: &Share| it.part == part && !((it.expected | it.absent) & seats).is_empty();
            (others.clone().count() < MAX_SHARES && !others.any(overlaps)).then_some(())?;
        } else {
            receipts.insert(self.own.1, self.stock[&self.own]);
        }
        let (askers, expected, absent, allowance) = Default::default();
        self.shares.push(Share { part, askers, receipts, expected, absent, allowance });
        Some(self.shares.len() - 1)
    }

    pub fn shares(&self) -> &[Share] {
        &self.shares
    }

    /// Returns the shares for which the receipt is news that came too late for the report, and one of
    /// the last few that were expected. Each costs the uplink another report. If many are late it is the
    /// collector that is slow, and the relay will have turned to another.
    pub fn take(&mut self, now: Time, (part, seat): (u32, u8), receipt: Receipt) -> Vec<usize> {
        let (mut is_news, mut late) = (false, Vec::new());
        if self.team.contains(&part) {
            self.stock.entry((part, seat)).or_insert_with(|| {
                is_news = true;
                receipt
            });
        }
        for (at, share) in self.shares.iter_mut().enumerate().filter(|it| it.1.part == part) {
            if share.take(seat, receipt) {
                is_news = true;
                let is_last =
                    share.expected.contains(seat) && share.lacking().len() < TUNING.few_hosts;
                late.extend((self.due.is_none() && is_last).then_some(at));
            }
        }
        self.has_replies |= is_news;
        if is_news && self.due.is_some() {
            let is_done = self.is_complete() && self.shares.iter().all(|it| it.wanted().is_empty());
            self.due = Some(if is_done { now } else { now + self.timeout() });
        }
        late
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
        let all = Seats::from_iter(0..=u8::MAX);
        let mut wanted = BTreeMap::from_iter(self.team.clone().map(|part| (part, all)));
        for &(part, seat) in self.stock.keys() {
            wanted.entry(part).and_modify(|it| *it -= Seats::only(seat));
        }
        self.shares.iter().for_each(|it| *wanted.entry(it.part).or_default() |= it.wanted());
        Step::Poll { attempt: self.polls, wanted }
    }

    /// Whether most of the hosts that it is known to need have yet to reply.
    pub fn lacks_most(&self) -> bool {
        self.shares.iter().any(|it| it.wanted().len() > it.receipts.seats().len())
    }

    /// A stand-in does not know which of a team's seats are on its segment.
    fn is_complete(&self) -> bool {
        self.team.is_empty() && self.shares.iter().all(|it| it.lacking().is_empty())
    }

    fn timeout(&self) -> Duration {
        match (self.is_complete() || self.polls == TUNING.poll_attempts, self.has_replies) {
            (true, _) => TUNING.poll_timeout,
            (false, false) => TUNING.first_poll_timeout,
            (false, true) => TUNING.poll_timeout * (1 << self.polls.saturating_sub(1)),
        }
    }
}

impl Share {
    /// Returns whether the receipt is news.
    fn take(&mut self, seat: u8, receipt: Receipt) -> bool {
        self.wanted().contains(seat) && self.receipts.insert(seat, receipt)
    }

    fn wanted(&self) -> Seats {
        (self.expected | self.absent) - self.receipts.seats()
    }

    fn lacking(&self) -> Seats {
        self.expected - self.receipts.seats()
    }

    fn lacks_most(&self) -> bool {
        self.lacking().len() > self.receipts.seats().len()
    }
}
