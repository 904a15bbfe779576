//! Names relays that pass nothing up, even when other paths cover for them.
//!
//! Parents say which children they have heard from. A relay is silent if none of them says so,
//! although one of them was heard and there was something below the relay to report.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyproof_registry::{AgentId, Registry, RelayId, StoreId};

use super::{
    collection::{Collection, View},
    note::{Note, RelayNote},
};
use crate::{Time, first_parent};

/// A relay is named after missing this many queries in a row. An honest one misses one in 150.
const MISSES_TO_NAME: u8 = 4;

/// A query counts twice if the relay had this many witnesses to report, and so several reports.
const CHANCES_THAT_COUNT_TWICE: usize = 5;

/// One hostile parent can deny having heard a relay, so this many must agree. One is believed
/// only after a run so long that any other parent that works would have broken it.
const PARENTS_TO_NAME: u32 = 2;
const MISSES_TO_NAME_BY_ONE: u8 = 12;

/// A suspect answer names a relay at once if it missed this many chances in that query alone.
const MISSES_TO_NAME_AT_ONCE: usize = 8;

/// Silent agents point at a relay only if they are in this many stores. One store may be offline.
const SILENT_STORES: usize = 3;

/// A relay that has had no chance to clear its name for this long is let off.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Droppers {
    misses: BTreeMap<RelayId, Misses>,
}

#[derive(Default)]
struct Misses {
    in_a_row: u8,
    /// A bit for each parent that should have heard it.
    parents: u8,
    last_at: Time,
}

impl Droppers {
    pub fn named(&self, now: Time) -> BTreeSet<RelayId> {
        let is_named = |it: &Misses| {
            let agree = it.parents.count_ones() >= PARENTS_TO_NAME;
            let needed = if agree { MISSES_TO_NAME } else { MISSES_TO_NAME_BY_ONE };
            it.in_a_row >= needed && now - it.last_at < MEMORY
        };
        self.misses.iter().filter(|(_, record)| is_named(record)).map(|(&relay, _)| relay).collect()
    }

    /// Those to name in this query's answer.
    pub fn named_in(
        &self,
        now: Time,
        collection: &Collection,
        view: &View,
        is_suspect: bool,
    ) -> BTreeSet<RelayId> {
        let mut named = &self.named(now) - &collection.intake.heard;
        if is_suspect {
            let missed = missed_chances(collection, view).into_iter();
            named.extend(
                missed.filter(|&(_, n)| n >= MISSES_TO_NAME_AT_ONCE).map(|(relay, _)| relay),
            );
        }
        named
    }

    pub fn notes(&self, collection: &Collection, view: &View, every_path: bool) -> Vec<Note> {
        let cleared = self.misses.keys().filter(|relay| collection.intake.heard.contains(relay));
        let silent = |(relay, n): (RelayId, usize)| {
            let all = &collection.roster.registry.relays[relay.index()].parents;
            let had_many = n >= CHANCES_THAT_COUNT_TWICE;
            let parents = match all.len() {
                0 | 1 => u8::MAX,
                // With only a few, all might have come before the query turned to every path.
                _ if every_path && had_many => {
                    let heard = all.iter().map(|parent| collection.intake.heard.contains(parent));
                    heard.rfold(0, |mask, is_heard| mask << 1 | u8::from(is_heard))
                }
                parents => 1 << first_parent(&collection.query.id, relay, parents),
            };
            RelayNote::Silent(relay, 1 + u8::from(had_many), parents)
        };
        (cleared.copied().map(RelayNote::Heard))
            .chain(missed_chances(collection, view).into_iter().map(silent))
            .map(Note::Relays)
            .collect()
    }

    pub fn apply(&mut self, now: Time, note: &RelayNote, registry: &Registry) {
        match *note {
            RelayNote::Heard(relay) => self.forget(relay),
            RelayNote::Silent(relay, chances, parents) if relay.index() < registry.relays.len() => {
                let misses = self.misses.entry(relay).or_default();
                misses.in_a_row = misses.in_a_row.saturating_add(chances);
                (misses.parents, misses.last_at) = (misses.parents | parents, now);
            }
            RelayNote::Silent(..) => {}
        }
    }

    pub fn forget(&mut self, relay: RelayId) {
        self.misses.remove(&relay);
    }
}

/// For each silent relay, how many things it should have reported.
fn missed_chances(collection: &Collection, view: &View) -> BTreeMap<RelayId, usize> {
    let (registry, heard) = (&collection.roster.registry, &collection.intake.heard);
    let store_of = |agent: AgentId| registry.agents[agent.index()].store;

    // The highest silent relay on each chain from a store. Those below it may be blameless.
    let breaks = |store: StoreId| {
        registry.stores[store.index()].relays.iter().filter_map(|&lowest| {
            let chain = std::iter::successors(Some(lowest), |&relay| {
                let parents = &registry.relays[relay.index()].parents;
                parents.get(first_parent(&collection.query.id, relay, parents.len())).copied()
            });
            chain.filter(|relay| !heard.contains(relay)).last()
        })
    };

    // Whatever reached the querier by one chain was also sent up the others.
    let mut chances =
        count(collection.verdicts().flat_map(|(_, agent, _)| breaks(store_of(agent))));

    // Where none got through, the silent agents' shared ancestors are all there is to go on.
    let silent_stores: BTreeSet<StoreId> = view.silent().map(store_of).collect();
    let shared =
        count(silent_stores.into_iter().flat_map(|store| breaks(store).collect::<BTreeSet<_>>()));
    for (relay, stores) in shared.into_iter().filter(|&(_, stores)| stores >= SILENT_STORES) {
        *chances.entry(relay).or_default() += stores;
    }
    chances
}

fn count(relays: impl Iterator<Item = RelayId>) -> BTreeMap<RelayId, usize> {
    let mut counts = BTreeMap::new();
    relays.for_each(|relay| *counts.entry(relay).or_default() += 1);
    counts
}
