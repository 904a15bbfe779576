//! No relay is blamed for a store that it has just been given, or is about to lose, or that may not
//! know its new address.
//!
//! Hosts open the links to their relays, and may learn of a change only at their next check-in. A relay
//! cannot change a store's relays, and one that has brought nothing since its last move is not excused
//! another. So a dropper cannot renew the wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use tallyproof_registry::{Registry, RelayId, StoreId};

use crate::{Time, crowd_delay};

/// A host that has learnt of a relay may need this long to link to it.
const LINKED_WITHIN: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Path(StoreId, RelayId),
    Address(RelayId),
    /// Whatever a snapshot of the registry has swallowed.
    Unknown,
}

/// What a run of versions has changed.
pub struct PathChanges {
    /// As of the last version, each store's relays and each relay's address.
    stores: Vec<Vec<RelayId>>,
    addresses: Vec<SocketAddr>,
    /// Each with how much longer hosts may not know of it.
    found: Vec<(Change, Duration)>,
}

impl PathChanges {
    pub fn since(registry: &Registry) -> Self {
        Self {
            stores: (0..registry.stores.len() as u32)
                .map(|it| registry.paths_of(StoreId(it)))
                .collect(),
            addresses: registry.relays.iter().map(|it| it.address).collect(),
            found: Vec::new(),
        }
    }

    /// Takes the next version, which was made this long ago. A new store's hosts are told of its relays
    /// when they enrol.
    pub fn add(&mut self, next: &Registry, age: Duration) {
        let Self { stores, addresses, found } = std::mem::replace(self, Self::since(next));
        self.found = found;
        for (id, before) in (0..next.stores.len() as u32).map(StoreId).zip(stores) {
            let after = next.paths_of(id);
            let has_changed = |it: &&RelayId| before.contains(it) != after.contains(it);
            for &relay in before.iter().chain(&after).filter(has_changed) {
                self.push(Change::Path(id, relay), next, age);
            }
        }
        for (id, (&before, relay)) in (0..).map(RelayId).zip(addresses.iter().zip(&next.relays)) {
            if before != relay.address {
                self.push(Change::Address(id), next, age);
            }
        }
    }

    /// The same for a version whose predecessors are gone.
    pub fn skip_to(&mut self, next: &Registry, age: Duration) {
        self.add(next, age);
        self.push(Change::Unknown, next, age);
    }

    fn push(&mut self, change: Change, registry: &Registry, age: Duration) {
        let seats = match change {
            Change::Path(store, _) => registry.stores[store.index()].seats,
            _ => registry.stores.iter().map(|it| it.seats).max().unwrap_or(0),
        };
        let period = Duration::from_secs(registry.settings.check_in_s.into());
        let wait = (period + LINKED_WITHIN + crowd_delay(seats)).saturating_sub(age);
        self.found.push((change, wait));
    }
}

#[derive(Default)]
pub struct ChangedPaths {
    /// The changes whose wait has yet to start, and how long it is.
    undated: BTreeMap<Change, Duration>,
    settled_at: BTreeMap<Change, Time>,
    /// The relays that have brought no witness since they moved, and those of them that were asked for one.
    untried: BTreeSet<RelayId>,
    failing: BTreeSet<RelayId>,
}

impl ChangedPaths {
    /// Returns the relays whose change of address is excused.
    pub fn note(&mut self, changes: PathChanges) -> Vec<RelayId> {
        let mut moved = Vec::new();
        for (change, wait) in changes.found {
            if let Change::Address(relay) = change {
                if self.failing.contains(&relay) {
                    continue;
                }
                self.untried.insert(relay);
                moved.push(relay);
            }
            self.undated.extend((!wait.is_zero()).then_some((change, wait)));
        }
        moved
    }

    /// Forgets the moves of the relays that have just brought a witness.
    pub fn note_working(&mut self, works: impl Fn(RelayId) -> bool) {
        self.untried.retain(|&it| !works(it));
        self.failing.retain(|&it| !works(it));
    }

    /// Takes a relay that has not brought a witness which others have.
    pub fn note_failure(&mut self, relay: RelayId) {
        self.failing.extend(self.untried.take(&relay));
    }

    /// Starts the wait for the changes that have been noted since the last call.
    pub fn date(&mut self, now: Time) {
        let undated = std::mem::take(&mut self.undated);
        self.settled_at.extend(undated.into_iter().map(|(change, wait)| (change, now + wait)));
    }

    /// Whether the store's hosts and the relay must both have known of their path at this time.
    pub fn is_settled(&self, at: Time, store: StoreId, relay: RelayId) -> bool {
        self.was_known(at, store, relay) && self.is_over(at, Change::Unknown)
    }

    /// The same, by the changes that this querier has seen.
    pub fn was_known(&self, at: Time, store: StoreId, relay: RelayId) -> bool {
        self.is_over(at, Change::Path(store, relay)) && self.is_over(at, Change::Address(relay))
    }

    fn is_over(&self, at: Time, change: Change) -> bool {
        self.settled_at.get(&change).is_none_or(|&settled_at| settled_at <= at)
    }
}
