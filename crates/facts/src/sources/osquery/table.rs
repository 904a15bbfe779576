//! One query's rows.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::RangeInclusive;

use serde_json::Value;

use super::line::{Changes, Holds};

const MAX_ROWS: usize = 5_000;
const DIFFERENTIAL: &str =
    "a differential query's log cannot show that a row is absent; give it \"snapshot\": true";
const BY_ROW: &str = "nothing marks the end of a snapshot that has a line for each row; \
    turn off osquery's --logger_snapshot_event_type";
const TOO_LONG: &str = "the osquery query has over 5,000 rows; narrow it";
const OUT_OF_ORDER: &str =
    "the query's results are out of order in osquery's log, so any may be the latest";
pub const STALE: &str =
    "the query has logged nothing lately; is it still scheduled, or denylisted?";
pub const LOST_LINE: &str = "a later line of osquery's log is lost, malformed or over 1 MiB";

pub struct Table {
    /// The log that holds its latest line.
    pub log: usize,
    pub time_s: i64,
    holds: Holds,
    rows: VecDeque<Row>,
    /// Why there may be more rows.
    pub gap: Option<&'static str>,
}

struct Row {
    /// So that a search among thousands compares little else.
    hash: u64,
    columns: Value,
    time_s: i64,
}

impl Default for Table {
    fn default() -> Self {
        let (time_s, holds, gap) = (i64::MIN, Holds::Changes, Some(STALE));
        Self { log: 0, time_s, holds, rows: VecDeque::new(), gap }
    }
}

impl Table {
    pub fn rows(&self) -> impl Iterator<Item = Value> {
        self.rows.iter().map(|it| it.columns.clone())
    }

    pub fn take(&mut self, log: usize, time_s: i64, holds: Holds, changes: Changes) {
        // A query that was changed to another kind still has old lines in the other log.
        if log != self.log && time_s < self.time_s {
            return;
        }
        // Either the clock was set back, or the times of rotated files misled.
        if time_s < self.time_s && (holds, self.holds) != (Holds::Changes, Holds::Changes) {
            let rows = self.rows.iter().map(|it| &it.columns);
            if holds != Holds::AllRows || !rows.eq(&changes.added) {
                self.gap.get_or_insert(OUT_OF_ORDER);
            }
            return;
        }
        let (goes_on, gap) = match holds {
            Holds::AllRows => (false, None),
            Holds::RowOfASnapshot => (time_s == self.time_s, Some(BY_ROW)),
            Holds::Changes => (true, Some(DIFFERENTIAL)),
        };
        if !goes_on || holds != self.holds {
            self.rows.clear();
        }
        (self.log, self.time_s, self.holds, self.gap) = (log, time_s.max(self.time_s), holds, gap);
        let row = |columns: Value| {
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(&columns);
            Row { hash, columns, time_s }
        };
        changes.removed.into_iter().for_each(|it| self.remove(&row(it)));
        for added in changes.added.into_iter().map(row) {
            // osquery adds every row again in a new epoch, or with a new database.
            if holds == Holds::Changes {
                self.remove(&added);
            }
            self.rows.push_back(added);
            if self.rows.len() > MAX_ROWS {
                self.rows.pop_front();
                self.gap = self.gap.or(Some(TOO_LONG));
            }
        }
    }

    /// Forgets what was logged at any other time. Returns whether there was any.
    pub fn keep_only(&mut self, fresh_s: &RangeInclusive<i64>) -> bool {
        let before = (self.rows.len(), self.time_s);
        self.rows.retain(|it| fresh_s.contains(&it.time_s));
        if !fresh_s.contains(&self.time_s) {
            (self.time_s, self.gap) = (i64::MIN, Some(STALE));
        }
        before != (self.rows.len(), self.time_s)
    }

    fn remove(&mut self, row: &Row) {
        let at = self.rows.iter().position(|it| it.hash == row.hash && it.columns == row.columns);
        at.map(|at| self.rows.remove(at));
    }
}
