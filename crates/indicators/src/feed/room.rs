//! Limits that keep a reading's memory in proportion to the lists that it could give.

use anyhow::{Result, ensure};
use tallyproof_question::list::MAX_ENTRIES;

/// Enough for a full list of addresses with ports.
pub const MAX_DOTS_IN_A_LINE: usize = 4 * MAX_ENTRIES;
/// Enough for a full list of each kind, with some that are left out.
const LEAST_ROOM: usize = 4 * MAX_ENTRIES;
/// A larger file has room for more, since most of its entries may be repeats or left out.
const BYTES_FOR_AN_ENTRY: usize = 32;

/// How many entries a feed may have, whether they are taken or not.
#[derive(Clone, Copy)]
pub struct Room(usize);

impl Room {
    pub fn of(feed: &str) -> Self {
        Self(LEAST_ROOM.max(feed.len() / BYTES_FOR_AN_ENTRY))
    }

    pub fn check(self, entries: usize) -> Result<()> {
        let Self(most) = self;
        ensure!(
            entries <= most,
            "it has over {most} entries, with those that are left out: split it"
        );
        Ok(())
    }
}
