//! One part's share of a sweep: which hosts it still lacks, and since when. A flow goes by its own
//! store's round trip, so trouble there costs no other store.

use std::time::Duration;

use tallyproof_registry::{RelayId, StoreId};

use super::{carriers::Carriers, testimony::Testimony};
use crate::{Time, timing::Retry, tuning::TUNING, wire::Seats};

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
    pub heard: usize,
    /// How many of those had been resting.
    returned: usize,
    /// The time to its median host in this sweep.
    pub sample: Option<Duration>,
    /// When the bulk of its hosts came, or is due. A host's lateness counts from here.
    pub bulk_at: Time,
    /// When an expected host last came, and when an absent one did. Neither is before the part is due.
    pub news_at: Time,
    pub return_at: Time,
    /// The hosts that came after the short patience.
    pub overdue: Seats,
<<<<<<< HEAD
    /// The hosts that have needed longer than an outage, and so have no time for a second trip.
    pub very_slow: Seats,
    /// Those of them that have been asked to testify before their receipts came.
    asked_ahead: Seats,
    /// Whether so few parts are silent that this one, if it is, can be given longer.
    pub is_sought: bool,
    pub may_lack_routes: bool,
    /// Whether each missing host that has a path with no relay has been asked over it.
    pub is_asked_directly: bool,
    /// Whether its first news came only after an outage.
    woke_late: bool,
    pub round_trip: Duration,
    /// What that was before this sweep.
    usual_trip: Duration,
    /// The median part's. A primary that gathers receipts before the flow starts can shorten the
    /// part's own, but not this.
    pub fleet_trip: Duration,
    /// Whether the round trip is only a guess, which the first measure replaces outright.
    pub is_guess: bool,
    /// Replies travel while the querier is frozen, so they then seem quicker than they were.
    least_sample: Duration,
    asked_at: Time,
    heard_at: Time,
    /// When the expected hosts should all have been heard, going by the news so far.
    due_at: Time,
    /// The same, but for a few receipts that came after a gap. Those were lost, and show no queue.
    bulk_due_at: Time,
    /// The same for any absent hosts that are back.
    absent_due_at: Time,
    /// A route for each aggregate that had a wrong tag.
    spoiled: Vec<Route>,
    /// The absent hosts in those, and until when they are asked for the names of their runs.
    unnamed: (Seats, Time),
    pub receipt_orders: Rounds,

    /// By seat, a bit for each query in which the host has yet to testify.
    pub witnesses: BTreeMap<u8, QueryMask>,
    /// The first few seats whose witnesses have come, each with the query. Every working route can
    /// therefore bring them.
    pub testified: BTreeMap<u8, u8>,
    /// A host drawn at random to testify too, if a relay is slow to bring their witnesses. The others
    /// may be stolen agents, which claim a match and then ignore that relay.
    pub control: Option<u8>,
    /// When the witnesses that were last requested should have come, and when one last did.
    witnesses_late_at: Time,
    witness_news_at: Time,
    pub witness_orders: Rounds,
}

/// The orders of one kind that have been sent.
#[derive(Default)]
pub struct Rounds {
    pub sent: u8,
    /// Whether there is something to ask for that no order has had.
    has_new: bool,
    /// Whether the next round is due at once.
    is_urgent: bool,
    /// When the latest order with something new was sent, and when the latest of all.
    began_at: Time,
    sent_at: Time,
}

impl Rounds {
    pub fn is_unsent(&self) -> bool {
        self.sent == 0
    }

    pub fn is_repeat(&self) -> bool {
        self.began_at < self.sent_at
    }

    /// Returns the number of the next round, if that is due. A request is first repeated once its
    /// reply is late. No repeat comes sooner than the flow's `turn`. A part
    /// that has no other `routes` does not back off, since its repeats are small and often lost.
    pub fn take(
        &mut self,
        now: Time,
        (round_trip, routes): (Duration, usize),
        turn: Duration,
    ) -> Option<u8> {
        let due = match self.has_new {
            _ if std::mem::take(&mut self.is_urgent) || self.sent == 0 => now,
            true => self.sent_at + TUNING.shortest_pause,
            false => {
                let late_at = self.began_at + round_trip;
                let elapsed =
                    if routes > 1 { self.sent_at - self.began_at } else { Duration::ZERO };
                self.sent_at.max(late_at) + TUNING.pause(elapsed).max(turn)
            }
        };
        (self.sent < u8::MAX && due <= now).then_some(())?;
        if std::mem::take(&mut self.has_new) {
            self.began_at = now;
        }
        (self.sent, self.sent_at) = (self.sent + 1, now);
        Some(self.sent - 1)
    }
||||||| 9816bd34
    /// The hosts that have needed longer than an outage, and so have no time for a second trip.
    pub very_slow: Seats,
    /// Those of them that have been asked to testify before their receipts came.
    asked_ahead: Seats,
    /// Whether so few parts are silent that this one, if it is, can be given longer.
    pub is_sought: bool,
    pub may_lack_routes: bool,
    /// Whether each missing host that has a path with no relay has been asked over it.
    pub is_asked_directly: bool,
    /// Whether its first news came only after an outage.
    woke_late: bool,
    pub round_trip: Duration,
    /// What that was before this sweep.
    usual_trip: Duration,
    /// The median part's. A primary that gathers receipts before the flow starts can shorten the
    /// part's own, but not this.
    pub fleet_trip: Duration,
    /// Whether the round trip is only a guess, which the first measure replaces outright.
    pub is_guess: bool,
    asked_at: Time,
    heard_at: Time,
    /// When the expected hosts should all have been heard, going by the news so far.
    due_at: Time,
    /// The same, but for a few receipts that came after a gap. Those were lost, and show no queue.
    bulk_due_at: Time,
    /// The same for any absent hosts that are back.
    absent_due_at: Time,
    /// A route for each aggregate that had a wrong tag.
    spoiled: Vec<Route>,
    pub receipt_orders: Rounds,

