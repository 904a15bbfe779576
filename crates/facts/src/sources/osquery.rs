//! The current rows of each scheduled osquery query, rebuilt from osquery's logs.
//!
//! A snapshot query logs all its rows on every run. A differential query logs them once, as run 0,
//! and after that only what changed. Its rows are therefore known only if we have seen every run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::ErrorKind;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use super::{CLOCK_SLACK_S, Reader, cannot_read, facts};
use crate::tail::{Entry, Tail};
use crate::{Facts, OsqueryConfig};

const MAX_QUERIES: usize = 256;
const MAX_ROWS_PER_QUERY: usize = 5_000;

pub struct Osquery {
    logs: Vec<Tail>,
    max_age_s: i64,
    tables: Tables,
    /// The last result and the names of the queries in it, cached until another line is read.
    last: Option<(Vec<String>, Facts)>,
}

impl Osquery {
    pub fn new(config: &OsqueryConfig) -> Self {
        let logs = config.logs.iter().map(|log| Tail::new(log, None)).collect();
        Self { logs, max_age_s: config.max_age_s.into(), tables: Tables::default(), last: None }
    }
}

impl Reader for Osquery {
    fn read(&mut self) -> Result<Facts> {
        for (number, log) in self.logs.iter_mut().enumerate() {
            let read = log.read(SystemTime::now(), |entry| {
                match entry {
                    Entry::Line(line) if line.trim_ascii().is_empty() => return,
                    Entry::Line(line) => match serde_json::from_slice(line) {
                        Ok(line) => self.tables.apply(number, line),
                        Err(error) => self.tables.lose_line(number, &error),
                    },
                    Entry::Lost(_) => self.tables.lose_line(number, &"it was rotated away unread"),
                }
                self.last = None;
            });
            // osquery creates each log only when it has something to put there.
            if read.as_ref().err().is_none_or(|error| error.kind() != ErrorKind::NotFound) {
                read.with_context(cannot_read(log.path()))?;
            }
        }
        let now_s = Timestamp::now().as_second();
        self.tables.forget_times_after(now_s + CLOCK_SLACK_S);
        let oldest_s = now_s - self.max_age_s;
        ensure!(
            self.tables.last_logged_s.values().any(|time_s| *time_s >= oldest_s),
            "it has logged no results in {} s",
            self.max_age_s
        );
        // A differential query logs nothing while nothing changes, so it counts as fresh as long as
        // osquery has logged any recent line.
        let fresh = self.tables.by_name.iter().filter_map(|(name, table)| {
            let is_fresh = !table.run.is_snapshot || table.run.time_s >= oldest_s;
            Some((name, table.rows.as_ref().filter(|_| is_fresh)?))
        });
        let names: Vec<_> = fresh.clone().map(|(name, _)| name.clone()).collect();
        let unchanged = self.last.take().filter(|last| last.0 == names);
        let (_, facts) = self.last.insert(unchanged.unwrap_or_else(|| {
            let tables = fresh.map(|(name, rows)| (name.clone(), Value::from(rows.clone())));
            (names, facts([("osquery", tables.collect())]))
        }));
        Ok(facts.clone())
    }
}

/// Covers all four formats: snapshot or differential, and one row a line or one run a line.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Line {
    name: String,
    #[serde(deserialize_with = "number")]
    unix_time: i64,
    #[serde(default, deserialize_with = "number")]
    epoch: u64,
    #[serde(default, deserialize_with = "number")]
    counter: u64,
    #[serde(default)]
    action: String,
    columns: Option<Value>,
    #[serde(default)]
    snapshot: Vec<Value>,
    #[serde(default)]
    diff_results: Changes,
}

