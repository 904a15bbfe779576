//! When each store should be open, so that its notices of switching off do not outlast the night.
//!
//! A store whose uplink is flooded before it opens sends the same as one that stays closed: nothing.
//! Only the clock tells them apart. So the queriers note every quarter of an hour which stores are
//! open, and expect each to do what it did at that time of the last four weeks. All of it is in UTC,
//! which takes care of weekends and time zones, and [`GRACE_SLOTS`] takes care of clock changes.
//!
//! That is lenient, since one store may be late or change its hours. A fifth of the fleet may not:
//! so many stores together get no grace, and are held to the longest hours they have had. Where no
//! hours say either way, [`Shut`] tells how many hosts are excused by their notices alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry, StoreId};

use crate::{Closures, Timetable};

/// Stores are looked at once in each *slot* of this many seconds, counted from 1970.
pub const SLOT_S: u32 = 900;
const DAY: u32 = 24 * 3600 / SLOT_S;
const WEEK: u32 = 7 * DAY;
const WEEKS: u32 = 4;
/// How late a store may open: an hour for a change of the clocks, and half an hour for its staff.
const GRACE_SLOTS: u32 = 6;
/// Closed stores are a *crowd* if over this many of the fleet's hosts in 100 are off in them. With the
/// 2% that may be unheard, that makes a fifth.
const CROWD_PERCENT: u64 = 18;
/// From the start of Monday in UTC, the time for which no store in any zone keeps its weekend's hours.
const WORKDAYS: Range<u32> = DAY / 3..4 * DAY + 3 * DAY / 4;
/// 1970 began on a Thursday.
const FIRST_WEEKDAY: u32 = 3;
/// A longer closure is a night.
const LONGEST_BREAK: u32 = DAY / 6;
/// Older looks make no difference.
pub const REMEMBERED_SLOTS: u32 = WEEKS * WEEK + DAY;

/// A store is open with at most this share of its hosts switched off, and closed with more than the
/// second. One that hovers between them is neither expected to open nor taken for closed.
const OFF_WHEN_OPEN: f64 = 0.4;
const OFF_WHEN_CLOSED: f64 = 0.6;

/// How a store looked. Postcard numbers the variants by position, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Look {
    /// It had no hosts, or a holiday, or nobody looked.
    Unknown,
    Open,
    Partly,
    Closed,
    /// Closed, at a time by which it has in the past usually opened.
    Missed,
}

/// The looks of the slots that [`Hours::slots_needed`] names, and any hours that an admin has given.
#[derive(Default)]
pub struct Hours {
    /// By slot, and then by store.
    pub looks: BTreeMap<u32, Vec<Look>>,
    /// These take the place of what was learned.
    pub timetables: BTreeMap<StoreId, Timetable>,
    /// The slot in which any time zone last set its clocks back. Stores there have opened later since.
    pub set_back_at: u32,
    /// How far into its slot the present is, since listed hours may begin at any minute.
    pub into_slot_s: u32,
}

/// Which hours a store is held to, unless an admin has given them.
#[derive(Clone, Copy, PartialEq)]
enum Habit {
    /// Those of most of the last weeks. New ones are learned in two.
    Usual,
    /// The same, if it has kept them since the clocks went back. In its first week, its other workdays'.
    Latest,
    /// Any that were once usual, and in more than one week. They never get shorter, or a flood would teach them.
    Longest,
}

/// The stores that should have opened by now, and have not been seen to. Each has its number of hosts.
#[derive(Debug, Default, PartialEq)]
pub struct Overdue {
    alone: BTreeMap<StoreId, u32>,
    /// More stores, which are overdue only as part of a crowd.
    together: BTreeMap<StoreId, u32>,
    /// More for a crowd: those that were learned to open by this very slot. No store keeps to the
    /// minute, so the ones that open in the next slot make up for them, if they are early.
    just_due: BTreeMap<StoreId, u32>,
    next_due: BTreeMap<StoreId, u32>,
}

/// The stores that are known to be closed just now: by a holiday, or by listed or learned hours.
#[derive(Debug, Default)]
pub struct Shut(BTreeSet<StoreId>);

impl Look {
    pub fn of(hosts: u32, switched_off: u32) -> Self {
        match f64::from(switched_off) / f64::from(hosts) {
            _ if hosts == 0 => Self::Unknown,
            ..=OFF_WHEN_OPEN => Self::Open,
            ..=OFF_WHEN_CLOSED => Self::Partly,
            _ => Self::Closed,
        }
    }
}

impl Hours {
    pub fn slots_needed(now: u32) -> impl Iterator<Item = u32> {
        let weeks = (0..=WEEKS).map(move |weeks| now.saturating_sub(weeks * WEEK));
        weeks.flat_map(move |then| then.saturating_sub(DAY)..=now.min(then + GRACE_SLOTS))
    }

