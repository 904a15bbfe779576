//! The current rows of each scheduled osquery query, rebuilt from osquery's logs.
//!
//! A snapshot query logs all its rows on every run. A differential query logs them once, as run 0,
//! and after that only what changed. If a run is missing, the rows that were added since are given,
//! and the query is named in `fact_gaps`, so that no other row is denied.

mod line;
mod table;

use std::collections::btree_map::Entry::{Occupied, Vacant};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::ErrorKind;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde_json::Map;

use self::line::Line;
use self::table::{Known, LOST_LINE, Table};
use super::{CLOCK_SLACK_S, Reader, cannot_read, facts, gaps};
use crate::tail::{Entry, Tail};
use crate::{Facts, OsqueryConfig};

const MAX_QUERIES: usize = 256;
const TOO_MANY: &str = "osquery's logs have over 256 queries";
const STALE: &str = "the query's last snapshot is too old; is it still scheduled, or denylisted?";

pub struct Osquery {
    logs: Vec<Tail>,
    max_age_s: i64,
    tables: Tables,
    /// The last result and the names of the queries in it, cached until another line is read.
    last: Option<(Vec<String>, Facts)>,
}

impl Osquery {
    pub fn new(config: &OsqueryConfig) -> Self {
        let logs = config.logs.iter().map(|log| Tail::new(log, None).with_all_history()).collect();
        Self { logs, max_age_s: config.max_age_s.into(), tables: Tables::default(), last: None }
    }
}

impl Reader for Osquery {
    fn read(&mut self) -> Result<Facts> {
        for (number, log) in self.logs.iter_mut().enumerate() {
            let read = log.read(SystemTime::now(), |entry| {
                match entry {
                    Entry::Line(line) if line.trim_ascii().is_empty() => return,
                    Entry::Line(line) => match Line::parse(line) {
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
        let fresh = (self.tables.by_name.iter())
            .filter(|(_, table)| !table.run.is_snapshot || table.run.time_s >= oldest_s);
        let names: Vec<_> = fresh.map(|(name, _)| name.clone()).collect();
        let unchanged = self.last.take().filter(|last| last.0 == names);
        let (_, facts) = self.last.insert(unchanged.unwrap_or_else(|| {
            let facts = self.tables.facts(&names);
            (names, facts)
        }));
        Ok(facts.clone())
    }
}

#[derive(Default)]
struct Tables {
    by_name: BTreeMap<String, Table>,
    /// Why there may be other queries.
    gap: Option<&'static str>,
    /// The time in each log's latest line.
    last_logged_s: BTreeMap<usize, i64>,
    /// The logs whose latest line could not be read.
    after_loss: BTreeSet<usize>,
}

impl Tables {
    /// A query that is not among the `fresh` ones is still listed, or `has` would deny its rows.
    fn facts(&self, fresh: &[String]) -> Facts {
        let mut tables = Map::new();
        let mut incomplete = Vec::from_iter(self.gap.map(|why| ("osquery".into(), why)));
        for (name, table) in &self.by_name {
            let Known { rows, gap } = match fresh.contains(name) {
                true => table.known(),
                false => Known { gap: Some(STALE), ..Known::default() },
            };
            tables.insert(name.clone(), rows.into_iter().map(|it| it.columns).collect());
            incomplete.extend(gap.map(|why| (format!("osquery.{name}"), why)));
        }
        facts([("osquery", tables.into())]).into_iter().chain(gaps(incomplete)).collect()
    }

    /// What was logged while the clock was ahead is of unknown age.
    fn forget_times_after(&mut self, latest_s: i64) {
        self.last_logged_s.retain(|_, time_s| *time_s <= latest_s);
        let runs = self.by_name.values_mut().map(|table| &mut table.run);
        runs.filter(|run| run.time_s > latest_s).for_each(|run| run.time_s = 0);
    }

    /// A line that is malformed or too long may have changed any query in its log, or have been the
    /// only line of another.
    fn lose_line(&mut self, log: usize, error: &dyn Display) {
        self.gap = Some(LOST_LINE);
        if self.after_loss.insert(log) {
            tracing::warn!("{LOST_LINE}: {error}");
        }
        self.by_name.values_mut().filter(|it| it.log == log).for_each(|it| it.forget(LOST_LINE));
    }

    fn apply(&mut self, log: usize, Line { name, run, is_one_row, changes }: Line) {
        // With one row a line, the lost line may have been the first of this run.
        let may_lack_rows = self.after_loss.remove(&log) && is_one_row;
        self.last_logged_s.insert(log, run.time_s);
        let is_full = self.by_name.len() >= MAX_QUERIES;
        let table = match self.by_name.entry(name) {
            Vacant(_) if is_full => return self.gap = Some(TOO_MANY),
            Vacant(entry) => entry.insert(Table::new(log, run)),
            Occupied(entry) => entry.into_mut(),
        };
        // A query that switched between snapshot and differential still has old lines in the other
        // log.
        if run.is_snapshot != table.run.is_snapshot && run.time_s < table.run.time_s {
            return;
        }
        if run != table.run || run.is_snapshot && !is_one_row {
            table.begin(run);
        }
        table.log = log;
        if may_lack_rows {
            table.forget(LOST_LINE);
        }
        table.change(changes);
    }
}