/// Some versions of osquery write numbers as strings.
fn number<'de, D: Deserializer<'de>, T: DeserializeOwned>(from: D) -> Result<T, D::Error> {
    match Value::deserialize(from)? {
        Value::String(digits) => serde_json::from_str(&digits),
        other => serde_json::from_value(other),
    }
    .map_err(D::Error::custom)
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Changes {
    added: Vec<Value>,
    removed: Vec<Value>,
}

#[derive(Default)]
struct Tables {
    by_name: BTreeMap<String, Table>,
    /// The time in each log's latest line.
    last_logged_s: BTreeMap<usize, i64>,
    /// The logs whose latest line could not be read.
    after_loss: BTreeSet<usize>,
}

#[derive(Default)]
struct Table {
    /// The log that holds its latest line.
    log: usize,
    run: Run,
    /// `None` while the rows are not known in full.
    rows: Option<Vec<Value>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Run {
    is_snapshot: bool,
    time_s: i64,
    epoch: u64,
    counter: u64,
}

impl Tables {
    /// What was logged while the clock was ahead is of unknown age.
    fn forget_times_after(&mut self, latest_s: i64) {
        self.last_logged_s.retain(|_, time_s| *time_s <= latest_s);
        let runs = self.by_name.values_mut().map(|table| &mut table.run);
        runs.filter(|run| run.time_s > latest_s).for_each(|run| run.time_s = 0);
    }

    /// A line that is malformed or too long may have changed any query in its log.
    fn lose_line(&mut self, log: usize, error: &dyn Display) {
        if self.after_loss.insert(log) {
            tracing::warn!(
                "osquery's results are incomplete: a line is lost, bad or over 1 MiB: {error}"
            );
        }
        self.by_name.values_mut().filter(|it| it.log == log).for_each(|it| it.rows = None);
    }

    fn apply(&mut self, log: usize, line: Line) {
        let Line { name, unix_time: time_s, epoch, counter, action, columns, .. } = line;
        // With one row a line, the lost line may have been the first of this run.
        let may_lack_rows = self.after_loss.remove(&log) && columns.is_some();
        self.last_logged_s.insert(log, time_s);
        if self.by_name.len() >= MAX_QUERIES && !self.by_name.contains_key(&name) {
            return;
        }
        let run = Run { is_snapshot: action == "snapshot", time_s, epoch, counter };
        let table = self.by_name.entry(name.clone()).or_default();
        // A query that switched between snapshot and differential still has old lines in the other
        // log.
        if run.is_snapshot != table.run.is_snapshot && run.time_s < table.run.time_s {
            return;
        }
        let holds_whole_snapshot = run.is_snapshot && columns.is_none();
        if run != table.run || holds_whole_snapshot {
            table.begin(&name, run);
        }
        table.log = log;
        table.rows.take_if(|_| may_lack_rows);
        let mut changes = line.diff_results;
        changes.added.extend(line.snapshot);
        if action == "removed" { &mut changes.removed } else { &mut changes.added }.extend(columns);
        table.change(&name, changes);
    }
}

impl Table {
    fn begin(&mut self, name: &str, run: Run) {
        let follows = !self.run.is_snapshot
            && run.epoch == self.run.epoch
            && run.counter.checked_sub(1) == Some(self.run.counter);
        if run.is_snapshot || run.counter == 0 {
            self.rows = Some(Vec::new());
        } else if !follows || self.run == Run::default() {
            tracing::warn!(
                "no osquery.{name}: the log lacks earlier runs; make it a snapshot query"
            );
            self.rows = None;
        }
        self.run = run;
    }

    fn change(&mut self, name: &str, changes: Changes) {
        let Some(rows) = &mut self.rows else { return };
        for removed in changes.removed {
            if let Some(index) = rows.iter().position(|row| *row == removed) {
                rows.remove(index);
            }
        }
        rows.extend(changes.added);
        if rows.len() > MAX_ROWS_PER_QUERY {
            tracing::warn!("no osquery.{name}: it has over {MAX_ROWS_PER_QUERY} rows; narrow it");
            self.rows = None;
        }
    }
}
