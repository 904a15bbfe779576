//! One part's share of a sweep: which hosts it still lacks, and since when. A flow goes by its own
//! store's round trip, so trouble there costs no other store.

use std::time::Duration;

use tallyproof_registry::{RelayId, StoreId};

use super::{carriers::Carriers, testimony::Testimony};
use crate::{Dated, Time, timing::Retry, tuning::TUNING, wire::Seats};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Unasked,
    /// One relay has the work.
    Primary,
    /// All the store's relays share it.
    Shared {
        since: Time,
    },
    /// Each of them asks for all of the last few hosts.
    Stragglers {
        since: Time,
        shared_since: Time,
    },
}

/// What a sweep knows of a part beforehand.
pub struct Outlook {
    pub store: StoreId,
    pub routes: usize,
    pub asked_at: Time,
    /// How long its median host usually takes, and how much longer is nothing unusual.
    pub trip: Duration,
    pub slack: Duration,
    /// Whether that is much longer than for most parts.
    pub is_far: bool,
    /// The hosts that were last heard with no time left for a retry.
    pub nearly_late: Seats,
    /// The hosts that have lately been late, and those of them that had no time for a second trip.
    pub slow: Seats,
    pub very_slow: Seats,
    /// Whether it may have few routes left, so that a run of losses could silence it for long.
    pub is_fragile: bool,
}

pub struct Flow {
    pub outlook: Outlook,
    pub phase: Phase,
    /// The hosts that should be running, and that no relay has brought.
    pub expected: Seats,
    /// The other hosts that no relay has brought.
    pub absent: Seats,
    /// Those of `absent` that have merely missed the latest sweeps.
    pub resting: Seats,
    /// The hosts that another sweep has just waited for in vain.
    pub missed: Seats,
    pub heard: usize,
    /// How many of those had been resting.
    returned: usize,
    /// The time to its median host in this sweep.
    pub sample: Option<Duration>,
    /// Its usual trip as the sweep began. A part that had never been timed then takes its sample for that.
    planned_trip: Duration,
    /// Replies travel while the querier is frozen, so they then seem quicker than they were.
    least_sample: Duration,
    /// When the bulk of its hosts came, or is due. A host's lateness counts from here.
    pub bulk_at: Time,
    /// When an expected host last came, and when an absent one did. Neither is before the part is due.
    pub news_at: Time,
    pub return_at: Time,
    /// The hosts that came after the short patience.
    pub overdue: Seats,
    /// The absent hosts that were in an aggregate with a wrong tag, and until when they are asked for the
    /// names of their runs.
    unnamed: Seats,
    pub unnamed_until: Time,
    /// Whether some of its hosts are on tunnels. TCP doubles its pause at each loss, so they may take seconds.
    pub has_tunnels: bool,
    pub orders: Retry,
    pub carriers: Carriers,
    pub testimony: Testimony,
}

impl Flow {
    /// `excused` hosts are known to be down.
    pub fn new(outlook: Outlook, seats: Seats, resting: Seats, excused: Seats) -> Self {
        let (resting, due_at) = ((seats & resting) - excused, outlook.asked_at + outlook.trip);
        Self {
            phase: Phase::Unasked,
            expected: seats - resting - excused,
            absent: seats & (resting | excused),
            resting,
            missed: Seats::default(),
            heard: 0,
            returned: 0,
            sample: None,
            planned_trip: outlook.trip,
            least_sample: Duration::ZERO,
            bulk_at: due_at,
            news_at: due_at,
            return_at: due_at,
            overdue: Seats::default(),
            unnamed: Seats::default(),
            unnamed_until: Time::default(),
            has_tunnels: false,
            orders: Retry::default(),
            carriers: Carriers::default(),
            testimony: Testimony::default(),
            outlook,
        }
    }

    /// Takes the seats of new receipts.
    pub fn hear(&mut self, at: impl Into<Dated>, seats: Seats) {
        let Dated { came_at, now } = at.into();
        debug_assert!(self.phase != Phase::Unasked);
        let patience = if self.lacks_bulk() { TUNING.long_patience } else { TUNING.short_patience };
        if came_at > self.late_at(patience) || !self.overdue.is_empty() {
            self.overdue |= seats;
        }
        // If the part was dark, or more than a few resting hosts are back, their outage is over.
        self.returned += (seats & self.resting).len();
        if self.returned > if self.heard + self.expected.len() == 0 { 0 } else { TUNING.few_hosts }
        {
            self.absent -= self.resting;
            self.expected |= std::mem::take(&mut self.resting);
        }
        // A store that opens brings more. One host that is back in an open store says nothing of the others.
        let is_open = self.heard + self.expected.len() >= self.absent.len();
        if (seats & self.absent).len() > usize::from(is_open && self.return_at <= self.due_at()) {
            self.return_at = self.return_at.max(now + self.outlook.trip);
        }
        if !(seats & self.expected).is_empty() {
            self.news_at = self.news_at.max(now);
            if self.sample.is_none() || seats.len() > TUNING.few_hosts.max(self.heard / 4) {
                self.bulk_at = self.news_at;
            }
        }
        self.expected -= seats;
        self.absent -= seats;
        self.resting -= seats;
        self.heard += seats.len();
        if self.heard > self.expected.len() {
            self.sample.get_or_insert((came_at - self.outlook.asked_at).max(self.least_sample));
        }
        debug_assert!((self.expected & self.absent).is_empty());
        debug_assert!((self.resting - self.absent).is_empty() && self.bulk_at <= self.news_at);
    }

