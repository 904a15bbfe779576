//! What a log's file says about a period.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use crate::coverage::Coverage;
use crate::{Cause, Gap, Kind, Moment, Sighting, Tally, file};

/// Only what is filled takes memory. glibc would keep a block of under 32 MiB after it was freed.
const RESERVED_BYTES: usize = 33 << 20;

/// A log's file, as it was at one moment. No recorder need be running.
pub struct Reading {
    kind: Kind,
    bytes: Vec<u8>,
}

impl Reading {
    pub fn take(directory: &Path, kind: Kind) -> io::Result<Self> {
        let file = File::open(directory.join(kind.name()))?;
        let length = file.metadata()?.len().min(2 * kind.max_bytes() as u64);
        let mut bytes = Vec::with_capacity(RESERVED_BYTES);
        file.take(length).read_to_end(&mut bytes)?;
        Ok(Self { kind, bytes })
    }

    /// When it was last written.
    pub fn written(&self) -> Option<Moment> {
        Some(file::frames(&self.bytes).last()?.coverage.until)
    }

    /// Calls `each` with all that was seen in the `since_s` before `now`, or else since the log
    /// began. Returns the latest gap in that time.
    pub fn visit(
        &self,
        since_s: Option<u32>,
        now: Moment,
        mut each: impl FnMut(Sighting<'_>, Tally),
    ) -> Option<Gap> {
        let start = |it: &Coverage| Some(it.time_of(now) - i64::from(since_s?) * 1000);
        let oldest = |it: &Coverage| start(it).map_or(i64::MIN, |it| it - self.kind.slack_ms());
        let mut is_whole = true;
        let coverage = self.rows(oldest, |key, tally| match Sighting::from_key(key) {
            Some(sighting) if sighting.kind() == self.kind => each(sighting, tally),
            _ => is_whole = false,
        });
        match coverage.filter(|_| is_whole) {
            Some(it) if self.is_outdated() => {
                Some(Gap { cause: Cause::OldRecorder, until: it.time_of(now) })
            }
            Some(it) => it.gap_since(start(&it).unwrap_or(it.from), now),
            None => Some(Gap { cause: Cause::Damaged, until: now.time() }),
        }
    }

    pub(crate) fn is_outdated(&self) -> bool {
        file::is_outdated(&self.bytes)
    }

    /// Calls `each` with the latest row of every entry that was last seen at `oldest` or later.
    pub(crate) fn rows(
        &self,
        oldest: impl FnOnce(&Coverage) -> i64,
        mut each: impl FnMut(&[u8], Tally),
    ) -> Option<Coverage> {
        let frames = Vec::from_iter(file::frames(&self.bytes));
        let coverage = frames.last()?.coverage;
        let (oldest, mut changed) = (oldest(&coverage), HashSet::new());
        let in_period = |tally: Option<Tally>| tally.filter(|it| it.last >= oldest);
        for (key, tally) in frames[1..].iter().rev().flat_map(file::Frame::rows) {
            if changed.insert(key)
                && let Some(tally) = in_period(tally)
            {
                each(key, tally);
            }
        }
        for (key, tally) in frames[0].rows() {
            if let Some(tally) = in_period(tally).filter(|_| !changed.contains(key)) {
                each(key, tally);
            }
        }
        Some(coverage)
    }
}