    /// By seat, a bit for each query in which the host has yet to testify.
    pub witnesses: BTreeMap<u8, QueryMask>,
    /// The first few seats whose witnesses have come, each with the query. Every working route can
    /// therefore bring them.
    pub testified: BTreeMap<u8, u8>,
    /// A host drawn at random to testify too, if a relay is slow to bring their witnesses. The others
    /// may be stolen agents, which claim a match and then ignore that relay.
    pub control: Option<u8>,
    /// When the witnesses that were last requested should have come, and when one last did.
    witnesses_late_at: Time,
    witness_news_at: Time,
    pub witness_orders: Rounds,
}

/// The orders of one kind that have been sent.
#[derive(Default)]
pub struct Rounds {
    pub sent: u8,
    /// Whether there is something to ask for that no order has had.
    has_new: bool,
    /// Whether the next round is due at once.
    is_urgent: bool,
    /// When the latest order with something new was sent, and when the latest of all.
    began_at: Time,
    sent_at: Time,
}

impl Rounds {
    pub fn is_unsent(&self) -> bool {
        self.sent == 0
    }

    pub fn is_repeat(&self) -> bool {
        self.began_at < self.sent_at
    }

    /// Returns the number of the next round, if that is due. A request is first repeated once its
    /// reply is late. No repeat comes sooner than the flow's `turn`. A part
    /// that has no other `routes` does not back off, since its repeats are small and often lost.
    pub fn take(
        &mut self,
        now: Time,
        (round_trip, routes): (Duration, usize),
        turn: Duration,
    ) -> Option<u8> {
        let due = match self.has_new {
            _ if std::mem::take(&mut self.is_urgent) || self.sent == 0 => now,
            true => self.sent_at + TUNING.shortest_pause,
            false => {
                let late_at = self.began_at + round_trip;
                let elapsed =
                    if routes > 1 { self.sent_at - self.began_at } else { Duration::ZERO };
                self.sent_at.max(late_at) + TUNING.pause(elapsed).max(turn)
            }
        };
        (self.sent < u8::MAX && due <= now).then_some(())?;
        if std::mem::take(&mut self.has_new) {
            self.began_at = now;
        }
        (self.sent, self.sent_at) = (self.sent + 1, now);
        Some(self.sent - 1)
    }
=======
    pub orders: Retry,
    pub carriers: Carriers,
    pub testimony: Testimony,
>>>>>>> draft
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
            heard: 0,
            returned: 0,
            sample: None,
            bulk_at: due_at,
            news_at: due_at,
            return_at: due_at,
            overdue: Seats::default(),
<<<<<<< HEAD
            very_slow: Seats::default(),
            asked_ahead: Seats::default(),
            is_sought: false,
            may_lack_routes: false,
            is_asked_directly: false,
            woke_late: false,
            round_trip,
            fleet_trip: Duration::ZERO,
            usual_trip: round_trip,
            is_guess: measured.is_none(),
            least_sample: Duration::ZERO,
            asked_at,
            heard_at: asked_at,
            due_at: asked_at + round_trip,
            bulk_due_at: asked_at + round_trip,
            absent_due_at: asked_at + round_trip,
            spoiled,
            unnamed: Default::default(),
            receipt_orders: Rounds { has_new: true, ..Rounds::default() },
            witnesses,
            testified,
            control: None,
            witnesses_late_at: asked_at,
            witness_news_at: asked_at,
            witness_orders,
||||||| 9816bd34
            very_slow: Seats::default(),
            asked_ahead: Seats::default(),
            is_sought: false,
            may_lack_routes: false,
            is_asked_directly: false,
            woke_late: false,
            round_trip,
            fleet_trip: Duration::ZERO,
            usual_trip: round_trip,
            is_guess: measured.is_none(),
            asked_at,
            heard_at: asked_at,
            due_at: asked_at + round_trip,
            bulk_due_at: asked_at + round_trip,
            absent_due_at: asked_at + round_trip,
            spoiled,
            receipt_orders: Rounds { has_new: true, ..Rounds::default() },
            witnesses,
            testified,
            control: None,
            witnesses_late_at: asked_at,
            witness_news_at: asked_at,
            witness_orders,
=======
            orders: Retry::default(),
            carriers: Carriers::default(),
            testimony: Testimony::default(),
            outlook,
>>>>>>> draft
        }
    }

    /// Takes the seats of new receipts.
    pub fn hear(&mut self, now: Time, seats: Seats) {
        debug_assert!(self.phase != Phase::Unasked);
        let patience = if self.lacks_bulk() { TUNING.long_patience } else { TUNING.short_patience };
        if now > self.late_at(patience) || !self.overdue.is_empty() {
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
            self.sample.get_or_insert(now - self.outlook.asked_at);
        }
        debug_assert!((self.expected & self.absent).is_empty());
        debug_assert!((self.resting - self.absent).is_empty() && self.bulk_at <= self.news_at);
    }

    /// Goes on as if this time, in which the querier was frozen, had not passed.
    pub fn skip(&mut self, gap: Duration) {
        let times = [
            &mut self.asked_at,
            &mut self.heard_at,
            &mut self.due_at,
            &mut self.bulk_due_at,
            &mut self.absent_due_at,
            &mut self.resting_until,
            &mut self.resting_anew_until,
            &mut self.unnamed.1,
            &mut self.witnesses_late_at,
            &mut self.witness_news_at,
        ];
        times.into_iter().chain(&mut self.helped_at).for_each(|time| *time = *time + gap);
        self.least_sample = self.round_trip;
    }

    /// These hosts are now known to be down.
    pub fn excuse(&mut self, seats: Seats) {
        self.absent |= seats;
        self.expected -= seats;
        self.resting -= seats;
    }

    /// When a host has come that is this much slower than its neighbours. Links have some jitter, and a relay
    /// holds news for a moment.
    pub fn late_at(&self, lateness: Duration) -> Time {
        self.bulk_at + lateness + TUNING.shortest_pause + self.outlook.slack
    }