    /// `sizes` has each store's hosts that are not dormant, and 0 for a store that has a holiday.
    pub fn overdue(&self, now: u32, sizes: &[u32]) -> Overdue {
        let mut overdue = Overdue::default();
        for (store, &hosts) in (0..).map(StoreId).zip(sizes).filter(|it| *it.1 > 0) {
            let stores = match self.is_listed_as_open(store, now) {
                _ if self.is_overdue(store, now, Habit::Usual) => &mut overdue.alone,
                Some(true) if !self.has_opened(store, now, Habit::Latest) => &mut overdue.together,
                Some(_) => continue,
                None if self.is_overdue(store, now, Habit::Latest) => &mut overdue.together,
                None if self.is_overdue(store, now, Habit::Longest) => &mut overdue.together,
                None if self.is_late(store, (now, now), Habit::Latest) => &mut overdue.just_due,
                None if self.opens_next(store, now) => &mut overdue.next_due,
                None => continue,
            };
            stores.insert(store, hosts);
        }
        overdue
    }

    /// Which of so many stores are known to be closed.
    pub fn shut(&self, now: u32, stores: usize, holidays: &Closures) -> Shut {
        let now_s = (now * SLOT_S + self.into_slot_s).into();
        let is_shut = |&it: &StoreId| holidays.covers(it, now_s) || self.is_shut(it, now);
        Shut((0..stores as u32).map(StoreId).filter(is_shut).collect())
    }

    /// What to note of each store, given its size as in [`Self::overdue`] and its hosts that are off.
    pub fn looks_at(&self, now: u32, sizes: &[u32], off: &[u32]) -> Vec<Look> {
        let look = |(store, (&hosts, &off))| match Look::of(hosts, off) {
            Look::Closed if self.is_late(store, (now, now), Habit::Longest) => Look::Missed,
            look => look,
        };
        (0..).map(StoreId).zip(sizes.iter().zip(off)).map(look).collect()
    }

    fn opens_next(&self, store: StoreId, now: u32) -> bool {
        let is_open = |slot| self.should_be_open(store, (slot, slot), Habit::Latest);
        !is_open(now) && is_open(now + 1)
    }

    /// Learned hours are vague by as much as a store may be late. So they say nothing just before it
    /// opens, nor just after it closes, unless it was seen to.
    fn is_shut(&self, store: StoreId, now: u32) -> bool {
        let is_usually_closed = |slot: u32| {
            let weeks = (1..=WEEKS).filter_map(|weeks| slot.checked_sub(weeks * WEEK));
            let vote = |then| match self.look(store, then) {
                Look::Unknown => 0,
                Look::Closed => 1,
                Look::Open | Look::Partly | Look::Missed => -1,
            };
            weeks.map(vote).sum::<i32>() > 0
        };
        let lately = now.saturating_sub(GRACE_SLOTS);
        let first = if (lately..now).any(|it| self.was_open(store, it)) { now } else { lately };
        (self.is_listed_as_open(store, now))
            .map_or_else(|| (first..=now + GRACE_SLOTS).all(is_usually_closed), |is_open| !is_open)
    }

    fn is_listed_as_open(&self, store: StoreId, now: u32) -> Option<bool> {
        Some(self.timetables.get(&store)?.is_open_at(now * SLOT_S + self.into_slot_s))
    }

    /// A store that has missed its morning gets no more grace after its break.
    fn is_overdue(&self, store: StoreId, now: u32, habit: Habit) -> bool {
        let grace = if habit == Habit::Latest { 1 } else { GRACE_SLOTS };
        let lately = (now.saturating_sub(LONGEST_BREAK + grace)..=now).rev();
        let mut unseen = lately.take_while(|&slot| !self.was_open(store, slot));
        let has_missed = |slot: u32| {
            (slot == now || self.look(store, slot) != Look::Unknown)
                && self.is_late(store, (slot.saturating_sub(grace), slot), habit)
        };
        self.should_be_open(store, (now, now), habit) && unseen.any(has_missed)
    }

    fn was_open(&self, store: StoreId, slot: u32) -> bool {
        matches!(self.look(store, slot), Look::Open | Look::Partly)
    }

    fn is_late(&self, store: StoreId, (since, now): (u32, u32), habit: Habit) -> bool {
        self.should_be_open(store, (since, now), habit) && !self.has_opened(store, now, habit)
    }

    /// A store that has opened may close early: its hosts then say so themselves. One that
    /// is always open may stay closed for a day.
    fn has_opened(&self, store: StoreId, now: u32, habit: Habit) -> bool {
        let today = (now.saturating_sub(DAY)..=now).rev();
        let mut today = today.take_while(|&slot| self.should_be_open(store, (slot, slot), habit));
        today.any(|slot| self.was_open(store, slot))
    }

