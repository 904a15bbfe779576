//! When each store should be open, so that its notices of switching off do not outlast the night.
//!
//! A store whose uplink is flooded before it opens sends the same as one that stays closed: nothing.
//! Only the clock tells them apart. So the queriers note every quarter of an hour which stores are
//! open, and expect each to do what it did at that time of the last four weeks. All of it is in UTC,
//! which takes care of weekends and time zones, and [`GRACE_SLOTS`] takes care of clock changes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry, StoreId};

use crate::Timetable;

/// Stores are looked at once in each *slot* of this many seconds, counted from 1970.
pub const SLOT_S: u32 = 900;
const DAY: u32 = 24 * 3600 / SLOT_S;
const WEEK: u32 = 7 * DAY;
const WEEKS: u32 = 4;
/// How late a store may open: an hour for a change of the clocks, and half an hour for its staff.
const GRACE_SLOTS: u32 = 6;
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
}

/// The looks of the slots that [`Hours::slots_needed`] names, and any hours that an admin has given.
#[derive(Default)]
pub struct Hours {
    /// By slot, and then by store.
    pub looks: BTreeMap<u32, Vec<Look>>,
    /// These take the place of what was learned.
    pub timetables: BTreeMap<StoreId, Timetable>,
}

/// The stores that should have opened by now, and have not been seen to. Each has its number of hosts.
#[derive(Debug, Default, PartialEq)]
pub struct Overdue(pub BTreeMap<StoreId, u32>);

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
        weeks.flat_map(|then| then.saturating_sub(DAY)..=then)
    }

    /// `sizes` has each store's hosts that are not dormant, and 0 for a store that has a holiday.
    pub fn overdue(&self, now: u32, sizes: &[u32]) -> Overdue {
        let stores = (0..).map(StoreId).zip(sizes.iter().copied());
        Overdue(stores.filter(|&(store, hosts)| hosts > 0 && self.is_overdue(store, now)).collect())
    }

    /// A store that has missed its morning gets no more grace after its break.
    fn is_overdue(&self, store: StoreId, now: u32) -> bool {
        let lately = (now.saturating_sub(LONGEST_BREAK + GRACE_SLOTS)..=now).rev();
        let mut unseen = lately.take_while(|&slot| !self.was_open(store, slot));
        let has_missed = |slot| {
            (slot == now || self.look(store, slot) == Look::Closed) && self.is_late(store, slot)
        };
        self.is_usually_open(store, now, now) && unseen.any(has_missed)
    }

    fn was_open(&self, store: StoreId, slot: u32) -> bool {
        matches!(self.look(store, slot), Look::Open | Look::Partly)
    }

    /// A store that has opened may close early: its hosts then say so themselves. One that
    /// is always open may stay closed for a day.
    fn is_late(&self, store: StoreId, now: u32) -> bool {
        let today = (now.saturating_sub(DAY)..=now).rev();
        let mut today = today.take_while(|&slot| self.is_usually_open(store, slot, slot));
        self.is_usually_open(store, now.saturating_sub(GRACE_SLOTS), now)
            && !today.any(|slot| self.was_open(store, slot))
    }

    /// Whether it is usually open throughout these slots. It may have been closed then in one week
    /// of four, so a holiday teaches nothing, and new hours are learned in two weeks.
    fn is_usually_open(&self, store: StoreId, first: u32, last: u32) -> bool {
        if let Some(timetable) = self.timetables.get(&store) {
            return (first..=last).all(|slot| timetable.is_open_at(slot * SLOT_S));
        }
        let (mut open, mut closed) = (0, 0);
        for back in (1..=WEEKS).map(|weeks| weeks * WEEK).filter(|&back| back <= first) {
            let look = |slot| self.look(store, slot - back);
            if (first..=last).any(|slot| matches!(look(slot), Look::Partly | Look::Closed)) {
                closed += 1;
            } else if [first, last].map(look) == [Look::Open; 2] {
                open += 1;
            }
        }
        open > 0 && (closed == 0 || open == WEEKS - 1)
    }

    fn look(&self, store: StoreId, slot: u32) -> Look {
        let look = self.looks.get(&slot).and_then(|looks| looks.get(store.index()));
        look.copied().unwrap_or(Look::Unknown)
    }
}

impl Overdue {
    /// Takes out of `switched_off`, and returns, the hosts of the overdue stores that are still closed.
    pub fn lapse(&self, switched_off: &mut Vec<AgentId>, registry: &Registry) -> Vec<AgentId> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let store_of = |agent: &AgentId| registry.agents[agent.index()].store;
        let mut off = vec![0; registry.stores.len()];
        switched_off.iter().for_each(|agent| off[store_of(agent).index()] += 1);
        let is_closed = |store: StoreId| {
            self.0
                .get(&store)
                .is_some_and(|&hosts| Look::of(hosts, off[store.index()]) == Look::Closed)
        };
        switched_off.extract_if(.., |agent| is_closed(store_of(agent))).collect()
    }
}
