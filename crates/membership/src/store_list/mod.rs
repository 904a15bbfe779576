//! The imported list of stores, their subnets and their opening hours.

mod list;
mod parse;
mod sheet;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tallyproof_api::rollout::{Imported, StoreImport};
use tallyproof_ledger::{Ledger, Revision};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, STORE_LIST, once};

use self::list::ListedHours;
pub use self::list::{Origin, StoreList};
use super::registry::Fleet;

const ROW: &str = "list";
const HOURS_ROW: &str = "hours";

pub struct StoreLists {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    /// The list, as it was at this revision.
    cached: Mutex<(Revision, Arc<StoreList>)>,
}

impl StoreLists {
    pub fn new(ledger: Ledger, fleet: Arc<Fleet>) -> Self {
        Self { ledger, fleet, cached: Default::default() }
    }

    /// This querier's copy, which is empty until a list is imported.
    pub fn current(&self) -> Result<Arc<StoreList>, Refusal> {
        let mut cached = self.cached.lock().expect("nothing panics while holding the list");
        let revision = *self.ledger.watch(STORE_LIST).borrow();
        if cached.0 != revision {
            let stores = self.ledger.get(STORE_LIST, ROW)?.as_ref().map(tables::unpack);
            let mut list = StoreList::new(stores.transpose()?.unwrap_or_default());
            let mut hours: BTreeMap<String, ListedHours> =
                tables::get(&self.ledger, STORE_LIST, HOURS_ROW)?.unwrap_or_default();
            list.stores.iter_mut().for_each(|(name, store)| store.hours = hours.remove(name));
            *cached = (revision, list.into());
        }
        Ok(cached.1.clone())
    }

    /// Replaces the whole list. Hosts that are enrolled stay where they are.
    pub async fn import(&self, by: &str, import: StoreImport) -> Result<Imported, Refusal> {
        let StoreImport { csv, dry_run } = import;
        let new = run_blocking(move || parse::parse(&csv)).await.map_err(Refusal::bad_request)?;
        self.ledger.sync(ledger_deadline()).await?;
        self.fleet.current().await;
        let loaded = self.fleet.newest();
        for (id, store) in (0..).map(tallyproof_registry::StoreId).zip(&loaded.registry.stores) {
            let listed = new.stores.get(&store.name).and_then(|it| it.region.as_ref());
            if let (Some(listed), Some(actual)) = (listed, loaded.region_of(id, None))
                && listed != actual
            {
                return Err(Refusal::conflict(format!(
                    "the hosts of {} are in region {actual}, not {listed}: correct its region, or \
                     leave it empty",
                    store.name
                )));
            }
        }
        let imported = new.compared_with(&*self.current()?);
        if !dry_run {
            let change = tables::audited(by, "store.import", &imported.to_string());
            let change = change.put(STORE_LIST, ROW, tables::pack(&new.stores));
            let hours = new.stores.iter().filter_map(|(name, it)| Some((name, it.hours.as_ref()?)));
            let change =
                change.put(STORE_LIST, HOURS_ROW, tables::encode(&BTreeMap::from_iter(hours)));
            once::will_reply(once::Success::Done, &imported);
            tables::commit(&self.ledger, change, "try again").await?;
        }
        Ok(imported)
    }
}
