//! Keeps the record of which stores are open, and has the notices of overdue stores lapse.
//! The rule is in [`tallyproof_presence::Hours`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use tallyproof_api::holidays::Holiday;
use tallyproof_ledger::{Change, Ledger, Scan};
use tallyproof_presence::{Closures, Hours, Look, REMEMBERED_SLOTS, SLOT_S, clocks_set_back_at};
use tallyproof_registry::StoreId;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, HOLIDAYS, OPEN_STORES, STORE_LIST};

use super::leases::Leases;
use super::presence::Presence;
use super::registry::{Fleet, LoadedRegistry};
use super::store_list::StoreLists;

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

    /// Tells the leases which stores are overdue, and their holidays, and the answers which are shut.
    pub async fn review(self: &Arc<Self>) -> Result<(), Refusal> {
        let shared = self.clone();
        let review = move || {
            let (now_s, loaded) = (shared.now_s(), shared.fleet.newest());
            let (now, closures) = (now_s / SLOT_S, shared.closures(&loaded)?);
            let hours = Hours { into_slot_s: now_s % SLOT_S, ..shared.hours(now, &loaded)? };
            let sizes = shared.sizes(&loaded, &closures);
            shared.presence.set_shut(hours.shut(now, sizes.len(), &closures));
            Ok::<_, Refusal>((hours.overdue(now, &sizes), closures))
        };
        let (overdue, closures) = run_blocking(review).await?;
        self.leases.set_calendar(overdue, closures).await
    }

    fn hours(&self, now: u32, loaded: &LoadedRegistry) -> Result<Hours, Refusal> {
        let set_back_at = clocks_set_back_at(now * SLOT_S) / SLOT_S;
        let mut hours = Hours { set_back_at, ..Hours::default() };
        for slot in Hours::slots_needed(now) {
            if let Some(row) = self.ledger.get(OPEN_STORES, &row_key(slot))? {
                let both = tables::unpack::<(Vec<Look>, Vec<Look>)>(&row);
                hours.looks.insert(slot, both.map(|it| it.1).or_else(|_| tables::unpack(&row))?);
            }
        }
        let list = self.store_lists.current()?;
        for (id, store) in (0..).map(StoreId).zip(&loaded.registry.stores) {
            let listed = list.stores.get(&store.name).and_then(|it| it.hours.as_ref());
            hours.timetables.extend(listed.and_then(|it| Some((id, it.timetable().ok()?))));
        }
        Ok(hours)
    }

    /// Those that have yet to end.
    pub fn holidays(&self) -> Result<BTreeMap<String, Holiday>, Refusal> {
        let mut holidays = self.all_holidays()?;
        holidays.retain(|_, it| it.until.as_second() > self.now_s().into());
        Ok(holidays)
    }

    /// One that has ended is kept while any notice from before its end stands.
    fn all_holidays(&self) -> Result<BTreeMap<String, Holiday>, Refusal> {
        let rows = self.ledger.scan(HOLIDAYS, Scan::default())?;
        rows.iter().map(|row| Ok((row.key.clone(), tables::decode(row)?))).collect()
    }

    /// Puts `new` in place of any holiday of this name, or cancels that. What has passed of it, before
    /// `new` begins, still counts, under a key that no holiday can be given.
    pub fn put_holiday(
        &self,
        change: Change,
        name: &str,
        new: Option<&Holiday>,
    ) -> Result<Change, Refusal> {
        let change = match new {
            Some(new) => change.put(HOLIDAYS, name, tables::encode(new)),
            None => change.delete(HOLIDAYS, name),
        };
        let Some(mut past) = self.all_holidays()?.remove(name) else { return Ok(change) };
        let now = Timestamp::UNIX_EPOCH + Duration::from_secs(self.now_s().into());
        past.until = past.until.min(new.map_or(now, |it| it.from)).min(now);
        Ok(match past.from < past.until {
            true => change.put(HOLIDAYS, &format!("{name} {}", past.from), tables::encode(&past)),
            false => change,
        })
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
            let needed_from_s = shared.leases.oldest_s().min(shared.now_s().into());
            for (name, holiday) in shared.all_holidays()? {
                if holiday.until.as_second() < needed_from_s {
                    change = change.delete(HOLIDAYS, &name);
                }
            }
            // Earlier releases wrote, and read, only the first list, which has no `Missed`.
            let looks = shared.looks(slot)?;
            let plain = looks.iter().map(|&it| if it == Look::Missed { Look::Closed } else { it });
            Ok::<_, Refusal>(change.put(
                OPEN_STORES,
                &key,
                tables::pack(&(Vec::from_iter(plain), &looks)),
            ))
        };
        self.ledger.change(run_blocking(plan).await?, ledger_deadline()).await?;
        Ok(())
    }

    /// Notices that have lapsed count too, or a store's new hours would never be learned.
    fn looks(&self, slot: u32) -> Result<Vec<Look>, Refusal> {
        let (loaded, now_s) = (self.fleet.newest(), self.now_s().into());
        let mut off = vec![0; loaded.registry.stores.len()];
        for (agent, entry) in loaded.registry.members() {
            let is_off = self.leases.latest(agent).is_some_and(|it| it.is_off_at(now_s));
            off[entry.store.index()] += u32::from(is_off);
        }
        let sizes = self.sizes(&loaded, &self.closures(&loaded)?);
        Ok(self.hours(slot, &loaded)?.looks_at(slot, &sizes, &off))
    }

    /// How many hosts of each store would be on if it were open today.
    fn sizes(&self, loaded: &LoadedRegistry, closures: &Closures) -> Vec<u32> {
        let sizes = (0..).map(StoreId).zip(self.presence.awake_in_each_store(loaded));
        let now_s = self.now_s().into();
        sizes.map(|(store, hosts)| if closures.covers(store, now_s) { 0 } else { hosts }).collect()
    }

    fn closures(&self, loaded: &LoadedRegistry) -> Result<Closures, Refusal> {
        let mut closures = Closures::default();
        for Holiday { mut stores, regions, from, until } in self.all_holidays()?.into_values() {
            stores.sort_unstable();
            for (id, store) in (0..).map(StoreId).zip(&loaded.registry.stores) {
                if (stores.is_empty() && regions.is_empty())
                    || stores.binary_search(&store.name).is_ok()
                    || regions.iter().any(|it| Some(&**it) == loaded.region_of(id, None))
                {
                    closures.add(id, from.as_second()..until.as_second());
                }
            }
        }
        Ok(closures)
    }

    fn now_s(&self) -> u32 {
        (self.ledger.agreed_time_ms() / 1000) as u32
    }
}

fn row_key(slot: u32) -> String {
    format!("{slot:010}")
}
