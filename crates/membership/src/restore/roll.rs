//! When the keepers' calls amount to a word for the disks. It reads no clock, and does no I/O.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use tallyproof_ledger::Revision;
use tallyproof_registry::RelayId;

use super::vouched::Word;

/// How long the first keeper waits for most of the others, any of which may hold a later keepsake. One
/// that is running calls four times a second until it is answered.
const WAIT_FOR_MOST: Duration = Duration::from_secs(3);
const DELETE_AFTER: Duration = Duration::from_secs(3600);

/// The keepers that have called one querier since the disks were last in doubt.
pub struct Roll {
    doubted_below: Revision,
    began: Instant,
    called: HashSet<RelayId>,
    /// Those that hold nothing which the ledger lacks, unless it is marked for that, and whether each
    /// holds a keepsake.
    present: HashMap<RelayId, bool>,
}

/// A call that was made after the doubt arose.
#[derive(Clone, Copy)]
pub struct Turn(RelayId, Revision);

impl Roll {
    pub fn new(doubted_below: Revision, now: Instant) -> Self {
        Self { doubted_below, began: now, called: HashSet::new(), present: HashMap::new() }
    }

    /// Begins again if the disks are in doubt anew.
    pub fn follow(&mut self, doubted_below: Revision, now: Instant) {
        if doubted_below != self.doubted_below {
            *self = Self::new(doubted_below, now);
        }
    }

    /// For while the keepers are being refused.
    pub fn wait_anew(&mut self, now: Instant) {
        self.began = now;
    }

    /// A keeper's first call does not count, since it may have lain in the socket of a frozen querier.
    pub fn call(&mut self, keeper: RelayId) -> Option<Turn> {
        (!self.called.insert(keeper)).then_some(Turn(keeper, self.doubted_below))
    }

    pub fn note(&mut self, Turn(keeper, doubted_below): Turn, has_keepsake: bool) {
        if doubted_below == self.doubted_below {
            self.present.insert(keeper, has_keepsake);
        }
    }

    pub fn has(&self, keeper: RelayId) -> bool {
        self.present.contains_key(&keeper)
    }

    /// If a word is due in place of `last`, whether it says that there are keepsakes.
    pub fn word(&self, last: Word, keepers: usize, now: Instant) -> Option<bool> {
        let is_shown = keepers > 0 && self.present.values().any(|it| *it);
        // A keeper with no keepsake may have lost the one that would show a rollback.
        let takes_none = !last.has_keepsakes || last.is_loss_accepted;
        let is_due = match (keepers, last.holds) {
            (0, _) => !last.holds || last.has_keepsakes,
            (_, true) => is_shown && !last.has_keepsakes,
            (_, false) => {
                (self.has_most(keepers) || self.has_waited(now))
                    && (is_shown || (takes_none && !self.present.is_empty()))
            }
        };
        is_due.then_some(is_shown)
    }

    pub fn has_waited(&self, now: Instant) -> bool {
        now > self.began + WAIT_FOR_MOST
    }

    /// Whether a longer retention period is unlikely to turn up in a keepsake.
    pub fn lets_answers_expire(&self, keepers: usize, now: Instant) -> bool {
        keepers == 0 || self.has_most(keepers) || now > self.began + DELETE_AFTER
    }

    fn has_most(&self, keepers: usize) -> bool {
        2 * self.present.len() > keepers
    }
}

#[cfg(test)]
mod tests;
