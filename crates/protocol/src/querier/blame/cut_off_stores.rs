//! Names relays for stores that go on checking in and are not heard.

use tallyproof_registry::{RelayId, StoreId};

use crate::Querier;

/// Each relay that the check-ins accuse, with its stores that are mostly cut off.
#[derive(Default)]
pub struct CutOffStores(Vec<(RelayId, Vec<StoreId>)>);

impl CutOffStores {
    /// The relays with two such stores that the latest sweep did not hear either. `unheard` is
    /// sorted by store.
    pub fn named(&self, unheard: &[(StoreId, u32)]) -> impl Iterator<Item = RelayId> {
        let is_unheard = |store: &&StoreId| unheard.binary_search_by_key(*store, |it| it.0).is_ok();
        let named = self.0.iter().filter(move |it| it.1.iter().filter(is_unheard).count() >= 2);
        named.map(|&(relay, _)| relay)
    }
}

impl Querier {
    /// Each relay is named for as long as two of its stores stay unheard.
    pub fn set_cut_off_stores(&mut self, by_relay: Vec<(RelayId, Vec<StoreId>)>) {
        self.fleet.cut_off_stores = CutOffStores(by_relay);
    }
}
