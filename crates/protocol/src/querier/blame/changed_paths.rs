//! No relay is blamed for a store that it has just been given, or is about to lose.
//!
//! Hosts open the links to their relays, and may learn of a new one only at their next check-in.
//! Only a change of the store's relays starts that wait, so a dropper cannot renew it.

use std::{collections::BTreeMap, time::Duration};

use tallyproof_registry::{Registry, RelayId, StoreId};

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
    /// Notes each store's relays that are in only one of the two versions. A new store's hosts are
    /// told of its relays when they enrol, and to a querier that is starting every store is new.
    pub fn note(&mut self, old: &Registry, new: &Registry) {
        let period = Duration::from_secs(new.settings.check_in_s.into());
        for (id, (earlier, store)) in (0..).map(StoreId).zip(old.stores.iter().zip(&new.stores)) {
            let before = &earlier.relays;
            let has_changed = |it: &&RelayId| before.contains(it) != store.relays.contains(it);
            let changed = before.iter().chain(&store.relays).filter(has_changed);
            let wait = period + LINKED_WITHIN + crowd_delay(store.seats);
            self.undated.extend(changed.map(|&relay| ((id, relay), wait)));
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
