//! Keeps the record of which stores are open, and has the notices of overdue stores lapse.
//! The rule is in [`tallyproof_presence::Hours`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use tallyproof_api::holidays::Holiday;
use tallyproof_ledger::{Change, Ledger, Scan};
use tallyproof_presence::{Hours, Look, REMEMBERED_SLOTS, SLOT_S};
use tallyproof_registry::StoreId;

use super::leases::Leases;
use super::presence::Presence;
use super::registry::{Fleet, LoadedRegistry};
use super::store_list::StoreLists;
use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::tables::{self, HOLIDAYS, OPEN_STORES, STORE_LIST};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The stores' sizes, and the holidays that are in force, may be this far behind.
const REVIEW_EVERY_S: u32 = 30;
const TRIMMED_AT_ONCE: usize = 16;

pub struct Opening {
    pub ledger: Ledger,
    pub fleet: Arc<Fleet>,
    pub leases: Arc<Leases>,
    pub presence: Arc<Presence>,
    pub store_lists: Arc<StoreLists>,
}

impl Opening {
    pub async fn follow(self: Arc<Self>) {
        self.fleet.settled().await;
        let mut reviewed = None;
        loop {
            let tables =
                [OPEN_STORES, HOLIDAYS, STORE_LIST].map(|it| *self.ledger.watch(it).borrow());
            let sources = Some((self.now_s() / REVIEW_EVERY_S, tables, self.ledger.is_leader()));
            if reviewed != sources {
                match self.review().await.and(self.note().await) {
                    Ok(()) => reviewed = sources,
                    Err(refusal) => tracing::debug!(refusal.reason, "cannot review opening hours"),
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Tells the leases which stores are overdue.
    pub async fn review(self: &Arc<Self>) -> Result<(), Refusal> {
        let shared = self.clone();
        let review = move || {
            let (now, loaded) = (shared.now_s() / SLOT_S, shared.fleet.newest());
            let (mut hours, list) = (Hours::default(), shared.store_lists.current()?);
            for slot in Hours::slots_needed(now) {
                if let Some(row) = shared.ledger.get(OPEN_STORES, &row_key(slot))? {
                    hours.looks.insert(slot, tables::unpack(&row)?);
                }
            }
            for (id, store) in (0..).map(StoreId).zip(&loaded.registry.stores) {
                let listed = list.stores.get(&store.name).and_then(|it| it.hours.as_ref());
                hours.timetables.extend(listed.and_then(|it| Some((id, it.timetable().ok()?))));
            }
            Ok::<_, Refusal>(hours.overdue(now, &shared.sizes(&loaded)?))
        };
        self.leases.set_overdue(run_blocking(review).await?).await
    }

    pub fn holidays(&self) -> Result<BTreeMap<String, Holiday>, Refusal> {
        let rows = self.ledger.scan(HOLIDAYS, Scan::default())?;
        rows.iter().map(|row| Ok((row.key.clone(), tables::decode(row)?))).collect()
    }

    pub fn looked_at(&self) -> Result<Option<Timestamp>, Refusal> {
        let last = Scan { reverse: true, limit: 1, ..Scan::default() };
        let slot =
            self.ledger.scan(OPEN_STORES, last)?.pop().and_then(|it| it.key.parse::<i64>().ok());
        Ok(slot.and_then(|it| Timestamp::from_second(it * i64::from(SLOT_S)).ok()))
    }

    /// Has the leader save how every store looks, once in each slot.
    async fn note(self: &Arc<Self>) -> Result<(), Refusal> {
        let slot = self.now_s() / SLOT_S;
        if !self.ledger.is_leader() || self.ledger.get(OPEN_STORES, &row_key(slot))?.is_some() {
            return Ok(());
        }
        self.leases.sync().await?;
        let shared = self.clone();
        let plan = move || {
            let key = row_key(slot);
            let mut change = Change::new().expect(OPEN_STORES, &key, None);
            let oldest = Scan { limit: TRIMMED_AT_ONCE, ..Scan::default() };
            let kept_from = row_key(slot.saturating_sub(REMEMBERED_SLOTS));
            for row in
                shared.ledger.scan(OPEN_STORES, oldest)?.iter().filter(|it| it.key < kept_from)
            {
                change = change.delete(OPEN_STORES, &row.key);
            }
            for (name, holiday) in shared.holidays()? {
                if holiday.until.as_second() < shared.now_s().into() {
                    change = change.delete(HOLIDAYS, &name);
                }
            }
            Ok::<_, Refusal>(change.put(OPEN_STORES, &key, tables::pack(&shared.looks()?)))
        };
        self.ledger.change(run_blocking(plan).await?, ledger_deadline()).await?;
        Ok(())
    }

    /// Notices that have lapsed count too, or a store's new hours would never be learned.
    fn looks(&self) -> Result<Vec<Look>, Refusal> {
        let (loaded, now_s) = (self.fleet.newest(), self.now_s().into());
        let mut off = vec![0; loaded.registry.stores.len()];
        for (agent, entry) in loaded.registry.members() {
            let is_off = self.leases.latest(agent).is_some_and(|it| it.is_off_at(now_s));
            off[entry.store.index()] += u32::from(is_off);
        }
        Ok(self.sizes(&loaded)?.into_iter().zip(off).map(|(all, off)| Look::of(all, off)).collect())
    }

    /// How many hosts of each store would be on if it were open today.
    fn sizes(&self, loaded: &LoadedRegistry) -> Result<Vec<u32>, Refusal> {
        let mut sizes = self.presence.awake_in_each_store(loaded);
        let now_s = self.now_s().into();
        for Holiday { mut stores, regions, from, until } in self.holidays()?.into_values() {
            if !(from.as_second()..until.as_second()).contains(&now_s) {
                continue;
            }
            stores.sort_unstable();
            for (id, store) in (0..).map(StoreId).zip(&loaded.registry.stores) {
                if (stores.is_empty() && regions.is_empty())
                    || stores.binary_search(&store.name).is_ok()
                    || regions.iter().any(|it| Some(&**it) == loaded.region_of(id, None))
                {
                    sizes[id.index()] = 0;
                }
            }
        }
        Ok(sizes)
    }

    fn now_s(&self) -> u32 {
        (self.ledger.agreed_time_ms() / 1000) as u32
    }
}

fn row_key(slot: u32) -> String {
    format!("{slot:010}")
}