    /// Whether its habit is to be open throughout these slots. It may have been closed then in one week
    /// of four, so a holiday teaches nothing.
    fn should_be_open(&self, store: StoreId, (first, last): (u32, u32), habit: Habit) -> bool {
        if let Some(timetable) = self.timetables.get(&store) {
            return (first..=last).all(|slot| timetable.is_open_at(slot * SLOT_S));
        }
        // Whether it was open so many slots earlier, and in which slot that was, if anybody looked.
        let earlier = |back: u32| {
            let then = first.checked_sub(back)?;
            let look = |slot| match self.look(store, slot - back) {
                Look::Unknown => None,
                Look::Open => Some(true),
                Look::Missed => Some(match habit {
                    Habit::Usual => false,
                    // No change of the clocks explains so long a wait.
                    Habit::Latest => self.look(store, slot - back + GRACE_SLOTS) == Look::Missed,
                    Habit::Longest => true,
                }),
                Look::Partly | Look::Closed => Some(false),
            };
            let closed = (first..=last).filter_map(look).find(|was_open| !was_open);
            Some((closed.or_else(|| look(first).and(look(last)))?, then))
        };
        let is_habit = |times: &mut dyn Iterator<Item = (bool, u32)>| {
            let (mut open, mut closed, mut still_holds) = (0, 0, false);
            for (was_open, then) in times {
                *if was_open { &mut open } else { &mut closed } += 1;
                still_holds |= was_open && (habit != Habit::Latest || self.set_back_at <= then);
            }
            still_holds &= habit != Habit::Longest || open > 1;
            (open + closed > 0).then_some(still_holds && (closed == 0 || open == WEEKS - 1))
        };
        let mut weeks = (1..=WEEKS).filter_map(|weeks| earlier(weeks * WEEK));
        let mut days = (1..7).filter_map(|days| earlier(days * DAY)).filter(|it| is_workday(it.1));
        is_habit(&mut weeks).unwrap_or_else(|| {
            habit == Habit::Latest && is_workday(first) && is_habit(&mut days) == Some(true)
        })
    }

    fn look(&self, store: StoreId, slot: u32) -> Look {
        let look = self.looks.get(&slot).and_then(|looks| looks.get(store.index()));
        look.copied().unwrap_or(Look::Unknown)
    }
}

fn is_workday(slot: u32) -> bool {
    WORKDAYS.contains(&((slot + FIRST_WEEKDAY * DAY) % WEEK))
}

fn is_a_crowd(hosts: u64, fleet: usize) -> bool {
    hosts * 100 > fleet as u64 * CROWD_PERCENT
}

impl Shut {
    /// How many hosts are `off` in stores that look closed and are not known to be, if they are a crowd.
    pub fn unexplained(&self, off: &[u32], sizes: &[u32], fleet: usize) -> Option<u64> {
        let stores = (0..).map(StoreId).zip(sizes.iter().zip(off));
        let closed = stores.filter(|&(_, (&hosts, &off))| Look::of(hosts, off) == Look::Closed);
        let hosts = closed.filter(|it| !self.0.contains(&it.0)).map(|it| u64::from(*it.1.1)).sum();
        is_a_crowd(hosts, fleet).then_some(hosts)
    }
}

impl Overdue {
    /// Those that are still closed, given how many hosts are `off` in each store of this `fleet`.
    pub fn closed(&self, off: &[u32], fleet: usize) -> BTreeSet<StoreId> {
        let off = |store: &StoreId| off.get(store.index()).copied().unwrap_or(0);
        let is_closed = |it: &(&StoreId, &u32)| Look::of(*it.1, off(it.0)) == Look::Closed;
        let [alone, together, just_due] = [&self.alone, &self.together, &self.just_due]
            .map(|stores| BTreeSet::from_iter(stores.iter().filter(is_closed).map(|it| *it.0)));
        let early = self.next_due.iter().filter(|it| !is_closed(it));
        let early: u64 = early.map(|it| u64::from(it.1.saturating_sub(off(it.0)))).sum();
        let hosts = |stores: &BTreeSet<_>| stores.iter().map(|it| u64::from(off(it))).sum::<u64>();
        let late = hosts(&alone) + hosts(&together) + hosts(&just_due).saturating_sub(early);
        if is_a_crowd(late, fleet) { &(&alone | &together) | &just_due } else { alone }
    }

    /// Takes out of `switched_off`, and returns, the hosts of the stores that are [`Self::closed`].
    pub fn lapse(&self, switched_off: &mut Vec<AgentId>, registry: &Registry) -> Vec<AgentId> {
        if *self == Self::default() {
            return Vec::new();
        }
        let store_of = |agent: &AgentId| registry.agents[agent.index()].store;
        let mut off = vec![0; registry.stores.len()];
        switched_off.iter().for_each(|agent| off[store_of(agent).index()] += 1);
        let closed = self.closed(&off, registry.members().count());
        switched_off.extract_if(.., |agent| closed.contains(&store_of(agent))).collect()
    }
}