    /// These hosts are now known to be down.
    pub fn excuse(&mut self, seats: Seats) {
        self.absent |= seats;
        self.expected -= seats;
        self.resting -= seats;
    }

    /// Goes on as if this time, in which the querier was frozen, had not passed.
    pub fn skip(&mut self, gap: Duration) {
        self.phase = match self.phase {
            Phase::Shared { since } => Phase::Shared { since: since + gap },
            Phase::Stragglers { since, shared_since } => {
                Phase::Stragglers { since: since + gap, shared_since: shared_since + gap }
            }
            same => same,
        };
        let times = [
            &mut self.outlook.asked_at,
            &mut self.bulk_at,
            &mut self.news_at,
            &mut self.return_at,
            &mut self.unnamed_until,
            &mut self.testimony.requested_at,
            &mut self.testimony.news_at,
        ];
        times.into_iter().for_each(|time| *time = *time + gap);
        self.least_sample = self.outlook.trip;
    }

    /// These hosts were in an aggregate with a wrong tag. One that is taken to be off may be in a run that
    /// the querier has forgotten, and only a repeated order asks for the name of that.
    pub fn ask_again(&mut self, now: Time, seats: Seats) {
        if self.unnamed.is_empty() {
            self.unnamed_until = now + 3 * self.outlook.trip + TUNING.wary_patience;
        }
        self.unnamed |= (seats & self.absent) - self.resting;
    }

    pub fn unnamed(&self) -> Seats {
        self.unnamed & self.absent
    }

    /// These hosts' receipts have come late, and not through their relays. Their witnesses will too.
    pub fn allow_for_slow_witnesses(&mut self, now: Time, seats: Seats) {
        self.overdue |= seats;
        self.testimony.requested_at = self.testimony.requested_at.max(now);
    }

    /// When a host has come that is this much slower than its neighbours. Links have some jitter, and a relay
    /// holds news for a moment.
    pub fn late_at(&self, lateness: Duration) -> Time {
        self.bulk_at + lateness + TUNING.shortest_pause + self.outlook.slack
    }

    /// Whether a host that comes now is no later than the fleet's `patience` allows for, even with a retry.
    pub fn is_covered(&self, now: Time, patience: Duration) -> bool {
        patience >= TUNING.wary_patience && now < self.late_at(TUNING.wary_patience)
    }

    pub fn due_at(&self) -> Time {
        self.outlook.asked_at + self.outlook.trip
    }

    /// When it is due in a fleet that is late by `lag`. A trip that this sweep has timed has that in it.
    pub fn due_behind(&self, lag: Duration) -> Time {
        self.due_at().max(self.outlook.asked_at + self.planned_trip.min(self.outlook.trip) + lag)
    }

    /// Whether what the other relays bring could be here by now.
    pub fn is_contested(&self, now: Time) -> bool {
        match self.phase {
            Phase::Unasked | Phase::Primary => false,
            Phase::Shared { since } | Phase::Stragglers { shared_since: since, .. } => {
                since + self.outlook.trip <= now
            }
        }
    }

    /// The relay that alone has brought anything, though the others have had time to.
    pub fn sole_bringer(&self, now: Time) -> Option<RelayId> {
        self.carriers.sole_bringer().filter(|_| self.is_contested(now))
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        self.due_at() + self.outlook.slack <= now
    }

    /// Whether nobody has been heard, though some of its hosts may well be running.
    pub fn is_silent(&self) -> bool {
        self.heard == 0 && !(self.expected | self.resting).is_empty()
    }

    pub fn lacks_most(&self) -> bool {
        self.expected.len() > self.heard
    }

    /// Whether it lacks more than single hosts, which may just be slow or dead.
    pub fn lacks_bulk(&self) -> bool {
        self.lacks_most() || self.expected.len() > TUNING.few_hosts
    }

    /// Whether the store kept up with this sweep, so that its relays had the budget to answer.
    pub fn kept_up(&self) -> bool {
        !self.lacks_bulk() && self.news_at - self.outlook.asked_at < TUNING.long_patience
    }
}
