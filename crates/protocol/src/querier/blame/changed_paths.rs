//! No relay is blamed for a store that it has just been given, or is about to lose.
//!
//! Hosts open the links to their relays, and may learn of a new one only at their next check-in.
//! A change of the store's relays starts that wait. A relay's own new address does so only once in two
//! days, so a dropper cannot renew it.

use std::{collections::BTreeMap, time::Duration};

use tallyproof_registry::{NewLink, Registry, RelayId, StoreId};

use crate::{Time, crowd_delay};

/// A host that has learnt of a relay may need this long to link to it.
const LINKED_WITHIN: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct ChangedPaths {
    /// The changes whose wait has yet to start, and how long it is.
    undated: BTreeMap<(StoreId, RelayId), Duration>,
    settled_at: BTreeMap<(StoreId, RelayId), Time>,
}

impl ChangedPaths {
    /// Notes each store's relays that are in only one of the two versions, and the links that
    /// the new one dates. Only those are known to a querier that is starting, to which every store is new.
    pub fn note(&mut self, old: &Registry, new: &Registry) {
        let period = Duration::from_secs(new.settings.check_in_s.into());
        let wait =
            |store: StoreId| period + LINKED_WITHIN + crowd_delay(new.stores[store.index()].seats);
        let is_news =
            |it: &&NewLink| it.store.index() >= old.stores.len() || !old.new_links.contains(it);
        // Versions are Unix seconds, so the newest shows how much of a wait is surely over.
        for &NewLink { store, relay, since } in new.new_links.iter().filter(is_news) {
            let age = Duration::from_secs(new.version.saturating_sub(since).into());
            self.undated.insert((store, relay), wait(store).saturating_sub(age));
        }
        for id in (0..old.stores.len().min(new.stores.len()) as u32).map(StoreId) {
            let (before, after) = (old.paths_of(id), new.paths_of(id));
            let has_changed = |it: &&RelayId| before.contains(it) != after.contains(it);
            let changed = before.iter().chain(&after).filter(has_changed);
            self.undated.extend(changed.map(|&relay| ((id, relay), wait(id))));
        }
    }

    /// Starts the wait for the changes that have been noted since the last call.
    pub fn date(&mut self, now: Time) {
        let undated = std::mem::take(&mut self.undated);
        self.settled_at.extend(undated.into_iter().map(|(path, wait)| (path, now + wait)));
    }

    /// Whether the store's hosts and the relay must both have known of their path at this time.
    pub fn is_settled(&self, at: Time, store: StoreId, relay: RelayId) -> bool {
        self.settled_at.get(&(store, relay)).is_none_or(|&settled_at| settled_at <= at)
    }
}
