//! Names relays that stay silent from one [`Hearing`] to the next, even when other paths cover
//! for them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyproof_registry::{Registry, RelayId};

use super::{
    hearing::{ALL_PARENTS, Hearing, Silence},
    note::RelayNote,
};
use crate::Time;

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
        self.misses.iter().filter(|(_, it)| it.is_named(now)).map(|(&relay, _)| relay).collect()
    }

    /// Those to name in this query's answer.
    pub fn named_in(&self, now: Time, hearing: &Hearing, is_suspect: bool) -> BTreeSet<RelayId> {
        let mut named = &self.named(now) - hearing.heard;
        if is_suspect {
            let mut silences = hearing.silences();
            silences.retain(|_, silence| silence.chances >= MISSES_TO_NAME_AT_ONCE);
            named.extend(silences.into_keys());
        }
        named
    }

    pub fn notes(&self, hearing: &Hearing) -> Vec<RelayNote> {
        let cleared = self.misses.keys().filter(|relay| hearing.heard.contains(relay));
        let silent = |(relay, Silence { chances, parents })| {
            RelayNote::Silent(relay, 1 + u8::from(chances >= CHANCES_THAT_COUNT_TWICE), parents)
        };
        (cleared.copied().map(RelayNote::Heard))
            .chain(hearing.silences().into_iter().map(silent))
            .collect()
    }

    pub fn apply(&mut self, now: Time, note: &RelayNote, registry: &Registry) {
        match *note {
            RelayNote::Heard(relay) => self.forget(relay),
            RelayNote::Silent(relay, missed, parents) => {
                let Some(entry) = registry.relays.get(relay.index()) else { return };
                // A parent that drops everything will never say either way.
                let is_named = |it| self.misses.get(it).is_some_and(|it| it.is_named(now));
                let working = entry.parents.iter().filter(|parent| !is_named(parent)).count();
                let parents = if working == 1 { ALL_PARENTS } else { parents };
                let misses = self.misses.entry(relay).or_default();
                misses.in_a_row = misses.in_a_row.saturating_add(missed);
                (misses.parents, misses.last_at) = (misses.parents | parents, now);
            }
        }
    }

    pub fn forget(&mut self, relay: RelayId) {
        self.misses.remove(&relay);
    }
}

impl Misses {
    fn is_named(&self, now: Time) -> bool {
        let agree = self.parents.count_ones() >= PARENTS_TO_NAME;
        let needed = if agree { MISSES_TO_NAME } else { MISSES_TO_NAME_BY_ONE };
        self.in_a_row >= needed && now - self.last_at < MEMORY
    }
}
