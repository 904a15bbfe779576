//! What one query shows about relays that pass nothing up.
//!
//! Parents say which children they have heard from. A relay is silent if none of them says so,
//! although one of them was heard and there was something below the relay to report.

use std::collections::{BTreeMap, BTreeSet};

use tallyproof_registry::{Registry, RelayId, StoreId};
use tallyproof_sketch::QueryId;

use crate::first_parent;

/// Silent agents point at a relay only if they are in this many stores. One store may be offline.
const SILENT_STORES: usize = 3;

/// Stands for all the parents that could have spoken for a relay.
pub(super) const ALL_PARENTS: u8 = u8::MAX;

pub struct Hearing<'a> {
    pub registry: &'a Registry,
    pub query: QueryId,
    pub heard: &'a BTreeSet<RelayId>,
    /// The store of each witness that arrived, and how it was sent up.
    pub witnesses: Vec<(StoreId, Climb)>,
    /// The stores of the agents that had to testify and were not heard.
    pub silent_stores: BTreeSet<StoreId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Climb {
    /// Each relay sent it to its [`first_parent`].
    Chains,
    EveryPath,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Silence {
    /// How many things the relay should have reported.
    pub chances: usize,
    /// A bit for each parent that should have heard it.
    pub parents: u8,
}

impl Hearing<'_> {
    pub(super) fn silences(&self) -> BTreeMap<RelayId, Silence> {
        let mut silences = BTreeMap::<_, Silence>::new();
        let mut charge = |relay, chances, parents| {
            let silence = silences.entry(relay).or_default();
            silence.chances += chances;
            silence.parents |= parents;
        };

        // Whatever reached the querier by one way was also sent up the others.
        for &(store, climb) in &self.witnesses {
            match climb {
                Climb::Chains => {
                    self.chain_breaks(store).for_each(|it| charge(it, 1, self.listener(it)));
                }
                Climb::EveryPath => {
                    self.path_breaks(store).into_iter().for_each(|it| charge(it, 1, ALL_PARENTS));
                }
            }
        }

        // Where none got through, the silent agents' shared ancestors are all there is to go on.
        let mut shared = BTreeMap::<_, usize>::new();
        for &store in &self.silent_stores {
            let breaks: BTreeSet<_> = self.chain_breaks(store).collect();
            breaks.into_iter().for_each(|relay| *shared.entry(relay).or_default() += 1);
        }
        for (relay, stores) in shared.into_iter().filter(|&(_, stores)| stores >= SILENT_STORES) {
            charge(relay, stores, self.listener(relay));
        }
        silences
    }

    /// The highest silent relay on each chain from a store. Those below it may be blameless.
    fn chain_breaks(&self, store: StoreId) -> impl Iterator<Item = RelayId> {
        self.registry.stores[store.index()].relays.iter().filter_map(|&lowest| {
            let chain = std::iter::successors(Some(lowest), |&relay| {
                let parents = self.parents(relay);
                parents.get(first_parent(&self.query, relay, parents.len())).copied()
            });
            chain.filter(|relay| !self.heard.contains(relay)).last()
        })
    }

    /// The silent relays that were handed a store's witness, and had a working parent to tell.
    fn path_breaks(&self, store: StoreId) -> Vec<RelayId> {
        let mut layer = self.registry.stores[store.index()].relays.clone();
        let mut breaks = Vec::new();
        while !layer.is_empty() {
            breaks.extend(layer.extract_if(.., |relay| !self.heard.contains(relay)));
            layer = layer.iter().flat_map(|&relay| self.parents(relay)).copied().collect();
            layer.sort_unstable();
            layer.dedup();
        }
        breaks.retain(|&relay| {
            let parents = self.parents(relay);
            parents.is_empty() || parents.iter().any(|parent| self.heard.contains(parent))
        });
        breaks
    }

    /// The parent on its chain.
    fn listener(&self, relay: RelayId) -> u8 {
        match self.parents(relay).len() {
            0 | 1 => ALL_PARENTS,
            parents => 1 << first_parent(&self.query, relay, parents),
        }
    }

    fn parents(&self, relay: RelayId) -> &[RelayId] {
        &self.registry.relays[relay.index()].parents
    }
}
