//! The rows that each scheduled osquery query has logged within `max_age_s`.
//!
//! Only a snapshot that is all on one line shows that a query has no other rows. Nothing in a log
//! shows that it holds every change, or every query. So all else is named in `fact_gaps`.

mod line;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde_json::{Map, Value};

use self::line::Line;
use self::table::{LOST_LINE, STALE, Table};
use super::process_names::complete_row;
use super::{CLOCK_SLACK_S, Reader, cannot_read, facts, gaps};
use crate::tail::{Entry, Tail};
use crate::{Facts, OsqueryConfig};

const MAX_QUERIES: usize = 512;
const OTHER_QUERIES: &str = "osquery's log cannot show that a query is not scheduled; \
    check the query's name, and that it is a snapshot query which has run";
const UNFINISHED: &str = "osquery's log ends in part of a line; is its disk full?";
/// A column with one of these in its name, in any case, holds a hash.
const HASHES: [&str; 3] = ["md5", "sha1", "sha256"];

pub struct Osquery {
    logs: Vec<Tail>,
    max_age_s: i64,
    tables: Tables,
    /// The logs that end in part of a line, which may be a newer snapshot of any of their queries.
    unfinished: BTreeSet<usize>,
    /// The last result, until a line is read or grows too old.
    last: Option<Facts>,
}

#[derive(Default)]
struct Tables(BTreeMap<String, Table>);

impl Osquery {
    pub fn new(config: &OsqueryConfig, data_dir: Option<&Path>) -> Self {
        // Earlier releases kept there the rows that they had rebuilt from changes.
        _ = data_dir.map(|it| fs::remove_file(it.join("osquery.json")));
        let logs = config.logs.iter().map(|it| Tail::new(it, None)).collect();
        let (tables, unfinished) = Default::default();
        Self { logs, max_age_s: config.max_age_s.into(), tables, unfinished, last: None }
    }
}

impl Reader for Osquery {
    fn read(&mut self) -> Result<Facts> {
        let fresh_s = || {
            let now_s = Timestamp::now().as_second();
            now_s - self.max_age_s..=now_s + CLOCK_SLACK_S
        };
        let since = UNIX_EPOCH + Duration::from_secs((*fresh_s().start()).try_into().unwrap_or(0));
        let mut unfinished = BTreeSet::new();
        for (number, log) in self.logs.iter_mut().enumerate() {
            let read = log.read(since, |entry| {
                match entry {
                    Entry::Line(line) if line.trim_ascii().is_empty() => return,
                    Entry::Line(line) => match Line::parse(line) {
                        Ok(line) => self.tables.take(number, line, &fresh_s()),
                        Err(_) => self.tables.lose_line(number),
                    },
                    Entry::Lost(_) => self.tables.lose_line(number),
                    Entry::Unfinished => {
                        unfinished.insert(number);
                        return;
                    }
                }
                self.last = None;
            });
            // osquery creates each log only when it has something to put there.
            if read.as_ref().err().is_none_or(|error| error.kind() != ErrorKind::NotFound) {
                read.with_context(cannot_read(log.path()))?;
            }
        }
        if unfinished != self.unfinished {
            (self.unfinished, self.last) = (unfinished, None);
        }
        let fresh_s = fresh_s();
        for table in self.tables.0.values_mut() {
            if table.keep_only(&fresh_s) {
                self.last = None;
            }
        }
        ensure!(
            self.tables.0.values().any(|it| fresh_s.contains(&it.time_s)),
            "it has logged no results in {} s",
            self.max_age_s
        );
        Ok(self.last.get_or_insert_with(|| self.tables.facts(&self.unfinished)).clone())
    }
}

impl Tables {
    /// Of a line that is too old, or ahead of the clock, only the query's name is taken.
    fn take(&mut self, log: usize, line: Line, fresh_s: &RangeInclusive<i64>) {
        let table = self.0.entry(line.name).or_default();
        if fresh_s.contains(&line.time_s) {
            if !fresh_s.contains(&table.time_s) {
                table.keep_only(fresh_s);
            }
            table.take(log, line.time_s, line.holds, line.changes);
        } else if table.log == log {
            table.gap.get_or_insert(STALE);
        }
        if self.0.len() > MAX_QUERIES {
            let least_use = self.0.iter().min_by_key(|(_, it)| (it.gap.is_none(), it.time_s));
            least_use.map(|it| it.0.clone()).map(|name| self.0.remove(&name));
        }
    }

    /// It may have been a newer snapshot of any query in its log.
    fn lose_line(&mut self, log: usize) {
        for table in self.0.values_mut().filter(|it| it.log == log) {
            table.gap.get_or_insert(LOST_LINE);
        }
    }

    fn facts(&self, unfinished: &BTreeSet<usize>) -> Facts {
        let (mut tables, mut incomplete) = (Map::new(), vec![("osquery".into(), OTHER_QUERIES)]);
        for (name, table) in &self.0 {
            let rows = table.rows().map(complete_row).map(without_unread_hashes);
            tables.insert(name.clone(), rows.collect());
            let gap = table.gap.or(unfinished.contains(&table.log).then_some(UNFINISHED));
            incomplete.extend(gap.map(|why| (format!("osquery.{name}"), why)));
        }
        facts([("osquery", tables.into())]).into_iter().chain(gaps(incomplete)).collect()
    }
}

/// osquery logs an empty hash for a file that it did not read, as for one over `--read_max`. That
/// stays only in a row with nothing to hash, such as a kernel thread's or a folder's.
fn without_unread_hashes(mut row: Value) -> Value {
    const NO_FILES: [&str; 5] = ["directory", "block", "character", "fifo", "socket"];
    let has_no_file = row["path"] == "" || NO_FILES.iter().any(|it| row["type"] == *it);
    if let Some(columns) = row.as_object_mut().filter(|_| !has_no_file) {
        let is_a_hash = |name: String| HASHES.iter().any(|it| name.contains(it));
        columns.retain(|name, cell| *cell != "" || !is_a_hash(name.to_ascii_lowercase()));
    }
    row
}
