//! Temporary paths round relays that are down.
//!
//! An extra path only skips hops of a route that exists already. So no relay ever carries a store or
//! a relay that was not below it before, whoever is silenced. See `journal/healing.md`.

use std::{cmp::Reverse, collections::BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{MAX_PATHS, Registry, RelayId, StoreId};

/// Extra paths make up this many working ones. With a single one, that relay could hide all below it.
const WORKING_PATHS: usize = 2;

/// The most hosts that one relay takes on, beside its own work. That is about ten relays' share.
const EXTRA_HOSTS_PER_RELAY: u32 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExtraPath {
    /// The relay also takes orders straight from the queriers.
    Relay(RelayId),
    /// The store's hosts also talk to this relay, which is above one of their own.
    Store(StoreId, RelayId),
}

/// What pings have shown of a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pulse {
    /// It has answered for long enough that its hosts have found it again.
    Steady,
    /// It answers, but has only lately begun to.
    Back,
    /// It has missed a few pings, or has had none.
    Unknown,
    /// It has been silent for longer than a restart takes.
    Down,
}

impl Pulse {
    pub fn answers(self) -> bool {
        matches!(self, Self::Steady | Self::Back)
    }
}

impl Registry {
    /// Whether the relay takes orders straight from the queriers.
    pub fn reports_to_queriers(&self, relay: RelayId) -> bool {
        self.relays.get(relay.index()).is_some_and(|it| it.parents.is_empty())
            || self.extra_paths.contains(&ExtraPath::Relay(relay))
    }

    /// The relays that a store's hosts talk to: its own, and then those of its extra paths.
    pub fn paths_of(&self, store: StoreId) -> Vec<RelayId> {
        let own = self.stores[store.index()].relays.iter().copied();
        own.chain(self.extra_relays(store)).collect()
    }

    /// The relays whose place an extra path takes, while too few of them work.
    pub fn passed_by(&self, path: ExtraPath) -> &[RelayId] {
        match path {
            ExtraPath::Relay(relay) => &self.relays[relay.index()].parents,
            ExtraPath::Store(store, _) => &self.stores[store.index()].relays,
        }
    }

    /// The extra paths that there should be. `pulses` is by relay, and no store gets a new path to a
    /// relay that `is_accused`.
    pub fn wanted_extra_paths(
        &self,
        pulses: &[Pulse],
        is_accused: impl Fn(RelayId) -> bool,
    ) -> BTreeSet<ExtraPath> {
        let pulse = |relay: RelayId| pulses.get(relay.index()).copied().unwrap_or(Pulse::Unknown);
        let lack = |own: &[RelayId], works: fn(Pulse) -> bool| {
            let working = own.iter().filter(|&&it| works(pulse(it))).count();
            WORKING_PATHS.min(own.len()).saturating_sub(working)
        };
        // A path is added once relays are known to be down, and ends once they are known to be back.
        let to_add = |own: &[RelayId]| lack(own, |it| it != Pulse::Down);
        let to_keep = |own: &[RelayId]| lack(own, |it| it == Pulse::Steady);

        let mut wanted = BTreeSet::new();
        for (id, relay) in self.placed() {
            let is_wanted = match self.extra_paths.contains(&ExtraPath::Relay(id)) {
                true => to_keep(&relay.parents) > 0,
                false => to_add(&relay.parents) > 0 && pulse(id).answers(),
            };
            wanted.extend(is_wanted.then_some(ExtraPath::Relay(id)));
        }

        let (mut taken_on, mut short) = (vec![0; self.relays.len()], Vec::new());
        for (id, store) in (0..).map(StoreId).zip(&self.stores) {
            let mut kept =
                Vec::from_iter(self.extra_relays(id).filter(|&it| pulse(it) != Pulse::Down));
            kept.truncate(to_keep(&store.relays));
            for &relay in &kept {
                taken_on[relay.index()] += store.seats;
                wanted.insert(ExtraPath::Store(id, relay));
            }
            let needed = to_add(&store.relays).min(MAX_PATHS - store.relays.len());
            // Every store gets one working path before any gets a second.
            short.extend((kept.len()..needed).map(|had| (Reverse(needed - had), id)));
        }
        short.sort_unstable();
        for (_, store) in short {
            let is_fit = |&relay: &RelayId| {
                pulse(relay).answers()
                    && !is_accused(relay)
                    && taken_on[relay.index()] < EXTRA_HOSTS_PER_RELAY
                    && !wanted.contains(&ExtraPath::Store(store, relay))
            };
            let fit = self.higher_relays(store).filter(is_fit);
            if let Some(relay) = fit.min_by_key(|it| taken_on[it.index()]) {
                taken_on[relay.index()] += self.stores[store.index()].seats;
                wanted.insert(ExtraPath::Store(store, relay));
            }
        }
        wanted
    }

    /// Whether the path skips hops of a route that exists.
    pub(crate) fn is_shortcut(&self, path: ExtraPath) -> bool {
        match path {
            ExtraPath::Relay(relay) => {
                self.relays.get(relay.index()).is_some_and(|it| !it.parents.is_empty())
            }
            ExtraPath::Store(store, relay) => {
                store.index() < self.stores.len()
                    && self.paths_of(store).len() <= MAX_PATHS
                    && self.higher_relays(store).any(|it| it == relay)
            }
        }
    }

    fn extra_relays(&self, store: StoreId) -> impl Iterator<Item = RelayId> {
        let onwards = self.extra_paths.range(ExtraPath::Store(store, RelayId(0))..);
        onwards.map_while(move |path| match *path {
            ExtraPath::Store(of, relay) if of == store => Some(relay),
            _ => None,
        })
    }

    /// The relays above the store's own.
    fn higher_relays(&self, store: StoreId) -> impl Iterator<Item = RelayId> {
        let own = &self.stores[store.index()].relays;
        self.relays_above(store).into_iter().filter(|it| !own.contains(it))
    }
}