<<<<<<< HEAD
    /// Takes the seats of new receipts. Returns the time to the median host, if they include that.
    /// No few hosts, and no slow route, can lengthen it.
    pub fn hear(&mut self, now: Time, seats: Seats) -> Option<Duration> {
        let had_most = self.heard > self.expected.len();
        self.woke_late |= self.heard == 0 && now > self.due_at + TUNING.longest_outage;
        if self.heard == 0 && now > self.due_at + TUNING.longest_outage / 2 {
            self.resting_anew_until = now + (self.resting_until - self.asked_at);
        }
        if !self.overdue.is_empty() || self.allows(TUNING.patience, now) < now {
            self.overdue |= seats;
        }
        // If most of the probed hosts are back, their outage is over. So it may be if any is and the
        // whole part was dark, since the one order that names them all may have been lost.
        let was_dark = self.heard == 0 && self.expected.is_empty();
        self.returned += (seats & self.probes).len();
        self.probes -= seats;
        if self.returned > if was_dark { 0 } else { self.probes.len() } {
            self.probes = Seats::default();
            (self.expected, self.absent) =
                (self.expected | self.resting, self.absent - self.resting);
        }
        if !(seats & self.absent).is_empty() {
            self.absent_due_at = now + self.round_trip;
        }
        if !(seats & self.expected).is_empty() {
            self.due_at = self.due_at.max(now);
            if now <= self.bulk_due_at + self.round_trip || seats.len() > TUNING.few_hosts {
                self.bulk_due_at = self.due_at;
            }
        }
        if now > self.asked_at + self.round_trip + TUNING.longest_outage / 2 {
            self.late += (seats & self.expected).len();
        }
        self.heard_at = now;
        self.expected -= seats;
        self.absent -= seats;
        (self.resting, self.heard) = (self.resting & self.absent, self.heard + seats.len());
        if had_most {
            return None;
        }
        let elapsed = (now - self.asked_at).max(self.fleet_trip / 2).max(self.least_sample);
        let median = (self.heard > self.expected.len()).then_some(elapsed);
        if let Some(sample) = median {
            let estimate = if self.is_guess { sample } else { self.round_trip };
            self.round_trip = next_round_trip(estimate, sample);
        }
        (self.due_at, self.sample) = (now + self.round_trip, self.sample.or(median));
        self.bulk_due_at = self.due_at;
        median
||||||| 9816bd34
    /// Takes the seats of new receipts. Returns the time to the median host, if they include that.
    /// No few hosts, and no slow route, can lengthen it.
    pub fn hear(&mut self, now: Time, seats: Seats) -> Option<Duration> {
        let had_most = self.heard > self.expected.len();
        self.woke_late |= self.heard == 0 && now > self.due_at + TUNING.longest_outage;
        if self.heard == 0 && now > self.due_at + TUNING.longest_outage / 2 {
            self.resting_anew_until = now + (self.resting_until - self.asked_at);
        }
        if !self.overdue.is_empty() || self.allows(TUNING.patience, now) < now {
            self.overdue |= seats;
        }
        // If most of the probed hosts are back, their outage is over. So it may be if any is and the
        // whole part was dark, since the one order that names them all may have been lost.
        let was_dark = self.heard == 0 && self.expected.is_empty();
        self.returned += (seats & self.probes).len();
        self.probes -= seats;
        if self.returned > if was_dark { 0 } else { self.probes.len() } {
            self.probes = Seats::default();
            (self.expected, self.absent) =
                (self.expected | self.resting, self.absent - self.resting);
        }
        if !(seats & self.absent).is_empty() {
            self.absent_due_at = now + self.round_trip;
        }
        if !(seats & self.expected).is_empty() {
            self.due_at = self.due_at.max(now);
            if now <= self.bulk_due_at + self.round_trip || seats.len() > TUNING.few_hosts {
                self.bulk_due_at = self.due_at;
            }
        }
        if now > self.asked_at + self.round_trip + TUNING.longest_outage / 2 {
            self.late += (seats & self.expected).len();
        }
        self.heard_at = now;
        self.expected -= seats;
        self.absent -= seats;
        (self.resting, self.heard) = (self.resting & self.absent, self.heard + seats.len());
        if had_most {
            return None;
        }
        let elapsed = (now - self.asked_at).max(self.fleet_trip / 2);
        let median = (self.heard > self.expected.len()).then_some(elapsed);
        if let Some(sample) = median {
            let estimate = if self.is_guess { sample } else { self.round_trip };
            self.round_trip = next_round_trip(estimate, sample);
        }
        (self.due_at, self.sample) = (now + self.round_trip, self.sample.or(median));
        self.bulk_due_at = self.due_at;
        median
=======
    pub fn due_at(&self) -> Time {
        self.outlook.asked_at + self.outlook.trip
>>>>>>> draft
    }

<<<<<<< HEAD
    /// Whether it lacks single hosts, and is not late or silent as a whole.
    pub fn has_stragglers(&self) -> bool {
        let lacking = (self.expected | self.resting).len();
        lacking > 0 && (self.sample.is_some() || lacking <= TUNING.few_hosts)
    }

    /// Whether a receipt that comes now is later than its neighbours' by more than an outage.
    pub fn is_very_late(&self, now: Time) -> bool {
        let usual = self.round_trip.max(self.sample.unwrap_or_default());
        self.has_stragglers() && now > self.asked_at + usual + TUNING.longest_outage
    }

    /// The very slow hosts to ask for witnesses now, since they are late again. It is none, if they are
    /// more than `most`.
    pub fn ask_ahead(&mut self, most: usize) -> Seats {
        let late = self.very_slow & self.expected;
        let is_due = self.helped_at.is_some() && self.asked_ahead.is_empty();
        if !is_due || late.len() > most {
            return Seats::default();
        }
        self.asked_ahead = late;
        late
    }

    /// How long a query waits for those of these hosts that are missing, if its count depends on
    /// them. A host that is late for the first time still needs a second trip, for its witness.
    pub fn hopes_until(&self, seats: Seats, (last_moment, deadline): (Time, Time)) -> Time {
        if !(seats & self.expected & self.very_slow).is_empty() {
            deadline
        } else if !(seats & self.expected).is_empty() && self.heard > 0 {
            (self.bulk_due_at + TUNING.longest_outage + TUNING.patience).min(last_moment)
        } else {
            Time::default()
        }
    }

    /// How long an answer waits for this part's receipts. Only a far part's can end after `last_moment`.
    pub fn waits_until(&self, last_moment: Time) -> Time {
        let has_very_slow = !(self.very_slow & self.expected).is_empty();
        let for_slow = if has_very_slow { last_moment } else { self.slow_until().min(last_moment) };
        self.patient_until(last_moment).max(for_slow).max(self.sought_until(last_moment))
    }

    /// The same, with no allowance for hosts or routes that are known to be poor.
    pub fn patient_until(&self, last_moment: Time) -> Time {
        self.allows(TUNING.patience, last_moment)
    }

    /// Like [`Self::waits_until`], but a caller's own patience may end the wait sooner.
    pub fn holds_until(&self, query: &OpenQuery) -> Time {
        let usual = self.waits_until(query.last_moment);
        let patience = (query.request.prompt.options.patience)
            .filter(|_| self.is_asked_directly && self.wait() == WaitedFor::MissingHosts);
        patience.map_or(usual, |it| usual.min(self.tried_at(query.last_moment) + it))
    }

    /// When every relay has had the time to bring the missing hosts.
    pub fn tried_at(&self, last_moment: Time) -> Time {
        self.allows(Duration::ZERO, last_moment)
    }

    /// What an answer that waits for this part is waiting for.
    pub fn wait(&self) -> WaitedFor {
        if self.heard == 0 {
            WaitedFor::SilentStores
        } else if ((self.slow | self.very_slow) & (self.expected | self.resting)).is_empty() {
            WaitedFor::MissingHosts
        } else {
            WaitedFor::SlowHosts
        }
    }

    /// A part that was running and is now silent may only have had a run of losses. A far one gets
    /// five round trips if the question has the time, and one that may have few routes left gets
    /// until the last moment.
    fn sought_until(&self, last_moment: Time) -> Time {
        if !self.is_sought || self.expected.is_empty() || (self.heard > 0 && !self.woke_late) {
            return Time::default();
        }
        let deadline = self.asked_at + (last_moment - self.asked_at).div_f64(TUNING.last_moment);
        let least = if self.may_lack_routes { last_moment } else { Time::default() };
        (self.asked_at + 5 * self.usual_trip).min(deadline).max(least)
    }

    fn slow_until(&self) -> Time {
        let allowance = if !(self.slow & (self.expected | self.resting)).is_empty() {
            TUNING.longest_outage
        } else if !self.expected.is_empty() && (self.is_wary || self.heard == 0) {
            TUNING.slow_host
        } else {
            // Neighbours seldom crash together. The primary may have left them out, and be holding
            // up the other relays with a queue.
            let helped_at = self.helped_at.filter(|_| self.expected.len() > 1);
            return helped_at.map_or(Time::default(), |at| at + self.round_trip + TUNING.slow_host);
        };
        // A far store that is wholly silent needs the time for three more tries.
        let tries = if self.heard == 0 { 3 * self.round_trip } else { Duration::ZERO };
        self.due_at + tries.max(allowance + TUNING.patience)
    }

    /// When the wait ends, with this much `patience` for each expected host.
    fn allows(&self, patience: Duration, last_moment: Time) -> Time {
        let until = |due_at: Time, allowance: Duration| {
            (due_at + allowance).min(last_moment.max(self.asked_at + self.round_trip + allowance))
        };
        let for_expected = match (self.expected.len() as u32, self.helped_at) {
            (0, _) => Time::default(),
            // No host is given up on the word of one relay, even after the last moment.
            (lacking, Some(helped_at)) if self.heard > 0 => {
                let each = patience.max(TUNING.longest_outage.mul_f64(self.weight));
                // Once the primary has failed, a single relay may be doing all the asking.
                let each = if self.has_primary_failed() { 2 * each } else { each };
                // The later a part is, the further apart its repeats are.
                let backoff = (self.due_at - (self.asked_at + 2 * self.round_trip)) / 4;
                until(self.due_at, (each * lacking + backoff).min(TUNING.longest_outage)).max(
                    helped_at + self.round_trip.max(self.fleet_trip) + 2 * TUNING.shortest_pause,
                )
            }
            _ => until(self.due_at, TUNING.longest_outage),
        };
        match self.absent.is_empty() {
            true => for_expected,
            false => for_expected
                .max(until(self.absent_due_at, patience))
                .max(self.unnamed_until(last_moment))
                .max(self.resting_until(last_moment)),
        }
    }

    /// When its last receipt came, or the wait for the rest ended.
    pub fn done_at(&self, last_moment: Time) -> Time {
        self.heard_at.max(self.waits_until(last_moment))
    }

    /// Whether to go on ordering receipts. That outlasts the answer, to tell late hosts from dead
    /// ones.
    pub fn lacks_receipts(&self, now: Time, last_moment: Time) -> bool {
        match self.expected.is_empty() {
            _ if now < self.unnamed_until(last_moment) => true,
            false => {
                now < self.allows(TUNING.longest_outage, last_moment)
                    || (self.heard == 0 && now < self.slow_until().min(last_moment))
                    || now < self.sought_until(last_moment)
            }
            true => {
                let until = (self.absent_due_at + TUNING.patience).max(self.slow_until());
                (self.heard == 0 && now < until) || now < self.resting_until(last_moment)
||||||| 9816bd34
    /// Whether it lacks single hosts, and is not late or silent as a whole.
    pub fn has_stragglers(&self) -> bool {
        let lacking = (self.expected | self.resting).len();
        lacking > 0 && (self.sample.is_some() || lacking <= TUNING.few_hosts)
    }

    /// Whether a receipt that comes now is later than its neighbours' by more than an outage.
    pub fn is_very_late(&self, now: Time) -> bool {
        let usual = self.round_trip.max(self.sample.unwrap_or_default());
        self.has_stragglers() && now > self.asked_at + usual + TUNING.longest_outage
    }

    /// The few very slow hosts to ask for witnesses now, since they are late again.
    pub fn ask_ahead(&mut self) -> Seats {
        let late = self.very_slow & self.expected;
        let is_due = self.helped_at.is_some() && self.asked_ahead.is_empty();
        if !is_due || late.len() > TUNING.few_hosts {
            return Seats::default();
        }
        self.asked_ahead = late;
        late
    }

    /// How long a query waits for those of these hosts that are missing, if its count depends on
    /// them. A host that is late for the first time still needs a second trip, for its witness.
    pub fn hopes_until(&self, seats: Seats, (last_moment, deadline): (Time, Time)) -> Time {
        if !(seats & self.expected & self.very_slow).is_empty() {
            deadline
        } else if !(seats & self.expected).is_empty() && self.heard > 0 {
            (self.bulk_due_at + TUNING.longest_outage + TUNING.patience).min(last_moment)
        } else {
            Time::default()
        }
    }

    /// How long an answer waits for this part's receipts. Only a far part's can end after `last_moment`.
    pub fn waits_until(&self, last_moment: Time) -> Time {
        let has_very_slow = !(self.very_slow & self.expected).is_empty();
        let for_slow = if has_very_slow { last_moment } else { self.slow_until().min(last_moment) };
        self.allows(TUNING.patience, last_moment).max(for_slow).max(self.sought_until(last_moment))
    }

    /// Like [`Self::waits_until`], but a caller's own patience may end the wait sooner.
    pub fn holds_until(&self, query: &OpenQuery) -> Time {
        let usual = self.waits_until(query.last_moment);
        let patience = (query.request.prompt.options.patience)
            .filter(|_| self.is_asked_directly && self.wait() == WaitedFor::MissingHosts);
        patience.map_or(usual, |it| usual.min(self.tried_at(query.last_moment) + it))
    }

    /// When every relay has had the time to bring the missing hosts.
    pub fn tried_at(&self, last_moment: Time) -> Time {
        self.allows(Duration::ZERO, last_moment)
    }

    /// What an answer that waits for this part is waiting for.
    pub fn wait(&self) -> WaitedFor {
        if self.heard == 0 {
            WaitedFor::SilentStores
        } else if ((self.slow | self.very_slow) & (self.expected | self.resting)).is_empty() {
            WaitedFor::MissingHosts
        } else {
            WaitedFor::SlowHosts
        }
    }

    /// A part that was running and is now silent may only have had a run of losses. A far one gets
    /// five round trips if the question has the time, and one that may have few routes left gets
    /// until the last moment.
    fn sought_until(&self, last_moment: Time) -> Time {
        if !self.is_sought || self.expected.is_empty() || (self.heard > 0 && !self.woke_late) {
            return Time::default();
        }
        let deadline = self.asked_at + (last_moment - self.asked_at).div_f64(TUNING.last_moment);
        let least = if self.may_lack_routes { last_moment } else { Time::default() };
        (self.asked_at + 5 * self.usual_trip).min(deadline).max(least)
    }

    fn slow_until(&self) -> Time {
        let allowance = if !(self.slow & (self.expected | self.resting)).is_empty() {
            TUNING.longest_outage
        } else if !self.expected.is_empty() && (self.is_wary || self.heard == 0) {
            TUNING.slow_host
        } else {
            // Neighbours seldom crash together. The primary may have left them out, and be holding
            // up the other relays with a queue.
            let helped_at = self.helped_at.filter(|_| self.expected.len() > 1);
            return helped_at.map_or(Time::default(), |at| at + self.round_trip + TUNING.slow_host);
        };
        // A far store that is wholly silent needs the time for three more tries.
        let tries = if self.heard == 0 { 3 * self.round_trip } else { Duration::ZERO };
        self.due_at + tries.max(allowance + TUNING.patience)
    }

    /// When the wait ends, with this much `patience` for each expected host.
    fn allows(&self, patience: Duration, last_moment: Time) -> Time {
        let until = |due_at: Time, allowance: Duration| {
            (due_at + allowance).min(last_moment.max(self.asked_at + self.round_trip + allowance))
        };
        let for_expected = match (self.expected.len() as u32, self.helped_at) {
            (0, _) => Time::default(),
            // No host is given up on the word of one relay, even after the last moment.
            (lacking, Some(helped_at)) if self.heard > 0 => {
                let each = patience.max(TUNING.longest_outage.mul_f64(self.weight));
                // Once the primary has failed, a single relay may be doing all the asking.
                let each = if self.has_primary_failed() { 2 * each } else { each };
                // The later a part is, the further apart its repeats are.
                let backoff = (self.due_at - (self.asked_at + 2 * self.round_trip)) / 4;
                until(self.due_at, (each * lacking + backoff).min(TUNING.longest_outage)).max(
                    helped_at + self.round_trip.max(self.fleet_trip) + 2 * TUNING.shortest_pause,
                )
            }
            _ => until(self.due_at, TUNING.longest_outage),
        };
        match self.absent.is_empty() {
            true => for_expected,
            false => for_expected
                .max(until(self.absent_due_at, patience))
                .max(self.resting_until(last_moment)),
        }
    }

    /// When its last receipt came, or the wait for the rest ended.
    pub fn done_at(&self, last_moment: Time) -> Time {
        self.heard_at.max(self.waits_until(last_moment))
    }

    /// Whether to go on ordering receipts. That outlasts the answer, to tell late hosts from dead
    /// ones.
    pub fn lacks_receipts(&self, now: Time, last_moment: Time) -> bool {
        match self.expected.is_empty() {
            false => {
                now < self.allows(TUNING.longest_outage, last_moment)
                    || (self.heard == 0 && now < self.slow_until().min(last_moment))
                    || now < self.sought_until(last_moment)
            }
            true => {
                let until = (self.absent_due_at + TUNING.patience).max(self.slow_until());
                (self.heard == 0 && now < until) || now < self.resting_until(last_moment)
=======
    /// Whether what the other relays bring could be here by now.
    pub fn is_contested(&self, now: Time) -> bool {
        match self.phase {
            Phase::Unasked | Phase::Primary => false,
            Phase::Shared { since } | Phase::Stragglers { shared_since: since, .. } => {
                since + self.outlook.trip <= now
>>>>>>> draft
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

<<<<<<< HEAD
    /// These hosts' receipts have come late, and not through their relays. Their witnesses will too.
    pub fn allow_for_slow_witnesses(&mut self, now: Time, seats: Seats) {
        self.overdue |= seats;
        self.witnesses_late_at = self.witnesses_late_at.max(now);
    }

    /// Whether its witnesses are overdue, and none has come.
    pub fn is_mute(&self, now: Time) -> bool {
        !self.witnesses.is_empty() && self.testified.is_empty() && self.witnesses_late_at <= now
||||||| 9816bd34
    /// Whether its witnesses are overdue, and none has come.
    pub fn is_mute(&self, now: Time) -> bool {
        !self.witnesses.is_empty() && self.testified.is_empty() && self.witnesses_late_at <= now
=======
    /// Whether nobody has been heard, though some of its hosts may well be running.
    pub fn is_silent(&self) -> bool {
        self.heard == 0 && !(self.expected | self.resting).is_empty()
>>>>>>> draft
    }

    pub fn lacks_most(&self) -> bool {
        self.expected.len() > self.heard
    }

    /// Whether it lacks more than single hosts, which may just be slow or dead.
    pub fn lacks_bulk(&self) -> bool {
        self.lacks_most() || self.expected.len() > TUNING.few_hosts
    }

<<<<<<< HEAD
    pub fn needs_control(&self, now: Time) -> bool {
        let wait = (2 * self.round_trip).min(TUNING.longest_outage / 2);
        self.control.is_none() && self.witness_news_at + wait <= now
    }

    pub fn take_witness(&mut self, now: Time, seat: u8, query: usize) {
        self.witness_news_at = now;
        if self.testified.len() < FAILURES_TO_NAME || self.control == Some(seat) {
            self.testified.entry(seat).or_insert(query as u8);
        }
        self.strike_off(seat, query);
    }

    /// Takes a witness that has come some other way, and so says nothing of the relays.
    pub fn strike_off(&mut self, seat: u8, query: usize) {
        self.witnesses.entry(seat).and_modify(|queries| *queries &= !(1 << query));
        self.witnesses.retain(|_, queries| *queries != 0);
    }

    /// When the missing witnesses are given up. Their hosts have only just been heard, so they are
    /// not dead. But few stores owe a witness, so few of their outages are of the longest, unless
    /// there may be no other `routes` to go round an outage on the way. A far store needs the time for
    /// three more tries, and a host whose receipt was overdue needs as long again.
    pub fn witnesses_due_at(&self, routes: usize, last_moment: Time) -> Time {
        let has_way_round = routes > 1 && !(self.may_lack_routes && self.testified.is_empty());
        let wait = TUNING.longest_outage * if has_way_round { 2 } else { 3 } / 3;
        let wait = (2 * self.round_trip).clamp(wait, TUNING.longest_outage);
        let is_slow = self.witnesses.keys().any(|&seat| self.overdue.contains(seat));
        let first_wait = if is_slow { TUNING.longest_outage + TUNING.patience } else { wait };
        // Receipts that took so long over few routes show a run of losses, which may go on.
        let is_lossy = self.may_lack_routes
            && self.heard_at > self.asked_at + TUNING.longest_outage / 2 + self.usual_trip;
        let first_wait = if is_lossy { 2 * TUNING.longest_outage } else { first_wait };
        let first_wait = first_wait.max(3 * self.round_trip);
        // A witness that was asked for ahead comes soon after its receipt.
        let is_ahead = self.witnesses.keys().any(|&seat| self.asked_ahead.contains(seat));
        let first_due_at = (self.witnesses_late_at + first_wait).max(if is_ahead {
            self.heard_at + wait
        } else {
            Time::default()
        });
        (self.witness_news_at + wait).min(last_moment).max(first_due_at)
    }

    /// Whether one outage of its uplink could still explain the missing witnesses. A host that
    /// alone is missing has more likely crashed, or will never sign.
    pub fn may_be_out(&self, now: Time) -> bool {
        self.witnesses.len() > 1
            && now < self.witnesses_late_at.max(self.witness_news_at) + TUNING.longest_outage
    }

    pub fn spoil(&mut self, route: &Route) {
        if self.may_fold(route) {
            self.spoiled.push(route.clone());
        }
    }

    /// These hosts were in an aggregate with a wrong tag. One that is taken to be off may be in a run that
    /// the querier has forgotten, and only a repeated order asks for the name of that.
    pub fn ask_again(&mut self, now: Time, seats: Seats) {
        let (unnamed, until) = &mut self.unnamed;
        if unnamed.is_empty() {
            *until = now + 3 * self.round_trip + TUNING.slow_host;
        }
        *unnamed |= (seats & self.absent) - self.resting;
    }

    pub fn unnamed(&self) -> Seats {
        self.unnamed.0 & self.absent
    }

    fn unnamed_until(&self, last_moment: Time) -> Time {
        if self.unnamed().is_empty() { Time::default() } else { self.unnamed.1.min(last_moment) }
    }

    /// Whether a route to this relay has brought a wrong tag.
    pub fn is_spoiled(&self, route: &Route) -> bool {
        self.spoiled.iter().any(|it| it.last() == route.last())
    }

    pub fn may_fold(&self, route: &Route) -> bool {
        self.spoiled.iter().filter(|&it| it == route).count() < MAX_WRONG_TAGS
||||||| 9816bd34
    pub fn needs_control(&self, now: Time) -> bool {
        let wait = (2 * self.round_trip).min(TUNING.longest_outage / 2);
        self.control.is_none() && self.witness_news_at + wait <= now
    }

    pub fn take_witness(&mut self, now: Time, seat: u8, query: usize) {
        self.witness_news_at = now;
        if self.testified.len() < FAILURES_TO_NAME || self.control == Some(seat) {
            self.testified.entry(seat).or_insert(query as u8);
        }
        self.strike_off(seat, query);
    }

    /// Takes a witness that has come some other way, and so says nothing of the relays.
    pub fn strike_off(&mut self, seat: u8, query: usize) {
        self.witnesses.entry(seat).and_modify(|queries| *queries &= !(1 << query));
        self.witnesses.retain(|_, queries| *queries != 0);
    }

    /// When the missing witnesses are given up. Their hosts have only just been heard, so they are
    /// not dead. But few stores owe a witness, so few of their outages are of the longest, unless
    /// there may be no other `routes` to go round an outage on the way. A far store needs the time for
    /// three more tries, and a host whose receipt was overdue needs as long again.
    pub fn witnesses_due_at(&self, routes: usize, last_moment: Time) -> Time {
        let has_way_round = routes > 1 && !(self.may_lack_routes && self.testified.is_empty());
        let wait = TUNING.longest_outage * if has_way_round { 2 } else { 3 } / 3;
        let wait = (2 * self.round_trip).clamp(wait, TUNING.longest_outage);
        let is_slow = self.witnesses.keys().any(|&seat| self.overdue.contains(seat));
        let first_wait = if is_slow { TUNING.longest_outage + TUNING.patience } else { wait };
        // Receipts that took so long over few routes show a run of losses, which may go on.
        let is_lossy = self.may_lack_routes
            && self.heard_at > self.asked_at + TUNING.longest_outage / 2 + self.usual_trip;
        let first_wait = if is_lossy { 2 * TUNING.longest_outage } else { first_wait };
        let first_wait = first_wait.max(3 * self.round_trip);
        // A witness that was asked for ahead comes soon after its receipt.
        let is_ahead = self.witnesses.keys().any(|&seat| self.asked_ahead.contains(seat));
        let first_due_at = (self.witnesses_late_at + first_wait).max(if is_ahead {
            self.heard_at + wait
        } else {
            Time::default()
        });
        (self.witness_news_at + wait).min(last_moment).max(first_due_at)
    }

    /// Whether one outage of its uplink could still explain the missing witnesses. A host that
    /// alone is missing has more likely crashed, or will never sign.
    pub fn may_be_out(&self, now: Time) -> bool {
        self.witnesses.len() > 1
            && now < self.witnesses_late_at.max(self.witness_news_at) + TUNING.longest_outage
    }

    pub fn spoil(&mut self, route: &Route) {
        if self.may_fold(route) {
            self.spoiled.push(route.clone());
        }
    }

    /// Whether a route to this relay has brought a wrong tag.
    pub fn is_spoiled(&self, route: &Route) -> bool {
        self.spoiled.iter().any(|it| it.last() == route.last())
    }

    pub fn may_fold(&self, route: &Route) -> bool {
        self.spoiled.iter().filter(|&it| it == route).count() < MAX_WRONG_TAGS
=======
    /// Whether the store kept up with this sweep, so that its relays had the budget to answer.
    pub fn kept_up(&self) -> bool {
        !self.lacks_bulk() && self.news_at - self.outlook.asked_at < TUNING.long_patience
>>>>>>> draft
    }
}
