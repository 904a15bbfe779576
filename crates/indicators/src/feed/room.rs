//! Limits that keep a reading's memory in proportion to the lists that it could give.

use anyhow::{Result, ensure};
use tallyproof_question::list::MAX_ENTRIES;

use super::account;
use super::signs::tidy;

/// Enough for a full list of addresses with ports.
const MAX_DOTS_IN_A_LINE: usize = 4 * MAX_ENTRIES;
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

/// One line or string is read in one go, so [`Room`] would be checked too late. Each of its entries
/// but a hash has a dot or a colon, or in a STIX pattern a quote.
pub fn check_lines(feed: &str) -> Result<()> {
    for (line, text) in account::texts(feed).filter(|it| it.1.len() > MAX_DOTS_IN_A_LINE) {
        ensure!(
            tidy(&text).matches(['.', ':', '。', '\'']).count() <= MAX_DOTS_IN_A_LINE,
            "line {line} has more entries than a list may have: split it"
        );
    }
    Ok(())
}
